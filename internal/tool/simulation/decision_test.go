package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// sendDecision sends store 1 the COMMIT step of a transaction without writes, and asks for its apply timestamp.
func (s *scenario) sendDecision(transactionID []byte) *protocol.WriteResponse {
	key := s.router.newMutation(kvclient.Replace, s.watchedID, 0).Key
	transaction := &protocol.TransactionRef{Id: transactionID, PrimaryKey: key, StartedAt: time.Now().UnixNano()}
	request, response := kvclient.NewStepRequest(protocol.TransactionStep_COMMIT, transaction, key), &protocol.WriteResponse{}
	request.GetStep().NeedsApplyTimestamp = true
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	requireSuccess("send a commit", s.pool.Call(ctx, transport.Target{Address: s.getStore(1).address}, protocol.MethodWrite, request, response))
	return response
}

// The leader is paused between the replication of a commit and its apply, and its clock steps back. It then
// receives the acknowledgements, but nothing from its successor, which may have shown the commit.
func TestDeposedLeaderReportsNoApplyTimestamp(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.hadWrongClock = true
		leader := s.getStore(1)
		for attempt := 0; s.counts["deposed-commits"] < 2; attempt++ {
			if attempt == 20 {
				failf("no deposed leader has applied a commit in %d attempts", attempt)
			}
			s.move(s.parentID, 1, 2, 3)
			leader.clockOffset = 240 * time.Millisecond
			if response := s.sendDecision(fmt.Appendf(nil, "confirmed %6d", attempt)); response.Failure == nil && response.ApplyTimestamp != 0 {
				s.counts["confirmed-commits"]++
			}
			id, isSent, responses := fmt.Appendf(nil, "deposed %8d", attempt), false, make(chan *protocol.WriteResponse, 1)
			var heldFrames []simnet.Frame
			s.intercept = func(frame simnet.Frame) bool {
				if isSent = isSent || frame.From == leader.name && bytes.Contains(frame.Payload, id); isSent && frame.To == leader.name {
					heldFrames = append(heldFrames, frame)
					return true
				}
				return false
			}
			go func() { responses <- s.sendDecision(id) }()
			waitFor("replicate the commit", func() bool { return isSent })
			time.Sleep(30 * time.Millisecond)
			resume, acknowledgements := leader.pause(), heldFrames
			s.waitForLeader(s.parentID, 1)
			leader.clockOffset = -240 * time.Millisecond
			for _, frame := range acknowledgements {
				frame.Deliver()
			}
			time.Sleep(time.Millisecond)
			resume()
			time.Sleep(30 * time.Millisecond)
			s.intercept = nil
			for _, frame := range heldFrames[len(acknowledgements):] {
				frame.Deliver()
			}
			if response := <-responses; response.ApplyTimestamp != 0 {
				failf("a deposed leader reported the apply timestamp %d", response.ApplyTimestamp)
			} else if response.Failure == nil {
				s.counts["deposed-commits"]++
			}
		}
		if leader.clockOffset = 0; s.counts["confirmed-commits"] == 0 {
			failf("no leader has reported an apply timestamp")
		}
	})
}

// Without apply timestamps, each list would have to wait for an instant without a two-phase commit in its range.
func TestCommitsBesideListsHaveApplyTimestamps(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(newDefaultOptions())
		c.startListClients(&listWorkload{}, 2, 10*time.Millisecond)
		c.workloads.requireProgress()
		var resolutionCount, timestampCount int
		c.intercept = func(frame simnet.Frame) bool {
			var request protocol.WriteRequest
			if frame.Method == protocol.MethodWrite && !isResponse(frame, protocol.MethodWrite) && request.UnmarshalVT(frame.Payload) == nil &&
				request.GetStep().GetAction() == protocol.TransactionStep_RESOLVE_COMMITTED {
				resolutionCount, timestampCount = resolutionCount+1, timestampCount+int(min(request.GetStep().ApplyTimestamp, 1))
			}
			return false
		}
		if time.Sleep(time.Second); 2*timestampCount <= resolutionCount {
			failf("%d of %d resolutions had an apply timestamp, expected most", timestampCount, resolutionCount)
		}
	})
}
