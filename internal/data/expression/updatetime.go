package expression

import (
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MarkCurrentTime returns node, a constant or parameter, as the value of NOW(). See KeepLaterTimes.
func MarkCurrentTime(node *Node) *Node {
	marked := *node
	marked.isCurrentTime = true
	return &marked
}

// skipTimeMark consumes the opRescale that encloses an assigned NOW(), and reports whether code starts with one.
func skipTimeMark(code *[]byte) bool {
	isMarked := len(*code) > callHeaderLength && Operator((*code)[0]) == opRescale
	if isMarked {
		*code = (*code)[callHeaderLength:]
	}
	return isMarked
}

// KeepLaterTimes adapts an update that shares the lock of lockedRow, because such updates commit in any order.
// Where it assigns the current time, it then keeps a later time that another update has stored since.
// increments is the non-nil UpdateAnalysis.Increments of assignments, and is changed to the same effect.
func (e *Evaluator) KeepLaterTimes(
	schema *rowcodec.Schema, assignments, lockedRow []byte, increments []*protocol.ColumnIncrement,
) []byte {
	e.schema, e.err = schema, nil
	c := compiler{code: make([]byte, 0, len(assignments)), schema: schema}
	for _, increment := range increments {
		target := e.readUvarint(&assignments)
		columnIndex, isOnUpdate, valueCode := int(target>>1), target&1 != 0, assignments
		c.code = binary.AppendUvarint(c.code, target)
		var constant rowcodec.Value
		isMarked := skipTimeMark(&assignments)
		if Operator(assignments[0]) == opConstant {
			constant = e.evaluate(&assignments, 0)
		} else {
			e.readCall(&assignments)
		}
		if !isOnUpdate && !isMarked {
			c.code = append(c.code, valueCode[:len(valueCode)-len(assignments)]...)
			continue
		}
		// A later time in lockedRow is not from a concurrent update, so it is replaced as in MySQL.
		replaced, _ := schema.DecodeColumn(lockedRow, columnIndex)
		if increment.KeepsLaterTime = true; isLaterTime(replaced, constant) {
			increment.ReplacedTime = rowcodec.AppendValue(nil, replaced)
		} else {
			replaced = rowcodec.Value{}
		}
		c.compileLaterTime(columnIndex, constant, replaced)
	}
	return c.code
}

// compileLaterTime emits IF(column > now [AND column <> replaced], column, now), which every release evaluates.
func (c *compiler) compileLaterTime(columnIndex int, now, replaced rowcodec.Value) {
	column := NewColumn(columnIndex)
	compileComparison := func(operator Operator, value rowcodec.Value) {
		start := c.beginCall(operator)
		c.compile(column)
		c.compileConstant(value)
		c.endCall(start)
	}
	choiceStart := c.beginCall(If)
	conditionStart := c.beginCall(And)
	compileComparison(Greater, now)
	if !replaced.IsNull() {
		compileComparison(NotEqual, replaced)
	}
	c.endCall(conditionStart)
	c.compileWrapped(column)
	c.compileWrapped(NewConstant(now))
	c.endCall(choiceStart)
}

// keepsStoredTime reports whether increment leaves stored in place of its decoded constant.
func keepsStoredTime(increment *protocol.ColumnIncrement, stored, constant rowcodec.Value) bool {
	if !increment.KeepsLaterTime || !isLaterTime(stored, constant) {
		return false
	}
	var replaced rowcodec.Value
	_, hasReplaced := rowcodec.ReadValue(&replaced, increment.ReplacedTime)
	return !hasReplaced || !compare(Equal, stored, replaced, nil).IsTrue()
}

func isLaterTime(left, right rowcodec.Value) bool { return compare(Greater, left, right, nil).IsTrue() }
