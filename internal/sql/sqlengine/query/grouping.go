package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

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
	// maySortEarly says that the rows of a group are stored together, and that they are narrow; see groupTable.prefersSorting.
	maySortEarly bool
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
	groups := g.newGroupTable()
	defer groups.close()
	if err := g.runInput(groups.addRow); err != nil {
		return err
	}
	g.detachSources()
	return groups.visitGroups(func(current *group) (err error) {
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
		return emit()
	})
}

// pushHints lets a lone MIN or MAX of a column read only the first row in index order.
func (g *grouping) pushHints(only *table) {
	if len(g.keys) > 0 || len(g.aggregates) != 1 || only.schema == nil {
		return
	}
	operand, isMaximum := g.aggregates[0].ExtremeOperand, g.aggregates[0].IsMaximum
	// An index has NULLs first, and enums in the order of their ordinals.
	if operand != nil && operand.IsIndexableColumnOf(only.source) && operand.Kind != rowcodec.KindEnum &&
		(isMaximum || !only.schema.Columns[operand.ColumnIndex].Nullable) {
		only.order, only.limit, only.extremeOperand = []sortKey{{Expression: operand, isDescending: isMaximum}}, 1, operand
	}
}

// planEarlySort sets maySortEarly if the keys are a prefix of the primary key that has all partition columns.
func (g *grouping) planEarlySort(only *table) {
	if only.schema == nil || g.rollup != nil || len(g.keys) > len(only.schema.Primary.Columns) {
		return
	}
	isKey := func(columnIndex int) bool {
		return slices.ContainsFunc(g.keys, func(key *scalar.Expression) bool {
			return key.IsStoredColumnOf(only.source) && key.ColumnIndex == columnIndex
		})
	}
	requiredColumns := slices.Concat(only.schema.Primary.Columns[:len(g.keys)], only.schema.PartitionColumns)
	g.maySortEarly = !slices.ContainsFunc(requiredColumns, func(columnIndex int) bool { return !isKey(columnIndex) }) &&
		!slices.ContainsFunc(g.aggregates, (*scalar.Aggregate).HasStringOperand) &&
		!slices.ContainsFunc(g.retained, func(column *scalar.Expression) bool { return column.Kind.IsString() && !isKey(column.ColumnIndex) })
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
