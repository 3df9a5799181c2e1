package expression

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Code is in prefix order. Each instruction starts with its Operator:
//
//	opConstant            encoded value
//	opColumn, opInserted  column index (uvarint)
//	any other             attribute (1 byte), length of the operands (2 bytes), operands
//
// The attribute is the index of a comparison's collation in
// rowcodec.ListCollations, or the scale of opRescale. An assignment list is a
// sequence of (column index << 1 | isOnUpdate as a uvarint, expression).
const (
	callHeaderLength = 4
	// MaxCodeBytes limits the operands of one operator.
	MaxCodeBytes = 1<<16 - 1
)

// CompileFilter appends the code of condition.
func CompileFilter(code []byte, schema *rowcodec.Schema, condition *Node, parameters []rowcodec.Value) ([]byte, error) {
	c := compiler{code: code, schema: schema, parameters: parameters}
	c.compileCondition(condition)
	return c.finish()
}

// CompileExactNumber appends the code of an integer or decimal expression of at most maxDigitCount digits.
func CompileExactNumber(code []byte, schema *rowcodec.Schema, node *Node, maxDigitCount int) ([]byte, error) {
	c := compiler{code: code, schema: schema}
	result := c.compile(node)
	c.require(result.kind.IsExact() && result.integerDigits+result.scale <= maxDigitCount)
	return c.finish()
}

// CompileAssignments appends the code of assignments, and of setting the other
// ON UPDATE CURRENT_TIMESTAMP columns to now. A statement that can change a
// primary key column moves rows between partitions and is ErrUnsupported.
func CompileAssignments(code []byte, schema *rowcodec.Schema, assignments []Assignment, parameters []rowcodec.Value, now time.Time) ([]byte, error) {
	c := compiler{code: code, schema: schema, parameters: parameters}
	for _, assignment := range assignments {
		c.compileTarget(assignment.ColumnIndex, 0)
		// The router must see a new AUTO_INCREMENT value, so that it is never generated.
		if c.require(c.isUnsupported || !schema.Columns[assignment.ColumnIndex].Definition.AutoIncrement) {
			c.compileAssignedValue(schema.Columns[assignment.ColumnIndex], assignment.Value)
		}
	}
	for columnIndex, column := range schema.Columns {
		if column.Definition.OnUpdateSql == "" ||
			slices.ContainsFunc(assignments, func(assignment Assignment) bool { return assignment.ColumnIndex == columnIndex }) {
			continue
		}
		resolution := time.Second
		for range column.Scale {
			resolution /= 10
		}
		c.compileTarget(columnIndex, 1)
		c.compileConstant(rowcodec.NewDateTime(now.Truncate(resolution), column.Scale))
	}
	return c.finish()
}

// compiler checks operand types while it emits code. After a failed check it
// continues with meaningless code, which finish discards.
type compiler struct {
	code          []byte
	schema        *rowcodec.Schema
	parameters    []rowcodec.Value
	depth         int
	isUnsupported bool
}

// resultType is what is known about an expression's non-NULL values.
type resultType struct {
	kind rowcodec.Kind
	// Of exact numbers; integerDigits is an upper bound.
	integerDigits, scale int
	// Nil for a string that derives from constants only.
	collation *rowcodec.Collation
	// isPadded marks a computed decimal, datetime or time, which MySQL may show with other trailing zeros.
	isPadded bool
}

func (c *compiler) require(condition bool) bool {
	c.isUnsupported = c.isUnsupported || !condition
	return !c.isUnsupported
}

func (c *compiler) finish() ([]byte, error) {
	if c.isUnsupported {
		return nil, ErrUnsupported
	}
	return c.code, nil
}

func (c *compiler) compileTarget(columnIndex int, isOnUpdate uint64) {
	c.require(uint(columnIndex) < uint(len(c.schema.Columns)) && !slices.Contains(c.schema.Primary.Columns, columnIndex))
	c.code = binary.AppendUvarint(c.code, uint64(columnIndex)<<1|isOnUpdate)
}

