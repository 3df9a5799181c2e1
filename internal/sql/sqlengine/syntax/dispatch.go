package syntax

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// statementParsers maps a first keyword to the function that parses the rest. A function
// returns nil for a statement that hotsplit lacks.
var statementParsers = map[string]func(*parser) any{
	"alter": parseAlter, "create": parseCreate, "rename": parseRename, "truncate": parseTruncate, "drop": parseDrop,
	"begin": parseBegin, "start": parseStart, "set": parseSet, "show": parseShow, "load": parseLoad,
	"explain": parseExplain, "describe": parseExplain, "desc": parseExplain,
	"batch": parseBatchedChange, "prepare": parsePrepare, "execute": parseExecute, "kill": parseKill,
	"lock": parseLockTables, "unlock": parseUnlockTables, "flush": parseFlush, "analyze": parseAnalyze,
	"commit":    func(p *parser) any { return parseEndTransaction(p, true) },
	"rollback":  func(p *parser) any { return parseEndTransaction(p, false) },
	"savepoint": func(p *parser) any { return &Savepoint{p.readIdentifier()} },
	"use":       func(p *parser) any { return &Use{p.readIdentifier()} },
	"do":        func(p *parser) any { return &Do{readList(p, p.readExpression)} },
}

var (
	queryOrWriteKeywords = newWordSet("select table with insert replace update delete")
	unsupportedKeywords  = newWordSet(`binlog cache call change check checksum clone get handler help import install
		optimize purge repair reset resignal restart shutdown signal stop uninstall values xa`)
)

func (p *parser) isAtQueryOrWrite() bool { return p.Is("(") || p.isWordIn(queryOrWriteKeywords) }

func (p *parser) readStatement() any {
	switch {
	case p.isAtQueryOrWrite():
		return p.readQueryOrWrite()
	case p.acceptAny("DEALLOCATE PREPARE", "DROP PREPARE"):
		return &Deallocate{p.readIdentifier()}
	case p.accept("RELEASE SAVEPOINT"):
		return &ReleaseSavepoint{p.readIdentifier()}
	}
	text, statement := p.Text[p.Start:], parseAccountStatement(p)
	if statement != nil {
		return statement
	}
	if parse := statementParsers[strings.ToLower(p.GetToken())]; parse != nil {
		p.skipToken()
		statement = parse(p)
	} else if !p.isWordIn(unsupportedKeywords) {
		p.failAtToken("a statement")
	}
	if statement == nil {
		p.fail(NewUnsupportedError("the statement %.60q", text))
	}
	return statement
}

// Use is USE.
type Use struct{ Database string }

// Do evaluates expressions and discards the results.
type Do struct{ Expressions []ast.Expr }

// Explain describes Node, which is an ast.Query or an ast.Write.
type Explain struct{ Node any }

func parseExplain(p *parser) any {
	p.refuse("EXPLAIN ANALYZE", "ANALYZE")
	if p.accept("FORMAT =") {
		p.readName()
	}
	if p.accept("EXTENDED"); p.isAtQueryOrWrite() {
		return &Explain{p.readQueryOrWrite()}
	}
	return &Show{Kind: "columns", Table: p.readTableName()}
}

// Prepare is PREPARE. Text is a literal or a user variable.
type Prepare struct {
	Name string
	Text ast.Expr
}

// Execute is EXECUTE, with the names of user variables.
type Execute struct {
	Name      string
	Variables []string
}

// Deallocate is DEALLOCATE PREPARE.
type Deallocate struct{ Name string }

func parsePrepare(p *parser) any {
	name := p.readIdentifier()
	if p.expect("FROM"); p.Kind != lexer.String && p.Kind != lexer.Variable {
		p.failAtToken("a string or a user variable")
	}
	return &Prepare{name, p.readPrimary()}
}

func parseExecute(p *parser) any {
	statement := &Execute{Name: p.readIdentifier()}
	if p.accept("USING") {
		statement.Variables = readList(p, p.readUserVariable)
	}
	return statement
}

// Kill is KILL [CONNECTION] or KILL QUERY.
type Kill struct {
	IsQueryOnly  bool
	ConnectionID ast.Expr
}

func parseKill(p *parser) any {
	return &Kill{p.readChoice("CONNECTION", "QUERY") == "query", p.readExpression()}
}

// MaintenanceKind selects the statement of Maintenance.
type MaintenanceKind uint8

// The maintenance statements.
const (
	LockTables MaintenanceKind = iota
	UnlockTables
	Flush
	// FlushWithReadLock locks all tables if it names none.
	FlushWithReadLock
	Analyze
	// ToggleKeys is ALTER TABLE ... DISABLE KEYS or ENABLE KEYS.
	ToggleKeys
)

// Maintenance is a statement that dumps and tools send, and that changes no row or definition.
type Maintenance struct {
	Kind   MaintenanceKind
	Tables []ast.TableName
	// WriteLockIndexes has the index in Tables of each table with the mode WRITE.
	WriteLockIndexes []int
}

// HasWriteLock reports whether LOCK TABLES names the mode WRITE.
func (m *Maintenance) HasWriteLock() bool { return len(m.WriteLockIndexes) > 0 }

func (p *parser) expectTables() {
	if !p.accept("TABLE") {
		p.expect("TABLES")
	}
}

func parseLockTables(p *parser) any {
	p.expectTables()
	statement := &Maintenance{Kind: LockTables}
	tableIndex := -1
	acceptMode := func() bool {
		isWrite := p.acceptAny("LOW_PRIORITY WRITE", "WRITE")
		if isWrite {
			statement.WriteLockIndexes = append(statement.WriteLockIndexes, tableIndex)
		}
		return isWrite || p.acceptAny("READ LOCAL", "READ")
	}
	statement.Tables = readList(p, func() ast.TableName {
		name := p.readTableName()
		if tableIndex++; !acceptMode() {
			p.accept("AS")
			if p.readIdentifier(); !acceptMode() {
				p.failAtToken("READ or WRITE")
			}
		}
		return name
	})
	return statement
}

func parseUnlockTables(p *parser) any {
	p.expectTables()
	return &Maintenance{Kind: UnlockTables}
}

func parseFlush(p *parser) any {
	if p.acceptAny("NO_WRITE_TO_BINLOG", "LOCAL"); !p.acceptAny("TABLES", "TABLE") {
		readList(p, func() string {
			defer p.accept("LOGS")
			return p.readKeyword()
		})
		return &Maintenance{Kind: Flush}
	}
	var tables []ast.TableName
	if p.isIdentifier() {
		tables = readList(p, p.readTableName)
	}
	if p.accept("WITH READ LOCK") {
		return &Maintenance{Kind: FlushWithReadLock, Tables: tables}
	}
	p.refuse("FLUSH TABLES FOR EXPORT", "FOR EXPORT")
	return &Maintenance{Kind: Flush}
}

func parseAnalyze(p *parser) any {
	p.acceptAny("NO_WRITE_TO_BINLOG", "LOCAL")
	p.expectTables()
	defer p.refuse("histograms", "UPDATE HISTOGRAM", "DROP HISTOGRAM")
	return &Maintenance{Kind: Analyze, Tables: readList(p, p.readTableName)}
}
