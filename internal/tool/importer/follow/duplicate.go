package follow

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// formatRowName returns the table and the values of row in index, as in "orders (seller_id = 7, id = 12)".
func formatRowName(schema *rowcodec.Schema, index *rowcodec.Index, row []rowcodec.Value) string {
	var fields []string
	for _, columnIndex := range index.Columns {
		fields = append(fields, schema.Columns[columnIndex].Name+" = "+formatValue(row[columnIndex]))
	}
	return fmt.Sprintf("%s (%s)", schema.Table.Name, strings.Join(fields, ", "))
}

func formatValue(value rowcodec.Value) string {
	if value.Kind().IsString() {
		return fmt.Sprintf("%.200q", value)
	}
	return value.String()
}

// explainDuplicate finds the row of b that caused error 1062, and the other sources that have its key.
func (f *sourceFollower) explainDuplicate(ctx context.Context, b *batch, cause error) error {
	transaction := f.Target.KV.Begin()
	defer transaction.Rollback()
	transaction.SetOptions(txn.TransactionOptions{ChecksInserts: true})
	for _, step := range b.steps {
		if err := f.bufferStep(ctx, transaction, step); err == nil {
			continue
		}
		for _, m := range buildNetMutations(step.netChanges) {
			_, err := transaction.Mutate(txn.WithoutForeignKeyChecks(ctx), m)
			if sqlerror.HasCode(err, sqlerror.DuplicateKey) {
				return f.describeDuplicate(ctx, &step.netChanges[step.indexByKey[string(m.Key)]], err)
			} else if err != nil {
				return err
			}
		}
	}
	return cause
}

func (f *sourceFollower) describeDuplicate(ctx context.Context, change *netChange, cause error) error {
	schema := change.schema
	for _, other := range f.Sources {
		for _, index := range slices.Concat([]*rowcodec.Index{schema.Primary}, schema.AllIndexes) {
			if other == f.source || !index.Unique {
				continue
			}
			table, err := other.findTableName(ctx, schema)
			if err != nil {
				return err
			}
			rows, err := queryStrings(ctx, other.DB, fmt.Sprintf("SELECT 1 FROM %s WHERE %s LIMIT 1", table, formatKeyCondition(schema, index, change.after)))
			if err != nil {
				return err
			}
			if len(rows) > 0 {
				return newPermanentError("duplicate key: sources %s and %s both have %s",
					f.source.Name, other.Name, formatRowName(schema, index, change.after))
			}
		}
	}
	return newPermanentError("row %s collides with one that only the cluster has (%w); if it is moving between sources, or once you have deleted it, "+
		"just run the command again", formatRowName(schema, schema.Primary, change.after), cause)
}

// findTableName returns the quoted name of a table at the source, where its case can matter.
func (s *Source) findTableName(ctx context.Context, schema *rowcodec.Schema) (string, error) {
	names, err := s.listTables(ctx)
	index := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, schema.Table.Name) })
	if err != nil {
		return "", err
	} else if index < 0 {
		return "", newPermanentError("source %s has no table %s", s.Name, schema.Table.Name)
	}
	return ast.QuoteName(s.Database) + "." + ast.QuoteName(names[index]), nil
}

func (s *Source) listTables(ctx context.Context) (names []string, err error) {
	rows, err := queryStrings(ctx, s.DB, "SHOW FULL TABLES FROM "+ast.QuoteName(s.Database))
	for _, row := range rows {
		if row[1] != "VIEW" && !slices.Contains(s.ExcludedTables, row[0]) {
			names = append(names, row[0])
		}
	}
	return names, err
}

// formatKeyCondition selects the rows of a source that equal row in the columns of index.
func formatKeyCondition(schema *rowcodec.Schema, index *rowcodec.Index, row []rowcodec.Value) string {
	var terms []string
	for _, columnIndex := range index.Columns {
		terms = append(terms, ast.QuoteName(schema.Columns[columnIndex].Name)+" = "+formatLiteral(row[columnIndex]))
	}
	return "(" + strings.Join(terms, " AND ") + ")"
}

// formatLiteral returns value as SQL that means the same under every sql_mode.
func formatLiteral(value rowcodec.Value) string {
	switch kind := value.Kind(); {
	case kind == rowcodec.KindBytes:
		return fmt.Sprintf("X'%x'", value.Text())
	case kind == rowcodec.KindEnum: // An index orders by the ordinal.
		return strconv.FormatUint(value.Uint(), 10)
	case kind == rowcodec.KindString:
		return fmt.Sprintf("_utf8mb4 X'%x'", value.Text())
	case kind == rowcodec.KindFloat || kind == rowcodec.KindDouble:
		return fmt.Sprintf("%.17e", value.Float())
	case kind.IsNumber() || value.IsNull():
		return value.String()
	}
	return "'" + value.String() + "'"
}
