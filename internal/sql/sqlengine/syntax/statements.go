package syntax

import (
	"math"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// statementParsers maps a first keyword to the function that parses the rest.
// A function returns nil to leave the statement to the library's grammar.
var statementParsers = map[string]func(*parser) any{
	"ALTER":    parseAlter,
	"BEGIN":    parseBegin,
	"COMMIT":   func(p *parser) any { return parseEndTransaction(p, true) },
	"CREATE":   parseCreate,
	"DO":       func(p *parser) any { return &Do{Expressions: p.parseExpressionList(p.readRest())} },
	"DROP":     parseDrop,
	"GRANT":    deferToLibrary,
	"RENAME":   deferToLibrary,
	"REVOKE":   deferToLibrary,
	"ROLLBACK": func(p *parser) any { return parseEndTransaction(p, false) },
	"SET":      parseSet,
	"SHOW":     parseShow,
	"START":    parseStart,
}

// Begin is BEGIN or START TRANSACTION.
type Begin struct {
	ReadOnly, ReadWrite, ConsistentSnapshot bool
}

// EndTransaction is COMMIT or ROLLBACK.
type EndTransaction struct {
	IsCommit, Chain bool
}

// SetTransaction is SET [SESSION] TRANSACTION.
type SetTransaction struct {
	// IsSession is false if the statement applies only to the next transaction.
	IsSession           bool
	ReadOnly, ReadWrite bool
	// Isolation is spelled as in @@transaction_isolation, or empty.
	Isolation string
}

// NextTransactionScope is the scope of SET @@transaction_isolation and SET @@transaction_read_only,
// which without SESSION mean the same as SET TRANSACTION.
const NextTransactionScope ast.SetScope = "next transaction"

// Set is a SET statement.
type Set struct {
	Assignments ast.SetVarExprs
	// NamesCollation is the COLLATE clause of SET NAMES, which the library drops.
	NamesCharacterSet, NamesCollation string
}

// Do evaluates expressions and discards the results.
type Do struct {
	Expressions []ast.Expr
}

// ToggleKeys is ALTER TABLE ... DISABLE KEYS or ENABLE KEYS, which dumps
// contain and which has no effect, as in InnoDB.
type ToggleKeys struct {
	Table ast.TableName
}

// ShowTopology is SHOW TOPOLOGY FROM table [FOR VALUE (values)].
type ShowTopology struct {
	Table  ast.TableName
	Values []ast.Expr
}

// ShowHotKeys is SHOW HOTKEY [FROM table] [LIMIT n].
type ShowHotKeys struct {
	Table ast.TableName
	Limit uint64
}

// ShowTableGroups is SHOW TABLEGROUP.
type ShowTableGroups struct{}

// ShowStores is SHOW STORES.
type ShowStores struct{}

// ShowClusterEvents is SHOW CLUSTER EVENTS [AFTER id] [LIMIT n].
type ShowClusterEvents struct {
	HasAfterID     bool
	AfterID, Limit uint64
}

// ShowWarnings is SHOW WARNINGS or SHOW ERRORS.
type ShowWarnings struct {
	ErrorsOnly, CountOnly bool
	Limit                 uint64
}

const maxShowLimit = 10_000

// deferToLibrary registers a keyword that only parseAccountStatement needs the tokens of.
func deferToLibrary(*parser) any { return nil }

func parseBegin(p *parser) any {
	p.accept("WORK")
	return &Begin{}
}

func parseStart(p *parser) any {
	if !p.accept("TRANSACTION") {
		return nil
	}
	begin := &Begin{}
	for more := p.peek().kind != tokenEnd; more; more = p.accept(",") {
		switch {
		case !begin.ReadWrite && p.accept("READ ONLY"):
			begin.ReadOnly = true
		case !begin.ReadOnly && p.accept("READ WRITE"):
			begin.ReadWrite = true
		case p.accept("WITH CONSISTENT SNAPSHOT"):
			begin.ConsistentSnapshot = true
		default:
			p.failAtToken("WITH CONSISTENT SNAPSHOT, or one of READ ONLY and READ WRITE")
		}
	}
	return begin
}

func parseEndTransaction(p *parser, isCommit bool) any {
	p.accept("WORK")
	if !isCommit && p.accept("TO") {
		p.accept("SAVEPOINT")
		return &ast.RollbackSavepoint{Identifier: p.readName()}
	}
	end := &EndTransaction{IsCommit: isCommit, Chain: p.accept("AND CHAIN")}
	p.accept("AND NO CHAIN")
	p.accept("NO RELEASE")
	return end
}

func parseSet(p *parser) any {
	if isSession := p.acceptAny("SESSION TRANSACTION", "LOCAL TRANSACTION"); isSession || p.accept("TRANSACTION") {
		return parseSetTransaction(p, isSession)
	}
	statement := &Set{}
	var nextTransactionNames []string
	for p.peek().kind != tokenEnd {
		if p.accept("NAMES") && p.peek().kind != tokenSymbol && p.peek().kind != tokenEnd {
			if statement.NamesCharacterSet = p.readName(); p.accept("COLLATE") {
				statement.NamesCollation = p.readName()
			}
		}
		for _, name := range []string{"transaction_isolation", "transaction_read_only"} {
			if p.acceptAny("@ @ "+name+" =", "@ @ "+name+" : =") {
				nextTransactionNames = append(nextTransactionNames, name)
			}
		}
		p.index++
	}
	parsed := p.parseStandard(p.text)
	set, ok := parsed.(*ast.Set)
	if !ok {
		return parsed
	}
	statement.Assignments = set.Exprs
	for _, assignment := range set.Exprs {
		name := assignment.Name.Name.Lowered()
		if assignment.Scope == ast.SetScope_Session && slices.Contains(nextTransactionNames, name) {
			assignment.Scope = NextTransactionScope
		}
	}
	return statement
}

func parseSetTransaction(p *parser, isSession bool) any {
	statement := &SetTransaction{IsSession: isSession}
	for more := true; more; more = p.accept(",") {
		switch {
		case p.accept("READ ONLY"):
			statement.ReadOnly = true
		case p.accept("READ WRITE"):
			statement.ReadWrite = true
		case p.accept("ISOLATION LEVEL SERIALIZABLE"):
			statement.Isolation = "SERIALIZABLE"
		case p.accept("ISOLATION LEVEL REPEATABLE READ"):
			statement.Isolation = "REPEATABLE-READ"
		case p.accept("ISOLATION LEVEL READ COMMITTED"):
			statement.Isolation = "READ-COMMITTED"
		case p.accept("ISOLATION LEVEL READ UNCOMMITTED"):
			statement.Isolation = "READ-UNCOMMITTED"
		default:
			p.failAtToken("ISOLATION LEVEL, READ ONLY or READ WRITE")
		}
	}
	return statement
}

func parseShow(p *parser) any {
	switch {
	case p.accept("TOPOLOGY"):
		p.accept("FROM")
		statement := &ShowTopology{Table: p.readTableName()}
		if p.accept("FOR VALUE") {
			statement.Values = p.parseExpressionList(p.readParenthesized())
		}
		return statement
	case p.acceptAny("TABLEGROUP", "TABLEGROUPS"):
		return &ShowTableGroups{}
	case p.accept("STORES"):
		return &ShowStores{}
	case p.acceptAny("HOTKEY", "HOTKEYS"):
		statement := &ShowHotKeys{}
		if p.accept("FROM") {
			statement.Table = p.readTableName()
		}
		statement.Limit = p.readShowLimit()
		return statement
	case p.accept("CLUSTER EVENTS"):
		statement := &ShowClusterEvents{HasAfterID: p.accept("AFTER")}
		if statement.HasAfterID {
			statement.AfterID = p.readInteger(0, math.MaxUint64)
		}
		statement.Limit = p.readShowLimit()
		return statement
	}
	countOnly := p.accept("COUNT ( * )")
	if errorsOnly := p.accept("ERRORS"); errorsOnly || p.accept("WARNINGS") {
		return &ShowWarnings{ErrorsOnly: errorsOnly, CountOnly: countOnly, Limit: p.readShowLimit()}
	}
	return nil
}

// readShowLimit returns zero if there is no LIMIT clause.
func (p *parser) readShowLimit() uint64 {
	if !p.accept("LIMIT") {
		return 0
	}
	return p.readInteger(1, maxShowLimit)
}

// NewUnsupportedError refuses a feature with error 1235.
func NewUnsupportedError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support "+format, arguments...)
}
