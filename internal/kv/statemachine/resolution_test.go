package statemachine

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

var ampleBudget = &protocol.WriteCost{RowBytes: 1 << 30, IndexBytes: 1 << 30, ReadBytes: 1 << 30}

// measureAllocatedBytes must not run in parallel with other tests.
func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// alterOrders installs the next version of the orders table.
func (f *fixture) alterOrders(change func(*protocol.Table)) {
	table := f.orders.Table.CloneVT()
	table.Version++
	change(table)
	var err error
	f.orders, err = rowcodec.NewSchema(table)
	require.NoError(f, err)
	require.Nil(f, f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: table}}).Failure)
}

// allowLargeNotes makes the note a LONGBLOB, and adds the columns 5 to 7 with the missing value zero.
func (f *fixture) allowLargeNotes() {
	f.alterOrders(func(table *protocol.Table) {
		table.Columns[noteColumn].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BLOB, Length: 1 << 24}
		for index, name := range []string{"b", "c", "d"} {
			table.Columns = append(table.Columns, &protocol.Column{
				Id: uint32(6 + index), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT},
				MissingValue: rowcodec.EncodeMissingValue(rowcodec.NewInt(0)),
			})
		}
	})
}

// insertLargeOrder stores order id of seller 1 in about rowBytes, after allowLargeNotes. The size is exact near 1 MiB.
func (f *fixture) insertLargeOrder(id int64, rowBytes int) {
	zero := rowcodec.NewInt(0)
	row, err := f.orders.AppendRow(nil, []rowcodec.Value{
		rowcodec.NewInt(1), rowcodec.NewInt(id), zero, zero, rowcodec.NewBytes(make([]byte, rowBytes-18)), zero, zero, zero,
	})
	require.NoError(f, err)
	require.Nil(f, f.write(newRequest(&protocol.Mutation{
		Kind: protocol.MutationKind_MUTATION_INSERT, TableId: 20, TableVersion: f.orders.Table.Version, Key: f.getOrderKey(id), Row: row,
	})).Failure)
}

// newAddition returns a commuting update of order id that adds an amount to each of some columns.
func (f *fixture) newAddition(id int64, amounts map[int]int64) *protocol.Mutation {
	var sums []expression.Assignment
	for columnIndex, amount := range amounts {
		sum := expression.NewCall(expression.Add, expression.NewColumn(columnIndex), expression.NewConstant(rowcodec.NewInt(amount)))
		sums = append(sums, expression.Assignment{ColumnIndex: columnIndex, Value: sum})
	}
	assignments, err := expression.CompileAssignments(nil, f.orders, sums, nil, time.Time{})
	require.NoError(f, err)
	return &protocol.Mutation{
		Kind: protocol.MutationKind_MUTATION_UPDATE, TableId: 20, TableVersion: f.orders.Table.Version, Key: f.getOrderKey(id),
		Assignments: assignments, MustChange: true,
		Increments: new(expression.Evaluator).AnalyzeAssignments(f.orders, assignments).Increments,
	}
}

func (f *fixture) getOrderKey(id int64) []byte {
	return f.orders.AppendKey(nil, []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(id), rowcodec.NewInt(0)})
}

func (f *fixture) readOrder(id int64) (row []byte, values []rowcodec.Value) {
	response := f.read(&protocol.ReadRequest{Key: f.getOrderKey(id), TableId: 20, TableVersion: f.orders.Table.Version})
	require.Nil(f, response.Failure)
	packed, _, err := protocol.ReadPackedRow(response.Rows)
	require.NoError(f, err)
	values, err = f.orders.DecodeRow(nil, packed.Value)
	require.NoError(f, err)
	return packed.Value, values
}

func (f *fixture) prepareWithBudget(id byte, budget *protocol.WriteCost, mutations ...*protocol.Mutation) protocol.FailureCode {
	request := newRequest(mutations...)
	request.Budget = budget
	return f.sendStep(protocol.TransactionStep_PREPARE, id, request)
}

func (f *fixture) resolveCommitted(id byte) {
	require.Zero(f, f.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, id, &protocol.WriteRequest{}))
}

func TestResolutionOfSharedIncrementsIsLinear(t *testing.T) {
	const rowCount, rowBytes, transactionCount = 300, 1000, 4
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	var updates []*protocol.Mutation
	for id := range int64(rowCount) {
		f.insertLargeOrder(id, rowBytes)
		updates = append(updates, f.newAddition(id, map[int]int64{amountColumn: -1}))
	}
	for id := range byte(transactionCount) {
		require.Zero(t, f.prepareWithBudget(id, nil, updates...))
	}
	exported := f.state.PlanExport(f.partition)
	for id := range byte(transactionCount) {
		// A copy of a fragment for each row would allocate rowCount times its size.
		require.Less(t, measureAllocatedBytes(func() { f.resolveCommitted(id) }), rowCount/3*rowCount*rowBytes)
		var err error
		f.state, err = Load(f.db, f.partition)
		require.NoError(t, err)
	}
	for id := range int64(rowCount) {
		_, values := f.readOrder(id)
		require.EqualValues(t, -transactionCount, values[amountColumn].Int())
	}
	for _, fragment := range exported.prepared {
		require.Empty(t, fragment.Writes[0].Increment.CommittedRow, "a resolution changed an export's fragment")
	}
}

