package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxCountedRanges limits the requests of isNarrowedBy.
const maxCountedRanges = 64

// chooseOuterTable returns the index of the member of pending to read first, given the best one by scoreMember.
//
// A score knows no table's size. If the best member is a large table without a key to read it by, and a small one
// supplies its whole key, the small one goes first: a transaction could not scan the large one within its limits.
func (g *joinGroup) chooseOuterTable(pending []*joinMember, bestIndex int) int {
	best := pending[bestIndex].table
	scoreAfter := func(outer *joinMember) int {
		ready, _ := splitReadyConditions(g.conditions, slices.DeleteFunc(slices.Clone(pending), func(member *joinMember) bool {
			return member == outer || member.table == best
		}))
		return best.scoreKeyAccess(ready)
	}
	if len(pending) == 1 || best == nil || best.schema == nil || scoreAfter(nil) > 0 {
		return bestIndex
	}
	candidates := slices.DeleteFunc(slices.Clone(pending), func(member *joinMember) bool {
		return member.table == nil || member.table.schema == nil || scoreAfter(member) != wholeKeyScore
	})
	if len(candidates) == 0 {
		return bestIndex
	}
	if best.Transaction == nil && !best.IsWrite {
		best.AddGuard(func() bool { return best.Transaction == nil })
		return bestIndex
	}
	best.IsReusable = false // The sizes can change.
	if best.IsPreparing || best.Err() != nil || best.skipsLockedRows() || best.isSmall() {
		return bestIndex
	}
	for _, member := range candidates {
		if best.Err() == nil && member.table.isSmall() {
			if best.isNarrowedBy(g.conditions) {
				break
			}
			return slices.Index(pending, member)
		}
	}
	return bestIndex
}

// isNarrowedBy reports whether conditions limit t to ranges that take at most half of a transaction's scanned keys.
// Scanning them locks and validates only rows that match, whereas a lookup by key does so for any row.
func (t *table) isNarrowedBy(conditions []*scalar.Expression) bool {
	path, err := t.choosePath(slices.DeleteFunc(slices.Clone(conditions), func(condition *scalar.Expression) bool {
		return condition.IsConstant() || !condition.ReadsOnly(t.source) || condition.HasSubquery()
	}), false)
	// A run of t reports an error of its conditions.
	if err != nil || path.estimatedRowCount >= assumedRowCount || len(path.ranges) > maxCountedRanges {
		return false
	}
	canScan, err := t.Client.CanScanWithin(t.Context, t.schema, path.index, path.listRanges(), scan.MaxScannedKeys/2)
	if err != nil {
		t.Fail(err)
	}
	return canScan
}

// isSmall reports whether a join would look up the keys of all committed rows of t, instead of scanning.
func (t *table) isSmall() bool {
	isLarge, err := t.Client.ExceedsRowCount(t.Context, t.schema, lookupsBeforeCaching)
	if err != nil {
		t.Fail(err)
	}
	return !isLarge
}
