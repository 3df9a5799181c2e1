package query

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// mysqlPlans tells which tables MySQL's plans for a joined UPDATE can begin with, and whether they defer that
// table's update. It depends on the statement, its values and the schemas, not on rows or hotsplit's own plan.
type mysqlPlans struct {
	*change
	// innerTables and innerConditions include those of the outer joins that a condition turns into inner joins. Conditions are normalized.
	innerTables                      []*table
	innerConditions, outerConditions []*scalar.Expression
	// isFixed holds the columns that innerConditions equate with a constant.
	isFixed map[termID]bool
	// hasConstantKey adds those that all operands of an OR equate with one, which MySQL looks up but does not replace.
	hasConstantKey map[termID]bool
	// isConstant holds the tables of at most one row, which MySQL reads before all others.
	isConstant map[*scalar.Source]bool
	// hasSemijoin says that MySQL joins the tables of an IN or EXISTS in WHERE or ON, and can read them first.
	// hasAntijoin says that it joins those of a negated one, after other tables.
	hasSemijoin, hasAntijoin bool
	// hasConstantSemijoin says that a table of a semijoin is constant, and so precedes all tables that are not.
	hasConstantSemijoin bool
	// exportsConstant says that a semijoin fixes a unique key of one of the statement's tables, which MySQL may then read first.
	exportsConstant bool
}

// deferral says in which of the plans that begin with a target it is deferred.
type deferral uint8

const (
	deferredInNoPlan deferral = iota
	deferredInSomePlans
	deferredInAllPlans
)

func (c *change) analyzeMySQLPlans(where ast.Expr) *mysqlPlans {
	p := &mysqlPlans{change: c, isConstant: map[*scalar.Source]bool{}}
	p.simplifyOuterJoins()
	p.innerConditions = p.getCompiler().FoldConditions(p.innerConditions)
	p.isFixed = p.findFixedColumns()
	p.hasConstantKey = maps.Clone(p.isFixed)
	for column := range p.findCommonConstants(p.innerConditions, nil) {
		p.hasConstantKey[column] = true
	}
	for _, condition := range append([]ast.Expr{where}, c.innerJoinClauses...) {
		p.findSubqueryJoins(condition, false)
	}
	p.findConstantTables()
	return p
}

func (p *mysqlPlans) simplifyOuterJoins() {
	pending := []*plan.Group{&p.from.group}
	isMatchRequired := func(optional *plan.Group) bool { return plan.RequiresMatch(p.innerConditions, optional) }
	for index := 0; index >= 0; index = slices.IndexFunc(pending, isMatchRequired) {
		group := pending[index]
		pending = append(slices.Delete(pending, index, index+1), listOptionalGroups(group)...)
		p.innerConditions = append(p.innerConditions, p.getCompiler().NormalizeConditions(group.Conditions)...)
		for _, member := range group.Members {
			if member.Table != nil {
				p.innerTables = append(p.innerTables, member.Table.(*table))
			}
		}
	}
	for len(pending) > 0 {
		p.outerConditions = append(p.outerConditions, p.getCompiler().NormalizeConditions(pending[0].Conditions)...)
		pending = append(pending[1:], listOptionalGroups(pending[0])...)
	}
}

func (p *mysqlPlans) listConditions() []*scalar.Expression {
	return slices.Concat(p.innerConditions, p.outerConditions)
}

func listOptionalGroups(group *plan.Group) (groups []*plan.Group) {
	for _, member := range group.Members {
		if member.Group != nil {
			groups = append(groups, member.Group)
		}
	}
	return groups
}

// visitEqualities calls visit for each side of an equality among conditions that is a column.
func visitEqualities(conditions []*scalar.Expression, visit func(column termID, other *scalar.Expression)) {
	for _, condition := range conditions {
		if !isEquality(condition) {
			continue
		}
		for index, operand := range condition.Operands {
			if column := getTermID(operand); column.source != nil {
				visit(column, condition.Operands[1-index])
			}
		}
	}
}

func (p *mysqlPlans) findConstantTables() {
	first := p.findFirstConstantTable()
	if first == nil {
		return
	}
	p.isConstant[first.source] = true
	for previousCount := 0; len(p.isConstant) != previousCount; {
		previousCount = len(p.isConstant)
		isKnown := p.findLookupColumns(p.isConstant)
		for _, joined := range p.from.tables {
			if joined.hasAtMostOneRow(isKnown) {
				p.isConstant[joined.source] = true
			}
		}
	}
}

