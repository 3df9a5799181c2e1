package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A replica that applied the entry at cluster version 1 has saved only the first holder of the lock.
func TestPortableValueIgnoresHoldersOfSavedRefusal(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.write(newRequest(newInsert(f.orders, 1, 1, 0)))
	for id := range byte(2) {
		require.Zero(t, f.prepareWithBudget(id+1, nil, f.newAddition(1, map[int]int64{3: 1})))
	}
	request := newRequest(f.newIncrement(1, 1))
	request.Session, request.Sequence, request.IssuedAt = 1, 1, startTime
	require.Len(t, f.write(request).GetDetail().GetHolders(), 2)
	repeated := f.write(request).CloneVT()
	require.Len(t, repeated.GetDetail().GetHolders(), 2)

	id := getSlotID(request)
	key := slices.Concat(f.state.prefix, []byte{kindDeduplication}, id[:])
	stored, closer, err := f.db.Get(key)
	require.NoError(t, err)
	defer closer.Close()
	repeated.Detail.Holders = repeated.Detail.Holders[:1]
	truncated, err := repeated.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, GetPortableValue(key, stored), GetPortableValue(key, slices.Concat(stored[:16], truncated)))
}
