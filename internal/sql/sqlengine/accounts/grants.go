package accounts

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Grants holds the privileges of one account, including those of its roles.
type Grants struct {
	name       Name
	privileges map[object]Privilege
	// administeredRoles are those that the account holds WITH ADMIN OPTION.
	administeredRoles []Name
}

// GetGrants returns empty grants for an account that no longer exists.
func (a *Accounts) GetGrants(identity Identity) *Grants {
	if !a.exists(identity) {
		return &Grants{name: identity.Name}
	}
	return a.collectGrants(identity.Name, identity.Name)
}

// FindGrants returns nil if no account has name.
func (a *Accounts) FindGrants(name Name) *Grants {
	if a.getAccount(name) == nil {
		return nil
	}
	return a.collectGrants(name, name)
}

func (a *Accounts) exists(identity Identity) bool {
	account := a.getAccount(identity.Name)
	return account != nil && account.Id == identity.ID
}

// collectGrants returns, for name, the union over existing accounts and their direct and indirect roles.
func (a *Accounts) collectGrants(name Name, names ...Name) *Grants {
	grants := &Grants{name: name, privileges: map[object]Privilege{}}
	for _, account := range a.listWithRoles(names...) {
		grants.addPrivileges(account)
		for _, role := range account.Roles {
			if role.AdminOption {
				grants.administeredRoles = append(grants.administeredRoles, getRoleName(role))
			}
		}
	}
	return grants
}

// listWithRoles returns the existing accounts among pending, and their direct and indirect roles, each once.
func (a *Accounts) listWithRoles(pending ...Name) (accounts []*protocol.Account) {
	for isVisited := map[Name]bool{}; len(pending) > 0; pending = pending[1:] {
		account := a.getAccount(pending[0])
		if account == nil || isVisited[pending[0]] {
			continue
		}
		isVisited[pending[0]], accounts = true, append(accounts, account)
		for _, role := range account.Roles {
			pending = append(pending, getRoleName(role))
		}
	}
	return accounts
}

func (g *Grants) addPrivileges(account *protocol.Account) {
	for _, grant := range account.Grants {
		g.privileges[getObject(grant)] |= Privilege(grant.Privileges)
	}
}

// getEffective returns the privileges on target and on what contains it.
func (g *Grants) getEffective(target object) Privilege {
	return g.privileges[object{}] | g.privileges[object{database: target.database}] | g.privileges[target]
}

// Check requires privilege on a table, on a whole database if table is empty, or
// on everything if database is empty too.
func (g *Grants) Check(database, table string, privilege Privilege) error {
	switch missing := privilege &^ g.getEffective(newObject(database, table)); {
	case missing == 0:
		return nil
	case database == "":
		return sqlerror.New(sqlerror.PrivilegeRequired,
			"Access denied; you need the %s privilege for this operation", missing)
	case table == "":
		return g.NewDatabaseError(database)
	default:
		return g.NewTableError(missing.String(), database, table)
	}
}

// Includes reports whether g allows everything that other does.
func (g *Grants) Includes(other *Grants) bool {
	for target, privileges := range other.privileges {
		if privileges&^g.getEffective(target) != 0 {
			return false
		}
	}
	return true
}

// ImpliesRevokedAccess reports whether applyErr, which may be nil, is what Apply returns for a repetition of
// statement, and so tells the client that the access has already ended.
func ImpliesRevokedAccess(statement syntax.AccountStatement, applyErr error) bool {
	switch statement.(type) {
	case *syntax.ChangePrivileges:
		return sqlerror.HasCode(applyErr, sqlerror.NoSuchGrant) || sqlerror.HasCode(applyErr, sqlerror.NoSuchTableGrant) ||
			sqlerror.HasCode(applyErr, sqlerror.CannotRevokeAll)
	case *syntax.DropAccounts, *syntax.RenameAccounts:
		return sqlerror.HasCode(applyErr, sqlerror.AccountOperationFailed)
	}
	return false
}

// MayRevokeAccess reports whether statement can deny a login or a statement that a allows.
func (a *Accounts) MayRevokeAccess(statement syntax.AccountStatement) bool {
	switch statement := statement.(type) {
	case *syntax.ChangePrivileges:
		return statement.IsRevoke
	case *syntax.ChangeRoles:
		return statement.IsRevoke
	case *syntax.SetGlobalVariables:
		return false
	case *syntax.CreateAccounts:
		// A more specific host takes over logins.
		return slices.ContainsFunc(statement.Accounts, func(definition syntax.AccountDefinition) bool {
			return len(a.listAccountsOfUser(definition.Name.User)) > 0
		})
	}
	return true
}

// CanSee reports whether the account has any privilege on a table, or within a
// database if table is empty.
func (g *Grants) CanSee(database, table string) bool {
	target := newObject(database, table)
	if table != "" {
		return g.getEffective(target)&tablePrivileges != 0
	}
	for granted, privileges := range g.privileges {
		if granted.database == target.database && privileges != privilegeGrantOption {
			return true
		}
	}
	return g.getEffective(target)&databasePrivileges != 0
}

// GetColumnPrivileges returns the privileges on a table that apply to its columns. Without any, they are hidden.
func (g *Grants) GetColumnPrivileges(database, table string) Privilege {
	return g.getEffective(newObject(database, table)) & (PrivilegeSelect | PrivilegeInsert | PrivilegeUpdate | PrivilegeReferences)
}

// CheckShowColumns requires what MySQL does for SHOW COLUMNS and SHOW INDEX: SELECT, or a grant on the table itself.
func (g *Grants) CheckShowColumns(database, table string) error {
	if g.privileges[newObject(database, table)]&tablePrivileges != 0 {
		return nil
	}
	return g.Check(database, table, PrivilegeSelect)
}

// NewDatabaseError returns error 1044.
func (g *Grants) NewDatabaseError(database string) error {
	return sqlerror.New(sqlerror.DatabaseAccessDenied, "Access denied for user %s to database '%s'", g.name, database)
}

// NewTableError returns error 1142.
func (g *Grants) NewTableError(command, database, table string) error {
	return sqlerror.New(sqlerror.TableAccessDenied,
		"%s command denied to user %s for table '%s.%s'", command, g.name, database, table)
}
