package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// getByAnyPath sends half of the autocommit reads as a cached plan does, to a leader and a follower at once.
func getByAnyPath(executor txn.Executor, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if client, isAutocommit := executor.(*txn.Client); isAutocommit && rand.IntN(2) == 0 {
		call, notified := &txn.PendingCall{}, make(chan struct{})
		if call.Initialize(client, func() { close(notified) }); call.StartGet(schema, key) {
			<-notified
			return call.FinishGet(context.Background())
		}
	}
	return executor.Get(context.Background(), schema, key)
}

func TestReadsAvoidSlowFollower(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		reportCounts := map[string]int{}
		s.delayFrames(150*time.Millisecond, func(frame simnet.Frame) bool {
			if isResponse(frame, protocol.MethodReportTerm) {
				reportCounts[frame.From]++
				return frame.From == "store2"
			}
			return false
		})
		for range 1000 {
			start := time.Now()
			if s.readWatchedValue(s.router); time.Since(start) > 10*time.Millisecond {
				failf("a read took %v, expected at most 10ms", time.Since(start))
			}
		}
		if slowCount := reportCounts["store2"]; slowCount > 5 || reportCounts["store3"] < 400 {
			failf("the followers sent %v reports, expected nearly all from store 3", reportCounts)
		}
	})
}

func (s *scenario) readWatchedValue(r *router) {
	if value, err := r.readValue(r.client, s.watchedID); err != nil || value < s.acknowledgedValue {
		failf("a read returned %d, %v; expected at least %d", value, err, s.acknowledgedValue)
	}
}

// Each of the other routers still takes store 1 for the leader, and so does store 1.
func TestFollowerReportExposesDeposedLeader(t *testing.T) {
	runScenario(t, 1, func(o *clusterOptions) { o.routerCount = 10 }, func(s *scenario) {
		s.workloads.stop()
		readThroughAllRouters := func() {
			for _, n := range s.routers {
				s.readWatchedValue(n.current.router)
			}
		}
		readThroughAllRouters()
		healRouter := s.cut(s.routers[:1], s.stores[:1])
		heal := s.isolateUnnoticed("store1", func(simnet.Frame) bool { return true })
		s.waitForLeader(s.parentID, 1)
		s.writeWatchedRow()
		s.requireStillLeading(1, s.parentID)
		readThroughAllRouters()
		heal()
		healRouter()
	})
}
