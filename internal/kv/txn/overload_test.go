package txn

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// scriptedPartition is one partition on a simulated network. Its leader is
// scripted, and its two followers answer "not leader".
type scriptedPartition struct {
	network              *simnet.Network
	leader               *transport.Server
	client               *Client
	followerRequestCount atomic.Int64
}

func runScriptedPartition(t *testing.T, body func(*testing.T, *scriptedPartition)) {
	synctest.Test(t, func(t *testing.T) {
		p := &scriptedPartition{network: simnet.New()}
		partition := &protocol.Descriptor{PartitionId: 1, Generation: 1}
		partition.Start, partition.End = hashvector.GetGroupSpan(testGroupID)
		routes := []*protocol.Route{{Partition: partition, LeaderStoreId: 3, LeaderTerm: 1}}
		for index, name := range []string{"follower1", "follower2", "leader"} {
			p.leader = transport.NewServer(nil)
			defer p.leader.Close()
			p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
				p.followerRequestCount.Add(1)
				call.Reply(&protocol.WriteResponse{Failure: &protocol.Failure{Code: protocol.FailureCode_NOT_LEADER, Routes: routes}})
			})
			p.leader.Serve(must(p.network.NewHost(name).Listen(name + ":1")))
			partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: uint64(index + 1), Address: name + ":1"})
		}
		pool := transport.NewPool(p.network.NewHost("router"))
		defer pool.Close()
		p.client = NewClient(kvclient.Config{Pool: pool, Directory: directoryFunc(func() ([]*protocol.Route, error) { return routes, nil })})
		defer p.client.Close()
		body(t, p)
	})
}

func (p *scriptedPartition) insertOrder() error {
	_, err := p.client.Mutate(context.Background(), plainTable.newMutation(kvclient.Insert, order{}))
	return err
}

func newOverloadFailure(isSustained bool) *protocol.Failure {
	return &protocol.Failure{Code: protocol.FailureCode_OVERLOADED, IsSustained: isSustained}
}

func TestOverloadRefusesATransactionAtItsFirstLock(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var acquisitionCount atomic.Int64
		p.leader.Handle(protocol.MethodWrite, func(call transport.Call) { call.Reply(&protocol.WriteResponse{}) })
		p.leader.Handle(protocol.MethodLock, func(call transport.Call) {
			var request protocol.LockRequest
			response := &protocol.LockResponse{KeyCount: 1, Outcomes: []*protocol.LockOutcome{{IsGranted: true, HasRow: true}}}
			if request.UnmarshalVT(call.Payload) == nil && request.IsFirstOfTransaction() && acquisitionCount.Add(1) > 1 {
				response = &protocol.LockResponse{Failure: newOverloadFailure(true)}
			}
			call.Reply(response)
		})
		insertOrder := func() (*Transaction, error) {
			transaction := p.client.Begin()
			transaction.options = TransactionOptions{LocksRows: true, ChecksInserts: true}
			_, err := transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{}))
			return transaction, err
		}
		admitted := must(insertOrder())
		for range 5 {
			refused, err := insertOrder()
			expectCode(t, err, sqlerror.Retryable)
			refused.Rollback()
		}
		if err := admitted.Commit(t.Context()); err != nil || acquisitionCount.Load() != 2 {
			t.Errorf("the commit returned %v after %d lock requests, expected nil and 2", err, acquisitionCount.Load())
		}
	})
}

func TestSustainedOverloadIsNotRetried(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var attemptCount atomic.Int64
		p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
			call.Reply(&protocol.WriteResponse{Failure: newOverloadFailure(attemptCount.Add(1) > 2)})
		})
		p.leader.Handle(protocol.MethodRead, func(call transport.Call) {
			attemptCount.Add(1)
			call.Reply(&protocol.ReadResponse{Failure: newOverloadFailure(true)})
		})
		expectCode(t, p.insertOrder(), sqlerror.Retryable)
		_, err := p.client.Get(t.Context(), plainTable.Schema, plainTable.getKey(order{}))
		expectCode(t, err, sqlerror.Retryable)
		_, err = p.client.Count(t.Context(), plainTable.newScan(plainTable.Primary))
		expectCode(t, err, sqlerror.Retryable)
		if attemptCount.Load() != 5 || p.followerRequestCount.Load() != 0 {
			t.Errorf("the leader had %d attempts and the followers %d, expected 5 and 0", attemptCount.Load(), p.followerRequestCount.Load())
		}
	})
}

