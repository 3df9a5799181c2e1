package syntax

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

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

// Savepoint is SAVEPOINT.
type Savepoint struct{ Name string }

// RollbackToSavepoint is ROLLBACK TO SAVEPOINT.
type RollbackToSavepoint struct{ Name string }

// ReleaseSavepoint is RELEASE SAVEPOINT.
type ReleaseSavepoint struct{ Name string }

// Set is a SET statement. SET NAMES and SET CHARACTER SET are replaced by what they assign.
type Set struct {
	Assignments []VariableAssignment
	// These are the arguments of SET NAMES ... COLLATE, which must match.
	NamesCharacterSet, NamesCollation string
}

// VariableAssignment has ast.ScopeDefault only for the form @@name.
type VariableAssignment struct {
	ast.Variable
	Value ast.Expr
}

func parseBegin(p *parser) any {
	p.accept("WORK")
	return &Begin{}
}

func parseStart(p *parser) any {
	if !p.accept("TRANSACTION") {
		return nil
	}
	begin := &Begin{}
	for more := p.Kind == lexer.Word; more; more = p.accept(",") {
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
		return &RollbackToSavepoint{p.readName()}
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
	if p.accept("GLOBAL TRANSACTION") {
		return parseSetGlobalTransaction(p)
	}
	statement, scope := &Set{}, ast.ScopeSession
	for more := true; more; more = p.accept(",") {
		if isNames := p.accept("NAMES"); isNames || p.acceptCharacterSet() {
			p.readSetNames(statement, isNames)
		} else {
			statement.Assignments = append(statement.Assignments, p.readVariableAssignment(&scope))
		}
	}
	return statement
}

func (p *parser) readSetNames(statement *Set, isNames bool) {
	assign := func(name string, value ast.Expr) {
		statement.Assignments = append(statement.Assignments, VariableAssignment{ast.Variable{Name: name}, value})
	}
	var value ast.Expr = &ast.Default{}
	if !p.accept("DEFAULT") {
		statement.NamesCharacterSet = p.readName()
		value = newStringLiteral(statement.NamesCharacterSet)
	}
	for _, name := range []string{"character_set_client", "character_set_results", "character_set_connection"} {
		assign(name, value)
	}
	if !isNames {
		assign("collation_connection", &ast.Variable{Name: "collation_database"})
	} else if p.accept("COLLATE") && !p.accept("DEFAULT") {
		statement.NamesCollation = p.readName()
		assign("collation_connection", newStringLiteral(statement.NamesCollation))
	}
}

// readVariableAssignment updates scope, which is that of the statement's latest keyword, as in MySQL.
func (p *parser) readVariableAssignment(scope *ast.VariableScope) (assignment VariableAssignment) {
	if p.Is("PERSIST_ONLY") || strings.HasPrefix(strings.ToLower(p.GetToken()), "@@persist_only") {
		p.fail(NewUnsupportedError("SET PERSIST_ONLY; SET GLOBAL is durable and applies at once"))
	}
	keyword := p.readChoice("SESSION", "LOCAL", "GLOBAL", "PERSIST")
	*scope = cmp.Or(variableScopes[keyword], *scope)
	if p.Kind == lexer.Variable && variableScopes[keyword] != ast.ScopeGlobal {
		assignment.Variable = *p.readVariable()
	} else {
		assignment.Name, assignment.Scope = strings.ToLower(p.readIdentifier()), *scope
	}
	if p.expectAssignmentOperator(); assignment.Scope == ast.ScopeUser {
		assignment.Value = p.readExpression()
	} else if p.Is("ON") || p.Is("ALL") || p.Is("BINARY") {
		assignment.Value = newStringLiteral(p.readText())
	} else {
		assignment.Value = p.readValue()
		if word, isWord := assignment.Value.(*ast.Column); isWord {
			assignment.Value = newStringLiteral(word.Name)
		}
	}
	return assignment
}

func parseSetGlobalTransaction(p *parser) *Set {
	statement := parseSetTransaction(p, false)
	if statement.ReadOnly || statement.ReadWrite {
		p.fail(NewUnsupportedError("an access mode in SET GLOBAL TRANSACTION"))
	}
	variable := ast.Variable{Name: "transaction_isolation", Scope: ast.ScopeGlobal}
	return &Set{Assignments: []VariableAssignment{{variable, newStringLiteral(statement.Isolation)}}}
}

func parseSetTransaction(p *parser, isSession bool) *SetTransaction {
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
