package fastpath

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// maxDoubleDigitCount is the number of decimal digits that every conversion to a double preserves.
const maxDoubleDigitCount = 15

// decimalRange is a BETWEEN on a DECIMAL column with scale fractional digits. If its bounds differ in kind and one is
// inexact, MySQL and the engine compare all three operands as doubles. A template compares each bound in its own type.
type decimalRange struct {
	*ast.Between
	scale int
}

// findDecimalRanges returns those of statement, which has a template on schema.
func findDecimalRanges(statement any, schema *rowcodec.Schema) (ranges []decimalRange) {
	var condition ast.Expr
	var assignments []ast.Assignment
	switch statement := statement.(type) {
	case *ast.Select:
		condition = statement.Where
	case *ast.Update:
		condition, assignments = statement.Where, statement.Assignments
	case *ast.Delete:
		condition = statement.Where
	case *ast.Insert:
		assignments = statement.OnDuplicate
	}
	visit := func(node ast.Expr) {
		if between, isBetween := node.(*ast.Between); isBetween {
			if column, isColumn := between.Operand.(*ast.Column); isColumn {
				if index := schema.FindColumn(column.Name); index >= 0 && schema.Columns[index].ValueKind == rowcodec.KindDecimal {
					ranges = append(ranges, decimalRange{between, schema.Columns[index].Scale})
				}
			}
		}
	}
	ast.Walk(condition, visit)
	for _, assignment := range assignments {
		ast.Walk(assignment.Value, visit)
	}
	return ranges
}

// needsEngine reports whether MySQL's comparison as doubles can give another result for parameters than the template.
func (r decimalRange) needsEngine(parameters []rowcodec.Value) bool {
	lower, upper := getBoundValue(r.Lower, parameters), getBoundValue(r.Upper, parameters)
	if lower.Kind() == upper.Kind() || isExactBound(r.Lower, lower) && isExactBound(r.Upper, upper) {
		return false
	}
	return !r.comparesExactlyAsDouble(lower) || !r.comparesExactlyAsDouble(upper)
}

// isExactBound reports whether value is an exact number, or the string of a placeholder, which MySQL reads as a decimal.
func isExactBound(bound ast.Expr, value rowcodec.Value) bool {
	parameter, isParameter := bound.(*ast.Parameter)
	return value.Kind().IsExact() || isParameter && !parameter.IsLiteral && value.Kind().IsString()
}

// getBoundValue returns NULL unless bound is a parameter or a literal.
func getBoundValue(bound ast.Expr, parameters []rowcodec.Value) rowcodec.Value {
	switch bound := bound.(type) {
	case *ast.Parameter:
		return parameters[bound.Index]
	case *ast.Literal:
		return bound.Value
	}
	return rowcodec.Value{}
}

// comparesExactlyAsDouble reports whether no other value of the column converts to the same double as bound.
func (r decimalRange) comparesExactlyAsDouble(bound rowcodec.Value) bool {
	if bound.IsNull() {
		return true
	}
	var buffer [32]byte
	text := bytes.TrimPrefix(bound.AppendText(buffer[:0]), []byte("-"))
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	return bound.Kind() != rowcodec.KindFloat && len(bytes.Trim(text, "0123456789.")) == 0 &&
		len(integer)+max(len(fraction), r.scale) <= maxDoubleDigitCount
}
