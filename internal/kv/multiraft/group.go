package multiraft

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

const (
	// transferTicks is how many ticks a leadership transfer may block proposals.
	transferTicks = 8
	// heartbeatTicks is the period of an active leader's heartbeats.
	heartbeatTicks = 2

	maxMessageBytes  = 512 << 10
	maxInflightCount = 256
	maxInflightBytes = 4 << 20
	// maxApplyBytes bounds what one group queues for the applier, and so how long
	// it can delay the other groups.
	maxApplyBytes = 256 << 10
)

// GroupConfig describes a replica whose state machine is on disk.
type GroupConfig struct {
	Partition    *protocol.Descriptor
	AppliedIndex uint64
	AppliedTerm  uint64
	StateMachine StateMachine
	// RecordsHistory, if set, gives LogEntry.RecordsHistory once the entry has its timestamps.
	// It runs under the Node's lock and must not block.
	RecordsHistory func() bool
	// Recover must be set unless the replica provably did not exist before this
	// process started. See recovery.
	Recover bool
	// IsUnconfirmed is protocol.AppliedState.IsUnconfirmed. It is ignored if the log has a later entry.
	IsUnconfirmed bool
	// Predecessor is the removed group that a snapshot replaces, or nil. If it had
	// recovered, its floors still hold and Recover is ignored.
	Predecessor *Group
	// Campaign starts an election at once.
	Campaign bool
}

// Status is an immutable view of a group's leadership.
type Status struct {
	Term uint64
	// LeaderStoreID is zero if no live leader is known.
	LeaderStoreID uint64
	// Leading is true on a leader that has rows, and a quorum of live voters which are not recovering.
	Leading    bool
	Recovering bool
	// IsDiverged is set if the replica has halted; see checkDivergence.
	IsDiverged bool
	// ReadIndex is the applied index that a leader needs before it serves reads:
	// its first entry, or its last control command other than a membership change.
	// The applied membership is at most one change behind, so its quorums still
	// intersect those of any election.
	//
	// Invariant: a leader's applied state includes every write that any client has
	// seen. It acknowledges writes only after applying them, so only an earlier
	// leader, or the child of a split that it has not applied, can be ahead.
	ReadIndex uint64
	// ControlIndex is the leader's first entry, or its last control command.
	ControlIndex uint64
	// SubstituteID is the learner that the leader must promote before it accepts writes, or 0.
	SubstituteID uint64

	members []*member
	// canElect is set if no leader is known, and the replica runs and may get a quorum.
	canElect bool
}

// member is a replica of a group, as seen by this store.
type member struct {
	*protocol.Replica
	peer *peer // Nil for the local replica, and for one that it answers for; see isProxied.

	// Guarded by Node.mu.
	applied     uint64 // Last reported to this leader.
	copiedBytes uint64
	totalBytes  uint64
	lag         lagTracker
	// responseTime is when its last response to a heartbeat arrived.
	responseTime time.Time
	// hasStartedPull is set by the first progress report, which precedes the first chunk.
	hasStartedPull bool
	isExpedited    bool // See ExpediteCatchUp.
	// isWaiting is set from a probe that says so until the member's next Raft message. It acknowledges nothing meanwhile.
	isWaiting bool
	// bulkEntry is the leader's term and the last index of a large append that is not acknowledged, or zero; see routeAppend.
	bulkEntry entryID
	// These are maintained only beside a log-only member.
	held       heldMessages
	matchIndex uint64
	// isAssumed is set for a log-only member on a forgotten store; see assumeResponse.
	isAssumed bool
}

func (m *member) canAcknowledge() bool { return m.isLive() && (m.peer == nil || !m.isWaiting) }

func (m *member) isLive() bool { return m.peer == nil || m.peer.live }

// isSlow is false for the local replica; see Node.isSlow.
func (m *member) isSlow() bool { return m.peer != nil && m.peer.performance.IsSlow }

func (m *member) isOtherOldVoter() bool { return m.peer != nil && m.IsOldVoter() }

