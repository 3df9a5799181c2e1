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

// memberSet has one bit for each member of a group, of which there are at most MaxTableCount.
type memberSet uint64

// search finds the join order of one group.
type search struct {
	*Orderer
	members []*Member
	// owners holds the member of each source in the group, and prerequisites the members that the conditions within each member read.
	owners        map[*scalar.Source]memberSet
	prerequisites []memberSet
}

// waitingCondition is a condition with the members that must precede it.
type waitingCondition struct {
	*scalar.Expression
	prerequisites memberSet
}

// prefix is the plan for some members of a group.
type prefix struct {
	Estimate
	// root is nil before the first member.
	root    Node
	pending memberSet
	// conditions are those of the group. root checks those that have no pending prerequisite.
	conditions []waitingCondition
	// hasCheckedConditions is false until a member has taken the conditions without prerequisites.
	hasCheckedConditions bool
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

func (o *Orderer) newSearch(group *Group) *search {
	s := &search{Orderer: o, members: group.Members, owners: map[*scalar.Source]memberSet{}, prerequisites: make([]memberSet, len(group.Members))}
	for index, member := range group.Members {
		for _, table := range member.ListTables() {
			s.owners[table.GetSource()] = 1 << index
		}
	}
	for index, member := range group.Members {
		if member.Kind != InnerJoin {
			s.prerequisites[index] = s.findReadMembers(member.Group.ListConditions()...) &^ (1 << index)
		}
	}
	return s
}

func (s *search) findReadMembers(terms ...*scalar.Expression) (members memberSet) {
	for _, term := range terms {
		for _, source := range term.Sources {
			members |= s.owners[source]
		}
	}
	return members
}

// newEmptyPrefix makes a volatile condition wait for all members, so that it runs once for each row.
func (s *search) newEmptyPrefix(conditions []*scalar.Expression) *prefix {
	empty := &prefix{Estimate: Estimate{RowCount: 1}, pending: 1<<len(s.members) - 1}
	for _, condition := range conditions {
		waiting := waitingCondition{condition, s.findReadMembers(condition)}
		if condition.IsVolatile {
			waiting.prerequisites = empty.pending
		}
		empty.conditions = append(empty.conditions, waiting)
	}
	return empty
}

// searchOrders completes each of the most promising starts greedily.
func (o *Orderer) searchOrders(group *Group, limited Table) (best *prefix) {
	s := o.newSearch(group)
	empty := s.newEmptyPrefix(group.Conditions)
	var starts []*prefix
	for index, member := range group.Members {
		if o.CheckInterrupt() != nil {
			break
		} else if member.Kind == InnerJoin {
			starts = append(starts, s.addMember(empty, index))
		} else if start := s.startWithSubquery(group.Conditions, index); start != nil {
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
		for current.pending != 0 {
			current = s.addBestMember(current)
		}
		if current.root == nil {
			current.root = NewFilter(SingleRow{}, group.Conditions)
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
func (s *search) addBestMember(current *prefix) (best *prefix) {
	getRank := func(p *prefix) float64 { return p.Cost + p.RowCount*RangeLookupCost }
	for index := range s.members {
		if current.pending&(1<<index) == 0 || best != nil && (current.pending&s.prerequisites[index] != 0 || s.CheckInterrupt() != nil) {
			continue
		}
		next := s.addMember(current, index)
		if best == nil || next.isConnected && !best.isConnected || next.isConnected == best.isConnected && getRank(next) < getRank(best) {
			best = next
		}
	}
	return best
}

// addMember joins the member at index to current, with each condition for which it is the last prerequisite.
func (s *search) addMember(current *prefix, index int) *prefix {
	member, next := s.members[index], &prefix{pending: current.pending &^ (1 << index), conditions: current.conditions, isConnected: true}
	var ready []*scalar.Expression
	for _, condition := range current.conditions {
		if condition.prerequisites&next.pending == 0 && (condition.prerequisites&current.pending != 0 || !current.hasCheckedConditions) {
			ready = append(ready, condition.Expression)
		}
	}
	next.hasCheckedConditions = true
	join := &Join{Kind: member.Kind, Outer: current.root, OuterRowCount: current.RowCount}
	if member.Kind != InnerJoin {
		inner := s.orderNested(member.Group)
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
func (s *search) startWithSubquery(conditions []*scalar.Expression, index int) *prefix {
	member, own := s.members[index], memberSet(1)<<index
	if member.Kind != SemiJoin {
		return nil
	}
	distinct, independent := &Distinct{}, &Group{Members: member.Group.Members}
	var equalities []*scalar.Expression
	for _, condition := range member.Group.Conditions {
		if key, hashType := s.findEqualityKey(condition, own); key != nil {
			distinct.Keys, distinct.HashTypes = append(distinct.Keys, key), append(distinct.HashTypes, hashType)
			equalities = append(equalities, condition)
		} else {
			independent.Conditions = append(independent.Conditions, condition)
		}
	}
	if len(equalities) == 0 || s.findReadMembers(independent.ListConditions()...)&^own != 0 {
		return nil
	}
	input, start := s.orderNested(independent), s.newEmptyPrefix(slices.Concat(equalities, conditions))
	distinct.Input = input.root
	start.Estimate, start.root, start.pending = input.Estimate, distinct, start.pending&^own
	return start
}

// findEqualityKey returns the operand of an equality that reads no member but own, if the second operand reads only other members.
func (s *search) findEqualityKey(condition *scalar.Expression, own memberSet) (key *scalar.Expression, hashType scalar.Type) {
	if condition.Operator != expression.Equal {
		return nil, hashType
	}
	for side, key := range condition.Operands {
		other := condition.Operands[1-side]
		read := s.findReadMembers(other)
		if hashType, ok := scalar.GetHashType(key.Type, other.Type); ok && s.findReadMembers(key)&^own == 0 && read != 0 && read&own == 0 {
			return key, hashType
		}
	}
	return nil, hashType
}
