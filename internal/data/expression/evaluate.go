package expression

import (
	"encoding/binary"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// keepScale is the attribute of an opRescale that has no effect.
const keepScale = 0xff

const (
	// MeteredValueBytes is what each value counts for Evaluator.Meter, in addition to its text.
	MeteredValueBytes = 4
	// constantTextDivisor discounts the text of a constant. It is not copied, and a
	// comparison with it seldom reads more of it than of the other operand.
	constantTextDivisor = 64
)

// Evaluator evaluates code with reusable buffers. The zero value is ready. It
// is not safe for concurrent use. All its own errors are *sqlerror.Error.
type Evaluator struct {
	// Meter, if not nil, gets the size of each value that is evaluated, which the time of an evaluation
	// is proportional to. Its error ends the evaluation. Replicas must agree on these sizes, so they never change.
	Meter func(byteCount int) error
	// UpdateTimeLimiter, if not nil, keeps ON UPDATE values from going backwards.
	UpdateTimeLimiter UpdateTimeLimiter

	schema *rowcodec.Schema
	// Match decodes columns from encodedRow on demand. Assign uses row instead.
	encodedRow, encodedInsertedRow []byte
	row, originalRow               []rowcodec.Value
	// The first error. Evaluation yields NULL from then on.
	err error
}

// Match reports whether filter is true for the encoded row. An empty filter matches.
func (e *Evaluator) Match(schema *rowcodec.Schema, filter, row []byte) (bool, error) {
	if len(filter) == 0 {
		return true, nil
	}
	e.schema, e.encodedRow, e.encodedInsertedRow, e.row, e.err = schema, row, nil, e.row[:0], nil
	value := e.evaluate(&filter, 0)
	e.requireWellFormed(len(filter) == 0)
	return e.err == nil && value.IsTrue(), e.err
}

// Evaluate returns the value of code, from CompileExactNumber, for a decoded row.
func (e *Evaluator) Evaluate(schema *rowcodec.Schema, code []byte, row []rowcodec.Value) (rowcodec.Value, error) {
	e.schema, e.encodedInsertedRow, e.row, e.err = schema, nil, append(e.row[:0], row...), nil
	value := e.evaluate(&code, 0)
	e.requireWellFormed(len(code) == 0)
	return value, e.err
}

// Assign applies assignments from left to right, each seeing the results of the
// earlier ones, and appends the updated encoding of row to buffer. insertedRow
// is nil except for ON DUPLICATE KEY UPDATE.
func (e *Evaluator) Assign(buffer []byte, schema *rowcodec.Schema, assignments, row, insertedRow []byte) (updatedRow []byte, changed bool, err error) {
	e.schema, e.encodedInsertedRow = schema, insertedRow
	e.originalRow, e.err = schema.DecodeRow(e.originalRow[:0], row)
	e.row = append(e.row[:0], e.originalRow...)
	for len(assignments) > 0 && e.err == nil {
		target := e.readUvarint(&assignments)
		columnIndex, isOnUpdate := target>>1, target&1 != 0
		e.requireWellFormed(columnIndex < uint64(len(e.row)) && !slices.Contains(schema.Primary.Columns, int(columnIndex)))
		value := e.evaluate(&assignments, 0)
		if e.err == nil && (!isOnUpdate || !slices.Equal(e.row, e.originalRow)) {
			if isOnUpdate {
				value = ChooseUpdateTime(e.UpdateTimeLimiter, value, e.row[columnIndex])
			}
			e.row[columnIndex], e.err = schema.Columns[columnIndex].Convert(value, 1)
		}
	}
	if e.err != nil {
		return nil, false, e.err
	}
	updatedRow, err = schema.AppendRow(buffer, e.row)
	return updatedRow, !slices.Equal(e.row, e.originalRow), err
}

func (e *Evaluator) requireWellFormed(condition bool) bool {
	if !condition && e.err == nil {
		e.err = sqlerror.New(sqlerror.Unknown, "evaluate an expression on table %s: malformed code", e.schema.Table.Name)
	}
	return e.err == nil
}

// keepError records err unless there is an earlier one, and returns value.
func (e *Evaluator) keepError(value rowcodec.Value, err error) rowcodec.Value {
	if e.err == nil {
		e.err = err
	}
	return value
}

func (e *Evaluator) readUvarint(code *[]byte) uint64 {
	number, length := binary.Uvarint(*code)
	if e.requireWellFormed(length > 0) {
		*code = (*code)[length:]
	}
	return number
}

// hasOperand reports whether evaluation should continue with operands.
func (e *Evaluator) hasOperand(operands []byte) bool { return len(operands) > 0 && e.err == nil }

// evaluate consumes one expression of code.
func (e *Evaluator) evaluate(code *[]byte, depth int) rowcodec.Value {
	instruction := *code
	value := e.evaluateUnmetered(code, depth)
	if e.Meter != nil && e.err == nil {
		textBytes := len(value.Text())
		if Operator(instruction[0]) == opConstant {
			textBytes /= constantTextDivisor
		}
		e.err = e.Meter(MeteredValueBytes + textBytes)
	}
	return value
}

func (e *Evaluator) evaluateUnmetered(code *[]byte, depth int) (value rowcodec.Value) {
	if !e.requireWellFormed(len(*code) > 0 && depth <= MaxDepth) {
		return value
	}
	switch operator := Operator((*code)[0]); operator {
	case opConstant:
		rest, ok := rowcodec.ReadValue(&value, (*code)[1:])
		if *code = rest; !e.requireWellFormed(ok) {
			return rowcodec.Value{}
		}
		return value
	case opColumn, opInserted:
		*code = (*code)[1:]
		return e.readColumn(operator, e.readUvarint(code))
	default:
		attribute, operands := e.readCall(code)
		return e.evaluateCall(operator, attribute, operands, depth+1)
	}
}

// readCall consumes an instruction with operands, without evaluating them.
func (e *Evaluator) readCall(code *[]byte) (attribute int, operands []byte) {
	call := *code
	if !e.requireWellFormed(len(call) >= callHeaderLength) {
		return 0, nil
	}
	end := callHeaderLength + int(binary.BigEndian.Uint16(call[2:]))
	if !e.requireWellFormed(end <= len(call)) {
		return 0, nil
	}
	*code = call[end:]
	return int(call[1]), call[callHeaderLength:end]
}

func (e *Evaluator) readColumn(operator Operator, columnIndex uint64) rowcodec.Value {
	switch {
	case !e.requireWellFormed(columnIndex < uint64(len(e.schema.Columns))):
		return rowcodec.Value{}
	case operator == opInserted && e.encodedInsertedRow == nil:
		return rowcodec.Value{}
	case operator == opInserted:
		return e.keepError(e.schema.DecodeColumn(e.encodedInsertedRow, int(columnIndex)))
	case len(e.row) > 0:
		return e.row[columnIndex]
	default:
		return e.keepError(e.schema.DecodeColumn(e.encodedRow, int(columnIndex)))
	}
}

func (e *Evaluator) evaluateCall(operator Operator, attribute int, operands []byte, depth int) rowcodec.Value {
	first := e.evaluate(&operands, depth)
	switch operator {
	case Add:
		return e.keepError(rowcodec.Add(first, e.evaluate(&operands, depth)))
	case Subtract:
		return e.keepError(rowcodec.Subtract(first, e.evaluate(&operands, depth)))
	case Multiply:
		return e.keepError(rowcodec.Multiply(first, e.evaluate(&operands, depth)))
	case Negate:
		return e.keepError(rowcodec.Negate(first))
	case IsNull:
		return rowcodec.NewBoolean(first.IsNull())
	case Not:
		if first.IsNull() {
			return first
		}
		return rowcodec.NewBoolean(!first.IsTrue())
	case And, Or:
		return e.evaluateConnective(operator == Or, first, operands, depth)
	case Coalesce:
		for first.IsNull() && e.hasOperand(operands) {
			first = e.evaluate(&operands, depth)
		}
		return first
	case If:
		// The compiler wraps each branch in opRescale, so it can be skipped.
		if !first.IsTrue() {
			e.readCall(&operands)
		}
		return e.evaluate(&operands, depth)
	case opRescale:
		if attribute <= rowcodec.MaxDecimalScale && first.Kind().IsExact() {
			return first.Rescale(attribute)
		}
		return first
	case Concat:
		return e.evaluateConcatenation(first, operands, depth)
	}
	collations := rowcodec.ListCollations()
	if !e.requireWellFormed(operator >= Equal && operator <= Between && attribute < len(collations)) {
		return rowcodec.Value{}
	}
	return e.evaluateComparison(operator, collations[attribute], first, operands, depth)
}

// evaluateConnective evaluates operands until one equals decisive, which is true for OR.
func (e *Evaluator) evaluateConnective(decisive bool, value rowcodec.Value, operands []byte, depth int) rowcodec.Value {
	result := rowcodec.NewBoolean(!decisive)
	for ; ; value = e.evaluate(&operands, depth) {
		if value.IsNull() {
			result = value
		} else if value.IsTrue() == decisive {
			return rowcodec.NewBoolean(decisive)
		}
		if !e.hasOperand(operands) {
			return result
		}
	}
}

func (e *Evaluator) evaluateConcatenation(value rowcodec.Value, operands []byte, depth int) rowcodec.Value {
	var text []byte
	for ; !value.IsNull(); value = e.evaluate(&operands, depth) {
		if text = value.AppendText(text); len(text) > rowcodec.MaxRowBytes {
			return e.keepError(rowcodec.Value{}, sqlerror.New(sqlerror.RowTooLarge, "Result of CONCAT exceeds the row size limit of %d bytes", rowcodec.MaxRowBytes))
		}
		if !e.hasOperand(operands) {
			return rowcodec.NewText(text)
		}
	}
	return value
}

func (e *Evaluator) evaluateComparison(operator Operator, collation *rowcodec.Collation, left rowcodec.Value, operands []byte, depth int) rowcodec.Value {
	if left.IsNull() && operator != NullSafeEqual {
		return left
	}
	right := e.evaluate(&operands, depth)
	switch operator {
	case NullSafeEqual:
		return rowcodec.NewBoolean(left.IsNull() && right.IsNull() || compare(Equal, left, right, collation).IsTrue())
	case Between:
		isAbove := compare(GreaterOrEqual, left, right, collation)
		isBelow := compare(LessOrEqual, left, e.evaluate(&operands, depth), collation)
		if isAbove.IsTrue() || isAbove.IsNull() && isBelow == rowcodec.NewBoolean(false) {
			return isBelow
		}
		return isAbove
	case In:
		result := rowcodec.NewBoolean(false)
		for ; ; right = e.evaluate(&operands, depth) {
			if isEqual := compare(Equal, left, right, collation); isEqual != rowcodec.NewBoolean(false) {
				result = isEqual
			}
			if result.IsTrue() || !e.hasOperand(operands) {
				return result
			}
		}
	default:
		return compare(operator, left, right, collation)
	}
}

func compare(operator Operator, left, right rowcodec.Value, collation *rowcodec.Collation) rowcodec.Value {
	order, ok := rowcodec.Compare(left, right, collation)
	switch {
	case !ok:
		return rowcodec.Value{}
	case order < 0:
		return rowcodec.NewBoolean(operator == Less || operator == LessOrEqual || operator == NotEqual)
	case order > 0:
		return rowcodec.NewBoolean(operator == Greater || operator == GreaterOrEqual || operator == NotEqual)
	default:
		return rowcodec.NewBoolean(operator == Equal || operator == LessOrEqual || operator == GreaterOrEqual)
	}
}
