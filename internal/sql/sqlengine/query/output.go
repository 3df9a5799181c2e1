package query

import (
	"errors"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// noLimit leaves room to add an offset and to double the sum.
const noLimit = math.MaxInt >> 3

// output is the last stage of a query block: projection, DISTINCT, ORDER BY and LIMIT.
type output struct {
	*Statement
	runInput func(emit func() error) error
	// projections holds the fieldCount selected columns, then extra sort keys, then
	// carriedCount columns that are emitted after the selected ones; see insertSource.
	projections   []*scalar.Expression
	fieldCount    int
	carriedCount  int
	order         []sortKey
	offset, limit int
	isDistinct    bool
	// isOutermost makes run set FoundRowCount, for which countsAllRows ignores the limit.
	isOutermost, countsAllRows bool
	// orderedTable, if set, may produce the rows in order.
	orderedTable *table
	// hasSortedWindow says that the projections are evaluated in the order of a window, as in MySQL.
	hasSortedWindow bool
	// projectsAfterLimit says that MySQL evaluates a volatile select item only for the rows that it returns.
	projectsAfterLimit bool
}

// compileOutput compiles ORDER BY and LIMIT over the scope's select list.
func (s *scope) compileOutput(clauses *ast.QueryClauses) *output {
	result := &output{Statement: s.Statement, fieldCount: len(s.selectList), limit: noLimit}
	result.isOutermost = s.isOutermost
	result.countsAllRows = s.isOutermost && s.firstSelect != nil && s.firstSelect.CountsAllRows
	for _, field := range s.selectList {
		result.projections = append(result.projections, field.Expression)
	}
	s.clause, s.aliasRule = orderClause, aliasesLast
	for _, item := range clauses.OrderBy {
		if s.CheckCompilation() != nil {
			break
		}
		position := s.findSortItem(item.Expr)
		if position < 0 {
			position = len(result.projections)
			result.projections = append(result.projections, s.compileTerm(item.Expr))
		}
		if key := result.projections[position]; !key.IsConstant() {
			result.order = append(result.order, sortKey{key, position, item.IsDescending})
		}
	}
	s.bindRowCount(&result.offset, clauses.Offset)
	s.bindRowCount(&result.limit, clauses.Limit)
	return result
}

func (o *output) isOrderedByColumnsOf(stored *table) bool {
	return stored.schema != nil && !slices.ContainsFunc(o.order, func(key sortKey) bool { return !key.IsIndexableColumnOf(stored.source) })
}

// pushHints offers the order and the limit to the first table of joins. hasOneTable says that
// all others belong to subqueries, and keepsEveryRow that nothing filters between joins and o.
func (o *output) pushHints(joins plan.Node, hasOneTable, keepsEveryRow bool) {
	leading, isLeftJoin := plan.FindLeadingScan(joins)
	if leading == nil || !o.isOrderedByColumnsOf(leading.Table.(*table)) {
		return
	}
	first := leading.Table.(*table)
	o.orderedTable, first.order = first, o.order
	if keepsEveryRow && (isLeftJoin || hasOneTable) && !o.isDistinct && !o.countsAllRows {
		first.isFilteredLater = !isLeftJoin
		o.RunOnBind(func() error {
			if first.limit = 0; o.limit != noLimit {
				first.limit = o.offset + o.limit
			}
			return nil
		})
	}
}

func (o *output) run(emit func([]rowcodec.Value) error) error {
	if o.limit == 0 && !o.countsAllRows {
		return nil
	}
	projections, late := o.splitProjections()
	// Each run has its own sentinel, because limits nest.
	errLimitReached := errors.New("limit reached")
	rowCount := 0
	emitWithinLimit := func(row []rowcodec.Value) error {
		if rowCount++; rowCount > o.offset && rowCount <= o.offset+o.limit {
			if err := o.emitRow(row, late, emit); err != nil {
				return err
			}
		}
		if rowCount == o.offset+o.limit && !o.countsAllRows {
			return errLimitReached
		}
		return nil
	}

	buffer := newSorter(o.Environment, o.order, o.offset+o.limit)
	defer buffer.close()
	if o.countsAllRows {
		buffer.maxRowCount = noLimit
	}
	addRow, emitSorted := buffer.addRow, emitWithinLimit
	if o.Session.AssignsLastInsertID() && !o.hasSortedWindow {
		addRow, emitSorted = o.carryInsertID(addRow, emitSorted)
	}
	err := o.projectRows(projections, func(row []rowcodec.Value) error {
		if late != nil {
			row = late.appendSources(row)
		}
		if !o.needsSort() {
			return emitWithinLimit(row)
		}
		return addRow(row)
	})
	if err == nil {
		err = buffer.emitRows(emitSorted)
	}
	if o.isOutermost {
		o.FoundRowCount = int64(rowCount)
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

// needsSort reports whether the current run of the input lacks the requested order.
func (o *output) needsSort() bool {
	return len(o.order) > 0 && (o.orderedTable == nil || !o.orderedTable.isOrdered)
}

func (o *output) emitRow(row []rowcodec.Value, late *lateProjection, emit func([]rowcodec.Value) error) (err error) {
	if late != nil {
		if row, err = late.evaluateItems(row); err != nil {
			return err
		}
	}
	if o.carriedCount > 0 {
		return emit(slices.Concat(row[:o.fieldCount], row[len(row)-o.carriedCount:]))
	}
	return emit(row[:o.fieldCount])
}

func (o *output) projectRows(projections []*scalar.Expression, emit func([]rowcodec.Value) error) error {
	row := make([]rowcodec.Value, len(o.projections))
	produceRows := func(emit rowCallback) error {
		return o.runInput(func() error {
			if err := o.CheckContext(); err != nil {
				return err
			}
			if err := scalar.EvaluateAll(projections, row); err != nil {
				return err
			}
			return emit(row)
		})
	}
	if o.isDistinct {
		return exec.EmitDistinctRows(o.Environment, scalar.ListTypes(o.projections[:o.fieldCount]), produceRows, emit)
	}
	return produceRows(emit)
}
