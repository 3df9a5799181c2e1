package query

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/loaddata"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Load is a compiled LOAD DATA statement.
type Load struct {
	*rowBuilder
	kind   protocol.MutationKind
	format loaddata.Format
	// refusesQuotes is set if quoted CSV would be loaded with its quotes.
	refusesQuotes    bool
	ignoredLineCount int
	// columnIndexes maps each field to a column, or to -1 for a user variable.
	columnIndexes []int
	names         []string
	hasColumnList bool
	// current holds the row that the assignments of the SET clause read and change.
	current   *target
	variables *table
	isSet     []bool

	writtenRowCount int
	counts          kvclient.Result
}

// CompileLoad compiles LOAD DATA.
func (s *Statement) CompileLoad(node *syntax.Load) (*Load, error) {
	s.IsWrite = true
	// As in MySQL, LOCAL implies IGNORE.
	load, privilege := &Load{kind: kvclient.InsertIgnore, format: node.Format}, accounts.PrivilegeInsert
	if node.IsReplace {
		load.kind, privilege = kvclient.Replace, privilege|accounts.PrivilegeDelete
	}
	schema, err := s.resolveTable(node.Table, privilege)
	if err != nil {
		return nil, err
	}
	load.rowBuilder, load.isSet = s.newRowBuilder(schema), make([]bool, len(schema.Columns))
	load.refusesQuotes = !node.HasEnclosedBy && load.format.FieldTerminator != "\t"
	load.ignoredLineCount = node.IgnoredLineCount
	load.compileColumns(s.newScope(), node)
	return load, s.Err()
}

func (l *Load) compileColumns(block *scope, node *syntax.Load) {
	var columnNames []string
	for _, field := range node.Targets {
		if column, isColumn := field.(*ast.Column); isColumn {
			columnNames = append(columnNames, column.Name)
		}
	}
	columnIndexes := block.resolveColumnList(l.schema, columnNames)
	if l.Err() != nil {
		return
	}
	for _, field := range node.Targets {
		switch field := field.(type) {
		case *ast.Variable:
			l.columnIndexes, l.names = append(l.columnIndexes, -1), append(l.names, "@"+field.Name)
		case *ast.Column:
			l.columnIndexes, l.names = append(l.columnIndexes, columnIndexes[0]), append(l.names, field.Name)
			columnIndexes = columnIndexes[1:]
		}
	}
	if l.hasColumnList = len(node.Targets) > 0; !l.hasColumnList {
		for _, index := range columnIndexes {
			l.columnIndexes, l.names = append(l.columnIndexes, index), append(l.names, l.schema.Columns[index].Name)
		}
	}
	l.current = &target{table: l.newStoredTable(node.Table.Name, l.schema)}
	l.variables = l.newDerivedTable("", scalar.NewTable(l.names, nil))
	l.FieldVariables = l.variables.fields
	// The row holds unconverted fields, but the SET clause expects typed values.
	block.from = newSingleTableClause(l.current.table)
	for index := range l.current.fields {
		l.current.fields[index].Evaluate = func() (rowcodec.Value, error) {
			if value := l.current.source.Row[index]; !value.IsNull() {
				return l.ReadAsStored(l.schema.Columns[index], value, l.rowCount+1)
			}
			return rowcodec.Value{}, nil
		}
	}
	if targets := block.compileAssignments(node.Assignments, block.from.tables); len(targets) > 0 {
		l.current = targets[0]
	}
}

// Run loads file. With a batchRowCount of zero the load is atomic; otherwise each
// batch of that many rows is a statement of its own.
func (l *Load) Run(file io.Reader, batchRowCount int) (WriteResult, error) {
	reader, err := loaddata.NewReader(file, l.format)
	if err != nil {
		return WriteResult{}, err
	}
	l.isBatched = batchRowCount > 0
	var fields []loaddata.Field
	for recordCount := 1; ; recordCount++ {
		if fields, err = reader.ReadRecord(fields[:0]); errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = l.addRecord(fields, recordCount <= l.ignoredLineCount)
		}
		if err != nil {
			return WriteResult{}, l.explainError(fmt.Errorf("line %d: %w", reader.GetLineNumber(), err))
		}
		if batchRowCount > 0 && len(l.rows) == batchRowCount {
			if err := l.writeBatch(); err != nil {
				return WriteResult{}, l.explainError(err)
			}
		}
	}
	if err := l.writeBatch(); err != nil {
		return WriteResult{}, l.explainError(err)
	}
	result := l.finishResult(l.kind, l.counts)
	deletedCount, skippedCount := max(int(l.counts.AffectedRows)-l.rowCount, 0), max(l.rowCount-int(l.counts.AffectedRows), 0)
	result.Info = fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d", l.rowCount, deletedCount, skippedCount, skippedCount)
	return result, nil
}

