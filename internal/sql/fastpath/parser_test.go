package fastpath

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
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

func describePlan(plan *plan) string {
	describePath := func(path *accessPath) string {
		return fmt.Sprintf("index=%d equal=%v bounds=%t,%t filter=%t", path.index.ID, path.equalValueIndexes, path.lower != nil, path.upper != nil, path.filter != nil)
	}
	switch operation := plan.operation.(type) {
	case *selectOperation:
		return fmt.Sprintf("select %v %s", operation.columnIndexes, describePath(operation.path))
	case *updateOperation:
		return fmt.Sprintf("update %d %s", len(operation.assignments), describePath(operation.path))
	case *insertOperation:
		return fmt.Sprintf("%v %v", operation.kind, operation.rows)
	case transactionControl:
		return "transaction control"
	default:
		return "engine"
	}
}

var plannedStatements = map[string]string{
	"start transaction": "transaction control",
	"SELECT * FROM orders WHERE id = 1 AND seller = 2":                                                                 "select [0 1 2 3 4] index=1 equal=[1 0] bounds=false,false filter=false",
	"SELECT o.id AS x FROM shop.orders o WHERE seller = 1 AND id = 2 AND id = 3 FOR UPDATE":                            "select [1] index=1 equal=[0 1] bounds=false,false filter=true",
	"SELECT id FROM orders WHERE seller = 1 AND id < 9 ORDER BY id DESC LIMIT 20":                                      "select [1] index=1 equal=[0] bounds=false,true filter=true",
	"SELECT id FROM orders WHERE seller = 1 AND status = 2 AND (created, id) > ('2024-01-01', 4) ORDER BY created, id": "select [1] index=2 equal=[0 1] bounds=true,false filter=true",
	"UPDATE orders SET status = status + 1, created = NOW(6) WHERE seller = 1 AND id = 2 AND status IN (1, 2)":         "update 2 index=1 equal=[2 3] bounds=false,false filter=true",
	"DELETE FROM orders WHERE (seller = 1 AND id = 2)":                                                                 "update 0 index=1 equal=[0 1] bounds=false,false filter=false",
	"INSERT INTO orders (id, seller) VALUES (1, 2), (3, 4)":                                                            "MUTATION_INSERT [[1 0 4 6 7] [3 2 4 6 7]]",
	"INSERT orders VALUES (1, 2, 3, NOW(), NULL) ON DUPLICATE KEY UPDATE status = VALUES(status)":                      "MUTATION_UPSERT [[0 1 2 5 3]]",

	"SELECT id FROM orders WHERE seller = 1 AND status = 2 AND (created < 3 OR created = 3 AND id < 4)": "select [1] " +
		"index=2 equal=[0 1] bounds=false,true filter=true",
}

func TestBuildPlan(t *testing.T) {
	snapshot := newTestSnapshot(t, 1)
	for statement, expected := range plannedStatements {
		if actual := describePlan(buildPlan([]byte(statement), tokenLiteral, "shop", snapshot)); actual != expected {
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
		"SELECT *" + byKey + " OR id = 3", "SELECT *" + byKey + " = 3", "SELECT *" + byKey + " GROUP BY id", "SELECT *" + byKey + " FOR UPDATE NOWAIT",
		"SELECT *" + byKey + " AND " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000),
		"SELECT *" + byKey + " AND id" + strings.Repeat(" + id", maxNodeCount), "SELECT id" + strings.Repeat(", orders.*", maxNodeCount/4) + byKey,
		"SELECT * FROM orders", "SELECT * FROM orders WHERE id = 1", "SELECT * FROM other.orders WHERE seller = 1",
		"SELECT * FROM orders WHERE seller = 1 ORDER BY created", // Its index is not public.
		"SELECT * FROM orders WHERE seller = 1 ORDER BY status, created DESC", "SELECT * FROM orders WHERE seller = 1 ORDER BY 1",
		"SELECT * FROM orders WHERE seller = 1 AND id IN (1, 2)", "SELECT * FROM orders WHERE seller = 1 AND 2 = id",
		"SELECT * FROM orders WHERE seller = 1 AND (id = 1 OR id = 2)",
		"SELECT * FROM orders WHERE seller = 1 AND status = 1 + 1",
		"SELECT status AS id FROM orders WHERE seller = 1 ORDER BY id",
		"UPDATE orders SET status = 1 WHERE seller = 1", "UPDATE IGNORE orders SET status = 1 WHERE seller = 1 AND id = 2",
		"UPDATE orders SET status = VALUES(status) WHERE seller = 1 AND id = 2", "DELETE" + byKey + " LIMIT 0",
		"INSERT INTO orders (seller) VALUES (1)", "INSERT INTO orders (seller, id, id) VALUES (1, 2, 3)", "INSERT INTO orders (seller, id) VALUES (1, 2), (3)",
		"INSERT INTO orders (seller, id) VALUES (1, 2, 3)", "INSERT INTO orders (seller, id) VALUES (1, 2 + 3)",
		"INSERT IGNORE INTO orders (seller, id) VALUES (1, 2) ON DUPLICATE KEY UPDATE status = 1",
	} {
		if actual := describePlan(buildPlan([]byte(statement), tokenLiteral, "shop", snapshot)); actual != "engine" {
			t.Errorf("%.100s: plan %q, expected none", statement, actual)
		}
	}
}

func TestCacheIsBoundedAndFollowsTheCatalog(t *testing.T) {
	cache, snapshot := NewCache(nil, nil, nil), newTestSnapshot(t, 1)
	getPlan := func(statement string, snapshot *catalog.Snapshot) *plan {
		return cache.getPlan(append(appendKeyPrefix(nil, tokenPlaceholder, "shop"), statement...), []byte(statement), "shop", snapshot)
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
		totalBytes += plan.estimatedBytes
	}
	if totalBytes != cache.totalBytes || totalBytes > maxCacheBytes {
		t.Errorf("plans take %d bytes, recorded %d, limit %d", totalBytes, cache.totalBytes, maxCacheBytes)
	}
	bulkInsert := "INSERT INTO orders (seller, id) VALUES (?, ?)" + strings.Repeat(", (?, ?)", 5000)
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
		buildPlan([]byte(statement), tokenPlaceholder, "shop", snapshot)
		_, values, isSupported := new(lexer).normalizeStatement([]byte(statement), nil, nil)
		plan := buildPlan([]byte(statement), tokenLiteral, "shop", snapshot)
		if plan.operation != nil && (!isSupported || plan.parameterCount != len(values)) {
			t.Fatalf("%q: plan has %d parameters, normalization has %d and support %t", statement, plan.parameterCount, len(values), isSupported)
		}
	})
}
