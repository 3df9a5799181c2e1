package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// NoValue is the value index of an absent clause.
const NoValue = -1

// Template is a statement on one table, compiled without its parameters, all of whose expressions
// the stores can evaluate. It is immutable, and valid in UTC for one version of the catalog.
//
// A value index refers to the parameters, followed by one value for each of DerivedValues.
type Template struct {
	Schema        *rowcodec.Schema
	Privileges    accounts.Privilege
	DerivedValues []DerivedValue
	// ParameterTypes is nil unless the statement has placeholders.
	ParameterTypes resolve.Parameters
	// Exactly one of Select, Insert and Change is set.
	Select *SelectTemplate
	Insert *InsertTemplate
	Change *ChangeTemplate

	EstimatedBytes int
}

// DerivedValue is a constant, or the current time with ClockScale fractional digits.
type DerivedValue struct {
	Constant   rowcodec.Value
	IsClock    bool
	ClockScale int
}

// InsertTemplate is INSERT or REPLACE with a VALUES list.
type InsertTemplate struct {
	Kind protocol.MutationKind
	// Rows holds a value index for every column of the table.
	Rows        [][]int
	Assignments []expression.Assignment
	// ViolationFilters match the rows that violate a CHECK.
	ViolationFilters [][]byte
	// AutoIncrementColumn is a column index, or -1.
	AutoIncrementColumn int
}

// ChangeTemplate updates one row by its primary key, or deletes it if there are no assignments.
type ChangeTemplate struct {
	Key          *KeyCondition
	Assignments  []expression.Assignment
	ClockColumns rowcodec.ColumnSet // See kvclient.Mutation.
}

// SelectTemplate reads columns of one table.
type SelectTemplate struct {
	// Fields are stored columns.
	Fields []scalar.Field
	// Key is nil unless the conditions fix the primary key.
	Key                     *KeyCondition
	LimitIndex, OffsetIndex int
	ReadOptions             txn.ReadOptions

	// table is copied for each use. Its expressions are inspected but never evaluated.
	table        table
	valueIndexes map[*scalar.Expression]int
	conditions   map[*rowcodec.Index]*KeyCondition
}

// KeyCondition is a WHERE clause, divided for one index.
type KeyCondition struct {
	Index *rowcodec.Index
	// valueIndexes holds the value of each leading key column that an equality fixes.
	valueIndexes []int
	// Filter holds the other conditions. It may be nil.
	Filter *expression.Node
}

// ConvertKey sets the fixed columns of row. It reports false if a value is no key of its column.
func (k *KeyCondition) ConvertKey(schema *rowcodec.Schema, values, row []rowcodec.Value) bool {
	for position, valueIndex := range k.valueIndexes {
		columnIndex := k.Index.KeyColumns[position]
		value, match := schema.Columns[columnIndex].ConvertKey(values[valueIndex])
		if row[columnIndex] = value; match != rowcodec.MatchKey {
			return false
		}
	}
	return true
}

// BoundScan is the access path of a SelectTemplate for one list of values.
type BoundScan struct {
	// Scan lacks its range and its filter.
	Scan scan.Scan
	// Ranges are in the order of the result.
	Ranges    []rowcodec.Range
	Condition *KeyCondition
	// MayFallBack says that the engine tries other indexes if this scan exceeds the limit of a transaction.
	MayFallBack bool
}

// PlanScan chooses the access path that EXPLAIN shows for these values. limit includes the offset,
// and is zero if there is none. ok is false if the rows need sorting or are a list of keys,
// or if there is no range, whose scan would check the table's version.
func (s *SelectTemplate) PlanScan(values []rowcodec.Value, limit int) (bound BoundScan, ok bool) {
	t := s.table
	t.limit, t.binding = limit, binding{s.valueIndexes, values}
	path, err := t.planAccess(t.localConditions, true)
	if err != nil || s.Key != nil || path.isLookup || path.union != nil || len(path.ranges) == 0 || len(t.order) > 0 && !path.isOrdered {
		return bound, false
	}
	for _, current := range path.ranges {
		bound.Ranges = append(bound.Ranges, current.Range)
	}
	if path.isDescending {
		slices.Reverse(bound.Ranges)
	}
	bound.Scan, bound.Condition = t.newUnfilteredScan(path, false), s.conditions[path.index]
	bound.MayFallBack = len(path.otherPaths) > 0
	return bound, true
}

// binding gives the access planner the values of a template's inputs. It is zero outside a template.
type binding struct {
	valueIndexes map[*scalar.Expression]int
	values       []rowcodec.Value
}

func (b *binding) isTemplate() bool { return b.valueIndexes != nil }

func (b *binding) evaluateOperand(operand *scalar.Expression) (rowcodec.Value, error) {
	if !b.isTemplate() {
		return operand.Evaluate()
	}
	if valueIndex, isInput := b.valueIndexes[operand]; isInput {
		return b.values[valueIndex], nil
	}
	return rowcodec.Value{}, scalar.ErrNoTemplate
}
