package query

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// listFixedColumnSets returns the sets of columns that MySQL may equate with constants. The first has only plain
// equalities. The others allow for MySQL's rewrites of conditions, such as "NOT id <> 1", in all tables or in one.
func (p *mysqlPlans) listFixedColumnSets() []map[termID]bool {
	isCertain := p.findEquatedColumns(slices.DeleteFunc(slices.Clone(p.innerConditions), canMatchSeveralKeys), (*scalar.Expression).IsConstant)
	isPossible := p.findPossiblyFixedColumns()
	maps.Copy(isPossible, isCertain)
	sets := []map[termID]bool{isCertain}
	if len(isPossible) == len(isCertain) {
		return sets
	}
	for _, joined := range p.from.tables {
		isFixed := maps.Clone(isPossible)
		maps.DeleteFunc(isFixed, func(column termID, _ bool) bool { return !isCertain[column] && column.source != joined.source })
		sets = append(sets, isFixed)
	}
	return append(sets, isPossible)
}

// canMatchSeveralKeys reports whether an equality can be true for several rows of a unique index.
func canMatchSeveralKeys(condition *scalar.Expression) bool {
	hasNonString := slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool { return !operand.Kind.IsString() })
	return slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool {
		isNullable := operand.Schema == nil || operand.Schema.Columns[operand.SchemaColumnIndex].Nullable
		return operand.Source != nil && (operand.Kind.IsString() && hasNonString || condition.Operator == expression.NullSafeEqual && isNullable)
	})
}

// findPossiblyFixedColumns overestimates: it includes each column of a predicate that is not known to leave it variable.
func (p *mysqlPlans) findPossiblyFixedColumns() map[termID]bool {
	predicates := slices.DeleteFunc(slices.Clone(p.innerConditions), func(condition *scalar.Expression) bool {
		return condition.Operator == expression.NotEqual
	})
	predicates = listTerms(predicates, func(term *scalar.Expression) bool { return !isEquality(term) && !isRangePredicate(term) })
	isPossible := findBoundedColumns(predicates)
	for _, predicate := range predicates {
		for _, column := range p.listOwnColumns(predicate) {
			isPossible[column] = true
		}
	}
	for previousCount := -1; len(isPossible) != previousCount && p.CheckContext() == nil; {
		previousCount = len(isPossible)
		visitEqualities(predicates, func(column termID, other *scalar.Expression) {
			isVariable := func(term *scalar.Expression) bool { return term.Source != nil && !isPossible[getTermID(term)] }
			if !slices.ContainsFunc(listAllTerms(other), isVariable) {
				isPossible[column] = true
			}
		})
	}
	return isPossible
}

func isRangePredicate(term *scalar.Expression) bool {
	return isInclusiveBound(term) ||
		!isEquality(term) && slices.Contains([]expression.Operator{expression.Less, expression.Greater, expression.In, expression.IsNull}, term.Operator)
}

func isInclusiveBound(term *scalar.Expression) bool {
	return term.Operator == expression.LessOrEqual || term.Operator == expression.GreaterOrEqual
}

// findBoundedColumns returns the columns with two inclusive bounds. Those can come from a BETWEEN that MySQL makes an equality.
func findBoundedColumns(predicates []*scalar.Expression) map[termID]bool {
	hasBound, isBounded := map[termID]bool{}, map[termID]bool{}
	for _, predicate := range predicates {
		if !isInclusiveBound(predicate) || len(predicate.Sources) != 1 {
			continue
		}
		column := getTermID(predicate.Operands[0])
		if hasBound[column] {
			isBounded[column] = true
		}
		hasBound[column] = true
	}
	return isBounded
}

func isEquality(term *scalar.Expression) bool {
	return len(term.Operands) == 2 && slices.Contains([]expression.Operator{expression.Equal, expression.NullSafeEqual, expression.In}, term.Operator)
}

// listOwnColumns returns the columns that term may read otherwise than through its Operands.
func (p *mysqlPlans) listOwnColumns(term *scalar.Expression) (columns []termID) {
	if column := getTermID(term); column.source != nil {
		return []termID{column}
	}
	for _, joined := range p.from.tables {
		readsTable := func(reader *scalar.Expression) bool { return slices.Contains(reader.Sources, joined.source) }
		if readsTable(term) && !slices.ContainsFunc(term.Operands, readsTable) {
			for columnIndex := range joined.fields {
				columns = append(columns, termID{source: joined.source, columnIndex: columnIndex})
			}
		}
	}
	return columns
}

// listTerms returns roots and, recursively, the operands of the terms that isExpanded accepts.
func listTerms(roots []*scalar.Expression, isExpanded func(term *scalar.Expression) bool) []*scalar.Expression {
	terms, isVisited := slices.Clone(roots), map[*scalar.Expression]bool{}
	for index := 0; index < len(terms); index++ {
		if term := terms[index]; !isVisited[term] && isExpanded(term) {
			isVisited[term], terms = true, append(terms, term.Operands...)
		}
	}
	return terms
}

func listAllTerms(root *scalar.Expression) []*scalar.Expression {
	return listTerms([]*scalar.Expression{root}, func(*scalar.Expression) bool { return true })
}
