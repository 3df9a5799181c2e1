package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func newTestTable(id uint32, name, columnName string) *protocol.Table {
	return &protocol.Table{
		Id: id, Version: 1, Database: "shop", Name: name, Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1},
		Columns: []*protocol.Column{{Id: 1, Name: columnName, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT}}},
	}
}

// An interrupted statement counts as applied if the digest has changed, so the operator's DDL must leave it alone.
func TestDigestChangesOnlyWithTheStatementsEffect(t *testing.T) {
	original := newTestTable(1, "t", "id")
	for _, test := range []struct {
		node      any
		tables    []*protocol.Table
		isApplied bool
	}{
		{&syntax.TruncateTable{}, []*protocol.Table{original, newTestTable(2, "other", "id")}, false},
		{&syntax.TruncateTable{}, []*protocol.Table{newTestTable(1, "t", "altered")}, false},
		{&syntax.TruncateTable{}, []*protocol.Table{newTestTable(2, "t", "id")}, true},
		{&syntax.AlterTable{}, []*protocol.Table{original, newTestTable(2, "other", "id")}, false},
		{&syntax.AlterTable{}, []*protocol.Table{newTestTable(1, "t", "altered")}, true},
	} {
		getDigest := func(tables ...*protocol.Table) string {
			snapshot, err := catalog.NewSnapshot(&protocol.Catalog{Databases: []*protocol.Database{{Name: "shop"}}, Tables: tables}, nil)
			require.NoError(t, err)
			digest, err := computeSchemaDigest(snapshot, "shop", test.node, []string{"t"})
			require.NoError(t, err)
			return digest
		}
		require.Equal(t, test.isApplied, getDigest(original) != getDigest(test.tables...), "%T with %v", test.node, test.tables)
	}
}
