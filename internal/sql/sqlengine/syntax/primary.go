package syntax

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

var (
	// niladicFunctions can be called without parentheses.
	niladicFunctions = newWordSet(`current_date current_time current_timestamp current_user localtime localtimestamp
		utc_date utc_time utc_timestamp`)
	introducers = newWordSet(`_armscii8 _ascii _big5 _binary _cp1250 _cp1251 _cp1256 _cp1257 _cp850 _cp852 _cp866 _cp932
		_dec8 _eucjpms _euckr _gb18030 _gb2312 _gbk _geostd8 _greek _hebrew _hp8 _keybcs2 _koi8r _koi8u _latin1 _latin2
		_latin5 _latin7 _macce _macroman _sjis _swe7 _tis620 _ucs2 _ujis _utf16 _utf16le _utf32 _utf8 _utf8mb3 _utf8mb4`)
)

// readPrimary reads an expression without an operator outside parentheses.
func (p *parser) readPrimary() ast.Expr {
	switch {
	case p.IsNationalString():
		return p.readNationalString()
	case p.Kind.IsLiteral() || p.Kind == lexer.Placeholder:
		return p.readLiteral()
	case p.Kind == lexer.Variable:
		variable := p.readVariable()
		if variable.Scope == ast.ScopeUser && p.accept(":=") {
			p.statement.AssignedVariables = append(p.statement.AssignedVariables, variable.Name)
			return &ast.Binary{Operator: ":=", Left: variable, Right: p.readExpression()}
		}
		if variable.Scope != ast.ScopeUser && (variable.Name == "last_insert_id" || variable.Name == "identity") {
			p.readsInsertIDVariable = true
		}
		return variable
	case p.Is("("):
		return p.readParenthesized()
	case p.accept("NULL"):
		return &ast.Literal{}
	case p.Is("TRUE") || p.Is("FALSE"):
		return &ast.Literal{Value: rowcodec.NewBoolean(p.readKeyword() == "true"), IsBoolean: true}
	case p.accept("CASE"):
		return p.readCase()
	case p.accept("EXISTS"):
		return &ast.Exists{Subquery: p.readSubquery()}
	case p.accept("INTERVAL"):
		return &ast.Interval{Count: p.readExpression(), Unit: strings.ToLower(p.readIdentifier())}
	}
	switch second := p.peekSecond(); {
	case second.Is("("):
		return p.readCall()
	case p.isWordIn(niladicFunctions):
		return &ast.Call{Name: p.readKeyword()}
	case (second.Kind.IsLiteral() || second.Kind == lexer.Placeholder) && p.isWordIn(introducers):
		return p.readIntroducedLiteral()
	case second.Kind == lexer.String && (p.Is("DATE") || p.Is("TIME") || p.Is("TIMESTAMP")):
		return p.readTemporalLiteral()
	case !p.isIdentifier():
		p.failAtToken("an expression")
	}
	column := p.readColumn()
	if operator := p.readChoice("->", "->>"); operator != "" {
		return &ast.Binary{Operator: operator, Left: column, Right: p.readLiteral()}
	}
	return column
}

// readLiteral reads a literal token, a placeholder, or adjacent strings.
func (p *parser) readLiteral() ast.Expr {
	switch {
	case (p.Kind == lexer.String || p.Kind == lexer.BinaryString) && p.peekSecond().Kind == lexer.String:
		first := p.decodeLiteral()
		text := []byte(first.Text())
		for p.skipToken(); p.Kind == lexer.String; {
			text = append(text, p.readString()...)
		}
		if first.Kind() == rowcodec.KindBytes {
			return &ast.Literal{Value: rowcodec.NewBytes(text)}
		}
		return newStringLiteral(string(text))
	case p.Kind == lexer.Placeholder || p.isExtracted():
		return p.readParameter()
	}
	return p.readFixedLiteral()
}

func (p *parser) readNationalString() ast.Expr {
	node := p.readLiteral()
	switch node := node.(type) {
	case *ast.Literal:
		node.IsNational = true
	case *ast.Parameter:
		node.IsNational = true
	}
	return node
}

