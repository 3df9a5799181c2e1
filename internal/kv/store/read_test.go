package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func (c *testCluster) readVersion(key []byte) (index uint64) {
	c.waitUntil("a read succeeds", func() bool {
		if s, _ := c.findLeader(key); s != nil {
			index = s.Read(c.t.Context(), statemachine.NewRawScan(key, makeKey(255))).AppliedIndex
		}
		return index != 0
	})
	return index
}

func TestVersionChangesWithRowsAndSpanButNotLeader(t *testing.T) {
	c, key := startTestCluster(t, 4, 3, nil), makeKey(0)
	var version uint64
	for _, change := range []func(){
		func() { c.put(key, "first") },
		func() { c.split(makeKey(100), 100) },
		func() { c.put(key, "second") },
		func() { c.merge(key, makeKey(100)) },
	} {
		change()
		require.Greater(t, c.readVersion(key), version)
		version = c.readVersion(key)
		c.move(key, 3, 1, 0)
		require.Equal(t, version, c.readVersion(key))
		c.move(key, 0, 1, 3)
		require.Equal(t, version, c.readVersion(key))
	}
}

func TestScanCountsAsLoadOnThePrefixThatItCovers(t *testing.T) {
	layout := hashvector.NewLayout(2)
	seller := hashvector.AppendHash(hashvector.AppendGroupPrefix(nil, hashvector.FirstUserGroupID), layout, 0, 0x11223344556677ff)
	vector := append(slices.Clone(seller), 0x20)
	for name, test := range map[string]struct{ end, expected []byte }{
		"one hash vector":   {hashvector.GetPrefixEnd(vector), vector},
		"piece of a seller": {append(slices.Clone(seller), 0x40), seller},
		"last piece":        {hashvector.GetPrefixEnd(seller), seller},
		"several sellers":   {hashvector.GetPrefixEnd(seller[:hashvector.GroupPrefixLength]), nil},
	} {
		request := &protocol.ReadRequest{Key: vector, Scan: &protocol.ScanRequest{Selection: &protocol.Selection{Start: vector, End: test.end}}}
		prefix, _ := getScanPrefix(layout, request)
		require.Equal(t, test.expected, prefix, name)
	}
}

// Their key is the start of a partition. As a hot value it would be split off, and the next start after it, without end.
func TestPinsAndTableLockChecksAreNoLoad(t *testing.T) {
	c, key := startTestCluster(t, 1, 1, nil), makeKey(0)
	c.put(key, "first")
	s, partition := c.findLeader(key)
	r := s.replicas.get(partition.PartitionId)
	for name, request := range map[string]*protocol.ReadRequest{
		"pin":        {Key: partition.Start, Pin: &protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: 1}},
		"table lock": {Key: partition.Start, TableLock: &protocol.TableLockCheck{Owner: "dump"}},
		"row":        {Key: key},
	} {
		r.tracker.Store(nil)
		s.Read(t.Context(), request)
		require.Equal(t, name == "row", r.tracker.Load() != nil, name)
	}
}

func TestRoutesOfASpanIncludeMovedPieces(t *testing.T) {
	c := startTestCluster(t, 4, 3, nil)
	c.put(makeKey(0), "value")
	for piece := 1; piece <= 4; piece++ {
		c.split(makeKey(piece*16), uint64(10+piece))
	}
	c.move(makeKey(0), 0, 1, 2)
	c.move(makeKey(32), 1, 2, 3)
	c.waitUntil("store 1 has removed the moved piece", func() bool { return c.stores[0].replicas.get(12) == nil })

	routes := c.stores[0].replicas.appendRoutes(nil, makeKey(16), makeKey(64))
	var partitionIDs []uint64
	for _, route := range routes {
		partitionIDs = append(partitionIDs, route.Partition.PartitionId)
	}
	require.ElementsMatch(t, []uint64{11, 12, 13}, partitionIDs)
}

func TestOnlyFirstAttemptsAreLoad(t *testing.T) {
	c, key := startTestCluster(t, 1, 1, nil), makeKey(0)
	c.put(key, "first")
	s, partition := c.findLeader(key)
	r := s.replicas.get(partition.PartitionId)
	for _, isRetry := range []bool{true, false} {
		for name, send := range map[string]func(){
			"read":  func() { s.Read(t.Context(), &protocol.ReadRequest{Key: key, IsRetry: isRetry}) },
			"write": func() { s.Write(t.Context(), &protocol.WriteRequest{Key: key, IsRetry: isRetry}) },
		} {
			r.tracker.Store(nil)
			send()
			require.Equal(t, isRetry, r.tracker.Load() == nil, name)
		}
	}
}

func TestExpiredReadLeavesItsQueue(t *testing.T) {
	c, key := startTestCluster(t, 1, 1, nil), makeKey(0)
	c.put(key, "first")
	s, partition := c.findLeader(key)
	// Without its timeout, the read would be admitted at the end of the hold.
	s.gates.reads.Hold(&s.replicas.get(partition.PartitionId).queues.reads, admission.MaxDelay*9/10)
	request := statemachine.NewRawScan(key, makeKey(255))
	request.TimeoutMs = 1
	require.Equal(t, protocol.FailureCode_OVERLOADED, s.Read(t.Context(), request).GetFailure().GetCode())
}
