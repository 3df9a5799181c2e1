package kvclient

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Further queries arrive while the store answers one round of the first. Only an early one may share its snapshot.
func TestConcurrentQueriesShareOnlyCurrentSnapshot(t *testing.T) {
	t.Parallel()
	const laterQueryCount = 3
	for arrivalRound, isShared := range map[int]bool{1: true, 2: false} {
		store, client := newListFixture(t, 10, 1)
		spans := []keySpan{newPrefixSpan(getSellerPrefix(0))}
		var queries sync.WaitGroup
		laterViews, roundCount := make([]*snapshotView, laterQueryCount), 0
		store.setReadHook(func(*protocol.ReadRequest) {
			if roundCount++; roundCount != arrivalRound {
				return
			}
			for index := range laterViews {
				queries.Go(func() { laterViews[index] = must(client.acquireSnapshot(t.Context(), spans, 0)) })
			}
			waitUntil(t, "all queries wait", func() bool { return client.snapshots.countWaitingQueries() == 1+laterQueryCount })
		})
		first := must(client.acquireSnapshot(t.Context(), spans, 0))
		queries.Wait()
		for _, view := range laterViews {
			require.Equal(t, isShared, view.snapshot == first.snapshot, "arrival in round %d", arrivalRound)
			view.release()
		}
		first.release()
		require.Zero(t, first.call.userCount)
	}
}

func (s *sharedSnapshots) countWaitingQueries() (queryCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, call := range s.pending {
		queryCount += call.userCount
	}
	return queryCount
}
