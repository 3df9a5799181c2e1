package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

const (
	// lockFetchTimeout bounds the delay of a new leader's first writes. Later locks are lost.
	lockFetchTimeout = 200 * time.Millisecond
	// stepDownPollInterval paces a former leader's wait for its own proposals to be refused.
	stepDownPollInterval = time.Millisecond
	// These bound fetchLocksAfterElection.
	electionPollInterval = 10 * time.Millisecond
	electionWaitTimeout  = time.Second
)

// lockTransfer brings a partition's row locks to its leader. Before the first request of a
// term, and after a merge, the leader takes them from the other replicas' stores.
type lockTransfer struct {
	fetched atomic.Pointer[lockScope]
	// mergeCount rises before a merge widens the descriptor. A merge can restore the end that a split has cut.
	mergeCount atomic.Uint64
	// continuations wait for the fetch in progress. Guarded by rowLocks.mu.
	continuations  []func()
	awaitsElection atomic.Bool
}

// removedReplica may have led partition, and may have its locks until they expire.
type removedReplica struct {
	*protocol.Replica
	partition *protocol.Descriptor
	expiry    time.Duration
}

// lockScope is a term of a replica, the count of its merges and the end of its span.
type lockScope struct {
	term, mergeCount uint64
	end              []byte
}

// hasRowLocks reports whether the store's table has the locks of the partition.
func (r *replica) hasRowLocks() bool {
	fetched := r.locks.fetched.Load()
	return fetched != nil && fetched.term == r.group.GetStatus().Term && bytes.Equal(fetched.end, r.getPartition().End) &&
		fetched.mergeCount == r.locks.mergeCount.Load()
}

// recordFormerMembers keeps a leader that a move has removed reachable for fetchRowLocks.
func (r *replica) recordFormerMembers(next *protocol.Descriptor) {
	l, partition, now := &r.store.rowLocks, r.getPartition(), time.Since(r.store.start)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, member := range partition.ListDataReplicas() {
		if next.FindDataReplicaOnStore(member.StoreId) == nil {
			l.removed = append(l.removed, removedReplica{member, partition, now + rowlock.Lease})
		}
	}
}

// fetchRowLocks calls continuation once the other stores have answered or timed out.
func (r *replica) fetchRowLocks(continuation func()) {
	s, l := r.store, &r.store.rowLocks
	mergeCount := r.locks.mergeCount.Load()
	partition, term := r.getPartition(), r.group.GetStatus().Term
	members := partition.ListDataReplicas()
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.locks.continuations = append(r.locks.continuations, continuation); len(r.locks.continuations) > 1 {
		return
	}
	for _, former := range l.removed {
		if former.partition.Overlaps(partition) && partition.FindDataReplicaOnStore(former.StoreId) == nil {
			members = append(slices.Clip(members), former.Replica)
		}
	}
	// Not a task of the store: the continuations must run, and refuse their requests, even if it is closed.
	go func() {
		s.importLocks(partition, members)
		l.mu.Lock()
		r.locks.fetched.Store(&lockScope{term, mergeCount, partition.End})
		continuations := r.locks.continuations
		r.locks.continuations = nil
		l.mu.Unlock()
		for _, continuation := range continuations {
			continuation()
		}
	}()
}

// fetchLocksAfterElection follows the refusal of a write. If the replica wins the election in progress, it
// fetches the locks while the router finds it, which saves the retry a round trip.
func (r *replica) fetchLocksAfterElection() {
	if r.group.GetStatus().LeaderStoreID != 0 || r.locks.awaitsElection.Swap(true) {
		return
	}
	r.store.spawn(func() {
		defer r.locks.awaitsElection.Store(false)
		ctx, cancel := context.WithTimeout(r.store.ctx, electionWaitTimeout)
		defer cancel()
		for r.group.GetStatus().LeaderStoreID == 0 && wait.Sleep(ctx, electionPollInterval) == nil {
		}
		if r.group.GetStatus().Leading && !r.hasRowLocks() {
			r.fetchRowLocks(func() {})
		}
	})
}

func (s *Store) importLocks(partition *protocol.Descriptor, members []*protocol.Replica) {
	ctx, cancel := context.WithTimeout(s.ctx, lockFetchTimeout)
	defer cancel()
	request := &protocol.TakeLocksRequest{Start: partition.Start, End: partition.End}
	var calls sync.WaitGroup
	for _, member := range members {
		// A slow store that leads nothing has no contended locks left, and would delay the first writes.
		if id := member.StoreId; id == s.config.Identity.StoreId || !s.node.IsStoreLive(id) || s.node.HasHandedOver(id) {
			continue
		}
		calls.Go(func() {
			var response protocol.TakeLocksResponse
			if l := &s.rowLocks; s.pool.Call(ctx, transport.NewTarget(member), protocol.MethodTakeLocks, request, &response) == nil {
				l.mu.Lock()
				l.table.Import(response.Claims, time.Since(s.start))
				resumeLockCalls(l.unlock())
			}
		})
	}
	calls.Wait()
}

// exportLocks first waits for the outcome of this store's proposals, which decides who still holds a lock.
func (s *Store) exportLocks(ctx context.Context, span *protocol.TakeLocksRequest) (*protocol.TakeLocksResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, lockFetchTimeout/2)
	defer cancel()
	for l := &s.rowLocks; ; {
		l.mu.Lock()
		r := s.replicas.find(span.Start)
		if (r == nil || !r.group.GetStatus().Leading) && !l.table.HasWrites(span.Start, span.End) {
			claims := l.table.Export(span.Start, span.End, time.Since(s.start))
			resumeLockCalls(l.unlock())
			return &protocol.TakeLocksResponse{Claims: claims}, nil
		}
		l.mu.Unlock()
		if err := wait.Sleep(ctx, stepDownPollInterval); err != nil {
			return nil, err
		}
	}
}
