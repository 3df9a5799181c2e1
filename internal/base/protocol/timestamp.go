package protocol

import "github.com/hotsplit/hotsplit/internal/base/hlc"

// GetWriteTimestamp returns the timestamp of the entry's write at index. It is zero before cluster version 4.
func (m *LogEntry) GetWriteTimestamp(index int) hlc.Timestamp {
	if m.CommitTimestamp == 0 {
		return 0
	}
	return hlc.Timestamp(m.CommitTimestamp) + hlc.Timestamp(index)
}
