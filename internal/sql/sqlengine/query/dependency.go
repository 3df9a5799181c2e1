package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// termID identifies a column, or else a compiled expression.
type termID struct {
	source      *scalar.Source
	columnIndex int
	computed    *scalar.Expression
}

func getTermID(term *scalar.Expression) termID {
	if term = term.GetUnrounded(); term.Source != nil {
		return termID{source: term.Source, columnIndex: term.ColumnIndex}
	}
	return termID{computed: term}
}

// dependencies finds the columns that have one value in each group, from unique keys,
// equalities and the definitions of derived tables.
type dependencies struct {
	blocks map[*scalar.Relation]*scope
	// isLocal holds the sources of the block and its derived tables. Any other is constant in the block.
	isLocal               map[*scalar.Source]bool
	determined, isNotNull map[termID]bool
	rules                 []dependencyRule
}

// dependencyRule says that terms are determined once holds returns true.
type dependencyRule struct {
	holds func() bool
	terms []*scalar.Expression
}

func (s *scope) findDependentColumns() (*dependencies, error) {
	d := &dependencies{blocks: s.checkedBlocks, isLocal: map[*scalar.Source]bool{}, determined: map[termID]bool{}, isNotNull: map[termID]bool{}}
	d.addBlock(s)
	d.addRule(func() bool { return true }, s.grouping.keys...)
	for previousCount := -1; len(d.rules) != previousCount; {
		if err := s.CheckContext(); err != nil {
			return nil, err
		}
		previousCount = len(d.rules)
		d.rules = slices.DeleteFunc(d.rules, d.applyRule)
	}
	return d, nil
}

func (d *dependencies) addRule(holds func() bool, terms ...*scalar.Expression) {
	d.rules = append(d.rules, dependencyRule{holds, terms})
}

func (d *dependencies) applyRule(rule dependencyRule) (isApplied bool) {
	if isApplied = rule.holds(); isApplied {
		for _, term := range rule.terms {
			d.determined[getTermID(term)] = true
		}
	}
	return isApplied
}

func (d *dependencies) isDetermined(term *scalar.Expression) bool {
	return d.isDeterminedExceptFor(term, nil)
}

// isDeterminedExceptFor reports whether term is a function of determined columns and those of ignored.
func (d *dependencies) isDeterminedExceptFor(term *scalar.Expression, ignored map[*scalar.Source]bool) bool {
	switch {
	case d.determined[getTermID(term)]:
		return true
	case term.IsVolatile:
		return false
	case len(term.Operands) > 0 && !term.HasSubquery():
		return !slices.ContainsFunc(term.Operands, func(operand *scalar.Expression) bool { return !d.isDeterminedExceptFor(operand, ignored) })
	}
	return !slices.ContainsFunc(term.Sources, func(source *scalar.Source) bool { return d.isLocal[source] && !ignored[source] })
}

func (d *dependencies) addBlock(block *scope) {
	d.isLocal[block.grouping.results], d.isLocal[block.windows.results] = true, true
	d.addJoins(&block.groupingCheck.joins, func() bool { return true })
	for _, joined := range block.from.tables {
		if d.isLocal[joined.source] = true; joined.schema != nil {
			d.addUniqueKeys(joined)
		} else if definition := d.blocks[joined.relation]; definition != nil {
			d.addDerivedTable(joined, definition)
		}
	}
}

// addJoins adds the equalities of group. isUniform reports whether the rows of a group either all have a match in it, or none has.
func (d *dependencies) addJoins(group *plan.Group, isUniform func() bool) {
	for _, condition := range group.Conditions {
		for _, operand := range plan.ListNullRejectedOperands(condition) {
			d.isNotNull[getTermID(operand)] = true
		}
		if condition.Operator == expression.Not { // NOT x means x = 0.
			d.addRule(isUniform, condition.Operands[0])
		}
		if condition.Operator == expression.Equal || condition.Operator == expression.In && len(condition.Operands) == 2 {
			for index, operand := range condition.Operands {
				d.addRule(func() bool { return d.isDetermined(condition.Operands[1-index]) && isUniform() }, operand)
			}
		}
	}
	for _, member := range group.Members {
		if member.Group == nil {
			continue
		}
		isOptional := map[*scalar.Source]bool{}
		for _, joined := range listTables(member.Group) {
			isOptional[joined.source] = true
		}
		if slices.ContainsFunc(group.Conditions, func(condition *scalar.Expression) bool {
			return slices.ContainsFunc(plan.ListNullRejectedOperands(condition), func(operand *scalar.Expression) bool { return isOptional[operand.Source] })
		}) {
			d.addJoins(member.Group, isUniform) // It is an inner join.
			continue
		}
		d.addOuterJoin(member.Group, isOptional, isUniform)
	}
}

func (d *dependencies) addOuterJoin(group *plan.Group, isOptional map[*scalar.Source]bool, isParentUniform func() bool) {
	// The conditions say nothing about the other tables, whose rows remain without a match.
	inner := *d
	inner.isNotNull = map[termID]bool{}
	inner.addJoins(group, func() bool {
		return !slices.ContainsFunc(group.Conditions, func(condition *scalar.Expression) bool {
			return !d.isDeterminedExceptFor(condition, isOptional)
		}) && isParentUniform()
	})
	d.rules = inner.rules
	for column := range inner.isNotNull {
		d.isNotNull[column] = d.isNotNull[column] || isOptional[column.source]
	}
}

func (t *table) listColumns() (columns []*scalar.Expression) {
	for _, field := range t.fields {
		columns = append(columns, field.Expression)
	}
	return columns
}

func (d *dependencies) addUniqueKeys(stored *table) {
	columns := stored.listColumns()
	for _, index := range append([]*rowcodec.Index{stored.schema.Primary}, stored.schema.AllIndexes...) {
		if index == stored.schema.Primary || index.Unique && index.Public {
			d.addRule(func() bool {
				return !slices.ContainsFunc(index.Columns, func(position int) bool {
					id := getTermID(columns[position])
					return !d.determined[id] || stored.schema.Columns[position].Nullable && !d.isNotNull[id]
				})
			}, columns...)
		}
	}
}

func (d *dependencies) addDerivedTable(derived *table, definition *scope) {
	columns := derived.listColumns()
	if derived.relation.IsMergeable {
		for index, column := range columns {
			if d.isNotNull[getTermID(column)] {
				d.isNotNull[getTermID(definition.selectList[index].Expression)] = true
			}
		}
	}
	d.addBlock(definition)
	// Even a constant of an optional table is NULL in the rows without a match.
	isUniform := func() bool { return !derived.source.IsOptional || slices.ContainsFunc(columns, d.isDetermined) }
	for index, column := range columns {
		item := definition.selectList[index].Expression
		d.addRule(func() bool { return d.isDetermined(column) }, item)
		d.addRule(func() bool { return d.isDetermined(item) && isUniform() }, column)
	}
	if definition.grouping.isNeeded() {
		d.addRule(func() bool {
			return !slices.ContainsFunc(definition.groupingCheck.keyTerms, func(equalTerms []*scalar.Expression) bool {
				return !slices.ContainsFunc(equalTerms, d.isDetermined)
			}) && isUniform()
		}, columns...)
	}
}
