package expression

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxHashedStringBytes keeps ReadNumber about as cheap as the comparison.
const maxHashedStringBytes = 32

// Precondition is the comparison of an integer, decimal or date column with a constant, or the equality of a string column with one,
// among the comparisons of columns with constants that start a conjunction. If it is false for a row, the filter is false without an error.
type Precondition struct {
	ColumnIndex int

	schema   *rowcodec.Schema
	constant int64 // In the unit of ReadNumber.
	// isAccepted is indexed by the order of the column's number against constant, plus one.
	isAccepted [3]bool
}

// FindPrecondition returns the first that is not on one of skippedColumns, or nil.
func FindPrecondition(schema *rowcodec.Schema, filter []byte, skippedColumns []int) *Precondition {
	for e := (Evaluator{schema: schema}); len(filter) > 0; {
		operator := Operator(filter[0])
		switch operator {
		case And:
			_, operands := e.readCall(&filter)
			filter = slices.Concat(operands, filter)
			continue
		case Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual:
		default:
			return nil
		}
		collationIndex, operands := e.readCall(&filter)
		if len(operands) == 0 || Operator(operands[0]) != opColumn {
			return nil
		}
		operands = operands[1:]
		columnIndex := e.readUvarint(&operands)
		if e.err != nil || columnIndex >= uint64(len(schema.Columns)) || len(operands) == 0 || Operator(operands[0]) != opConstant {
			return nil
		}
		p, isNumber := Precondition{ColumnIndex: int(columnIndex), schema: schema}, false
		p.constant, isNumber = p.convertValue(e.evaluate(&operands, 0))
		if column := schema.Columns[columnIndex]; column.ValueKind.IsString() { // A hash has no order, and can collide.
			isNumber = isNumber && operator == Equal && slices.Index(rowcodec.ListCollations(), column.Collation) == collationIndex
		}
		if isNumber && !slices.Contains(skippedColumns, p.ColumnIndex) {
			for index := range p.isAccepted {
				p.isAccepted[index] = compare(operator, rowcodec.NewInt(int64(index)), rowcodec.NewInt(1), nil).IsTrue()
			}
			return new(p)
		}
	}
	return nil
}

// convertValue maps the values that are comparable with the column to numbers of the same order, if it can do so exactly.
// Equal strings get equal numbers.
func (p *Precondition) convertValue(value rowcodec.Value) (number int64, ok bool) {
	switch column := p.schema.Columns[p.ColumnIndex]; {
	case column.ValueKind.HasDate() && value.Kind().HasDate():
		return value.Int(), true
	case column.ValueKind.IsExact() && value.Kind().IsExact() && value.Scale() <= column.Scale:
		return value.Rescale(column.Scale).GetSmallCoefficient()
	case column.ValueKind.IsString() && value.Kind().IsString() && column.Collation != nil && len(value.Text()) <= maxHashedStringBytes:
		return int64(xxh3.Hash(column.Collation.AppendKey(make([]byte, 0, 4*maxHashedStringBytes), value.Text()))), true
	}
	return 0, false
}

// ReadNumber returns the column of an encoded row. It depends only on the schema and the column.
// ok is false for NULL, a number beyond 64 bits and a long string.
func (p *Precondition) ReadNumber(row []byte) (number int64, ok bool) {
	value, _ := p.schema.DecodeColumn(row, p.ColumnIndex) // NULL after an error, which the filter reports.
	return p.convertValue(value)
}

// Rejects reports whether the filter is false for the rows for which ReadNumber returns number.
func (p *Precondition) Rejects(number int64) bool {
	return !p.isAccepted[cmp.Compare(number, p.constant)+1]
}
