package simulation

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// electionMonitor checks every Raft message on the network: a replica votes for
// one candidate in a term, and a term has one leader.
type electionMonitor struct {
	candidates map[ballot]uint64
	leaders    map[ballot]uint64 // The keys have no voter.
}

type ballot struct{ partitionID, term, voterID uint64 }

func newElectionMonitor() *electionMonitor {
	return &electionMonitor{candidates: map[ballot]uint64{}, leaders: map[ballot]uint64{}}
}

func (e *electionMonitor) checkBatch(batch *protocol.RaftBatch) {
	for _, m := range batch.Messages {
		switch raftpb.MessageType(m.Type) {
		case raftpb.MsgVoteResp:
			if !m.Reject {
				recordOnce(e.candidates, ballot{m.PartitionId, m.Term, m.From}, m.To, "a replica voted for")
			}
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
			recordOnce(e.leaders, ballot{partitionID: m.PartitionId, term: m.Term}, m.From, "a term was led by")
		}
	}
}

func recordOnce(replicaIDs map[ballot]uint64, key ballot, replicaID uint64, description string) {
	if previous := replicaIDs[key]; previous != 0 && previous != replicaID {
		failf("%s replicas %d and %d: %+v", description, previous, replicaID, key)
	}
	replicaIDs[key] = replicaID
}
