package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// maxTableLockDelay is how long a write waits before it breaks a table lock. The rest of a second is for the write itself.
	maxTableLockDelay = 800 * time.Millisecond
	maxKnownLockCount = 256
)

// TableLockHolder is a session that has a lock of package tablelock.
type TableLockHolder interface {
	// GetLockID returns zero for a table group without a locked table.
	GetLockID(groupID uint32) uint64
	// VerifyReads precedes a commit, and fails if the lock has not protected what the session has read.
	VerifyReads(ctx context.Context) error
}

type tableLockHolderKey struct{}

// WithTableLockHolder lets the commits under the result pass the lock of holder.
func WithTableLockHolder(ctx context.Context, holder TableLockHolder) context.Context {
	return context.WithValue(ctx, tableLockHolderKey{}, holder)
}

// tableLockPolicy is how the requests of one commit treat table locks.
type tableLockPolicy struct {
	holder      TableLockHolder // May be nil.
	deadline    time.Time       // Zero until a lock has refused the commit.
	breaksLocks bool
}

// newTableLockPolicy fails if the committing session has read under a lock that is now broken.
func (c *Client) newTableLockPolicy(op *kvclient.Operation, work *workload) (tableLockPolicy, error) {
	var policy tableLockPolicy
	holder, hasLock := op.Ctx.Value(tableLockHolderKey{}).(TableLockHolder)
	if !hasLock || len(work.mutations) == 0 {
		return policy, nil
	} else if policy.holder = holder; op.Started != nil {
		return policy, nil
	}
	defer op.ExtendDeadline(c.Config.Timeout)
	return policy, holder.VerifyReads(op.Ctx)
}

func (p tableLockPolicy) markRequest(request *protocol.WriteRequest) {
	if request.BreaksTableLocks = p.breaksLocks; p.holder != nil {
		request.TableLockId = p.holder.GetLockID(hashvector.GetGroupID(request.Key))
	}
}

// waitForTableLocks precedes the next attempt of a commit that the locks with ids have refused.
func (c *Client) waitForTableLocks(op *kvclient.Operation, policy *tableLockPolicy, ids []uint64) error {
	for _, id := range ids {
		if deadline := c.tableLockDeadlines.getDeadline(id); policy.deadline.IsZero() || deadline.Before(policy.deadline) {
			policy.deadline = deadline
		}
	}
	op.Backoff = max(op.Backoff, kvclient.MaxBackoff/8) // Each attempt is a log entry.
	_ = wait.Sleep(op.Ctx, min(op.IncreaseBackoff(), time.Until(policy.deadline)))
	policy.breaksLocks = time.Until(policy.deadline) <= 0
	op.ExtendDeadline(c.Config.Timeout)
	return op.CheckDeadline("a table is locked")
}

// tableLockDeadlines has the time at which this client stops waiting for each of the latest locks that refused
// a write. Without it, a connection would wait for the same lock in each partition and each retried transaction.
type tableLockDeadlines struct {
	mu      sync.Mutex
	entries []tableLockDeadline // Guarded by mu.
}

type tableLockDeadline struct {
	lockID   uint64
	deadline time.Time
}

func (d *tableLockDeadlines) getDeadline(lockID uint64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, entry := range slices.Backward(d.entries) {
		if entry.lockID == lockID {
			return entry.deadline
		}
	}
	deadline := time.Now().Add(maxTableLockDelay)
	d.entries = append(d.entries[max(len(d.entries)+1-maxKnownLockCount, 0):], tableLockDeadline{lockID, deadline})
	return deadline
}
