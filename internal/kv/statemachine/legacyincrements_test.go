package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// screenRequest does what a leader does before it proposes request.
func (f *fixture) screenRequest(request *protocol.WriteRequest) (response *protocol.WriteResponse) {
	if NeedsScreening(request) {
		response = f.state.ScreenProposal(f.db, request).Response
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
		rowBytes int
		budget   *protocol.WriteCost
		isMarked bool
	}{
		{protocol.TypeKind_TYPE_TEXT, 65535, 100, nil, true},
		{protocol.TypeKind_TYPE_TEXT, 1 << 24, 100, nil, true},
		{protocol.TypeKind_TYPE_TEXT, 1 << 24, maxSmallRowBytes, nil, false},
		{protocol.TypeKind_TYPE_BLOB, 1 << 24, maxSmallRowBytes - 10_000, nil, true},
		{protocol.TypeKind_TYPE_BLOB, 1 << 24, maxSmallRowBytes, nil, false},
		{protocol.TypeKind_TYPE_BLOB, 1 << 24, maxSmallRowBytes, ampleBudget, true},
		{protocol.TypeKind_TYPE_JSON, 0, 100, nil, true},
		{protocol.TypeKind_TYPE_JSON, 0, maxSmallRowBytes, nil, false},
	} {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, test.rowBytes)
		f.alterOrders(func(table *protocol.Table) {
			table.Columns[noteColumn].Type = &protocol.ColumnType{Kind: test.kind, Length: test.length, Collation: "utf8mb4_bin"}
		})
		request := newRequest(f.newAddition(1, map[int]int64{amountColumn: -1}))
		request.Budget = test.budget
		require.Nil(t, f.screenRequest(request))
		require.Equal(t, test.isMarked, len(request.Mutations[0].Increments) > 0, test)
	}
}

func TestLeaderUnmarksLegacyIncrementThatAssignsLargeColumn(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.insertLargeOrder(1, 100)
	update := f.newAddition(1, map[int]int64{amountColumn: -1})
	update.Increments = append(update.Increments, &protocol.ColumnIncrement{
		ColumnId: f.orders.Columns[noteColumn].Definition.Id, Constant: rowcodec.AppendValue(nil, note),
	})
	require.True(t, f.state.ScreenProposal(f.db, newRequest(update)).HasUnmarked)
}

func TestLegacyIncrementsOfSmallRowArePreparedTogether(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.insertLargeOrder(1, 100)
	var requests []*protocol.WriteRequest
	for range 3 {
		requests = append(requests, newRequest(f.newAddition(1, map[int]int64{amountColumn: -1})))
	}
	require.Nil(t, f.screenRequest(requests[0]))
	require.Nil(t, f.screenRequest(requests[1]))
	require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, 1, requests[0]))
	require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, 2, requests[1]))
	require.Nil(t, f.screenRequest(requests[2]))
	f.resolveCommitted(1)
	require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, 3, requests[2]))
	f.alterOrders(addLargeDefault)
	f.resolveCommitted(2)
	f.resolveCommitted(3)
	_, values := f.readOrder(1)
	require.EqualValues(t, -3, values[amountColumn].Int())
}

func TestLegacyIncrementIsRefusedIfRowGrowsAfterScreening(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.insertLargeOrder(1, 100)
	request := newRequest(f.newAddition(1, map[int]int64{amountColumn: -1}))
	screening := f.state.ScreenProposal(f.db, request)
	require.Len(t, screening.SizeChecks, 1)
	require.Nil(t, f.write(newRequest(&protocol.Mutation{
		Kind: protocol.MutationKind_MUTATION_DELETE, TableId: 20, TableVersion: f.orders.Table.Version, Key: f.getOrderKey(1),
	})).Failure)
	f.insertLargeOrder(1, rowcodec.MaxRowBytes-1000)
	require.Equal(t, protocol.FailureCode_CONFLICT, f.sendStep(protocol.TransactionStep_PREPARE, 1, request))
}

// An earlier leader, of the previous release, has prepared the increment.
func TestSchemaChangeWaitsForEndangeredLegacyIncrement(t *testing.T) {
	addGuard := func(table *protocol.Table) { table.Columns[noteColumn].RejectsNewValues = true }
	for index, test := range []struct {
		noteLength uint64
		rowBytes   int
		change     func(*protocol.Table)
		budget     *protocol.WriteCost
		isLocked   bool
	}{
		{1 << 24, maxSmallRowBytes, addLargeDefault, nil, true},
		{1 << 24, 100, addLargeDefault, nil, false},
		{1 << 24, maxSmallRowBytes, addLargeDefault, ampleBudget, false},
		{100, 100, addLargeDefault, nil, false},
		{100, 100, addGuard, nil, true},
	} {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, test.rowBytes)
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

func TestLegacyIncrementsOfLargeRowArePreparedTogether(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.insertLargeOrder(1, 600_000)
	prepareIncrement := func(id byte) protocol.FailureCode {
		request := newRequest(f.newAddition(1, map[int]int64{amountColumn: -1}))
		require.Nil(t, f.screenRequest(request))
		return f.sendStep(protocol.TransactionStep_PREPARE, id, request)
	}
	require.Zero(t, prepareIncrement(1))
	knownissue.Expect(t, "store_upgrade_fails_carts_of_large_rows", func() error {
		if code := prepareIncrement(2); code != 0 {
			return knownissue.NewViolation("the second prepare got %v, expected success", code)
		}
		return nil
	})
}
