package accounts

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Caller describes the session that runs a statement.
type Caller struct {
	Identity
	// Database is the current database, or "".
	Database string
	HasTable func(database, table string) bool
	// AddNote receives each error that IF EXISTS or a similar clause suppresses.
	AddNote func(*sqlerror.Error)
}

// change applies one statement to a private copy of the accounts.
type change struct {
	*Accounts
	caller Caller
	// original and callerGrants are those before the statement.
	original     *Accounts
	callerGrants *Grants
}

// Apply returns the accounts after statement, which applies entirely or not at all.
func (a *Accounts) Apply(caller Caller, statement syntax.AccountStatement) (_ *Accounts, err error) {
	if !a.exists(caller.Identity) {
		return nil, sqlerror.New(sqlerror.PrivilegeRequired, "Access denied; the account %s was dropped", caller.Name)
	}
	copied := proto.CloneOf(&protocol.AccountList{Accounts: a.sorted})
	c := &change{Accounts: &Accounts{copied.Accounts, slices.Clone(a.globalVariables)}, caller: caller, original: a, callerGrants: a.GetGrants(caller.Identity)}
	switch statement := statement.(type) {
	case *syntax.CreateAccounts:
		err = c.createAccounts(statement)
	case *syntax.AlterAccounts:
		err = c.alterAccounts(statement)
	case *syntax.DropAccounts:
		err = c.dropAccounts(statement)
	case *syntax.RenameAccounts:
		err = c.renameAccounts(statement)
	case *syntax.ChangePrivileges:
		err = c.changePrivileges(statement)
	case *syntax.RevokeAll:
		err = c.revokeAll(statement.GrantTargets)
	case *syntax.ChangeRoles:
		err = c.changeRoles(statement)
	case *syntax.SetGlobalVariables:
		err = c.setGlobalVariables(statement)
	default:
		err = fmt.Errorf("unexpected account statement %T", statement)
	}
	if err != nil {
		return nil, err
	}
	return c.Accounts, nil
}

func (i Identity) resolveName(name syntax.AccountName) Name { return cmp.Or(Name(name), i.Name) }

// CheckDefaultRoleTargets requires CREATE USER if names contains an account other than caller.
func (a *Accounts) CheckDefaultRoleTargets(caller Identity, names []syntax.AccountName) error {
	for _, name := range names {
		if caller.resolveName(name) != caller.Name {
			return a.GetGrants(caller).Check("", "", privilegeCreateUser)
		}
	}
	return nil
}

// requireAccountPrivilege requires CREATE USER, or else alternative, which may be zero.
func (c *change) requireAccountPrivilege(alternative Privilege) error {
	if c.callerGrants.getEffective(object{})&alternative != 0 {
		return nil
	}
	return c.callerGrants.Check("", "", privilegeCreateUser)
}

// checkTarget lets only an account with SUPER change another one with it, as MySQL's SYSTEM_USER
// does. Otherwise CREATE USER would suffice to take root over. SUPER through a role counts.
func (c *change) checkTarget(name Name) error {
	if c.original.getAccount(name) == nil {
		return nil // The statement has given the name to an account that passed this check.
	}
	return c.callerGrants.Check("", "", c.original.collectGrants(name, name).getEffective(object{})&PrivilegeSuper)
}

func (c *change) tolerateError(err *sqlerror.Error, isTolerated bool) error {
	if !isTolerated {
		return err
	}
	c.caller.AddNote(err)
	return nil
}

func newOperationError(operation string, name Name, reason string) *sqlerror.Error {
	return sqlerror.New(sqlerror.AccountOperationFailed, "Operation %s failed for %s: %s", operation, name, reason)
}

const (
	reasonExists  = "the account exists"
	reasonMissing = "no such account"
)

func (c *change) createAccounts(statement *syntax.CreateAccounts) error {
	operation, alternative := "CREATE USER", Privilege(0)
	if statement.IsRole {
		operation, alternative = "CREATE ROLE", privilegeCreateRole
	}
	err := c.requireAccountPrivilege(alternative)
	for _, definition := range statement.Accounts {
		if err != nil {
			break
		}
		name := c.caller.resolveName(definition.Name)
		account := &protocol.Account{User: name.User, Host: name.Host, Id: rand.Uint64(), Locked: statement.IsLocked}
		setLimits(account, statement.Limits)
		if err = setPassword(account, definition); err == nil && !c.addAccount(account) {
			err = c.tolerateError(newOperationError(operation, name, reasonExists), statement.IfNotExists)
		}
	}
	return err
}

func (c *change) alterAccounts(statement *syntax.AlterAccounts) error {
	for _, definition := range statement.Accounts {
		if err := c.alterAccount(statement, definition); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) alterAccount(statement *syntax.AlterAccounts, definition syntax.AccountDefinition) error {
	name := c.caller.resolveName(definition.Name)
	// Every account may change its own password.
	if name != c.caller.Name || statement.IsLocked != nil || definition.Password == nil || statement.Limits != (syntax.AccountLimits{}) {
		if err := c.requireAccountPrivilege(0); err != nil {
			return err
		}
	}
	account := c.getAccount(name)
	switch {
	case account == nil && statement.IsSetPassword:
		return sqlerror.New(sqlerror.NoMatchingAccount, "Can't find any matching row in the user table for %s", name)
	case account == nil:
		return c.tolerateError(newOperationError("ALTER USER", name, reasonMissing), statement.IfExists)
	case statement.IsLocked != nil:
		account.Locked = *statement.IsLocked
		account.IsDormant = account.IsDormant && account.Locked
	}
	setLimits(account, statement.Limits)
	return cmp.Or(c.checkTarget(name), setPassword(account, definition))
}

func (c *change) dropAccounts(statement *syntax.DropAccounts) error {
	for _, listed := range statement.Names {
		if err := c.dropAccount(statement, c.caller.resolveName(listed)); err != nil {
			return err
		}
	}
	c.removeDanglingRoles()
	return nil
}

func (c *change) dropAccount(statement *syntax.DropAccounts, name Name) error {
	account := c.getAccount(name)
	operation, alternative := "DROP USER", Privilege(0)
	if statement.IsRole && (account == nil || account.Locked) {
		operation, alternative = "DROP ROLE", privilegeDropRole
	}
	if err := c.requireAccountPrivilege(alternative); err != nil {
		return err
	}
	if account == nil {
		return c.tolerateError(newOperationError(operation, name, reasonMissing), statement.IfExists)
	}
	c.removeAccount(name)
	return c.checkTarget(name)
}

func (c *change) renameAccounts(statement *syntax.RenameAccounts) error {
	err := c.requireAccountPrivilege(0)
	for index := 0; err == nil && index < len(statement.From); index++ {
		err = c.renameAccount(c.caller.resolveName(statement.From[index]), c.caller.resolveName(statement.To[index]))
	}
	return err
}

func (c *change) renameAccount(from, to Name) error {
	account := c.getAccount(from)
	switch {
	case account == nil:
		return newOperationError("RENAME USER", from, reasonMissing)
	case slices.ContainsFunc(c.sorted, func(member *protocol.Account) bool { return findRole(member, from) >= 0 }):
		return sqlerror.New(sqlerror.CannotRenameRole, "Renaming of the granted role %s is forbidden", from)
	case c.getAccount(to) != nil:
		return newOperationError("RENAME USER", to, reasonExists)
	}
	c.removeAccount(from)
	account.User, account.Host = to.User, to.Host
	account.IsDormant = account.IsDormant && parseSubnet(to.Host).IsValid()
	c.addAccount(account)
	return c.checkTarget(from)
}
