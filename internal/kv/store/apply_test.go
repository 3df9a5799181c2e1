package store

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func TestPartitionsThatWaitForDiskDelayNoOther(t *testing.T) {
	var isBlocking atomic.Bool
	var blockedCount atomic.Int64
	blockage, unblock := context.WithCancel(t.Context())
	defer unblock()
	c := startTestCluster(t, 1, 1, func(config *Config) {
		config.CPUCount = 1
		config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isBlocking.Load() {
				blockedCount.Add(1)
				<-blockage.Done()
			}
			return nil
		}))
	})
	s, warmKey := c.stores[0], makeKey(10)
	writtenKeys, readKey := [][]byte{makeKey(20), makeKey(30), makeKey(40)}, makeKey(50)
	for number := 10; number <= 50; number += 10 {
		c.split(makeKey(number), uint64(number))
	}
	// Each cold row is in a table file of its own, and in no cache.
	for _, key := range append(writtenKeys, readKey) {
		spool := s.newSpool(s.replicas.get(uint64(key[4])).getPartition())
		require.NoError(t, spool.addChunk(&protocol.SnapshotResponse{Keys: [][]byte{key}, Values: [][]byte{key}}))
		require.NoError(t, spool.endFile())
		require.NoError(t, s.db.Ingest(t.Context(), spool.paths[1:]))
	}
	c.configure = func(config *Config) { config.CPUCount, config.FS = 1, s.config.FS }
	c.stop(0)
	c.start(0)
	s = c.stores[0]
	c.put(warmKey, "first")
	for _, key := range append(writtenKeys, readKey) {
		c.waitUntil("the partition has a leader", func() bool { leader, _ := c.findLeader(key); return leader != nil })
	}

	isBlocking.Store(true)
	results := make(chan bool, 4)
	for _, key := range writtenKeys {
		go func() { results <- c.tryPut(key, "new") }()
	}
	// Read returns although the disk does not answer, so the caller's goroutine did not read it.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	s.Read(canceled, &protocol.ReadRequest{Key: readKey})
	c.waitUntil("the four disk reads overlap", func() bool { return blockedCount.Load() >= 4 })
	c.put(warmKey, "second")
	require.Contains(t, string(s.Read(t.Context(), &protocol.ReadRequest{Key: warmKey}).Rows), "second")
	require.Empty(t, results)

	unblock()
	for _, key := range writtenKeys {
		require.True(t, <-results)
		defer c.expectValue(key, "new")
	}
}

func TestSlowEvaluationDelaysNoOtherPartition(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	s, slowKey, otherKey := c.stores[0], makeKey(10), makeKey(30)
	c.split(makeKey(20), 20)
	slow := s.replicas.find(slowKey)
	// This stops the next run where a disk read for a unique index would.
	slow.commitMu.RLock()
	resume := sync.OnceFunc(slow.commitMu.RUnlock)
	defer resume()
	results := make(chan bool, 2)
	go func() { results <- c.tryPut(slowKey, "slow") }()
	c.waitUntil("the run has started", func() bool {
		isFree := slow.commitMu.TryRLock()
		if isFree {
			slow.commitMu.RUnlock()
		}
		return !isFree
	})
	go func() { results <- slow.scanSizes(t.Context(), func([]byte, int) {}) == nil }()

	c.split(otherKey, 30)
	c.put(otherKey, "other")
	require.NoError(t, s.replicas.find(otherKey).scanSizes(t.Context(), func([]byte, int) {}))
	c.expectValue(otherKey, "other")
	require.Empty(t, results)

	resume()
	require.True(t, <-results)
	require.True(t, <-results)
	c.expectValue(slowKey, "slow")
}

func TestLargeEntryIsCommittedInPartsAndResumed(t *testing.T) {
	c := startTestCluster(t, 2, 2, nil)
	c.put(makeKey(0), "first")
	c.stop(1) // Without a quorum, the replica applies nothing by itself.
	r := c.stores[0].replicas.get(1)
	c.waitUntil("all entries are applied", func() bool { return !r.group.HasUnappliedEntries(r.appliedIndex.Load()) })
	entry := &multiraft.Entry{Index: r.appliedIndex.Load() + 1, Term: r.group.GetStatus().Term}
	// evaluateEntry stops without a commit, like a crash, after writeCount writes. Their values are made of that count.
	evaluateEntry := func(writeCount byte) {
		var requests []*protocol.WriteRequest
		for number := range int(writeCount) {
			pair := statemachine.RawPair{Key: makeKey(number), Value: bytes.Repeat([]byte{writeCount}, 1<<20)}
			requests = append(requests, statemachine.NewRawWrite([]statemachine.RawPair{pair}))
		}
		requests = append(requests, &protocol.WriteRequest{RequiredTerm: entry.Term + 1})
		s := c.stores[0]
		run := &writeRun{applier: statemachine.NewApplier(s.database), replica: s.replicas.get(1)}
		require.NoError(t, s.node.RunOnApplier(func() error { return run.evaluateEntry(entry, requests) }))
	}
	evaluateEntry(4)
	c.stop(0)
	c.start(0)
	_, err := c.stores[0].replicas.get(1).openView()
	require.ErrorContains(t, err, "has yet to finish an entry")
	evaluateEntry(8)

	var fillers []byte
	s := c.stores[0]
	require.NoError(t, s.scanSpan(t.Context(), s.db, getRowSpan(r.getPartition()), func(_, value []byte) bool {
		fillers = append(fillers, value[0])
		return true
	}))
	require.Equal(t, []byte{4, 4, 4, 4, 8, 8, 8, 8}, fillers)
}
