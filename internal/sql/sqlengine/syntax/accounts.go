package syntax

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// AccountStatement is a statement that changes users, roles or grants.
type AccountStatement interface{ isAccountStatement() }

// AccountName is user@host. The zero value stands for CURRENT_USER.
type AccountName struct {
	User, Host string
}

// AccountDefinition is one account of CREATE USER or ALTER USER.
type AccountDefinition struct {
	Name AccountName
	// At most one is set. PasswordHash is spelled as in mysql.user.
	Password, PasswordHash *string
}

// CreateAccounts is CREATE USER or CREATE ROLE.
type CreateAccounts struct {
	Accounts                      []AccountDefinition
	IsRole, IfNotExists, IsLocked bool
	Limits                        AccountLimits
}

// AlterAccounts is ALTER USER or SET PASSWORD.
type AlterAccounts struct {
	Accounts                []AccountDefinition
	IfExists, IsSetPassword bool
	// IsLocked is nil without ACCOUNT LOCK or ACCOUNT UNLOCK.
	IsLocked *bool
	Limits   AccountLimits
}

// DropAccounts is DROP USER or DROP ROLE.
type DropAccounts struct {
	Names            []AccountName
	IsRole, IfExists bool
}

// RenameAccounts is RENAME USER. Both lists have the same length.
type RenameAccounts struct {
	From, To []AccountName
}

// GrantTargets is the part that all forms of GRANT and REVOKE share.
type GrantTargets struct {
	Names                                  []AccountName
	IsRevoke, IfExists, IgnoresUnknownUser bool
}

// ChangePrivileges is GRANT or REVOKE with an ON clause.
type ChangePrivileges struct {
	GrantTargets
	// Privileges are in upper case. WITH GRANT OPTION adds "GRANT OPTION".
	Privileges []string
	IsGlobal   bool
	// Database is empty for the current database, and Table for a whole database.
	Database, Table string
}

// ChangeRoles is GRANT or REVOKE of roles.
type ChangeRoles struct {
	GrantTargets
	Roles          []AccountName
	HasAdminOption bool
}

// RevokeAll is REVOKE ALL PRIVILEGES, GRANT OPTION.
type RevokeAll struct {
	GrantTargets
}

// SetGlobalVariables is a SET GLOBAL whose values the engine has evaluated and checked.
type SetGlobalVariables struct {
	// Values holds nil for DEFAULT, by name.
	Values map[string]*string
}

// ShowGrants is SHOW GRANTS [FOR account [USING roles]].
type ShowGrants struct {
	Name  AccountName
	Roles []AccountName
}

// ActivateAllRoles is SET ROLE ALL, SET ROLE DEFAULT or SET DEFAULT ROLE ALL. It has no
// effect, because granted roles are always active.
type ActivateAllRoles struct {
	// Accounts are those after TO.
	Accounts []AccountName
}

func (*CreateAccounts) isAccountStatement()     {}
func (*AlterAccounts) isAccountStatement()      {}
func (*DropAccounts) isAccountStatement()       {}
func (*RenameAccounts) isAccountStatement()     {}
func (*SetGlobalVariables) isAccountStatement() {}
func (*GrantTargets) isAccountStatement()       {}

// The limits of MySQL, in characters.
const (
	maxUserLength = 32
	maxHostLength = 255
)

func (p *parser) readAccountName() AccountName {
	if p.acceptAny("CURRENT_USER ( )", "CURRENT_USER", "USER ( )") {
		return AccountName{}
	}
	name := AccountName{User: p.readName()}
	if name.User == "" {
		p.fail(NewUnsupportedError("anonymous users"))
	}
	if p.Kind == lexer.Variable {
		name.Host = lexer.DecodeName(p.readText()[len("@"):])
	}
	name.Host = cmp.Or(strings.ToLower(name.Host), "%")
	return name
}

// readNewAccountName enforces the limits that accounts of earlier releases may exceed.
func (p *parser) readNewAccountName() AccountName {
	name := p.readAccountName()
	if utf8.RuneCountInString(name.User) > maxUserLength || utf8.RuneCountInString(name.Host) > maxHostLength {
		p.fail(sqlerror.New(sqlerror.NameTooLong,
			"account name '%.40s'@'%.40s' is too long: expected at most %d and %d characters",
			name.User, name.Host, maxUserLength, maxHostLength))
	}
	return name
}

func (p *parser) readAccountNames() []AccountName { return readList(p, p.readAccountName) }

func (p *parser) readAccountDefinitions(readName func() AccountName) (definitions []AccountDefinition) {
	for more := true; more; more = p.accept(",") {
		definition := AccountDefinition{Name: readName()}
		if p.accept("IDENTIFIED") {
			p.readCredential(&definition)
		}
		definitions = append(definitions, definition)
	}
	return definitions
}

