package sqlengine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// findSchemaChange returns nil unless statement is a supported schema or partition change.
func (x *execution) findSchemaChange(statement any) func() error {
	switch node := statement.(type) {
	case syntax.AccountStatement:
		return func() error { return x.changeAccounts(node) }
	case *syntax.CreateTable:
		return func() error { return x.createTable(node) }
	case *syntax.CreateView:
		return func() error { return x.createView(node) }
	case *syntax.DropViews:
		return func() error { return x.dropViews(node) }
	case *syntax.CreateTableGroup:
		return func() error { return x.createTableGroup(node) }
	case *syntax.DropTableGroup:
		return func() error { return x.dropTableGroup(node) }
	case *syntax.AlterPartitions:
		return func() error { return x.alterPartitions(node) }
	case *syntax.AlterTable:
		return func() error { return x.alterTable(node) }
	case *syntax.CreateDatabase:
		return func() error { return x.createDatabase(node) }
	case *syntax.DropDatabase:
		return func() error { return x.dropDatabase(node) }
	case *syntax.DropTables:
		return func() error { return x.dropTables(node) }
	case *syntax.TruncateTable:
		return func() error { return x.truncateTable(node.Table) }
	case *syntax.RenameTable:
		return func() error { return x.renameTable(node.From, node.To) }
	}
	return nil
}

// runSchemaChange commits the open transaction and runs change on the current
// catalog. The refresh fails early if there is no controller, so that the error
// is "not applied" and not "outcome unknown".
func (x *execution) runSchemaChange(change func() error) error {
	if err := x.commitImplicitly(); err != nil {
		return err
	}
	if x.getCharacteristics().isReadOnly {
		return errReadOnly
	}
	if err := x.confirmAccess(); err != nil {
		return err
	}
	return convertChangeError(change())
}

// changeSchema sends one operation. If isConditional, a refusal with
// toleratedCode is only a note, as for IF EXISTS.
func (x *execution) changeSchema(request *protocol.ChangeSchemaRequest, isConditional bool, toleratedCode sqlerror.Code) error {
	request.SkipsForeignKeyChecks = x.settings.skipsForeignKeys
	err := x.engine.watcher.ChangeSchema(x.ctx, request)
	x.snapshot = x.engine.watcher.Get()
	return x.tolerateError(err, isConditional && sqlerror.HasCode(err, toleratedCode))
}

func (x *execution) tolerateError(err error, isTolerated bool) error {
	if !isTolerated {
		return err
	}
	x.diagnostics.add("Note", 1, sqlerror.From(err))
	return nil
}

func (x *execution) checkDatabaseChange(name string, privilege Privilege) error {
	if err := catalog.ValidateName(name, sqlerror.WrongDatabaseName); err != nil {
		return err
	}
	if isSystemDatabase(name) {
		return x.getGrants().NewDatabaseError(name)
	}
	return x.getGrants().Check(name, "", privilege)
}

func (x *execution) createDatabase(node *syntax.CreateDatabase) error {
	// A dump of all databases creates the first, and a replica has the second.
	if node.IfNotExists && strings.EqualFold(node.Name, accounts.DatabaseName) || strings.EqualFold(node.Name, "sys") && !x.isLoadingDump() {
		return x.tolerateError(sqlerror.New(sqlerror.DatabaseExists, "Can't create database '%s'; database exists", node.Name), node.IfNotExists)
	}
	if err := cmp.Or(x.checkDatabaseChange(node.Name, accounts.PrivilegeCreate), x.tolerateNameInDump(ddl.CheckPortableName(node.Name))); err != nil {
		return err
	}
	collation, err := ddl.ResolveCollation(node.Options.CharacterSet, node.Options.Collation, "")
	if err != nil {
		return err
	}
	x.result.AffectedRows = 1
	operation := &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: node.Name, Collation: collation}}
	return x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, node.IfNotExists, sqlerror.DatabaseExists)
}

func (x *execution) dropDatabase(node *syntax.DropDatabase) error {
	if err := x.checkDatabaseChange(node.Name, accounts.PrivilegeDrop); err != nil {
		return err
	}
	viewCount := len(x.snapshot.GetDatabase(node.Name).GetViews())
	x.result.AffectedRows = uint64(len(x.snapshot.ListTables(node.Name)) + viewCount)
	operation := &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: node.Name}
	err := x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, node.IfExists, sqlerror.DropUnknownDatabase)
	if err == nil && strings.EqualFold(node.Name, x.database) {
		x.setDatabase("")
	}
	if err == nil && viewCount > 0 {
		return x.fenceDroppedViews()
	}
	return err
}