// findLookupColumns returns the columns that the conditions equate with a value that needs only the tables of isRead.
func (p *mysqlPlans) findLookupColumns(isRead map[*scalar.Source]bool) map[termID]bool {
	isKnown := p.findEquatedColumns(p.listConditions(), func(value *scalar.Expression) bool { return readsOnly(value, isRead) })
	maps.Copy(isKnown, p.hasConstantKey)
	return isKnown
}

// findEquatedColumns returns the columns that conditions equate, also through other columns, with a value that isSeed accepts.
func (p *mysqlPlans) findEquatedColumns(conditions []*scalar.Expression, isSeed func(value *scalar.Expression) bool) map[termID]bool {
	isKnown := map[termID]bool{}
	for previousCount := -1; len(isKnown) != previousCount && p.CheckContext() == nil; {
		previousCount = len(isKnown)
		visitEqualities(conditions, func(column termID, other *scalar.Expression) {
			if isSeed(other) || isKnown[getTermID(other)] {
				isKnown[column] = true
			}
		})
	}
	return isKnown
}

func readsOnly(value *scalar.Expression, isRead map[*scalar.Source]bool) bool {
	return !value.IsVolatile && !slices.ContainsFunc(value.Sources, func(source *scalar.Source) bool { return !isRead[source] })
}

// hasAtMostOneRow reports whether t has at most one row for given values of the columns in isKnown.
func (t *table) hasAtMostOneRow(isKnown map[termID]bool) bool {
	if t.schema == nil {
		return t.relation.HasAtMostOneRow
	}
	return slices.ContainsFunc(listUniqueIndexes(t.schema), func(index *rowcodec.Index) bool { return t.areColumnsKnown(index.Columns, isKnown) })
}

func (t *table) areColumnsKnown(columnIndexes []int, isKnown map[termID]bool) bool {
	return !slices.ContainsFunc(columnIndexes, func(columnIndex int) bool { return !isKnown[termID{source: t.source, columnIndex: columnIndex}] })
}

// listIndependentTables returns the tables that neither an outer join nor STRAIGHT_JOIN puts after another.
func (p *mysqlPlans) listIndependentTables() []*table {
	return slices.DeleteFunc(slices.Clone(p.from.tables), func(joined *table) bool {
		return len(joined.straightJoinPredecessors) > 0 || !slices.Contains(p.innerTables, joined)
	})
}

// findFirstConstantTable returns nil if there is none. MySQL reads materialized derived tables before the others.
func (p *mysqlPlans) findFirstConstantTable() *table {
	materializedTables := slices.DeleteFunc(p.listIndependentTables(), (*table).isReadDirectly)
	for _, joined := range slices.Concat(materializedTables, p.listIndependentTables()) {
		if joined.hasAtMostOneRow(p.hasConstantKey) || p.mergesConstantTable(joined) {
			return joined
		}
	}
	return nil
}

// isReadDirectly reports whether t is stored, or MySQL replaces it by the tables of its definition.
func (t *table) isReadDirectly() bool { return t.schema != nil || t.relation.IsMergeable }

// mergesConstantTable reports whether joined is a mergeable derived table that selects from a stored table with a fixed unique key.
func (p *mysqlPlans) mergesConstantTable(joined *table) bool {
	return joined.schema == nil && joined.isReadDirectly() && slices.ContainsFunc(joined.baseTables, func(base *table) bool {
		isFixed, isSelected := p.findEquatedColumns(base.localConditions, (*scalar.Expression).IsConstant), false
		for index, field := range joined.relation.Fields {
			isSelected = isSelected || slices.Contains(field.Sources, base.source)
			if p.hasConstantKey[termID{source: joined.source, columnIndex: index}] {
				isFixed[getTermID(field.Expression)] = true
			}
		}
		return isSelected && !base.source.IsOptional && base.hasAtMostOneRow(isFixed)
	})
}

func (p *mysqlPlans) listFirstTables() []*table {
	switch first := p.findFirstConstantTable(); {
	case first != nil && (!p.exportsConstant || first == p.listIndependentTables()[0]):
		return []*table{first}
	case p.hasConstantSemijoin || p.exportsConstant:
		return nil
	}
	return p.listIndependentTables()
}

