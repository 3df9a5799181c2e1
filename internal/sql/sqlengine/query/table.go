package query

import (
	"errors"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	// After this many key lookups, a join tries once to cache the whole inner
	// table, and keeps looking up if that needs more than maxOptionalCacheBytes.
	lookupsBeforeCaching  = 1000
	maxOptionalCacheBytes = 64 << 20
	// A transaction validates that scan, so at first it may visit only cachedKeysPerLookup keys for each lookup.
	// It is tried again whenever the lookups have grown by that factor. Lookups by anything but the primary key count
	// against the transaction's limit too, so for them both numbers double for each further attempt.
	cachedKeysPerLookup = 10
	// lookupsBeforeFinalScan precede a scan that locks rows or runs a subquery.
	lookupsBeforeFinalScan = 4 * lookupsBeforeCaching
)

var errCacheTooLarge = errors.New("table exceeds the optional join cache")

// table produces the rows of one stored or derived table in a FROM clause.
type table struct {
	*Statement
	source *scalar.Source
	fields []scalar.Field
	// Exactly one of schema and relation is set.
	schema   *rowcodec.Schema
	relation *scalar.Relation
	// baseTables holds a stored table of FROM itself, or the stored tables in the definition of a derived one.
	baseTables []*table
	// isAuxiliary says that a stored table decides which rows of other tables the statement returns or changes.
	isAuxiliary bool
	// hasAlias says that FROM gives a stored table an alias.
	hasAlias bool
	// straightJoinPredecessors are the left tables of each STRAIGHT_JOIN whose right operand contains the table.
	straightJoinPredecessors []*table
	// isVolatile says that each run of relation can give other rows. isMaterialized caches those of the first.
	isVolatile, isMaterialized bool
	// changesBetweenRuns says that the statement writes the table while it reads it, so no cache stays valid.
	changesBetweenRuns bool

	// localConditions read only this table; joinConditions also read others.
	localConditions, joinConditions []*scalar.Expression
	// isLookup says that joinConditions narrow the keys to read.
	isLookup   bool
	isRepeated bool

	// order and limit are hints from the query block. The limit applies only
	// if the rows come in that order. Zero means no limit.
	order []sortKey
	limit int
	// isSorted says that the table is the first of a block with ORDER BY.
	isSorted bool
	// aggregation is a further hint, or nil.
	aggregation *storeAggregation

	readOptions txn.ReadOptions
	binding     binding
	tableState
}

// tableState is the part of a table that each execution starts without.
type tableState struct {
	// isOrdered says that the current run produces rows in order.
	isOrdered bool
	// isExplained makes the planner assume some key for each value of another table.
	isExplained   bool
	isUnvalidated bool // The table is read outside the statement's transaction.
	// maySearchUnvalidated says that the statement succeeds however many keys it scans; see findMatches.
	maySearchUnvalidated bool
	// isReadWhole says that the statement needs all matching rows.
	isReadWhole bool

	runCount int
	// nextCachingRun is the run at which a transaction tries the optional cache again, or zero.
	nextCachingRun int
	// isVersionConfirmed says that a store has accepted the version of schema.
	isVersionConfirmed bool
	// hasUnstorableKey says that a condition was found false because the type of its column excludes the value.
	hasUnstorableKey bool
	cache            *rowCache
	// prefetched, if set, holds the rows of the next run.
	prefetched *prefetchedRows

	reservedAlternativeCount int
	// pathReservation is nil before the first charge of reservePathBytes.
	pathReservation *scalar.Reservation
}

func (s *Statement) newTable(alias string, columnCount int) *table {
	s.ReserveColumns(columnCount)
	t := &table{Statement: s, source: scalar.NewSource(alias, columnCount)}
	nullRow := t.source.Row
	s.AddReset(func() { t.tableState, t.source.Row = tableState{}, nullRow })
	return t
}

// rowCache holds the rows that satisfy a table's local conditions, hashed by
// the table's side of the equalities among its join conditions.
type rowCache struct {
	rowsByKey map[string][][]rowcodec.Value
	keys      []hashKey
	// prediction, if set, has the only values of the first partition column whose rows were read.
	prediction *keyPrediction
}

type hashKey struct {
	own, other *scalar.Expression
	hashType   scalar.Type
}

