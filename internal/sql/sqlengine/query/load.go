package query

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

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
	batchWriter
	node   *syntax.Load
	format loaddata.Format
	// refusesQuotes is set if quoted CSV would be loaded with its quotes.
	refusesQuotes    bool
	ignoredLineCount int
	// columnIndexes maps each field to a column, or to -1 for a user variable.
	columnIndexes []int
	names         []string
	hasColumnList bool
	// isLastFieldBinary says that the bytes of a record's last field are not text.
	isLastFieldBinary bool
	// substrings are the calls of substringFunctions in the SET clause.
	substrings []*scalar.Expression
	// current holds the row that the assignments of the SET clause read and change.
	current   *target
	variables *table
	isSet     []bool
	// lineNumber is that of the current record.
	lineNumber int
	warnings   [len(loadWarningMessages)]struct{ count, firstLineNumber int }
}

// CompileLoad compiles LOAD DATA.
func (s *Statement) CompileLoad(node *syntax.Load) (*Load, error) {
	s.IsWrite, s.IsLoad = true, true
	// As in MySQL, LOCAL implies IGNORE.
	load, privilege := &Load{batchWriter: batchWriter{kind: kvclient.InsertIgnore}, node: node, format: node.Format}, accounts.PrivilegeInsert
	if node.IsReplace {
		load.kind, privilege = kvclient.Replace, privilege|accounts.PrivilegeDelete
	}
	schema, err := s.resolveTable(node.Table, privilege)
	if err != nil {
		return nil, err
	}
	load.rowBuilder, load.isSet = s.newRowBuilder(schema), make([]bool, len(schema.Columns))
	load.substitutesNull = true
	load.refusesQuotes = !node.HasEnclosedBy && load.format.FieldTerminator != "\t"
	load.ignoredLineCount = node.IgnoredLineCount
	load.compileColumns(strings.EqualFold(load.format.CharacterSet, "latin1"))
	return load, s.Err()
}

func (l *Load) compileColumns(isLatin1 bool) {
	block, node := l.newScope(), l.node
	l.columnIndexes, l.names = nil, nil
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
	variables := scalar.NewTable(l.names, nil)
	for _, field := range variables.Fields {
		if isLatin1 {
			field.Collation = loaddata.Latin1 // An assignment to a binary column then restores the file's bytes.
		} else if l.isBinaryFile() {
			field.Kind, field.Collation = rowcodec.KindBytes, rowcodec.BinaryCollation
		}
	}
	l.variables = l.newDerivedTable("", variables)
	block.fieldVariables = l.variables.fields
	// The row holds unconverted fields, but the SET clause expects typed values.
	block.from = newSingleTableClause(l.current.table)
	for index := range l.current.fields {
		l.current.fields[index].Evaluate = func() (rowcodec.Value, error) {
			return l.readColumn(index)
		}
	}
	if targets := block.compileAssignments(node.Assignments, block.from.tables); len(targets) > 0 {
		l.current = targets[0]
	}
	l.isLastFieldBinary = l.Err() == nil && l.isBinaryField(len(l.names)-1)
	l.substrings = l.compileSubstrings(block)
	l.markSourceTables()
}

// readColumn returns a column of the current row, which has its default unless a field or an assignment has set it.
func (l *Load) readColumn(index int) (_ rowcodec.Value, err error) {
	row := l.current.source.Row
	if !l.isSet[index] {
		if row[index], err = l.evaluateDefault(index); err != nil {
			return rowcodec.Value{}, err
		}
		l.isSet[index] = true
	}
	if row[index].IsNull() {
		return rowcodec.Value{}, nil
	}
	return l.ReadAsStored(l.schema.Columns[index], row[index], l.rowCount+1)
}