// findSubqueryJoins searches the conjuncts of condition.
func (p *mysqlPlans) findSubqueryJoins(condition ast.Expr, isNegated bool) {
	var subquery *ast.Subquery
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Logical:
		if (node.Operator == "and") != isNegated {
			for _, operand := range node.Operands {
				p.findSubqueryJoins(operand, isNegated)
			}
		}
	case *ast.Unary:
		if node.Operator == "not" {
			p.findSubqueryJoins(node.Operand, !isNegated)
		}
	case *ast.Comparison:
		if node.Operator == "in" || node.Operator == "=" && node.Quantifier == "any" {
			subquery, _ = ast.StripParentheses(node.Right).(*ast.Subquery)
		}
		isNegated = isNegated != node.IsNegated
	case *ast.Exists:
		subquery = node.Subquery
	}
	switch {
	case subquery == nil || !isJoinable(subquery):
	case isNegated:
		p.hasAntijoin = true
	default:
		p.hasSemijoin = true
		if block := p.subqueryBlocks[subquery.Query]; block != nil && !block.grouping.isNeeded() {
			p.findSemijoinConstants(block)
		}
	}
}

// findSemijoinConstants sets hasConstantSemijoin and exportsConstant for an ungrouped subquery, whose conditions MySQL adds to the statement's.
func (p *mysqlPlans) findSemijoinConstants(block *scope) {
	conditions := p.getCompiler().NormalizeConditions(block.unplannedConditions)
	if block.inOperand != nil {
		conditions = append(conditions, p.getCompiler().NewComparison(expression.Equal, block.inOperand, block.selectList[0].Expression))
	}
	isFixed := p.findEquatedColumns(slices.DeleteFunc(append(conditions, p.innerConditions...), p.cannotFixKey), (*scalar.Expression).IsConstant)
	p.hasConstantSemijoin = p.hasConstantSemijoin ||
		slices.ContainsFunc(block.from.tables, func(joined *table) bool { return !joined.source.IsOptional && joined.hasAtMostOneRow(isFixed) })
	p.exportsConstant = p.exportsConstant ||
		slices.ContainsFunc(p.from.tables, func(joined *table) bool {
			return joined.hasAtMostOneRow(isFixed) && !joined.hasAtMostOneRow(p.hasConstantKey)
		})
}

func isJoinable(subquery *ast.Subquery) bool {
	block, isSelect := subquery.Query.(*ast.Select)
	return isSelect && len(block.From) > 0 && len(block.GroupBy) == 0 && block.Having == nil
}

// getDeferral applies MySQL's rule: the first table is deferred if its update could change which rows the join reads.
func (p *mysqlPlans) getDeferral(first *target) deferral {
	if p.isSelfJoined(first) {
		return deferredInAllPlans
	} else if len(p.targets) == 1 {
		return p.getScanDeferral(first) // Further matches of an updated row have no effect.
	}
	return max(p.getScanDeferral(first), p.getJoinDeferral(first))
}

func (p *mysqlPlans) isSelfJoined(first *target) bool {
	return slices.ContainsFunc(p.from.tables, func(other *table) bool {
		return other != first.table && other.isReadDirectly() &&
			slices.ContainsFunc(other.baseTables, func(base *table) bool { return base.schema.Table.Id == first.schema.Table.Id })
	})
}

// getScanDeferral considers the assigned columns of the index that is scanned. Every index contains the primary key.
func (p *mysqlPlans) getScanDeferral(first *target) deferral {
	if p.isConstant[first.source] {
		return deferredInNoPlan
	} else if slices.ContainsFunc(first.schema.Primary.Columns, first.writesColumn) {
		return deferredInAllPlans
	}
	for _, index := range first.schema.AllIndexes {
		leading := termID{source: first.source, columnIndex: index.Columns[0]}
		if index.Public && slices.ContainsFunc(index.Columns, first.writesColumn) && (p.isFixed[leading] || isComparedWithConstant(leading, p.innerConditions)) {
			return deferredInSomePlans
		}
	}
	return deferredInNoPlan
}

func isComparedWithConstant(column termID, conditions []*scalar.Expression) bool {
	isColumn := func(operand *scalar.Expression) bool { return getTermID(operand) == column }
	return slices.ContainsFunc(conditions, func(condition *scalar.Expression) bool {
		switch condition.Operator {
		case expression.And, expression.Or, expression.Not:
			return isComparedWithConstant(column, condition.Operands)
		}
		return len(condition.Sources) == 1 && (isColumn(condition) || slices.ContainsFunc(condition.Operands, isColumn))
	})
}

