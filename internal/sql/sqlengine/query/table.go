package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// table produces the rows of one stored or derived table in a FROM clause.
type table struct {
	*Statement
	// virtualRules, if set, computes columns of each row that is read.
	virtualRules *rowRules
	source       *scalar.Source
	fields       []scalar.Field
	// viewFields, unless nil, are those that the enclosing view sees; see bindViewColumns.
	viewFields []scalar.Field
	// Exactly one of schema and relation is set.
	schema   *rowcodec.Schema
	relation *scalar.Relation
	// block has the table in its FROM clause.
	block *scope
	// baseTables holds a stored table of FROM itself, or the stored tables in the definition of a derived one.
	baseTables []*table
	// isAuxiliary says that a stored table decides which rows of other tables the statement returns or changes.
	isAuxiliary bool
	// hasAlias says that FROM gives a stored table an alias.
	hasAlias bool
	isView   bool
	// straightJoinPredecessors are the left tables of each STRAIGHT_JOIN whose right operand contains the table.
	straightJoinPredecessors []*table
	// isVolatile says that each run of relation can give other rows. isMaterialized caches those of the first.
	isVolatile, isMaterialized bool
	// isBatchTarget says that the table has only the rows of the statement's Batch.
	isBatchTarget bool
	// changesBetweenRuns says that the statement writes the table while it reads it, so no cache stays valid.
	changesBetweenRuns bool

	// localConditions read only this table; joinConditions also read others.
	localConditions, joinConditions []*scalar.Expression
	// isLookup says that joinConditions narrow the keys to read.
	isLookup bool
	// lookup is the estimate of such a read of a stored table.
	lookup keyAccess
	// isRepeated says that the table runs for each row of others. expectsOneRun says that those probably have one.
	isRepeated, expectsOneRun bool
	countedRows               countedRows

	// order and limit are hints from the query block. The limit applies only
	// if the rows come in that order. Zero means no limit.
	order []sortKey
	limit int
	// extremeOperand is the column of a lone MIN or MAX that has set those hints, or nil.
	extremeOperand *scalar.Expression
	// isFilteredLater says that a join drops some of the rows, so that a scan cannot end at the limit.
	isFilteredLater bool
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
	// readsStoredExtreme says that the current run reads a computed extremeOperand as its index has it; see isStoredExtreme.
	readsStoredExtreme bool
	// isExplained makes the planner assume some key for each value of another table.
	isExplained   bool
	isUnvalidated bool // The table is read outside the statement's transaction.
	// requiresFixedEntries and rangeTransaction are set only during readMovingEntries.
	requiresFixedEntries bool
	rangeTransaction     *txn.Transaction
	// maySearchUnvalidated says that the statement succeeds however many keys it scans; see findMatches.
	maySearchUnvalidated bool
	// hasScatteredRange is that of the path of the only table of a write; buildBlindMutations sets it.
	hasScatteredRange bool
	// isReadWhole says that the statement needs all matching rows.
	isReadWhole bool

	runCount int
	budget   lookupBudget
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

// setConditions applies a plan.Scan of the table.
func (t *table) setConditions(conditions []*scalar.Expression, at position) {
	for _, condition := range conditions {
		if condition.ReadsOnly(t.source) {
			t.localConditions = append(t.localConditions, condition)
		} else {
			t.joinConditions = append(t.joinConditions, condition)
		}
	}
	t.isRepeated, t.expectsOneRun = at.isRepeated, at.runCount <= 1
	if t.isRepeated && t.isVolatile && t.isCorrelated() {
		t.Fail(syntax.NewUnsupportedError("a join with %q, which is correlated and not deterministic", t.source.Alias))
	}
	if t.schema == nil {
		t.pushConditions(at.runCount)
	} else if len(t.joinConditions) > 0 && !t.isBatchTarget {
		_, t.lookup, t.isLookup = t.estimateAccesses(conditions)
	}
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
	} else if t.cache != nil && t.cache.prediction.coversRun() {
		return t.readCachedRows(emit)
	} else if t.isLookup && !t.isValidated() {
		t.budget.spentCost += plan.RoundTripCost
	}
	return t.readRows(slices.Concat(t.localConditions, t.joinConditions), true, emit)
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
		} else if path.union != nil {
			t.isOrdered = false
			return t.readUnion(path.union, emit)
		} else if path.hasMovingEntries {
			return t.readMovingEntries(path, usesHints, emit)
		}
		return t.readStoredRows(path, emit)
	}
	emit = exec.FilterRows(conditions, emit)
	return t.relation.Run(func(row []rowcodec.Value) error {
		t.source.Row, t.hasReadDerivedRow = row, true
		return emit()
	})
}
