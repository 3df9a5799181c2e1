package simulation

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/simulation/simnet"
	"github.com/hotsplit/hotsplit/internal/transport"
)

// decodePayload decodes a frame that a node has just encoded.
func decodePayload[T any, P interface {
	*T
	transport.Decoder
}](frame simnet.Frame) P {
	message := P(new(T))
	requireSuccess("decode a frame", message.UnmarshalVTUnsafe(frame.Payload))
	return message
}

func traceRaftBatch(frame simnet.Frame) {
	batch := decodePayload[protocol.RaftBatch](frame)
	for _, m := range batch.Messages {
		if m.PartitionId == *tracedPartition {
			logf("%s>%s %v %d>%d term=%d log=%d/%d entries=%d commit=%d reject=%t/%d applied=%d",
				frame.From, frame.To, raftpb.MessageType(m.Type), m.From, m.To, m.Term, m.LogTerm, m.Index, len(m.Entries), m.Commit, m.Reject, m.RejectHint, m.Applied)
		}
	}
	for _, notice := range batch.Notices {
		if notice.PartitionId == *tracedPartition {
			logf("%s>%s %v", frame.From, frame.To, notice)
		}
	}
}
