package syntax

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// precedence orders MySQL's operators. A higher one binds more tightly.
type precedence int

const (
	precedenceOr precedence = iota + 1
	precedenceXor
	precedenceAnd
	precedenceNot
	precedenceComparison
	precedencePredicate // IN, BETWEEN, LIKE and REGEXP.
	precedenceBitOr
	precedenceBitAnd
	precedenceShift
	precedenceSum
	precedenceProduct
	precedenceBitXor
	precedenceConcatenation
	precedenceUnary
	precedenceCollate
)

// infixOperator has the name by which the syntax tree refers to it.
type infixOperator struct {
	name       string
	precedence precedence
}

// infixOperators maps tokens in upper case to operators. "not" starts a negated predicate.
var infixOperators = func() map[string]infixOperator {
	synonyms := map[string]string{"||": "or", "&&": "and", "<>": "!=", "mod": "%", "rlike": "regexp"}
	operators := map[string]infixOperator{}
	for level, tokens := range map[precedence]string{
		precedenceOr: "or ||", precedenceXor: "xor", precedenceAnd: "and &&",
		precedenceComparison: "= <=> != <> < <= > >= is", precedencePredicate: "not in between like regexp rlike",
		precedenceBitOr: "|", precedenceBitAnd: "&", precedenceShift: "<< >>", precedenceSum: "+ -",
		precedenceProduct: "* / % div mod", precedenceBitXor: "^", precedenceCollate: "collate",
	} {
		for token := range strings.FieldsSeq(tokens) {
			operators[strings.ToUpper(token)] = infixOperator{cmp.Or(synonyms[token], token), level}
		}
	}
	return operators
}()

// peekOperator returns the zero value unless the next token is an infix operator.
func (p *parser) peekOperator() infixOperator {
	switch {
	case p.Kind != lexer.Symbol && p.Kind != lexer.Word || p.Is(",") || p.Is(")"):
		return infixOperator{}
	case p.options.PipesAsConcat && p.Is("||"):
		return infixOperator{"concat", precedenceConcatenation}
	}
	return infixOperators[strings.ToUpper(p.GetToken())]
}

func (p *parser) readExpression() ast.Expr { return p.readOperand(precedenceOr) }

// readOperand reads an expression whose operators outside parentheses have at least minPrecedence.
func (p *parser) readOperand(minPrecedence precedence) ast.Expr {
	var left ast.Expr
	if minPrecedence <= precedenceNot && p.accept("NOT") {
		left = &ast.Unary{Operator: "not", Operand: p.readOperand(precedenceNot)}
	} else if p.Kind.IsLiteral() && !p.IsNationalString() {
		left = p.readLiteral()
	} else if p.accept("+") {
		left = p.readOperand(precedenceUnary) // As in MySQL, ORDER BY +1 is a position.
	} else if operator := p.readChoice("-", "~", "!", "BINARY"); operator != "" {
		left = &ast.Unary{Operator: operator, Operand: p.readOperand(precedenceUnary)}
	} else {
		left = p.readPrimary()
	}
	for operator := p.peekOperator(); operator.precedence >= minPrecedence; operator = p.peekOperator() {
		p.skipToken()
		left = p.readOperation(left, operator)
	}
	return left
}

// readOperation reads what follows operator.
func (p *parser) readOperation(left ast.Expr, operator infixOperator) ast.Expr {
	switch operator.precedence {
	case precedenceComparison:
		return p.readComparison(left, operator.name)
	case precedencePredicate:
		return p.readPredicate(left, operator.name)
	case precedenceCollate:
		return &ast.Collate{Operand: left, Collation: p.readName()}
	}
	right := p.readOperand(operator.precedence + 1)
	switch operator.name {
	case "and", "or":
		if chain, isChain := left.(*ast.Logical); isChain && chain.Operator == operator.name {
			chain.Operands = append(chain.Operands, right)
			return chain
		}
		return &ast.Logical{Operator: operator.name, Operands: []ast.Expr{left, right}}
	case "concat":
		return &ast.Call{Name: operator.name, Arguments: []ast.Expr{left, right}}
	}
	return &ast.Binary{Operator: operator.name, Left: left, Right: right}
}

func (p *parser) readComparison(left ast.Expr, operator string) ast.Expr {
	if operator == "is" {
		test := &ast.Is{Operand: left, IsNegated: p.accept("NOT"), Value: p.readChoice("TRUE", "FALSE")}
		if test.Value == "" && !p.acceptAny("NULL", "UNKNOWN") {
			p.failAtToken("NULL, TRUE, FALSE or UNKNOWN")
		}
		test.Value = cmp.Or(test.Value, "null")
		return test
	}
	comparison := &ast.Comparison{Operator: operator, Left: left}
	if operator != "<=>" && (p.isAt("ALL (") || p.isAt("ANY (") || p.isAt("SOME (")) {
		comparison.Quantifier = strings.Replace(p.readKeyword(), "some", "any", 1)
		start := p.Start
		comparison.Right = p.readSubquery()
		p.wrapLimitedSubquery(comparison, start)
	} else {
		comparison.Right = p.readOperand(precedencePredicate)
	}
	return comparison
}

func (p *parser) readPredicate(left ast.Expr, operator string) ast.Expr {
	isNegated := operator == "not"
	if isNegated {
		next := p.peekOperator()
		if operator = next.name; next.precedence != precedencePredicate || operator == "not" {
			p.failAtToken("IN, BETWEEN, LIKE or REGEXP")
		}
		p.skipToken()
	}
	comparison := &ast.Comparison{Operator: operator, Left: left, IsNegated: isNegated}
	if operator == "in" {
		start := p.Start
		comparison.Right = p.readParenthesized()
		p.wrapLimitedSubquery(comparison, start)
		return comparison
	}
	comparison.Right = p.readOperand(precedenceBitOr)
	if operator == "between" {
		p.expect("AND")
		upper := p.readOperand(precedencePredicate)
		return &ast.Between{Operand: left, Lower: comparison.Right, Upper: upper, IsNegated: isNegated}
	}
	if operator == "like" && p.accept("ESCAPE") {
		comparison.Escape = p.readOperand(precedenceUnary)
	}
	return comparison
}