func (p *parser) readCredential(definition *AccountDefinition) {
	hasPlugin := p.accept("WITH")
	if hasPlugin && !strings.EqualFold(p.readName(), "mysql_native_password") || p.accept("BY RANDOM") {
		p.fail(NewUnsupportedError("credentials other than IDENTIFIED [WITH mysql_native_password] BY 'password'"))
	}
	switch {
	case p.accept("BY"):
		definition.Password = new(p.readString())
	case !hasPlugin:
		p.failAtToken("BY or WITH")
	case p.accept("AS"):
		definition.PasswordHash = new(p.readString())
	}
}

// readAccountOptions refuses the options that routers do not enforce.
func (p *parser) readAccountOptions(limits *AccountLimits) (isLocked *bool) {
	for {
		switch {
		case p.accept("ACCOUNT LOCK"):
			isLocked = new(true)
		case p.accept("ACCOUNT UNLOCK"):
			isLocked = new(false)
		case p.acceptAny("REQUIRE NONE", "PASSWORD EXPIRE NEVER", "PASSWORD EXPIRE DEFAULT", "DEFAULT ROLE ALL"):
		case p.accept("WITH"):
			p.readAccountLimits(limits)
		case p.acceptAny("REQUIRE", "PASSWORD", "DEFAULT", "COMMENT", "ATTRIBUTE", "AND", "REPLACE",
			"RETAIN", "DISCARD", "FAILED_LOGIN_ATTEMPTS", "PASSWORD_LOCK_TIME"):
			p.fail(NewUnsupportedError("account options other than a password, limits and ACCOUNT LOCK or UNLOCK"))
		default:
			return isLocked
		}
	}
}

func parseCreateUser(p *parser) any {
	statement := &CreateAccounts{IfNotExists: p.accept("IF NOT EXISTS")}
	statement.Accounts = p.readAccountDefinitions(p.readNewAccountName)
	statement.IsLocked = *cmp.Or(p.readAccountOptions(&statement.Limits), new(false))
	return statement
}

func parseCreateRole(p *parser) any {
	statement := &CreateAccounts{IsRole: true, IsLocked: true, IfNotExists: p.accept("IF NOT EXISTS")}
	for more := true; more; more = p.accept(",") {
		statement.Accounts = append(statement.Accounts, AccountDefinition{Name: p.readNewAccountName()})
	}
	return statement
}

func parseAlterUser(p *parser) any {
	statement := &AlterAccounts{IfExists: p.accept("IF EXISTS")}
	statement.Accounts = p.readAccountDefinitions(p.readAccountName)
	statement.IsLocked = p.readAccountOptions(&statement.Limits)
	return statement
}

func parseSetPassword(p *parser) any {
	var definition AccountDefinition
	if p.accept("FOR") {
		definition.Name = p.readAccountName()
	}
	p.expect("=")
	definition.Password = new(p.readString())
	return &AlterAccounts{Accounts: []AccountDefinition{definition}, IsSetPassword: true}
}

func parseDropAccounts(p *parser, isRole bool) any {
	return &DropAccounts{IsRole: isRole, IfExists: p.accept("IF EXISTS"), Names: p.readAccountNames()}
}

func parseRenameUser(p *parser) any {
	statement := &RenameAccounts{}
	for more := true; more; more = p.accept(",") {
		statement.From = append(statement.From, p.readAccountName())
		p.expect("TO")
		statement.To = append(statement.To, p.readNewAccountName())
	}
	return statement
}

func parseShowGrants(p *parser) any {
	statement := &ShowGrants{}
	if p.accept("FOR") {
		if statement.Name = p.readAccountName(); p.accept("USING") {
			statement.Roles = p.readAccountNames()
		}
	}
	return statement
}

// parseAccountStatement consumes nothing and returns nil for any other statement.
func parseAccountStatement(p *parser) any {
	switch {
	case p.accept("CREATE USER"):
		return parseCreateUser(p)
	case p.accept("CREATE ROLE"):
		return parseCreateRole(p)
	case p.accept("ALTER USER"):
		return parseAlterUser(p)
	case p.accept("DROP USER"):
		return parseDropAccounts(p, false)
	case p.accept("DROP ROLE"):
		return parseDropAccounts(p, true)
	case p.accept("RENAME USER"):
		return parseRenameUser(p)
	case p.accept("GRANT"):
		return parseGrant(p, GrantTargets{})
	case p.accept("REVOKE"):
		return parseGrant(p, GrantTargets{IsRevoke: true, IfExists: p.accept("IF EXISTS")})
	case p.accept("SHOW GRANTS"):
		return parseShowGrants(p)
	case p.accept("SET PASSWORD"):
		return parseSetPassword(p)
	case p.accept("SET DEFAULT ROLE ALL TO"):
		return &ActivateAllRoles{Accounts: p.readAccountNames()}
	case p.acceptAny("SET ROLE", "SET DEFAULT ROLE"):
		if !p.acceptAny("ALL", "DEFAULT") || p.accept("EXCEPT") {
			p.fail(NewUnsupportedError("selecting roles, because every granted role is active; REVOKE the others"))
		}
		return &ActivateAllRoles{}
	}
	return nil
}
