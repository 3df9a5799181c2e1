package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// gates.bulkWrites precedes gates.writes, whose limits would admit far more rows than the store can apply within their timeout.
const (
	// mutationCostBytes is the payload that takes about as long to replicate and apply as a small row.
	mutationCostBytes = 256
	// bulkBytesPerCPU may be in progress before the store has measured its throughput.
	bulkBytesPerCPU = 1 << 20
	// maxUnshedBulkCount is Limits.UnshedCount.
	maxUnshedBulkCount = 16
)

func newBulkWriteGate(cpuCount int, writeLimits admission.Limits) *admission.Gate {
	return admission.NewGate(admission.Limits{
		Running: admission.Usage{ByteCount: cpuCount * bulkBytesPerCPU}, Waiting: writeLimits.Waiting,
		UnshedCount: maxUnshedBulkCount, ExpectsBacklog: writeLimits.ExpectsBacklog, ActiveQueueCount: 2 + cpuCount,
	})
}

// bulkWrite is the admission.Owner of a write in gates.bulkWrites.
type bulkWrite struct {
	*write
	costBytes int
	deadline  time.Time // For the waits in both gates.
}

// submitBulk reports whether the write is bulk work, which it has then submitted.
func (w *write) submitBulk(timeout time.Duration) bool {
	if !w.request.IsBulk() {
		return false
	}
	if timeout <= 0 || timeout > admission.MaxDelay {
		timeout = admission.MaxDelay
	}
	b := &bulkWrite{write: w, costBytes: len(w.proposal.Write) + mutationCostBytes*len(w.request.Mutations), deadline: time.Now().Add(timeout)}
	w.store.gates.bulkWrites.Submit(&w.replica.queues.bulkWrites, admission.Usage{}, admission.Request{Owner: b, ByteCount: b.costBytes, Timeout: timeout})
	return true
}

// Admit implements admission.Owner.
func (b *bulkWrite) Admit() {
	b.bulkGateBytes = b.costBytes
	b.enterWriteGate(max(time.Until(b.deadline), 1))
}

func (w *write) leaveBulkGate() {
	if w.bulkGateBytes != 0 {
		w.store.gates.bulkWrites.Release(&w.replica.queues.bulkWrites, w.bulkGateBytes)
		w.bulkGateBytes = 0
	}
}
