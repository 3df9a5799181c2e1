package syntax

import (
	"cmp"
	"math"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// Show is one of MySQL's SHOW statements.
type Show struct {
	// Kind holds its keywords in lower case, in one spelling for all synonyms.
	Kind string
	// Table has only a database, or is empty, for the kinds that describe no table.
	Table                         ast.TableName
	IsFull, IsGlobal, IfNotExists bool
	// Like and Where may be nil.
	Like, Where ast.Expr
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

func parseShow(p *parser) any {
	switch {
	case p.accept("TOPOLOGY"):
		p.accept("FROM")
		statement := &ShowTopology{Table: p.readTableName()}
		if p.accept("FOR VALUE") {
			statement.Values = readParenthesizedList(p, p.readExpression)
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
	return p.readStandardShow()
}

// readShowLimit returns zero if there is no LIMIT clause.
func (p *parser) readShowLimit() uint64 {
	if !p.accept("LIMIT") {
		return 0
	}
	return p.readInteger(1, maxShowLimit)
}

var showSynonyms = map[string]string{
	"schemas": "databases", "fields": "columns", "indexes": "index", "keys": "index", "character set": "charset",
	"storage engines": "engines", "master status": "binary log status", "master logs": "binary logs", "create schema": "create database",
}

func (p *parser) readStandardShow() any {
	p.accept("EXTENDED")
	show := &Show{IsFull: p.accept("FULL"), IsGlobal: p.readChoice("GLOBAL", "SESSION", "LOCAL") == "global"}
	kind := p.readChoice("DATABASES", "SCHEMAS", "TABLES", "TABLE STATUS", "COLUMNS", "FIELDS", "INDEX", "INDEXES", "KEYS",
		"CREATE TABLE", "CREATE VIEW", "CREATE DATABASE", "CREATE SCHEMA", "VARIABLES", "STATUS", "COLLATION", "CHARSET", "CHARACTER SET",
		"ENGINES", "STORAGE ENGINES", "PROCESSLIST", "TRIGGERS", "EVENTS", "FUNCTION STATUS", "PROCEDURE STATUS", "PLUGINS",
		"BINARY LOG STATUS", "MASTER STATUS", "BINARY LOGS", "MASTER LOGS", "SLAVE STATUS", "REPLICA STATUS")
	switch show.Kind = cmp.Or(showSynonyms[kind], kind); show.Kind {
	case "":
		return nil
	case "create table", "create view":
		show.Table = p.readTableName()
		return show
	case "create database":
		show.IfNotExists, show.Table.Database = p.accept("IF NOT EXISTS"), p.readIdentifier()
		return show
	case "columns", "index":
		if !p.accept("IN") {
			p.expect("FROM")
		}
		show.Table = p.readTableName()
	}
	if p.acceptAny("FROM", "IN") {
		show.Table.Database = p.readIdentifier()
	}
	if p.accept("LIKE") {
		show.Like = p.readLiteral()
	} else {
		show.Where = p.readExpressionAfter("WHERE")
	}
	return show
}
