package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeAccountsLeaveMemoryForSmallOnes(t *testing.T) {
	budget := New(16 << 20)
	large, medium, small := budget.NewAccount(), budget.NewAccount(), budget.NewAccount()
	var charge Charge
	require.NoError(t, large.TrySet(&charge, 14<<20))
	require.Error(t, large.TrySet(&charge, 15<<20))
	require.EqualValues(t, 14<<20, charge)
	require.NoError(t, medium.Add(largeAccountBytes))
	require.NoError(t, small.Add(largeAccountBytes))
	require.Error(t, budget.NewAccount().Add(largeAccountBytes))
	require.NoError(t, budget.NewAccount().Add(freeBytes))

	large.Release(&charge)
	medium.Close()
	require.NoError(t, small.Add(-largeAccountBytes))
	require.Zero(t, budget.GetReservedBytes())
}
