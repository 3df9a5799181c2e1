package query

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/loaddata"
)

// textDecoders are the functions that parse text and return bytes.
var textDecoders = []string{"unhex", "from_base64", "uuid_to_bin", "inet6_aton"}

func isStringColumn(column *rowcodec.Column) bool {
	return column.ValueKind == rowcodec.KindBytes || column.ValueKind == rowcodec.KindString && column.Kind != protocol.TypeKind_TYPE_JSON
}

func holdsEmptyString(column *rowcodec.Column) bool {
	return isStringColumn(column) || slices.Contains(column.EnumValues, "")
}

// isEmptyFieldNull reports whether column gets NULL for field, which has no text.
func isEmptyFieldNull(field loaddata.Field, column *rowcodec.Column) bool {
	return !holdsEmptyString(column) || field.StartsAtEndOfFile && column.Nullable && !isStringColumn(column)
}

// isBinaryField reports whether the file has CHARACTER SET binary, or the field at fieldIndex
// supplies a binary column, either directly or as a user variable that no assignment decodes.
func (l *Load) isBinaryField(fieldIndex int) bool {
	isBinaryColumn := func(columnIndex int) bool { return l.schema.Columns[columnIndex].ValueKind == rowcodec.KindBytes }
	if strings.EqualFold(l.format.CharacterSet, "binary") {
		return true
	} else if l.columnIndexes[fieldIndex] >= 0 {
		return isBinaryColumn(l.columnIndexes[fieldIndex])
	}
	isBinary := false
	for index, current := range l.current.assignments {
		value, name := l.node.Assignments[index].Value, l.names[fieldIndex]
		if decodesVariable(value, name) {
			return false
		}
		isBinary = isBinary || isBinaryColumn(current.columnIndex) && readsVariable(value, name)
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

// restoreCarriageReturn appends the CR of a CRLF to a binary last field of a file with LF line ends.
// It records a warning if a CR that it leaves out may be data.
func (l *Load) restoreCarriageReturn(field *loaddata.Field, columnIndex int, hasLFLineEnds bool) {
	switch {
	case columnIndex >= 0 && !isStringColumn(l.schema.Columns[columnIndex]):
	case l.isLastFieldBinary && hasLFLineEnds:
		field.Text, field.IsNull = field.Text+"\r", false
	case l.isLastFieldBinary || hasLFLineEnds || !utf8.ValidString(field.Text):
		l.recordWarning(droppedCarriageReturn)
	}
}
