package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

const (
	// renewalInterval lets a lock survive two lost renewals.
	renewalInterval = rowlock.Lease / 4
	// renewalDelay is how long renewals are collected. With requests of their own, the
	// transactions that load has slowed would add to that load, and throughput would collapse.
	renewalDelay = 5 * time.Millisecond
)

// publishWait tells the waiters for the owner's locks what it waits for, or nothing if wait is nil.
func (s *lockSet) publishWait(wait *protocol.LockWait) {
	if s.renewal != nil && !s.wait.EqualVT(wait) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wait = wait
		s.renewal.Reset(0)
	}
}

// renewLocks runs on the timer's goroutine.
func (s *lockSet) renewLocks() {
	c := s.client
	if sets := c.dueRenewals.AddItem(c.Background, s, renewalDelay); sets != nil && c.Background.Err() == nil {
		c.extendLeases(sets)
	}
}

// lockLease is one owner's locks in one partition, in a batch of renewals. It names only the first.
type lockLease struct {
	set       *lockSet
	key       []byte
	extension *protocol.LockExtension
}

// appendLeases also schedules the next renewal.
func (s *lockSet) appendLeases(leases []lockLease) []lockLease {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isReleased {
		return leases
	}
	s.renewal.Reset(renewalInterval)
	extensions := map[*partitionmap.Entry]*protocol.LockExtension{}
	for index := range s.locks.Writes {
		held := &s.locks.Writes[index]
		if !held.Annotation.isHeld || s.isCommitted(held.Key) {
			continue
		}
		if entry := s.client.Routes.Find(held.Key); entry != nil && extensions[entry] != nil {
			extensions[entry].FurtherLockCount++
		} else {
			extensions[entry] = &protocol.LockExtension{Owner: s.owner, Wait: s.wait}
			leases = append(leases, lockLease{s, held.Key, extensions[entry]})
		}
	}
	return leases
}

// extendLeases renews the locks of sets with one request for each partition, and restores those that are lost.
func (c *Client) extendLeases(sets []*lockSet) {
	var leases []lockLease
	for _, s := range sets {
		leases = s.appendLeases(leases)
	}
	slices.SortStableFunc(leases, func(left, right lockLease) int { return bytes.Compare(left.key, right.key) })
	request := &protocol.LockRequest{Action: protocol.LockRequest_EXTEND}
	for _, lease := range leases {
		request.Keys, request.Extensions = append(request.Keys, lease.key), append(request.Extensions, lease.extension)
	}
	ctx, cancel := context.WithTimeout(c.Background, renewalInterval)
	defer cancel()
	// Restoring the locks that have no outcome would add to the load that has delayed it.
	outcomes, _ := c.sendLockRequest(ctx, request)
	isRestored := map[*lockSet]bool{}
	for index, lease := range leases {
		if outcomes != nil && outcomes[index] != nil && isRefused(outcomes[index]) && !isRestored[lease.set] {
			isRestored[lease.set] = true
			go lease.set.restoreLocks()
		}
	}
}

// restoreLocks renews all locks, and takes those again that a leader has lost.
func (s *lockSet) restoreLocks() {
	s.mu.Lock()
	requests, isReleased := s.buildRenewals(), s.isReleased
	if s.mu.Unlock(); isReleased {
		return
	}
	ctx, cancel := context.WithTimeout(s.client.Background, 2*renewalInterval)
	defer cancel()
	_ = kvclient.RunUntilError(len(requests), func(index int) error {
		_, _ = s.client.sendLockRequest(ctx, requests[index]) // The next renewal tries again.
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasRenewed.Store(true)
	// The renewal may have arrived after a release.
	s.startRelease(func(key []byte) bool { return s.isReleased || s.isCommitted(key) })
}

func (s *lockSet) buildRenewals() (requests []*protocol.LockRequest) {
	for index := range s.locks.Writes {
		key, lock := s.locks.Writes[index].Key, s.locks.Writes[index].Annotation
		if !lock.isHeld || s.isCommitted(key) {
			continue
		}
		position := slices.IndexFunc(
			requests,
			func(request *protocol.LockRequest) bool { return request.Mode == lock.mode },
		)
		if position < 0 || lock.increments != nil {
			position, requests = len(requests), append(requests, &protocol.LockRequest{
				Action: protocol.LockRequest_RENEW, Owner: s.owner, Mode: lock.mode, Increments: lock.increments, Wait: s.wait,
			})
		}
		requests[position].Keys = append(requests[position].Keys, key)
	}
	return requests
}
