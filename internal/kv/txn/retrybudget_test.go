package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestPollsOfLockedRowsAreMarkedAndBudgeted(t *testing.T) {
	const readerCount, lockDuration, maxPollsPerReader = 30, 900 * time.Millisecond, 17
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		p.client.UpdateClusterVersion(&catalog.Snapshot{Catalog: &protocol.Catalog{ClusterVersion: uint32(clusterversion.V5)}})
		var firstAttemptCount, pollCount atomic.Int64
		startTime := time.Now()
		transport.HandleUnary(p.leader, protocol.MethodRead, func(_ context.Context, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
			if request.IsRetry {
				pollCount.Add(1)
			} else {
				firstAttemptCount.Add(1)
			}
			if time.Since(startTime) < lockDuration {
				return &protocol.ReadResponse{Failure: &protocol.Failure{Code: protocol.FailureCode_LOCKED}}, nil
			}
			return &protocol.ReadResponse{}, nil
		})
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				request := &protocol.ReadRequest{Key: plainTable.getKey(order{})}
				if err := p.client.SendRead(p.client.NewOperation(t.Context()), nil, request, &protocol.ReadResponse{}); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
		require.EqualValues(t, readerCount, firstAttemptCount.Load())
		require.Less(t, pollCount.Load(), int64(readerCount*maxPollsPerReader))
	})
}

// The refusal of a former leader ends a lock poll that has waited in its queue.
func TestLongLockPollDoesNotPaceItsPartition(t *testing.T) {
	const pollTimeout = 375 * time.Millisecond
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		transport.HandleUnary(p.leader, protocol.MethodLock, func(context.Context, *protocol.LockRequest) (*protocol.LockResponse, error) {
			time.Sleep(pollTimeout * 9 / 10)
			return &protocol.LockResponse{Failure: &protocol.Failure{Code: protocol.FailureCode_NOT_LEADER}}, nil
		})
		key, _ := hashvector.GetGroupSpan(testGroupID)
		op := kvclient.Operation{Ctx: t.Context(), Deadline: time.Now().Add(pollTimeout)}
		_, err := p.client.ExchangeLockRequest(op, &protocol.LockRequest{Keys: [][]byte{key}, PollTimeoutMs: uint32(pollTimeout.Milliseconds())})
		require.Error(t, err)
		require.False(t, p.client.Routes.Find(key).IsPaced())
	})
}

func TestLargeWriteGoesOnlyToItsLiveLeader(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		transport.HandleUnary(p.leader, protocol.MethodWrite, func(context.Context, *protocol.WriteRequest) (*protocol.WriteResponse, error) {
			time.Sleep(4 * time.Second)
			return &protocol.WriteResponse{}, nil
		})
		request := &protocol.WriteRequest{Key: append(plainTable.getKey(order{}), make([]byte, 1<<20)...)}
		_, err := p.client.WriteIdempotent(&kvclient.Operation{Ctx: t.Context(), Deadline: time.Now().Add(5 * time.Second)}, request, nil)
		require.NoError(t, err)
		require.Zero(t, p.followerRequestCount.Load())
	})
}
