package txn

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

const (
	// MaxLockCount limits the locks of a transaction. Its further rows are only validated.
	MaxLockCount = 10_000
	// releaseTimeout bounds the wait for a release, which then continues in the background.
	releaseTimeout = 50 * time.Millisecond
)

// lockSet is the row locks of one transaction or autocommit write. It renews them until release.
type lockSet struct {
	client *Client
	owner  uint64
	// started, if set, has sent the next request of acquireKey.
	started *kvclient.PendingCall
	// emptyPrefix is the latest locked prefix that had no row.
	emptyPrefix []byte
	// scanStart is set while a locking scan is repeated. It keeps its position in the order of arrival.
	scanStart time.Time
	// waitCount counts the locks that were granted after a wait.
	waitCount int
	// waitDuration is the sum of those waits.
	waitDuration time.Duration
	// isUrgent is set once an exclusive lock had a queue. The stores then delay none of the owner's requests to
	// collect others, because each delay would add to the wait of the whole queue. See journal/lock-handoff.md.
	isUrgent       bool
	isPipelined    bool // See TransactionOptions.PipelinesLocks.
	hasPredecessor bool // A lock was granted with LockOutcome.is_proposed.
	// hasHadUnsettledLock is false until a lock isUnsettled. Until then, a scan need not visit the locks.
	hasHadUnsettledLock bool

	// The fields below are written under mu by the owning goroutine, which reads them without it.
	mu         sync.Mutex
	locks      mutation.Buffer[heldLock] // By key.
	wait       *protocol.LockWait        // Set while the owner waits for another lock.
	renewal    *time.Timer
	isReleased bool
	// committed holds the spans whose locks the commit and its resolutions have released.
	committed []kvclient.KeySpan
	// hasRenewed says that a renewal has ended since the commit was sent, and may have restored its locks.
	hasRenewed atomic.Bool
}

// heldLock describes the lock on one key. The zero value marks a request without an outcome.
type heldLock struct {
	isHeld     bool
	wasAbsent  bool // The key had no row when it was locked.
	isProposed bool // See protocol.LockOutcome.
	mode       protocol.LockMode
	contention uint32
	// Of an increment lock. prepareKey is explained at acquirePrepareLocks.
	increments, otherIncrements []*protocol.ColumnIncrement
	prepareKey                  []byte
}

// newLockSet draws an owner id that starts with the time, so that the victim of a deadlock
// is usually its youngest transaction.
func (c *Client) newLockSet() *lockSet {
	const randomBits = 40
	owner := uint64(c.Config.Now().UnixMilli()>>2)<<randomBits | rand.Uint64N(1<<randomBits) | 1
	return &lockSet{client: c, owner: owner & rowlock.MaxOwner}
}

// findLock returns the zero value unless s, which may be nil, has a lock on exactly key.
func (s *lockSet) findLock(key []byte) heldLock {
	if s != nil {
		if index := s.locks.Find(key); index >= 0 {
			return s.locks.Writes[index].Annotation
		}
	}
	return heldLock{}
}

// includes reports whether a request would add nothing to l.
func (l heldLock) includes(mode protocol.LockMode, acceptsProposed bool) bool {
	return l.isHeld && (l.mode == mode || l.mode == rowlock.Exclusive) && (acceptsProposed || !l.isProposed)
}

func (s *lockSet) countLocks() int {
	if s == nil {
		return 0
	}
	return len(s.locks.Writes)
}

// isUnsettled reports whether a pipelined commit or another increment can still change the stored row.
func (l heldLock) isUnsettled() bool { return l.isProposed || l.mode == rowlock.Increment }

func (s *lockSet) setLock(key []byte, lock heldLock) {
	s.hasHadUnsettledLock = s.hasHadUnsettledLock || lock.isUnsettled()
	s.mu.Lock()
	defer s.mu.Unlock()
	if index := s.locks.Find(key); index >= 0 {
		s.locks.Writes[index].Annotation = lock
	} else {
		s.locks.Add(bytes.Clone(key), nil, lock)
	}
	if s.renewal == nil {
		s.renewal = time.AfterFunc(renewalInterval, s.renewLocks)
	}
}

