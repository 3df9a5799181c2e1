package simulation

import (
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// electionMonitor checks every Raft message on the network: a replica votes for one candidate
// in a term, a term is won once, and one index and term name one entry with one predecessor.
type electionMonitor struct {
	candidates map[ballot]uint64
	leaders    map[ballot]leaderProcess // The keys have no voter.
	entries    map[entryPosition]entryDigest
	// previousTerms covers the entries that a lazy voter gets without their writes, if allowsOmittedWrites is set.
	previousTerms       map[entryPosition]uint64
	allowsOmittedWrites bool
}

type ballot struct{ partitionID, term, voterID uint64 }

// leaderProcess tells two elections of one replica apart, because no leadership survives a restart.
type leaderProcess struct{ replicaID, bootID uint64 }

type entryPosition struct{ partitionID, term, index uint64 }

// entryDigest includes the previous term, so that equal digests imply equal logs up to the entry.
type entryDigest struct {
	previousTerm uint64
	entryType    int32
	checksum     uint32
}

func newElectionMonitor() *electionMonitor {
	return &electionMonitor{
		candidates: map[ballot]uint64{}, leaders: map[ballot]leaderProcess{}, entries: map[entryPosition]entryDigest{},
		previousTerms: map[entryPosition]uint64{},
	}
}

func (e *electionMonitor) checkBatch(batch *protocol.RaftBatch) {
	for _, m := range batch.Messages {
		switch raftpb.MessageType(m.Type) {
		case raftpb.MsgVoteResp:
			if !m.Reject {
				recordOnce(e.candidates, ballot{m.PartitionId, m.Term, m.From}, m.To, "a replica voted for")
			}
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
			e.checkEntries(m)
			leader := leaderProcess{m.From, batch.FromBootId}
			recordOnce(e.leaders, ballot{partitionID: m.PartitionId, term: m.Term}, leader, "a term was led by")
		}
	}
}

func (e *electionMonitor) checkEntries(m *protocol.RaftMessage) {
	previousTerm := m.LogTerm
	for _, entry := range m.Entries {
		digest := entryDigest{previousTerm, entry.Type, crc32.ChecksumIEEE(entry.Data)}
		position := entryPosition{m.PartitionId, entry.Term, entry.Index}
		if e.allowsOmittedWrites {
			recordOnce(e.previousTerms, position, previousTerm, "one index and term followed")
		}
		if len(entry.Data) > 0 || !e.allowsOmittedWrites {
			recordOnce(e.entries, position, digest, "one index and term named")
		}
		previousTerm = entry.Term
	}
}

func recordOnce[Key, Value comparable](values map[Key]Value, key Key, value Value, description string) {
	if previous, exists := values[key]; exists && previous != value {
		failf("%s both %+v and %+v: %+v", description, previous, value, key)
	}
	values[key] = value
}
