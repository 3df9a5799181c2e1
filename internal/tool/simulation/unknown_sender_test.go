package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// Store 3 misses a move from stores 1, 2 and 3 to 4, 5 and 3, and so knows neither its leader, store 4,
// nor store 5. The pre-vote of store 5 reaches it before it has noticed that store 4 is gone.
func TestFollowerThatMissedAMoveTracksTwoUnknownSenders(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeCount = 5 }, func(s *scenario) {
		s.workloads.stop()
		s.dropMessages(isAppendTo("store3"))
		s.move(s.parentID, 4, 5, 3)
		time.Sleep(time.Second)
		if route, _ := s.getStore(3).getLocalRoute(s.parentID); route.LeaderStoreId != 4 {
			failf("store 3 follows store %d, expected store 4", route.LeaderStoreId)
		}
		hasPreVote := false
		s.intercept = func(frame simnet.Frame) bool {
			isPreVote := func(m *protocol.RaftMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgPreVote }
			hasPreVote = hasPreVote || frame.From == "store5" && frame.To == "store3" && hasMessage(frame, isPreVote)
			return frame.From == "store4" && frame.To == "store5" ||
				frame.To == "store3" && hasMessage(frame, func(m *protocol.RaftMessage) bool { return len(m.Entries) > 0 })
		}
		waitFor("send a pre-vote", func() bool { return hasPreVote })
		defer s.getStore(4).cutPower()()
		s.waitForLeader(s.parentID, 4)
	})
}
