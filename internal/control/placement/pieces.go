package placement

import (
	"bytes"
	"slices"
)

// pieceSet holds the partitions that lie inside one first-column value.
//
// Invariant: no move, except for a repair or a merge, takes a store above its share of a
// set's replicas or leaders. The pieces' loads rise and fall together, so a placement that
// is even by count suits the value at any load, and does not depend on a measurement.
type pieceSet struct {
	prefix     []byte
	partitions []partition
	sizeBytes  uint64
	totalLoad  float64
	// A hot set is spread without delay, and an urgent one without the limit on copies too.
	isHot, isUrgent bool
	// isSplitting is set while the set must wait for more pieces. It does not wait
	// for an urgent split of an earlier round, which a saturated store can delay.
	isSplitting bool
	// counts is indexed by store.index. It and limits are set by round.countPieces.
	counts []pieceCounts
	limits pieceCounts
}

type pieceCounts struct {
	replicaCount, leaderCount int32
}

// groupPieces links the partitions inside each first-column value to a pieceSet.
func (r *round) groupPieces() {
	var set *pieceSet
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.history.valuePrefix == nil {
			continue
		}
		if set == nil || !bytes.Equal(set.prefix, p.history.valuePrefix) {
			set = &pieceSet{prefix: p.history.valuePrefix}
			r.pieceSets = append(r.pieceSets, set)
		}
		set.partitions = r.partitions[index-len(set.partitions) : index+1]
		set.sizeBytes += p.SizeBytes
		set.totalLoad += p.currentLoad.getTotal()
		set.isUrgent = set.isUrgent || r.now < p.history.urgentEndTime
		set.isSplitting = set.isSplitting || (p.operator != nil && len(p.operator.SplitKeys) > 0 && p.countPendingPieces() == 0)
		p.set = set
	}
}

// countPendingPieces returns the number of pieces that an urgent split has yet to add on the stores of p.
func (p *partition) countPendingPieces() int {
	if p.operator == nil || !p.operator.IsUrgent || p.operator.Partition.GetGeneration() != p.descriptor.Generation {
		return 0
	}
	return len(p.operator.SplitKeys)
}

// countPieces sets the counts and limits of set. round.addUsage maintains them from then on.
func (r *round) countPieces(set *pieceSet) {
	if set.counts != nil {
		return
	}
	set.counts = make([]pieceCounts, len(r.stores))
	pieceCount, voterCount := 0, 0
	for index := range set.partitions {
		p := &set.partitions[index]
		count := 1 + p.countPendingPieces()
		set.addPlacement(p.placement, int32(count))
		pieceCount, voterCount = pieceCount+count, voterCount+count*p.getVoterCount()
	}
	// A value with many pieces on each store gets slack, so that balancing can move them.
	getShare := func(count, storeCount int) int32 {
		share := (count + storeCount - 1) / max(1, storeCount)
		return int32(share + share/8)
	}
	leaderStoreCount := r.leaderStoreCount
	if r.appliesProbations(set) {
		leaderStoreCount -= r.probationStoreCount
	}
	set.limits = pieceCounts{
		replicaCount: getShare(voterCount, len(r.activeStores)),
		leaderCount:  getShare(pieceCount, leaderStoreCount),
	}
}

func (set *pieceSet) addPlacement(added placement, delta int32) {
	if set == nil || set.counts == nil {
		return
	}
	for _, s := range added.voters {
		set.counts[s.index].replicaCount += delta
	}
	if added.leader != nil {
		set.counts[added.leader.index].leaderCount += delta
	}
}

// getCounts returns what s holds of the set, which may be nil.
func (set *pieceSet) getCounts(s *store) pieceCounts {
	if set == nil {
		return pieceCounts{}
	}
	return set.counts[s.index]
}

// keepsPiecesSpread reports whether a move of p to target respects the limits of its set.
func (r *round) keepsPiecesSpread(p *partition, target placement) bool {
	set := p.set
	if set == nil {
		return true
	}
	r.countPieces(set)
	if target.leader != p.leader && (set.getCounts(target.leader).leaderCount >= set.limits.leaderCount || r.avoidsStore(set, target.leader)) {
		return false
	}
	return !slices.ContainsFunc(target.voters, func(s *store) bool { return !r.hasRoomForPiece(p, s) })
}

// hasRoomForPiece reports whether a replica of p on s respects the limit of its set.
func (r *round) hasRoomForPiece(p *partition, s *store) bool {
	if p.set == nil || slices.Contains(p.voters, s) {
		return true
	}
	r.countPieces(p.set)
	return p.set.getCounts(s).replicaCount < p.set.limits.replicaCount && !r.avoidsStore(p.set, s)
}
