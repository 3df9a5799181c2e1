package accounts

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Privilege is a set of privileges. Its bits are stored, and are those of MySQL.
type Privilege uint32

// MySQL's static privileges. Those of features that hotsplit lacks are only recorded.
const (
	PrivilegeSelect Privilege = 1 << iota
	PrivilegeInsert
	PrivilegeUpdate
	PrivilegeDelete
	PrivilegeCreate
	PrivilegeDrop
	PrivilegeReload
	_ // SHUTDOWN
	PrivilegeProcess
	_ // FILE
	privilegeGrantOption
	PrivilegeReferences
	PrivilegeIndex
	PrivilegeAlter
	_ // SHOW DATABASES
	PrivilegeSuper
	PrivilegeCreateTemporaryTables
	PrivilegeLockTables
	privilegeExecute
	PrivilegeReplicationSlave
	PrivilegeReplicationClient
	PrivilegeCreateView
	PrivilegeShowView
	privilegeCreateRoutine
	privilegeAlterRoutine
	privilegeCreateUser
	privilegeEvent
	privilegeTrigger
	_ // CREATE TABLESPACE
	privilegeCreateRole
	privilegeDropRole
)

// What ALL means at each level.
const (
	tablePrivileges = PrivilegeSelect | PrivilegeInsert | PrivilegeUpdate | PrivilegeDelete | PrivilegeCreate |
		PrivilegeDrop | PrivilegeReferences | PrivilegeIndex | PrivilegeAlter | PrivilegeCreateView |
		PrivilegeShowView | privilegeTrigger
	databasePrivileges = tablePrivileges | PrivilegeCreateTemporaryTables | PrivilegeLockTables | privilegeExecute |
		privilegeCreateRoutine | privilegeAlterRoutine | privilegeEvent
	globalPrivileges = (privilegeDropRole<<1 - 1) &^ privilegeGrantOption
)

// privilegeNames holds, by bit, the name in GRANT and the column of mysql.user without "_priv".
var privilegeNames = [...]struct{ keyword, column string }{
	{"SELECT", "Select"}, {"INSERT", "Insert"}, {"UPDATE", "Update"}, {"DELETE", "Delete"}, {"CREATE", "Create"},
	{"DROP", "Drop"}, {"RELOAD", "Reload"}, {"SHUTDOWN", "Shutdown"}, {"PROCESS", "Process"}, {"FILE", "File"},
	{"GRANT OPTION", "Grant"}, {"REFERENCES", "References"}, {"INDEX", "Index"}, {"ALTER", "Alter"},
	{"SHOW DATABASES", "Show_db"}, {"SUPER", "Super"}, {"CREATE TEMPORARY TABLES", "Create_tmp_table"},
	{"LOCK TABLES", "Lock_tables"}, {"EXECUTE", "Execute"}, {"REPLICATION SLAVE", "Repl_slave"},
	{"REPLICATION CLIENT", "Repl_client"}, {"CREATE VIEW", "Create_view"}, {"SHOW VIEW", "Show_view"},
	{"CREATE ROUTINE", "Create_routine"}, {"ALTER ROUTINE", "Alter_routine"}, {"CREATE USER", "Create_user"},
	{"EVENT", "Event"}, {"TRIGGER", "Trigger"}, {"CREATE TABLESPACE", "Create_tablespace"},
	{"CREATE ROLE", "Create_role"}, {"DROP ROLE", "Drop_role"},
}

// listBits returns the indexes into privilegeNames of the members of p.
func (p Privilege) listBits() (bits []int) {
	for bit := range privilegeNames {
		if p&(1<<bit) != 0 {
			bits = append(bits, bit)
		}
	}
	return bits
}

// String lists the privileges as GRANT does.
func (p Privilege) String() string {
	var keywords []string
	for _, bit := range p.listBits() {
		keywords = append(keywords, privilegeNames[bit].keyword)
	}
	return cmp.Or(strings.Join(keywords, ", "), "USAGE")
}

// object is a table, a database if table is empty, or everything. Its names are in lower case.
type object struct {
	database, table string
}

func newObject(database, table string) object {
	return object{strings.ToLower(database), strings.ToLower(table)}
}

func getObject(grant *protocol.PrivilegeGrant) object { return object{grant.Database, grant.Table} }

func (o object) String() string {
	switch {
	case o.database == "":
		return "*.*"
	case o.table == "":
		return ast.QuoteName(o.database) + ".*"
	}
	return ast.QuoteName(o.database) + "." + ast.QuoteName(o.table)
}

func (o object) getAllPrivileges() Privilege {
	switch {
	case o.database == "":
		return globalPrivileges
	case o.table == "":
		return databasePrivileges
	}
	return tablePrivileges
}

// parsePrivileges returns the privileges that keywords name on o.
func (o object) parsePrivileges(keywords []string) (privileges Privilege, err error) {
	all := o.getAllPrivileges()
	known := map[string]Privilege{"ALL": all, "ALL PRIVILEGES": all, "USAGE": 0}
	for bit, names := range privilegeNames {
		known[names.keyword] = 1 << bit
	}
	for _, keyword := range keywords {
		privilege, found := known[keyword]
		if keyword == "FLUSH_TABLES" {
			return 0, syntax.NewUnsupportedError("the privilege FLUSH_TABLES; use RELOAD, which permits nothing but FLUSH")
		} else if !found {
			return 0, syntax.NewUnsupportedError("the privilege %.64s", keyword)
		}
		privileges |= privilege
	}
	if invalid := privileges &^ all &^ privilegeGrantOption; invalid != 0 {
		code := sqlerror.IllegalGrant
		if o.table == "" {
			code = sqlerror.WrongUsage
		}
		return 0, sqlerror.New(code, "%s cannot be granted or revoked on %s", invalid, o)
	}
	return privileges, nil
}
