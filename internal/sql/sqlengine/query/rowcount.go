package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// There are no statistics. If a join would start with a read that its conditions do not narrow, the
// planner counts the first rows of the tables that could start it instead.

// countedRowLimits are the numbers of rows up to which it counts, in the first round and if no table has so few.
var countedRowLimits = [...]int{1000, 16_000}

// maxCountedRangeCount limits the requests of one count.
const maxCountedRangeCount = 16

// countedRows is the number of rows in the key ranges of a table's own conditions, or a lower bound.
type countedRows struct {
	count   float64
	isExact bool
}

// reorderByRowCounts returns root, which is a plan for group, or a better one.
func (s *scope) reorderByRowCounts(group *plan.Group, root plan.Node, limited plan.Table) plan.Node {
	if len(group.Members) < 2 || s.IsPreparing || s.Batch != nil {
		return root
	}
	for round, rowLimit := range countedRowLimits {
		scan := plan.ListScans(root)[0]
		first := scan.Table.(*table)
		if s.Err() != nil || round > 0 && s.hasLimit || !first.needsRowCount(scan, group, s.IsWrite && round == 0) {
			break
		}
		s.IsReusable = false // The counts can change.
		if first.countRows(group, rowLimit); first.countedRows.isExact && !s.IsWrite {
			break
		}
		for _, other := range listPossibleFirstTables(group) {
			if other != first && other.schema != nil && !other.countedRows.isExact && s.Err() == nil {
				other.countRows(group, rowLimit)
			}
		}
		root = s.newOrderer().Order(group, limited)
	}
	return root
}

// needsRowCount reports whether t, which first starts the plan of group, may be large and could be looked up instead.
// isStrict also doubts an equality on a key that is not unique.
func (t *table) needsRowCount(first *plan.Scan, group *plan.Group, isStrict bool) bool {
	if t.schema == nil || t.countedRows.isExact || t.skipsLockedRows() || len(listPossibleFirstTables(group)) < 2 {
		return false
	}
	if access := t.estimateAccess(first.Conditions); access.isKeyed && (!isStrict || access.rowCount <= float64(countedRowLimits[0])) {
		return false
	} else if t.HasSnapshotCatalog { // The table may no longer exist.
		t.IsReusable = false
		return false
	}
	_, _, isLookup := t.estimateAccesses(group.ListConditions())
	return isLookup
}

func listPossibleFirstTables(group *plan.Group) (tables []*table) {
	for _, member := range group.Members {
		switch member.Kind {
		case plan.InnerJoin:
			tables = append(tables, member.Table.(*table))
		case plan.SemiJoin:
			tables = append(tables, listPossibleFirstTables(member.Group)...)
		}
	}
	return tables
}

// countRows sets t.countedRows. It reads at most rowLimit rows, without a lock or validation.
func (t *table) countRows(group *plan.Group, rowLimit int) {
	conditions := slices.DeleteFunc(slices.Clone(group.ListConditions()), func(condition *scalar.Expression) bool {
		return condition.IsConstant() || !condition.ReadsOnly(t.source) || condition.HasSubquery()
	})
	path, err := t.choosePath(conditions, false)
	if err != nil {
		return // A run of t reports it.
	} else if path.isLookup {
		t.countedRows = countedRows{count: float64(len(path.ranges)), isExact: true}
		return
	}
	ranges := path.listRanges()
	// Finding the first rows of a scattered range can take a scan of the table.
	if isScattered := !path.hasFewBuckets && !t.estimateAccess(conditions).isKeyed; isScattered || !path.index.Public || len(ranges) > maxCountedRangeCount {
		ranges = []rowcodec.Range{t.schema.NewRange(t.schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})}
	}
	count, err := t.Client.CountFirstRows(t.Context, t.schema, ranges, rowLimit+1)
	if t.countedRows = (countedRows{count: float64(count), isExact: count <= rowLimit}); err != nil {
		t.Fail(err)
	}
}

// filtersBeforeLocking reports whether a lookup by primary key must be a scan, which locks and validates a row only
// if that passes the table's own conditions. So does the scan with which the join would have started without the counts.
func (t *table) filtersBeforeLocking() bool {
	return t.isLookup && t.countedRows.count > 0 && len(t.localConditions) > 0 && t.readOptions.Lock != txn.NoLock && !t.skipsLockedRows() &&
		t.budget.spentCost <= float64(countedRowLimits[0])*plan.KeyLookupCost // A scan counts against the limit on scanned keys.
}
