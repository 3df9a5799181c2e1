package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

var storeJoinKinds = map[plan.JoinKind]protocol.JoinKind{
	plan.InnerJoin: protocol.JoinKind_JOIN_INNER, plan.LeftJoin: protocol.JoinKind_JOIN_LEFT,
	plan.SemiJoin: protocol.JoinKind_JOIN_SEMI, plan.AntiJoin: protocol.JoinKind_JOIN_ANTI,
}

// storeJoin is a chain of joins on the partition columns of one table group. Rows that match have the same hash
// vector, and so the same partition however it is split. A query on a snapshot sends the chain with the scan of its first table.
// See journal/joins-at-the-stores.md.
type storeJoin struct {
	// tables has the first table, and then that of each step.
	tables []*table
	steps  []storeJoinStep
	// grouping or windows, if set, consumes the rows.
	grouping *grouping
	windows  *windowStage
	// runAtRouter is the operator of the same plan.
	runAtRouter exec.Operator
}

type storeJoinStep struct {
	kind       plan.JoinKind
	keyColumns []uint32
	// matchConditions are those of the table that keyColumns do not imply. resultConditions follow the join.
	matchConditions, resultConditions []*scalar.Expression
}

// matchStoreJoin returns nil unless node is such a chain, or only its first table.
func matchStoreJoin(node plan.Node) *storeJoin {
	switch node := node.(type) {
	case *plan.Scan:
		if first := node.Table.(*table); first.schema != nil && first.virtualRules == nil && !hasVolatileCondition(node.Conditions) {
			return &storeJoin{tables: []*table{first}}
		}
	case *plan.Filter:
		if j := matchStoreJoin(node.Input); j != nil && len(j.steps) > 0 && !hasVolatileCondition(node.Conditions) {
			last := &j.steps[len(j.steps)-1]
			last.resultConditions = append(last.resultConditions, node.Conditions...)
			return j
		}
	case *plan.Join:
		if inner, isScan := node.Inner.(*plan.Scan); isScan && !hasVolatileCondition(inner.Conditions) {
			if j := matchStoreJoin(node.Outer); j != nil && j.addStep(node.Kind, inner.Table.(*table), inner.Conditions) {
				return j
			}
		}
	}
	return nil
}

func hasVolatileCondition(conditions []*scalar.Expression) bool {
	return slices.ContainsFunc(conditions, func(condition *scalar.Expression) bool { return condition.IsVolatile })
}

// addStep reports whether conditions equate a prefix of the primary key of inner, which has all its partition
// columns, with earlier columns, and each partition column with the same one of an earlier table.
func (j *storeJoin) addStep(kind plan.JoinKind, inner *table, conditions []*scalar.Expression) bool {
	schema := inner.schema
	if schema == nil || inner.virtualRules != nil ||
		schema.Table.GroupId != j.tables[0].schema.Table.GroupId || schema.Primary.HasPrefixes() || len(j.steps) == protocol.MaxJoinSteps {
		return false
	}
	step, earlier, partitionColumnCount := storeJoinStep{kind: kind, matchConditions: slices.Clone(conditions)}, j.listSources(), 0
	for _, columnIndex := range schema.Primary.Columns {
		var other *scalar.Expression
		partitionPosition := slices.Index(schema.PartitionColumns, columnIndex)
		position := slices.IndexFunc(step.matchConditions, func(condition *scalar.Expression) bool {
			other = findEqualColumn(condition, inner.source, columnIndex)
			return other != nil && slices.ContainsFunc(j.tables, func(t *table) bool {
				return other.IsStoredColumnOf(t.source) && schema.Columns[columnIndex].HasEqualKeys(t.schema.Columns[other.ColumnIndex]) &&
					(partitionPosition < 0 || slices.Index(t.schema.PartitionColumns, other.ColumnIndex) == partitionPosition && !t.schema.Primary.HasPrefixes())
			})
		})
		if position < 0 {
			break
		} else if partitionPosition >= 0 {
			partitionColumnCount++
		}
		step.keyColumns = append(step.keyColumns, uint32(scalar.StoredRow{Sources: earlier}.FindColumn(other)))
		step.matchConditions = slices.Delete(step.matchConditions, position, position+1)
	}
	j.tables, j.steps = append(j.tables, inner), append(j.steps, step)
	return partitionColumnCount == len(schema.PartitionColumns)
}

// findEqualColumn returns the other operand if condition is an equality with that column of source, or else nil.
func findEqualColumn(condition *scalar.Expression, source *scalar.Source, columnIndex int) *scalar.Expression {
	if condition.Operator == expression.Equal {
		for side, operand := range condition.Operands {
			if operand.IsStoredColumnOf(source) && operand.ColumnIndex == columnIndex {
				return condition.Operands[1-side]
			}
		}
	}
	return nil
}

func (j *storeJoin) listSources() (sources []*scalar.Source) {
	for _, joined := range j.tables {
		sources = append(sources, joined.source)
	}
	return sources
}

// mayRunAtStores reports whether the current run reads a snapshot that no commit validates, in any order.
func (j *storeJoin) mayRunAtStores() bool {
	first := j.tables[0]
	return first.Transaction == nil && first.runCount == 0 && first.prefetched == nil && len(first.joinConditions) == 0 &&
		(len(first.order) == 0 || !first.block.hasLimit) && scan.CanJoin(first.Context) &&
		!slices.ContainsFunc(j.tables, func(t *table) bool { return t.readOptions.Lock != txn.NoLock })
}

