package catalog

import (
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func newOrdersTable() *protocol.Table {
	return &protocol.Table{
		Id: 7, GroupId: 16, Database: "Shop", Name: "Orders",
		Columns: []*protocol.Column{
			{Id: 1, Name: "seller_id", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}},
			{Id: 2, Name: "order_id", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 20}},
			{Id: 3, Name: "status", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_ENUM, EnumValues: []string{"new"}}, Nullable: true},
		},
		PrimaryKeyColumnIds: []uint32{1, 2},
		PartitionColumnIds:  []uint32{1, 2},
		Indexes:             []*protocol.Index{{Name: "by_status", ColumnIds: []uint32{1, 3}}},
	}
}

func TestValidateTable(t *testing.T) {
	if err := ValidateTable(newOrdersTable()); err != nil {
		t.Fatal(err)
	}
	for code, modify := range map[sqlerror.Code]func(*protocol.Table){
		sqlerror.IdentifierTooLong:        func(table *protocol.Table) { table.Name = strings.Repeat("a", 65) },
		sqlerror.WrongColumnName:          func(table *protocol.Table) { table.Columns[0].Name = "" },
		sqlerror.DuplicateColumn:          func(table *protocol.Table) { table.Columns[2].Name = "SELLER_ID" },
		sqlerror.PrimaryKeyRequired:       func(table *protocol.Table) { table.PrimaryKeyColumnIds = nil },
		sqlerror.NullablePrimaryKey:       func(table *protocol.Table) { table.Columns[0].Nullable = true },
		sqlerror.KeyLacksPartitionColumn:  func(table *protocol.Table) { table.Indexes[0].Unique = true },
		sqlerror.DuplicateIndexName:       func(table *protocol.Table) { table.Indexes[0].Name = "primary" },
		sqlerror.UnknownKeyColumn:         func(table *protocol.Table) { table.Indexes[0].ColumnIds[0] = 9 },
		sqlerror.DuplicatePartitionColumn: func(table *protocol.Table) { table.PartitionColumnIds[1] = 1 },
		sqlerror.TooManyPartitionColumns:  func(table *protocol.Table) { table.PartitionColumnIds = make([]uint32, 6) },
		sqlerror.KeyTooLong:               func(table *protocol.Table) { table.Columns[1].Type.Length = 769 },
		sqlerror.ColumnLengthTooBig:       func(table *protocol.Table) { table.Columns[1].Type.Length = 16384 },
		sqlerror.BlobInKey:                func(table *protocol.Table) { table.Columns[1].Type.Kind = protocol.TypeKind_TYPE_TEXT },
		sqlerror.UnknownCollation:         func(table *protocol.Table) { table.Columns[1].Type.Collation = "utf8mb4_turkish_ci" },
		sqlerror.NotSupported:             func(table *protocol.Table) { table.Columns[2].Type = nil },
		sqlerror.WrongColumnSpecifier:     func(table *protocol.Table) { table.Columns[1].AutoIncrement = true },
		sqlerror.InvalidOnUpdate:          func(table *protocol.Table) { table.Columns[2].OnUpdateSql = "NOW()" },
		sqlerror.DuplicateEnumValue:       func(table *protocol.Table) { table.Columns[2].Type.EnumValues = []string{"new", "NEW"} },
	} {
		table := newOrdersTable()
		modify(table)
		if err := ValidateTable(table); !sqlerror.HasCode(err, code) {
			t.Errorf("got %v, expected error %d", err, code)
		}
	}
}

func TestValidateGroupMember(t *testing.T) {
	group := &protocol.TableGroup{Name: "tg", PartitionColumnTypes: GetPartitionColumnTypes(newOrdersTable())}
	table := newOrdersTable()
	table.Columns[0].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT, Unsigned: true}
	table.Columns[1].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_CHAR, Length: 5}
	if err := ValidateGroupMember(group, table); err != nil {
		t.Error(err)
	}
	for name, modify := range map[string]func(*protocol.Table){
		"column count": func(table *protocol.Table) { table.PartitionColumnIds = []uint32{1} },
		"type":         func(table *protocol.Table) { table.Columns[0].Type.Kind = protocol.TypeKind_TYPE_DOUBLE },
		"collation":    func(table *protocol.Table) { table.Columns[1].Type.Collation = "utf8mb4_bin" },
	} {
		table := newOrdersTable()
		modify(table)
		if err := ValidateGroupMember(group, table); !sqlerror.HasCode(err, sqlerror.TableGroupMismatch) {
			t.Errorf("a different %s gives %v", name, err)
		}
	}
}

func TestSnapshotRecompilesOnlyChangedTables(t *testing.T) {
	catalog := &protocol.Catalog{Tables: []*protocol.Table{newOrdersTable()}}
	catalog.Tables[0].Layout = hashvector.NewLayout(2)
	var previous *Snapshot
	for _, test := range []struct {
		version  uint64
		isReused bool
	}{{1, false}, {1, true}, {2, false}} {
		catalog = catalog.CloneVT()
		catalog.Tables[0].Version = test.version
		snapshot, err := NewSnapshot(catalog, previous)
		if err != nil {
			t.Fatal(err)
		}
		schema := snapshot.GetTable("shop", "ORDERS")
		if schema.Table.Version != test.version || snapshot.ListGroupTables(16)[0] != schema || snapshot.ListTables("SHOP")[0] != schema ||
			(previous != nil && previous.GetTableByID(7) == schema) != test.isReused {
			t.Errorf("%+v: unexpected schema %v", test, schema.Table)
		}
		previous = snapshot
	}
}
