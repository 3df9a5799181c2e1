package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// On a slow link a large entry takes seconds, and the heartbeats and appends of all other groups would wait behind it.
// So it travels on a second connection. The later appends of its group follow it there until it is
// acknowledged, because the follower would reject those that overtook it. See journal/late-peers.md.
const (
	// minBulkEntryBytes exceeds every entry that packs several writes.
	minBulkEntryBytes = 2 * maxEntryBytes
	// bulkRetryDelay is how long a peer gets no bulk batch after one could not be sent.
	bulkRetryDelay = 10 * time.Second
)

// bulkOutput holds the messages for the second connection to a peer.
type bulkOutput struct {
	messages    []*protocol.RaftMessage
	failureTime time.Time
}

// routeAppend reports whether m must use the second connection. It removes the entries from a repetition of
// a large append that is still on its way: a leader that probes sends one for each response to a heartbeat.
func (g *Group) routeAppend(to *member, m *raftpb.Message) (isBulk bool) {
	if to.bulkEntry.term != m.GetTerm() {
		to.bulkEntry = entryID{}
	}
	isLarge := slices.ContainsFunc(m.Entries, func(entry *raftpb.Entry) bool { return len(entry.Data) >= minBulkEntryBytes })
	switch {
	case !isLarge && to.bulkEntry.index == 0:
	case !g.node.canSendBulk(to.peer):
		to.bulkEntry = entryID{}
	case isLarge && m.GetIndex() < to.bulkEntry.index:
		m.Entries = nil
	case isLarge:
		to.bulkEntry = entryID{m.GetTerm(), m.GetIndex() + uint64(len(m.Entries))}
	}
	return to.bulkEntry.index != 0
}

// recordAppendResponse ends the use of the second connection once the large append has arrived or is lost.
func (m *member) recordAppendResponse(response *protocol.RaftMessage) {
	if response.Reject || response.Index >= m.bulkEntry.index {
		m.bulkEntry = entryID{}
	}
}

func (n *Node) canSendBulk(p *peer) bool {
	return n.config.GetClusterVersion != nil && n.config.GetClusterVersion() >= clusterversion.V5 &&
		n.lastTick.Sub(p.bulk.failureTime) >= bulkRetryDelay
}

// sendBulkBatches follows the batch of the first connection, which may have earlier appends of the same groups.
func (n *Node) sendBulkBatches(p *peer) {
	target := p.getTarget()
	target.IsBulk = true
	for index := range p.bulk.messages {
		batch := protocol.RaftBatch{IsBulk: true, Messages: p.bulk.messages[index : index+1]}
		n.addressBatch(p, &batch)
		if !n.pool.Send(target, protocol.MethodRaft, &batch) {
			p.bulk.failureTime = n.lastTick
		}
	}
	p.bulk.messages = nil
}

// receiveBulkBatch drops the batch of any other process than the one whose lineage and clock the first connection has reported.
func (n *Node) receiveBulkBatch(p *peer, batch *protocol.RaftBatch) {
	if p == nil || p.bootID != batch.FromBootId || n.processes.isSuperseded(p.storeID, batch.ProcessNumber) {
		return
	}
	n.config.HistoryLease.receiveBatch(batch)
	for _, wire := range batch.Messages {
		n.receiveMessage(p, wire)
	}
}
