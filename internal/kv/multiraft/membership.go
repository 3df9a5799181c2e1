package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// SetPartition installs the descriptor that the entry being applied produced.
// Only the state machine calls it.
func (g *Group) SetPartition(partition *protocol.Descriptor) {
	n := g.node
	n.mu.Lock()
	defer n.unlock()
	if g.removed {
		return
	}
	if change := describeChange(g.partition, partition); change != nil {
		if partition.IsJoint() || g.partition.IsJoint() {
			g.raw.ApplyConfChange(change)
		} else {
			// Learners are in no quorum, but Raft would enter a joint configuration for several at once.
			for index := range change.Changes {
				g.raw.ApplyConfChange(&raftpb.ConfChangeV2{Changes: change.Changes[index : index+1]})
			}
		}
		g.sendEmptyAppends = true
	}
	for _, m := range g.members {
		if m.peer != nil && partition.FindReplica(m.ReplicaId) == nil {
			n.sendNotice(m.peer, &protocol.RaftNotice{PartitionId: g.id, Kind: protocol.NoticeKind_NOTICE_DESCRIPTOR, Partition: partition})
		}
	}
	g.setMembers(partition)
	g.pendingPartitions = slices.DeleteFunc(g.pendingPartitions, func(pending *protocol.Descriptor) bool {
		return pending.Generation <= partition.Generation
	})
	g.wake()
}

func (g *Group) setMembers(partition *protocol.Descriptor) {
	members := make([]*member, len(partition.Replicas))
	for index, replica := range partition.Replicas {
		m := &member{Replica: replica, isAssumed: replica.IsLogOnly() && g.node.forgotten[replica.StoreId]}
		if previous := g.findMember(replica.ReplicaId); previous != nil {
			m.applied, m.lag, m.hasStartedPull = previous.applied, previous.lag, previous.hasStartedPull
			m.isWaiting, m.held, m.bulkEntry = previous.isWaiting, previous.held, previous.bulkEntry
		}
		if replica.ReplicaId != g.replicaID && !g.isProxied(partition, replica) {
			m.peer = g.node.getPeer(replica.StoreId, replica.Address)
			m.peer.groupCount++
		}
		members[index] = m
	}
	g.releaseMembers()
	g.partition, g.members, g.hasLogOnlyMember = partition, members, partition.HasLogOnlyReplica()
	g.newcomers = slices.DeleteFunc(g.newcomers, func(m *member) bool { return m.ReplicaId < partition.NextReplicaId })
	if g.substitution.learnerID != 0 {
		g.setSubstitute(g.substitution.learnerID)
	}
}

func (g *Group) releaseMembers() {
	for _, m := range g.members {
		if m.peer != nil {
			m.peer.groupCount--
		}
	}
}

// findMember returns the member or newcomer with replicaID, or nil.
func (g *Group) findMember(replicaID uint64) *member {
	for _, m := range g.members {
		if m.ReplicaId == replicaID {
			return m
		}
	}
	for _, m := range g.newcomers {
		if m.ReplicaId == replicaID {
			return m
		}
	}
	return nil
}

// listVoterSets returns the old and the new voters, which differ in a joint configuration.
func listVoterSets(partition *protocol.Descriptor) (sets [2][]*protocol.Replica) {
	for _, replica := range partition.Replicas {
		if replica.IsOldVoter() {
			sets[0] = append(sets[0], replica)
		}
		if replica.IsNewVoter() {
			sets[1] = append(sets[1], replica)
		}
	}
	return sets
}

func tallyMembers(members []*member, isCounted func(*member) bool) (tally protocol.QuorumTally) {
	for _, m := range members {
		tally.Add(m.Replica, isCounted(m))
	}
	return tally
}

// hasQuorum reports whether the members that satisfy isCounted can elect and commit.
func hasQuorum(members []*member, isCounted func(*member) bool) bool {
	return tallyMembers(members, func(m *member) bool { return isCounted(m) || m.isAssumed }).HasQuorum()
}

// hasDataQuorum reports whether the members that satisfy isCounted intersect every quorum.
func hasDataQuorum(members []*member, isCounted func(*member) bool) bool {
	return tallyMembers(members, isCounted).HasDataQuorum()
}

func buildConfState(partition *protocol.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isJoint := partition.IsJoint()
	for _, replica := range partition.Replicas {
		if replica.IsNewVoter() {
			state.Voters = append(state.Voters, replica.ReplicaId)
		}
		if isJoint && replica.IsOldVoter() {
			state.VotersOutgoing = append(state.VotersOutgoing, replica.ReplicaId)
		}
		switch replica.Role {
		case protocol.ReplicaRole_ROLE_LEARNER:
			state.Learners = append(state.Learners, replica.ReplicaId)
		case protocol.ReplicaRole_ROLE_DEMOTING:
			state.LearnersNext = append(state.LearnersNext, replica.ReplicaId)
		}
	}
	return state
}

