package placement

import "time"

// A list of a hot value waits for the slowest of its pieces, and for each change of their leaders. So those
// pieces stay away from stores that were recently slow, and move only if they must. See journal/planner-at-rest.md.
const (
	// A probation follows the end of a store's slowness. It doubles if the store is slow again during it.
	minProbation = time.Minute
	maxProbation = 30 * time.Minute
	// A set is heavy if its mean piece has heavyPieceFraction of the mean load of a store.
	heavyPieceFraction = pieceFraction / 2
	// Probations apply while at most one in probationStoreDivisor of the stores that can lead has one.
	probationStoreDivisor = 3
)

func (r *round) recordSlowness(s *store) {
	history := s.history
	if s.isSlow() && !history.wasSlow {
		if r.now >= history.probationEndTime {
			history.probation = 0
		}
		history.probation = min(max(2*history.probation, minProbation), maxProbation)
	}
	if history.wasSlow = s.isSlow(); history.wasSlow {
		history.probationEndTime = r.now + history.probation
	}
	s.isOnProbation = r.now < history.probationEndTime
}

// isHeavy takes a set or nil.
func (r *round) isHeavy(set *pieceSet) bool {
	if set == nil {
		return false
	}
	minLoad := max(minHotCost, heavyPieceFraction*r.meanCurrentLoad*float64(len(set.partitions)))
	return set.isUrgent || set.isHot || set.totalLoad >= minLoad
}

// appliesProbations reports whether set, which may be nil, avoids the stores on probation. It does not if the others would lack capacity.
func (r *round) appliesProbations(set *pieceSet) bool {
	return r.probationStoreCount > 0 && r.probationStoreCount*probationStoreDivisor <= r.leaderStoreCount && !r.cluster.LacksCapacity && r.isHeavy(set)
}

// avoidsStore reports whether s should receive no replica or leadership of set.
func (r *round) avoidsStore(set *pieceSet, s *store) bool {
	return s.isOnProbation && r.appliesProbations(set)
}
