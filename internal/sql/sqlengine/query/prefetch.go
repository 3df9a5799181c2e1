package query

import (
	"bytes"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// A lookup with more rows or bytes than this is streamed later instead.
const (
	maxPrefetchedRowCount = 128
	maxPrefetchedBytes    = 128 << 10
)

// lookaheadExtrapolation is how many times as many rows are expected of an outer side that fills the lookahead.
const lookaheadExtrapolation = 4

// minGroupedGlobalLookups keeps a small transaction from validating the entries of a unique index, in further partitions.
const minGroupedGlobalLookups = 64

// prefetchedRows is the result of one lookup.
type prefetchedRows struct {
	rows [][]byte
	// conditions remain to be checked.
	conditions []*scalar.Expression
}

// tableLookup is a stored table as an exec.Lookup, during one run of a join.
type tableLookup struct {
	*table
	// readsAllRows says that nothing ends the join early.
	readsAllRows bool
	// hasLargeRanges is set once a group of rangeLookups has had too many rows to hold.
	hasLargeRanges bool
}

// rangeLookup is the scan of one outer row, and where to store its result.
type rangeLookup struct {
	scan.Scan
	index    *rowcodec.Index
	residual []*scalar.Expression
	result   **prefetchedRows
}

// GetLookahead implements exec.Lookup. If the outer rows are so many that a scan will replace the lookups,
// it saves their time, and their part of a transaction's limit on scanned keys.
func (l *tableLookup) GetLookahead() int {
	switch {
	case !l.readsAllRows:
		return 0
	case l.isValidated():
		return int(l.getFirstScanCost()/l.lookup.lookupCost) + 1
	}
	return plan.PageCost
}

// AnnounceLookups implements exec.Lookup.
func (l *tableLookup) AnnounceLookups(lookupCount int, hasMore bool) error {
	if l.budget.announcedCount = lookupCount; hasMore && lookupCount > exec.MaxBatchRowCount && !l.isValidated() {
		lookupCount *= lookaheadExtrapolation
	}
	return l.chargeLookups(lookupCount)
}

// Prefetch implements exec.Lookup. It leaves some lookups to table.run.
func (l *tableLookup) Prefetch(reservation *scalar.Reservation, outerRowCount int, selectOuterRow func(index int)) (func(index int), error) {
	results := make([]*prefetchedRows, outerRowCount)
	selectResult := func(index int) { l.prefetched = results[index] }
	if l.cache != nil || outerRowCount < 2 {
		return selectResult, nil
	}
	var keys [][]byte
	var keyResults []*prefetchedRows
	var ranges []rangeLookup
	conditions := slices.Concat(l.localConditions, l.joinConditions)
	for index := range results {
		selectOuterRow(index)
		path, err := l.planAccess(conditions, false)
		switch {
		case err != nil:
			return nil, err
		case len(path.ranges) != 1 || path.union != nil || path.hasMovingEntries:
		case path.isLookup:
			results[index] = &prefetchedRows{conditions: path.conditions}
			keys, keyResults = append(keys, path.ranges[0].rowKey), append(keyResults, results[index])
		case l.Transaction == nil || l.canGroupRanges(path, outerRowCount):
			lookup := rangeLookup{index: path.index, result: &results[index]}
			if lookup.Scan, lookup.residual, err = l.newScan(path); err != nil {
				return nil, err
			}
			lookup.Range = path.ranges[0].Range
			ranges = append(ranges, lookup)
		}
	}
	defer l.endReads(l.beginReads())
	rows, err := l.getExecutor().GetMany(scan.WithRowMeter(l.Context, reservation.AddEntry), l.schema, keys)
	for index, row := range rows {
		keyResults[index].rows = [][]byte{row}
	}
	if err != nil {
		return nil, err
	} else if l.Transaction == nil {
		return selectResult, l.scanConcurrently(ranges)
	}
	return selectResult, l.scanInGroups(ranges)
}

// canGroupRanges reports whether path reads one hash vector or one value of a global index, which seldom has more rows than the join needs.
func (l *tableLookup) canGroupRanges(path *accessPath, lookupCount int) bool {
	if path.index.Global != nil {
		return !l.hasLargeRanges && lookupCount >= minGroupedGlobalLookups
	}
	return !l.hasLargeRanges && len(path.ranges[0].Prefix) == hashvector.GetVectorLength(l.schema.Table.Layout)
}

func (l *tableLookup) scanConcurrently(lookups []rangeLookup) error {
	var scans errgroup.Group
	for _, lookup := range lookups {
		if lookup.Limit = maxPrefetchedRowCount + 1; l.limit > 0 && len(lookup.residual) == 0 {
			lookup.Limit = l.limit
		}
		scans.Go(func() error {
			rows, isComplete, err := collectRows(l.Client.Scan(l.Context, lookup.Scan), 1)
			if isComplete {
				result := &prefetchedRows{conditions: lookup.residual}
				for _, row := range rows {
					result.rows = append(result.rows, row.Value)
				}
				*lookup.result = result
			}
			return err
		})
	}
	return scans.Wait()
}

// scanInGroups overlaps the scans of a transaction, which is not safe for concurrent use, if they have one index and filter.
func (l *tableLookup) scanInGroups(lookups []rangeLookup) error {
	for len(lookups) > 0 && !l.hasLargeRanges {
		count := 1
		for count < min(len(lookups), scan.MaxPrefetchedBatches) &&
			lookups[count].index == lookups[0].index && bytes.Equal(lookups[count].Filter, lookups[0].Filter) {
			count++
		}
		if err := l.scanGroup(lookups[:count]); err != nil {
			return err
		}
		lookups = lookups[count:]
	}
	return nil
}

func (l *tableLookup) scanGroup(lookups []rangeLookup) error {
	var ranges []rowcodec.Range
	for _, lookup := range lookups {
		if !slices.ContainsFunc(ranges, func(other rowcodec.Range) bool {
			return bytes.Equal(other.Prefix, lookup.Range.Prefix) && bytes.Equal(other.Lower, lookup.Range.Lower) && bytes.Equal(other.Upper, lookup.Range.Upper)
		}) {
			ranges = append(ranges, lookup.Range)
		}
	}
	var rows []scan.Row
	for group := range lookups[0].GroupRanges(ranges, scan.NeedsAllLookups) {
		groupRows, isComplete, err := collectRows(l.getExecutor().Scan(l.Context, group), len(ranges))
		if l.hasLargeRanges, rows = !isComplete, append(rows, groupRows...); !isComplete {
			return err
		}
	}
	return l.distributeRows(rows, lookups)
}

// distributeRows sets the result of each of lookups to the rows in its range. Ranges can overlap, and then rows has duplicates.
func (l *tableLookup) distributeRows(rows []scan.Row, lookups []rangeLookup) error {
	selections, isSeen := make([]*protocol.Selection, len(lookups)), map[string]bool{}
	for position, lookup := range lookups {
		if global := lookup.index.Global; global != nil {
			lookup.Schema = global.Entries
		}
		selections[position], *lookup.result = scan.NewSelection(lookup.Scan), &prefetchedRows{conditions: lookup.residual}
	}
	for _, row := range rows {
		key, err := l.getScannedKey(lookups[0].index, selections[0], row)
		if err != nil {
			return err
		}
		for position, lookup := range lookups {
			if result := *lookup.result; !isSeen[string(key)] && selections[position].ContainsKey(key) {
				result.rows = append(result.rows, row.Value)
			}
		}
		isSeen[string(key)] = true
	}
	return nil
}

// getScannedKey returns the key of row in index, of which selection is a range.
func (l *tableLookup) getScannedKey(index *rowcodec.Index, selection *protocol.Selection, row scan.Row) ([]byte, error) {
	if index.Global == nil {
		return scan.GetScannedKey(l.schema, selection, row)
	}
	key, _, err := l.schema.DeriveEntry(index, row.Value)
	return key, err
}

// collectRows reads and closes scanner. isComplete is false after an error, and if the rows are too many for lookupCount lookups.
func collectRows(scanner *scan.Scanner, lookupCount int) (rows []scan.Row, isComplete bool, err error) {
	defer scanner.Close()
	byteCount := 0
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		rows, byteCount = append(rows, row), byteCount+len(row.Value)
		if len(rows) > lookupCount*maxPrefetchedRowCount || byteCount > lookupCount*maxPrefetchedBytes {
			return nil, false, nil
		}
	}
	return rows, scanner.Err() == nil, scanner.Err()
}