// run is the exec.Operator of j.
func (j *storeJoin) run(emit func() error) error {
	first := j.tables[0]
	if !j.mayRunAtStores() {
		return j.runAtRouter(emit)
	}
	path, err := first.planAccess(first.localConditions, false)
	if err != nil {
		return err
	} else if path.isLookup || path.union != nil || path.hasMovingEntries || path.index.Global != nil || len(path.ranges) == 0 {
		return j.runAtRouter(emit)
	}
	filter, firstResidual, err := first.compileFilter(path)
	if err != nil {
		return err
	}
	stored := scalar.StoredRow{Sources: j.listSources(), Schema: j.buildSchema()}
	request, residual, err := j.buildRequest(stored)
	if err != nil {
		return err
	} else if request == nil {
		return j.runAtRouter(emit)
	}
	if residual = slices.Concat(firstResidual, residual); len(residual) == 0 {
		request.RankLimit = j.windows.planRankLimit(stored)
	}
	consume := j.newConsumer(stored.Schema, request.Columns, exec.FilterRows(residual, emit))
	joinScan := scan.Scan{Schema: first.schema, Order: scan.Unordered, Filter: filter, Join: request}
	if j.grouping != nil && len(residual) == 0 {
		if joinScan.Aggregation = j.grouping.planJoinedAggregation(stored); joinScan.Aggregation != nil {
			j.grouping.atStores.attachToScan(&joinScan, consume)
		}
	}
	first.isOrdered = false
	for group := range joinScan.GroupRanges(path.listRanges(), scan.NeedsSomeRows) {
		err := first.visitScannedRows(group, func(row scan.Row) error {
			if row.Key == nil {
				return consume(row.Value)
			}
			// The row has too many matches for one page.
			first.prefetched, first.runCount = &prefetchedRows{rows: [][]byte{row.Value}, conditions: firstResidual}, 0
			return j.runAtRouter(emit)
		})
		if err != nil {
			return err
		}
	}
	first.runCount = 1
	return nil
}

func (j *storeJoin) buildSchema() *rowcodec.Schema {
	var schemas []*rowcodec.Schema
	for _, joined := range j.tables {
		schemas = append(schemas, joined.schema)
	}
	return rowcodec.NewJoinedSchema(schemas...)
}

// buildRequest also returns the conditions that the router must check. It returns nil
// if the stores cannot decide what matches in a step that is no inner join.
func (j *storeJoin) buildRequest(stored scalar.StoredRow) (request *protocol.ScanJoin, residual []*scalar.Expression, err error) {
	compileFilters := func(conditions []*scalar.Expression) (filters [][]byte) {
		for _, condition := range conditions {
			// An error in a constant is left to the router, which reports it only if there is a row.
			if node, err := stored.Translate(condition); node != nil && err == nil {
				if code, err := expression.CompileFilter(nil, stored.Schema, node, nil); err == nil && len(code) <= maxTotalFilterBytes/protocol.MaxJoinSteps {
					filters = append(filters, code)
					continue
				}
			}
			residual = append(residual, condition)
		}
		return filters
	}
	request = &protocol.ScanJoin{Columns: j.listUsedColumns()}
	for index, step := range j.steps {
		definition := j.tables[index+1].schema.Table
		encoded := &protocol.JoinStep{
			Kind: storeJoinKinds[step.kind], TableId: definition.Id, TableVersion: definition.Version,
			KeyColumns: step.keyColumns, MatchFilters: compileFilters(step.matchConditions),
		}
		if encoded.Table, err = definition.MarshalVT(); err != nil || step.kind != plan.InnerJoin && len(encoded.MatchFilters) < len(step.matchConditions) {
			return nil, nil, err
		}
		encoded.ResultFilters = compileFilters(step.resultConditions)
		request.Steps = append(request.Steps, encoded)
	}
	return request, residual, nil
}

// listUsedColumns returns the columns of the joined row that the query may read.
func (j *storeJoin) listUsedColumns() (columns []uint32) {
	offset := 0
	for index, joined := range j.tables {
		for columnIndex := range joined.schema.Columns {
			if !joined.readOptions.UnusedColumns.Contains(columnIndex) && (index == 0 || j.steps[index-1].kind.HasInnerColumns()) {
				columns = append(columns, uint32(offset+columnIndex))
			}
		}
		offset += len(joined.schema.Columns)
	}
	return columns
}

// newConsumer returns a callback that makes an encoded joined row current and calls emit.
func (j *storeJoin) newConsumer(schema *rowcodec.Schema, columns []uint32, emit func() error) func([]byte) error {
	row := make([]rowcodec.Value, len(schema.Columns))
	return func(encoded []byte) error {
		if err := j.tables[0].CheckContext(); err != nil {
			return err
		} else if err := schema.DecodeColumns(row, columns, encoded); err != nil {
			return err
		}
		rest := row
		for _, joined := range j.tables {
			columnCount := len(joined.schema.Columns)
			joined.source.Row, rest = rest[:columnCount:columnCount], rest[columnCount:]
		}
		return emit()
	}
}
