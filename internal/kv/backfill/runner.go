// Package backfill applies schema changes to the partitions: it pushes and fences definitions,
// fills local indexes, and purges dropped rows.
package backfill

import (
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Runner applies the steps of schema changes to all partitions of a table group. It is safe for concurrent use.
type Runner struct {
	*kvclient.Client
	Pacer Pacer

	scans, evaluations slotPool
	largeEvaluation    *semaphore.Weighted
}

// NewRunner returns a Runner that lasts until client is closed. CountSlots returns how many steps of backfills
// and purges may be in progress or pausing. If it is nil or returns 0, they run at full speed.
func NewRunner(client *kvclient.Client, countSlots func() int) *Runner {
	return &Runner{
		Client: client, Pacer: NewPacer(countSlots),
		scans: newSlotPool(quickScanCount, slowScanCount), evaluations: newSlotPool(quickEvaluationCount, slowEvaluationCount),
		largeEvaluation: semaphore.NewWeighted(1),
	}
}
