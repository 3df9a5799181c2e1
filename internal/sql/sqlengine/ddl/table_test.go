package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func TestConditionalDropThatMayMeanAnOldPromotedKeyIsRefused(t *testing.T) {
	parsed, err := syntax.Parse("CREATE TABLE t (a INT NOT NULL, UNIQUE KEY by_a (a))", syntax.Options{})
	require.NoError(t, err)
	request, err := NewTable(parsed.Node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil)
	require.NoError(t, err)
	named, unnamed := request.Table, request.Table.CloneVT()
	unnamed.HasPromotedKey, unnamed.PromotedKeyName = false, "" // As cluster version 2 stored it.
	catalog.MarkUnknownKeyNames(&protocol.Catalog{ClusterVersion: 3, Tables: []*protocol.Table{named, unnamed}})
	require.False(t, named.HasUnknownKeyName)
	parsed, err = syntax.Parse("ALTER TABLE t DROP INDEX IF EXISTS by_a", syntax.Options{})
	require.NoError(t, err)
	_, err = AlterTable(unnamed, parsed.Node.(*syntax.AlterTable).Clauses, nil)
	require.ErrorContains(t, err, "ALTER INDEX `PRIMARY` VISIBLE")
}
