// Package accounts holds users and grants.
//
// go-mysql-server defines their encoding and runs the statements that change
// them. The encoded form is one value in the catalog, which a router replaces by
// compare-and-swap. An Accounts is one immutable version of it.
package accounts

import (
	"cmp"
	"encoding/hex"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// Privilege is a set of privileges.
type Privilege uint16

// The privileges that hotsplit checks, in the order of libraryPrivileges.
const (
	PrivilegeSelect Privilege = 1 << iota
	PrivilegeInsert
	PrivilegeUpdate
	PrivilegeDelete
	PrivilegeCreate
	PrivilegeDrop
	PrivilegeAlter
	PrivilegeIndex
	PrivilegeProcess
	PrivilegeSuper
	privilegeCreateUser
)

var libraryPrivileges = []sql.PrivilegeType{
	sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_Delete,
	sql.PrivilegeType_Create, sql.PrivilegeType_Drop, sql.PrivilegeType_Alter, sql.PrivilegeType_Index,
	sql.PrivilegeType_Process, sql.PrivilegeType_Super, sql.PrivilegeType_CreateUser,
}

// tablePrivileges are those that can be granted on a table.
var tablePrivileges = libraryPrivileges[:slices.Index(libraryPrivileges, sql.PrivilegeType_Process)]

const localHost = "localhost"

// Name identifies an account. Host may be a pattern.
type Name struct {
	User, Host string
}

func (n Name) String() string { return "'" + n.User + "'@'" + n.Host + "'" }

// Accounts is safe for concurrent use.
type Accounts struct {
	database *mysql_db.MySQLDb
}

// EncodeRoot returns accounts that hold only root. Unless allowsRemote is set,
// root can connect only from a loopback address.
func EncodeRoot(password string, allowsRemote bool) ([]byte, error) {
	database, persisted := mysql_db.CreateEmptyMySQLDb(), &persister{}
	database.SetPersister(persisted)
	editor := database.Editor()
	defer editor.Close()
	database.AddSuperUser(editor, "root", map[bool]string{false: localHost, true: "%"}[allowsRemote], password)
	err := database.Persist(sql.NewEmptyContext(), editor)
	return persisted.encoded, err
}

// KeepRootPassword returns restored, with the root accounts of current if restored
// has a root without a password. A restore must not unprotect a cluster.
func KeepRootPassword(restored, current []byte) ([]byte, error) {
	result, restoredErr := Decode(restored)
	existing, currentErr := Decode(current)
	if err := errors.Join(restoredErr, currentErr); err != nil {
		return nil, err
	}
	persisted := &persister{}
	result.database.SetPersister(persisted)
	editor, reader := result.database.Editor(), existing.database.Reader()
	defer editor.Close()
	defer reader.Close()
	replaced, kept := slices.Clone(editor.GetUsersByUsername("root")), reader.GetUsersByUsername("root")
	if len(kept) == 0 || !slices.ContainsFunc(replaced, func(account *mysql_db.User) bool { return account.AuthString == "" }) {
		return restored, nil
	}
	for _, account := range replaced {
		editor.RemoveUser(mysql_db.UserPrimaryKey{User: account.User, Host: account.Host})
	}
	for _, account := range kept {
		editor.PutUser(account)
	}
	err := result.database.Persist(sql.NewEmptyContext(), editor)
	return persisted.encoded, err
}

// Decode parses encoded accounts.
func Decode(encoded []byte) (*Accounts, error) {
	database := mysql_db.CreateEmptyMySQLDb()
	return &Accounts{database}, database.LoadData(sql.NewEmptyContext(), encoded)
}

// FindLogin returns the most specific account of user that matches the client's
// address, and its SHA1(SHA1(password)), which is empty without a password.
func (a *Accounts) FindLogin(user, address string) (name Name, passwordHash []byte, found bool) {
	reader := a.database.Reader()
	defer reader.Close()
	candidates := slices.DeleteFunc(slices.Clone(reader.GetUsersByUsername(user)), func(account *mysql_db.User) bool {
		return !matchHost(account.Host, address)
	})
	if len(candidates) == 0 {
		return Name{}, nil, false
	}
	best := slices.MaxFunc(candidates, func(left, right *mysql_db.User) int {
		return cmp.Or(cmp.Compare(getSpecificity(left.Host), getSpecificity(right.Host)), cmp.Compare(right.Host, left.Host))
	})
	passwordHash, err := hex.DecodeString(strings.TrimPrefix(best.AuthString, "*"))
	return Name{best.User, best.Host}, passwordHash, err == nil && !best.Locked && !best.IsRole
}

// getSpecificity is higher the later the first wildcard comes.
func getSpecificity(pattern string) uint {
	return uint(strings.IndexAny(pattern, "%_"))
}

func matchHost(pattern, address string) bool {
	if parsed, err := netip.ParseAddr(address); err == nil && parsed.IsLoopback() && strings.EqualFold(pattern, localHost) {
		return true
	}
	wildcards := strings.NewReplacer("%", ".*", "_", ".")
	isMatch, err := regexp.MatchString("(?i)^"+wildcards.Replace(regexp.QuoteMeta(pattern))+"$", address)
	return err == nil && isMatch
}

// Grants holds the privileges of one account, including those of its roles.
type Grants struct {
	name       Name
	privileges mysql_db.PrivilegeSet
}

// GetGrants returns empty grants for an account that does not exist.
func (a *Accounts) GetGrants(name Name) *Grants {
	reader := a.database.Reader()
	defer reader.Close()
	grants := &Grants{name, mysql_db.NewPrivilegeSet()}
	keys := []mysql_db.UserPrimaryKey{{User: name.User, Host: name.Host}}
	for _, edge := range reader.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: name.User, ToHost: name.Host}) {
		keys = append(keys, mysql_db.UserPrimaryKey{User: edge.FromUser, Host: edge.FromHost})
	}
	for _, key := range keys {
		if account, found := reader.GetUser(key); found {
			grants.privileges.UnionWith(account.PrivilegeSet)
		}
	}
	return grants
}