// getJoinDeferral considers the assigned columns in the conditions that are checked at a later table.
// An equality is exempt in a plan that makes it the index lookup of the second table, whose key is computed before the update.
func (p *mysqlPlans) getJoinDeferral(first *target) (result deferral) {
	isKnown := p.findLookupColumns(map[*scalar.Source]bool{first.source: true})
	if (p.hasSemijoin || p.hasAntijoin) && slices.ContainsFunc(p.correlatedColumns, first.assignsColumn) || !p.canLookUpEquatedColumns(first, isKnown) {
		return deferredInAllPlans
	}
	for index, condition := range p.listConditions() {
		isCheckedLater := index >= len(p.innerConditions) || first.isJoinedBy(condition)
		if !isCheckedLater || readsOnly(condition, p.isConstant) || !p.readsAssignedColumn(condition, first) {
			continue
		}
		second := p.findLookupTable(condition, first, isKnown)
		if second == nil {
			return deferredInAllPlans
		} else if len(p.from.tables) > 2 || !second.hasAtMostOneRow(isKnown) {
			result = deferredInSomePlans
		}
	}
	return result
}

// canLookUpEquatedColumns reports whether one lookup covers all columns
// of later tables that equal an assigned column of first, also transitively.
func (p *mysqlPlans) canLookUpEquatedColumns(first *target, isKnown map[termID]bool) bool {
	var second *table
	for column := range p.findEquatedColumns(p.listConditions(), func(value *scalar.Expression) bool { return p.readsAssignedColumn(value, first) }) {
		owner := p.findLaterTable(column, first)
		if owner == nil || p.isConstant[owner.source] {
			continue
		} else if second != nil && second != owner || !p.canBeSecond(owner, first) || !owner.canLookUp(column.columnIndex, isKnown) {
			return false
		}
		second = owner
	}
	return true
}

func (p *mysqlPlans) canBeSecond(joined *table, first *target) bool {
	return !slices.ContainsFunc(joined.straightJoinPredecessors, func(other *table) bool { return other != first.table && !p.isConstant[other.source] })
}

// findLaterTable returns the table of column, or nil if that is first.
func (p *mysqlPlans) findLaterTable(column termID, first *target) *table {
	for _, joined := range p.from.tables {
		if joined != first.table && joined.source == column.source {
			return joined
		}
	}
	return nil
}

// findLookupTable returns the table in whose index MySQL can look up condition, or nil. first supplies the columns in isKnown.
func (p *mysqlPlans) findLookupTable(condition *scalar.Expression, first *target, isKnown map[termID]bool) (found *table) {
	visitEqualities([]*scalar.Expression{condition}, func(column termID, _ *scalar.Expression) {
		if second := p.findLaterTable(column, first); second != nil && second.canLookUp(column.columnIndex, isKnown) {
			found = second
		}
	})
	return found
}

// canLookUp reports whether the columns in isKnown include a prefix of an index that ends with columnIndex.
// MySQL prefers a whole unique key to any other index, and can create any index on a derived table.
func (t *table) canLookUp(columnIndex int, isKnown map[termID]bool) bool {
	if t.schema == nil {
		return true
	}
	indexes := listUniqueIndexes(t.schema)
	if !t.hasAtMostOneRow(isKnown) {
		indexes = append(indexes, t.schema.AllIndexes...)
	}
	return slices.ContainsFunc(indexes, func(index *rowcodec.Index) bool {
		prefix := index.Columns[:slices.Index(index.Columns, columnIndex)+1]
		return (index == t.schema.Primary || index.Public) && len(prefix) > 0 && t.areColumnsKnown(prefix, isKnown)
	})
}

// readsAssignedColumn ignores a fixed column outside subqueries, because MySQL substitutes its constant.
func (p *mysqlPlans) readsAssignedColumn(condition *scalar.Expression, first *target) bool {
	for _, term := range listAllTerms(condition) {
		if first.assignsColumn(getTermID(term)) && !p.isFixed[getTermID(term)] {
			return true
		}
	}
	return condition.HasSubquery() && slices.ContainsFunc(p.correlatedColumns, first.assignsColumn)
}

func (t *target) assignsColumn(column termID) bool {
	return column.source == t.source && t.writesColumn(column.columnIndex)
}

// writesColumn reports whether SET or ON UPDATE assigns the column at columnIndex, or one from which it is generated.
func (t *target) writesColumn(columnIndex int) bool {
	columnIDs := []uint32{t.schema.Columns[columnIndex].Definition.Id}
	for index := 0; index < len(columnIDs); index++ {
		for _, id := range t.schema.Table.FindColumnByID(columnIDs[index]).GetGeneration().GetColumnIds() {
			if !slices.Contains(columnIDs, id) {
				columnIDs = append(columnIDs, id)
			}
		}
	}
	return t.changesAny(columnIDs)
}
