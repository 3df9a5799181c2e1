package store

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// scannedKeyCount keeps the keys of makeKey in ascending order, and spans several clock checks.
const scannedKeyCount = 4 * keysPerClockCheck

// putScannedKeys sets the first scannedKeyCount keys to value, and waits until store 1 has applied that.
func (c *testCluster) putScannedKeys(value string) (pairs []statemachine.RawPair) {
	for number := range scannedKeyCount {
		pairs = append(pairs, statemachine.RawPair{Key: makeKey(number), Value: []byte(value)})
	}
	c.waitUntil("store 1 has applied the write", func() bool {
		c.move(makeKey(0), 0)
		return c.stores[0].Write(c.t.Context(), statemachine.NewRawWrite(pairs)).Failure == nil
	})
	return pairs
}

// scanSlowly returns the pairs of a scan that reopens its iterator at every clock
// check. It calls change while the first iterator is open.
func scanSlowly(t *testing.T, s *Store, reader pebble.Reader, span pebble.KeyRange, change func()) (pairs []statemachine.RawPair) {
	require.NoError(t, s.scanSpan(t.Context(), reader, span, func(key, value []byte) bool {
		if len(pairs) == 0 {
			change()
		}
		if len(pairs)%keysPerClockCheck == 0 {
			time.Sleep(maxIteratorAge + time.Millisecond)
		}
		pairs = append(pairs, statemachine.RawPair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	}))
	return pairs
}

// Checksums, snapshots and split keys are computed from a view.
func TestSlowScanOfViewSeesOneState(t *testing.T) {
	for name, change := range map[string]func(c *testCluster){
		"overwritten and compacted": func(c *testCluster) {
			c.putScannedKeys("new")
			c.put(makeKey(scannedKeyCount), "new")
			require.NoError(c.t, c.stores[0].db.Compact(c.t.Context(), makeKey(0), makeKey(255), false))
		},
		"split, moved and excised": func(c *testCluster) {
			c.split(makeKey(scannedKeyCount/2), 2)
			c.move(makeKey(scannedKeyCount/2), 1)
			c.waitUntil("store 1 has excised partition 2", func() bool { return c.stores[0].replicas.get(2) == nil })
		},
		// The installation of a snapshot excises without a flush before it.
		"excised from the memtable": func(c *testCluster) {
			require.NoError(c.t, c.stores[0].db.Excise(c.t.Context(), pebble.KeyRange{Start: makeKey(0), End: makeKey(255)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 2, 1, nil)
			s, expected := c.stores[0], c.putScannedKeys("old")
			opened, err := s.replicas.get(1).openView()
			require.NoError(t, err)
			defer opened.snapshot.Close()
			expectedChecksum, err := s.computeChecksum(t.Context(), opened, new(atomic.Uint64))
			require.NoError(t, err)

			require.Equal(t, expected, scanSlowly(t, s, opened.snapshot, getRowSpan(opened.state.Partition), func() { change(c) }))
			checksum, err := s.computeChecksum(t.Context(), opened, new(atomic.Uint64))
			require.NoError(t, err)
			require.Equal(t, expectedChecksum.Digest, checksum.Digest)
		})
	}
}

// A slow scan reopens its iterator on the live database, which must neither skip nor repeat a key.
func TestSlowScanOfDatabaseVisitsEachKeyOnce(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	s, oldPairs := c.stores[0], c.putScannedKeys("old")
	var newPairs []statemachine.RawPair
	actual := scanSlowly(t, s, s.db, getRowSpan(s.replicas.get(1).getPartition()), func() {
		newPairs = c.putScannedKeys("new")
		require.NoError(t, s.flush(t.Context()))
	})
	// The new values show that the first iterator, and with it the flushed memtable, was released.
	require.Equal(t, slices.Concat(oldPairs[:keysPerClockCheck-1], newPairs[keysPerClockCheck-1:]), actual)
}

func TestCanceledScanReturnsError(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.putScannedKeys("value")
	s := c.stores[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := s.scanSpan(ctx, s.db, getRowSpan(s.replicas.get(1).getPartition()), func(_, _ []byte) bool {
		cancel()
		return true
	})
	require.ErrorIs(t, err, context.Canceled)
}
