// Package accounts holds users, roles, grants, limits and the values of SET GLOBAL.
//
// Their encoded form is one value in the catalog, which a router replaces by
// compare-and-swap. An Accounts is one immutable version of it.
//
// A statement names an account by its exact user and host. Only a login matches
// hosts as patterns. See journal/accounts.md.
package accounts

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

const (
	rootUser  = "root"
	localHost = "localhost"
)

// Name identifies an account. Host is in lower case and may be a pattern.
type Name struct {
	User, Host string
}

func (n Name) String() string { return "'" + n.User + "'@'" + n.Host + "'" }

func (n Name) quote() string { return ast.QuoteName(n.User) + "@" + ast.QuoteName(n.Host) }

func compareNames(left, right Name) int {
	return cmp.Or(cmp.Compare(left.User, right.User), cmp.Compare(left.Host, right.Host))
}

func getName(account *protocol.Account) Name { return Name{account.User, account.Host} }

func getRoleName(role *protocol.RoleGrant) Name { return Name{role.User, role.Host} }

// Identity is the account that a session logged in to. It never refers to an
// account that was created later under the same name.
type Identity struct {
	Name
	ID uint64
}

// Accounts is safe for concurrent use. The zero value has no accounts.
type Accounts struct {
	// Invariant: sorted by name without duplicates, and every granted role is in it.
	sorted []*protocol.Account
	// globalVariables is sorted by name.
	globalVariables []*protocol.GlobalVariable
}

// NewRoot returns accounts that hold only root. Unless allowsRemote is set,
// root can connect only from a loopback address.
func NewRoot(password string, allowsRemote bool) *Accounts {
	root := &protocol.Account{User: rootUser, Host: localHost, PasswordHash: hashPassword(password)}
	if allowsRemote {
		root.Host = "%"
	}
	setPrivileges(root, object{}, globalPrivileges|privilegeGrantOption)
	return &Accounts{sorted: []*protocol.Account{root}}
}

func (a *Accounts) search(name Name) (index int, found bool) {
	return slices.BinarySearchFunc(a.sorted, name, func(account *protocol.Account, name Name) int {
		return compareNames(getName(account), name)
	})
}

// getAccount returns nil if there is no such account.
func (a *Accounts) getAccount(name Name) *protocol.Account {
	if index, found := a.search(name); found {
		return a.sorted[index]
	}
	return nil
}

// addAccount does nothing and returns false if the name is taken.
func (a *Accounts) addAccount(account *protocol.Account) bool {
	index, found := a.search(getName(account))
	if !found {
		a.sorted = slices.Insert(a.sorted, index, account)
	}
	return !found
}

func (a *Accounts) removeAccount(name Name) {
	if index, found := a.search(name); found {
		a.sorted = slices.Delete(a.sorted, index, index+1)
	}
}

// removeDanglingRoles keeps a later account from inheriting the members of a dropped role.
func (a *Accounts) removeDanglingRoles() {
	for _, account := range a.sorted {
		account.Roles = slices.DeleteFunc(account.Roles, func(role *protocol.RoleGrant) bool {
			return a.getAccount(getRoleName(role)) == nil
		})
	}
}

func (a *Accounts) listAccountsOfUser(user string) []*protocol.Account {
	start, _ := a.search(Name{User: user})
	end, _ := a.search(Name{User: user + "\x00"})
	return a.sorted[start:end]
}

// FindUnprotectedRoot returns a root account that can log in without a password.
func (a *Accounts) FindUnprotectedRoot() (name Name, found bool) {
	for _, account := range a.listAccountsOfUser(rootUser) {
		if IsUnprotectedRoot(account.User, account.PasswordHash) && !account.Locked {
			return getName(account), true
		}
	}
	return Name{}, false
}

// IsUnprotectedRoot reports whether a login is that of a root without a password.
func IsUnprotectedRoot(user string, passwordHash []byte) bool {
	return user == rootUser && len(passwordHash) == 0
}