func addLargeDefault(table *protocol.Table) {
	table.Columns = append(table.Columns, &protocol.Column{
		Id: 9, Name: "terms", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: 5000},
		MissingValue: rowcodec.EncodeMissingValue(rowcodec.NewBytes(make([]byte, 5000))),
	})
}

// refusingChanges make the schema refuse the new encoding of a row near the size limit.
var refusingChanges = map[string]func(*protocol.Table){
	"write guard":   func(table *protocol.Table) { table.Columns[5].RejectsNewValues = true },
	"large default": addLargeDefault,
}

func TestCommittedIncrementSurvivesSchemaChange(t *testing.T) {
	for name, change := range refusingChanges {
		// Without a budget or SkipsNoIncrement, the entries are of cluster version 2, and must apply as they did.
		for budget, expected := range map[*protocol.WriteCost]int64{ampleBudget: -1, nil: 0} {
			f := newFixture(t, smallMemTable)
			f.allowLargeNotes()
			f.insertLargeOrder(1, rowcodec.MaxRowBytes-1000)
			require.Zero(t, f.prepareWithBudget(1, budget, f.newAddition(1, map[int]int64{amountColumn: -1})))
			f.alterOrders(change)
			exported, err := f.state.PlanExport(f.partition).ReadPage(f.db, &protocol.ExportRequest{
				Start: f.partition.Start, End: f.partition.End, TableIds: []uint32{20},
				CommittedIds: [][]byte{bytes.Repeat([]byte{1}, TransactionIDLength)},
			}, func() {})
			require.NoError(t, err)
			require.EqualValues(t, -1, f.decodeAmount(exported.Rows), name)
			f.resolveCommitted(1)
			row, values := f.readOrder(1)
			require.Equal(t, expected, values[amountColumn].Int(), name)
			require.LessOrEqual(t, len(row), rowcodec.MaxRowBytes)
		}
	}
}

// A router of cluster version 2 sends increments without a budget.
func TestCommittedIncrementSurvivesSchemaChangeDuringAnUpgrade(t *testing.T) {
	for name, change := range refusingChanges {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, rowcodec.MaxRowBytes-1000)
		require.Zero(t, f.prepareWithBudget(1, nil, f.newAddition(1, map[int]int64{amountColumn: -1})))
		f.alterOrders(change)
		step := &protocol.TransactionStep{
			Action: protocol.TransactionStep_RESOLVE_COMMITTED, Transaction: f.state.prepared[0].Transaction, SkipsNoIncrement: true,
		}
		require.Nil(t, f.write(&protocol.WriteRequest{Key: f.getOrderKey(1), Command: &protocol.WriteRequest_Step{Step: step}}).Failure)
		_, values := f.readOrder(1)
		require.EqualValues(t, -1, values[amountColumn].Int(), name)
	}
}

func TestIncrementsNeverExceedRowLimitTogether(t *testing.T) {
	const amount = 1_000_000_000 // Four bytes longer than zero.
	additions := []map[int]int64{{amountColumn: amount, 5: -amount}, {6: amount, 7: -amount}}
	for _, freeBytes := range []int{8, 12, 16, 300, 600, 2000} {
		f := newFixture(t, smallMemTable)
		f.allowLargeNotes()
		f.insertLargeOrder(1, rowcodec.MaxRowBytes-freeBytes)
		var preparedIDs []byte
		for id, addition := range additions {
			if code := f.prepareWithBudget(byte(id), ampleBudget, f.newAddition(1, addition)); code == 0 {
				preparedIDs = append(preparedIDs, byte(id))
			} else {
				require.Equal(t, protocol.FailureCode_LOCKED, code)
			}
		}
		require.Contains(t, preparedIDs, byte(0))
		require.True(t, freeBytes < 2000 || len(preparedIDs) == 2, "the increments of a row with room block each other")
		for _, id := range slices.Backward(preparedIDs) {
			f.resolveCommitted(id)
		}
		row, values := f.readOrder(1)
		require.LessOrEqual(t, len(row), rowcodec.MaxRowBytes)
		for _, id := range preparedIDs {
			for columnIndex, expected := range additions[id] {
				require.Equal(t, expected, values[columnIndex].Int(), "%d free bytes", freeBytes)
			}
		}
	}
}

// The two prepares of transaction 1 unite in a fragment that is older than its batch, as they do in a merge.
func TestReadWaitsForBatchOfUnitedFragment(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	for id := range int64(2) {
		f.insertLargeOrder(id, 100)
		f.timestamp++
		require.Zero(t, f.prepareWithBudget(1, ampleBudget, f.newAddition(id, map[int]int64{amountColumn: -1})))
	}
	read := &protocol.ReadRequest{Key: f.getOrderKey(1), TableId: 20, TableVersion: 2}
	read.Horizon = f.read(read).Detail.Horizon
	f.timestamp++
	require.Zero(t, f.prepareWithBudget(2, ampleBudget, f.newAddition(1, map[int]int64{amountColumn: -10})))
	f.resolveCommitted(1)
	require.Equal(t, protocol.FailureCode_LOCKED, f.read(read).Failure.GetCode(), "the stored row lacks a committed increment")
}
