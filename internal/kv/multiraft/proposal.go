package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxEntryBytes is the size at which packing writes into one entry stops.
const maxEntryBytes = 128 << 10

// Proposal is a write or a control command on its way into the log. It ends
// either in an Entry given to the state machine, or in a call of Owner.Refuse.
type Proposal struct {
	Write   []byte
	Control *protocol.ControlCommand
	Owner   ProposalOwner
	// IsUrgent exempts the log writes of all replicas from pacing.
	IsUrgent bool
	// IsDeferrable subjects them to Config.MinLogWriteInterval, unless IsUrgent is set.
	IsDeferrable bool
}

func (p *Proposal) isImmediate() bool { return !p.IsDeferrable || p.IsUrgent }

// ProposalOwner waits for the outcome of a Proposal.
type ProposalOwner interface {
	// Refuse reports that this replica will not deliver the proposal. If
	// wasProposed is true, it may still be committed.
	Refuse(wasProposed bool)
}

// inflightEntry is an entry of the current term that has not reached the applier.
type inflightEntry struct {
	index     uint64
	proposals []*Proposal
	timestamp hlc.Timestamp // Of the first proposal.
}

// Propose queues proposal for the next log write. It returns false, and does not
// call the owner, unless the replica is leading. A substitution permits only membership changes.
func (g *Group) Propose(proposal *Proposal) bool {
	n := g.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if !g.status.Load().Leading || !g.substitution.admitsProposal(proposal) {
		return false
	}
	if len(g.pending) == 0 {
		n.proposerGroups = append(n.proposerGroups, g)
	}
	n.scheduleLogWrite(!proposal.isImmediate())
	if proposal.Control != nil || proposal.IsUrgent {
		n.skipPacing()
	}
	g.pending = append(g.pending, proposal)
	return true
}

func (g *Group) requestProposal() {
	g.node.proposerGroups = append(g.node.proposerGroups, g)
	g.node.requestLogWrite()
}

// proposePending appends the pending proposals to the log. During a leadership
// transfer they stay pending, and a tick tries again.
func (g *Group) proposePending() {
	for len(g.pending) > 0 {
		count := 1
		if g.pending[0].Control == nil {
			byteCount := len(g.pending[0].Write)
			for ; count < len(g.pending) && g.pending[count].Control == nil; count++ {
				if byteCount += len(g.pending[count].Write); byteCount > maxEntryBytes {
					break
				}
			}
		}
		proposals := g.pending[:count:count]
		timestamp := g.node.advanceClock(count, g.node.getProposalTime())
		isCurrent, err := g.proposeEntry(proposals, timestamp)
		if err != nil {
			g.wake()
			return
		}
		g.pending = g.pending[count:]
		if !isCurrent {
			g.node.refuse(proposals, false)
			continue
		}
		g.lastProposed++
		if slices.ContainsFunc(proposals, func(proposal *Proposal) bool { return proposal.IsUrgent }) {
			g.urgentIndex = g.lastProposed
		}
		if slices.ContainsFunc(proposals, (*Proposal).isImmediate) {
			g.immediateIndex = g.lastProposed
		}
		g.node.logQueue.requestCount += count - 1 // The entry itself counts as one.
		g.inflight = append(g.inflight, inflightEntry{g.lastProposed, proposals, timestamp})
		if control := proposals[0].Control; control != nil {
			g.announceIndex = g.lastProposed
			if control.GetMembership() == nil {
				g.readIndex = g.lastProposed
			}
		}
		g.wake()
	}
	g.pending = nil
}

// proposeEntry appends one entry. It returns false, and appends nothing, for a
// membership change that Raft would silently replace with an empty entry.
func (g *Group) proposeEntry(proposals []*Proposal, timestamp hlc.Timestamp) (bool, error) {
	entry := protocol.LogEntry{Timestamp: g.node.config.Now().UnixNano(), Control: proposals[0].Control, CommitTimestamp: uint64(timestamp)}
	entry.RecordsHistory = timestamp != 0 && g.recordsHistory != nil && g.recordsHistory()
	if entry.Control == nil {
		entry.Writes = make([][]byte, len(proposals))
		for index, proposal := range proposals {
			entry.Writes[index] = proposal.Write
		}
	}
	data, err := entry.MarshalVT()
	if err != nil {
		return false, err
	}
	membership := entry.Control.GetMembership()
	if membership == nil {
		return true, g.raw.Propose(data)
	}
	if g.applied < g.announceIndex || entry.Control.ExpectedGeneration != g.partition.Generation {
		return false, nil
	}
	g.node.barrier.recordMembership(membership)
	change := describeChange(g.partition, membership)
	change.Context = data
	return true, g.raw.ProposeConfChange(change)
}

// hasWrites reports whether entry is a batch of writes, without the allocations of decodeEntry.
func hasWrites(entry *raftpb.Entry) bool {
	const writesField = 2 // Of protocol.LogEntry.
	for data := entry.Data; entry.GetType() == raftpb.EntryNormal; {
		number, _, length := protowire.ConsumeField(data)
		if length < 0 || number == writesField {
			return length >= 0
		}
		data = data[length:]
	}
	return false
}

// decodeEntry returns the payload of a log entry; it is empty at the start of a term.
func decodeEntry(entry *raftpb.Entry, payload *protocol.LogEntry) error {
	data := entry.Data
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return err
		}
		data = change.Context
	}
	return payload.UnmarshalVTUnsafe(data)
}

// refuseProposals ends all proposals that have not reached the applier.
func (g *Group) refuseProposals() {
	g.node.refuse(g.pending, false)
	for _, entry := range g.inflight {
		g.node.refuse(entry.proposals, true)
	}
	g.pending, g.inflight = nil, nil
	g.rejectUncommittedReads()
}

func (n *Node) refuse(proposals []*Proposal, wasProposed bool) {
	if len(proposals) > 0 {
		n.callbacks = append(n.callbacks, func() { refuseAll(proposals, wasProposed) })
	}
}

func refuseAll(proposals []*Proposal, wasProposed bool) {
	for _, proposal := range proposals {
		proposal.Owner.Refuse(wasProposed)
	}
}
