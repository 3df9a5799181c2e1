package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// screenRequest does what a leader does before it proposes request.
func (f *fixture) screenRequest(request *protocol.WriteRequest) (response *protocol.WriteResponse) {
	if NeedsScreening(request) {
		_, response = f.state.ScreenProposal(request)
	}
	return response
}

func TestLeaderKeepsLegacyIncrementOfLargeRow(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.insertLargeOrder(1, rowcodec.MaxRowBytes-1000)
	request := newRequest(f.newAddition(1, map[int]int64{amountColumn: -1}))
	require.Nil(t, f.screenRequest(request))
	require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, 1, request))
	f.alterOrders(addLargeDefault)
	f.resolveCommitted(1)
	_, values := f.readOrder(1)
	require.EqualValues(t, -1, values[amountColumn].Int())
}

func TestLeaderUnmarksOnlyLegacyIncrementsOfLargeRows(t *testing.T) {
	for _, test := range []struct {
		kind     protocol.TypeKind
		length   uint64
		budget   *protocol.WriteCost
		isMarked bool
	}{
		{protocol.TypeKind_TYPE_TEXT, 65535, nil, true},
		{protocol.TypeKind_TYPE_TEXT, 1 << 24, nil, false},
		{protocol.TypeKind_TYPE_BLOB, 1 << 24, nil, false},
		{protocol.TypeKind_TYPE_BLOB, 1 << 24, ampleBudget, true},
		{protocol.TypeKind_TYPE_JSON, 0, nil, false},
	} {
		f := newFixture(t, smallMemTable)
		f.alterOrders(func(table *protocol.Table) {
			table.Columns[noteColumn].Type = &protocol.ColumnType{Kind: test.kind, Length: test.length, Collation: "utf8mb4_bin"}
		})
		request := newRequest(f.newAddition(1, map[int]int64{amountColumn: -1}))
		request.Budget = test.budget
		require.Nil(t, f.screenRequest(request))
		require.Equal(t, test.isMarked, len(request.Mutations[0].Increments) > 0, test)
	}
}

// An earlier leader, of the previous release, has prepared the increment.
func TestSchemaChangeWaitsForEndangeredLegacyIncrement(t *testing.T) {
	addGuard := func(table *protocol.Table) { table.Columns[noteColumn].RejectsNewValues = true }
	for index, test := range []struct {
		noteLength uint64
		change     func(*protocol.Table)
		budget     *protocol.WriteCost
		isLocked   bool
	}{
		{1 << 24, addLargeDefault, nil, true},
		{1 << 24, addLargeDefault, ampleBudget, false},
		{100, addLargeDefault, nil, false},
		{100, addGuard, nil, true},
	} {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, 100)
		f.alterOrders(func(table *protocol.Table) { table.Columns[noteColumn].Type.Length = test.noteLength })
		require.Zero(t, f.prepareWithBudget(1, test.budget, f.newAddition(1, map[int]int64{amountColumn: -1})))
		table := f.orders.Table.CloneVT()
		request := &protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: table}}
		require.Nil(t, f.screenRequest(request), "the installed version is refused")
		table.Version++
		test.change(table)
		if response := f.screenRequest(request); test.isLocked {
			require.Equal(t, protocol.FailureCode_LOCKED, response.GetFailure().GetCode(), index)
			require.Equal(t, f.getOrderKey(1), response.Detail.Holders[0].Key)
		} else {
			require.Nil(t, response, index)
		}
		f.resolveCommitted(1)
		require.Nil(t, f.screenRequest(request))
	}
}
