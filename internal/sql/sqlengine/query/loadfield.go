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

// isBinaryField reports whether the file has CHARACTER SET binary, or the field at fieldIndex
// supplies a binary column, either directly or as a user variable.
func (l *Load) isBinaryField(fieldIndex int) bool {
	isBinaryColumn := func(columnIndex int) bool { return l.schema.Columns[columnIndex].ValueKind == rowcodec.KindBytes }
	if strings.EqualFold(l.format.CharacterSet, "binary") {
		return true
	} else if l.columnIndexes[fieldIndex] >= 0 {
		return isBinaryColumn(l.columnIndexes[fieldIndex])
	}
	for index, current := range l.current.assignments {
		if isBinaryColumn(current.columnIndex) && readsUndecodedVariable(l.node.Assignments[index].Value, l.names[fieldIndex]) {
			return true
		}
	}
	return false
}

// readsUndecodedVariable reports whether root has the user variable name, which includes
// its "@", outside the arguments of textDecoders and outside subqueries.
func readsUndecodedVariable(root ast.Expr, name string) (isFound bool) {
	isDecoded := map[*ast.Variable]bool{}
	ast.Walk(root, func(node ast.Expr) {
		if call, ok := node.(*ast.Call); ok && slices.Contains(textDecoders, call.Name) {
			ast.Walk(call, func(operand ast.Expr) {
				if variable, ok := operand.(*ast.Variable); ok {
					isDecoded[variable] = true
				}
			})
		} else if variable, ok := node.(*ast.Variable); ok && variable.Scope == ast.ScopeUser && "@"+variable.Name == name {
			isFound = isFound || !isDecoded[variable]
		}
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
