package scan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// A router's own view polls every piece, so more pieces need more lists to pay for it.
func TestOnlyFrequentListsStayAtTheirRouter(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pieceCount, listsPerSecond int
		isForwarded                bool
	}{{8, 50, true}, {8, 200, false}, {256, 10, true}, {256, 1000, true}, {256, 4000, false}} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, isForwarded := newListScheduler(promauto.With(nil)), false
			for range 100 {
				time.Sleep(time.Second / time.Duration(test.listsPerSecond))
				isForwarded = scheduler.startList(listGroupID{}, test.pieceCount, true)
				scheduler.endList(listGroupID{}, time.Now().Add(forwardPeriod))
			}
			require.Equal(t, test.isForwarded, isForwarded, "%+v", test)
		})
	}
}

// Each router has missed the transfer of another piece.
func TestRoutersAgreeOnRelayDespiteStaleLeaders(t *testing.T) {
	t.Parallel()
	stores, relays := make([]*partitionmap.Store, 6), map[*partitionmap.Store]bool{}
	for index := range stores {
		stores[index] = &partitionmap.Store{ID: uint64(index + 1)}
	}
	entries := make([]*partitionmap.Entry, 40)
	for staleIndex := range entries {
		for index := range entries {
			entries[index] = &partitionmap.Entry{Stores: stores[index%2*3:][:3]}
			if entries[index].ConfirmLeader(entries[index].Stores[index%3]); index == staleIndex {
				entries[index].ConfirmLeader(entries[index].Stores[(index+1)%3])
			}
		}
		relay := findRelay(entries, 7, nil)
		relays[relay] = true
		substitute := findRelay(entries, 7, relay)
		require.NotEqual(t, relay.ID, substitute.ID)
		require.Equal(t, (relay.ID-1)/3, (substitute.ID-1)/3, "the substitute shares a piece with the relay")
	}
	require.Len(t, relays, 1)
}
