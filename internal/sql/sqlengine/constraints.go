package sqlengine

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// checkConstraints completes package ddl's checks of a new definition with those that need the session.
func (x *execution) checkConstraints(table *protocol.Table) error {
	if !catalog.NeedsRouterRules(table) {
		return nil
	}
	for _, key := range table.ForeignKeys {
		if key.Id != 0 {
			continue
		}
		parent := table
		if catalog.IsTemporaryName(table.Name) || x.isSessionTable(ast.TableName{Database: key.ParentDatabase, Name: key.ParentTable}) {
			return syntax.NewUnsupportedError("a foreign key of or to a temporary table")
		}
		if !catalog.IsParent(key, table) {
			if err := x.checkTableAccess(ast.TableName{Database: key.ParentDatabase, Name: key.ParentTable}, accounts.PrivilegeReferences); err != nil {
				return err
			}
			schema := x.snapshot.GetTable(key.ParentDatabase, key.ParentTable)
			if schema == nil {
				continue
			}
			parent = schema.Table
		}
		spellParentNames(key, parent)
	}
	draft := table.CloneVT()
	draft.Layout = hashvector.NewLayout(len(table.PartitionColumnIds))
	schema, err := rowcodec.NewSchema(draft)
	if err != nil {
		return err
	}
	return x.newStatement().CheckRules(schema)
}

// spellParentNames gives the names in key the case that they have in parent.
func spellParentNames(key *protocol.ForeignKey, parent *protocol.Table) {
	key.ParentDatabase, key.ParentTable = parent.Database, parent.Name
	for _, column := range parent.Columns {
		if position := slices.IndexFunc(key.ParentColumns, func(name string) bool { return strings.EqualFold(name, column.Name) }); position >= 0 {
			key.ParentColumns[position] = column.Name
		}
	}
}
