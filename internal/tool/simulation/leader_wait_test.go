package simulation

import (
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// A read waits at store 2, which becomes the leader. Meanwhile a peer may tell it of a revocation that the read's router lacks.
func TestWaitingReadIsServedByTheNewLeaderUnlessItsAccountsAreStale(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		newPool := func(accountsVersion uint64) *transport.Pool {
			pool := transport.NewClusterPool(s.network.NewHost("operator"), transport.Cluster{ID: s.getStore(1).current.identity.ClusterId})
			pool.ReportAccounts(transport.AccountsReport{GetVersion: func() uint64 { return accountsVersion }})
			return pool
		}
		routerPool, peerPool, target := newPool(1000), newPool(1001), transport.Target{NodeID: 2, Address: s.getStore(2).address}
		table := s.router.getSchema(s.watchedID.table).Table
		request := &protocol.ReadRequest{
			Key: s.router.encodeKey(s.watchedID), TableId: table.Id, TableVersion: table.Version,
			LeaderWait: &protocol.LeaderWait{TimeoutMs: 1000, SilentStoreId: 1, IsPendingThere: true},
		}
		for _, isRevoked := range []bool{false, true} {
			s.move(s.parentID, 1, 2, 3)
			time.Sleep(100 * time.Millisecond)
			responses := make(chan *protocol.ReadResponse, 1)
			routerPool.CallAsync(target, protocol.MethodRead, request, func(payload []byte, err error) {
				response := &protocol.ReadResponse{}
				requireSuccess("send the read", err)
				requireSuccess("decode the response", response.UnmarshalVT(payload))
				responses <- response
			})
			if time.Sleep(50 * time.Millisecond); isRevoked {
				peerPool.Send(target, protocol.MethodRaft, &protocol.RaftBatch{})
			}
			s.move(s.parentID, 2, 1, 3)
			if failure := (<-responses).Failure; (failure != nil) != isRevoked {
				failf("the read got failure %v, and isRevoked is %t", failure, isRevoked)
			}
		}
	})
}
