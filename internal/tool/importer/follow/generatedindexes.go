package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// InnoDB drops or replaces the index that it has generated for a foreign key once another covers that, and logs nothing about it.
// A copied definition does not say which indexes are generated, so the cluster keeps them. On the way back, the source would stop at their names.

// alignGeneratedIndexes repeats those changes of the sole source in the cluster. Several sources have no way back.
func (j *job) alignGeneratedIndexes(ctx context.Context, snapshot *catalog.Snapshot) error {
	if len(j.Sources) > 1 {
		return nil
	}
	source := j.Sources[0]
	fencedCtx := controlclient.WithSchemaPrecondition(ctx, func() error { return j.confirmOwnership(ctx, source) })
	names, err := source.listTables(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		schema := snapshot.GetTable(j.Target.Database, name)
		if schema == nil || len(schema.Table.ForeignKeys) == 0 || len(schema.Table.Indexes) == 0 {
			continue
		}
		rows, err := queryStrings(ctx, source.DB, "SHOW CREATE TABLE "+ast.QuoteName(source.Database)+"."+ast.QuoteName(name))
		if err != nil {
			return err
		}
		expected, err := j.Target.DefineTable(ctx, rows[0][1])
		if err != nil {
			return err
		}
		for _, clause := range listIndexClauses(expected, schema.Table) {
			statement := fmt.Sprintf("ALTER TABLE %s.%s %s", ast.QuoteName(j.Target.Database), ast.QuoteName(name), clause)
			if err := j.Target.Execute(fencedCtx, statement); err != nil && (isTransient(err) || j.confirmOwnership(ctx, source) != nil) {
				return err
			} else if err != nil {
				j.OnMessage(fmt.Sprintf("kept an index that the source lacks, because %s has failed: %v", statement, err))
			} else {
				j.OnMessage("applied " + statement + ", which the source has done by itself")
			}
		}
	}
	return nil
}

// listIndexClauses renames or drops each index of stored that has just the columns of a foreign key, and a name that expected lacks.
// It keeps one that no other index of its kind, local or global, can replace.
func listIndexClauses(expected, stored *protocol.Table) (clauses []string) {
	hasName := func(table *protocol.Table, name string) bool {
		return slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool { return strings.EqualFold(index.Name, name) })
	}
	hasEqualColumns := func(sourceIndex, index *protocol.Index) bool {
		return slices.EqualFunc(sourceIndex.ColumnIds, index.ColumnIds, func(sourceID, id uint32) bool {
			return strings.EqualFold(expected.FindColumnByID(sourceID).Name, stored.FindColumnByID(id).Name)
		})
	}
	for _, index := range stored.Indexes {
		isForeignKey := func(key *protocol.ForeignKey) bool { return slices.Equal(key.ColumnIds, index.ColumnIds) }
		if index.Unique || hasName(expected, index.Name) || !slices.ContainsFunc(stored.ForeignKeys, isForeignKey) {
			continue
		}
		isReplacement := func(other *protocol.Index) bool {
			return !other.Unique && !hasName(stored, other.Name) && hasEqualColumns(other, index)
		}
		isCovering := func(other *protocol.Index) bool {
			return hasName(expected, other.Name) && (other.Global == nil) == (index.Global == nil) && len(other.Prefixes) == 0 &&
				len(other.ColumnIds) >= len(index.ColumnIds) && slices.Equal(other.ColumnIds[:len(index.ColumnIds)], index.ColumnIds)
		}
		if position := slices.IndexFunc(expected.Indexes, isReplacement); position >= 0 {
			clauses = append(clauses, fmt.Sprintf("RENAME INDEX %s TO %s", ast.QuoteName(index.Name), ast.QuoteName(expected.Indexes[position].Name)))
		} else if slices.ContainsFunc(stored.Indexes, isCovering) {
			clauses = append(clauses, "DROP INDEX "+ast.QuoteName(index.Name))
		}
	}
	return clauses
}
