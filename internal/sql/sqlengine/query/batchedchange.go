package query

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Batch limits an UPDATE or DELETE to some rows of its only target. The statement evaluates all its conditions on them.
type Batch struct {
	// TableID is that of the table which has Keys. It is zero for the first PlanBatchSearch.
	TableID uint32
	Keys    [][]byte
}

// BatchSearch finds the keys for each Batch of a statement.
//
// Invariant: it reads the primary index in storage order, and the statement changes no primary key. So it finds
// a row at most once, and misses none that matches throughout, without a snapshot and whatever else is written.
type BatchSearch struct {
	Schema *rowcodec.Schema
	// Ranges are disjoint, and contain every matching row.
	Ranges []rowcodec.Range
	filter []byte
	client *txn.Client
}

// batchTargetEstimate makes the target the first table of a join. The result is the same at any position.
var batchTargetEstimate = plan.Estimate{RowCount: 1, Cost: plan.AssumedRowCount, CacheCost: plan.AssumedRowCount * plan.AssumedRowCount}

// restrictToBatch refuses a statement whose result would depend on the order of its batches.
func (c *change) restrictToBatch(hasOrderOrLimit bool) {
	only, refusedForm := c.targets[0], ""
	switch {
	case hasOrderOrLimit:
		refusedForm = "ORDER BY or LIMIT"
	case len(c.targets) > 1:
		refusedForm = "more than one target table"
	case slices.ContainsFunc(only.schema.Primary.Columns, only.writesColumn) && !c.isDelete:
		refusedForm = "a change of the primary key"
	case slices.ContainsFunc(c.storedTables, func(other *table) bool { return other != only.table && other.schema == only.schema }):
		refusedForm = "a second reference to the target table, which would read the earlier batches"
	}
	if refusedForm != "" {
		c.Fail(syntax.NewUnsupportedError("BATCH with %s", refusedForm))
	} else if c.Batch.TableID != 0 && c.Batch.TableID != only.schema.Table.Id {
		c.Fail(newReplacedTableError(only.schema))
	}
	only.isBatchTarget = true
}

func newReplacedTableError(schema *rowcodec.Schema) error {
	return sqlerror.New(sqlerror.TableDefinitionChanged, "table %s was replaced during the statement", schema.Table.FormatName())
}

// planBatchLookup returns the path to the rows of the Batch.
func (t *table) planBatchLookup(conditions []*scalar.Expression) *accessPath {
	path := &accessPath{index: t.schema.Primary, isLookup: true, isBatch: true, conditions: conditions}
	for _, key := range t.Batch.Keys {
		path.ranges = append(path.ranges, keyRange{rowKey: key})
	}
	return path
}

// PlanBatchSearch compiles node, which is an UPDATE or a DELETE. s.Batch must be set.
func (s *Statement) PlanBatchSearch(node ast.Write) (*BatchSearch, error) {
	if _, err := s.CompileWrite(node); err != nil {
		return nil, err
	} else if s.HasRandomSequence {
		return nil, syntax.NewUnsupportedError("BATCH with a constant seed of RAND, whose sequence would restart in each batch")
	}
	only := s.compiledChange.targets[0]
	conditions := slices.DeleteFunc(slices.Clone(only.localConditions), func(condition *scalar.Expression) bool {
		return condition.HasSubquery() || condition.IsVolatile // Another evaluation could give another result.
	})
	path, err := only.choosePath(conditions, false)
	if err != nil {
		return nil, err
	}
	search := &BatchSearch{Schema: only.schema, client: s.Client}
	for _, current := range path.ranges {
		search.Ranges = append(search.Ranges, current.Range)
	}
	if search.filter, _, err = only.compileFilter(path); err != nil {
		return nil, err
	}
	return search, s.ConfirmVersions(s.Context) // Ranges can be empty because of a column's type.
}

// FindKeys returns the first keyCount keys in span of the rows of keyRange that may match.
func (s *BatchSearch) FindKeys(
	ctx context.Context, keyRange rowcodec.Range, span *protocol.KeySpan, keyCount int, memory *memorybudget.Account,
) (keys [][]byte, err error) {
	scanner := s.client.Scan(ctx, scan.Scan{
		Schema: s.Schema, Range: keyRange, Span: span, Filter: s.filter, Order: scan.Unordered, Limit: keyCount, Memory: memory,
	})
	defer scanner.Close()
	for row, ok := scanner.Next(); ok; row, ok = scanner.Next() {
		keys = append(keys, slices.Clone(row.Key))
	}
	return keys, scanner.Err()
}
