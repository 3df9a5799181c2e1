package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// blockPlan is what the compilation of a query block leaves for its planning.
type blockPlan struct {
	having []*scalar.Expression
	// blockTables are the stored tables of a SELECT, at any depth.
	blockTables []*table
	hasLimit    bool
	// pushedConditions come from the block that reads this one as a derived table.
	pushedConditions []*scalar.Expression
	// isJoined says that an enclosing block has taken over the tables of this subquery, which then never runs.
	isJoined bool
	// isReadWhole says that the consumer of the block needs all its rows.
	isReadWhole bool
	// scans are the block's stored tables, in join order.
	scans []*table
}

// beginBlock precedes the compilation of a SELECT, UPDATE or DELETE.
func (s *scope) beginBlock() { s.openBlockCount++ }

// endBlock follows it. The outermost block plans all, each before those that it contains, because it can add conditions to them.
func (s *scope) endBlock() {
	for _, joined := range s.from.tables {
		joined.block = s
	}
	s.unplannedBlocks = append(s.unplannedBlocks, s)
	if s.openBlockCount--; s.openBlockCount > 0 {
		return
	}
	s.isReadWhole = s.isOutermost || s.IsWrite && s.parent == nil
	for _, block := range slices.Backward(s.unplannedBlocks) {
		if !block.isJoined && s.Err() == nil {
			block.planBlock()
		}
	}
	for _, block := range s.unplannedBlocks {
		s.joinOrder = append(s.joinOrder, block.scans...)
	}
	s.unplannedBlocks = nil
}

// planBlock sets s.output.runInput.
func (s *scope) planBlock() {
	joins := s.planJoins()
	builder := operatorBuilder{scope: s, matches: joins}
	if s.isGrouped() {
		builder.matches = &plan.Aggregate{Input: joins, Keys: s.grouping.keys, Aggregates: s.grouping.aggregates}
	}
	root := &plan.Sort{Input: plan.NewFilter(builder.matches, s.having)}
	if s.hasWindows() {
		root.Input = &plan.Window{Input: root.Input}
	}
	for _, key := range s.output.order {
		root.Keys = append(root.Keys, key.Expression)
	}
	s.output.runInput = builder.buildOperator(root.Input, position{runCount: 1})
	if len(s.scans) > 0 {
		s.scans[0].isSorted = len(root.Keys) > 0
	}
	if only, isScan := joins.(*plan.Scan); isScan && builder.matches != joins {
		s.grouping.pushHints(only.Table.(*table))
		s.grouping.pushAggregation(only.Table.(*table))
		s.grouping.planEarlySort(only.Table.(*table))
	} else if builder.matches == joins && !s.hasWindows() {
		s.output.pushHints(joins, len(s.from.tables) == 1, len(s.having) == 0)
	}
}

func (s *scope) hasWindows() bool { return s.windows != nil && len(s.windows.functions) > 0 }

func (s *scope) isGrouped() bool { return s.grouping != nil && s.grouping.isNeeded() }

// readsAllJoinedRows reports whether nothing ends the joins of the block early.
func (s *scope) readsAllJoinedRows() bool {
	return s.isReadWhole && !s.hasLimit || s.isGrouped() || s.hasWindows()
}

// planJoins returns the plan of FROM and WHERE.
func (s *scope) planJoins() plan.Node {
	group := &s.from.group
	if len(s.pushedConditions) > 0 {
		group = &plan.Group{Members: group.Members, Conditions: slices.Concat(group.Conditions, s.pushedConditions)}
	}
	orderer := s.newOrderer()
	if len(group.Members) > 1 || slices.ContainsFunc(group.Conditions, (*scalar.Expression).HasSubquery) {
		rewriter := plan.Rewriter{ConvertSubquery: s.convertSubquery, Orderer: orderer}
		group = rewriter.Rewrite(group)
	}
	limited := s.findLimitedTable()
	return s.reorderByRowCounts(group, orderer.Order(group, limited), limited)
}

func (s *scope) newOrderer() *plan.Orderer { return &plan.Orderer{CheckInterrupt: s.CheckCompilation} }

// findLimitedTable returns the table whose order lets the block's LIMIT end a join early, or nil.
func (s *scope) findLimitedTable() plan.Table {
	if !s.hasLimit || len(s.output.order) == 0 || s.hasWindows() || s.isGrouped() {
		return nil
	}
	for _, candidate := range s.from.tables {
		if s.output.isOrderedByColumnsOf(candidate) {
			return candidate
		}
	}
	return nil
}

// operatorBuilder chooses the operator of each node in the plan of a block.
type operatorBuilder struct {
	*scope
	// matches is the node whose rows HAVING filters.
	matches plan.Node
}

