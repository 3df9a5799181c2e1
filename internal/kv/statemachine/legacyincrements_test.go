package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestSchemaChangeWaitsForLegacyIncrement(t *testing.T) {
	for _, budget := range []*protocol.WriteCost{nil, ampleBudget} {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, 100)
		require.Zero(t, f.prepareWithBudget(1, budget, f.newAddition(1, map[int]int64{amountColumn: -1})))
		table := f.orders.Table.CloneVT()
		require.Nil(t, f.state.CheckLegacyIncrements(table), "the installed version is refused")
		table.Version++
		addLargeDefault(table)
		if response := f.state.CheckLegacyIncrements(table); budget == nil {
			require.Equal(t, protocol.FailureCode_LOCKED, response.GetFailure().GetCode())
			require.Equal(t, f.getOrderKey(1), response.Detail.Holders[0].Key)
		} else {
			require.Nil(t, response)
		}
		f.resolveCommitted(1)
		require.Nil(t, f.state.CheckLegacyIncrements(table))
	}
}