func TestOverloadAfterAmbiguousAttemptIsOutcomeUnknown(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var attemptCount atomic.Int64
		p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
			failure := newOverloadFailure(true)
			if attemptCount.Add(1) == 1 {
				failure = protocol.NewFailure(protocol.FailureCode_OUTCOME_UNKNOWN, "proposed")
			}
			call.Reply(&protocol.WriteResponse{Failure: failure})
		})
		err := p.insertOrder()
		if expectCode(t, err, sqlerror.OutcomeUnknown); !strings.Contains(err.Error(), "proposed") {
			t.Errorf("%v: expected the cause of the ambiguous attempt", err)
		}
	})
}

func TestQueuedWriteIsRefusedBeforeItsDeadline(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		transport.HandleUnary(p.leader, protocol.MethodWrite, func(_ context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
			time.Sleep(cmp.Or(time.Duration(request.QueueTimeoutMs)*time.Millisecond, admission.MaxDelay))
			return &protocol.WriteResponse{Failure: newOverloadFailure(false)}, nil
		})
		for range 20 {
			expectCode(t, p.insertOrder(), sqlerror.Retryable)
		}
	})
}

func TestLongScanWaitsForOverloadedPartition(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		start := time.Now()
		transport.HandleUnary(p.leader, protocol.MethodRead, func(_ context.Context, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
			time.Sleep(50 * time.Millisecond)
			switch time.Since(start) / time.Second {
			case 0:
				return &protocol.ReadResponse{ResumeKey: slices.Concat(request.Key, []byte{0})}, nil
			case 1:
				return &protocol.ReadResponse{Failure: newOverloadFailure(true)}, nil
			}
			return &protocol.ReadResponse{ResumeKey: request.Scan.Selection.End, RowCount: 7}, nil
		})
		if count, err := p.client.Count(t.Context(), plainTable.newScan(plainTable.Primary)); count != 7 || err != nil {
			t.Errorf("Count returned %d, %v; expected 7", count, err)
		}
	})
}

func TestFollowersOfBusyLeaderAreNotAsked(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var requestCount atomic.Int64
		transport.HandleUnary(p.leader, protocol.MethodWrite, func(context.Context, *protocol.WriteRequest) (*protocol.WriteResponse, error) {
			time.Sleep(time.Duration(requestCount.Add(1)) * 10 * time.Millisecond)
			return &protocol.WriteResponse{}, nil
		})
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() { must(0, p.insertOrder()) })
		}
		if clients.Wait(); p.followerRequestCount.Load() != 0 {
			t.Errorf("100 slow writes sent %d requests to followers, expected none", p.followerRequestCount.Load())
		}
	})
}

func TestWriteToLostLeaderIsUnknownOnlyIfSent(t *testing.T) {
	for isConnected, expected := range map[bool]sqlerror.Code{true: sqlerror.OutcomeUnknown, false: sqlerror.Retryable} {
		runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
			var appliedCount atomic.Int64
			p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
				appliedCount.Add(1)
				call.Reply(&protocol.WriteResponse{})
			})
			if isConnected {
				must(0, p.insertOrder())
			}
			p.client.Config.Timeout = 500 * time.Millisecond // The dial outlasts the write.
			heal := p.network.Cut([]string{"router"}, []string{"leader"})
			expectCode(t, p.insertOrder(), expected)
			heal()
			time.Sleep(5 * time.Second)
			if !isConnected && appliedCount.Load() != 0 {
				t.Error("the leader received a write that was reported as not applied")
			}
		})
	}
}

// A router with few requests gets nothing from a saturated store, which looks like silence.
func TestLiveLeaderIsCheckedSeldom(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		transport.HandleUnary(p.leader, protocol.MethodWrite, func(context.Context, *protocol.WriteRequest) (*protocol.WriteResponse, error) {
			time.Sleep(450 * time.Millisecond)
			return &protocol.WriteResponse{}, nil
		})
		if must(0, p.insertOrder()); p.followerRequestCount.Load() != 2 {
			t.Errorf("a write of 450 ms sent %d requests to followers, expected 2", p.followerRequestCount.Load())
		}
	})
}
