package multiraft

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// proxyCheck establishes that the local log has every entry that a forgotten voter helped to commit.
// The local descriptor cannot show that. The forgotten voter may have committed with a substitute,
// with a third voter before a joint configuration began, or with new voters after it ended.
//
// Invariant: the witness and the reports are requested after the voter was forgotten. A quorum that
// included it also included the local replica, an old voter of a possible membership, or the learner
// of a grant. The controller keeps a grant until it has saved a later descriptor.
//
// proxyCheck is a pure state machine. proxy.go connects it to a Group.
type proxyCheck struct {
	// answers holds the witness and the reports, and derives the possible memberships from them.
	answers recovery
}

func newProxyCheck(replicaID uint64, forgotten map[uint64]bool) *proxyCheck {
	return &proxyCheck{answers: newRecovery(recoveryConfig{replicaID: replicaID, forgotten: forgotten})}
}

// needsWitness is false for two voters without any other replica, which commit nothing without each other.
func (c *proxyCheck) needsWitness(local localState) bool {
	return c.answers.witness == nil &&
		slices.ContainsFunc(c.answers.listPossibleMemberships(local), func(partition *protocol.Descriptor) bool {
			return len(partition.Replicas) > 2 || partition.IsJoint()
		})
}

// listSources returns the remaining replicas that may have committed entries without the local one.
// substitute is set if one of them can have done so only as a substitute.
func (c *proxyCheck) listSources(local localState) (sources []*protocol.Replica, substitute *protocol.Replica) {
	isNewSource := func(replica *protocol.Replica) bool {
		return replica != nil && replica.ReplicaId != c.answers.replicaID && !c.answers.forgotten[replica.StoreId] &&
			!slices.ContainsFunc(sources, func(source *protocol.Replica) bool { return source.ReplicaId == replica.ReplicaId })
	}
	memberships := c.answers.listPossibleMemberships(local)
	for _, partition := range memberships {
		for _, replica := range partition.Replicas {
			if replica.IsOldVoter() && isNewSource(replica) {
				sources = append(sources, replica)
			}
		}
	}
	if grant := c.answers.witness.GetSubstitution(); grant != nil && grant.VoterId != c.answers.replicaID {
		for _, partition := range memberships {
			if learner := partition.FindReplica(grant.LearnerId); isNewSource(learner) {
				return append(sources, learner), learner
			}
		}
	}
	return sources, nil
}

// isAhead reports whether source may have a committed entry that the local log lacks. A substitute
// cannot lead, so an entry that it does not know to be committed would block the check for good.
// No write depends on such an entry, because writes follow the commit of its promotion.
func (c *proxyCheck) isAhead(local localState, commitIndex uint64, source *protocol.Replica, isSubstitute bool) bool {
	report := c.answers.reports[source.StoreId]
	return !c.answers.isSilent(source) && local.lastWritten.compare(entryID{report.LogTerm, report.Index}) < 0 &&
		(!isSubstitute || report.CommitIndex > commitIndex)
}

// evaluate reports whether the check has passed. logGeneration is the highest generation that the local
// log can give. snapshotSource is a substitute from which the local replica must copy committed entries.
func (c *proxyCheck) evaluate(
	local localState, commitIndex, logGeneration uint64,
) (hasPassed bool, snapshotSource *protocol.Replica) {
	newest := c.answers.listPossibleMemberships(local)[0]
	hasPassed = !c.needsWitness(local) && max(newest.Generation, c.answers.witness.GetMinGeneration()) <= logGeneration
	sources, substitute := c.listSources(local)
	for _, source := range sources {
		isAhead := c.isAhead(local, commitIndex, source, source == substitute)
		hasPassed = hasPassed && !isAhead && !c.answers.isSilent(source)
		if isAhead && source == substitute {
			snapshotSource = source
		}
	}
	return hasPassed, snapshotSource
}