// position says how a node runs within one run of its block.
type position struct {
	// runCount is an estimate. isRepeated says that the node runs for each row of other tables.
	runCount   float64
	isRepeated bool
	// grouping or windows is set if the node is its direct input.
	grouping *grouping
	windows  *windowStage
}

func (b operatorBuilder) buildOperator(node plan.Node, at position) exec.Operator {
	operator := b.chooseOperator(node, position{runCount: at.runCount, isRepeated: at.isRepeated})
	if _, isScan := node.(*plan.Scan); (!isScan || at.windows != nil && at.windows.maxRank != nil) && !at.isRepeated && !b.IsWrite {
		if atStores := matchStoreJoin(node); atStores != nil {
			atStores.grouping, atStores.windows, atStores.runAtRouter = at.grouping, at.windows, operator
			operator = atStores.run
		}
	}
	if node != b.matches || len(b.blockTables) == 0 {
		return operator
	}
	return func(emit func() error) error { return operator(b.observeMatches(b.blockTables, emit)) }
}

func (b operatorBuilder) chooseOperator(node plan.Node, at position) exec.Operator {
	switch node := node.(type) {
	case *plan.Scan:
		return b.buildScan(node, at)
	case *plan.Filter:
		return exec.NewFilter(b.buildOperator(node.Input, at), node.Conditions)
	case *plan.Join:
		return b.buildJoin(node, at)
	case *plan.Distinct:
		return exec.NewDistinct(b.Environment, b.buildOperator(node.Input, at), listSources(node.Input), exec.HashKey{Terms: node.Keys, Types: node.HashTypes})
	case *plan.Aggregate:
		at.grouping = b.grouping
		b.grouping.runInput = b.buildOperator(node.Input, at)
		return b.grouping.run
	case *plan.Window:
		at.windows = b.windows
		input := b.buildOperator(node.Input, at)
		return func(emit func() error) error { return b.windows.run(input, emit) }
	}
	return exec.EmitSingleRow
}

func (b operatorBuilder) buildScan(node *plan.Scan, at position) exec.Operator {
	scanned := node.Table.(*table)
	if scanned.setConditions(node.Conditions, at); scanned.schema != nil {
		b.scans = append(b.scans, scanned)
	}
	for _, block := range b.definitions[scanned.relation] {
		block.isReadWhole = scanned.isHashed() || !at.isRepeated && b.readsAllJoinedRows()
	}
	if scanned.block != b.scope {
		scanned.block.isJoined = true
	}
	return scanned.run
}

func (b operatorBuilder) buildJoin(node *plan.Join, at position) exec.Operator {
	join := &exec.Join{
		Environment: b.Environment, Kind: node.Kind, Outer: b.buildOperator(node.Outer, at),
		OuterSources: listSources(node.Outer), InnerSources: listSources(node.Inner), GetLookup: func() exec.Lookup { return nil },
	}
	join.Inner = b.buildOperator(node.Inner, position{runCount: at.runCount * node.OuterRowCount, isRepeated: true})
	scan, isScan := node.Inner.(*plan.Scan)
	if !isScan || scan.Table.(*table).schema == nil {
		return join.Run
	}
	inner, scans := scan.Table.(*table), plan.ListScans(node)
	if !node.Kind.HasInnerColumns() {
		inner.limit = 1
	}
	join.GetLookup = func() exec.Lookup {
		// A batch would lock rows that a limit then drops.
		if !inner.isLookup || slices.ContainsFunc(scans, func(scan *plan.Scan) bool { return scan.Table.(*table).skipsLockedRows() }) {
			return nil
		}
		return &tableLookup{table: inner, readsAllRows: !at.isRepeated && b.readsAllJoinedRows()}
	}
	return join.Run
}

// listSources returns those that have a current row when node produces one.
func listSources(node plan.Node) (sources []*scalar.Source) {
	switch node := node.(type) {
	case *plan.Scan:
		return []*scalar.Source{node.Table.GetSource()}
	case *plan.Join:
		if !node.Kind.HasInnerColumns() {
			return listSources(node.Outer)
		}
	}
	for _, input := range node.ListInputs() {
		sources = append(sources, listSources(input)...)
	}
	return sources
}

// listTables returns the tables of group at any depth.
func listTables(group *plan.Group) (tables []*table) {
	for _, member := range group.ListTables() {
		tables = append(tables, member.(*table))
	}
	return tables
}

// GetSource implements plan.Table.
func (t *table) GetSource() *scalar.Source { return t.source }

func (t *table) isJoinedBy(condition *scalar.Expression) bool {
	return slices.Contains(condition.Sources, t.source) && len(condition.Sources) > 1
}
