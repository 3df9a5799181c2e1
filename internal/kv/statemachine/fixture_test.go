package statemachine

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// Package kvclient tests the SQL semantics and the transactions of this package against a model.

const startTime = int64(1000 * time.Hour)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// fixture is one partition that holds a table group with orders (table 20) and their items (table 21).
type fixture struct {
	testing.TB
	db            *pebble.DB
	applier       *Applier
	state         *State
	partition     *protocol.Descriptor
	orders, items *rowcodec.Schema
	timestamp     int64
}

// newSchema returns a table (seller, id, line, amount, note).
func newSchema(t testing.TB, tableID uint32, indexes ...*protocol.Index) *rowcodec.Schema {
	table := &protocol.Table{
		Id: tableID, Version: 1, GroupId: 16, Layout: hashvector.NewLayout(2),
		PrimaryKeyColumnIds: []uint32{1, 2, 3}, PartitionColumnIds: []uint32{1, 2}, Indexes: indexes,
	}
	for index, name := range []string{"seller", "id", "line", "amount", "note"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	table.Columns[4].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: 200}
	schema, err := rowcodec.NewSchema(table)
	require.NoError(t, err)
	return schema
}

func newFixture(t testing.TB, memTableBytes uint64, indexes ...*protocol.Index) *fixture {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memTableBytes, CacheSize: int64(8 * memTableBytes), Logger: quietLogger{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	start, end := hashvector.GetGroupSpan(16)
	f := &fixture{
		TB: t, db: db, applier: NewApplier(storage.NewDatabase(db)), state: newState(2), orders: newSchema(t, 20, indexes...), items: newSchema(t, 21), timestamp: startTime,
		partition: &protocol.Descriptor{PartitionId: 2, Generation: 1, Start: start, End: end, Layout: hashvector.NewLayout(2)},
	}
	f.state.rows.layout = f.partition.Layout
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: f.orders.Table}})
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: f.items.Table}})
	return f
}

func (f *fixture) write(request *protocol.WriteRequest) *protocol.WriteResponse {
	response, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, request)
	require.NoError(f, err)
	require.NoError(f, f.applier.Commit())
	return response
}

func (f *fixture) read(request *protocol.ReadRequest) *protocol.ReadResponse {
	plan, response := f.state.PlanRead(f.partition, request)
	if response != nil {
		return response
	}
	iterator, err := plan.NewIterator(storage.NewDatabase(f.db))
	if err == nil {
		defer iterator.Close()
		response, err = plan.Execute(iterator)
	}
	if err != nil {
		f.Fatal(err)
	}
	return response
}

var note = rowcodec.NewBytes(bytes.Repeat([]byte("note"), 16))

func newInsert(schema *rowcodec.Schema, seller, id, line int64) *protocol.Mutation {
	values := []rowcodec.Value{rowcodec.NewInt(seller), rowcodec.NewInt(id), rowcodec.NewInt(line), rowcodec.NewInt(0), note}
	row, _ := schema.AppendRow(nil, values)
	return &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_INSERT, TableId: schema.Table.Id, TableVersion: 1, Key: schema.AppendKey(nil, values), Row: row}
}

func (f *fixture) newIncrement(seller, id int64) *protocol.Mutation {
	m := newInsert(f.orders, seller, id, 0)
	sum := expression.NewCall(expression.Add, expression.NewColumn(3), expression.NewConstant(rowcodec.NewInt(1)))
	assignments, err := expression.CompileAssignments(nil, f.orders, []expression.Assignment{{ColumnIndex: 3, Value: sum}}, nil, time.Time{})
	require.NoError(f, err)
	m.Kind, m.Row, m.Assignments = protocol.MutationKind_MUTATION_UPDATE, nil, assignments
	return m
}

func newRequest(mutations ...*protocol.Mutation) *protocol.WriteRequest {
	return &protocol.WriteRequest{Key: mutations[0].Key, Mutations: mutations}
}

func newStep(action protocol.TransactionStep_Action, id byte, primaryKey []byte) *protocol.TransactionStep {
	transaction := &protocol.TransactionRef{Id: bytes.Repeat([]byte{id}, TransactionIDLength), PrimaryKey: primaryKey, StartedAt: startTime}
	return &protocol.TransactionStep{Action: action, Transaction: transaction}
}

func (f *fixture) prepare(id byte, m *protocol.Mutation) {
	request := newRequest(m)
	request.Command = &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_PREPARE, id, m.Key)}
	require.Nil(f, f.write(request).Failure)
}

func (f *fixture) newSellerScan(seller int64, order protocol.ScanOrder, rowLimit uint32) *protocol.ReadRequest {
	keys := f.orders.NewRange(f.orders.Primary, []rowcodec.Value{rowcodec.NewInt(seller)}, rowcodec.Bound{}, rowcodec.Bound{})
	selection := &protocol.Selection{
		TableId: 20, TableVersion: 1, Start: keys.Prefix, End: hashvector.GetPrefixEnd(keys.Prefix),
		Lower: keys.Lower, Upper: keys.Upper, VectorLength: uint32(hashvector.GetVectorLength(f.partition.Layout)),
	}
	return &protocol.ReadRequest{Key: keys.Prefix, Scan: &protocol.ScanRequest{Selection: selection, Order: order, RowLimit: rowLimit}}
}
