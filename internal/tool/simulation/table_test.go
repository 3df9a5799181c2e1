package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// All tables are in one group and have the same columns:
//
//	(seller, id, line, value, padding), PRIMARY KEY (seller, id, line), PARTITION BY KEY (seller, id)
const (
	databaseName = "shop"
	groupName    = "sellers"
	valueColumn  = 3
	sellerCount  = 12
	// hotSeller receives about half of the rows.
	hotSeller = 1
	// absent is the value of a row that does not exist. Stored values differ from it.
	absent int64 = -1 << 62
)

var tableNames = []string{
	"registers", "counters", "orders", "items", "accounts", "ledger", "shifts", "seats", "products", "purchases", "stamps", "owners",
}

type rowID struct {
	table            string
	seller, id, line int64
}

func drawSeller() int64 { return chooseOne(hotSeller, 1+rand.Int64N(sellerCount)) }

func (c *cluster) createTables() {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	requests := []*protocol.ChangeSchemaRequest{
		{Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: databaseName}}},
		{Operation: &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: &protocol.TableGroup{Name: groupName}}},
	}
	for index, name := range tableNames {
		create := &protocol.CreateTable{Table: newTable(name), GroupName: groupName}
		if index == 0 {
			create.PartitionCount = c.options.partitionCount
		}
		requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}})
	}
	for _, request := range requests {
		requireSuccess("create the tables", c.control.ChangeSchema(ctx, request))
	}
}

func newTable(name string) *protocol.Table {
	table := &protocol.Table{Database: databaseName, Name: name, PrimaryKeyColumnIds: []uint32{1, 2, 3}, PartitionColumnIds: []uint32{1, 2}, NextColumnId: 6}
	for index, columnName := range []string{"seller", "id", "line", "value"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: columnName, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	table.Columns = append(table.Columns, &protocol.Column{Id: 5, Name: "padding", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: 255}})
	return table
}

// router is the routing code of one router process, with helpers for the tables.
type router struct {
	*instance
	client  *txn.Client
	watcher *controlclient.Watcher
}

func (r *router) getSchema(table string) *rowcodec.Schema {
	return r.watcher.Get().GetTable(databaseName, table)
}

func (id rowID) buildRow(value int64) []rowcodec.Value {
	return []rowcodec.Value{rowcodec.NewInt(id.seller), rowcodec.NewInt(id.id), rowcodec.NewInt(id.line), rowcodec.NewInt(value), rowcodec.NewBytes(make([]byte, value&127))}
}

func (r *router) encodeKey(id rowID) []byte {
	return r.getSchema(id.table).AppendKey(nil, id.buildRow(0))
}

// newMutation stores value, or adds it in an Update and in an Upsert of an existing row.
func (r *router) newMutation(kind protocol.MutationKind, id rowID, value int64) kvclient.Mutation {
	m := kvclient.Mutation{Kind: kind, Schema: r.getSchema(id.table), Key: r.encodeKey(id)}
	var err error
	if kind != kvclient.Update && kind != kvclient.Delete {
		m.Row, err = m.Schema.AppendRow(nil, id.buildRow(value))
		requireSuccess("encode a row", err)
	}
	if kind == kvclient.Update || kind == kvclient.Upsert {
		sum := expression.NewCall(expression.Add, expression.NewColumn(valueColumn), expression.NewConstant(rowcodec.NewInt(value)))
		m.Assignments, err = expression.CompileAssignments(nil, m.Schema, []expression.Assignment{{ColumnIndex: valueColumn, Value: sum}}, nil, time.Now())
		requireSuccess("compile an assignment", err)
	}
	return m
}

func (r *router) decodeRow(table string, encoded []byte) (rowID, int64) {
	row, err := r.getSchema(table).DecodeRow(nil, encoded)
	requireSuccess("decode a row", err)
	return rowID{table, row[0].Int(), row[1].Int(), row[2].Int()}, row[valueColumn].Int()
}

func (r *router) readValue(executor txn.Executor, id rowID) (int64, error) {
	encoded, err := getByAnyPath(executor, r.getSchema(id.table), r.encodeKey(id))
	if err != nil || encoded == nil {
		return absent, err
	}
	actualID, value := r.decodeRow(id.table, encoded)
	if actualID != id {
		failf("read of %v returned row %v", id, actualID)
	}
	return value, nil
}

