package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// GetDefaultPartitionCount returns the initial partition count of a table group
// without a PARTITIONS clause.
func GetDefaultPartitionCount(storeCount int) int {
	return min(max(1, 2*storeCount), 1024)
}

// PlaceGroup cuts a new table group into equal hash ranges and spreads their
// replicas and leaders evenly. It fails if fewer than a majority of
// group.ReplicaCount stores can receive replicas; with a majority, the missing
// replicas are added once there are stores for them; see also addAbsentVoters.
func PlaceGroup(cluster *Cluster, groupID uint32, layout *protocol.KeyLayout, group Group) ([]InitialPartition, error) {
	r := NewPlanner(Config{}).startRound(cluster)
	r.indexReplicas()
	// The new group is balanced by itself, in the load dimension, which is
	// cleared for the purpose. Ties go to the store that shares the fewest
	// partitions with the other voters, and then to the emptiest.
	for _, s := range r.stores {
		s.usage[loadDimension] = 0
		s.reservedBytes /= 4 // An empty replica fits on any store that is not full.
	}
	r.meanUsage[loadDimension] = 0
	const tieWeight = 1e-5
	weights := r.newObjective().weights
	weights[sizeDimension] *= tieWeight
	weights[leaderCountDimension] *= tieWeight
	r.objective = &objective{weights: weights}

	start, groupEnd := hashvector.GetGroupSpan(groupID)
	var partitions []InitialPartition
	var placements []placement
	for _, end := range append(hashvector.DividePrefix(layout, start, 0, group.InitialPartitionCount), groupEnd) {
		p := &partition{Partition: &Partition{}, history: &partitionHistory{}, group: group}
		p.history.averageLoad = load{write: minBalancedLoad}
		target := r.selectInitialPlacement(p, len(partitions))
		var absentStoreID uint64
		if absent := r.listAwaitedStores(target.voters, group); len(absent) > 0 {
			p.awaitedLearners = absent[:1]
			target = r.selectInitialPlacement(p, len(partitions))
			absentStoreID = chooseLearner(absent, target.voters).ID
		}
		if len(target.voters) <= group.ReplicaCount/2 {
			return nil, fmt.Errorf(
				"place table group %d: replication factor is %d, but only %d stores are up and have disk space",
				groupID, group.ReplicaCount, len(target.voters))
		}
		target.leader = nil
		r.applyPlacement(p, target)
		placements = append(placements, target)
		partitions = append(partitions, InitialPartition{Start: start, End: end, AbsentStoreID: absentStoreID})
		start = end
	}
	assignLeaders(placements)
	for index, target := range placements {
		followerIDs := listStoreIDs(removeStore(r.addAbsentVoters(target.voters, group), target.leader))
		partitions[index].StoreIDs = append([]uint64{target.leader.ID}, followerIDs...)
	}
	return partitions, nil
}

// addAbsentVoters extends running by the stores that are down and would stay voters of an existing partition.
func (r *round) addAbsentVoters(running []*store, group Group) []*store {
	p, voters := &partition{group: group}, slices.Clone(running)
	candidates := slices.DeleteFunc(slices.Clone(r.stores), func(s *store) bool {
		return s.State == StoreUp || s.IsDraining || !p.isNeededForMajority(s, running)
	})
	for len(voters) < group.ReplicaCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b *store) int {
			return cmp.Or(countConflictsWith(a, voters)-countConflictsWith(b, voters), cmp.Compare(a.State, b.State))
		})
		voters, candidates = append(voters, best), removeStore(candidates, best)
	}
	return voters
}

// listAwaitedStores returns nothing unless one zone has a majority of voters. Otherwise it returns the stores that are expected back
// in the zones without a voter. As for an existing partition, one of those replaces a voter, so that no write is in only one zone.
func (r *round) listAwaitedStores(voters []*store, group Group) (awaited []*store) {
	if !hasZoneMajority(voters) || len(voters) < max(group.ReplicaCount, 3) {
		return nil
	}
	for _, s := range r.stores {
		if s.isAwaited() && countZoneVoters(voters, s.zoneNumber) == 0 {
			awaited = append(awaited, s)
		}
	}
	return awaited
}

// chooseLearner returns the same candidate for the same voters, which keeps the number of peers low.
func chooseLearner(candidates, voters []*store) *store {
	hash := uint64(0)
	for _, s := range voters {
		hash += rand.NewPCG(s.ID, 0).Uint64() >> 8
	}
	return candidates[hash%uint64(len(candidates))]
}

// selectInitialPlacement keeps each store within initialCopysetCount sets of voters,
// unless that would put a store two replicas ahead, as when the stores do not
// divide into such sets. placedCount is the number of the group's earlier partitions.
func (r *round) selectInitialPlacement(p *partition, placedCount int) placement {
	countReplicas := func(target placement) (maxCount float64) {
		for _, s := range target.voters {
			maxCount = max(maxCount, s.usage[loadDimension]/minBalancedLoad)
		}
		return maxCount
	}
	s := r.newSelector(p)
	s.peerLimit, s.isUrgent, s.sharingCost = initialCopysetCount*(p.group.ReplicaCount-1), true, 1e-4
	target := s.selectPlacement(nil)
	meanCount := float64(placedCount*p.group.ReplicaCount) / float64(max(1, len(r.activeStores)))
	if countReplicas(target) > meanCount {
		s.peerLimit = peerLimit
		if wider := s.selectPlacement(nil); countReplicas(wider) < countReplicas(target)-1 {
			return wider
		}
	}
	return target
}

// assignLeaders gives each placement the voter that leads the fewest of them,
// and among those the one that leads the fewest existing partitions. Later
// passes correct early choices.
func assignLeaders(placements []placement) {
	const passCount = 3
	leaderCounts := map[*store]int{}
	for range passCount {
		for index := range placements {
			target := &placements[index]
			leaderCounts[target.leader]--
			candidates := slices.DeleteFunc(slices.Clone(target.voters), (*store).isSlow)
			if len(candidates) == 0 {
				candidates = target.voters
			}
			target.leader = slices.MinFunc(candidates, func(a, b *store) int {
				return cmp.Or(leaderCounts[a]-leaderCounts[b],
					cmp.Compare(a.usage[leaderCountDimension], b.usage[leaderCountDimension]))
			})
			leaderCounts[target.leader]++
		}
	}
}
