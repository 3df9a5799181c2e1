package multiraft

import (
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// lineage keeps the store's restart marker true; see package restartmarker. It is guarded by Node.mu.
//
// A replica in the marker is a claim that its log is complete. The claims are false if the
// disk has meanwhile run on another machine and was then rolled back. That run had another
// lineage, and needed reports from voters that intersect every quorum.
//
// Invariant: a store deletes its record of a peer's lineage before it reads a message of
// another lineage, and records one only on a fresh statement that its claims are all true. So
// no quorum confirms a false claim.
type lineage struct {
	marker *restartmarker.Marker
	id     uint64
	// unconfirmed holds the partitions whose claims stem from an earlier process.
	unconfirmed map[uint64]bool
}

// peerLineage is the state of the exchange that records a peer's lineage.
type peerLineage struct {
	id         uint64 // In the peer's last batch.
	isRecorded bool
	// challenge changes with id, so that a delayed response records nothing.
	challenge     uint64
	peerChallenge uint64
}

func newLineage(marker *restartmarker.Marker) lineage {
	l := lineage{marker: marker, id: marker.GetLineageID(), unconfirmed: map[uint64]bool{}}
	for _, partitionID := range marker.ListPartitionIDs() {
		l.unconfirmed[partitionID] = true
	}
	return l
}

// receiveBatch must precede any use of batch. It reports whether the peer awaits a reply.
func (l *lineage) receiveBatch(p *peerLineage, batch *protocol.RaftBatch) (shouldReply bool) {
	shouldReply = batch.LineageChallenge != 0 && batch.LineageChallenge != p.peerChallenge
	p.peerChallenge = batch.LineageChallenge
	switch {
	case p.challenge == 0 || p.id != batch.LineageId:
		p.id, p.challenge = batch.LineageId, rand.Uint64()|1
		if p.isRecorded = p.id != 0 && l.marker.GetPeerLineage(batch.FromStoreId) == p.id; !p.isRecorded {
			l.marker.SetPeerLineage(batch.FromStoreId, 0)
			return true
		}
	case batch.LineageResponse == p.challenge:
		l.marker.SetPeerLineage(batch.FromStoreId, p.id)
		p.isRecorded = true
	}
	return shouldReply
}

func (l *lineage) completeBatch(p *peerLineage, batch *protocol.RaftBatch) {
	batch.LineageId, batch.LineageChallenge, batch.LineageResponse = l.id, 0, 0
	if !p.isRecorded {
		batch.LineageChallenge = p.challenge
	}
	if len(l.unconfirmed) == 0 {
		batch.LineageResponse = p.peerChallenge
	}
}

// addClaim records that a replica's log is complete. It keeps the floors of an earlier claim.
func (l *lineage) addClaim(partitionID uint64, claim restartmarker.Replica) {
	if l.marker.GetReplica(partitionID).ReplicaID != claim.ReplicaID {
		l.marker.SetReplica(partitionID, claim)
	}
	delete(l.unconfirmed, partitionID)
}

// deleteClaim must precede any log write that discards acknowledged entries of the partition.
func (l *lineage) deleteClaim(partitionID uint64) {
	l.marker.SetReplica(partitionID, restartmarker.Replica{})
	delete(l.unconfirmed, partitionID)
}

// inheritClaim gives the children of the split at index their parent's claim, unless they
// may have run before. A replay of the split therefore restores no deleted claim.
func (l *lineage) inheritClaim(parentID, index uint64, childIDs []uint64) {
	parent := l.marker.GetReplica(parentID)
	if parent.ReplicaID == 0 || index <= parent.InheritIndex {
		return
	}
	for _, childID := range childIDs {
		l.marker.SetReplica(childID, restartmarker.Replica{ReplicaID: parent.ReplicaID})
		if l.unconfirmed[parentID] {
			l.unconfirmed[childID] = true
		}
	}
	parent.InheritIndex = index
	l.marker.SetReplica(parentID, parent)
}

// ClaimUnusedReplica records in the restart marker that a replica has never run, so that the proof outlives the process.
//
// Invariant: the partition exists already. Any other lineage therefore starts later, and
// runs the replica only after reports from voters that intersect every quorum.
func (n *Node) ClaimUnusedReplica(partitionID, replicaID uint64) {
	n.mu.Lock()
	defer n.unlock()
	if _, hasLog := n.config.Log.GetState(partitionID); !hasLog && !n.halted && n.groups[partitionID] == nil {
		n.lineage.addClaim(partitionID, restartmarker.Replica{ReplicaID: replicaID})
	}
}

// DeleteOrphanClaim deletes the claim of a partition without a group. Nothing can confirm
// one from an earlier process, and until then no new peer records the store's lineage.
func (n *Node) DeleteOrphanClaim(partitionID uint64) {
	n.mu.Lock()
	defer n.unlock()
	if !n.halted && n.groups[partitionID] == nil {
		n.lineage.deleteClaim(partitionID)
	}
}

// ListUnusedClaims returns the partitions that have a claim but no log. DropLog deletes such a claim.
func (n *Node) ListUnusedClaims() []uint64 {
	return slices.DeleteFunc(n.config.Marker.ListPartitionIDs(), func(partitionID uint64) bool {
		_, hasLog := n.config.Log.GetState(partitionID)
		return hasLog
	})
}