// scanRows returns the values of the rows whose leading index columns equal prefix.
func (r *router) scanRows(executor txn.Executor, schema *rowcodec.Schema, index *rowcodec.Index, prefix ...int64) (map[rowID]int64, error) {
	var equalValues []rowcodec.Value
	for _, value := range prefix {
		equalValues = append(equalValues, rowcodec.NewInt(value))
	}
	tableScan := scan.Scan{Schema: schema, Range: schema.NewRange(index, equalValues, rowcodec.Bound{}, rowcodec.Bound{})}
	if len(prefix) > 0 {
		tableScan.Order = chooseOne(scan.Unordered, scan.Ascending, scan.Descending)
	}
	return r.runScan(executor, tableScan)
}

// listNewestRows returns a seller's last few rows. It has every row whose id is at least minID.
func (r *router) listNewestRows(table string, seller int64) (rows map[rowID]int64, minID int64, err error) {
	schema, limit := r.getSchema(table), chooseOne(3, 8)
	keys := schema.NewRange(schema.Primary, []rowcodec.Value{rowcodec.NewInt(seller)}, rowcodec.Bound{}, rowcodec.Bound{})
	rows, err = r.runScan(r.client, scan.Scan{Schema: schema, Range: keys, Order: scan.Descending, Limit: limit})
	if len(rows) == limit {
		minID = slices.MinFunc(slices.Collect(maps.Keys(rows)), func(a, b rowID) int { return cmp.Compare(a.id, b.id) }).id
	}
	return rows, minID, err
}

// queryExecutor reads under the context of one attempt of kvclient.Client.RunQuery.
type queryExecutor struct {
	txn.Executor
	ctx context.Context
}

// Get uses GetMany, because a query does not record Client.Get.
func (q queryExecutor) Get(_ context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	rows, err := q.GetMany(q.ctx, schema, [][]byte{key})
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

func (q queryExecutor) Scan(_ context.Context, scan scan.Scan) *scan.Scanner {
	return q.Executor.Scan(q.ctx, scan)
}

func (r *router) runScan(executor txn.Executor, scan scan.Scan) (map[rowID]int64, error) {
	schema := scan.Schema
	scanner := executor.Scan(context.Background(), scan)
	defer scanner.Close()
	rows := map[rowID]int64{}
	for row, isValid := scanner.Next(); isValid; row, isValid = scanner.Next() {
		id, value := r.decodeRow(schema.Table.Name, row.Value)
		if _, isDuplicate := rows[id]; isDuplicate {
			failf("scan of %s returned row %v twice", schema.Table.Name, id)
		}
		rows[id] = value
	}
	return rows, scanner.Err()
}

func (r *router) scanTable(executor txn.Executor, table string, prefix ...int64) (map[rowID]int64, error) {
	schema := r.getSchema(table)
	return r.scanRows(executor, schema, schema.Primary, prefix...)
}

// scanAll repeats a full scan until it succeeds.
func (r *router) scanAll(table string) (rows map[rowID]int64) {
	waitUntil("scan "+table, recoveryTimeout, func() (err error) {
		rows, err = r.scanTable(r.client, table)
		r.classify(err)
		return err
	})
	return rows
}

// outcome is what a client knows about its request.
type outcome string

const (
	unknown      outcome = "unknown"
	acknowledged outcome = "acknowledged"
	refused      outcome = "refused"
)

// classify applies the error contract. The workloads cause no SQL error, so a
// duplicate key, for example, means that a retry was applied twice.
func (r *router) classify(err error) outcome {
	result := refused
	switch {
	case err == nil:
		result = acknowledged
	case sqlerror.HasCode(err, sqlerror.OutcomeUnknown):
		result = unknown
	case errors.Is(err, kvclient.ErrStaleSchema):
		ctx, cancel := newCallContext()
		defer cancel()
		_, _ = r.watcher.Refresh(ctx) // The next refusal repeats it.
	case !sqlerror.HasCode(err, sqlerror.Retryable) && !sqlerror.HasCode(err, sqlerror.DiskFull) && r.stopped.Err() == nil:
		failf("%s received an unexpected error: %v", r.name, err)
	}
	if err != nil {
		r.cluster.workloads.lastError = fmt.Errorf("%s: %w", r.name, err)
	}
	r.cluster.counts[string(result)]++
	return result
}