// Check requires privilege on a table, on a whole database if table is empty, or
// on everything if database is empty too.
func (g *Grants) Check(database, table string, privilege Privilege) error {
	onDatabase := g.privileges.Database(database)
	for bit, required := range libraryPrivileges {
		switch {
		case privilege&(1<<bit) == 0 || g.privileges.Has(required):
		case database == "":
			return sqlerror.New(sqlerror.PrivilegeRequired, "Access denied; you need the %s privilege for this operation", required)
		case onDatabase.Has(required):
		case table == "":
			return g.NewDatabaseError(database)
		case !onDatabase.Table(table).Has(required):
			return g.NewTableError(required.String(), database, table)
		}
	}
	return nil
}

// CanSee reports whether the account has any privilege on a table, or within a
// database if table is empty.
func (g *Grants) CanSee(database, table string) bool {
	onDatabase := g.privileges.Database(database)
	hasGlobal := slices.ContainsFunc(tablePrivileges, func(privilege sql.PrivilegeType) bool { return g.privileges.Has(privilege) })
	if table == "" {
		return hasGlobal || onDatabase.HasPrivileges()
	}
	return hasGlobal || onDatabase.Count() > 0 || onDatabase.Table(table).HasPrivileges()
}

// NewDatabaseError returns error 1044.
func (g *Grants) NewDatabaseError(database string) error {
	return sqlerror.New(sqlerror.DatabaseAccessDenied, "Access denied for user %s to database '%s'", g.name, database)
}

// NewTableError returns error 1142.
func (g *Grants) NewTableError(command, database, table string) error {
	return sqlerror.New(sqlerror.TableAccessDenied, "%s command denied to user %s for table '%s.%s'", command, g.name, database, table)
}
