package query

import (
	"errors"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// noLimit leaves room to add an offset and to double the sum.
const noLimit = math.MaxInt >> 3

// sortKey is one item of ORDER BY.
type sortKey struct {
	*scalar.Expression
	// position is the key's index in a projected row.
	position     int
	isDescending bool
}

func compareRows(keys []sortKey, left, right []rowcodec.Value) int {
	for _, key := range keys {
		if order := key.Compare(left[key.position], right[key.position]); order != 0 {
			if key.isDescending {
				return -order
			}
			return order
		}
	}
	return 0
}

// reserveSortKeys precedes the comparisons of row by keys.
func reserveSortKeys(environment *scalar.Environment, keys []sortKey, row []rowcodec.Value) error {
	for _, key := range keys {
		if err := environment.ReserveKeyTrees(&key.Type, row[key.position]); err != nil {
			return err
		}
	}
	return nil
}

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
	return stored.schema != nil && !slices.ContainsFunc(o.order, func(key sortKey) bool { return !key.IsStoredColumnOf(stored.source) })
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

	buffer := sorter{environment: o.Environment, keys: o.order, maxRowCount: o.offset + o.limit, reservation: o.NewReservation("sort")}
	defer buffer.reservation.Release()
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
	var seen *rowCounter
	if o.isDistinct {
		seen = o.newRowCounter(scalar.ListTypes(o.projections[:o.fieldCount]))
		defer seen.reservation.Release()
	}
	return o.runInput(func() error {
		if err := o.CheckContext(); err != nil {
			return err
		}
		if err := scalar.EvaluateAll(projections, row); err != nil {
			return err
		}
		if seen != nil {
			if count, err := seen.addRow(row, 1); err != nil || count > 1 {
				return err
			}
		}
		return emit(row)
	})
}

// sorter keeps the first maxRowCount rows in the order of keys. It is stable.
type sorter struct {
	environment *scalar.Environment
	keys        []sortKey
	maxRowCount int
	reservation *scalar.Reservation
	rows        [][]rowcodec.Value
	// isTruncated says that rows[maxRowCount-1] bounds the result.
	isTruncated bool
}

func (s *sorter) addRow(row []rowcodec.Value) error {
	if err := reserveSortKeys(s.environment, s.keys, row); err != nil {
		return err
	}
	if s.isTruncated && compareRows(s.keys, row, s.rows[s.maxRowCount-1]) >= 0 {
		return nil
	}
	retained, err := s.reservation.RetainRow(row, 0)
	if s.rows = append(s.rows, retained); err == nil && len(s.rows) > 2*s.maxRowCount {
		err = s.sortRows()
		for _, dropped := range s.rows[s.maxRowCount:] {
			s.reservation.ReleaseRow(dropped)
		}
		s.rows, s.isTruncated = slices.Delete(s.rows, s.maxRowCount, len(s.rows)), true
	}
	return err
}

func (s *sorter) sortRows() error { return sortRows(s.environment, s.keys, s.rows) }

func sortRows(environment *scalar.Environment, keys []sortKey, rows [][]rowcodec.Value) error {
	return scalar.SortInterruptibly(environment, rows, func(left, right []rowcodec.Value) int {
		return compareRows(keys, left, right)
	})
}

func (s *sorter) emitRows(emit func([]rowcodec.Value) error) error {
	if err := s.sortRows(); err != nil {
		return err
	}
	for _, row := range s.rows {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}

// rowCounter counts rows that are equal under their columns' collations.
type rowCounter struct {
	environment *scalar.Environment
	types       []scalar.Type
	counts      map[string]int
	key         []byte
	reservation *scalar.Reservation
}

func (s *Statement) newRowCounter(types []scalar.Type) *rowCounter {
	return &rowCounter{environment: s.Environment, types: types, counts: map[string]int{}, reservation: s.NewReservation("DISTINCT")}
}

// addRow adds delta to the count of row and returns the new count.
func (c *rowCounter) addRow(row []rowcodec.Value, delta int) (count int, err error) {
	if c.key, err = c.environment.AppendRowHashKey(c.key[:0], c.types, row); err != nil {
		return 0, err
	}
	count, exists := c.counts[string(c.key)]
	if !exists && delta <= 0 {
		return delta, nil
	}
	if !exists {
		err = c.reservation.AddEntry(len(c.key))
	}
	c.counts[string(c.key)] = count + delta
	return count + delta, err
}
