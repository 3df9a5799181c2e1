package statemachine

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// partialAggregateBytes estimates one aggregate of one group in a response.
const partialAggregateBytes = 32

// pageAggregator computes the groups of one page.
type pageAggregator struct {
	*protocol.Aggregation
	schema *rowcodec.Schema
	// groupIndexes maps the encoded group columns to an index of groups.
	groupIndexes map[string]int
	groups       []*protocol.RowGroup
	byteCount    int
	// Reused buffers.
	buffer    []byte
	row       []rowcodec.Value
	evaluator expression.Evaluator
}

func newPageAggregator(schema *rowcodec.Schema, aggregation *protocol.Aggregation) (*pageAggregator, error) {
	columnIndexes := slices.Clone(aggregation.GroupColumns)
	for _, aggregate := range aggregation.Aggregates {
		columnIndexes = append(columnIndexes, aggregate.Column)
	}
	if schema == nil || len(columnIndexes) > 0 && int(slices.Max(columnIndexes)) >= len(schema.Columns) {
		return nil, newInvalidRequest("an aggregation requires a table with the columns %v", columnIndexes)
	}
	// Without repeated columns, the size of a group's key is bounded by that of its row.
	distinct := &protocol.Aggregation{
		GroupColumns: slices.Compact(slices.Sorted(slices.Values(aggregation.GroupColumns))), Aggregates: aggregation.Aggregates,
	}
	return &pageAggregator{Aggregation: distinct, schema: schema, groupIndexes: map[string]int{}}, nil
}

func (a *pageAggregator) addRow(encoded []byte) (err error) {
	if a.row, err = a.schema.DecodeRow(a.row[:0], encoded); err != nil {
		return err
	}
	return a.addDecodedRow(a.row, func() []byte { return bytes.Clone(encoded) })
}

// addDecodedRow calls encodeRow if row is the first of its group.
func (a *pageAggregator) addDecodedRow(row []rowcodec.Value, encodeRow func() []byte) (err error) {
	group := a.findOrAddGroup(row, encodeRow)
	group.RowCount++
	for index, aggregate := range a.Aggregates {
		value := row[aggregate.Column]
		if len(aggregate.Operand) > 0 && err == nil {
			value, err = a.evaluator.Evaluate(a.schema, aggregate.Operand, row)
		}
		if !value.IsNull() && err == nil {
			err = a.addValue(group.Partials[index], aggregate.Function, value)
		}
	}
	return err
}

func (a *pageAggregator) findOrAddGroup(row []rowcodec.Value, encodeRow func() []byte) *protocol.RowGroup {
	a.buffer = rowcodec.AppendColumns(a.buffer[:0], row, a.GroupColumns)
	if index, exists := a.groupIndexes[string(a.buffer)]; exists {
		return a.groups[index]
	}
	group := &protocol.RowGroup{FirstRow: encodeRow()}
	for range a.Aggregates {
		group.Partials = append(group.Partials, &protocol.PartialAggregate{})
	}
	a.groupIndexes[string(a.buffer)], a.groups = len(a.groups), append(a.groups, group)
	a.byteCount += len(group.FirstRow) + len(a.buffer) + partialAggregateBytes*(1+len(a.Aggregates))
	return group
}

func (a *pageAggregator) addValue(
	partial *protocol.PartialAggregate, function protocol.AggregateFunction, value rowcodec.Value,
) (err error) {
	partial.ValueCount++
	previous := rowcodec.NewDecimal(0, 0)
	_, hasPrevious := rowcodec.ReadValue(&previous, partial.Value)
	switch function {
	case protocol.AggregateFunction_AGGREGATE_COUNT:
		return nil
	case protocol.AggregateFunction_AGGREGATE_SUM:
		if !value.Kind().IsExact() {
			return newInvalidRequest("a sum requires exact numbers, not values of kind %d", value.Kind())
		}
		value, err = rowcodec.Add(previous, value)
	default:
		if value.Kind().IsString() {
			return newInvalidRequest("a minimum or maximum of strings is not supported")
		} else if hasPrevious {
			order, _ := rowcodec.Compare(value, previous, nil)
			if order == 0 || order > 0 != (function == protocol.AggregateFunction_AGGREGATE_MAX) {
				return nil
			}
		}
	}
	a.buffer = rowcodec.AppendValue(a.buffer[:0], value) // value may alias partial.Value.
	partial.Value = append(partial.Value[:0], a.buffer...)
	return err
}
