package fastpath

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

func newTestSnapshot(t testing.TB, version uint64) *catalog.Snapshot {
	bigint := &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}
	orders := &protocol.Table{
		Id: 1, Version: 1, Database: "shop", Name: "orders", GroupId: hashvector.FirstUserGroupID, Layout: hashvector.NewLayout(2),
		Columns: []*protocol.Column{
			{Id: 1, Name: "seller", Type: bigint},
			{Id: 2, Name: "id", Type: bigint},
			{Id: 3, Name: "status", Type: bigint, DefaultSql: "-1"},
			{Id: 4, Name: "created", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATETIME, Scale: 6}, DefaultSql: "CURRENT_TIMESTAMP(6)"},
			{Id: 5, Name: "current_date", Type: bigint, Nullable: true},
		},
		PrimaryKeyColumnIds: []uint32{1, 2}, PartitionColumnIds: []uint32{1, 2}, NextColumnId: 6,
		Indexes: []*protocol.Index{
			{Id: 2, Name: "by_status", ColumnIds: []uint32{1, 3, 4}, Public: true},
			{Id: 3, Name: "unfinished", ColumnIds: []uint32{1, 4}},
		},
	}
	snapshot, err := catalog.NewSnapshot(&protocol.Catalog{Version: version, Tables: []*protocol.Table{orders}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func newTestAccount() *memorybudget.Account { return memorybudget.New(1 << 30).NewAccount() }

func newTestSource(text string, isPrepared bool) *planSource {
	return &planSource{sqlengine.PreparedStatement{Text: text, Database: "shop"}, isPrepared}
}

// describePlan says how a text statement runs.
func describePlan(statement string, snapshot *catalog.Snapshot) string {
	var shape lexer.Shape
	plan := buildPlan(newTestSource(statement, false), snapshot, newTestAccount())
	if !shape.AppendStatement(statement, false) || plan.operation == nil {
		return "engine"
	} else if !plan.parsed.AcceptsParameters(shape.Values) {
		return "wrong parameter count"
	}
	e := &execution{values: shape.Values}
	e.appendDerivedValues(plan)
	switch operation := plan.operation.(type) {
	case *selectOperation:
		if operation.Key != nil {
			return fmt.Sprintf("get %v filter=%t", operation.columnIndexes, operation.Key.Filter != nil)
		}
		bound, ok := operation.PlanScan(e.values, 20)
		if !ok {
			return "engine"
		}
		return fmt.Sprintf("scan index=%d ranges=%d filter=%t",
			bound.Condition.Index.ID, len(bound.Ranges), bound.Condition.Filter != nil)
	case *updateOperation:
		return fmt.Sprintf("update %d filter=%t", len(operation.Assignments), operation.Key.Filter != nil)
	case *insertOperation:
		return fmt.Sprintf("%v %v", operation.Kind, operation.Rows)
	}
	return "transaction control"
}

const (
	whereKey     = " WHERE seller = 1 AND id = 2"
	selectSeller = "SELECT id FROM orders WHERE seller = 1"
	insertOrder  = "INSERT orders VALUES (1, 2, 3, NOW(), NULL)"
)

var plannedStatements = map[string]string{
	"start transaction": "transaction control",

	"SELECT * FROM orders WHERE 1 = id AND seller = 2":                          "get [0 1 2 3 4] filter=false",
	"SELECT o.id AS x FROM shop.orders o" + whereKey + " AND id = 3 FOR UPDATE": "get [1] filter=true",

	selectSeller + " ORDER BY id DESC LIMIT 20":            "scan index=1 ranges=1 filter=false",
	selectSeller + " AND id < 9 ORDER BY id DESC LIMIT 20": "scan index=1 ranges=1 filter=true",
	selectSeller + " AND status IN (2, 7)":                 "scan index=2 ranges=2 filter=true",

	selectSeller + " AND status = 2 AND (created, id) > ('2024-01-01', 4)":      "scan index=2 ranges=1 filter=true",
	selectSeller + " AND status = 2 AND created BETWEEN '2024-01-01' AND NOW()": "scan index=2 ranges=1 filter=true",

	"UPDATE orders SET status = status + 1, created = NOW(6)" + whereKey:           "update 2 filter=false",
	"UPDATE orders SET status = IF(status > 1, 2, COALESCE(3, status))" + whereKey: "update 1 filter=false",
	"DELETE FROM orders" + whereKey + " AND status IN (1, 2)":                      "update 0 filter=true",

	"INSERT INTO orders (id, seller) VALUES (1, 2), (3, 4)":          "MUTATION_INSERT [[1 0 4 5 6] [3 2 4 5 6]]",
	insertOrder + " ON DUPLICATE KEY UPDATE status = VALUES(status)": "MUTATION_UPSERT [[0 1 2 4 3]]",
}

func TestBuildPlan(t *testing.T) {
	snapshot := newTestSnapshot(t, 1)
	for statement, expected := range plannedStatements {
		if actual := describePlan(statement, snapshot); actual != expected {
			t.Errorf("%s: plan %q, expected %q", statement, actual, expected)
		}
	}
}

func TestBuildPlanLeavesOtherStatementsToTheEngine(t *testing.T) {
	const byKey = " FROM orders WHERE seller = 1 AND id = 2"
	snapshot := newTestSnapshot(t, 1)
	for _, statement := range []string{
		"", "START TRANSACTION READ ONLY", "ROLLBACK TO s", "COMMIT AND CHAIN",
		"SELECT current_date" + byKey, "SELECT DISTINCT id" + byKey, "SELECT COUNT(*)" + byKey, "SELECT missing" + byKey, "SELECT other.id" + byKey,
		"SELECT *" + byKey + " GROUP BY id", "SELECT *" + byKey + " FOR UPDATE NOWAIT",
		"SELECT *" + byKey + " AND " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000),
		"SELECT *" + byKey + " AND id" + strings.Repeat(" + id", 4096), "SELECT id" + strings.Repeat(", orders.*", 1024) + byKey,
		"SELECT * FROM orders", "SELECT * FROM other.orders WHERE seller = 1",
		"SELECT * FROM orders WHERE seller = 1 ORDER BY created", // Its index is not public.
		"SELECT * FROM orders WHERE seller = 1 ORDER BY status, created DESC", "SELECT * FROM orders WHERE seller = 1 ORDER BY 5",
		"SELECT * FROM orders WHERE seller = 1 AND id IN (1, 2)",
		"SELECT * FROM orders WHERE seller = 1 AND id BETWEEN 9 AND 2", // No scan would check the version.
		"SELECT * FROM orders WHERE seller = 1 AND (id = 1 OR id = 2)",
		"SELECT * FROM orders WHERE seller = 1 AND status = 1 + 1",
		"SELECT created AS id FROM orders WHERE seller = 1 ORDER BY id",
		"UPDATE orders SET status = 1 WHERE seller = 1", "UPDATE IGNORE orders SET status = 1 WHERE seller = 1 AND id = 2",
		"UPDATE orders SET status = VALUES(status) WHERE seller = 1 AND id = 2", "DELETE" + byKey + " LIMIT 0",
		"INSERT INTO orders (seller) VALUES (1)", "INSERT INTO orders (seller, id, id) VALUES (1, 2, 3)", "INSERT INTO orders (seller, id) VALUES (1, 2), (3)",
		"INSERT INTO orders (seller, id) VALUES (1, 2, 3)", "INSERT INTO orders (seller, id) VALUES (1, 2 + 3)",
		"SELECT id" + byKey + " HAVING id > 2", "SELECT id" + byKey + " AND status = ROW_COUNT()",
		"SELECT id" + byKey + " AND status IN (SELECT 1)", "SELECT SQL_CALC_FOUND_ROWS id" + byKey,
		"SELECT id" + byKey + " AND id + 1 BETWEEN 1 AND 2e0", "SELECT id FROM (SELECT id" + byKey + ") d WHERE id = 3",
	} {
		if actual := describePlan(statement, snapshot); actual != "engine" {
			t.Errorf("%.100s: plan %q, expected none", statement, actual)
		}
	}
}

func TestCacheIsBoundedAndFollowsTheCatalog(t *testing.T) {
	cache, snapshot := NewCache(nil, nil, nil), newTestSnapshot(t, 1)
	getPlan := func(statement string, snapshot *catalog.Snapshot) *plan {
		source := newTestSource(statement, true)
		return cache.getPlan(append(appendKeyPrefix(nil, source), statement...), source, snapshot, newTestAccount())
	}
	first := getPlan("BEGIN", snapshot)
	if getPlan("BEGIN", snapshot) != first || getPlan("BEGIN", newTestSnapshot(t, 2)) == first {
		t.Error("expected a plan to be reused at its catalog version only")
	}
	for index := range 20_000 {
		getPlan(fmt.Sprintf("SELECT id AS alias%d FROM orders WHERE seller = ?", index), snapshot)
	}
	totalBytes := 0
	for _, plan := range cache.plans {
		totalBytes += plan.EstimatedBytes
	}
	if totalBytes != cache.totalBytes || totalBytes > maxCacheBytes {
		t.Errorf("plans take %d bytes, recorded %d, limit %d", totalBytes, cache.totalBytes, maxCacheBytes)
	}
	bulkInsert := "INSERT INTO orders (seller, id) VALUES (?, ?)" + strings.Repeat(", (?, ?)", 10_000)
	if first := getPlan(bulkInsert, snapshot); first.operation == nil || getPlan(bulkInsert, snapshot) == first {
		t.Error("expected a bulk insert to be planned at each execution")
	}
}

// FuzzBuildPlan checks that a plan expects the values that normalization yields.
func FuzzBuildPlan(f *testing.F) {
	for statement := range plannedStatements {
		f.Add(statement)
	}
	snapshot := newTestSnapshot(f, 1)
	f.Fuzz(func(t *testing.T, statement string) {
		buildPlan(newTestSource(statement, true), snapshot, newTestAccount())
		if describePlan(statement, snapshot) == "wrong parameter count" {
			t.Fatalf("%q: the plan and the shape have different parameter counts", statement)
		}
	})
}
