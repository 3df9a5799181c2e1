package fastpath

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// accessPath says how the rows of a WHERE clause are found.
type accessPath struct {
	index *rowcodec.Index
	// equalValueIndexes holds the value of each leading key column of index.
	equalValueIndexes []int
	// lower and upper, which may be nil, bound the next key column. They narrow
	// the scan only; filter still holds their conditions.
	lower, upper *columnBound
	// filter holds all conditions but the equalities above. It may be nil.
	filter *expression.Node
	// tiedValueIndexes holds pairs of values that must be equal for the bounds to hold; see addKeysetBound.
	tiedValueIndexes [][2]int
	// isNarrowable says that the engine would use a further condition on the next key column.
	isNarrowable bool
}

// columnBound is the condition "column > value", or >=, <, <=.
type columnBound struct {
	valueIndex  int
	isInclusive bool
}

// isPoint reports whether the path selects at most one row, by its primary key.
func (a *accessPath) isPoint(schema *rowcodec.Schema) bool {
	return a.index == schema.Primary && len(a.equalValueIndexes) == len(a.index.KeyColumns)
}

// parseWhere returns the conjuncts of a required WHERE clause.
func (p *parser) parseWhere() []*term {
	p.require(p.acceptKeywords("where"))
	return appendConjuncts(nil, p.parseExpression())
}

func appendConjuncts(conjuncts []*term, condition *term) []*term {
	if condition.operator != expression.And {
		return append(conjuncts, condition)
	}
	for _, operand := range condition.operands {
		conjuncts = appendConjuncts(conjuncts, operand)
	}
	return conjuncts
}

// comparesColumn reports whether t is a call with the column first and only values after it.
func (t *term) comparesColumn(columnIndex int) bool {
	return len(t.operands) >= 2 && t.operands[0].isColumn && t.operands[0].index == columnIndex &&
		!slices.ContainsFunc(t.operands[1:], func(operand *term) bool { return !operand.isValue })
}

// findEquality returns the position of "column = value" in conjuncts, or -1.
func findEquality(conjuncts []*term, columnIndex int) int {
	return slices.IndexFunc(conjuncts, func(conjunct *term) bool {
		return conjunct.operator == expression.Equal && conjunct.comparesColumn(columnIndex)
	})
}

func newAccessPath(index *rowcodec.Index, conjuncts []*term) *accessPath {
	path := &accessPath{index: index}
	remaining := slices.Clone(conjuncts)
	for _, columnIndex := range index.GetRangeColumns() {
		position := findEquality(remaining, columnIndex)
		if position < 0 {
			path.findBounds(remaining, columnIndex)
			break
		}
		path.equalValueIndexes = append(path.equalValueIndexes, remaining[position].operands[1].index)
		remaining = slices.Delete(remaining, position, position+1)
	}
	if len(remaining) == 1 {
		path.filter = remaining[0].node
	} else if len(remaining) > 1 {
		path.filter = expression.NewCall(expression.And, listNodes(remaining)...)
	}
	return path
}

// providesOrder reports whether the index order is also the order of orderColumns.
func (a *accessPath) providesOrder(orderColumns []int) bool {
	keyColumns := a.index.GetRangeColumns()
	fixed, free := keyColumns[:len(a.equalValueIndexes)], keyColumns[len(a.equalValueIndexes):]
	for _, columnIndex := range orderColumns {
		switch {
		case len(fixed) == len(keyColumns) || slices.Contains(fixed, columnIndex):
		case len(free) > 0 && free[0] == columnIndex:
			free = free[1:]
		default:
			return false
		}
	}
	return true
}

// getSelectivity ranks paths: each equality counts more than a bounded range.
func (a *accessPath) getSelectivity() int {
	if a.lower != nil || a.upper != nil {
		return 2*len(a.equalValueIndexes) + 1
	}
	return 2 * len(a.equalValueIndexes)
}

// chooseAccessPath returns a path with the most equalities that also gives the
// order. It returns nil if the rows need sorting, if the engine could read fewer keys,
// or if the path does not fix the first partition column and so would read every partition.
func chooseAccessPath(schema *rowcodec.Schema, conjuncts []*term, orderColumns []int) *accessPath {
	var best *accessPath
	maxEqualityCount := 0
	for _, index := range append([]*rowcodec.Index{schema.Primary}, schema.Indexes...) {
		if index != schema.Primary && !index.Public {
			continue
		}
		path := newAccessPath(index, conjuncts)
		if path.isPoint(schema) {
			return path
		} else if path.isNarrowable && len(path.equalValueIndexes) > 0 {
			return nil
		}
		equalityCount := len(path.equalValueIndexes)
		maxEqualityCount = max(maxEqualityCount, equalityCount)
		isRouted := slices.Contains(index.KeyColumns[:equalityCount], schema.PartitionColumns[0])
		if isRouted && path.providesOrder(orderColumns) && (best == nil || path.getSelectivity() > best.getSelectivity()) {
			best = path
		}
	}
	for _, index := range schema.GlobalIndexes {
		equalityCount := len(newAccessPath(index, conjuncts).equalValueIndexes)
		if maxEqualityCount = max(maxEqualityCount, equalityCount); index.Unique && equalityCount >= len(index.Columns) {
			return nil
		}
	}
	if best == nil || len(best.equalValueIndexes) < maxEqualityCount {
		return nil
	}
	return best
}

// convertEqualValue converts the value of the key column at position.
func (a *accessPath) convertEqualValue(e *execution, position int) (rowcodec.Value, error) {
	column := e.schema.Columns[a.index.KeyColumns[position]]
	value, match := column.ConvertKey(e.values[a.equalValueIndexes[position]])
	if match != rowcodec.MatchKey {
		return value, ErrUnsupported
	}
	return value, nil
}

// encodeKey returns the storage key of a point path.
func (a *accessPath) encodeKey(e *execution) (key []byte, err error) {
	row := e.resetRow()
	for position, columnIndex := range a.index.KeyColumns {
		if row[columnIndex], err = a.convertEqualValue(e, position); err != nil {
			return nil, err
		}
	}
	return e.keepAppended(e.schema.AppendKey(e.buffer, row)), nil
}

func (a *accessPath) encodeRange(e *execution) (rowcodec.Range, error) {
	for _, pair := range a.tiedValueIndexes {
		if e.values[pair[0]] != e.values[pair[1]] {
			return rowcodec.Range{}, ErrUnsupported
		}
	}
	equalValues := e.resetRow()[:0]
	for position := range a.equalValueIndexes {
		value, err := a.convertEqualValue(e, position)
		if err != nil {
			return rowcodec.Range{}, err
		}
		equalValues = append(equalValues, value)
	}
	return e.schema.NewRange(a.index, equalValues, a.convertBound(e, a.lower, false), a.convertBound(e, a.upper, true)), nil
}

// convertBound returns no bound for a value that only the filter can compare.
func (a *accessPath) convertBound(e *execution, bound *columnBound, isUpper bool) rowcodec.Bound {
	if bound != nil {
		column := e.schema.Columns[a.index.KeyColumns[len(a.equalValueIndexes)]]
		if converted, match := column.ConvertBound(e.values[bound.valueIndex], bound.isInclusive, isUpper); match == rowcodec.MatchKey {
			return converted
		}
	}
	return rowcodec.Bound{}
}

func (a *accessPath) compileFilter(e *execution) ([]byte, error) {
	if a.filter == nil {
		return nil, nil
	}
	return e.keepEncoded(expression.CompileFilter(e.buffer, e.schema, a.filter, e.values))
}
