package fastpath

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// parser turns a statement into a plan. Its grammar is an allowlist: every token
// must be consumed by a rule, so no clause can be ignored. After reject, the
// current token matches no rule, which ends all loops.
type parser struct {
	lexer
	usedColumns rowcodec.ColumnSet
	plan        *plan
	snapshot    *catalog.Snapshot
	database    string
	// parameterKind is the token that stands for a parameter: tokenPlaceholder in
	// a prepared statement and tokenLiteral in a text statement.
	parameterKind      tokenKind
	nextParameterIndex int

	// tableAlias is the name that qualifies the columns of plan.schema.
	tableAlias string
	// allowsInsertedValues is set in ON DUPLICATE KEY UPDATE.
	allowsInsertedValues bool
	depth, nodeCount     int
}

// buildPlan plans statement. The plan has no operation if the statement is left
// to the engine. The plan of a prepared statement aliases its literals.
func buildPlan(statement []byte, parameterKind tokenKind, database string, snapshot *catalog.Snapshot) *plan {
	p := parser{plan: &plan{catalogVersion: snapshot.GetVersion(), estimatedBytes: planBytes}, snapshot: snapshot, database: database, parameterKind: parameterKind}
	p.reset(statement)
	for p.scanToken(); p.kind != tokenEnd && p.kind != tokenUnsupported; p.scanToken() {
		if p.kind == parameterKind {
			p.plan.parameterCount++
		}
	}
	if p.kind == tokenEnd {
		p.reset(statement)
		p.scanToken()
		p.plan.operation = p.parseStatement()
	}
	if p.kind != tokenEnd || p.plan.operation == nil {
		return &plan{catalogVersion: snapshot.GetVersion(), estimatedBytes: planBytes}
	}
	return p.plan
}

func (p *parser) parseStatement() operation {
	switch {
	case p.acceptKeywords("select"):
		return p.parseSelect()
	case p.acceptKeywords("insert"):
		return p.parseInsert(false)
	case p.acceptKeywords("replace"):
		return p.parseInsert(true)
	case p.acceptKeywords("update"):
		return p.parseUpdate()
	case p.acceptKeywords("delete", "from"):
		return p.parseDelete()
	case p.acceptKeywords("begin"), p.acceptKeywords("start", "transaction"):
		return beginTransaction
	case p.acceptKeywords("commit"):
		return commitTransaction
	case p.acceptKeywords("rollback"):
		return rollBackTransaction
	default:
		return nil
	}
}

// reject leaves the statement to the engine.
func (p *parser) reject() {
	p.kind, p.text = tokenUnsupported, nil
}

func (p *parser) isRejected() bool { return p.kind == tokenUnsupported }

func (p *parser) require(condition bool) {
	if !condition {
		p.reject()
	}
}

// countNode accounts for a name, an operand or a result column.
func (p *parser) countNode() {
	p.nodeCount++
	p.plan.estimatedBytes += nodeBytes
	p.require(p.nodeCount <= maxNodeCount)
}

// acceptKeywords consumes the first keyword, if it is next, and then requires the others.
func (p *parser) acceptKeywords(first string, others ...string) bool {
	if p.kind != tokenWord || !isKeyword(p.text, first) {
		return false
	}
	p.scanToken()
	for _, keyword := range others {
		p.require(p.acceptKeywords(keyword))
	}
	return true
}

func (p *parser) acceptSymbol(symbol string) bool {
	if p.kind != tokenSymbol || string(p.text) != symbol {
		return false
	}
	p.scanToken()
	return true
}

// parseList calls parseItem for each item of a comma-separated list.
func (p *parser) parseList(parseItem func()) {
	for parseItem(); p.acceptSymbol(","); {
		parseItem()
	}
}

func (p *parser) parseParenthesizedList(parseItem func()) {
	p.require(p.acceptSymbol("("))
	p.parseList(parseItem)
	p.require(p.acceptSymbol(")"))
}

