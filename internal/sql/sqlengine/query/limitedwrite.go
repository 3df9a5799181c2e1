package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// maxSearchAttempts limits the repetitions of a search whose rows change before they are locked.
const maxSearchAttempts = 10

var (
	warningUnvalidatedSearch = sqlerror.New(sqlerror.Unknown,
		"the statement searched more than %d keys, so it may have missed a row that began to match while it ran",
		scan.MaxScannedKeys)
	errUnvalidatedSearch = sqlerror.New(sqlerror.TransactionTooLarge,
		"statement searched more than %d keys; not applied, run it with autocommit or under READ COMMITTED",
		scan.MaxScannedKeys)
	errSearchConflict = sqlerror.New(sqlerror.Retryable,
		"other transactions kept changing the matching rows; not applied, retry")
)

// findMatches returns the matching rows. A write of one table with a LIMIT may search any number of keys. So may one in autocommit
// whose range is scattered, since it would visit fewer keys under another partitioning. If the commit cannot validate
// that search, it validates the chosen rows, and in autocommit a watch proves the absence of others.
func (c *change) findMatches() (rows [][]rowcodec.Value, err error) {
	reservation := c.NewReservation("UPDATE or DELETE")
	for _, changed := range c.targets {
		changed.isReadWhole = c.matches.limit == noLimit
	}
	if c.matches.limit == noLimit && (!c.IsAutocommit || !c.targets[0].hasScatteredRange) || len(c.storedTables) != 1 {
		return c.collectRows(c.matches, reservation)
	}
	c.targets[0].maySearchUnvalidated = c.IsAutocommit || c.Transaction.IsReadCommitted()
	if c.IsAutocommit && c.Session.AssignsLastInsertID() {
		c.insertIDs = map[string]uint64{}
	}
	var watch *txn.RowWatch
	defer func() {
		c.insertIDs = nil
		if watch != nil {
			watch.Close()
		}
	}()
	for range maxSearchAttempts {
		isValidated, err := c.Transaction.RunSearch(c.Context, func() (err error) {
			rows, err = c.collectRows(c.matches, reservation)
			return err
		}, func() bool { return !c.isAnyChoiceCorrect(rows) && !c.targets[0].maySearchUnvalidated })
		if err != nil || isValidated {
			return rows, err
		}
		isSerializable, isUnchanged := c.isAnyChoiceCorrect(rows), false
		switch {
		case !isSerializable && !c.targets[0].maySearchUnvalidated:
			err = errUnvalidatedSearch
		case !isSerializable && c.IsAutocommit && watch == nil:
			watch, err = c.startWatch() // It must precede the search, and most statements need none.
		default:
			isUnchanged, err = c.targets[0].lockIfUnchanged(rows)
		}
		switch {
		case err != nil || isUnchanged && isSerializable:
			return rows, err
		case isUnchanged && watch != nil:
			if rows, err = c.completeMatches(watch, rows); err != nil {
				return nil, err
			}
			c.restoreInsertID(rows)
			return rows, nil
		case isUnchanged:
			c.Session.AddWarnings(1, warningUnvalidatedSearch)
			return rows, nil
		}
		reservation.Release()
		c.targets[0].runCount = 0 // A second run would cache the table, as for a join.
	}
	return nil, errSearchConflict
}

// isAnyChoiceCorrect reports whether rows, which match, are a correct result whatever other rows exist.
func (c *change) isAnyChoiceCorrect(rows [][]rowcodec.Value) bool {
	return len(rows) == c.matches.limit && len(c.matches.order) == 0
}

// lockIfUnchanged reads rows again with the table's lock, and reports whether they have the same values.
func (t *table) lockIfUnchanged(rows [][]rowcodec.Value) (isUnchanged bool, err error) {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = t.schema.AppendKey(nil, row)
	}
	encodedRows, err := t.getExecutor().GetMany(t.Context, t.schema, keys)
	if err != nil {
		return false, err
	}
	var current []rowcodec.Value
	for index, encoded := range encodedRows {
		if encoded == nil {
			return false, nil
		}
		if current, err = t.decodeRow(current[:0], encoded); err != nil || !slices.Equal(current, rows[index]) {
			return false, err
		}
	}
	return true, nil
}