// getConstant returns the value of a literal or parameter.
func (c *compiler) getConstant(node *Node) (rowcodec.Value, bool) {
	if node.operator == opParameter && c.require(uint(node.index) < uint(len(c.parameters))) {
		return c.parameters[node.index], true
	}
	return node.value, node.operator == opConstant
}

// getColumn returns the column that node refers to, or nil.
func (c *compiler) getColumn(node *Node) *rowcodec.Column {
	if (node.operator == opColumn || node.operator == opInserted) && c.require(uint(node.index) < uint(len(c.schema.Columns))) {
		return c.schema.Columns[node.index]
	}
	return nil
}

func (c *compiler) compile(node *Node) resultType {
	if value, ok := c.getConstant(node); ok {
		return c.compileConstant(value)
	}
	if column := c.getColumn(node); column != nil {
		c.code = binary.AppendUvarint(append(c.code, byte(node.operator)), uint64(node.index))
		return getColumnType(column)
	}
	if !c.require(node.operator != opRescale && hasOperandCount(node.operator, len(node.operands))) {
		return resultType{}
	}
	start := c.beginCall(node.operator)
	result := c.compileOperands(node, start)
	c.endCall(start)
	result.isPadded = result.kind == rowcodec.KindDecimal || result.kind == rowcodec.KindDateTime || result.kind == rowcodec.KindTime
	return result
}

func (c *compiler) compileConstant(value rowcodec.Value) resultType {
	isFixedDouble := value.Kind() == rowcodec.KindDouble && value.Scale() > 0
	c.require(value.Kind() != rowcodec.KindEnum && !value.IsJSON() && !isFixedDouble)
	c.code = rowcodec.AppendValue(append(c.code, byte(opConstant)), value)
	result := resultType{kind: value.Kind(), scale: value.Scale()}
	if value.Kind().IsInteger() {
		result.integerDigits = maxIntegerDigits
	} else if value.Kind() == rowcodec.KindDecimal {
		result.integerDigits = max(value.CountDigits()-value.Scale(), 0)
	}
	return result
}

func (c *compiler) beginCall(operator Operator) (start int) {
	c.depth++
	c.require(c.depth <= MaxDepth)
	c.code = append(c.code, byte(operator), 0, 0, 0)
	return len(c.code) - callHeaderLength
}

func (c *compiler) endCall(start int) {
	c.depth--
	length := len(c.code) - start - callHeaderLength
	c.require(length <= MaxCodeBytes)
	binary.BigEndian.PutUint16(c.code[start+2:], uint16(length))
}

func (c *compiler) setAttribute(start, attribute int) { c.code[start+1] = byte(attribute) }

func hasOperandCount(operator Operator, count int) bool {
	switch operator {
	case Negate, IsNull, Not:
		return count == 1
	case Between, If:
		return count == 3
	case In:
		return count >= 2
	case And, Or, Coalesce, Concat:
		return count >= 1
	default:
		return operator >= Add && operator <= NullSafeEqual && count == 2
	}
}

func (c *compiler) compileOperands(node *Node, start int) resultType {
	switch node.operator {
	case Add, Subtract, Multiply:
		return c.compileArithmetic(node)
	case Negate:
		return c.compileNegation(node.operands[0])
	case Coalesce:
		return c.compileAlternatives(node.operands)
	case If:
		c.compileCondition(node.operands[0])
		return c.compileAlternatives(node.operands[1:])
	case Concat:
		return c.compileConcatenation(node.operands)
	case IsNull:
		c.compile(node.operands[0])
	case And, Or, Not:
		for _, operand := range node.operands {
			c.compileCondition(operand)
		}
	default:
		collation := c.compileComparison(node)
		c.setAttribute(start, max(slices.Index(rowcodec.ListCollations(), collation), 0))
	}
	return resultType{kind: rowcodec.KindInt, integerDigits: 1}
}

func (c *compiler) compileCondition(node *Node) {
	kind := c.compile(node).kind
	c.require(kind == rowcodec.KindNull || kind.IsNumber())
}
