package query

import "slices"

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
			return slices.Index(pending, member)
		}
	}
	return bestIndex
}

// isSmall reports whether a join would look up the keys of all committed rows of t, instead of scanning.
func (t *table) isSmall() bool {
	isLarge, err := t.Client.ExceedsRowCount(t.Context, t.schema, lookupsBeforeCaching)
	if err != nil {
		t.Fail(err)
	}
	return !isLarge
}
