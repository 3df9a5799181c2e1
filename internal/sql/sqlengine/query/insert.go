package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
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
	builder.substitutesNull = node.IsIgnore
	columnIndexes := s.resolveColumnList(schema, node.Columns)
	var addRows func() error
	hasValues := node.Query == nil
	if builder.isBulk = !hasValues; hasValues {
		addRows = s.compileValues(builder, columnIndexes, node.Rows, len(node.Columns) == 0)
	} else {
		addRows = s.compileInsertSelect(builder, columnIndexes, node)
	}
	var onDuplicate *upsert
	if kind == kvclient.Upsert {
		onDuplicate = s.compileUpsert(node, schema)
	}
	builder.markSourceTables()
	// As in MySQL, a subquery of VALUES sees the earlier rows of the statement, and LAST_INSERT_ID follows their updates.
	readsEarlierRows := hasValues && len(node.Rows) > 1 && (node.SharesInsertID || slices.ContainsFunc(s.storedTables, builder.isTarget))
	if hasValues {
		s.buildTemplate = func(b *templateBuilder) {
			b.buildInsert(kind, builder, columnIndexes, node.Rows, onDuplicate)
		}
	}

	return func() (WriteResult, error) {
		// With SharesInsertID, the first row must not be committed before a second one is refused.
		if !hasValues && !node.SharesInsertID && s.IsAutocommit && s.InsertBatchRowCount > 0 {
			return (&batchWriter{rowBuilder: builder, kind: kind, onDuplicate: onDuplicate}).insertInBatches(addRows)
		}
		var counts kvclient.Result
		var err error
		if readsEarlierRows {
			counts, err = builder.writeEachRow(addRows, len(node.Rows), kind, onDuplicate)
		} else if err = addRows(); err == nil {
			counts, err = builder.writeRows(kind, onDuplicate)
		}
		if err != nil {
			return WriteResult{}, err
		}
		result := builder.finishResult(kind, counts)
		if hasValues && builder.rowCount == 1 {
			result.Info = ""
		}
		return result, nil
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
			column := builder.schema.Columns[columnIndexes[itemIndex]]
			if s.IsNonStrict && column.Definition.Generation != nil {
				s.IsReusable = false // Another session can be strict.
			} else if !isDefaultKeyword(node) {
				s.refuseGeneratedValue(builder.schema, columnIndexes[itemIndex])
			}
			if isTypedLiteral(node) {
				s.IsReusable = s.IsReusable && (column.ValueKind != rowcodec.KindFloat || !column.IsFixedFloating()) // See IsNonStrict.
				s.getTypePass().ResolveAssignment(node, column)
			} else if !isDefaultKeyword(node) {
				expressions[position{rowIndex, itemIndex}] = s.compileForColumn(node, column)
			}
		}
	}
	return func() (err error) {
		values, isSet := make([]rowcodec.Value, len(builder.defaults)), make([]bool, len(builder.defaults))
		for rowIndex, tuple := range tuples {
			clear(isSet)
			for itemIndex, node := range tuple {
				index := columnIndexes[itemIndex]
				if isSet[index] = !isDefaultKeyword(node) && builder.schema.Columns[index].Definition.Generation == nil; isSet[index] && isTypedLiteral(node) {
					values[index], err = s.getCompiler().EvaluateLiteral(node)
					if _, hasPrefix := node.(*ast.Unary); !hasPrefix && !ast.IsNationalString(node) { // An introducer overrides s.Collation.
						values[index] = scalar.TagBinaryText(values[index], s.Collation, builder.schema.Columns[index].Collation)
					}
				} else if isSet[index] {
					values[index], err = expressions[position{rowIndex, itemIndex}].Evaluate()
				}
				if err != nil {
					return err
				} else if isSet[index] && s.IsNonStrict {
					values[index] = builder.schema.Columns[index].RestoreFloatLimit(values[index])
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

func (s *scope) compileInsertSelect(builder *rowBuilder, columnIndexes []int, node *ast.Insert) func() error {
	block := s.newScope()
	block.commonTables = s.commonTables
	s.getTypePass().ResolveInsertedQuery(node.Query, builder.schema, columnIndexes)
	relation := block.compileQuery(node.Query)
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
		s.refuseGeneratedValue(builder.schema, index)
		relation.ReplaceField(position, func(field *scalar.Expression) *scalar.Expression {
			return field.PrepareForColumn(builder.schema.Columns[index])
		})
	}
	values, isSet := make([]rowcodec.Value, len(builder.defaults)), make([]bool, len(builder.defaults))
	return func() error {
		return relation.Run(func(row []rowcodec.Value) error {
			if node.SharesInsertID && builder.rowCount > 0 {
				return syntax.ErrSharedInsertID
			}
			for position, index := range columnIndexes {
				values[index], isSet[index] = row[position], true
			}
			return cmp.Or(source.saveRow(row[len(columnIndexes):], builder.reservation), builder.addRow(values, isSet))
		})
	}
}

// writeEachRow runs addRows, and writes each of its rowCount rows before the next is evaluated.
func (b *rowBuilder) writeEachRow(
	addRows func() error, rowCount int, kind protocol.MutationKind, onDuplicate *upsert,
) (total kvclient.Result, err error) {
	b.afterRow = func() error {
		b.pendingRowCount = rowCount - b.rowCount
		counts, err := b.writeRows(kind, onDuplicate)
		total.Add(counts)
		return err
	}
	err = addRows()
	return total, err
}

// writeRows applies the buffered rows, and removes them if it succeeds. onDuplicate is set for an upsert.
func (b *rowBuilder) writeRows(kind protocol.MutationKind, onDuplicate *upsert) (counts kvclient.Result, err error) {
	if len(b.rows) == 0 {
		return counts, nil
	}
	if counts, err = b.numberAndApplyRows(kind, onDuplicate); err == nil {
		if b.skippedUpdateCount > 0 {
			b.Session.AddWarnings(b.skippedUpdateCount, newSkippedRowWarning(b.schema.Table))
		}
		b.rows, b.skippedUpdateCount = nil, 0
	}
	return counts, err
}

// applyRows lets the stores evaluate the rows if it can. previousID is the GeneratedID of earlier rows.
func (b *rowBuilder) applyRows(kind protocol.MutationKind, onDuplicate *upsert, previousID uint64) (kvclient.Result, error) {
	var assignments []byte
	apply := func(mutations []kvclient.Mutation) (kvclient.Result, error) {
		return b.Transaction.Mutate(b.Context, mutations...)
	}
	maySkipID := kind == kvclient.InsertIgnore && len(b.ids.runs) > 0 && b.hasKeyWithoutID() &&
		(b.rowCount > 1 || b.ReadsStoredTables()) && !b.isBatched || len(b.ids.spareRows) > 0
	if onDuplicate != nil {
		assignments = onDuplicate.compileForStores(b.rows)
		if maySkipID = assignments == nil || b.hasKeyWithoutID() || onDuplicate.assigns(b.autoIncrementIndex); maySkipID {
			apply = func(mutations []kvclient.Mutation) (kvclient.Result, error) {
				return onDuplicate.applyRows(b, mutations)
			}
		}
	}
	keyCount := len(b.GeneratedKeys)
	mutations, err := b.encodeRows(kind, assignments)
	switch {
	case err != nil:
		return kvclient.Result{}, err
	case !maySkipID && (b.ReadsStoredTables() || len(b.ids.distantRows) > 0):
		return apply(mutations)
	case !maySkipID:
		return b.mutateBlindly(mutations)
	case assignments != nil && b.rowCount == 1 && b.IsAutocommit && !onDuplicate.assigns(b.autoIncrementIndex) && len(b.ids.distantRows) == 0:
		if counts, isApplied, err := onDuplicate.applyAtStores(b, mutations); err != nil || isApplied {
			return counts, err
		}
	}
	rollBack := b.beginAttempt(onDuplicate)
	counts, err := apply(mutations)
	if err != nil {
		return counts, err
	}
	firstID, isChanged, err := b.compactGeneratedValues(onDuplicate != nil && onDuplicate.assigns(b.autoIncrementIndex))
	if b.result.GeneratedID = cmp.Or(previousID, firstID); err != nil || !isChanged {
		return counts, err
	}
	rollBack()
	b.GeneratedKeys = b.GeneratedKeys[:keyCount]
	if mutations, err = b.encodeRows(kind, assignments); err != nil {
		return counts, err
	}
	return apply(mutations)
}

// beginAttempt returns the function that undoes the following writes, and a LAST_INSERT_ID(x) that onDuplicate reads back.
func (b *rowBuilder) beginAttempt(onDuplicate *upsert) (rollBack func()) {
	start := b.Transaction.GetSavepoint()
	if onDuplicate == nil || !onDuplicate.readsAssignedInsertID {
		return func() { b.Transaction.RollbackTo(start) }
	}
	startInsertID, _ := b.Session.GetInformation("last_insert_id")
	return func() {
		b.Transaction.RollbackTo(start)
		b.Session.SetLastInsertID(startInsertID.Uint())
	}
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
		addWarnings(warningCount, newSkippedRowWarning(table))
	}
	return fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: %d", rowCount, duplicateCount, warningCount)
}

func newSkippedRowWarning(table *protocol.Table) *sqlerror.Error {
	return sqlerror.New(sqlerror.DuplicateKey, "Duplicate entry for a key of table '%s'; the row was skipped", table.Name)
}

// isTypedLiteral is scalar.IsLiteral without an operator on a placeholder, whose type must be resolved.
func isTypedLiteral(node ast.Expr) bool {
	if prefixed, ok := node.(*ast.Unary); ok {
		if parameter, ok := prefixed.Operand.(*ast.Parameter); ok {
			return parameter.IsLiteral
		}
	}
	return scalar.IsLiteral(node)
}