// mayBlockOthers reports whether s, which may be nil, has locked an existing row, or a key that had a queue.
func (s *lockSet) mayBlockOthers() bool {
	return s != nil && (s.isUrgent || slices.ContainsFunc(s.locks.Writes, func(write mutation.Write[heldLock]) bool {
		return !write.Annotation.wasAbsent && !s.hasEmptyPrefix(write.Key)
	}))
}

func (s *lockSet) isCommitted(key []byte) bool {
	return slices.ContainsFunc(s.committed, func(span kvclient.KeySpan) bool { return span.ContainsKey(key) })
}

// RecordCommit notes that an applied write has released the locks in span.
func (s *lockSet) RecordCommit(span kvclient.KeySpan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.committed = append(s.committed, span); s.hasRenewed.Load() {
		s.startRelease(span.ContainsKey)
	}
}

// Finish stops the renewals of s, which may be nil, and releases its remaining locks. done is nil if there are none.
func (s *lockSet) Finish() (done <-chan struct{}) {
	if s.countLocks() == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isReleased = true
	s.renewal.Stop()
	return s.startRelease(func(key []byte) bool { return !s.isCommitted(key) })
}

// releaseAll waits for the release, so that the client's next statement finds the rows free.
func (s *lockSet) releaseAll() {
	if done := s.Finish(); done != nil {
		timer := time.NewTimer(releaseTimeout)
		defer timer.Stop()
		select {
		case <-done:
		case <-timer.C:
		}
	}
}

// startRelease releases the locks whose key isSelected. If that fails, they expire.
func (s *lockSet) startRelease(isSelected func(key []byte) bool) <-chan struct{} {
	var keys [][]byte
	for index := range s.locks.Writes {
		if key := s.locks.Writes[index].Key; isSelected(key) {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return nil
	}
	request := &protocol.LockRequest{Action: protocol.LockRequest_RELEASE, Owner: s.owner, Keys: keys}
	done := make(chan struct{})
	isStarted := s.client.StartTask(func() {
		_, _ = s.client.sendLockRequest(s.client.Background, request)
		close(done)
	})
	if !isStarted {
		return nil
	}
	return done
}

// sendLockRequest sorts the keys of request and sends them to their partitions in parallel.
// The keys of an extension must be sorted already. For that and for an acquisition,
// it returns their outcomes in that order.
func (c *Client) sendLockRequest(ctx context.Context, request *protocol.LockRequest) ([]*protocol.LockOutcome, error) {
	keys := request.Keys
	slices.SortFunc(keys, bytes.Compare)
	starts, err := c.GroupSortedKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	outcomes := make([]*protocol.LockOutcome, len(keys))
	extensions := request.Extensions
	request.Keys, request.Extensions = nil, nil
	defer func() { request.Keys = keys }()
	meter := c.NewRowMeter(ctx)
	defer meter.Release()
	return outcomes, kvclient.RunUntilError(len(starts)-1, func(index int) error {
		part := request.CloneVT()
		for start, end := starts[index], starts[index+1]; start < end; {
			if part.Keys = keys[start:end]; extensions != nil {
				part.Extensions = extensions[start:end]
			}
			response, err := c.ExchangeLockRequest(c.NewOperation(ctx), part)
			if err != nil {
				return err
			}
			copy(outcomes[start:end], response.Outcomes)
			start += int(response.KeyCount)
			if request.TableId != 0 { // The response has rows.
				if err := meter.AddBytes(response.SizeVT()); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// GetResolutionOwner returns zero if s is nil, or a predecessor could delay the resolution.
func (s *lockSet) GetResolutionOwner() uint64 {
	if s == nil || s.hasPredecessor {
		return 0
	}
	return s.owner
}
