package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// accumulatorBytes estimates the memory of one aggregate of one group.
const accumulatorBytes = 96

// grouping is the GROUP BY and the aggregates of one query block.
type grouping struct {
	scope      *scope
	runInput   exec.Operator
	keys       []*scalar.Expression
	aggregates []*scalar.Aggregate
	// hasGroupBy is known before keys are compiled.
	hasGroupBy bool
	// results holds the aggregates' values for the current group.
	results *scalar.Source
	// retained lists the columns that are read after grouping. A group keeps
	// their values from its first row.
	retained []*scalar.Expression
	atStores storeAggregation
	// rollup is nil without WITH ROLLUP.
	rollup *rollup
	// isMaterialized is set while the window stage reads results. MySQL passes it those of
	// GROUP BY through a temporary table, after HAVING.
	isMaterialized bool
}

type group struct {
	// values holds the keys, then the retained columns.
	values       []rowcodec.Value
	accumulators []scalar.Accumulator
	// keyCount is the number of leading keys that the rows share. It is less than all in a group that ROLLUP adds.
	keyCount int
	// parent is the group of ROLLUP with one key fewer, or nil.
	parent *group
}

func newGrouping(s *scope) *grouping {
	return &grouping{scope: s, results: scalar.NewSource("", 0)}
}

func (g *grouping) isNeeded() bool {
	return len(g.keys) > 0 || len(g.aggregates) > 0
}

// CompileAggregate registers an aggregate and returns a reference to its result.
func (s *scope) CompileAggregate(node *ast.Call) *scalar.Expression {
	if owner := s.findAggregatingBlock(node); owner != s {
		return s.importFrom(owner, owner.CompileAggregate(node))
	}
	if s.grouping == nil || s.insideAggregate {
		return s.Fail(sqlerror.New(sqlerror.InvalidGroupFunction, "Invalid use of group function"))
	}
	s.insideAggregate = true
	aggregate := s.getCompiler().NewAggregate(node)
	s.insideAggregate = false
	isOuter := len(aggregate.Sources) > 0 && !slices.ContainsFunc(s.from.tables, func(own *table) bool {
		return slices.Contains(aggregate.Sources, own.source)
	})
	if isOuter && ast.ContainsSubquery(node) {
		return s.Fail(syntax.NewUnsupportedError("a subquery in an aggregate of only outer columns"))
	}
	g := s.grouping
	if g.hasGroupBy {
		aggregate.KeepOrdinal()
	}
	g.aggregates = append(g.aggregates, aggregate)
	g.results.Row = append(g.results.Row, rowcodec.Value{})
	return aggregate.NewReference(g.results, len(g.aggregates)-1, &g.isMaterialized)
}

// findAggregatingBlock returns the block whose rows an aggregate runs over: of the blocks up to
// the innermost that has one of its columns, the outermost whose current clause allows aggregates.
func (s *scope) findAggregatingBlock(aggregate ast.Expr) *scope {
	if s.parent == nil || ast.ContainsSubquery(aggregate) {
		return s
	}
	var names []*ast.Column
	ast.Walk(aggregate, func(node ast.Expr) {
		if name, ok := node.(*ast.Column); ok {
			names = append(names, name)
		}
	})
	outermostAllowed := s
	for owner := s; owner != nil; owner = owner.parent {
		if owner.grouping != nil && !owner.insideAggregate && owner.clause != groupClause {
			outermostAllowed = owner
		}
		if slices.ContainsFunc(names, func(name *ast.Column) bool { return len(owner.findColumns(name)) > 0 }) {
			return outermostAllowed
		}
	}
	return s
}

