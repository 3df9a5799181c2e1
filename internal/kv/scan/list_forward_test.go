package scan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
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
