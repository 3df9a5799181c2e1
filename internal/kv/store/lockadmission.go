package store

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// gates.locks paces the transactions that lock many rows. Only a transaction's first request, or its first
// large one, waits there. Its later requests and its commit count as load, so those that have started finish first.
// Otherwise all would time out in their last step, and start again. See journal/overload.md.
const (
	// lockBytes is about the memory of one lock.
	lockBytes = 256
	// A commit with fewer mutations costs about as much as a single write.
	minCountedMutations = 16
)

var partitionLockLimit = admission.Usage{Count: partitionLimit.Count, ByteCount: 4096 * lockBytes}

func newLockGate(waiting admission.Usage) *admission.Gate {
	return admission.NewGate(admission.Limits{
		Running: admission.Usage{Count: 2 * partitionLockLimit.Count, ByteCount: 2 * partitionLockLimit.ByteCount},
		Waiting: waiting, UnshedCount: waiting.Count,
	})
}

func (c *lockCall) submit() {
	r, failure := c.store.findLeader(c.request.Keys[0])
	g, byteCount := &c.store.gates, lockBytes*len(c.request.Keys)
	switch {
	case failure != nil:
		if options := c.request.LeaderWait; options == nil || !c.store.awaitLeader(r, &leaderWaiter{
			options: options, call: c.call, restart: c.submit, refuse: c.refuse,
		}) {
			c.refuse(failure)
		}
	case c.request.IsFirstOfTransaction() && g.writes.RefusesNewWork(&r.queues.writes):
		r.getTracker().Record(c.request.Keys[0], true, 0) // The planner must see the write that does not follow.
		c.Shed(true)
	case c.request.Action != protocol.LockRequest_ACQUIRE || len(c.request.Keys) == 1:
		c.startOn(r)
	case c.request.HasOtherLocks && !c.request.StartsBulkWrite:
		c.queue = &r.queues.locks
		g.locks.AddRunning(c.queue, byteCount)
		c.startOn(r)
	default:
		c.queue = &r.queues.locks
		g.locks.Submit(c.queue, partitionLockLimit, admission.Request{Owner: c, ByteCount: byteCount})
	}
}

// Admit implements admission.Owner.
func (c *lockCall) Admit() { c.start() }

// Shed implements admission.Owner.
func (c *lockCall) Shed(isSustained bool) {
	c.call.Reply(&protocol.LockResponse{Failure: c.store.countOverload(isSustained)})
}

func (c *lockCall) reply(response *protocol.LockResponse) {
	if c.queue != nil {
		c.store.gates.locks.Release(c.queue, lockBytes*len(c.request.Keys))
	}
	response.RouterTime = c.store.getLeadingRouterTime()
	c.call.Reply(response)
}

func (w *write) enterLockGate() {
	if count := len(w.request.Mutations); w.request.LockOwner != 0 && count >= minCountedMutations && w.lockGateBytes == 0 {
		w.lockGateBytes = min(lockBytes*count, partitionLockLimit.ByteCount)
		w.store.gates.locks.AddRunning(&w.replica.queues.locks, w.lockGateBytes)
	}
}

func (w *write) leaveLockGate() {
	if w.lockGateBytes != 0 {
		w.store.gates.locks.Release(&w.replica.queues.locks, w.lockGateBytes)
		w.lockGateBytes = 0
	}
}
