package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxWatchRounds limits how often a watchedSearch tries to read the last changes under range locks.
const maxWatchRounds = 30

// maxCatchUpRounds limits the rounds without range locks. One bulk write makes any round a long one.
const maxCatchUpRounds = 3

// startWatch watches every row that can satisfy the conditions of the only table.
func (c *change) startWatch() (*txn.RowWatch, error) {
	only := c.targets[0].table
	path, err := only.planAccess(only.localConditions, false)
	if err != nil {
		return nil, err
	}
	var prefixes [][]byte
	for _, keys := range path.ranges {
		prefixes = append(prefixes, keys.Prefix)
	}
	if path.index.Global != nil || prefixes == nil {
		prefixes = [][]byte{hashvector.AppendGroupPrefix(nil, only.schema.Table.GroupId)}
	}
	filter, err := only.compileWatchFilter()
	if err != nil {
		return nil, err
	}
	return c.Transaction.StartWatch(c.Context, only.schema, prefixes, filter)
}

// compileWatchFilter returns a filter that accepts every row that satisfies bounds and the conditions of t.
func (t *table) compileWatchFilter(bounds ...*scalar.Expression) ([]byte, error) {
	filter, _, err := t.compileFilter(&accessPath{index: t.schema.Primary, conditions: slices.Concat(bounds, t.localConditions)})
	return filter, err
}

// watchedSearch adds the rows that a watch reports to the result of a search.
//
// Invariant: rows are locked and validated by key. A row that they have displaced under
// ORDER BY can therefore become part of the result only by being written again.
type watchedSearch struct {
	*change
	table       *table
	rows        [][]rowcodec.Value
	isLocked    map[string]bool // By key, for rows and for those that they have displaced.
	reservation *scalar.Reservation
}

// completeMatches returns the rows that match at the commit. It takes those of a search that began
// after watch, which are locked and unchanged. Other writers wait from its return until that commit.
func (c *change) completeMatches(watch *txn.RowWatch, rows [][]rowcodec.Value) ([][]rowcodec.Value, error) {
	s := &watchedSearch{change: c, table: c.targets[0].table, isLocked: map[string]bool{}}
	s.setRows(rows)
	s.reservation = c.NewReservation("UPDATE or DELETE")
	changedRows := c.NewReservation("the rows that changed during a search")
	ctx := scan.WithRowMeter(c.Context, changedRows.AddEntry)
	visit := func(changed []scan.Row) error {
		defer changedRows.Release()
		return s.addChanges(changed)
	}
	for round := range maxWatchRounds {
		if err := s.narrowWatch(watch); err != nil {
			return nil, err
		}
		isBehind, err := watch.VisitChanges(ctx, visit)
		if err != nil || c.isAnyChoiceCorrect(s.rows) {
			return s.rows, err
		} else if isBehind && round < maxCatchUpRounds { // Many rows may have changed meanwhile.
			continue
		}
		if err := watch.LockRange(c.Context); err != nil {
			return nil, err
		}
		if _, err = watch.VisitChanges(ctx, visit); err != nil || c.Transaction.HasRangeLocks() {
			return s.rows, err
		}
	}
	return nil, errSearchConflict
}

// narrowWatch leaves out the rows that cannot displace one of s.rows. Those are locked, so the last of them can only move forward.
func (s *watchedSearch) narrowWatch(watch *txn.RowWatch) error {
	if len(s.rows) == 0 || len(s.rows) < s.matches.limit {
		return nil
	}
	filter, err := s.table.compileWatchFilter(s.table.buildOrderBound(s.matches.order, s.rows[len(s.rows)-1]))
	if err == nil {
		watch.SetFilter(filter)
	}
	return err
}

func (s *watchedSearch) setRows(rows [][]rowcodec.Value) {
	s.rows = rows
	for _, row := range rows {
		s.isLocked[string(s.table.schema.AppendKey(nil, row))] = true
	}
}

// addChanges replaces s.rows by the best of them and changed.
func (s *watchedSearch) addChanges(changed []scan.Row) error {
	changed = slices.DeleteFunc(changed, func(row scan.Row) bool { return s.isLocked[string(row.Key)] })
	keys, values := make([][]byte, len(changed)), make([][]byte, len(changed))
	for index, row := range changed {
		keys[index], values[index] = row.Key, row.Value
	}
	for range maxSearchAttempts {
		if isAdded, err := s.tryRows(values); isAdded || err != nil {
			return err
		}
		var err error
		if values, err = s.Client.GetMany(s.Context, s.table.schema, keys); err != nil {
			return err
		}
	}
	return errSearchConflict
}

// tryRows is addChanges for encoded rows. It changes nothing if one that it would choose has a newer value.
func (s *watchedSearch) tryRows(encodedRows [][]byte) (isAdded bool, err error) {
	var candidates [][]rowcodec.Value
	if err := consumeRows(encodedRows, s.table.newConsumer(s.conditions, func() error {
		s.recordInsertID(s.table.source.Row)
		candidates = append(candidates, slices.Clone(s.table.source.Row))
		return nil
	})); err != nil || candidates == nil {
		return err == nil, err
	}
	merged := *s.matches
	merged.orderedTable, merged.runInput = nil, func(emit func() error) error {
		return scalar.EmitRows(slices.Concat(s.rows, candidates), func(row []rowcodec.Value) error {
			s.table.source.Row = row
			return emit()
		})
	}
	reservation := s.NewReservation("UPDATE or DELETE")
	rows, err := s.collectRows(&merged, reservation)
	if err == nil {
		isAdded, err = s.lockNewRows(rows)
	}
	if isAdded {
		s.setRows(rows)
		s.reservation, reservation = reservation, s.reservation
	}
	reservation.Release()
	return isAdded, err
}

// lockNewRows is lockIfUnchanged for those of rows that are not yet locked. It does not wait
// under range locks, which would block the commit of the row's holder.
func (s *watchedSearch) lockNewRows(rows [][]rowcodec.Value) (isUnchanged bool, err error) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row []rowcodec.Value) bool {
		return s.isLocked[string(s.table.schema.AppendKey(nil, row))]
	})
	if s.Transaction.HasRangeLocks() {
		s.table.readOptions.Policy = txn.NoWait
		isUnchanged, err = s.table.lockIfUnchanged(rows)
		if s.table.readOptions.Policy = txn.Wait; !sqlerror.HasCode(err, sqlerror.LockUnavailable) {
			return isUnchanged, err
		}
		s.Transaction.ReleaseRangeLocks()
	}
	return s.table.lockIfUnchanged(rows)
}
