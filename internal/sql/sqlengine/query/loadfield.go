package query

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/loaddata"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// textDecoders are the functions that parse text and return bytes.
var textDecoders = []string{"unhex", "from_base64", "uuid_to_bin", "inet6_aton"}

func isBinaryColumn(column *rowcodec.Column) bool {
	return column.ValueKind == rowcodec.KindBytes || column.IsBit()
}

func isStringColumn(column *rowcodec.Column) bool {
	return isBinaryColumn(column) || column.ValueKind == rowcodec.KindString && column.Kind != protocol.TypeKind_TYPE_JSON
}

func holdsEmptyString(column *rowcodec.Column) bool {
	return isStringColumn(column) || slices.Contains(column.EnumValues, "")
}

// isEmptyFieldNull reports whether column gets NULL for field, which has no text.
func isEmptyFieldNull(field loaddata.Field, column *rowcodec.Column) bool {
	return !holdsEmptyString(column) || field.StartsAtEndOfFile && column.Nullable && !isStringColumn(column)
}

func (l *Load) isBinaryFile() bool { return strings.EqualFold(l.format.CharacterSet, "binary") }

// isBinaryField reports whether the file has CHARACTER SET binary, or the field at fieldIndex
// supplies a binary column, either directly or as a user variable that no assignment decodes.
func (l *Load) isBinaryField(fieldIndex int) bool {
	if l.isBinaryFile() {
		return true
	} else if l.columnIndexes[fieldIndex] >= 0 {
		return isBinaryColumn(l.schema.Columns[l.columnIndexes[fieldIndex]])
	}
	isBinary := false
	for index, current := range l.current.assignments {
		value, name := l.node.Assignments[index].Value, l.names[fieldIndex]
		if decodesVariable(value, name) {
			return false
		}
		isBinary = isBinary || isBinaryColumn(l.schema.Columns[current.columnIndex]) && readsVariable(value, name)
	}
	return isBinary
}

// readsVariable reports whether root has the user variable name, which includes its "@", outside subqueries.
func readsVariable(root ast.Expr, name string) (isFound bool) {
	ast.Walk(root, func(node ast.Expr) {
		variable, isVariable := node.(*ast.Variable)
		isFound = isFound || isVariable && variable.Scope == ast.ScopeUser && "@"+variable.Name == name
	})
	return isFound
}

// decodesVariable reports whether root passes the user variable name to one of textDecoders.
func decodesVariable(root ast.Expr, name string) (isFound bool) {
	ast.Walk(root, func(node ast.Expr) {
		call, isCall := node.(*ast.Call)
		isFound = isFound || isCall && slices.Contains(textDecoders, call.Name) && readsVariable(call, name)
	})
	return isFound
}

// substringFunctions can remove the end of a field by its position.
var substringFunctions = []string{"left", "substring", "substr", "mid"}

func (l *Load) compileSubstrings(block *scope) (substrings []*scalar.Expression) {
	for _, assignment := range l.node.Assignments {
		ast.Walk(assignment.Value, func(node ast.Expr) {
			if call, isCall := node.(*ast.Call); isCall && slices.Contains(substringFunctions, call.Name) {
				substrings = append(substrings, block.compile(call))
			}
		})
	}
	return slices.DeleteFunc(substrings, func(call *scalar.Expression) bool { return call.IsVolatile || call.HasSubquery() })
}

// removesCarriageReturn reports whether the SET clause expects the CR that MySQL leaves in the last of fields:
// given that CR, one of its substrings is a part of the field before it, and without it another part.
func (l *Load) removesCarriageReturn(fields []loaddata.Field) bool {
	last := &fields[len(fields)-1]
	text := last.Text
	defer func() { last.Text = text }()
	evaluate := func(substring *scalar.Expression, input string) (output string, ok bool) {
		if last.Text = input; l.setFields(fields) != nil {
			return "", false
		}
		value, err := substring.Evaluate()
		return value.Text(), err == nil && !value.IsNull()
	}
	return slices.ContainsFunc(l.substrings, func(substring *scalar.Expression) bool {
		withCR, ok := evaluate(substring, text+"\r")
		if !ok || !strings.Contains(strings.ToLower(text), strings.ToLower(withCR)) {
			return false
		}
		withoutCR, ok := evaluate(substring, text)
		return ok && withoutCR != withCR
	})
}

// restoreCarriageReturn appends the CR of a CRLF to the last of fields if that is binary in a file with LF
// line ends, or if the SET clause removes it. It never drops that CR from a binary field, and records a warning if text may lose one.
func (l *Load) restoreCarriageReturn(fields []loaddata.Field, hasLFLineEnds bool) error {
	field, columnIndex := &fields[len(fields)-1], l.columnIndexes[len(fields)-1]
	switch {
	case columnIndex >= 0 && !isStringColumn(l.schema.Columns[columnIndex]):
	case l.isLastFieldBinary && (hasLFLineEnds || l.isBinaryFile() && columnIndex >= 0 && isBinaryColumn(l.schema.Columns[columnIndex])):
		field.Text, field.IsNull = field.Text+"\r", false
	case l.removesCarriageReturn(fields):
		field.Text += "\r"
		l.recordWarning(keptCarriageReturn)
	case l.isLastFieldBinary:
		return sqlerror.New(sqlerror.DataTruncated, `the CR after the binary field %.40q can be data or part of the line end; `+
			`use LINES TERMINATED BY '\r\n' if lines end with CRLF. If it is data, escape it as \r, or load a binary column with CHARACTER SET binary`, field.Text)
	case hasLFLineEnds || !utf8.ValidString(field.Text):
		l.recordWarning(droppedCarriageReturn)
	}
	return nil
}