// describeChange returns the configuration change from previous to next, or nil
// if they have the same members. The step must enter a joint configuration, leave
// one, or add or remove learners.
func describeChange(previous, next *protocol.Descriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if previous.IsJoint() {
		if next.IsJoint() {
			return nil
		}
		return change
	}
	if next.IsJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	add := func(changeType raftpb.ConfChangeType, replica *protocol.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(replica.ReplicaId)})
	}
	for _, replica := range next.Replicas {
		if replica.Role == protocol.ReplicaRole_ROLE_INCOMING {
			add(raftpb.ConfChangeAddNode, replica)
		} else if replica.Role == protocol.ReplicaRole_ROLE_DEMOTING || previous.FindReplica(replica.ReplicaId) == nil {
			add(raftpb.ConfChangeAddLearnerNode, replica)
		}
	}
	for _, replica := range previous.Replicas {
		if next.FindReplica(replica.ReplicaId) == nil {
			add(raftpb.ConfChangeRemoveNode, replica)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	return change
}

// MemberProgress is a leader's view of one member.
type MemberProgress struct {
	*protocol.Replica
	Live         bool
	AppliedIndex uint64
	CopiedBytes  uint64
	TotalBytes   uint64
	// IsSlow is set if the member's store hands over its leaderships.
	IsSlow bool
	// ResponseTime is when the member last answered a heartbeat. Live lasts for a timeout beyond a crash.
	ResponseTime time.Time
	// RoundTrip is the least time from a change of the commit index to the member's report of it.
	RoundTrip time.Duration
}

// getRoundTrip returns zero unless the member is on a live peer.
func (m *member) getRoundTrip() time.Duration {
	if m.peer == nil || !m.peer.live {
		return 0
	}
	return m.peer.performance.getBaseRoundTrip()
}

// A node answers at most maxPollRate calls of PollProgress a second with heartbeats of their own.
// Dozens of simultaneous moves would otherwise send more packets than the hot value's clients.
const (
	maxPollRate  = 200
	maxPollBurst = 100
)

// urgencyRetention covers the pauses between the polls of one move. A later copy without an operator is paced again.
const urgencyRetention = 5 * time.Second

// PollProgress returns the commit index and what the members last reported, and
// asks them to report again. urgent marks the snapshots that the leader requests.
func (g *Group) PollProgress(urgent bool) (commitIndex uint64, members []MemberProgress) {
	g.node.mu.Lock()
	defer g.node.unlock()
	if g.removed {
		return 0, nil
	}
	if g.urgentEndTime = (time.Time{}); urgent {
		g.urgentEndTime = g.node.lastTick.Add(urgencyRetention)
	}
	// No report can end the wait for a copy, and the rate is needed for the cutovers after it.
	isCopying := slices.ContainsFunc(g.members, func(m *member) bool {
		return m.Role == protocol.ReplicaRole_ROLE_LEARNER && (m.applied == 0 || m.lag.needsSnapshot && m.isLive())
	})
	// Beside a longer round trip, a poll gains little over a tick. On a saturated link it also delays the commits.
	isDelayed := slices.ContainsFunc(g.members, func(m *member) bool { return m.getRoundTrip() > tickInterval })
	if !isCopying && !isDelayed && g.node.polls.Allow() {
		g.sendHeartbeats()
	} else {
		g.wake() // Its ticks send heartbeats too, in one frame for all groups.
	}
	for _, m := range g.members {
		isSlow := m.peer != nil && m.peer.live && m.peer.performance.IsSlow
		progress := MemberProgress{m.Replica, m.isLive(), m.applied, m.copiedBytes, m.totalBytes, isSlow, m.responseTime, m.getRoundTrip()}
		if m.peer == nil && m.ReplicaId != g.replicaID {
			progress.Live = false
		} else if m.peer == nil {
			progress.AppliedIndex = g.applied
		}
		members = append(members, progress)
	}
	return g.hardState.Commit, members
}

// TransferLeadership starts to hand leadership to a voter. Proposals wait until
// the transfer ends or times out.
func (g *Group) TransferLeadership(replicaID uint64) {
	g.node.mu.Lock()
	defer g.node.unlock()
	if !g.removed && g.state == raft.StateLeader {
		g.startTransfer(replicaID)
	}
}

func (g *Group) startTransfer(replicaID uint64) {
	g.lease.startTransfer(g.hardState.Term)
	g.raw.TransferLeader(replicaID)
	g.sendEmptyAppends = true
	g.wake()
}

// visitFollowers calls visit with the leader's progress for each other member.
func (g *Group) visitFollowers(visit func(*member, tracker.Progress)) {
	g.raw.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := g.findMember(replicaID); m != nil && m.peer != nil {
			visit(m, progress)
		}
	})
}