// readIntroducedLiteral refuses text outside the introducer's character set before a definition can store it.
// In a stored one, such a character is "?". The compiler checks the values of parameters.
func (p *parser) readIntroducedLiteral() ast.Expr {
	node := &ast.Unary{Operator: p.readKeyword(), Operand: p.readLiteral()}
	literal, isLiteral := node.Operand.(*ast.Literal)
	collation, err := rowcodec.LookupCharacterSet(strings.TrimPrefix(node.Operator, "_"))
	if !isLiteral || err != nil || literal.Value.Kind() != rowcodec.KindString || collation.CharacterSet == "latin1" {
		return node
	}
	if text := literal.Value.Text(); utf8.ValidString(text) && !collation.CanRepresent(text) {
		if literal.Value = rowcodec.NewString(collation.ReplaceMissingCharacters(text)); !p.options.IsStored {
			p.fail(sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string: %.40q", collation.CharacterSet, text))
		}
	}
	return node
}

// readFixedLiteral reads a literal that does not become an ast.Parameter.
func (p *parser) readFixedLiteral() ast.Expr {
	defer p.skipToken()
	return &ast.Literal{Value: p.decodeLiteral()}
}

func newStringLiteral(text string) ast.Expr { return &ast.Literal{Value: rowcodec.NewString(text)} }

// readTemporalLiteral validates DATE 'text' and returns DATE('text'), and likewise TIME and TIMESTAMP.
func (p *parser) readTemporalLiteral() ast.Expr {
	typeName, text := p.readKeyword(), p.readString()
	parsed, status := temporal.ParseDateTime(text, time.UTC)
	if typeName == "time" {
		_, status = temporal.ParseTime(text, time.UTC)
	}
	if status != temporal.Valid || typeName == "date" && parsed.HasTime || strings.HasSuffix(text, "Z") {
		p.fail(sqlerror.New(sqlerror.InvalidLiteral, "Incorrect %s value: '%.60s'", strings.ToUpper(typeName), text))
	}
	return &ast.Call{Name: typeName, Arguments: []ast.Expr{newStringLiteral(text)}}
}

func (p *parser) readColumn() *ast.Column {
	column := &ast.Column{Name: p.readIdentifier()}
	for count := 0; count < 2 && p.accept("."); count++ {
		column.Table = ast.TableName{Database: column.Table.Name, Name: column.Name}
		column.Name = p.readName()
	}
	p.statement.ColumnNames = append(p.statement.ColumnNames, column.Name)
	return column
}

var variableScopes = map[string]ast.VariableScope{
	"session": ast.ScopeSession, "local": ast.ScopeSession,
	"global": ast.ScopeGlobal, "persist": ast.ScopeGlobal, "persist_only": ast.ScopeGlobal,
}

// readVariable returns the name in lower case.
func (p *parser) readVariable() *ast.Variable {
	text := strings.ToLower(p.readText())
	name, isSystem := strings.CutPrefix(text, "@@")
	if !isSystem {
		return &ast.Variable{Name: lexer.DecodeName(strings.TrimPrefix(text, "@")), Scope: ast.ScopeUser}
	}
	if variableScopes[name] != ast.ScopeDefault && p.accept(".") {
		name += "." + strings.ToLower(p.readName())
	}
	if prefix, rest, found := strings.Cut(name, "."); found && variableScopes[prefix] != ast.ScopeDefault {
		return &ast.Variable{Name: lexer.DecodeName(rest), Scope: variableScopes[prefix]}
	}
	return &ast.Variable{Name: lexer.DecodeName(name)}
}

func (p *parser) readUserVariable() string {
	if p.Kind != lexer.Variable || strings.HasPrefix(p.GetToken(), "@@") {
		p.failAtToken("a user variable")
	}
	return p.readVariable().Name
}

// readParenthesized reads a subquery or a tuple.
func (p *parser) readParenthesized() ast.Expr {
	if p.isAtSubquery() {
		return p.readSubquery()
	}
	return ast.Tuple(readParenthesizedList(p, p.readExpression))
}

func (p *parser) readCase() ast.Expr {
	node := &ast.Case{}
	if !p.Is("WHEN") {
		node.Subject = p.readExpression()
	}
	p.expect("WHEN")
	for more := true; more; more = p.accept("WHEN") {
		node.Conditions = append(node.Conditions, p.readExpression())
		p.expect("THEN")
		node.Results = append(node.Results, p.readExpression())
	}
	node.Else = p.readExpressionAfter("ELSE")
	p.expect("END")
	return node
}

// readExpressionAfter returns nil unless phrase follows.
func (p *parser) readExpressionAfter(phrase string) ast.Expr {
	if !p.accept(phrase) {
		return nil
	}
	return p.readExpression()
}