// createTableGroup needs the global CREATE privilege, because groups span databases.
func (x *execution) createTableGroup(node *syntax.CreateTableGroup) error {
	if err := x.getGrants().Check("", "", accounts.PrivilegeCreate); err != nil {
		return err
	}
	if strings.Contains(node.Name, "*/") {
		return sqlerror.New(sqlerror.WrongTableName, "Incorrect table group name %q: a dump could not quote \"*/\"", node.Name)
	}
	group := &protocol.TableGroup{Name: node.Name}
	if node.LastHashBits != 0 {
		group.Layout = &protocol.KeyLayout{LastHashBits: node.LastHashBits}
	}
	operation := &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: group}
	return x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, node.IfNotExists, sqlerror.TableExists)
}

func (x *execution) dropTableGroup(node *syntax.DropTableGroup) error {
	if err := x.getGrants().Check("", "", accounts.PrivilegeDrop); err != nil {
		return err
	}
	if x.snapshot.GetGroup(node.Name) == nil {
		return x.tolerateError(newUnknownGroupError(node.Name), node.IfExists)
	}
	operation := &protocol.ChangeSchemaRequest_DropTableGroup{DropTableGroup: node.Name}
	return x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, node.IfExists, sqlerror.DoesNotExist)
}

func newUnknownGroupError(name string) error {
	return sqlerror.New(sqlerror.DoesNotExist, "TABLEGROUP %.100s does not exist", name)
}

func (x *execution) createTable(node *syntax.CreateTable) error {
	if x.isSessionTable(node.Table) {
		return syntax.NewUnsupportedError("creating the table '%s' while a temporary table has its name", node.Table.Name)
	}
	if err := x.checkTableAccess(node.Table, accounts.PrivilegeCreate); err != nil {
		return err
	}
	if database, name := x.qualifyName(node.Table); x.snapshot.GetTable(database, name) != nil {
		if !node.Like.IsEmpty() {
			if _, err := x.ResolveTable(node.Like, PrivilegeSelect); err != nil {
				return err
			}
		}
		if err := x.waitForFreeName(database, name); err != nil {
			return x.tolerateError(err, node.IfNotExists && sqlerror.HasCode(err, sqlerror.TableExists))
		}
	}
	if node.Insert != nil {
		return x.createTableFromQuery(node)
	}
	request, err := x.defineTable(node)
	if err != nil {
		return err
	}
	return x.sendCreateTable(node, request)
}

func (x *execution) sendCreateTable(node *syntax.CreateTable, request *protocol.CreateTable) (err error) {
	if node.CreatesGroup && x.snapshot.GetGroup(node.GroupName) == nil {
		err = x.createTableGroup(&syntax.CreateTableGroup{Name: node.GroupName, IfNotExists: true})
	}
	if err != nil {
		return err
	}
	if !x.mayJoinGroup(request.GroupName) {
		if node.Like.IsEmpty() {
			return sqlerror.New(sqlerror.PrivilegeRequired,
				"Access denied; joining TABLEGROUP %.100s needs CREATE or ALTER on each of its tables", request.GroupName)
		}
		request.GroupName = ""
	}
	operation := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: request}
	return x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, node.IfNotExists, sqlerror.TableExists)
}

// waitForFreeName returns error 1050 for the name of a table, unless a change in progress frees it.
func (x *execution) waitForFreeName(database, name string) error {
	operation := &protocol.ChangeSchemaRequest_CheckFreeName{CheckFreeName: &protocol.RenameTable{Database: database, Name: name}}
	return x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, false, 0)
}

// mayJoinGroup protects a group's tables: a member shows their load, and must permit their splits.
func (x *execution) mayJoinGroup(name string) bool {
	group := x.snapshot.GetGroup(name)
	if group == nil {
		return true
	}
	for _, member := range x.snapshot.ListGroupTables(group.Id) {
		database, table := member.Table.Database, member.Table.Name
		if x.CheckTablePrivilege(database, table, accounts.PrivilegeCreate) != nil &&
			x.CheckTablePrivilege(database, table, accounts.PrivilegeAlter) != nil {
			return false
		}
	}
	return true
}

