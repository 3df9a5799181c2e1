package store

import (
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A piece that answers more ListSteps than one router sends, busyListSteps in a
// listRatePeriod, asks the routers to forward their lists to a kvclient.ListRelay.
const (
	busyListSteps  = 100
	listRatePeriod = 200 * time.Millisecond
)

// listRate counts a replica's ListSteps. A race only loses a few counts.
type listRate struct{ period, stepCount atomic.Int64 }

// countStep sets result.IsBusy. result may be nil.
func (r *listRate) countStep(result *protocol.ListResult, storeStart time.Time) {
	if result == nil {
		return
	}
	if period := int64(time.Since(storeStart) / listRatePeriod); r.period.Swap(period) != period {
		r.stepCount.Store(0)
	}
	result.IsBusy = r.stepCount.Add(1) > busyListSteps
}
