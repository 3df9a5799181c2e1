package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Cluster version 1 saves the first holder of a lock, and version 2 all of them.
func TestSavedRefusalMatchesEachRelease(t *testing.T) {
	saveRefusal := func(savesFirstHolder bool) (holderCount int, key, value []byte) {
		f := newFixture(t, smallMemTable)
		f.state.SavesFirstHolder = savesFirstHolder
		f.write(newRequest(newInsert(f.orders, 1, 1, 0)))
		for id := range byte(2) {
			require.Zero(t, f.prepareWithBudget(id+1, nil, f.newAddition(1, map[int]int64{3: 1})))
		}
		request := newRequest(f.newIncrement(1, 1))
		request.Session, request.Sequence, request.IssuedAt = 1, 1, startTime
		require.Len(t, f.write(request).GetDetail().GetHolders(), 2)

		id := getSlotID(request)
		key = append(append(append(key, f.state.prefix...), kindDeduplication), id[:]...)
		stored, closer, err := f.db.Get(key)
		require.NoError(t, err)
		defer closer.Close()
		repeated := f.write(request)
		require.Equal(t, protocol.FailureCode_LOCKED, repeated.Failure.GetCode())
		return len(repeated.Detail.Holders), key, append(value, stored...)
	}
	firstCount, key, firstValue := saveRefusal(true)
	secondCount, _, secondValue := saveRefusal(false)
	require.Equal(t, []int{1, 2}, []int{firstCount, secondCount})
	require.NotEqual(t, firstValue, secondValue)
	require.Equal(t, GetPortableValue(key, firstValue), GetPortableValue(key, secondValue))
}
