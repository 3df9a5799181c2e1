package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// rowBuilder completes, converts and buffers the new rows of an INSERT or LOAD DATA.
type rowBuilder struct {
	*Statement
	schema *rowcodec.Schema
	rules  *rowRules
	// defaults is compiled on first use, by column index.
	defaults           []*scalar.Expression
	autoIncrementIndex int
	rows               [][]rowcodec.Value
	ids                generatedIDs
	// pendingRowCount counts the rows that are still to be added, if each is written before the next.
	pendingRowCount int
	rowCount        int
	reservation     *scalar.Reservation
	result          WriteResult
	// skippedUpdateCount counts the buffered rows of INSERT IGNORE whose update would have caused a duplicate.
	skippedUpdateCount int
	// isBulk is set for INSERT ... SELECT.
	isBulk bool
	// isBatched is set for a batched LOAD DATA, which gives up consecutive values to write without reading.
	isBatched bool
	// substitutesNull makes NULL the default of a nullable column without one, as MySQL does in
	// LOAD DATA LOCAL and, with one warning for each column, in INSERT IGNORE.
	substitutesNull     bool
	warnedColumnIndexes []int
	// afterRow, if set, is called after a row is buffered.
	afterRow func() error
}

func (s *Statement) newRowBuilder(schema *rowcodec.Schema) *rowBuilder {
	builder := &rowBuilder{
		Statement: s, schema: schema, defaults: make([]*scalar.Expression, len(schema.Columns)),
		autoIncrementIndex: -1, reservation: s.NewReservation("INSERT"), rules: s.compileRules(schema),
	}
	for index, column := range schema.Columns {
		if column.Definition.AutoIncrement {
			builder.autoIncrementIndex = index
		}
	}
	s.AddReset(func() {
		builder.rows, builder.ids, builder.rowCount, builder.result = nil, generatedIDs{}, 0, WriteResult{}
		builder.warnedColumnIndexes = nil
	})
	return builder
}

// isTarget reports whether t reads the table that b writes.
func (b *rowBuilder) isTarget(t *table) bool { return t.schema.Table.Id == b.schema.Table.Id }

// resolveColumnList returns the indexes of names, or of all columns if there are none.
func (s *scope) resolveColumnList(schema *rowcodec.Schema, names []string) []int {
	var columnIndexes []int
	isListed := make([]bool, len(schema.Columns))
	for _, name := range names {
		index := schema.FindColumn(name)
		if index < 0 {
			s.failUnknownColumn(&ast.Column{Name: name})
			return nil
		}
		if isListed[index] {
			s.Fail(sqlerror.New(sqlerror.ColumnSpecifiedTwice, "Column '%s' specified twice", name))
		}
		columnIndexes, isListed[index] = append(columnIndexes, index), true
	}
	if len(names) == 0 {
		for index := range schema.GetVisibleColumns() {
			columnIndexes = append(columnIndexes, index)
		}
	}
	return columnIndexes
}

// compileDefault returns the default of column, which fails when evaluated if there is none.
func (s *Statement) compileDefault(column *rowcodec.Column) *scalar.Expression {
	switch {
	case column.Definition.DefaultSql != "":
		node, err := syntax.ParseExpression(ddl.FormatDefaultForInsert(column.Definition, s.Location))
		if err != nil {
			return scalar.NewFailure(err)
		}
		return s.newScope().compile(node).GetUnrounded()
	case column.Nullable && !lacksNullDefault(column), column.Definition.AutoIncrement:
		return scalar.NewNull()
	case column.Kind == protocol.TypeKind_TYPE_ENUM:
		return scalar.NewConstant(rowcodec.NewString(column.EnumValues[0]))
	}
	return scalar.NewFailure(newNoDefaultError(column))
}

// lacksNullDefault reports whether column is nullable but needs a value, because of DROP DEFAULT.
func lacksNullDefault(column *rowcodec.Column) bool {
	return column.Nullable && column.Definition.HasNoDefault && column.Kind != protocol.TypeKind_TYPE_ENUM
}

func newNoDefaultError(column *rowcodec.Column) *sqlerror.Error {
	return sqlerror.New(sqlerror.NoDefault, "Field '%s' doesn't have a default value", column.Name)
}

func (b *rowBuilder) evaluateDefault(columnIndex int) (rowcodec.Value, error) {
	column := b.schema.Columns[columnIndex]
	if b.substitutesNull && lacksNullDefault(column) {
		if !b.IsLoad && !slices.Contains(b.warnedColumnIndexes, columnIndex) {
			b.warnedColumnIndexes = append(b.warnedColumnIndexes, columnIndex)
			b.Session.AddWarnings(1, newNoDefaultError(column))
		}
		return rowcodec.Value{}, nil
	}
	if b.defaults[columnIndex] == nil {
		b.defaults[columnIndex] = b.compileDefault(column)
	}
	return b.defaults[columnIndex].Evaluate()
}

// addRow buffers one row. values has one entry for each column; where isSet is
// false, the column takes its default. addRow overwrites values.
func (b *rowBuilder) addRow(values []rowcodec.Value, isSet []bool) (err error) {
	b.rowCount++
	for index, column := range b.schema.Columns {
		if column.Definition.Generation != nil {
			continue
		} else if !isSet[index] {
			if values[index], err = b.evaluateDefault(index); err != nil {
				return err
			}
		}
		if index == b.autoIncrementIndex && values[index].IsNull() {
			continue
		}
		if values[index], err = b.ConvertForStorage(column, values[index], b.rowCount); err != nil {
			return err
		}
	}
	if err := b.rules.apply(values, b.rowCount); err != nil {
		return err
	}
	if b.rows, err = retainForWrite(b.reservation, b.rows, values); err != nil || b.afterRow == nil {
		return err
	}
	return b.afterRow()
}

// encodeRows returns one mutation for each buffered row, after any assertions.
func (b *rowBuilder) encodeRows(kind protocol.MutationKind, assignments []byte) ([]kvclient.Mutation, error) {
	var assertedRows [][]rowcodec.Value
	if slices.Contains(b.schema.Primary.Columns, b.autoIncrementIndex) {
		assertedRows = b.ids.listRows()
	}
	for _, row := range assertedRows {
		b.GeneratedKeys = append(b.GeneratedKeys, GeneratedKey{b.schema, b.schema.AppendKey(nil, row)})
	}
	// Another session may store a generated value before this commits. That row must
	// not be taken for the duplicate to replace, update or keep.
	if kind == kvclient.Insert {
		assertedRows = nil
	}
	mutations := make([]kvclient.Mutation, len(assertedRows)+len(b.rows))
	for index, row := range slices.Concat(assertedRows, b.rows) {
		encoded, err := b.schema.AppendRow(nil, row)
		if err != nil {
			return nil, err
		}
		mutations[index] = kvclient.Mutation{Kind: kind, Schema: b.schema, Key: b.schema.AppendKey(nil, row), Row: encoded, Assignments: assignments}
		if index < len(assertedRows) {
			mutations[index].Kind, mutations[index].Assignments = protocol.MutationKind_MUTATION_ASSERT_ABSENT, nil
		}
	}
	return mutations, nil
}
