package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const testGroupID = 16

// Column indexes of the test tables, which are partitioned by (seller, id).
const (
	columnSeller = iota
	columnID
	columnLine
	columnCode
	columnAmount
)

// order is a row with the primary key (seller, id, line).
type order [5]int64

func (o order) getPrimaryKey() [3]int64 { return [3]int64(o[:3]) }

func newAmountIndex(id uint32) *protocol.Index {
	return &protocol.Index{Id: id, Name: "by_amount", ColumnIds: []uint32{1, 5}, Public: true}
}

func newCodeIndex(id uint32) *protocol.Index {
	return &protocol.Index{Id: id, Name: "by_code", ColumnIds: []uint32{1, 2, 4}, Unique: true, Public: true}
}

// testTable builds the keys, rows and mutations of one version of a table.
type testTable struct{ *rowcodec.Schema }

func newTestTable(id uint32, version uint64, indexes ...*protocol.Index) testTable {
	table := &protocol.Table{
		Id: id, Version: version, Name: fmt.Sprint("t", id), GroupId: testGroupID, Layout: hashvector.NewLayout(2),
		PrimaryKeyColumnIds: []uint32{1, 2, 3}, PartitionColumnIds: []uint32{1, 2}, Indexes: indexes,
	}
	for index, name := range []string{"seller", "id", "line", "code", "amount"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	return testTable{must(rowcodec.NewSchema(table))}
}

func toValues(numbers ...int64) (values []rowcodec.Value) {
	for _, number := range numbers {
		values = append(values, rowcodec.NewInt(number))
	}
	return values
}

var plainTable = newTestTable(20, 1)

func getSellerPrefix(seller int64) []byte { return plainTable.AppendHashPrefix(nil, toValues(seller)) }

func (t testTable) getKey(o order) []byte { return t.AppendKey(nil, toValues(o[:]...)) }

func (t testTable) decodeOrder(row []byte) (o order) {
	for index, value := range must(t.DecodeRow(nil, row)) {
		o[index] = value.Int()
	}
	return o
}

// newMutation returns a mutation of o. An update or an upsert adds o's amount.
func (t testTable) newMutation(kind protocol.MutationKind, o order) kvclient.Mutation {
	m := kvclient.Mutation{Kind: kind, Schema: t.Schema, Key: t.getKey(o)}
	if kind != kvclient.Update && kind != kvclient.Delete {
		m.Row = must(t.AppendRow(nil, toValues(o[:]...)))
	}
	if kind == kvclient.Update || kind == kvclient.Upsert {
		sum := expression.NewCall(expression.Add, expression.NewColumn(columnAmount), expression.NewConstant(rowcodec.NewInt(o[columnAmount])))
		m.Assignments = must(expression.CompileAssignments(nil, t.Schema, []expression.Assignment{{ColumnIndex: columnAmount, Value: sum}}, nil, time.Time{}))
	}
	return m
}

// newFilter returns "column >= minimum".
func (t testTable) newFilter(column int, minimum int64) []byte {
	condition := expression.NewCall(expression.GreaterOrEqual, expression.NewColumn(column), expression.NewConstant(rowcodec.NewInt(minimum)))
	return must(expression.CompileFilter(nil, t.Schema, condition, nil))
}

func (t testTable) newScan(index *rowcodec.Index, equalValues ...int64) scan.Scan {
	return scan.Scan{Schema: t.Schema, Range: t.NewRange(index, toValues(equalValues...), rowcodec.Bound{}, rowcodec.Bound{})}
}

func (t testTable) collectOrders(scanner *scan.Scanner) (orders []order, err error) {
	defer scanner.Close()
	for row, ok := scanner.Next(); ok; row, ok = scanner.Next() {
		orders = append(orders, t.decodeOrder(row.Value))
	}
	return orders, scanner.Err()
}

func (t testTable) insertOrders(tb testing.TB, client *Client, count int, newOrder func(index int64) order) {
	tb.Helper()
	var mutations []kvclient.Mutation
	for index := range int64(count) {
		mutations = append(mutations, t.newMutation(kvclient.Insert, newOrder(index)))
	}
	if _, err := client.Mutate(tb.Context(), mutations...); err != nil {
		tb.Fatal(err)
	}
}

func (t testTable) expectAmount(tb testing.TB, executor Executor, expected order) {
	tb.Helper()
	row, err := executor.Get(tb.Context(), t.Schema, t.getKey(expected))
	if err != nil || row == nil || t.decodeOrder(row) != expected {
		tb.Fatalf("Get returned %x, %v; expected %v", row, err, expected)
	}
}

func expectCode(t testing.TB, err error, code sqlerror.Code) {
	t.Helper()
	if !sqlerror.HasCode(err, code) {
		t.Fatalf("error is %v, expected code %d", err, code)
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func setClusterVersion(client *Client, version clusterversion.Version) {
	client.UpdateClusterVersion(&catalog.Snapshot{Catalog: &protocol.Catalog{ClusterVersion: uint32(version)}})
}
