package restartmarker

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

var testIdentity = &protocol.StoreIdentity{ClusterId: 7, StoreId: 1, Address: "store1:1"}

func newTestLocation() Location { return Location{FS: simdisk.New(), Directory: "/", BootID: "first"} }

func openMarker(t *testing.T, location Location, identity *protocol.StoreIdentity) *Marker {
	marker, err := Open(location, identity)
	require.NoError(t, err)
	return marker
}

func TestOnlyTheMarkedLogContinuesALineage(t *testing.T) {
	type restart struct {
		location Location
		identity *protocol.StoreIdentity
		found    LogPosition
	}
	for name, test := range map[string]struct {
		change                    func(*restart)
		isCurrent, hasLostRecords bool
	}{
		"same log":          {func(*restart) {}, true, false},
		"unmarked record":   {func(r *restart) { r.found.RecordNumber++ }, true, false},
		"lost record":       {func(r *restart) { r.found.RecordNumber-- }, false, true},
		"longer other copy": {func(r *restart) { r.found = LogPosition{4, 99} }, false, false},
		"earlier start":     {func(r *restart) { r.found = LogPosition{4, 1} }, false, true},
		"other boot":        {func(r *restart) { r.location.BootID = "second" }, false, false},
		"other cluster":     {func(r *restart) { r.identity.ClusterId++ }, false, false},
		"other store":       {func(r *restart) { r.identity.StoreId++ }, false, false},
		"other address":     {func(r *restart) { r.identity.Address = "store2:1" }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			next := restart{newTestLocation(), testIdentity.CloneVT(), LogPosition{5, 20}}
			first := openMarker(t, next.location, next.identity)
			require.False(t, first.Begin(LogPosition{}, LogPosition{5, 1}))
			first.SetRecordNumber(20)
			first.SetReplica(2, Replica{ReplicaID: 1})
			first.SetPeerLineage(3, 9)

			test.change(&next)
			second := openMarker(t, next.location, next.identity)
			second.SetRecordNumber(1) // The log's background work precedes Begin.
			require.Equal(t, test.isCurrent, second.Begin(next.found, LogPosition{6, 21}))

			third := openMarker(t, next.location, next.identity)
			require.True(t, third.Begin(LogPosition{6, 21}, LogPosition{7, 22}))
			require.Equal(t, test.hasLostRecords, third.HasLostRecords())
			require.Equal(t, test.isCurrent, third.GetLineageID() == first.GetLineageID())
			require.Equal(t, test.isCurrent, third.GetReplica(2).ReplicaID == 1)
			require.Equal(t, test.isCurrent, third.GetPeerLineage(3) == 9)
		})
	}
}

func TestLossIsReportedUntilTheNewestLogReturns(t *testing.T) {
	location := newTestLocation()
	openMarker(t, location, testIdentity).Begin(LogPosition{}, LogPosition{5, 20})
	for _, recordNumber := range []uint64{10, 10, 15, 20} {
		marker := openMarker(t, location, testIdentity)
		require.False(t, marker.Begin(LogPosition{5, recordNumber}, LogPosition{6, recordNumber}))
		require.Equal(t, recordNumber < 20, marker.HasLostRecords(), "record %d", recordNumber)
	}
}

func TestRandomChangesSurviveRestarts(t *testing.T) {
	const idCount = 20
	random, location := rand.New(rand.NewPCG(1, 2)), newTestLocation()
	replicas, peers := map[uint64]Replica{}, map[uint64]uint64{}
	for incarnation := range uint64(100) {
		marker := openMarker(t, location, testIdentity)
		marker.Begin(LogPosition{Incarnation: incarnation}, LogPosition{Incarnation: incarnation + 1})
		require.Equal(t, replicas, marker.replicas)
		require.Equal(t, peers, marker.peers)
		require.LessOrEqual(t, marker.slots.count, 2*idCount, "slots are reused")
		for range 30 {
			factor := random.Uint64N(2)
			marker.SetReplica(random.Uint64N(idCount), Replica{factor, factor * random.Uint64N(3), factor * random.Uint64N(3)})
			marker.SetPeerLineage(random.Uint64N(idCount), random.Uint64N(3))
		}
		replicas, peers = maps.Clone(marker.replicas), maps.Clone(marker.peers)
	}
}

func TestFailedWriteDeletesTheMarker(t *testing.T) {
	location := newTestLocation()
	marker := openMarker(t, location, testIdentity)
	marker.Begin(LogPosition{}, LogPosition{5, 1})
	location.FS.(*simdisk.Disk).SetFaults(simdisk.Faults{IsFull: true})
	marker.SetReplica(2, Replica{ReplicaID: 1})
	marker.SetRecordNumber(2)
	require.False(t, openMarker(t, location, testIdentity).Begin(LogPosition{5, 1}, LogPosition{6, 2}))
}

func TestMarkerHasOneOwner(t *testing.T) {
	location := Location{FS: vfs.Default, Directory: t.TempDir()}
	marker := openMarker(t, location, testIdentity)
	_, err := Open(location, testIdentity)
	require.ErrorContains(t, err, "lock")
	require.NoError(t, marker.Close())
	require.NoError(t, openMarker(t, location, testIdentity).Close())
}

func FuzzDecodeContent(f *testing.F) {
	f.Add(encodeSlot(5, 20, 9, 0, 2, 1, 0, 0, 3, 0, 9, 0, 4, 0, 0, 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		marker := NewVolatile()
		marker.decodeContent(content)
		require.LessOrEqual(t, len(marker.replicas)+len(marker.peers)+len(marker.slots.freeIndexes), marker.slots.count)
		require.Positive(t, marker.slots.allocateIndex(slotKey{id: 2}), "no slot overwrites the header")
	})
}

func TestStartThatFailsBeforeBeginKeepsTheLineage(t *testing.T) {
	location, original := newTestLocation(), LogPosition{5, 20}
	openMarker(t, location, testIdentity).Begin(LogPosition{}, original)
	failed := LogPosition{openMarker(t, location, testIdentity).ChooseIncarnation(original), 21}
	require.NotEqual(t, failed.Incarnation, NewVolatile().ChooseIncarnation(original), "a clone has no marker")

	marker := openMarker(t, location, testIdentity)
	started := LogPosition{marker.ChooseIncarnation(failed), 22}
	require.True(t, marker.Begin(failed, started))

	marker, original.RecordNumber = openMarker(t, location, testIdentity), 99
	require.NotEqual(t, started.Incarnation, marker.ChooseIncarnation(original))
	require.False(t, marker.Begin(original, LogPosition{7, 99}), "an old copy has grown")
}

func TestProcessNumbersOutliveTheLineage(t *testing.T) {
	location := newTestLocation()
	marker := openMarker(t, location, testIdentity)
	marker.Begin(LogPosition{}, LogPosition{Incarnation: 1})
	marker.SetPeerLineage(7, 5)
	marker.SetProcessNumber(7, 99)
	require.False(t, openMarker(t, location, testIdentity).Begin(LogPosition{Incarnation: 2}, LogPosition{Incarnation: 3}))
	marker = openMarker(t, location, testIdentity)
	require.Equal(t, map[uint64]uint64{7: 99}, marker.GetProcessNumbers())
	require.Zero(t, marker.GetPeerLineage(7))
}