func (x *execution) defineTable(node *syntax.CreateTable) (*protocol.CreateTable, error) {
	databaseName, name := x.qualifyName(node.Table)
	database, err := x.resolveDatabase(x.snapshot, databaseName)
	if err != nil {
		return nil, err
	}
	if node.Like.IsEmpty() {
		request, err := x.translateTable(node, database)
		if err != nil {
			return nil, err
		}
		return request, cmp.Or(x.checkPortability(nil, request.Table), x.checkForeignKeyNames(nil, request.Table))
	}
	if node.GroupName != "" || len(node.PartitionColumns) > 0 || node.LastHashBits != 0 {
		return nil, syntax.NewUnsupportedError("partition clauses in CREATE TABLE ... LIKE")
	}
	original, err := x.ResolveTable(node.Like, PrivilegeSelect)
	if err != nil {
		return nil, err
	}
	request := ddl.CopyTable(original.Table, x.snapshot.GetGroupByID(original.Table.GroupId), database.Name, name)
	return request, cmp.Or(ddl.CheckPortableName(name), x.refuseNameInFeed(ddl.CheckPortableNames(nil, request.Table)))
}

// checkPortability refuses what final adds to current and MySQL refuses, unless a dump is being loaded. Earlier releases dumped such definitions.
func (x *execution) checkPortability(current, final *protocol.Table) error {
	if x.isLoadingDump() {
		return x.refuseNameInFeed(ddl.CheckPortableNames(current, final))
	}
	return ddl.CheckPortability(current, final)
}

// checkForeignKeyNames is checkPortability for the names that must be unique in the database of final.
func (x *execution) checkForeignKeyNames(current, final *protocol.Table) error {
	if len(final.ForeignKeys) == 0 {
		return nil
	}
	return x.tolerateNameInDump(ddl.CheckForeignKeyNames(current, final, x.snapshot.ListTables(final.Database)))
}

// tolerateNameInDump is checkPortability for the result of ddl.CheckPortableName.
func (x *execution) tolerateNameInDump(nameErr error) error {
	if x.isLoadingDump() {
		return x.refuseNameInFeed(nameErr)
	}
	return nameErr
}

// refuseNameInFeed returns nameErr, MySQL's refusal of a name, if the feed is on. A replica would stop at that name.
func (x *execution) refuseNameInFeed(nameErr error) error {
	if nameErr == nil {
		return nil
	} else if known, isCurrent := x.engine.tryRefresh(x.ctx); isCurrent && known.Catalog.FeedEpoch == 0 {
		return nil
	}
	refusal := sqlerror.From(nameErr)
	return sqlerror.New(refusal.Code, "%s; a MySQL replica would stop at it, so use another name, or run the statement while the archive is off", refusal.Message)
}

// dropTables drops all tables of node or none. It resolves the names again if one has passed to another table.
func (x *execution) dropTables(node *syntax.DropTables) error {
	permanent := &syntax.DropTables{Tables: slices.DeleteFunc(slices.Clone(node.Tables), x.isSessionTable), IfExists: node.IfExists}
	err := x.dropPermanentTables(permanent)
	if err == nil {
		x.freeTemporaryNames(node.Tables)
	}
	return err
}

func (x *execution) dropPermanentTables(node *syntax.DropTables) error {
	for {
		var names []ast.TableName
		drop := &protocol.DropTables{}
		for _, name := range node.Tables {
			schema, err := x.ResolveTable(name, accounts.PrivilegeDrop)
			if err == nil && !slices.ContainsFunc(drop.Tables, func(other *protocol.RenameTable) bool { return other.TableId == schema.Table.Id }) {
				names, drop.Tables = append(names, name), append(drop.Tables, newExpectedName(schema.Table))
			}
			if err := x.tolerateMissingTable(name, err, node.IfExists); err != nil {
				return err
			}
		}
		switch len(names) {
		case 0:
			return nil
		case 1:
			return x.tolerateMissingTable(names[0], x.dropTable(names[0]), node.IfExists)
		}
		plannedVersion := x.snapshot.GetVersion()
		err := x.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTables{DropTables: drop}}, false, 0)
		if !sqlerror.HasCode(err, sqlerror.UnknownTable) {
			return err
		} else if x.snapshot.GetVersion() == plannedVersion { // The refresh failed.
			return sqlerror.New(sqlerror.Retryable, "a table was changed during DROP TABLE; not applied, retry")
		}
		x.diagnostics.clear()
	}
}

