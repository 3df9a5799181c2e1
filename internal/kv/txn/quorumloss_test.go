package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// replicaSet is a Client of one partition on three stores, of which the first is the presumed leader.
type replicaSet struct {
	client *Client
	// getFailure returns the answer of a store to a read. Set it before the first read.
	getFailure   func(storeIndex int) *protocol.Failure
	lookupDelay  time.Duration
	attemptCount atomic.Int64
}

func runReplicaSet(t *testing.T, body func(*testing.T, *replicaSet)) {
	synctest.Test(t, func(t *testing.T) {
		s, network := &replicaSet{}, simnet.New()
		partition := &protocol.Descriptor{PartitionId: 1, Generation: 1}
		partition.Start, partition.End = hashvector.GetGroupSpan(testGroupID)
		for index, name := range []string{"store1", "store2", "store3"} {
			server := transport.NewServer(nil)
			defer server.Close()
			server.Handle(protocol.MethodRead, func(call transport.Call) {
				s.attemptCount.Add(1)
				call.Reply(&protocol.ReadResponse{Failure: s.getFailure(index)})
			})
			server.Serve(must(network.NewHost(name).Listen(name + ":1")))
			partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: uint64(index + 1), Address: name + ":1"})
		}
		pool := transport.NewPool(network.NewHost("router"))
		defer pool.Close()
		s.client = NewClient(kvclient.Config{Pool: pool, Directory: directoryFunc(func() ([]*protocol.Route, error) {
			time.Sleep(s.lookupDelay)
			return []*protocol.Route{{Partition: partition, LeaderStoreId: 1, LeaderTerm: 1}}, nil
		})})
		defer s.client.Close()
		body(t, s)
	})
}

func (s *replicaSet) sendRead(isSheddable bool) error {
	op := s.client.NewOperation(context.Background())
	op.IsSheddable = isSheddable
	return s.client.SendRead(op, nil, &protocol.ReadRequest{Key: plainTable.getKey(order{})}, &protocol.ReadResponse{})
}

func TestRouteLookupIsNoPartOfTheFirstRoundTrip(t *testing.T) {
	runReplicaSet(t, func(t *testing.T, s *replicaSet) {
		s.lookupDelay = 400 * time.Millisecond
		s.getFailure = func(int) *protocol.Failure { return nil }
		require.NoError(t, s.sendRead(false))
		leader, _ := s.client.Routes.Find(plainTable.getKey(order{})).GetLeader()
		require.False(t, leader.HasAnsweredLate(time.Minute))
	})
}

func TestOneStoreWithoutQuorumDelaysNoFailover(t *testing.T) {
	runReplicaSet(t, func(t *testing.T, s *replicaSet) {
		electionTime := time.Now().Add(1700 * time.Millisecond)
		s.getFailure = func(storeIndex int) *protocol.Failure {
			if storeIndex == 2 && time.Until(electionTime) <= 0 {
				return nil
			}
			return &protocol.Failure{Code: protocol.FailureCode_NOT_LEADER, LacksQuorum: storeIndex == 0}
		}
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				if err := s.sendRead(true); err != nil || time.Since(electionTime) > 2*kvclient.MaxBackoff {
					t.Errorf("the read ended %v after the election, with error %v", time.Since(electionTime), err)
				}
			})
		}
		readers.Wait()
	})
}

func TestLostQuorumPacesAttemptsAndHoldsFewRequests(t *testing.T) {
	runReplicaSet(t, func(t *testing.T, s *replicaSet) {
		const requestInterval = 50 * time.Millisecond
		var hasQuorum atomic.Bool
		s.getFailure = func(int) *protocol.Failure {
			if hasQuorum.Load() {
				return nil
			}
			return &protocol.Failure{Code: protocol.FailureCode_NOT_LEADER, LacksQuorum: true}
		}
		var readers sync.WaitGroup
		var runningCount, failureCount atomic.Int64
		offerReads := func(count int) {
			s.attemptCount.Store(0)
			failureCount.Store(0)
			for range count {
				readers.Go(func() {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					if sqlerror.HasCode(s.sendRead(true), sqlerror.Retryable) {
						failureCount.Add(1)
					}
				})
				time.Sleep(requestInterval)
			}
		}
		offerReads(80)
		offerReads(100)
		require.Less(t, s.attemptCount.Load(), int64(50))
		require.LessOrEqual(t, runningCount.Load(), int64(9))
		hasQuorum.Store(true)
		offerReads(15)
		require.Zero(t, runningCount.Load())
		offerReads(10)
		readers.Wait()
		require.Zero(t, failureCount.Load())
	})
}
