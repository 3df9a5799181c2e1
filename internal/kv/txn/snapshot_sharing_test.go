package txn

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// waitingContext calls onWait when its user starts to wait, which a query does once it has joined a snapshot's call.
type waitingContext struct {
	context.Context
	onWait func()
}

func (c waitingContext) Done() <-chan struct{} {
	c.onWait()
	return c.Context.Done()
}

// Further queries arrive while the store answers one round of the first. Only an early one may share its snapshot.
func TestConcurrentQueriesShareOnlyCurrentSnapshot(t *testing.T) {
	t.Parallel()
	const laterQueryCount = 3
	groups := []*protocol.TableGroup{{Id: listedTable.Table.GroupId}}
	for arrivalRound, isShared := range map[int]bool{1: true, 2: false} {
		store, client := newListFixture(t, 10, 1)
		store.mu.Lock()
		partitionCount := len(store.partitions)
		store.mu.Unlock()
		var queries, arrivals sync.WaitGroup
		laterSnapshots, readCount := make([]*scan.Snapshot, laterQueryCount), 0
		store.setReadHook(func(*protocol.ReadRequest) {
			if readCount++; readCount != (arrivalRound-1)*partitionCount+1 {
				return
			}
			for index := range laterSnapshots {
				arrivals.Add(1)
				ctx := waitingContext{t.Context(), sync.OnceFunc(arrivals.Done)}
				queries.Go(func() { laterSnapshots[index] = must(client.TakeGroupSnapshot(ctx, groups)) })
			}
			arrivals.Wait()
		})
		first := must(client.TakeGroupSnapshot(t.Context(), groups))
		queries.Wait()
		require.Equal(t, isShared, store.countSnapshots() == 1, "arrival in round %d", arrivalRound)
		for _, snapshot := range append(laterSnapshots, first) {
			snapshot.Release()
		}
	}
}
