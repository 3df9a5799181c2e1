package protocol

import "slices"

// A partition has either no log-only voter, or LogVoterCount beside LogVoterDataCount voters with rows.
const (
	LogVoterCount     = 2
	LogVoterDataCount = 3
)

// HasRows reports whether the replica is not log-only.
func (r *Replica) HasRows() bool { return r.GetLogVoterMode() == LogVoterMode_LOG_VOTER_NONE }

// IsLogOnly reports whether the replica has a Raft log but no rows.
func (r *Replica) IsLogOnly() bool { return !r.HasRows() }

// HasLogOnlyReplica reports whether any member, voter or not, is log-only.
func (d *Descriptor) HasLogOnlyReplica() bool {
	return slices.ContainsFunc(d.GetReplicas(), (*Replica).IsLogOnly)
}

// ListDataReplicas returns the members that have rows. The caller must not modify the slice.
func (d *Descriptor) ListDataReplicas() []*Replica {
	if !d.HasLogOnlyReplica() {
		return d.GetReplicas()
	}
	return slices.DeleteFunc(slices.Clone(d.Replicas), (*Replica).IsLogOnly)
}

// ListLogOnlyStoreIDs returns the stores of the log-only members, voters or not.
func (d *Descriptor) ListLogOnlyStoreIDs() (storeIDs []uint64) {
	for _, replica := range d.GetReplicas() {
		if replica.IsLogOnly() {
			storeIDs = append(storeIDs, replica.StoreId)
		}
	}
	return storeIDs
}

// QuorumTally decides whether a set of members is a quorum. Add must be called once for each member.
//
// Invariant: every election and every commit includes a data quorum. So the replicas with rows are a
// correct Raft group by themselves, and a data quorum intersects every quorum. See journal/log-only-voters.md.
type QuorumTally struct {
	// Each margin is the counted voters minus the others, in one half of a joint configuration.
	oldMargin, newMargin, oldDataMargin, newDataMargin int
}

// Add records whether member is in the set.
func (t *QuorumTally) Add(member *Replica, isCounted bool) {
	vote, dataVote := -1, 0
	if isCounted {
		vote = 1
	}
	if member.HasRows() {
		dataVote = vote
	}
	if member.IsOldVoter() {
		t.oldMargin, t.oldDataMargin = t.oldMargin+vote, t.oldDataMargin+dataVote
	}
	if member.IsNewVoter() {
		t.newMargin, t.newDataMargin = t.newMargin+vote, t.newDataMargin+dataVote
	}
}

// AddVoter is Add for a tally of one half of a configuration, in which member votes.
func (t *QuorumTally) AddVoter(member *Replica, isCounted bool) {
	t.Add(&Replica{LogVoterMode: member.LogVoterMode}, isCounted)
}

// HasDataQuorum reports whether the set is a majority of the voters with rows, in both halves.
func (t QuorumTally) HasDataQuorum() bool { return t.oldDataMargin > 0 && t.newDataMargin > 0 }

// HasNewQuorum reports whether the set is a quorum once any joint configuration ends.
func (t QuorumTally) HasNewQuorum() bool { return t.newMargin > 0 && t.newDataMargin > 0 }

// HasQuorum reports whether the set can elect and commit: it is a data quorum and a majority of all voters.
func (t QuorumTally) HasQuorum() bool {
	return t.HasDataQuorum() && t.oldMargin > 0 && t.newMargin > 0
}

// HasDataQuorum is QuorumTally.HasDataQuorum for the stores that satisfy isCounted.
func (d *Descriptor) HasDataQuorum(isCounted func(storeID uint64) bool) bool {
	var tally QuorumTally
	for _, replica := range d.GetReplicas() {
		tally.Add(replica, isCounted(replica.StoreId))
	}
	return tally.HasDataQuorum()
}

// IsQuorumOfHalf reports whether the counted replicas are a quorum of the half of a configuration that isVoter selects.
func IsQuorumOfHalf(replicas []*Replica, isVoter, isCounted func(*Replica) bool) bool {
	var tally QuorumTally
	for _, replica := range replicas {
		if isVoter(replica) {
			tally.AddVoter(replica, isCounted(replica))
		}
	}
	return tally.HasQuorum()
}

// GetElectionRank returns the turn in which the voter at index, of voterCount live ones, campaigns. The order rotates with a hash of
// partitionID, so that simultaneous elections end on different stores. The id itself would cancel the rotation of the replicas of a new table.
func GetElectionRank(partitionID uint64, index, voterCount int) int {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio.
	return (index + int(partitionID*fibonacciMultiplier>>33)) % max(voterCount, 1)
}
