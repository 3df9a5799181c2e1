package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// As in MySQL's scan of an index, a DELETE keeps a match that ON DELETE SET NULL of an
// earlier match has changed so that it no longer matches. MySQL's plans that sort delete it.

// listDetachingKeys returns the self-referencing ON DELETE SET NULL keys that apply to an unordered DELETE of one table.
func (c *change) listDetachingKeys() (keys []*rowcodec.ForeignKey) {
	if !c.isDelete || len(c.from.tables) > 1 || len(c.matches.order) > 0 || c.Batch != nil {
		return nil
	}
	for _, key := range c.targets[0].schema.References {
		if key.Child == key.Parent && key.Definition.OnDelete == protocol.ForeignKey_SET_NULL && txn.ChecksForeignKeys(c.Context) {
			keys = append(keys, key)
		}
	}
	return keys
}

// excludeDetachedRows takes matches in primary key order, and returns those that still match after the deletion of the earlier ones.
// It keeps all if they reach the LIMIT, because it has no others to replace them.
func (c *change) excludeDetachedRows(matches [][]rowcodec.Value) (remaining [][]rowcodec.Value, err error) {
	keys := c.listDetachingKeys()
	if keys == nil || len(matches) == c.matches.limit {
		return matches, nil
	}
	c.sortByScannedKey(matches, keys)
	only, isDeleted := c.targets[0], map[string]bool{}
	rules := c.compileRules(only.schema)
	for _, match := range matches {
		row := slices.Clone(match)
		for _, key := range keys {
			if isDeleted[encodeReference(key, row)] {
				for _, columnIndex := range key.Columns {
					row[columnIndex] = rowcodec.Value{}
				}
			}
		}
		isMatch := slices.Equal(row, match)
		if !isMatch {
			if err := rules.apply(row, len(remaining)+1); err != nil {
				return nil, err
			} else if isMatch, err = c.testConditions(row); err != nil {
				return nil, err
			}
		}
		if !isMatch {
			continue
		}
		remaining = append(remaining, match)
		for _, key := range keys {
			child := make([]rowcodec.Value, len(row))
			for position, columnIndex := range key.Columns {
				child[columnIndex] = row[key.ParentColumns[position]]
			}
			if reference := encodeReference(key, child); reference != "" {
				isDeleted[reference] = true
			}
		}
	}
	return remaining, nil
}

// sortByScannedKey sorts matches by one of keys if the conditions list its values, and not those of the primary key.
// MySQL then scans the index of that key.
func (c *change) sortByScannedKey(matches [][]rowcodec.Value, keys []*rowcodec.ForeignKey) {
	only := c.targets[0]
	hasListedValues := func(columnIndex int) bool {
		return slices.ContainsFunc(c.conditions, func(condition *scalar.Expression) bool {
			return condition.Operator == expression.In && getTermID(condition.Operands[0]) == termID{source: only.source, columnIndex: columnIndex}
		})
	}
	position := slices.IndexFunc(keys, func(key *rowcodec.ForeignKey) bool { return hasListedValues(key.Columns[0]) })
	if position >= 0 && !hasListedValues(only.schema.Primary.Columns[0]) {
		order := only.listSortKeys(&rowcodec.Index{Columns: keys[position].Columns}, 0)
		slices.SortStableFunc(matches, func(left, right []rowcodec.Value) int { return compareRows(order, left, right) })
	}
}

// encodeReference returns the key of the parent of childRow, or "" if it has none.
func encodeReference(key *rowcodec.ForeignKey, childRow []rowcodec.Value) string {
	if slices.ContainsFunc(key.Columns, func(columnIndex int) bool { return childRow[columnIndex].IsNull() }) {
		return ""
	}
	return string(key.EncodeParentKey(childRow))
}

// testConditions evaluates WHERE again for row, except for the conditions that could give another result for the same row.
func (c *change) testConditions(row []rowcodec.Value) (isMatch bool, err error) {
	c.targets[0].source.Row = row
	for _, condition := range c.conditions {
		if condition.IsVolatile {
			continue
		} else if isMatch, err = condition.Test(); err != nil || !isMatch {
			return false, err
		}
	}
	return true, nil
}