func (s *Statement) newStoredTable(alias string, schema *rowcodec.Schema) *table {
	stored := s.newTable(alias, len(schema.Columns))
	stored.schema, stored.readOptions.UnusedColumns = schema, s.findUnusedColumns(schema)
	stored.fields = make([]scalar.Field, len(schema.Columns))
	for index, column := range schema.Columns {
		stored.fields[index] = scalar.Field{Name: column.Name, Expression: s.NewStoredColumn(stored.source, schema, index)}
	}
	return stored
}

func (s *Statement) newDerivedTable(alias string, relation *scalar.Relation) *table {
	derived := s.newTable(alias, len(relation.Fields))
	if derived.relation = relation; s.derivedRelations == nil {
		s.derivedRelations = map[*scalar.Source]*scalar.Relation{}
	}
	s.derivedRelations[derived.source] = relation
	for index, field := range relation.Fields {
		column := relation.NewDerivedColumn(derived.source, index)
		derived.fields = append(derived.fields, scalar.Field{Name: field.Name, Expression: column})
	}
	return derived
}

func (t *table) setConditions(conditions []*scalar.Expression, isRepeated bool) {
	for _, condition := range conditions {
		if condition.ReadsOnly(t.source) {
			t.localConditions = append(t.localConditions, condition)
		} else {
			t.joinConditions = append(t.joinConditions, condition)
		}
	}
	if t.isRepeated = isRepeated; t.schema != nil {
		t.joinOrder = append(t.joinOrder, t)
	}
	if isRepeated && t.isVolatile && t.isCorrelated() {
		t.Fail(syntax.NewUnsupportedError("a join with %q, which is correlated and not deterministic", t.source.Alias))
	}
	t.isLookup = len(t.joinConditions) > 0 && t.scoreKeyAccess(conditions) > t.scoreKeyAccess(t.localConditions)
}