// Run loads file. With a batchRowCount of zero the load is atomic; otherwise each
// batch of that many rows is a statement of its own.
func (l *Load) Run(file io.Reader, batchRowCount int) (WriteResult, error) {
	reader, err := loaddata.NewReader(file, l.format)
	if err != nil {
		return WriteResult{}, err
	}
	if strings.EqualFold(l.format.CharacterSet, "latin1") && !reader.IsLatin1() {
		if l.compileColumns(false); l.Err() != nil {
			return WriteResult{}, l.Err()
		}
	}
	if l.isBatched = batchRowCount > 0; l.isBatched {
		if err := l.enableBatches("hotsplit_load_batch_rows"); err != nil {
			return WriteResult{}, err
		}
	}
	if reader.HasByteOrderMark() && l.ignoredLineCount == 0 && l.isBinaryField(0) {
		l.lineNumber = 1
		l.recordWarning(droppedByteOrderMark)
	}
	var fields []loaddata.Field
	skipLine := func(fields []loaddata.Field) ([]loaddata.Field, error) { return reader.SkipLine(fields, len(l.names)) }
	addRecord := func(fields []loaddata.Field) error { return l.addRecord(fields, reader.HasLFLineEnds()) }
	for {
		read, process := reader.ReadRecord, addRecord
		if reader.GetIgnoredLineCount() < l.ignoredLineCount {
			read, process = skipLine, l.checkHeaderOrder
		}
		if fields, err = read(fields[:0]); errors.Is(err, io.EOF) {
			break
		}
		if l.lineNumber = reader.GetLineNumber(); err == nil {
			err = process(fields)
		}
		if reader.GetIgnoredLineCount() > l.ignoredLineCount && l.warnings[skippedWrappedHeading].count == 0 {
			l.recordWarning(skippedWrappedHeading)
		}
		if reader.GetIgnoredLineCount() >= l.ignoredLineCount && reader.HasAmbiguousHeader() {
			err = cmp.Or(err, error(errAmbiguousHeader))
		}
		if err != nil {
			return WriteResult{}, l.explainError(fmt.Errorf("line %d: %w", l.lineNumber, err))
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
	emptyCount, warningCount := l.warnings[skippedEmptyRecord].count, skippedCount+l.reportWarnings()
	result.Info = fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d",
		l.rowCount+emptyCount, deletedCount, skippedCount+emptyCount, warningCount)
	return result, nil
}

// explainError says what was loaded and how to load a large file.
func (l *Load) explainError(err error) error {
	code, message := sqlerror.From(err).Code, err.Error()
	if code == sqlerror.Unknown && (!l.commitsBatches || l.writtenRowCount == 0) {
		return err
	} else if errors.Is(err, kvclient.ErrStaleSchema) {
		code = sqlerror.TableDefinitionChanged
	}
	if code == sqlerror.CapacityExceeded || code == sqlerror.TransactionTooLarge {
		message += "; to load the file in batches, SET hotsplit_load_batch_rows = 10000"
	}
	if err = sqlerror.New(code, "%s", message); l.commitsBatches && l.writtenRowCount > 0 {
		return NewPartialWriteError(err, fmt.Sprintf("the first %d records are loaded", l.writtenRowCount))
	}
	return err
}

func areBlank(fields []loaddata.Field) bool {
	return !slices.ContainsFunc(fields, func(field loaddata.Field) bool { return !field.IsBlank() })
}

// requiresValue reports whether the primary key or a NOT NULL column needs a field with text.
func (l *Load) requiresValue() bool {
	return slices.ContainsFunc(l.schema.Primary.Columns, func(index int) bool {
		return l.current.assigns(index) && !holdsEmptyString(l.schema.Columns[index])
	}) || slices.ContainsFunc(l.columnIndexes, func(index int) bool {
		return index >= 0 && !l.schema.Columns[index].Nullable && !holdsEmptyString(l.schema.Columns[index])
	})
}

// checkEmptyRecord decides a record without text, which is either an empty row of a spreadsheet or a row of empty values.
// It is skipped only if it cannot be the latter, and loaded only in a form in which MySQL exports that.
func (l *Load) checkEmptyRecord(fields []loaddata.Field) (isSkipped bool, err error) {
	if l.requiresValue() || !loaddata.HasFieldCount(fields, len(l.names)) {
		l.recordWarning(skippedEmptyRecord)
		return true, nil
	}
	isExported := l.format.Enclosure == "" && !fields[len(fields)-1].PrecedesCRLF && l.format.LineTerminator != "\r\n"
	if areBlank(fields) && !isExported || slices.ContainsFunc(l.schema.Primary.Columns, l.suppliesColumn) {
		return false, sqlerror.New(sqlerror.IncorrectValue, "the record has only empty fields; if it is an empty row of a spreadsheet, delete it. "+
			"To load a row of empty values, quote them with ENCLOSED BY, or use INSERT if its primary key is empty")
	}
	l.recordWarning(storedEmptyRecord)
	return false, nil
}

func (l *Load) suppliesColumn(columnIndex int) bool {
	return slices.Contains(l.columnIndexes, columnIndex) || l.current.assigns(columnIndex)
}

func areEmpty(fields []loaddata.Field) bool {
	return !slices.ContainsFunc(fields, func(field loaddata.Field) bool { return field.Text != "" })
}

func (l *Load) addRecord(fields []loaddata.Field, hasLFLineEnds bool) (err error) {
	hasLineFeed := slices.ContainsFunc(fields, func(field loaddata.Field) bool { return field.HasLineFeed })
	switch {
	case len(l.names) > 1 && len(fields) == 1 && fields[0].IsBlank():
		return nil
	case len(l.names) > 1 && (areBlank(fields) || areEmpty(fields)):
		if isSkipped, err := l.checkEmptyRecord(fields); isSkipped || err != nil {
			return err
		}
	case !loaddata.HasFieldCount(fields, len(l.names)):
		return l.newFieldCountError(fields)
	case l.rowCount == 0 && l.isHeader(fields):
		return sqlerror.New(sqlerror.IncorrectValue, "the record holds the column names; skip it with IGNORE n LINES")
	case fields[0].HasLineFeed && (len(l.names) == 1 || strings.HasPrefix(fields[0].Text, "\n")):
		// The field count cannot tell such an LF from a line end.
		return sqlerror.New(sqlerror.DataTruncated, `the field %.40q has an LF, but lines end with CRLF; `+
			`use LINES TERMINATED BY '\n' to accept both, or quote or escape an LF that is text`, fields[0].Text)
	case hasLineFeed:
		l.recordWarning(storedLineFeed)
	}
	if fields[len(l.names)-1].PrecedesCRLF {
		if err := l.restoreCarriageReturn(fields[:len(l.names)], hasLFLineEnds); err != nil {
			return err
		}
	}
	if err := l.setFields(fields); err != nil {
		return err
	}
	row := l.current.source.Row
	for _, current := range l.current.assignments {
		if row[current.columnIndex], err = current.value.Evaluate(); err != nil {
			return err
		}
		l.isSet[current.columnIndex] = true
	}
	return l.addRow(row, l.isSet)
}

// setFields starts a new current row from a record.
func (l *Load) setFields(fields []loaddata.Field) (err error) {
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
	return nil
}

// convertField reads an empty field as NULL if its column cannot hold an empty string.
func (l *Load) convertField(field loaddata.Field, columnIndex int) (rowcodec.Value, error) {
	var column *rowcodec.Column // It stays nil for a user variable.
	if columnIndex >= 0 {
		column = l.schema.Columns[columnIndex]
	}
	isBinary := l.isBinaryFile()
	if column != nil {
		isBinary = isBinaryColumn(column) || isBinary && column.Collation != nil && column.Collation.CharacterSet == "latin1"
	}
	switch {
	case field.IsNull:
		return rowcodec.Value{}, nil
	case field.Text == "" && column != nil && isEmptyFieldNull(field, column):
		l.recordWarning(readEmptyFieldAsNull)
		return rowcodec.Value{}, nil
	case l.refusesQuotes && strings.HasPrefix(field.Text, `"`):
		return rowcodec.Value{}, sqlerror.New(sqlerror.IncorrectValue, `the field %.40s is quoted; add OPTIONALLY ENCLOSED BY '"', or ENCLOSED BY '' to keep the quotes`, field.Text)
	case isBinary:
		return rowcodec.NewBytes(field.GetBytes()), nil
	case column != nil && !utf8.ValidString(field.Text):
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
	} else if containsText(fields, "\n") && l.format.LineTerminator != "\n" {
		advice = `the file may need LINES TERMINATED BY '\n'`
	}
	return sqlerror.New(code, "the record that starts with %.40q has %d fields, expected %d; %s", fields[0].Text, len(fields), len(l.names), advice)
}
