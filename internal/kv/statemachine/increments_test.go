package statemachine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const amountColumn, noteColumn = 3, 4

// boundedIncrement is "SET amount = amount + delta WHERE amount BETWEEN lower AND upper".
type boundedIncrement struct{ delta, lower, upper int64 }

func (f *fixture) newCommutingUpdate(increment boundedIncrement) *protocol.Mutation {
	m, amount := f.newIncrement(1, 1), expression.NewColumn(amountColumn)
	toNode := func(value int64) *expression.Node { return expression.NewConstant(rowcodec.NewInt(value)) }
	sum := expression.Assignment{
		ColumnIndex: amountColumn, Value: expression.NewCall(expression.Add, amount, toNode(increment.delta)),
	}
	var err error
	m.Assignments, err = expression.CompileAssignments(nil, f.orders, []expression.Assignment{sum}, nil, time.Time{})
	require.NoError(f, err)
	condition := expression.NewCall(expression.Between, amount, toNode(increment.lower), toNode(increment.upper))
	m.Filter, err = expression.CompileFilter(nil, f.orders, condition, nil)
	require.NoError(f, err)
	m.MustChange, m.Increments = true, new(expression.Evaluator).AnalyzeAssignments(f.orders, m.Assignments).Increments
	return m
}

func (f *fixture) sendStep(
	action protocol.TransactionStep_Action, id byte, request *protocol.WriteRequest,
) protocol.FailureCode {
	request.Command = &protocol.WriteRequest_Step{Step: newStep(action, id, f.partition.Start)}
	return f.write(request).Failure.GetCode()
}

func (f *fixture) decodeAmount(packedRows []byte) int64 {
	row, _, err := protocol.ReadPackedRow(packedRows)
	require.NoError(f, err)
	amount, err := f.orders.DecodeColumn(row.Value, amountColumn)
	require.NoError(f, err)
	return amount.Int()
}

// incrementModel is the state of one row: its committed amount and the prepared increments by transaction id.
type incrementModel struct {
	amount   int64
	prepared map[byte]boundedIncrement
}

// requireAnyOrderSucceeds checks each prepared increment against the extreme subsets of the others.
func (m *incrementModel) requireAnyOrderSucceeds(t *testing.T) {
	t.Helper()
	for id, increment := range m.prepared {
		lowest, highest := m.amount, m.amount
		for otherID, other := range m.prepared {
			if otherID != id {
				lowest, highest = lowest+min(other.delta, 0), highest+max(other.delta, 0)
			}
		}
		require.True(t, increment.lower <= lowest && highest <= increment.upper, "%+v in %+v", increment, m)
	}
}

func (m *incrementModel) runRandomStep(f *fixture, random *rand.Rand, id byte) {
	if ids := slices.Sorted(maps.Keys(m.prepared)); len(ids) > 0 && random.IntN(3) == 0 {
		id, action := ids[random.IntN(len(ids))], protocol.TransactionStep_RESOLVE_ABORTED
		if random.IntN(3) > 0 {
			m.amount, action = m.amount+m.prepared[id].delta, protocol.TransactionStep_RESOLVE_COMMITTED
		}
		delete(m.prepared, id)
		require.Zero(f, f.sendStep(action, id, &protocol.WriteRequest{}))
		return
	}
	increment := boundedIncrement{[]int64{-3, -1, 1, 3}[random.IntN(4)], -random.Int64N(16), random.Int64N(16)}
	request := newRequest(f.newCommutingUpdate(increment))
	expected := []protocol.FailureCode{0, protocol.FailureCode_LOCKED}
	if len(m.prepared) == 0 {
		if expected = expected[:1]; m.amount < increment.lower || m.amount > increment.upper {
			expected[0] = protocol.FailureCode_CONFLICT
		}
	}
	var code protocol.FailureCode
	if random.IntN(4) == 0 {
		if code = f.write(request).Failure.GetCode(); code == 0 {
			m.amount += increment.delta
		}
	} else if code = f.sendStep(protocol.TransactionStep_PREPARE, id, request); code == 0 {
		m.prepared[id] = increment
	}
	require.Contains(f, expected, code)
}

// requireExportedAmount declares a random subset of the prepared transactions committed.
func (m *incrementModel) requireExportedAmount(f *fixture, random *rand.Rand) {
	request := &protocol.ExportRequest{Start: f.partition.Start, End: f.partition.End, TableIds: []uint32{20}}
	expected := m.amount
	for _, fragment := range f.state.prepared {
		if id := fragment.Transaction.Id; random.IntN(2) == 0 {
			expected, request.CommittedIds = expected+m.prepared[id[0]].delta, append(request.CommittedIds, id)
		}
	}
	response, err := f.state.PlanExport(f.partition).ReadPage(f.db, request, func() {})
	require.NoError(f, err)
	require.Equal(f, expected, f.decodeAmount(response.Rows))
}

