package accounts

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// decodeFirstFormat reads the encoding of go-mysql-server, which clusters at version 1 and
// their backups hold. A sql.PrivilegeType is the index of a bit of Privilege.
func decodeFirstFormat(encoded []byte) ([]*protocol.Account, error) {
	database := mysql_db.CreateEmptyMySQLDb()
	if err := database.LoadData(sql.NewEmptyContext(), encoded); err != nil {
		return nil, err
	}
	reader := database.Reader()
	defer reader.Close()
	var decoded Accounts
	reader.VisitUsers(func(user *mysql_db.User) { decoded.addAccount(convertFromLibrary(user)) })
	reader.VisitRoleEdges(func(edge *mysql_db.RoleEdge) {
		if member := decoded.getAccount(Name{edge.ToUser, edge.ToHost}); member != nil {
			addRole(member, Name{edge.FromUser, strings.ToLower(edge.FromHost)}, false)
		}
	})
	// Of hosts that differ only in case, Decode keeps the first, which is the one that logins used.
	for _, account := range decoded.sorted {
		account.Host = strings.ToLower(account.Host)
	}
	return decoded.sorted, nil
}

func convertFromLibrary(user *mysql_db.User) *protocol.Account {
	hash, err := parsePasswordHash(user.AuthString)
	account := &protocol.Account{User: user.User, Host: user.Host, PasswordHash: hash}
	account.Locked = user.Locked || err != nil
	// One object can appear in several spellings, and all of them were in effect.
	addPrivileges := func(target object, types []sql.PrivilegeType) {
		for _, bit := range types {
			setPrivileges(account, target, getPrivileges(account, target)|1<<uint(bit))
		}
	}
	addPrivileges(object{}, user.PrivilegeSet.ToSlice())
	for _, database := range user.PrivilegeSet.GetDatabases() {
		if name := database.Name(); name == "" || name != wildcardUnescaper.Replace(name) {
			continue // It matched no database, and must not begin to.
		}
		addPrivileges(newObject(database.Name(), ""), database.ToSlice())
		for _, table := range database.GetTables() {
			if table.Name() != "" {
				addPrivileges(newObject(database.Name(), table.Name()), table.ToSlice())
			}
		}
	}
	return account
}

// encodeFirstFormat lets the old routers of a rolling upgrade enforce a change too.
func (a *Accounts) encodeFirstFormat() ([]byte, error) {
	database, persisted := mysql_db.CreateEmptyMySQLDb(), &persister{}
	database.SetPersister(persisted)
	editor := database.Editor()
	defer editor.Close()
	for _, account := range a.sorted {
		editor.PutUser(convertToLibrary(account))
		for _, role := range account.Roles {
			if role.AdminOption {
				return nil, syntax.NewUnsupportedError("WITH ADMIN OPTION until every node is upgraded")
			}
			editor.PutRoleEdge(&mysql_db.RoleEdge{
				FromUser: role.User, FromHost: role.Host, ToUser: account.User, ToHost: account.Host,
			})
		}
	}
	err := database.Persist(sql.NewEmptyContext(), editor)
	return persisted.encoded, err
}

func convertToLibrary(account *protocol.Account) *mysql_db.User {
	privileges := mysql_db.NewPrivilegeSet()
	for _, grant := range account.Grants {
		for _, bit := range Privilege(grant.Privileges).listBits() {
			switch privilege := sql.PrivilegeType(bit); {
			case grant.Database == "":
				privileges.AddGlobalStatic(privilege)
			case grant.Table == "":
				privileges.AddDatabase(grant.Database, privilege)
			default:
				privileges.AddTable(grant.Database, grant.Table, privilege)
			}
		}
	}
	return &mysql_db.User{
		User: account.User, Host: account.Host, Locked: account.Locked, PrivilegeSet: privileges,
		Plugin: nativePasswordPlugin, AuthString: formatPasswordHash(account.PasswordHash),
	}
}

type persister struct {
	encoded []byte
}

func (p *persister) Persist(_ *sql.Context, encoded []byte) error {
	p.encoded = slices.Clone(encoded)
	return nil
}
