package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// readLeaseDuration is that of protocol.ReadRequest.RetainsHistory.
const readLeaseDuration = 10 * time.Second

// leaseSet holds readers' leases on history. Its size does not depend on the number of
// readers, because it merges the leases that expire in the same second. Times are since Store.start.
type leaseSet struct {
	// isActive is set by add, and cleared by the first getRange after all leases have expired. Written under mu.
	isActive atomic.Bool

	mu     sync.Mutex
	leases []historyLease // Guarded by mu.
}

type historyLease struct {
	oldestTimestamp, newestTimestamp hlc.Timestamp
	expiry                           time.Duration
}

func (l *leaseSet) add(added historyLease) {
	added.expiry = added.expiry.Truncate(time.Second) + time.Second
	l.mu.Lock()
	defer l.mu.Unlock()
	if index := slices.IndexFunc(l.leases, func(lease historyLease) bool { return lease.expiry == added.expiry }); index >= 0 {
		l.leases[index].oldestTimestamp = min(l.leases[index].oldestTimestamp, added.oldestTimestamp)
		l.leases[index].newestTimestamp = max(l.leases[index].newestTimestamp, added.newestTimestamp)
	} else {
		l.leases = append(l.leases, added)
	}
	l.isActive.Store(true)
}

// getRange deletes the expired leases, and returns the lowest and the highest timestamp of the others, or zeros without any.
func (l *leaseSet) getRange(now time.Duration) (oldest, newest hlc.Timestamp) {
	if !l.isActive.Load() {
		return 0, 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leases = slices.DeleteFunc(l.leases, func(lease historyLease) bool { return lease.expiry <= now }); len(l.leases) == 0 {
		l.leases = nil
		l.isActive.Store(false)
		return 0, 0
	}
	oldest = l.leases[0].oldestTimestamp
	for _, lease := range l.leases {
		oldest, newest = min(oldest, lease.oldestTimestamp), max(newest, lease.newestTimestamp)
	}
	return oldest, newest
}

// getOldest is getRange for the lowest timestamp.
func (l *leaseSet) getOldest(now time.Duration) hlc.Timestamp {
	oldest, _ := l.getRange(now)
	return oldest
}

// historyLeases is the leases that are not those of one replica. None is durable. A lost
// lease can make a read fail with BELOW_HORIZON, but cannot change its rows.
type historyLeases struct {
	cluster leaseSet // Those on all keys.
	readers leaseSet // Those of cluster and of every replica, without that of the setting history-retention.
	// gossip makes a store record from its first election on, before any reader has reached it.
	gossip multiraft.GossipedLease
	// hasSetting is set once the store has the cluster setting history-retention, which is retentionPeriod.
	hasSetting      atomic.Bool
	retentionPeriod atomic.Int64
	// hasRetentionFile is whether retentionFileName exists. The heartbeat goroutine owns it.
	hasRetentionFile bool
}

func (s *Store) addLease(leases *leaseSet, oldestTimestamp hlc.Timestamp, duration time.Duration) {
	lease := s.newLease(oldestTimestamp, duration)
	leases.add(lease)
	s.historyLeases.readers.add(lease)
}

func (s *Store) newLease(timestamp hlc.Timestamp, duration time.Duration) historyLease {
	timestamp = cmp.Or(timestamp, s.clock.Get(), 1)
	return historyLease{timestamp, timestamp, time.Since(s.start) + duration}
}

// retainHistory keeps all partitions readable from oldestTimestamp on, for protocol.HistoryLeaseDuration, as far as they
// are now. Zero stands for the store's clock. Each entry that gets its timestamp after the call records history.
func (s *Store) retainHistory(oldestTimestamp hlc.Timestamp) {
	s.addLease(&s.historyLeases.cluster, oldestTimestamp, protocol.HistoryLeaseDuration)
	s.renewGossipedLease()
}

func (s *Store) renewGossipedLease() {
	s.historyLeases.gossip.Renew(s.clock.Advance(0, 1), protocol.HistoryLeaseDuration)
}

// retainHistory is Store.retainHistory for one replica.
func (r *replica) retainHistory(oldestTimestamp hlc.Timestamp) {
	r.store.addLease(&r.history.leases, oldestTimestamp, protocol.HistoryLeaseDuration)
}

// recordsHistory implements multiraft.GroupConfig.RecordsHistory.
func (r *replica) recordsHistory() bool {
	leases := &r.store.historyLeases
	return (r.history.leases.isActive.Load() || leases.cluster.isActive.Load() || leases.gossip.IsActive()) && !r.store.diskFull.Load()
}

// setHistoryRetention takes the cluster setting history-retention.
func (s *Store) setHistoryRetention(period time.Duration) {
	if s.historyLeases.retentionPeriod.Swap(int64(period)) != int64(period) {
		s.renewSettingLease()
	}
	s.historyLeases.hasSetting.Store(true)
	if err := s.saveRetentionFile(period != 0); err != nil {
		s.logger.Warn("cannot save whether history is retained; retrying", "error", err)
	}
}

// saveRetentionFile creates or removes retentionFileName. It is empty, so that a full disk has room for it.
func (s *Store) saveRetentionFile(isRetained bool) (err error) {
	if isRetained == s.historyLeases.hasRetentionFile {
		return nil
	} else if isRetained {
		err = writeFile(s.config.FS, s.config.Directory, retentionFileName, nil)
	} else {
		err = s.config.FS.RemoveAll(s.getPath(retentionFileName))
	}
	if err == nil {
		s.historyLeases.hasRetentionFile = isRetained
	}
	return err
}

// restoreHistoryRetention precedes the first election. If the previous process had a retention period, the store
// retains all history until a controller answers. Its gossip makes a voter with an older disk do so too.
func (s *Store) restoreHistoryRetention() {
	if s.historyLeases.hasRetentionFile = s.hasFile(retentionFileName); s.historyLeases.hasRetentionFile {
		s.historyLeases.retentionPeriod.Store(math.MaxInt64)
		s.renewSettingLease()
	}
}

func (s *Store) renewSettingLease() {
	if period := hlc.Timestamp(s.historyLeases.retentionPeriod.Load()); period != 0 {
		s.historyLeases.cluster.add(s.newLease(max(s.clock.Get(), period+1)-period, protocol.HistoryLeaseDuration))
		s.renewGossipedLease()
	}
}

// serveRetainHistory also makes the partitions of request.Spans that the store leads start to record.
// That is replicated, so a later leader continues although it has no lease.
func (s *Store) serveRetainHistory(ctx context.Context, request *protocol.RetainHistoryRequest) (*protocol.RetainHistoryResponse, error) {
	if request.OnlyReports {
		oldest, newest := s.historyLeases.readers.getRange(time.Since(s.start))
		return &protocol.RetainHistoryResponse{OldestTimestamp: uint64(oldest), NewestTimestamp: uint64(newest)}, nil
	}
	if len(request.Spans) == 0 {
		s.retainHistory(hlc.Timestamp(request.OldestTimestamp))
	}
	var steps []*protocol.WriteRequest
	isRetained := map[*replica]bool{}
	for _, span := range request.Spans {
		if bytes.Compare(span.Start, span.End) >= 0 {
			return nil, fmt.Errorf("retain history: span [%x, %x) is empty", span.Start, span.End)
		}
		for _, r := range s.replicas.listOverlapping(&protocol.Descriptor{Start: span.Start, End: span.End}) {
			if isRetained[r] {
				continue
			}
			isRetained[r] = true
			r.retainHistory(hlc.Timestamp(request.OldestTimestamp))
			if status := r.group.GetStatus(); status.Leading && !r.history.isRecording.Load() && r.recordsHistory() {
				steps = append(steps, newHistoryRequest(r.getPartition(), status.Term, &protocol.HistoryStep{}))
			}
		}
	}
	s.writeHistorySteps(ctx, steps)
	return &protocol.RetainHistoryResponse{}, nil
}
