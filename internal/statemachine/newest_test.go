package statemachine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

// The pages of a piece must equal those of an uncached scan, also if rows change
// while the scan that fills the list runs.
func TestPieceListFollowsWrites(t *testing.T) {
	f, random := newFixture(t, 4<<20), rand.New(rand.NewPCG(1, 1))
	lastID := int64(2000)
	for id := range lastID {
		f.write(newRequest(newInsert(f.orders, 7, id, 0)))
	}
	writeRandomly := func() {
		for range random.IntN(1 + random.IntN(60)) {
			lastID += random.Int64N(2)
			id := lastID - random.Int64N(40)
			m := newInsert(f.orders, 7, id, 0)
			switch random.IntN(3) {
			case 0:
				m = f.newIncrement(7, id)
			case 1:
				m.Kind, m.Row = protocol.MutationKind_MUTATION_DELETE, nil
			}
			f.write(newRequest(m))
		}
	}
	request := f.newSellerScan(7, protocol.ScanOrder_ORDER_DESCENDING, 5)
	request.Scan.Selection.End = append(bytes.Clone(request.Key), 0x80)
	cachedCount := 0
	for step := range 600 {
		if step%6 == 0 {
			f.state.newest = &newestCache{}
		}
		iterator, err := f.db.NewIter(nil)
		require.NoError(t, err)
		expected, err := scanPage(iterator, f.orders, request.Scan.Selection, request.Scan, newestPlan{}, maxPageVisitedKeys, nil)
		require.NoError(t, err)
		plan, actual := f.state.PlanRead(f.partition, request)
		if writeRandomly(); actual == nil {
			actual, err = plan.Execute(iterator)
			require.NoError(t, err)
		} else {
			cachedCount++
		}
		require.NoError(t, iterator.Close())
		actual.ExaminedCount = expected.ExaminedCount
		require.True(t, expected.EqualVT(actual), "step %d: page is %v, expected %v", step, actual, expected)
	}
	require.Greater(t, cachedCount, 100)
}
