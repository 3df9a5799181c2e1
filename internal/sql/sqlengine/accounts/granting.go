package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func findGrant(account *protocol.Account, target object) int {
	return slices.IndexFunc(account.Grants, func(grant *protocol.PrivilegeGrant) bool {
		return getObject(grant) == target
	})
}

// getPrivileges returns what is granted to account itself on exactly target.
func getPrivileges(account *protocol.Account, target object) Privilege {
	if index := findGrant(account, target); index >= 0 {
		return Privilege(account.Grants[index].Privileges)
	}
	return 0
}

func setPrivileges(account *protocol.Account, target object, privileges Privilege) {
	if index := findGrant(account, target); index >= 0 {
		account.Grants = slices.Delete(account.Grants, index, index+1)
	}
	if privileges != 0 {
		account.Grants = append(account.Grants,
			&protocol.PrivilegeGrant{Database: target.database, Table: target.table, Privileges: uint32(privileges)})
	}
}

func findRole(member *protocol.Account, name Name) int {
	return slices.IndexFunc(member.Roles, func(role *protocol.RoleGrant) bool { return getRoleName(role) == name })
}

func addRole(member *protocol.Account, name Name, hasAdminOption bool) {
	if index := findRole(member, name); index >= 0 {
		member.Roles[index].AdminOption = member.Roles[index].AdminOption || hasAdminOption
		return
	}
	member.Roles = append(member.Roles,
		&protocol.RoleGrant{User: name.User, Host: name.Host, AdminOption: hasAdminOption})
}

// changeTargets calls apply for each account of a GRANT or REVOKE. A missing one gives missingCode.
func (c *change) changeTargets(
	targets syntax.GrantTargets, missingCode sqlerror.Code, apply func(*protocol.Account) error,
) (err error) {
	for _, listed := range targets.Names {
		name := c.caller.resolveName(listed)
		if account := c.getAccount(name); account == nil {
			err = c.tolerateError(sqlerror.New(missingCode, "There is no account %s", name), targets.IgnoresUnknownUser)
		} else if err = c.checkTarget(name); err == nil {
			err = apply(account)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *change) changePrivileges(statement *syntax.ChangePrivileges) error {
	target, err := c.resolveObject(statement)
	if err != nil {
		return err
	}
	privileges, err := target.parsePrivileges(statement.Privileges)
	if err != nil {
		return err
	}
	if statement.IsRevoke && privileges&globalPrivileges == globalPrivileges {
		return c.revokeAll(statement.GrantTargets) // In MySQL too, REVOKE ALL ON *.* covers every level.
	}
	if err := c.callerGrants.Check(target.database, target.table, privileges|privilegeGrantOption); err != nil {
		return err
	}
	if statement.IsRevoke {
		return c.revokePrivileges(statement, target, privileges)
	}
	needsTable := target.table != "" && privileges&PrivilegeCreate == 0
	if needsTable && !c.caller.HasTable(target.database, target.table) {
		// MySQL refuses this. Scripts for hotsplit may grant before they create.
		c.caller.AddNote(sqlerror.New(sqlerror.UnknownTable, "Table %s doesn't exist", target))
	}
	return c.changeTargets(statement.GrantTargets, sqlerror.GrantToUnknownAccount, func(to *protocol.Account) error {
		setPrivileges(to, target, getPrivileges(to, target)|privileges)
		return nil
	})
}

// wildcardUnescaper reads a database name as scripts for MySQL spell it, where "_" and "%" are wildcards.
var wildcardUnescaper = strings.NewReplacer(`\_`, "_", `\%`, "%")

func (c *change) resolveObject(statement *syntax.ChangePrivileges) (object, error) {
	if statement.IsGlobal {
		return object{}, nil
	}
	database := statement.Database
	if statement.Table == "" {
		if !statement.IsRevoke && strings.Count(database, "%") > strings.Count(database, `\%`) {
			return object{}, syntax.NewUnsupportedError("wildcards in the database name of a grant")
		}
		database = wildcardUnescaper.Replace(database)
	}
	target := newObject(cmp.Or(database, c.caller.Database), statement.Table)
	if target.database == "" {
		return object{}, sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected")
	}
	return target, nil
}

// revokePrivileges fails if it would revoke nothing on a database or table, as in MySQL.
func (c *change) revokePrivileges(statement *syntax.ChangePrivileges, target object, privileges Privilege) error {
	code := sqlerror.NoSuchGrant
	if target.table != "" {
		code = sqlerror.NoSuchTableGrant
	}
	return c.changeTargets(statement.GrantTargets, code, func(account *protocol.Account) error {
		held := getPrivileges(account, target)
		if !statement.IsGlobal && (held == 0 || held&privileges == 0 && privileges != target.getAllPrivileges()) {
			return c.tolerateError(sqlerror.New(code, "There is no such grant defined for user %s on %s",
				getName(account), target), statement.IfExists)
		}
		setPrivileges(account, target, held&^privileges)
		return nil
	})
}

func (c *change) revokeAll(targets syntax.GrantTargets) error {
	if err := c.requireAccountPrivilege(0); err != nil {
		return err
	}
	return c.changeTargets(targets, sqlerror.CannotRevokeAll, func(account *protocol.Account) error {
		account.Grants = nil
		return nil
	})
}

func (c *change) changeRoles(statement *syntax.ChangeRoles) error {
	for _, listed := range statement.Roles {
		if err := c.changeRole(statement, c.caller.resolveName(listed)); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) changeRole(statement *syntax.ChangeRoles, role Name) error {
	if !slices.Contains(c.callerGrants.administeredRoles, role) {
		if err := c.callerGrants.Check("", "", PrivilegeSuper); err != nil {
			return err
		}
	}
	return c.changeTargets(statement.GrantTargets, sqlerror.UnknownRole, func(member *protocol.Account) error {
		switch {
		case c.getAccount(role) == nil:
			return c.tolerateError(sqlerror.New(sqlerror.UnknownRole, "There is no role %s", role), statement.IfExists)
		case statement.IsRevoke:
			if index := findRole(member, role); index >= 0 {
				member.Roles = slices.Delete(member.Roles, index, index+1)
			}
		case c.inherits(role, getName(member), map[Name]bool{}):
			return sqlerror.New(sqlerror.RoleCycle, "Granting %s to %s would create a loop", role, getName(member))
		default:
			addRole(member, role, statement.HasAdminOption)
		}
		return nil
	})
}

// inherits reports whether member is role or holds it, directly or not.
func (a *Accounts) inherits(member, role Name, isVisited map[Name]bool) bool {
	if member == role || isVisited[member] {
		return member == role
	}
	isVisited[member] = true
	return slices.ContainsFunc(a.getAccount(member).Roles, func(held *protocol.RoleGrant) bool {
		return a.inherits(getRoleName(held), role, isVisited)
	})
}
