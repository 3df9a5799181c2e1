package query

import (
	"errors"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// The texts in a cache that only replaces lookups may have optionalCacheBytes, plus optionalBytesPerKey for each key of its budget.
const (
	optionalCacheBytes  = 64 << 20
	optionalBytesPerKey = 256
)

var errCacheTooLarge = errors.New("table exceeds the optional join cache")

// rowCache holds the rows of a table, hashed by its side of the equalities among its join conditions.
type rowCache struct {
	rows             *exec.HashTable
	ownKey, otherKey exec.HashKey
	// conditions remain to be checked for each run.
	conditions []*scalar.Expression
	// prediction, if set, has the only values of the first partition column whose rows were read.
	prediction *keyPrediction
	key        []byte
}

// lookupBudget decides when one scan replaces the lookups of a table. The scan may cost as much as they have, so a
// join takes a small multiple of the time of the better method, and never grows with a table of which it uses few rows.
type lookupBudget struct {
	// spentCost includes that of announcedCount runs that have not begun.
	spentCost      float64
	announcedCount int
	// nextScanCost is the spentCost at which the size of the scan is checked again.
	nextScanCost float64
}

// isHashed reports whether the table is read once, into a rowCache, from its first run on.
func (t *table) isHashed() bool {
	return t.isRepeated && !t.isLookup && (t.schema == nil || !t.expectsOneRun)
}

func (t *table) isCorrelated() bool { return t.relation != nil && len(t.relation.OuterSources) > 0 }

// considerCaching precedes each run without a cache.
func (t *table) considerCaching() error {
	switch {
	case t.isCorrelated() || t.changesBetweenRuns || t.isLookup && t.schema == nil:
	case t.isLookup:
		if t.budget.announcedCount == 0 {
			return t.chargeLookups(1)
		}
		t.budget.announcedCount--
	case t.isHashed() || t.isMaterialized || t.runCount > 1:
		return t.fillCache(t.newCache(t.localConditions), t.localConditions, 0, math.MaxInt)
	}
	return nil
}

// getFirstScanCost returns the cost of the lookups before which no scan is considered. A transaction validates and locks all
// that it scans, so it looks up as long as its limit on scanned keys safely allows. It merges scattered lookups of one value.
func (t *table) getFirstScanCost() float64 {
	if !t.isValidated() {
		return plan.PageCost
	}
	const minKeysPerLookup, maxKeysPerLookup = plan.RangeLookupCost, 4 * plan.RangeLookupCost
	return t.lookup.lookupCost * scan.MaxScannedKeys / min(max(t.lookup.lookupCost, minKeysPerLookup), maxKeysPerLookup)
}

// chargeLookups adds the cost of lookupCount runs, and caches the table if that costs less than all runs so far.
func (t *table) chargeLookups(lookupCount int) error {
	budget := &t.budget
	budget.spentCost += float64(lookupCount) * t.lookup.lookupCost
	if t.cache != nil || t.changesBetweenRuns || budget.spentCost < max(budget.nextScanCost, t.getFirstScanCost()) {
		return nil
	}
	budget.nextScanCost = 2 * budget.spentCost
	err := t.fillOptionalCache(int(budget.spentCost))
	if errors.Is(err, errCacheTooLarge) {
		budget.nextScanCost = math.Inf(1)
		return nil
	}
	return err
}

// fillOptionalCache scans the table, unless that visits more than maxKeyCount keys or exceeds a limit of the transaction.
//
// Invariant: the scan evaluates only conditions that no row can make fail, because lookups would not have read every row.
func (t *table) fillOptionalCache(maxKeyCount int) error {
	// Locked reads by primary key count as no scanned keys, and a scan would wait for or skip rows that join nothing.
	if t.isValidated() && t.readOptions.Lock != txn.NoLock && (t.lookup.isByPrimaryKey || t.readOptions.Policy != txn.Wait) {
		return errCacheTooLarge
	}
	filters := slices.DeleteFunc(slices.Clone(t.localConditions), func(condition *scalar.Expression) bool {
		return !condition.IsPlainFilterOf(t.source) || condition.HasSubquery()
	})
	cache := t.newCache(filters)
	if len(cache.ownKey.Terms) == 0 { // Each run would compare every row.
		return errCacheTooLarge
	}
	if canScan, err := t.canScanWithin(cache.prediction.narrowConditions(filters), maxKeyCount); !canScan {
		return err
	}
	fill := func() error {
		return t.fillCache(cache, filters, optionalCacheBytes+optionalBytesPerKey*maxKeyCount, maxKeyCount)
	}
	if !t.isValidated() {
		return fill()
	}
	isKept, err := t.Transaction.TryScans(maxKeyCount, fill)
	if !isKept {
		t.cache = nil
	}
	return err
}

// canScanWithin counts the keys in the ranges of conditions.
func (t *table) canScanWithin(conditions []*scalar.Expression, maxKeyCount int) (bool, error) {
	path, err := t.planAccess(conditions, false)
	switch {
	case err != nil || len(path.ranges)*plan.RoundTripCost > maxKeyCount:
		return false, err
	case t.HasSnapshotCatalog: // The table may no longer exist, so only its rows at the snapshot limit the scan.
		return true, nil
	case t.isValidated():
		maxKeyCount = min(maxKeyCount, t.Transaction.GetRemainingKeyCount())
	}
	return t.Client.CanScanWithin(t.Context, t.schema, path.index, path.listRanges(), uint64(maxKeyCount))
}

// newCache returns an empty cache for the rows that satisfy filters, which are among the local conditions.
func (t *table) newCache(filters []*scalar.Expression) *rowCache {
	cache := &rowCache{prediction: t.predictKeys()}
	isFilter := func(condition *scalar.Expression) bool { return slices.Contains(filters, condition) }
	cache.conditions = slices.Concat(t.joinConditions, slices.DeleteFunc(slices.Clone(t.localConditions), isFilter))
	for _, condition := range t.joinConditions {
		if condition.Operator != expression.Equal {
			continue
		}
		own, other := condition.Operands[0], condition.Operands[1]
		if !own.ReadsOnly(t.source) {
			own, other = other, own
		}
		hashType, isHashable := scalar.GetHashType(own.Type, other.Type)
		if isHashable && own.ReadsOnly(t.source) && other.IsIndependentOf(t.source) && (!t.isLookup || own.Source != nil) {
			cache.ownKey.Terms, cache.otherKey.Terms = append(cache.ownKey.Terms, own), append(cache.otherKey.Terms, other)
			cache.ownKey.Types = append(cache.ownKey.Types, hashType)
		}
	}
	cache.otherKey.Types = cache.ownKey.Types
	return cache
}

// fillCache sets t.cache. It fails with errCacheTooLarge above maxBytes unless that is zero, and leaves t.cache unset above maxRowCount.
func (t *table) fillCache(cache *rowCache, filters []*scalar.Expression, maxBytes, maxRowCount int) error {
	cache.rows = exec.NewHashTable(t.Environment)
	var row []rowcodec.Value
	byteCount, errTooManyRows := 0, errors.New("scan exceeds its budget")
	err := t.readRows(cache.prediction.narrowConditions(filters), false, func() (err error) {
		var isNull bool
		if cache.key, isNull, err = cache.ownKey.Encode(t.Environment, cache.key[:0]); err != nil || isNull {
			return err
		}
		row = append(row[:0], t.source.Row...)
		for index, value := range row {
			if byteCount += len(value.Text()); t.readOptions.UnusedColumns.Contains(index) {
				row[index] = rowcodec.Value{}
			}
		}
		if err = cache.rows.AddRow(cache.key, row); maxBytes > 0 && byteCount > maxBytes {
			return errCacheTooLarge
		} else if maxRowCount--; maxRowCount < 0 {
			return errTooManyRows
		}
		return err
	})
	if err == nil {
		err = cache.rows.EndInput()
	}
	if err == nil {
		t.cache = cache
	} else if cache.rows.Close(); errors.Is(err, errTooManyRows) {
		return nil
	} else if maxBytes > 0 && sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
		return errCacheTooLarge
	}
	return err
}

// readCachedRows is a run of t that uses its cache.
func (t *table) readCachedRows(emit func() error) (err error) {
	if err := t.CheckInterrupt(); err != nil {
		return err
	}
	cache, isNull := t.cache, false
	if cache.key, isNull, err = cache.otherKey.Encode(t.Environment, cache.key[:0]); err != nil || isNull {
		return err
	}
	return cache.rows.VisitRows(cache.key, t.source, exec.FilterRows(cache.conditions, emit))
}
