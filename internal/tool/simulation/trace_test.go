package simulation

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// decodePayload decodes a frame that a node has just encoded.
func decodePayload[T any, P interface {
	*T
	transport.Decoder
}](frame simnet.Frame) P {
	message := P(new(T))
	requireSuccess("decode a frame", transport.Decode(message, frame.Payload))
	return message
}

// traceRaftBatch avoids protobuf reflection, whose lazy initialization would
// change the rest of the run.
func traceRaftBatch(frame simnet.Frame, batch *protocol.RaftBatch) {
	for _, m := range batch.Messages {
		if m.PartitionId == *tracedPartition {
			logf("%s>%s %v %d>%d term=%d log=%d/%d entries=%d commit=%d reject=%t/%d applied=%d",
				frame.From, frame.To, raftpb.MessageType_name[m.Type], m.From, m.To, m.Term, m.LogTerm, m.Index, len(m.Entries), m.Commit, m.Reject, m.RejectHint, m.Applied)
		}
	}
	for _, notice := range batch.Notices {
		if notice.PartitionId == *tracedPartition {
			logf("%s>%s %s %d>%d term=%d log=%d/%d generation=%d pending=%d", frame.From, frame.To, protocol.NoticeKind_name[int32(notice.Kind)],
				notice.From, notice.To, notice.Term, notice.LogTerm, notice.Index, notice.Partition.GetGeneration(), len(notice.Pending))
		}
	}
}

func formatRoute(route *protocol.Route) string {
	p := route.GetPartition()
	text := fmt.Sprintf("p%d generation=%d [%x, %x) leader=%d term=%d", p.GetPartitionId(), p.GetGeneration(), p.GetStart(), p.GetEnd(), route.GetLeaderStoreId(), route.GetLeaderTerm())
	for _, replica := range p.GetReplicas() {
		text += fmt.Sprintf(" r%d@%d:%v", replica.ReplicaId, replica.StoreId, replica.Role)
	}
	return text
}

// logState logs the directory and each server's replicas.
func (c *cluster) logState() {
	ctx, cancel := newCallContext()
	defer cancel()
	partitions, err := c.control.ListPartitions(ctx, 0)
	logf("STATE directory: error %v", err)
	for _, partition := range partitions {
		logf("STATE directory: %s", formatRoute(partition.Route))
	}
	for _, n := range c.listServers() {
		var response protocol.InspectResponse
		ctx, cancel := newCallContext()
		err := c.pool.Call(ctx, transport.Target{Address: n.address}, protocol.MethodInspect, &protocol.InspectRequest{}, &response)
		cancel()
		logf("STATE %s: store id %d, error %v", n.name, response.StoreId, errors.Join(n.checkReady(), err))
		for _, route := range response.Routes {
			logf("STATE %s: %s", n.name, formatRoute(route))
		}
	}
}
