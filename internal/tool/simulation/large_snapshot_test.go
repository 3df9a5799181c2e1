package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The partitions have no quorum for longer than a coordinator repeats its attempts. Rounds would hold the writes of all of them.
func TestFailedBarrierOfALargeTableGroupIsRepeated(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		for _, id := range append(s.splitEvenly(640), s.parentID) {
			s.router.client.UpdateRoutes([]*protocol.Route{s.waitForLeader(id)})
		}
		s.intercept = func(frame simnet.Frame) bool {
			var request protocol.ReadRequest
			if frame.From == s.router.name && frame.Method == protocol.MethodRead && request.UnmarshalVT(frame.Payload) == nil && request.Pin != nil {
				failf("the router sent %v, expected only barriers", request.Pin)
			}
			return false
		}
		time.AfterFunc(5*time.Second, combineFunctions(s.isolate(s.getStore(2)), s.isolate(s.getStore(3))))
		time.Sleep(time.Second)
		snapshot, err := s.router.client.TakeGroupSnapshot(context.Background(), []*protocol.TableGroup{{Id: s.schema.Table.GroupId}})
		requireSuccess("take a snapshot", err)
		snapshot.Release()
	})
}