func (p *parser) isAtName() bool {
	// A word that starts with an underscore may be a character set introducer.
	return p.kind == tokenQuotedName || p.kind == tokenWord && p.text[0] != '_' && !reservedWords[string(bytes.ToLower(p.text))]
}

func (p *parser) parseName() string {
	if p.countNode(); !p.isAtName() {
		p.reject()
		return ""
	}
	name := strings.Trim(string(p.text), "`")
	p.scanToken()
	return name
}

// qualifiedName is "name" or "qualifier.name". The name of "*" is empty.
type qualifiedName struct{ qualifier, name string }

func (p *parser) parseQualifiedName() qualifiedName {
	first := p.parseName()
	switch {
	case !p.acceptSymbol("."):
		return qualifiedName{name: first}
	case p.acceptSymbol("*"):
		return qualifiedName{qualifier: first}
	default:
		return qualifiedName{qualifier: first, name: p.parseName()}
	}
}

// parseTable sets plan.schema, unless it rejects the statement.
func (p *parser) parseTable(allowsAlias bool) {
	table := p.parseQualifiedName()
	p.plan.schema = p.snapshot.GetTable(cmp.Or(table.qualifier, p.database), table.name)
	p.require(p.plan.schema != nil)
	p.tableAlias = table.name
	if allowsAlias && (p.acceptKeywords("as") || p.isAtName()) {
		p.tableAlias = p.parseName()
	}
}

// resolveColumn returns the index of a column, or 0 after a rejection.
func (p *parser) resolveColumn(column qualifiedName) int {
	if p.isRejected() {
		return 0
	}
	columnIndex := p.plan.schema.FindColumn(column.name)
	p.require(columnIndex >= 0 && (column.qualifier == "" || column.qualifier == p.tableAlias))
	p.usedColumns = p.usedColumns.With(max(columnIndex, 0))
	return max(columnIndex, 0)
}

func (p *parser) parseColumn() int {
	return p.resolveColumn(p.parseQualifiedName())
}

// acceptValue consumes a value that is the same for all rows: a parameter, a
// literal or the current time. It returns an index into the execution's values.
func (p *parser) acceptValue() (valueIndex int, isValue bool) {
	switch {
	case p.kind == p.parameterKind:
		p.scanToken()
		p.nextParameterIndex++
		return p.nextParameterIndex - 1, true
	case p.kind == tokenLiteral:
		valueIndex = p.plan.addConstant(p.value)
		p.scanToken()
		return valueIndex, true
	case p.acceptKeywords("null"):
		return p.plan.addConstant(rowcodec.Value{}), true
	case p.acceptKeywords("true"):
		return p.plan.addConstant(rowcodec.NewInt(1)), true
	case p.acceptKeywords("false"):
		return p.plan.addConstant(rowcodec.NewInt(0)), true
	case p.acceptKeywords("current_timestamp"):
		return p.parseClockArguments(p.acceptSymbol("(")), true
	case p.acceptFunction("now"):
		return p.parseClockArguments(true), true
	default:
		return 0, false
	}
}

func (p *parser) parseValue() int {
	valueIndex, isValue := p.acceptValue()
	p.require(isValue)
	return valueIndex
}

// parseLiteralOrParameter is parseValue where SQL allows no expression.
func (p *parser) parseLiteralOrParameter() int {
	p.require(p.kind == tokenLiteral || p.kind == tokenPlaceholder)
	return p.parseValue()
}

// acceptFunction consumes "name(".
func (p *parser) acceptFunction(name string) bool {
	isCall := bytes.HasPrefix(bytes.TrimLeft(p.rest, " "), []byte("("))
	return isCall && p.acceptKeywords(name) && p.acceptSymbol("(")
}

func (p *parser) parseClockArguments(isInParentheses bool) int {
	if !isInParentheses || p.acceptSymbol(")") {
		return p.plan.addClock(p.plan.addConstant(rowcodec.NewInt(0)))
	}
	p.require(p.kind == tokenLiteral)
	scaleIndex := p.parseValue()
	p.require(p.acceptSymbol(")"))
	return p.plan.addClock(scaleIndex)
}