// run calls emit for each group, in the order of the keys.
func (g *grouping) run(emit func() error) error {
	if isCounted, err := g.countAtStores(); err != nil || isCounted {
		if err != nil {
			return err
		}
		return emit()
	}
	reservation := g.scope.NewReservation("GROUP BY")
	defer reservation.Release()
	groups, err := g.collectGroups(reservation)
	if err != nil {
		return err
	}
	order := make([]sortKey, len(g.keys))
	for position, key := range g.keys {
		order[position] = sortKey{Expression: key, position: position}
	}
	compareGroups := func(left, right *group) int {
		return cmp.Or(compareRows(order[:min(left.keyCount, right.keyCount)], left.values, right.values), right.keyCount-left.keyCount)
	}
	if err := scalar.SortInterruptibly(g.scope.Environment, groups, compareGroups); err != nil {
		return err
	}
	g.detachSources()
	for _, current := range groups {
		if err := g.scope.CheckContext(); err != nil {
			return err
		}
		if restoreColumns(g.retained, current.values[len(g.keys):]); g.rollup != nil {
			g.rollup.setRow(current)
		}
		for index, accumulator := range current.accumulators {
			if g.results.Row[index], err = accumulator.GetResult(); err != nil {
				return err
			}
		}
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

func (g *grouping) collectGroups(reservation *scalar.Reservation) (groups []*group, err error) {
	groupsByKey, keyTypes := map[string]*group{}, scalar.ListTypes(g.keys)
	values := make([]rowcodec.Value, len(g.keys)+len(g.retained))
	var key []byte
	hasRows := false
	var findGroup func(keyCount int) (*group, error)
	findGroup = func(keyCount int) (found *group, err error) {
		// The keys of groups with different keyCount differ, because no encoding of a value is empty.
		if key, err = g.scope.AppendRowHashKey(key[:0], keyTypes[:keyCount], values); err != nil {
			return nil, err
		} else if found = groupsByKey[string(key)]; found != nil {
			return found, nil
		}
		if hasRows {
			saveColumns(g.retained, values[len(g.keys):])
		}
		found = &group{accumulators: make([]scalar.Accumulator, len(g.aggregates)), keyCount: keyCount}
		found.values, err = reservation.RetainRow(values, len(key)+accumulatorBytes*len(g.aggregates))
		for index, aggregate := range g.aggregates {
			found.accumulators[index] = aggregate.NewAccumulator(reservation)
		}
		groups, groupsByKey[string(key)] = append(groups, found), found
		if err == nil && g.rollup != nil && keyCount > 0 {
			found.parent, err = findGroup(keyCount - 1)
		}
		return found, err
	}
	err = g.runInput(func() error {
		if err := scalar.EvaluateAll(g.keys, values); err != nil {
			return err
		}
		hasRows = true
		current, err := findGroup(len(g.keys))
		for ; current != nil && err == nil; current = current.parent {
			err = g.atStores.accumulateRow(current.accumulators)
		}
		return err
	})
	if err == nil && !hasRows && len(g.keys) == 0 {
		_, err = findGroup(0)
	}
	return groups, err
}

// pushHints lets a lone MIN or MAX of a column read only the first row in index order.
func (g *grouping) pushHints(only *table) {
	if len(g.keys) > 0 || len(g.aggregates) != 1 || only.schema == nil {
		return
	}
	operand, isMaximum := g.aggregates[0].ExtremeOperand, g.aggregates[0].IsMaximum
	// An index has NULLs first, and enums in the order of their ordinals.
	if operand != nil && operand.IsStoredColumnOf(only.source) && operand.Kind != rowcodec.KindEnum &&
		(isMaximum || !only.schema.Columns[operand.ColumnIndex].Nullable) {
		only.order, only.limit = []sortKey{{Expression: operand, isDescending: isMaximum}}, 1
	}
}

// countAtStores answers a query whose only use of one table is COUNT(*).
func (g *grouping) countAtStores() (bool, error) {
	if !g.atStores.countsOnly {
		return false, nil
	}
	rowCount, ok, err := g.scope.from.tables[0].countAtStores()
	for index := range g.results.Row {
		g.results.Row[index] = rowcodec.NewInt(int64(rowCount))
	}
	return ok, err
}

// detachSources gives each table a row that restoreColumns may overwrite. The
// previous one may belong to a cache.
func (g *grouping) detachSources() {
	for _, joined := range g.scope.from.tables {
		joined.source.Row = make([]rowcodec.Value, len(joined.fields))
	}
}

func saveColumns(columns []*scalar.Expression, values []rowcodec.Value) {
	for index, column := range columns {
		values[index] = column.Source.Row[column.ColumnIndex]
	}
}

func restoreColumns(columns []*scalar.Expression, values []rowcodec.Value) {
	for index, column := range columns {
		column.Source.Row[column.ColumnIndex] = values[index]
	}
}
