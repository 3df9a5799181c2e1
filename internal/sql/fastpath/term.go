package fastpath

import (
	"github.com/hotsplit/hotsplit/internal/data/expression"
)

// term is an expression node together with the structure that access path
// selection needs.
type term struct {
	node *expression.Node
	// A term is a call if operator is nonzero, and else may be a column or a value.
	operator          expression.Operator
	operands          []*term
	isColumn, isValue bool
	// index is a column index or an index into the execution's values.
	index int
}

func newCall(operator expression.Operator, operands ...*term) *term {
	return &term{node: expression.NewCall(operator, listNodes(operands)...), operator: operator, operands: operands}
}

func listNodes(terms []*term) []*expression.Node {
	nodes := make([]*expression.Node, len(terms))
	for index, term := range terms {
		nodes[index] = term.node
	}
	return nodes
}

var comparisonOperators = map[string]expression.Operator{
	"=": expression.Equal, "<=>": expression.NullSafeEqual, "<>": expression.NotEqual, "!=": expression.NotEqual,
	"<": expression.Less, "<=": expression.LessOrEqual, ">": expression.Greater, ">=": expression.GreaterOrEqual,
}

// parseExpression parses OR, the operator of lowest precedence.
func (p *parser) parseExpression() *term {
	return p.parseChain("or", expression.Or, func() *term { return p.parseChain("and", expression.And, p.parseNegation) })
}

func (p *parser) parseChain(keyword string, operator expression.Operator, parseOperand func() *term) *term {
	operands := []*term{parseOperand()}
	for p.acceptKeywords(keyword) {
		operands = append(operands, parseOperand())
	}
	if len(operands) == 1 {
		return operands[0]
	}
	return newCall(operator, operands...)
}

// parseNested limits the recursion of parse.
func (p *parser) parseNested(parse func() *term) *term {
	p.depth++
	defer func() { p.depth-- }()
	p.require(p.depth <= expression.MaxDepth)
	return parse()
}

func (p *parser) parseNegation() *term {
	if p.acceptKeywords("not") {
		return newCall(expression.Not, p.parseNested(p.parseNegation))
	}
	return p.parsePredicate()
}

func (p *parser) parsePredicate() *term {
	var left *term
	if row := p.acceptRow(); len(row) > 1 {
		return p.parseRowComparison(row)
	} else if len(row) == 1 {
		left = p.parseSum(row[0])
	} else {
		left = p.parseSum(p.parseUnary())
	}
	if operator := p.acceptComparison(); operator != 0 {
		return newCall(operator, left, p.parseSum(p.parseUnary()))
	}
	isNullTest := p.acceptKeywords("is")
	isNegated := p.acceptKeywords("not")
	var predicate *term
	switch {
	case isNullTest:
		p.require(p.acceptKeywords("null"))
		predicate = newCall(expression.IsNull, left)
	case p.acceptKeywords("in"):
		candidates := p.acceptRow()
		p.require(len(candidates) > 0)
		predicate = newCall(expression.In, append([]*term{left}, candidates...)...)
	case p.acceptKeywords("between"):
		lower := p.parseSum(p.parseUnary())
		p.require(p.acceptKeywords("and"))
		predicate = newCall(expression.Between, left, lower, p.parseSum(p.parseUnary()))
	default:
		p.require(!isNegated)
		return left
	}
	if isNegated {
		return newCall(expression.Not, predicate)
	}
	return predicate
}

func (p *parser) acceptComparison() expression.Operator {
	operator := comparisonOperators[string(p.text)]
	if operator != 0 {
		p.scanToken()
	}
	return operator
}

// acceptRow parses a parenthesized list of expressions, if one is next.
func (p *parser) acceptRow() []*term {
	if !p.acceptSymbol("(") {
		return nil
	}
	return p.parseArguments()
}

// parseArguments parses the expressions after "(" and the closing ")".
func (p *parser) parseArguments() (arguments []*term) {
	p.parseList(func() { arguments = append(arguments, p.parseNested(p.parseExpression)) })
	p.require(p.acceptSymbol(")"))
	return arguments
}

// parseRowComparison rewrites the keyset condition (a, b) < (x, y) as
// a <= x AND (a < x OR b < y), whose first conjunct can bound a scan.
func (p *parser) parseRowComparison(left []*term) *term {
	operator := p.acceptComparison()
	right := p.acceptRow()
	strict, inclusive := expression.Less, expression.LessOrEqual
	if operator == expression.Greater || operator == expression.GreaterOrEqual {
		strict, inclusive = expression.Greater, expression.GreaterOrEqual
	}
	if len(left) != len(right) || operator != strict && operator != inclusive {
		p.reject()
		return left[0]
	}
	last := len(left) - 1
	condition := newCall(operator, left[last], right[last])
	for index := last - 1; index >= 0; index-- {
		// Operands are repeated, so nested ones would grow exponentially.
		p.require(left[index].isColumn && right[index].isValue)
		condition = newCall(expression.And, newCall(inclusive, left[index], right[index]),
			newCall(expression.Or, newCall(strict, left[index], right[index]), condition))
	}
	return condition
}

// parseSum parses the additions and multiplications that follow first.
func (p *parser) parseSum(first *term) *term {
	sum := p.parseProduct(first)
	for {
		switch {
		case p.acceptSymbol("+"):
			sum = newCall(expression.Add, sum, p.parseProduct(p.parseUnary()))
		case p.acceptSymbol("-"):
			sum = newCall(expression.Subtract, sum, p.parseProduct(p.parseUnary()))
		default:
			return sum
		}
	}
}

func (p *parser) parseProduct(product *term) *term {
	for p.acceptSymbol("*") {
		product = newCall(expression.Multiply, product, p.parseUnary())
	}
	return product
}

func (p *parser) parseUnary() *term {
	p.countNode()
	if p.acceptSymbol("-") {
		return newCall(expression.Negate, p.parseNested(p.parseUnary))
	}
	if valueIndex, isValue := p.acceptValue(); isValue {
		return &term{node: expression.NewParameter(valueIndex), isValue: true, index: valueIndex}
	}
	switch {
	case p.acceptSymbol("("):
		return p.parseFixedArguments(1)[0]
	case p.acceptFunction("coalesce"):
		return newCall(expression.Coalesce, p.parseArguments()...)
	case p.acceptFunction("ifnull"):
		return newCall(expression.Coalesce, p.parseFixedArguments(2)...)
	case p.acceptFunction("if"):
		return newCall(expression.If, p.parseFixedArguments(3)...)
	case p.acceptFunction("concat"):
		return newCall(expression.Concat, p.parseArguments()...)
	case p.allowsInsertedValues && p.acceptFunction("values"):
		inserted := &term{node: expression.NewInserted(p.parseColumn())}
		p.require(p.acceptSymbol(")"))
		return inserted
	}
	columnIndex := p.parseColumn()
	return &term{node: expression.NewColumn(columnIndex), isColumn: true, index: columnIndex}
}

func (p *parser) parseFixedArguments(argumentCount int) []*term {
	arguments := p.parseArguments()
	p.require(len(arguments) == argumentCount)
	return arguments
}

// parseAssignments parses "column = expression, ...".
func (p *parser) parseAssignments() (assignments []expression.Assignment) {
	p.parseList(func() {
		columnIndex := p.parseColumn()
		p.require(p.acceptSymbol("="))
		assignments = append(assignments, expression.Assignment{ColumnIndex: columnIndex, Value: p.parseExpression().node})
	})
	return assignments
}
