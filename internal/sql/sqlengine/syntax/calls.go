package syntax

import (
	"cmp"
	"math"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

var (
	reservedFunctions = newWordSet("default insert left mod right values")
	castTypes         = newWordSet(`binary char date datetime decimal double float json nchar real signed time
		unsigned year`)
	unsizedCastTypes = map[string]bool{"date": true, "double": true, "json": true, "real": true, "signed": true, "unsigned": true}
)

// readCall reads a name with arguments in parentheses.
func (p *parser) readCall() ast.Expr {
	if !p.isIdentifier() && !p.isWordIn(reservedFunctions) && !p.isWordIn(niladicFunctions) {
		p.failAtToken("an expression")
	}
	name := strings.ToLower(p.readName())
	p.expect("(")
	node := p.readArguments(name)
	p.expect(")")
	if call, isCall := node.(*ast.Call); isCall {
		call.Over = p.readOver(name)
	}
	return node
}

func (p *parser) readArguments(name string) ast.Expr {
	switch name {
	case "cast", "convert":
		return p.readCast(name)
	case "values":
		return &ast.Inserted{Column: p.readColumn()}
	case "row":
		first := p.readExpression()
		p.expect(",")
		return append(ast.Tuple{first}, readList(p, p.readExpression)...)
	case "default", "match":
		p.fail(NewUnsupportedError("the function %s", strings.ToUpper(name)))
	}
	call := &ast.Call{Name: name}
	if !p.readSpecialArguments(call) && !p.Is(")") {
		call.IsDistinct = p.readChoice("ALL", "DISTINCT") == "distinct"
		call.Arguments = readList(p, p.readExpression)
		p.readTrailingArguments(call)
	}
	if name == "last_insert_id" {
		p.insertIDCallCount++
		p.readsInsertID = p.readsInsertID || len(call.Arguments) == 0
	}
	return call
}

// readSpecialArguments reports whether the arguments of call have a syntax of their own, and reads them if so.
func (p *parser) readSpecialArguments(call *ast.Call) bool {
	switch call.Name {
	case "count":
		if p.Is(")") {
			p.failAtToken("an expression")
		}
		return p.acceptAny("*", "ALL *")
	case "now", "current_timestamp":
		if p.Kind != lexer.Number {
			return false
		}
		call.Arguments = []ast.Expr{p.readFixedLiteral()}
	case "extract":
		call.Keyword = p.readKeyword()
		p.expect("FROM")
		call.Arguments = []ast.Expr{p.readExpression()}
	case "timestampadd", "timestampdiff":
		call.Keyword = p.readKeyword()
		for range 2 {
			p.expect(",")
			call.Arguments = append(call.Arguments, p.readExpression())
		}
	case "position":
		pattern := p.readOperand(precedenceBitOr)
		p.expect("IN")
		call.Name, call.Arguments = "locate", []ast.Expr{pattern, p.readExpression()}
	case "trim":
		p.readTrimArguments(call)
	default:
		return false
	}
	return true
}

func (p *parser) readTrailingArguments(call *ast.Call) {
	switch call.Name {
	case "last_insert_id":
		p.statement.AssignsLastInsertID, p.searchAssignsInsertID = true, true
	case "char":
		if p.accept("USING") {
			call.Keyword = strings.ToLower(p.readName())
		}
	case "substring", "substr", "mid":
		for position, keyword := range []string{"FROM", "FOR"} {
			if len(call.Arguments) == position+1 && p.accept(keyword) {
				call.Arguments = append(call.Arguments, p.readExpression())
			}
		}
	case "json_value":
		// MySQL prints the default type in each stored expression.
		if p.accept("RETURNING") {
			if !p.accept("CHAR") || p.readTypeSize("char") != (ast.Type{Name: "char", Length: 512, Scale: ast.NoSize}) || !p.Is(")") {
				p.fail(NewUnsupportedError("JSON_VALUE with other options than RETURNING CHAR(512); use CAST"))
			}
		}
	case "group_concat":
		if call.OrderBy, call.Separator = p.readOrderBy(), ","; p.accept("SEPARATOR") {
			call.Separator = p.readString()
		}
	}
}

func (p *parser) readTrimArguments(call *ast.Call) {
	side := p.readChoice("BOTH", "LEADING", "TRAILING")
	call.Keyword, call.Arguments = cmp.Or(side, "both"), []ast.Expr{newStringLiteral(" "), newStringLiteral(" ")}
	if side == "" || !p.Is("FROM") {
		call.Arguments[0] = p.readExpression()
	}
	if side != "" || p.Is("FROM") {
		p.expect("FROM")
		call.Arguments = []ast.Expr{p.readExpression(), call.Arguments[0]}
	}
}

func (p *parser) readCast(functionName string) ast.Expr {
	cast := &ast.Cast{Operand: p.readExpression()}
	switch {
	case functionName == "cast":
		p.expect("AS")
	case p.accept("USING"):
		cast.Type.CharacterSet = strings.ToLower(p.readName())
		return cast
	default:
		p.expect(",")
	}
	if p.accept("CHARACTER") {
		cast.Type = p.readTypeSize("char")
	} else if p.isWordIn(castTypes) {
		cast.Type = p.readTypeSize(p.readKeyword())
	} else {
		p.failAtToken("a type")
	}
	if cast.Type.Scale != ast.NoSize && cast.Type.Name != "decimal" || cast.Type.Length != ast.NoSize && unsizedCastTypes[cast.Type.Name] {
		p.failAtToken("the type " + strings.ToUpper(cast.Type.Name) + " without that size")
	}
	switch cast.Type.Name {
	case "signed", "unsigned":
		p.acceptAny("INTEGER", "INT")
	case "double":
		p.accept("PRECISION")
	case "char":
		switch {
		case p.accept("ASCII"):
			cast.Type.CharacterSet = "latin1"
		case p.accept("BYTE"):
			cast.Type.CharacterSet = "binary"
		case p.acceptCharacterSet() || p.isIdentifier():
			cast.Type.CharacterSet = strings.ToLower(p.readName())
		}
	}
	return cast
}

func (p *parser) acceptCharacterSet() bool {
	return p.acceptAny("CHARACTER SET", "CHARSET", "CHAR SET")
}

// readTypeSize reads the optional length and scale of a type. Sizes saturate, and users refuse one that large.
func (p *parser) readTypeSize(name string) ast.Type {
	readSize := func() int { return int(min(p.readInteger(0, math.MaxUint64), math.MaxUint32)) }
	if name == "real" && p.options.RealAsFloat {
		name = "float"
	}
	result := ast.Type{Name: name, Length: ast.NoSize, Scale: ast.NoSize}
	if p.accept("(") {
		if result.Length = readSize(); p.accept(",") {
			result.Scale = readSize()
		}
		p.expect(")")
	}
	return result
}
