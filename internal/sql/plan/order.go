package plan

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// MaxTableCount is MySQL's limit on the tables of one join.
const MaxTableCount = 61

const (
	// maxStartCount limits the first members from which a greedy search starts.
	maxStartCount = 8
	// A plan replaces one that starts with an earlier written table only at this fraction of its cost.
	reorderingThreshold = 0.5
	// limitedScanFactor is the part of a join that runs before a LIMIT ends it.
	limitedScanFactor = 0.01
)

// Orderer chooses join orders. It is valid as long as the estimates of the tables do not change.
type Orderer struct {
	// CheckInterrupt ends the search with an error. The plan is then valid, but arbitrary.
	CheckInterrupt func() error
	// nested holds the plans of the groups that are members of others.
	nested map[*Group]*prefix
}

// prefix is the plan for some members of a group.
type prefix struct {
	Estimate
	// root is nil before the first member.
	root    Node
	pending []*Member
	// waiting are the conditions that root does not check.
	waiting []*scalar.Expression
	// isConnected says that the last member has formed no cross product.
	isConnected bool
}

// Order returns a cheap plan for group. If limited is not nil, a LIMIT can end a plan that starts with that table.
func (o *Orderer) Order(group *Group, limited Table) Node {
	if len(group.Members) == 1 && group.Members[0].Kind == InnerJoin {
		return &Scan{Table: group.Members[0].Table, Conditions: group.Conditions}
	}
	return o.searchOrders(group, limited).root
}

func (o *Orderer) orderNested(group *Group) *prefix {
	if o.nested[group] == nil {
		ordered := o.searchOrders(group, nil)
		if o.nested == nil {
			o.nested = map[*Group]*prefix{}
		}
		o.nested[group] = ordered
	}
	return o.nested[group]
}

// searchOrders completes each of the most promising starts greedily.
func (o *Orderer) searchOrders(group *Group, limited Table) (best *prefix) {
	empty := &prefix{Estimate: Estimate{RowCount: 1}, pending: group.Members, waiting: group.Conditions}
	var starts []*prefix
	for index, member := range group.Members {
		if o.CheckInterrupt() != nil {
			break
		} else if member.Kind == InnerJoin {
			starts = append(starts, o.addMember(empty, index))
		} else if start := o.startWithSubquery(empty, index); start != nil {
			starts = append(starts, start)
		}
	}
	if len(starts) == 0 {
		starts = []*prefix{empty}
	} else if len(starts) > maxStartCount {
		slices.SortStableFunc(starts, func(left, right *prefix) int { return cmp.Compare(left.Cost, right.Cost) })
		starts = starts[:maxStartCount]
	}
	var bestCost float64
	for _, current := range starts {
		for len(current.pending) > 0 {
			current = o.addBestMember(current)
		}
		if current.root == nil {
			current.root = NewFilter(SingleRow{}, current.waiting)
		}
		cost := current.Cost
		if leading, _ := FindLeadingScan(current.root); leading != nil && leading.Table == limited {
			cost *= limitedScanFactor
		}
		if best == nil || cost < bestCost*reorderingThreshold {
			best, bestCost = current, cost
		}
	}
	return best
}

// addBestMember prefers a member that forms no cross product, and then the one that leaves the least work.
// The first pending member is always possible, because a join condition reads only members that are written before it.
func (o *Orderer) addBestMember(current *prefix) *prefix {
	getRank := func(p *prefix) float64 { return p.Cost + p.RowCount*RangeLookupCost }
	best := o.addMember(current, 0)
	for index := 1; index < len(current.pending) && o.CheckInterrupt() == nil; index++ {
		if member := current.pending[index]; member.Kind != InnerJoin &&
			slices.ContainsFunc(member.Group.ListConditions(), current.listSourcesWithout(index).isReadBy) {
			continue
		}
		next := o.addMember(current, index)
		if next.isConnected && !best.isConnected || next.isConnected == best.isConnected && getRank(next) < getRank(best) {
			best = next
		}
	}
	return best
}