func (x *execution) tolerateMissingTable(name ast.TableName, err error, isConditional bool) error {
	if !sqlerror.HasCode(err, sqlerror.UnknownTable) {
		return err
	}
	database, table := x.qualifyName(name)
	return x.tolerateError(sqlerror.New(sqlerror.DropUnknownTable, "Unknown table '%.100s.%.100s'", database, table), isConditional)
}

func (x *execution) dropTable(name ast.TableName) error {
	return x.changeNamedTable(name, accounts.PrivilegeDrop, func(tableID uint32) *protocol.ChangeSchemaRequest {
		return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: tableID}}
	})
}

func (x *execution) truncateTable(name ast.TableName) error {
	return x.changeNamedTable(name, accounts.PrivilegeDrop, func(tableID uint32) *protocol.ChangeSchemaRequest {
		return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_TruncateTableId{TruncateTableId: tableID}}
	})
}

const renamePrivileges = accounts.PrivilegeAlter | accounts.PrivilegeDrop

func (x *execution) checkRenamePrivileges(from, to ast.TableName) error {
	if err := x.checkRenamedNames(from, to); err != nil {
		return err
	}
	if _, err := x.ResolveTable(from, renamePrivileges); err != nil {
		return err
	}
	return x.checkTableAccess(to, accounts.PrivilegeCreate|PrivilegeInsert)
}

// checkRenamedNames precedes the privilege checks of a rename, which a session table would pass.
func (x *execution) checkRenamedNames(from, to ast.TableName) error {
	if _, name := x.qualifyName(to); x.isSessionTable(from) || catalog.FindSessionLockName(name) != "" {
		return syntax.NewUnsupportedError("renaming a temporary table, or giving its name to another table")
	}
	return nil
}

func (x *execution) renameTable(from, to ast.TableName) error {
	if err := ddl.CheckPortableName(to.Name); err != nil {
		return err
	}
	if x.findView(from) != nil {
		if err := x.checkRenamedNames(from, to); err != nil {
			return err
		}
		return x.renameView(from, to)
	}
	if err := x.checkRenamePrivileges(from, to); err != nil {
		return err
	}
	if schema := x.snapshot.GetTable(x.qualifyName(from)); schema != nil {
		renamed := schema.Table.CloneVT()
		database, name := x.qualifyName(to)
		catalog.RenameTable(renamed, database, name)
		if err := x.checkForeignKeyNames(schema.Table, renamed); err != nil {
			return err
		}
	}
	return x.sendRename(from, to)
}

func (x *execution) sendRename(from, to ast.TableName) error {
	return x.changeNamedTable(from, renamePrivileges, func(tableID uint32) *protocol.ChangeSchemaRequest {
		rename := &protocol.RenameTable{TableId: tableID}
		rename.Database, rename.Name = x.qualifyName(to)
		return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_RenameTable{RenameTable: rename}}
	})
}

// changeNamedTable applies newRequest to the table that has name when the controller starts the change.
func (x *execution) changeNamedTable(
	name ast.TableName, privilege Privilege, newRequest func(tableID uint32) *protocol.ChangeSchemaRequest,
) error {
	return x.retryIfReplaced(name, func() error {
		schema, err := x.ResolveTable(name, privilege)
		if err != nil {
			return err
		}
		table := schema.Table
		request := newRequest(table.Id)
		request.ExpectedName = newExpectedName(table)
		return x.changeSchema(request, false, 0)
	})
}

func newExpectedName(table *protocol.Table) *protocol.RenameTable {
	return &protocol.RenameTable{TableId: table.Id, Database: table.Database, Name: table.Name}
}

// retryIfReplaced repeats change while it fails because name has passed to another table, as in a TRUNCATE.
func (x *execution) retryIfReplaced(name ast.TableName, change func() error) error {
	for {
		planned := x.snapshot.GetTable(x.qualifyName(name))
		err := change()
		current := x.snapshot.GetTable(x.qualifyName(name))
		if !sqlerror.HasCode(err, sqlerror.UnknownTable) || planned == nil || current == nil ||
			current.Table.Id == planned.Table.Id && current.Table.Version == planned.Table.Version {
			return err
		}
	}
}
