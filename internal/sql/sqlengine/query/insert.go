package query

import (
	"cmp"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

func (s *scope) compileInsert(node *ast.Insert) Write {
	kind, privilege := kvclient.Insert, accounts.PrivilegeInsert
	switch {
	case node.IsReplace:
		kind, privilege = kvclient.Replace, privilege|accounts.PrivilegeDelete
	case len(node.OnDuplicate) > 0:
		kind, privilege = kvclient.Upsert, privilege|accounts.PrivilegeUpdate
	case node.IsIgnore:
		kind = kvclient.InsertIgnore
	}
	schema, err := s.resolveTable(node.Table, privilege)
	if err != nil {
		s.Fail(err)
		return nil
	}
	builder := s.newRowBuilder(schema)
	columnIndexes := s.resolveColumnList(schema, node.Columns)
	var addRows func() error
	hasValues := node.Query == nil
	if hasValues {
		addRows = s.compileValues(builder, columnIndexes, node.Rows, len(node.Columns) == 0)
	} else {
		addRows = s.compileInsertSelect(builder, columnIndexes, node.Query)
	}
	var onDuplicate *upsert
	if kind == kvclient.Upsert {
		onDuplicate = s.compileUpsert(node, schema)
	}
	if hasValues {
		s.buildTemplate = func(b *templateBuilder) {
			b.buildInsert(kind, builder, columnIndexes, node.Rows, onDuplicate)
		}
	}

	return func() (WriteResult, error) {
		if !hasValues && s.IsAutocommit && s.InsertBatchRowCount > 0 {
			return (&batchedInsert{rowBuilder: builder, kind: kind, onDuplicate: onDuplicate}).run(addRows)
		}
		if err := addRows(); err != nil {
			return WriteResult{}, err
		}
		counts, err := builder.writeRows(kind, onDuplicate)
		result := builder.finishResult(kind, counts)
		if hasValues && builder.rowCount == 1 {
			result.Info = ""
		}
		return result, err
	}
}

func (s *scope) compileValues(builder *rowBuilder, columnIndexes []int, tuples []ast.Tuple, allowsEmptyRows bool) func() error {
	s.insertTarget = builder.schema
	defer func() { s.insertTarget = nil }()
	// Literals, of which a dump has many, are not compiled ahead.
	type position struct{ rowIndex, itemIndex int }
	expressions := map[position]*scalar.Expression{}
	for rowIndex, tuple := range tuples {
		if len(tuple) != len(columnIndexes) && (len(tuple) > 0 || !allowsEmptyRows) {
			s.Fail(newValueCountError(rowIndex + 1))
			return nil
		}
		for itemIndex, node := range tuple {
			if !scalar.IsLiteral(node) && !isDefaultKeyword(node) {
				column := builder.schema.Columns[columnIndexes[itemIndex]]
				expressions[position{rowIndex, itemIndex}] = s.compile(node).PrepareForColumn(column)
			}
		}
	}
	return func() (err error) {
		values, isSet := make([]rowcodec.Value, len(builder.defaults)), make([]bool, len(builder.defaults))
		for rowIndex, tuple := range tuples {
			clear(isSet)
			for itemIndex, node := range tuple {
				index := columnIndexes[itemIndex]
				if isSet[index] = !isDefaultKeyword(node); scalar.IsLiteral(node) {
					values[index], err = s.getCompiler().EvaluateLiteral(node)
				} else if isSet[index] {
					values[index], err = expressions[position{rowIndex, itemIndex}].Evaluate()
				}
				if err != nil {
					return err
				}
			}
			if err := builder.addRow(values, isSet); err != nil {
				return err
			}
		}
		return nil
	}
}

func isDefaultKeyword(node ast.Expr) bool {
	_, isDefault := node.(*ast.Default)
	return isDefault
}

func newValueCountError(rowNumber int) error {
	return sqlerror.New(sqlerror.ValueCountMismatch, "Column count doesn't match value count at row %d", rowNumber)
}

func (s *scope) compileInsertSelect(builder *rowBuilder, columnIndexes []int, query ast.Query) func() error {
	block := s.newScope()
	block.commonTables = s.commonTables
	relation := block.compileQuery(query)
	source := &insertSource{block: block, carried: scalar.NewSource("", 0)}
	s.AddReset(func() { source.rows = nil })
	if block.output != nil && !block.grouping.isNeeded() {
		s.insertSource = source
	}
	if len(relation.Fields) != len(columnIndexes) {
		s.Fail(newValueCountError(1))
		return nil
	}
	for position, index := range columnIndexes {
		relation.ReplaceField(position, func(field *scalar.Expression) *scalar.Expression {
			return field.PrepareForColumn(builder.schema.Columns[index])
		})
	}
	values, isSet := make([]rowcodec.Value, len(builder.defaults)), make([]bool, len(builder.defaults))
	return func() error {
		return relation.Run(func(row []rowcodec.Value) error {
			for position, index := range columnIndexes {
				values[index], isSet[index] = row[position], true
			}
			return cmp.Or(source.saveRow(row[len(columnIndexes):], builder.reservation), builder.addRow(values, isSet))
		})
	}
}

// writeRows applies the buffered rows. onDuplicate is set for an upsert.
func (b *rowBuilder) writeRows(kind protocol.MutationKind, onDuplicate *upsert) (kvclient.Result, error) {
	var assignments []byte
	if onDuplicate != nil {
		if assignments = onDuplicate.compileForStores(b.rows); assignments == nil || b.hasKeyWithoutID() ||
			onDuplicate.assigns(b.autoIncrementIndex) {
			return onDuplicate.applyRows(b, assignments)
		}
	}
	mutations, err := b.takeMutations(kind, assignments)
	if err != nil {
		return kvclient.Result{}, err
	}
	mayIgnoreID := kind == kvclient.InsertIgnore && len(b.generatedRows) > 0 && b.hasKeyWithoutID()
	if mayIgnoreID && b.rowCount > 1 && !b.isBatched {
		counts, err := b.Transaction.Mutate(b.Context, mutations...)
		if err == nil && int(counts.AffectedRows) < b.rowCount {
			err = b.findFirstInsertedID()
		}
		return counts, err
	}
	if len(b.storedTables) > 0 && len(mutations) > 0 {
		return b.Transaction.Mutate(b.Context, mutations...)
	}
	return b.mutateBlindly(mutations)
}

func (b *rowBuilder) finishResult(kind protocol.MutationKind, counts kvclient.Result) WriteResult {
	result := b.result
	result.Result, result.Info = counts, SummarizeInsert(b.Session.AddWarnings, kind, b.schema.Table, b.rowCount, counts)
	if result.InsertID = cmp.Or(result.GeneratedID, result.InsertID); counts.AffectedRows == 0 {
		result.GeneratedID, result.InsertID = 0, 0
	}
	return result
}

// SummarizeInsert reports the rows that an insert skipped, and returns its info text.
func SummarizeInsert(addWarnings func(int, *sqlerror.Error), kind protocol.MutationKind, table *protocol.Table, rowCount int, counts kvclient.Result) string {
	duplicateCount, warningCount := max(int(counts.FoundRows)-rowCount, 0), 0
	if kind == kvclient.InsertIgnore {
		duplicateCount = rowCount - int(counts.AffectedRows)
		warningCount = duplicateCount
		addWarnings(warningCount, sqlerror.New(sqlerror.DuplicateKey, "Duplicate entry for a key of table '%s'; the row was skipped", table.Name))
	}
	return fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: %d", rowCount, duplicateCount, warningCount)
}