// Group is the local replica of one Raft group.
type Group struct {
	node           *Node
	id             uint64
	replicaID      uint64
	logVoterMode   protocol.LogVoterMode
	stateMachine   StateMachine
	recordsHistory func() bool // May be nil.
	startTime      time.Time
	status         atomic.Pointer[Status]
	// term is the Raft term. It is published before any vote or acknowledgement in
	// that term is sent, and is math.MaxUint64 while the replica must not confirm reads.
	term  atomic.Uint64
	lease leaseState
	// lastLeaderCheck is when CheckLeader last locked, in nanoseconds since the node started.
	lastLeaderCheck atomic.Int64
	laggingStoreIDs atomic.Pointer[[]uint64]

	// The remaining fields are guarded by node.mu.
	raw       *raft.RawNode
	storage   storage
	partition *protocol.Descriptor
	members   []*member
	// hasLogOnlyMember counts learners and the local replica too.
	hasLogOnlyMember bool
	lazy             lazySchedule
	// pendingPartitions holds the memberships in the log that are not applied.
	pendingPartitions []*protocol.Descriptor
	// logGeneration is the highest generation that an entry of the log could give.
	logGeneration uint64
	// newcomers holds the senders that are newer than partition, at most one for each store.
	newcomers []*member
	hardState raftlog.HardState
	leaderID  uint64
	state     raft.StateType
	// durableTerm is below hardState.Term while the log write of that term is in progress.
	durableTerm    uint64
	deferredProbes []deferredProbe
	// lastAcknowledged is the leader's term and the index of the last acknowledgement.
	lastAcknowledged entryID
	readIndex        uint64
	termStart        termStart
	lastQueued       entryID // The last entry of the log, written or not.
	applied          uint64
	startCommitIndex uint64
	isDiverged       bool // See checkDivergence.
	applyQueue       groupApplyQueue
	release          release
	leaderHint       LeaderHint
	refusedAppend    refusedAppend
	writeCount       int // Log writes in progress.
	substitution     substitution
	proxy            proxy
	catchUp          catchUpState
	recovery         recovery

	pending  []*Proposal
	inflight []inflightEntry
	// lastProposed is the last index of the log while the replica leads.
	lastProposed uint64
	// uncommittedReads are confirmed, and wait for the commit of their index.
	uncommittedReads []*Read

	// liveMatch and allMatch are the lowest acknowledged indexes; see protocol.RaftMessage.
	liveMatch, allMatch uint64
	copyBaseIndex       uint64 // The leader's last protocol.SnapshotCopy.BaseIndex, or zero.
	urgentIndex         uint64 // The last entry with an urgent proposal.
	immediateIndex      uint64 // The last entry that is known not to be deferrable.
	// announceIndex is the last index whose commit followers must learn at once.
	announceIndex    uint64
	sendEmptyAppends bool
	settledTicks     int
	skippedTicks     int
	urgentEndTime    time.Time // Until then the snapshots that the leader requests are urgent.
	electionDeadline time.Time
	electionCount    int
	timedTerm        uint64 // The last term whose vote requests have started electionDeadline.
	hasYielded       bool   // The current pre-vote is abandoned; see resolveConcurrentPreVote.
	lastPing         time.Time

	active, dirty, removed bool
}

// AddGroup starts a replica. It continues the replica's log if that contains
// the applied entry, and otherwise starts the log there. If the partition had a
// group in this process, the caller must first call Remove and Node.SyncLog.
func (n *Node) AddGroup(config GroupConfig) (*Group, error) {
	partition := config.Partition
	g := &Group{
		node:           n,
		id:             partition.PartitionId,
		replicaID:      partition.FindReplicaOnStore(n.config.Identity.StoreId).ReplicaId,
		logVoterMode:   partition.FindReplicaOnStore(n.config.Identity.StoreId).LogVoterMode,
		stateMachine:   config.StateMachine,
		recordsHistory: config.RecordsHistory,
		partition:      partition,
		startTime:      time.Now(),
		applied:        config.AppliedIndex,
	}
	g.term.Store(math.MaxUint64)
	g.status.Store(&Status{Recovering: config.Recover})
	isContinued, err := g.loadLog(config.AppliedIndex, config.AppliedTerm)
	if err != nil {
		return nil, fmt.Errorf("load log of partition %d: %w", g.id, err)
	}
	g.lastQueued, g.startCommitIndex = entryID{g.storage.lastTerm, g.storage.lastIndex}, g.hardState.Commit

	n.mu.Lock()
	defer n.unlock()
	if n.halted {
		g.removed = true
		return g, nil
	}
	// Tables that are older than the start of the log were rolled back, and the log is discarded.
	stored, exists := n.config.Log.GetState(g.id)
	if n.lineage.marker.GetReplica(g.id).ReplicaID != g.replicaID || (exists && stored.BaseIndex > config.AppliedIndex) {
		n.lineage.deleteClaim(g.id)
	}
	if !isContinued {
		n.logQueue.batch.Reset(g.id, g.replicaID, g.hardState, config.AppliedIndex, config.AppliedTerm)
		g.queueLogWrite(nil, false)
	}
	g.durableTerm = g.hardState.Term // It is that of the log, or of the applied entry.
	g.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              transferTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   &g.storage,
		Applied:                   config.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    newRaftLogger(),
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft group %d: %w", g.id, err)
	}
	g.setMembers(partition)
	n.groupsMu.Lock()
	n.groups[g.id] = g
	n.groupsMu.Unlock()

	g.lease.grant(n.ticks.startTime) // The previous process may have granted one.
	if previous := config.Predecessor; previous != nil && previous.replicaID == g.replicaID && !previous.recovery.waiting {
		g.recovery, g.lease.grantTime, g.catchUp = previous.recovery, previous.lease.grantTime, previous.catchUp
		g.broadcastNotice(protocol.NoticeKind_NOTICE_PING, g.hardState.Term)
	} else if config.Recover {
		g.lease.grant(g.startTime)
		g.catchUp.isPending = true
		g.startRecovery(config.IsUnconfirmed && g.lastQueued.index == config.AppliedIndex)
	} else if config.Campaign {
		g.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	} else {
		g.electionDeadline = time.Now().Add(firstElectionDelay)
	}
	if !g.recovery.isActive() {
		g.addClaim()
	}
	g.wake()
	n.replayEarlyMessages(g.id)
	return g, nil
}