func TestPreparedIncrementsMatchModel(t *testing.T) {
	maxBatchSize := 0
	for seed := range uint64(30) {
		f, random := newFixture(t, smallMemTable), rand.New(rand.NewPCG(seed, 0))
		model, row := &incrementModel{prepared: map[byte]boundedIncrement{}}, newInsert(f.orders, 1, 1, 0)
		f.write(newRequest(row))
		// A read may return only the amount at an instant of its duration without prepared increments.
		read, validAmounts := &protocol.ReadRequest{Key: row.Key, TableId: 20, TableVersion: 1}, []int64(nil)
		for id := range byte(250) {
			f.timestamp++
			model.runRandomStep(f, random, id)
			model.requireAnyOrderSucceeds(t)
			model.requireExportedAmount(f, random)
			if maxBatchSize = max(maxBatchSize, len(model.prepared)); read.Horizon == nil {
				validAmounts = nil
			}
			if len(model.prepared) == 0 {
				validAmounts = append(validAmounts, model.amount)
			}
			if random.IntN(3) > 0 {
				var err error
				f.state, err = Load(f.db, f.partition)
				require.NoError(t, err)
			} else if response := f.read(read); response.Failure != nil {
				require.Empty(t, validAmounts, "seed %d: a read waits for a batch that began after it", seed)
				read.Horizon = response.Detail.Horizon
			} else {
				require.Contains(t, validAmounts, f.decodeAmount(response.Rows), "seed %d", seed)
				read.Horizon = nil
			}
		}
	}
	require.Greater(t, maxBatchSize, 5)
}

func TestPreparedIncrementsConflictOnlyWithReadsOfTheirColumns(t *testing.T) {
	f := newFixture(t, smallMemTable)
	row := newInsert(f.orders, 1, 1, 0)
	f.write(newRequest(row))
	prepareAfterRead := func(id byte, columns rowcodec.ColumnSet) protocol.FailureCode {
		check := &protocol.RowCheck{
			TableId: 20, TableVersion: 1, Key: row.Key, Digest: &protocol.Digest{}, UnusedColumns: uint64(^columns),
		}
		check.Digest.AddRow(row.Key, f.orders.ProjectRow(row.Row, columns))
		request := newRequest(f.newCommutingUpdate(boundedIncrement{1, 0, 100}))
		request.RowChecks, request.Mutations[0].ReadColumns = []*protocol.RowCheck{check}, uint64(columns)
		return f.sendStep(protocol.TransactionStep_PREPARE, id, request)
	}
	require.Zero(t, prepareAfterRead(1, 1<<amountColumn))
	require.Equal(t, protocol.FailureCode_LOCKED, prepareAfterRead(2, 1<<noteColumn))
	f.sendStep(protocol.TransactionStep_RESOLVE_ABORTED, 1, &protocol.WriteRequest{})
	require.Zero(t, prepareAfterRead(3, 1<<noteColumn))
	require.Zero(t, prepareAfterRead(4, 1<<noteColumn))
	require.Equal(t, protocol.FailureCode_LOCKED, prepareAfterRead(5, 1<<amountColumn))
	require.Equal(t, protocol.FailureCode_LOCKED, f.write(newRequest(f.newIncrement(1, 1))).Failure.GetCode())
}

func TestPreparedIncrementsShareOnlyEqualConstants(t *testing.T) {
	f := newFixture(t, smallMemTable)
	row := newInsert(f.orders, 1, 1, 0)
	f.write(newRequest(row))
	for id, text := range []string{"early", "early", "late"} {
		m, constant := f.newCommutingUpdate(boundedIncrement{1, 0, 100}), expression.NewConstant(rowcodec.NewString(text))
		var err error
		m.Assignments, err = expression.CompileAssignments(m.Assignments, f.orders,
			[]expression.Assignment{{ColumnIndex: noteColumn, Value: constant}}, nil, time.Time{})
		require.NoError(t, err)
		m.Increments = new(expression.Evaluator).AnalyzeAssignments(f.orders, m.Assignments).Increments
		code := f.sendStep(protocol.TransactionStep_PREPARE, byte(id), newRequest(m))
		require.Equal(t, text == "late", code == protocol.FailureCode_LOCKED, "code %v", code)
	}
	// The resolutions meet a schema with other column indexes.
	table := f.orders.Table.CloneVT()
	table.Version++
	slices.Reverse(table.Columns)
	require.Nil(t, f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: table}}).Failure)
	for id := range byte(2) {
		f.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, id, &protocol.WriteRequest{})
	}
	rows := f.read(&protocol.ReadRequest{Key: row.Key, TableId: 20, TableVersion: 2}).Rows
	require.EqualValues(t, 2, f.decodeAmount(rows))
	require.Contains(t, string(rows), "early")
}

func TestRangeLockOfQueryEndsBatch(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.write(newRequest(newInsert(f.orders, 1, 1, 0)))
	update := f.newCommutingUpdate(boundedIncrement{1, 0, 100})
	scan := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	f.prepare(1, update)
	step := newStep(protocol.TransactionStep_PREPARE, 2, update.Key)
	step.OnlyLocksRanges = true
	require.Nil(t, f.write(&protocol.WriteRequest{
		RangeChecks: []*protocol.RangeCheck{{Selection: scan.Scan.Selection}},
		Command:     &protocol.WriteRequest_Step{Step: step},
	}).Failure)
	require.Equal(t, protocol.FailureCode_LOCKED, f.sendStep(protocol.TransactionStep_PREPARE, 3, newRequest(update)))
	require.Equal(t, protocol.FailureCode_LOCKED, f.read(scan).Failure.GetCode())
	f.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, &protocol.WriteRequest{})
	require.EqualValues(t, 1, f.decodeAmount(f.read(scan).Rows))
}