// run sets the source's row to each row that satisfies the conditions and calls emit.
func (t *table) run(emit func() error) error {
	t.runCount++
	t.isOrdered = false
	if t.cache == nil {
		if err := t.considerCaching(); err != nil {
			return err
		}
	}
	if prefetched := t.prefetched; prefetched != nil {
		t.prefetched = nil
		return consumeRows(prefetched.rows, t.newConsumer(prefetched.conditions, emit))
	}
	if t.cache == nil || !t.cache.prediction.coversRun() {
		return t.readRows(slices.Concat(t.localConditions, t.joinConditions), true, emit)
	}
	if err := t.CheckInterrupt(); err != nil {
		return err
	}
	key, isNull, err := t.cache.encodeKey(t.Environment, false)
	if err != nil || isNull {
		return err
	}
	emit = filterRows(t.joinConditions, emit)
	for _, row := range t.cache.rowsByKey[string(key)] {
		t.source.Row = row
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

// isHashed reports whether the table is read once, into a rowCache, from its first run on.
func (t *table) isHashed() bool { return t.isRepeated && !t.isLookup }

func (t *table) isCorrelated() bool { return t.relation != nil && len(t.relation.OuterSources) > 0 }

func (t *table) considerCaching() error {
	switch {
	case t.isCorrelated() || t.changesBetweenRuns:
	case t.isLookup && t.runCount == max(t.nextCachingRun, lookupsBeforeCaching):
		if err := t.fillOptionalCache(); !errors.Is(err, errCacheTooLarge) {
			return err
		}
	case t.isHashed() || t.isMaterialized || !t.isLookup && t.runCount > 1:
		return t.fillCache(0, math.MaxInt)
	}
	return nil
}

// fillOptionalCache replaces the lookups of a join by one scan, unless that would lock or validate far more rows.
func (t *table) fillOptionalCache() error {
	if !t.isValidated() {
		return t.fillCache(maxOptionalCacheBytes, math.MaxInt)
	}
	isFixed := t.findKeyableColumns(slices.Concat(t.localConditions, t.joinConditions))
	areLookupsScans := slices.ContainsFunc(t.schema.Primary.Columns, func(columnIndex int) bool { return !isFixed[columnIndex] })
	// A subquery would keep rows whose validation TryScans has dropped.
	if t.readOptions.Lock != txn.NoLock || slices.ContainsFunc(t.localConditions, (*scalar.Expression).HasSubquery) {
		if !areLookupsScans || t.readOptions.Policy != txn.Wait {
			return nil
		}
		return t.fillCountedCache()
	}
	maxKeyCount := cachedKeysPerLookup * t.runCount
	if !areLookupsScans {
		t.nextCachingRun = maxKeyCount
	} else if maxKeyCount *= t.runCount / lookupsBeforeCaching; maxKeyCount < scan.MaxScannedKeys {
		t.nextCachingRun = 2 * t.runCount
	}
	isKept, err := t.Transaction.TryScans(maxKeyCount, func() error { return t.fillCache(maxOptionalCacheBytes, maxKeyCount) })
	if !isKept {
		t.cache = nil
	}
	return err
}

// fillCountedCache is fillOptionalCache for a scan that cannot be discarded. It first counts the keys.
func (t *table) fillCountedCache() error {
	if t.runCount < lookupsBeforeFinalScan {
		t.nextCachingRun = lookupsBeforeFinalScan
		return nil
	}
	path, err := t.planAccess(t.localConditions, false)
	if err != nil || len(path.ranges) > lookupsBeforeCaching { // Each range takes a request.
		return err
	}
	attempt, _ := t.Transaction.StartScanAttempt(t.Context)
	if canScan, err := t.canScanWhole(path, attempt); !canScan {
		return err
	}
	return t.fillCache(maxOptionalCacheBytes, math.MaxInt)
}

// fillCache fails with errCacheTooLarge above maxRowCount, or above maxBytes unless that is zero.
func (t *table) fillCache(maxBytes, maxRowCount int) error {
	cache := &rowCache{rowsByKey: map[string][][]rowcodec.Value{}, keys: t.findHashKeys(), prediction: t.predictKeys()}
	reservation := t.NewReservation("join")
	err := t.readRows(cache.prediction.narrowConditions(t.localConditions), false, func() error {
		key, isNull, err := cache.encodeKey(t.Environment, true)
		if err != nil || isNull {
			return err
		}
		row, err := reservation.RetainRow(t.source.Row, len(key))
		cache.rowsByKey[string(key)] = append(cache.rowsByKey[string(key)], row)
		if maxRowCount--; maxRowCount < 0 || maxBytes > 0 && (err != nil || reservation.GetByteCount() > maxBytes) {
			return errCacheTooLarge
		}
		return err
	})
	if err != nil {
		reservation.Release()
		return err
	}
	t.cache = cache
	return nil
}

func (t *table) findHashKeys() []hashKey {
	var keys []hashKey
	for _, condition := range t.joinConditions {
		if condition.Operator != expression.Equal {
			continue
		}
		own, other := condition.Operands[0], condition.Operands[1]
		if !own.ReadsOnly(t.source) {
			own, other = other, own
		}
		if hashType, ok := scalar.GetHashType(own.Type, other.Type); ok && own.ReadsOnly(t.source) && other.IsIndependentOf(t.source) {
			keys = append(keys, hashKey{own, other, hashType})
		}
	}
	return keys
}

// encodeKey evaluates the table's own side of the equalities, or the other side.
func (c *rowCache) encodeKey(environment *scalar.Environment, isOwnSide bool) (key []byte, isNull bool, err error) {
	for index := range c.keys {
		part := &c.keys[index]
		side := part.other
		if isOwnSide {
			side = part.own
		}
		value, err := side.Evaluate()
		if err != nil || value.IsNull() {
			return nil, true, err
		}
		if key, err = environment.AppendHashKey(key, &part.hashType, value); err != nil {
			return nil, true, err
		}
	}
	return key, false, nil
}

func (t *table) readRows(conditions []*scalar.Expression, usesHints bool, emit func() error) error {
	if t.schema != nil {
		defer t.endReads(t.beginReads())
		path, err := t.planAccess(conditions, usesHints)
		if err != nil {
			return err
		}
		if t.isOrdered = path.isOrdered; t.skipsLockedRows() {
			return t.readUnlockedRows(path, emit)
		}
		return t.readStoredRows(path, emit)
	}
	emit = filterRows(conditions, emit)
	return t.relation.Run(func(row []rowcodec.Value) error {
		t.source.Row, t.hasReadDerivedRow = row, true
		return emit()
	})
}
