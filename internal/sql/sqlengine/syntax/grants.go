package syntax

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// parseGrant parses the rest of GRANT or REVOKE.
func parseGrant(p *parser, targets GrantTargets) any {
	if targets.IsRevoke && p.acceptAny("ALL , GRANT OPTION", "ALL PRIVILEGES , GRANT OPTION") {
		return &RevokeAll{p.readGrantTargets(targets)}
	}
	next := p.ShapeLexer
	for next.Kind != lexer.End && !next.Is("ON") {
		next.ScanToken()
	}
	if next.Kind == lexer.End {
		statement := &ChangeRoles{Roles: p.readAccountNames()}
		statement.GrantTargets = p.readGrantTargets(targets)
		statement.HasAdminOption = !targets.IsRevoke && p.accept("WITH ADMIN OPTION")
		return statement
	}
	statement := &ChangePrivileges{Privileges: p.readPrivilegeNames()}
	p.readGrantObject(statement)
	statement.GrantTargets = p.readGrantTargets(targets)
	if !targets.IsRevoke && p.accept("WITH GRANT OPTION") {
		statement.Privileges = append(statement.Privileges, "GRANT OPTION")
	}
	return statement
}

// readPrivilegeNames reads up to and including ON.
func (p *parser) readPrivilegeNames() (names []string) {
	for words := []string(nil); p.err == nil; {
		switch {
		case len(words) > 0 && p.accept("ON"):
			return append(names, strings.Join(words, " "))
		case len(words) > 0 && p.accept(","):
			names, words = append(names, strings.Join(words, " ")), nil
		case p.accept("("):
			p.fail(NewUnsupportedError("column privileges"))
		case p.Kind == lexer.Word:
			words = append(words, strings.ToUpper(p.readText()))
		default:
			p.failAtToken("a privilege")
		}
	}
	return nil
}

func (p *parser) readGrantObject(statement *ChangePrivileges) {
	if p.acceptAny("FUNCTION", "PROCEDURE") {
		p.fail(NewUnsupportedError("privileges on routines"))
	}
	p.accept("TABLE")
	if statement.IsGlobal = p.accept("* . *"); statement.IsGlobal || p.accept("*") {
		return
	}
	switch name := p.readObjectName(); {
	case p.accept(". *"):
		statement.Database = name
	case p.accept("."):
		statement.Database, statement.Table = name, p.readObjectName()
	default:
		statement.Table = name
	}
}

func (p *parser) readGrantTargets(targets GrantTargets) GrantTargets {
	if targets.IsRevoke {
		p.expect("FROM")
	} else {
		p.expect("TO")
	}
	targets.Names = p.readAccountNames()
	targets.IgnoresUnknownUser = targets.IsRevoke && p.accept("IGNORE UNKNOWN USER")
	return targets
}

// readObjectName refuses an empty name, which would select the enclosing level.
func (p *parser) readObjectName() string {
	name := p.readName()
	if name == "" {
		p.fail(sqlerror.New(sqlerror.WrongTableName, "Incorrect database or table name ''"))
	}
	return name
}