// Remove stops the group and refuses its proposals. Its log stays on disk.
func (g *Group) Remove() {
	g.node.mu.Lock()
	defer g.node.unlock()
	// A replica that stops at an entry needs a snapshot that includes it, and may be the only
	// one to know that it is committed. reportMissing reads the commit index from the log.
	if !g.removed && g.hardState.Commit > g.applied {
		g.node.logQueue.batch.Append(g.id, g.hardState, nil)
		g.node.requestLogWrite()
	}
	g.remove()
}

func (g *Group) remove() {
	if g.removed {
		return
	}
	if g.state == raft.StateLeader {
		g.broadcastNotice(protocol.NoticeKind_NOTICE_NOT_LEADER, g.hardState.Term)
	}
	g.removed = true
	g.storage.evict(math.MaxUint64)
	g.node.logReader.wakeIfWaiting(&g.node.logReader.applier)
	g.term.Store(math.MaxUint64)
	g.status.Store(&Status{Term: g.hardState.Term})
	g.refuseProposals()
	g.releaseMembers()
	g.node.groupsMu.Lock()
	delete(g.node.groups, g.id)
	g.node.groupsMu.Unlock()
}

// GetStatus returns the group's current status without locking.
func (g *Group) GetStatus() *Status { return g.status.Load() }

// listGroups returns the groups in id order, so that a simulation is repeatable.
func (n *Node) listGroups() []*Group {
	return slices.SortedFunc(maps.Values(n.groups), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

func (g *Group) hasRows() bool { return g.logVoterMode == protocol.LogVoterMode_LOG_VOTER_NONE }

func (g *Group) markDirty() {
	if !g.dirty {
		g.dirty = true
		g.node.dirtyGroups = append(g.node.dirtyGroups, g)
	}
}

func (g *Group) activate() {
	if !g.active {
		g.active = true
		g.node.activeGroups = append(g.node.activeGroups, g)
		g.node.ticks.requestTick()
	}
}

// wake makes the group reconsider its status and, on a leader, its followers.
func (g *Group) wake() {
	g.settledTicks = 0
	g.activate()
	g.markDirty()
}

// step passes m to Raft. Step fails only for a dropped proposal or a response
// from a replica that is no member, and neither needs handling here.
func (g *Group) step(m *raftpb.Message) {
	g.storage.isCampaigning = m.GetType() == raftpb.MsgHup || m.GetType() == raftpb.MsgTimeoutNow
	_ = g.raw.Step(m)
	g.storage.isCampaigning = false
	g.markDirty()
}

// publishStatus updates the lock-free views of the group.
func (g *Group) publishStatus() {
	status := Status{Term: g.hardState.Term, Recovering: g.recovery.waiting, ReadIndex: g.readIndex, ControlIndex: g.announceIndex, members: g.members}
	status.SubstituteID, status.IsDiverged = g.substitution.learnerID, g.isDiverged
	if !status.Recovering {
		g.term.Store(status.Term)
	}
	if g.state == raft.StateLeader {
		status.Leading = g.hasRows() && !g.node.stalled.Load() &&
			(status.SubstituteID != 0 || hasQuorum(g.members, (*member).canAcknowledge) || g.canCommitWithLateVoters())
		if status.Leading {
			status.LeaderStoreID = g.node.config.Identity.StoreId
		}
	} else if leader := g.findMember(g.leaderID); leader != nil && leader.peer != nil && g.canFollow(leader) {
		status.LeaderStoreID = leader.StoreId
	}
	status.canElect = status.LeaderStoreID == 0 && !status.Recovering && g.state != raft.StateLeader && !g.node.stalled.Load() && g.canCompleteElection()
	previous := g.status.Load()
	if previous.Term == status.Term && previous.LeaderStoreID == status.LeaderStoreID && previous.Recovering == status.Recovering &&
		previous.SubstituteID == status.SubstituteID && previous.canElect == status.canElect && previous.IsDiverged == status.IsDiverged &&
		previous.ControlIndex == status.ControlIndex && len(previous.members) > 0 && &previous.members[0] == &g.members[0] {
		return
	}
	published := status
	g.status.Store(&published)
	if previous.Leading && (!status.Leading || previous.Term != status.Term) {
		g.refuseProposals()
	}
	g.activate()
}
