package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// delayRaftFrames gives the stores' links a round trip between half of maxRoundTrip and maxRoundTrip.
func (c *cluster) delayRaftFrames(maxRoundTrip time.Duration) {
	c.intercept = func(frame simnet.Frame) bool {
		if frame.Method == protocol.MethodRaft {
			frame.StallConnection(maxRoundTrip/4 + rand.N(maxRoundTrip/4))
		}
		return false
	}
}

// startSlowLinks returns 32 partitions that store 1 leads and stores 2 and 3 follow.
func (s *scenario) startSlowLinks(maxRoundTrip time.Duration) (partitionIDs []uint64) {
	s.workloads.stop()
	partitionIDs = append(s.splitEvenly(32), s.parentID)
	for _, id := range partitionIDs {
		s.move(id, 1, 2, 3)
		for _, n := range s.routers {
			n.current.router.client.UpdateRoutes([]*protocol.Route{s.waitForLeader(id)})
		}
	}
	s.delayRaftFrames(maxRoundTrip)
	time.Sleep(2*time.Second + rand.N(time.Second))
	return partitionIDs
}

// requireOneElection fails unless action makes another store than store 1 lead each partition in its next term.
func (s *scenario) requireOneElection(partitionIDs []uint64, action func()) {
	previousTerms := map[uint64]uint64{}
	for _, id := range partitionIDs {
		previousTerms[id] = s.waitForLeader(id).LeaderTerm
	}
	startTime := time.Now()
	action()
	for _, id := range partitionIDs {
		s.waitForLeader(id, 1)
	}
	s.counts["elections-ms"] = int(time.Since(startTime).Milliseconds())
	time.Sleep(3 * time.Second)
	for _, id := range partitionIDs {
		if term := s.waitForLeader(id).LeaderTerm; term != previousTerms[id]+1 {
			failf("the term of p%d rose from %d to %d, expected one election", id, previousTerms[id], term)
		}
	}
}

func useSlowSyncs(o *clusterOptions) { o.syncDelay = 4 * time.Millisecond }

// Each election needs the votes of both remaining stores.
func TestWritesResumeAfterAFailoverOnSlowLinks(t *testing.T) {
	runScenario(t, 1, useSlowSyncs, func(s *scenario) {
		partitionIDs := s.startSlowLinks(200 * time.Millisecond)
		stopWrites := s.probeWrites(10*time.Millisecond, drawProbeID)
		time.Sleep(time.Second)
		var restore func()
		s.requireOneElection(partitionIDs, func() { restore = s.getStore(1).cutPower() })
		s.counts["longest-write-ms"] = int(slices.Max(stopWrites()).Milliseconds())
		restore()
	})
}

// Each candidate refuses the write during its pre-vote; the router alone may ask only the loser.
// No write arrives from the first vote request on, so none can start the fetch.
func TestNewLeaderFetchesLocksForARefusedWrite(t *testing.T) {
	runScenario(t, 1, useSlowSyncs, func(s *scenario) {
		s.startSlowLinks(200 * time.Millisecond)
		delayFrame, hasVoteRequest, hasFetch, probeID := s.intercept, false, false, drawProbeID()
		s.intercept = func(frame simnet.Frame) bool {
			hasVoteRequest = hasVoteRequest || hasMessage(frame, func(m *protocol.RaftMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgVote })
			hasFetch = hasFetch || frame.Method == protocol.MethodTakeLocks
			if hasMessage(frame, func(m *protocol.RaftMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgPreVote }) && !hasVoteRequest {
				candidate := s.stores[slices.IndexFunc(s.stores, func(n *node) bool { return n.name == frame.From })]
				go s.pool.CallAsync(transport.Target{Address: candidate.address}, protocol.MethodWrite,
					&protocol.WriteRequest{Key: s.router.encodeKey(probeID)}, func([]byte, error) {})
			}
			return hasVoteRequest && frame.Method == protocol.MethodWrite || delayFrame(frame)
		}
		restore := s.getStore(1).cutPower()
		if _, err := s.router.client.Mutate(context.Background(), s.router.newMutation(kvclient.Replace, probeID, 1)); err == nil || !hasFetch {
			failf("the write returned %v, and hasFetch is %t; expected a timeout and a fetch", err, hasFetch)
		}
		restore()
	})
}

func TestFailoverTakesOneElectionOnVerySlowLinks(t *testing.T) {
	runScenario(t, 1, useSlowSyncs, func(s *scenario) {
		var restore func()
		s.requireOneElection(s.startSlowLinks(500*time.Millisecond), func() { restore = s.getStore(1).cutPower() })
		restore()
	})
}

func TestTransferTakesOneElectionOnSlowLinks(t *testing.T) {
	runScenario(t, 1, useSlowSyncs, func(s *scenario) {
		partitionIDs := s.startSlowLinks(300 * time.Millisecond)
		s.requireOneElection(partitionIDs, func() {
			var moves sync.WaitGroup
			for _, id := range partitionIDs {
				moves.Go(func() { s.move(id, 2, 1, 3) })
			}
			moves.Wait()
		})
	})
}
