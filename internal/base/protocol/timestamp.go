package protocol

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// GetWriteTimestamp returns the timestamp of the entry's write at index. It is zero before cluster version 4.
func (m *LogEntry) GetWriteTimestamp(index int) hlc.Timestamp {
	if m.CommitTimestamp == 0 {
		return 0
	}
	return hlc.Timestamp(m.CommitTimestamp) + hlc.Timestamp(index)
}

// Methods of package barrier, served by stores.
const (
	MethodTakeBarrier  Method = 10 // TakeBarrierRequest, TakeBarrierResponse.
	MethodBarrierRound Method = 11 // BarrierRoundRequest, BarrierRoundResponse.
)

// MaxBarrierPause is how long a store waits for the end of a barrier's pause.
const MaxBarrierPause = 250 * time.Millisecond