// listSourcesWithout returns the sources of the pending members other than the one at index.
func (p *prefix) listSourcesWithout(index int) sourceSet {
	return newSourceSet((&Group{Members: p.listMembersWithout(index)}).ListTables())
}

func (p *prefix) listMembersWithout(index int) []*Member {
	return slices.Concat(p.pending[:index], p.pending[index+1:])
}

// addMember joins the pending member at index to current, with each condition whose sources then all have a row.
// A volatile condition waits for all members, so that it runs once for each row.
func (o *Orderer) addMember(current *prefix, index int) *prefix {
	member, missing := current.pending[index], current.listSourcesWithout(index)
	next := &prefix{pending: current.listMembersWithout(index), isConnected: true}
	var ready []*scalar.Expression
	for _, condition := range current.waiting {
		if missing.isReadBy(condition) || condition.IsVolatile && len(next.pending) > 0 {
			next.waiting = append(next.waiting, condition)
		} else {
			ready = append(ready, condition)
		}
	}
	join := &Join{Kind: member.Kind, Outer: current.root, OuterRowCount: current.RowCount}
	if member.Kind != InnerJoin {
		inner := o.orderNested(member.Group)
		if join.Inner = inner.root; join.Outer == nil {
			join.Outer = SingleRow{}
		}
		next.root, next.Estimate = NewFilter(join, ready), current.joinWith(member.Kind, inner.Estimate)
		return next
	}
	estimate, source := member.Table.Estimate(ready), member.Table.GetSource()
	join.Inner = &Scan{Table: member.Table, Conditions: ready}
	if next.root, next.Estimate = join, current.joinWith(InnerJoin, estimate); join.Outer == nil {
		next.root = join.Inner
	}
	next.isConnected = estimate.RowCount <= 1 || slices.ContainsFunc(ready, func(condition *scalar.Expression) bool {
		return len(condition.Sources) > 1 && slices.Contains(condition.Sources, source)
	})
	return next
}

// startWithSubquery begins with the distinct keys of the semi-join at index, which the other members then join.
// It returns nil unless only equalities connect the two.
//
// Invariant: a row of the other members equals at most one of those keys, because both are compared as HashTypes.
func (o *Orderer) startWithSubquery(empty *prefix, index int) *prefix {
	member := empty.pending[index]
	if member.Kind != SemiJoin {
		return nil
	}
	own, others := newSourceSet(member.ListTables()), empty.listSourcesWithout(index)
	distinct, independent := &Distinct{}, &Group{Members: member.Group.Members}
	var equalities []*scalar.Expression
	for _, condition := range member.Group.Conditions {
		if key, hashType := findEqualityKey(condition, own, others); key != nil {
			distinct.Keys, distinct.HashTypes = append(distinct.Keys, key), append(distinct.HashTypes, hashType)
			equalities = append(equalities, condition)
		} else {
			independent.Conditions = append(independent.Conditions, condition)
		}
	}
	if len(equalities) == 0 || slices.ContainsFunc(independent.ListConditions(), others.isReadBy) {
		return nil
	}
	input := o.orderNested(independent)
	distinct.Input = input.root
	return &prefix{Estimate: input.Estimate, root: distinct, pending: empty.listMembersWithout(index), waiting: slices.Concat(equalities, empty.waiting)}
}

// findEqualityKey returns the operand of an equality that reads none of others, if the second one reads others and none of own.
func findEqualityKey(condition *scalar.Expression, own, others sourceSet) (key *scalar.Expression, hashType scalar.Type) {
	if condition.Operator != expression.Equal {
		return nil, hashType
	}
	for side, key := range condition.Operands {
		other := condition.Operands[1-side]
		if hashType, ok := scalar.GetHashType(key.Type, other.Type); ok && !others.isReadBy(key) && others.isReadBy(other) && !own.isReadBy(other) {
			return key, hashType
		}
	}
	return nil, hashType
}
