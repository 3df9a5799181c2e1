package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxSearchAttempts limits the repetitions of a search whose rows change before they are locked.
const maxSearchAttempts = 10

var (
	warningUnvalidatedSearch = sqlerror.New(sqlerror.Unknown,
		"the statement searched more than %d keys, so it may have missed a row that began to match while it ran",
		kvclient.MaxScannedKeys)
	errUnvalidatedSearch = sqlerror.New(sqlerror.TransactionTooLarge,
		"statement searched more than %d keys; not applied, run it with autocommit or under READ COMMITTED",
		kvclient.MaxScannedKeys)
	errSearchConflict = sqlerror.New(sqlerror.Retryable,
		"other transactions kept changing the matching rows; not applied, retry")
)

// findMatches is collectMatches, except that a write of one table with a LIMIT may search any number
// of keys. If the commit cannot validate that search, it validates the chosen rows alone.
//
// That is serializable if the rows reach the limit and there is no ORDER BY, because any matching rows
// are then a correct choice. Otherwise the result also depends on the absence of other rows.
func (c *change) findMatches() (rows [][]rowcodec.Value, err error) {
	if c.matches.limit == noLimit || len(c.storedTables) != 1 {
		return c.collectMatches()
	}
	for range maxSearchAttempts {
		isValidated, err := c.Transaction.RunSearch(func() (err error) {
			rows, err = c.collectMatches()
			return err
		})
		if err != nil || isValidated {
			return rows, err
		}
		isSerializable := len(rows) == c.matches.limit && len(c.matches.order) == 0
		if !isSerializable && !c.IsAutocommit && !c.Transaction.IsReadCommitted() {
			return nil, errUnvalidatedSearch
		}
		isUnchanged, err := c.targets[0].lockIfUnchanged(rows)
		if isUnchanged && !isSerializable {
			c.Session.AddWarnings(1, warningUnvalidatedSearch)
		}
		if err != nil || isUnchanged {
			return rows, err
		}
		c.targets[0].runCount = 0 // A second run would cache the table, as for a join.
	}
	return nil, errSearchConflict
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
		if current, err = t.schema.DecodeRow(current[:0], encoded); err != nil || !slices.Equal(current, rows[index]) {
			return false, err
		}
	}
	return true, nil
}
