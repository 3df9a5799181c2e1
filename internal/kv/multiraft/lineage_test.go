package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

func newBegunMarker() *restartmarker.Marker {
	marker := restartmarker.NewVolatile()
	marker.Begin(restartmarker.LogPosition{}, restartmarker.LogPosition{Incarnation: 1})
	return marker
}

// lineageProcess is a process that has one peer.
type lineageProcess struct {
	lineage
	peer peerLineage
}

func (p *lineageProcess) sendTo(receiver *lineageProcess) *protocol.RaftBatch {
	batch := &protocol.RaftBatch{FromStoreId: 1}
	p.completeBatch(&p.peer, batch)
	receiver.receiveBatch(&receiver.peer, batch)
	return batch
}

// exchangeBatches returns the batches that p has sent.
func (p *lineageProcess) exchangeBatches(other *lineageProcess) (batches []*protocol.RaftBatch) {
	for range 3 {
		batches = append(batches, p.sendTo(other))
		other.sendTo(p)
	}
	return batches
}

func TestPeerConfirmsNoLineageThatAnotherHasFollowed(t *testing.T) {
	marker := newBegunMarker()
	first, observer := &lineageProcess{lineage: newLineage(marker)},
		&lineageProcess{lineage: newLineage(newBegunMarker())}
	first.addClaim(scriptPartitionID, restartmarker.Replica{ReplicaID: localID})
	delayedBatches := first.exchangeBatches(observer)

	(&lineageProcess{lineage: newLineage(marker)}).sendTo(observer)
	require.True(t, observer.peer.isRecorded, "a restart continues the lineage")

	(&lineageProcess{lineage: newLineage(newBegunMarker())}).sendTo(observer)
	for _, batch := range delayedBatches {
		observer.receiveBatch(&observer.peer, batch)
	}
	observer = &lineageProcess{lineage: newLineage(observer.marker)}
	returned := &lineageProcess{lineage: newLineage(marker)}
	returned.exchangeBatches(observer)
	require.False(t, observer.peer.isRecorded, "the disk has run without its marker")

	returned.deleteClaim(scriptPartitionID)
	returned.exchangeBatches(observer)
	require.True(t, observer.peer.isRecorded, "no claim remains that could be false")
}

func TestChildrenInheritAClaimOnce(t *testing.T) {
	marker := newBegunMarker()
	marker.SetReplica(2, restartmarker.Replica{ReplicaID: localID, FloorTerm: 7, InheritIndex: 10})
	state := newLineage(marker)
	state.inheritClaim(9, 11, []uint64{3}) // The parent has no claim.
	state.inheritClaim(2, 10, []uint64{4}) // The child may have run in an earlier lineage.
	state.inheritClaim(2, 11, []uint64{5, 6})
	state.deleteClaim(6)
	state.inheritClaim(2, 11, []uint64{5, 6})
	require.Equal(t, []uint64{2, 5}, marker.ListPartitionIDs())
	require.Equal(t, map[uint64]bool{2: true, 5: true}, state.unconfirmed)
}