func (l *Load) writeBatch() error {
	generatedID := l.result.GeneratedID
	counts, err := l.writeRows(l.kind, nil)
	// The file cannot be read again, so the batch continues with the new version.
	for revoked := (*RevokedError)(nil); errors.As(err, &revoked); counts, err = l.writeRows(l.kind, nil) {
		l.discardGeneratedValues(generatedID)
		l.schema = revoked.Schema
	}
	if err == nil {
		l.counts.Add(counts)
		l.writtenRowCount = l.rowCount
		l.reservation.Release()
	}
	return err
}

// explainError says what was loaded and how to load a large file.
func (l *Load) explainError(err error) error {
	code, message := sqlerror.From(err).Code, err.Error()
	if errors.Is(err, kvclient.ErrStaleSchema) {
		code = sqlerror.TableDefinitionChanged
	} else if code == sqlerror.Unknown {
		return err
	}
	if code == sqlerror.CapacityExceeded || code == sqlerror.TransactionTooLarge {
		message += "; to load the file in batches, SET hotsplit_load_batch_rows = 10000"
	}
	if err = sqlerror.New(code, "%s", message); l.writtenRowCount > 0 && l.IsAutocommit {
		return newPartialWriteError(err, fmt.Sprintf("the first %d records are loaded", l.writtenRowCount))
	}
	return err
}

func (l *Load) addRecord(fields []loaddata.Field, isIgnored bool) (err error) {
	hasText := func(field loaddata.Field) bool { return strings.TrimSpace(field.Text) != "" }
	switch {
	case isIgnored && len(fields) > len(l.names) && containsText(fields, "\r"):
		return l.newFieldCountError(fields)
	case isIgnored && !l.hasColumnList:
		return l.checkHeaderOrder(fields)
	case isIgnored || len(l.names) > 1 && !slices.ContainsFunc(fields, hasText):
		return nil
	case len(fields) < len(l.names) || slices.ContainsFunc(fields[len(l.names):], hasText):
		return l.newFieldCountError(fields)
	case l.rowCount == 0 && l.isHeader(fields):
		return sqlerror.New(sqlerror.IncorrectValue, "the record holds the column names; skip it with IGNORE n LINES")
	}
	row := l.current.source.Row
	clear(row)
	clear(l.isSet)
	for position, index := range l.columnIndexes {
		if l.variables.source.Row[position], err = l.convertField(fields[position], index); err != nil {
			return err
		}
		if index >= 0 {
			row[index], l.isSet[index] = l.variables.source.Row[position], true
		}
	}
	for _, current := range l.current.assignments {
		if row[current.columnIndex], err = current.value.Evaluate(); err != nil {
			return err
		}
		l.isSet[current.columnIndex] = true
	}
	return l.addRow(row, l.isSet)
}

// convertField reads an empty field as NULL unless its column is a string.
func (l *Load) convertField(field loaddata.Field, columnIndex int) (rowcodec.Value, error) {
	kind := rowcodec.KindBytes
	if columnIndex >= 0 {
		if kind = l.schema.Columns[columnIndex].ValueKind; l.schema.Columns[columnIndex].Kind == protocol.TypeKind_TYPE_JSON {
			kind = rowcodec.KindNull
		}
	}
	switch {
	case field.IsNull || field.Text == "" && kind != rowcodec.KindString && kind != rowcodec.KindBytes:
		return rowcodec.Value{}, nil
	case l.refusesQuotes && strings.HasPrefix(field.Text, `"`):
		return rowcodec.Value{}, sqlerror.New(sqlerror.IncorrectValue, `the field %.40s is quoted; add OPTIONALLY ENCLOSED BY '"', or ENCLOSED BY '' to keep the quotes`, field.Text)
	case kind != rowcodec.KindBytes && !utf8.ValidString(field.Text):
		return rowcodec.Value{}, sqlerror.New(sqlerror.IncorrectValue, "the field %.40q is not UTF-8; add CHARACTER SET latin1 or save the file as UTF-8", field.Text)
	}
	return rowcodec.NewString(field.Text), nil
}

func containsText(fields []loaddata.Field, text string) bool {
	return slices.ContainsFunc(fields, func(field loaddata.Field) bool { return strings.Contains(field.Text, text) })
}

func (l *Load) newFieldCountError(fields []loaddata.Field) error {
	code, advice := sqlerror.TooManyFields, "check the column list, ENCLOSED BY and IGNORE n LINES"
	if len(fields) < len(l.names) {
		code = sqlerror.TooFewFields
	}
	for _, separator := range []string{",", ";", "\t", "|"} {
		if len(fields) < len(l.names) && separator != l.format.FieldTerminator && strings.Count(fields[0].Text, separator) > 0 {
			advice = fmt.Sprintf("the file may need FIELDS TERMINATED BY %q", separator)
		}
	}
	if containsText(fields, "\r") {
		advice = `the file may need LINES TERMINATED BY '\r'`
	}
	return sqlerror.New(code, "the record that starts with %.40q has %d fields, expected %d; %s", fields[0].Text, len(fields), len(l.names), advice)
}
