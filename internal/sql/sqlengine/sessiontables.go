package sqlengine

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxTemporaryTableCount limits what one session adds to the catalog.
const maxTemporaryTableCount = 64

// sessionTables holds a session's temporary tables, and the table that its CREATE TABLE ... SELECT is filling.
// Each is an ordinary table with another name in the catalog; see catalog.TemporaryPrefix.
type sessionTables struct {
	// names maps the result of formatLockName for a name in SQL to the name in the catalog.
	names map[string]ast.TableName
	// unnamed holds the tables to drop once the transaction that may have used them has ended.
	unnamed []ast.TableName
	// sqlNames maps a table's name in the catalog to its name in SQL, until the table is dropped.
	sqlNames map[string]string
	// lock holds lockName while the session has any such table. It is apart from the locks of GET_LOCK.
	// Its release can outlast these tables.
	lock         *namedlock.Set
	lockName     string
	createdCount int
}

func (t *sessionTables) isEmpty() bool { return t.lockName == "" }

// borrowNames returns tables that resolve every name as t does. They hold no lock, and must not be changed.
func (t *sessionTables) borrowNames() sessionTables {
	return sessionTables{names: t.names, sqlNames: t.sqlNames, lockName: t.lockName}
}

// isOwn reports whether tableName is the name in the catalog of one of the session's tables.
func (t *sessionTables) isOwn(tableName string) bool {
	return !t.isEmpty() && catalog.FindSessionLockName(tableName) == t.lockName
}

// restoreNames replaces the catalog's names of the session's tables in text by their names in SQL.
func (t *sessionTables) restoreNames(text string) string {
	if t.isEmpty() || !strings.Contains(text, t.lockName) {
		return text
	}
	return catalog.ReplaceSessionTableNames(text, func(name string) string { return cmp.Or(t.sqlNames[name], name) })
}

// restoreRowNames applies restoreNames to the first column of the result of SHOW COLUMNS or SHOW INDEX.
func (t *sessionTables) restoreRowNames(shown *scalar.Relation) *scalar.Relation {
	shown = shown.ResolveRows()
	return &scalar.Relation{Fields: shown.Fields, Run: func(emit func([]rowcodec.Value) error) error {
		return shown.Run(func(row []rowcodec.Value) error {
			row[0] = rowcodec.NewString(t.restoreNames(row[0].String()))
			return emit(row)
		})
	}}
}

// listGroups returns the table groups that the named temporary tables have in known.
func (t *sessionTables) listGroups(known *catalog.Snapshot) (groups []*protocol.TableGroup) {
	for _, name := range t.names {
		if schema := known.GetTable(name.Database, name.Name); schema != nil {
			groups = append(groups, known.GetGroupByID(schema.Table.GroupId))
			for _, index := range schema.GlobalIndexes {
				groups = append(groups, known.GetGroupByID(index.Global.Entries.Table.GroupId))
			}
		}
	}
	return groups
}

// isVisiblyNewer reports whether current differs from an earlier catalog in more than the temporary tables of other sessions.
func (t *sessionTables) isVisiblyNewer(current, earlier *catalog.Snapshot) bool {
	for _, name := range t.names {
		if current.GetTable(name.Database, name.Name) != earlier.GetTable(name.Database, name.Name) {
			return true
		}
	}
	return current.GetPermanentVersion() > earlier.GetPermanentVersion()
}

func (s *Session) isSessionTable(name ast.TableName) bool {
	_, table := s.qualifyName(name)
	return s.tables.isOwn(table)
}

// formatSessionTableKey returns the key of name in sessionTables.names.
func (s *Session) formatSessionTableKey(name ast.TableName) string {
	return formatLockName(cmp.Or(name.Database, s.database), name.Name)
}

// runSessionTableChange reports whether statement concerns only temporary tables, and if so runs it without an implicit commit.
func (x *execution) runSessionTableChange(statement any) (isHandled bool, err error) {
	switch node := statement.(type) {
	case *syntax.CreateTable:
		if node.IsTemporary {
			return true, convertChangeError(x.createTemporaryTable(node))
		}
	case *syntax.DropTables:
		if node.IsTemporary {
			return true, x.dropTemporaryTables(node)
		}
	}
	return false, nil
}

func (x *execution) createTemporaryTable(node *syntax.CreateTable) error {
	switch {
	case x.getCharacteristics().isReadOnly:
		return errReadOnly
	case x.globalLock != nil:
		return errGlobalReadLock
	case x.hasConsistentSnapshot():
		return syntax.NewUnsupportedError("CREATE TEMPORARY TABLE in a transaction WITH CONSISTENT SNAPSHOT")
	case node.GroupName != "":
		return syntax.NewUnsupportedError("a temporary table in a TABLEGROUP")
	case len(x.tables.names)+len(x.tables.unnamed) >= maxTemporaryTableCount:
		return sqlerror.New(sqlerror.CapacityExceeded, "a session can have %d temporary tables, with those that its transaction has dropped", maxTemporaryTableCount)
	}
	if err := x.confirmAccess(); err != nil {
		return err
	}
	database := cmp.Or(node.Table.Database, x.database)
	if database == "" {
		return errNoDatabase
	} else if isSystemDatabase(database) {
		return x.getGrants().NewDatabaseError(database)
	} else if err := x.getGrants().Check(database, "", accounts.PrivilegeCreateTemporaryTables); err != nil {
		return err
	} else if x.isSessionTable(node.Table) {
		return x.tolerateError(sqlerror.New(sqlerror.TableExists, "Table '%s' already exists", node.Table.Name), node.IfNotExists)
	}
	stored, err := x.createSessionTable(node, catalog.TemporaryPrefix)
	if err == nil {
		x.tables.names[x.formatSessionTableKey(node.Table)] = stored
	}
	return err
}

// createSessionTable creates and fills the table of node, and returns its name in the catalog.
// It starts again if a table of the query is altered meanwhile.
func (x *execution) createSessionTable(node *syntax.CreateTable, prefix string) (stored ast.TableName, err error) {
	for range maxPlanAttempts {
		if stored, err = x.tryCreateSessionTable(node, prefix); !errors.Is(err, errQueryColumnsChanged) {
			break
		}
	}
	return stored, x.convertCreationError(err)
}

// convertCreationError reports the outcome of createSessionTable, which is known: after any error, the table never gets its name.
func (x *execution) convertCreationError(err error) error {
	isUnknown := err != nil && sqlerror.HasCode(convertChangeError(err), sqlerror.OutcomeUnknown)
	switch partial, isPartial := errors.AsType[query.PartialWriteError](err); {
	case isUnknown && x.ctx.Err() != nil:
		return sqlerror.ErrInterrupted
	case isUnknown:
		return sqlerror.New(sqlerror.Retryable, "the controller or a store did not answer; the table is not created, retry")
	case isPartial:
		return sqlerror.New(sqlerror.From(partial).Code, "%s; the table is not created", sqlerror.From(partial).Message)
	}
	return err
}

func (x *execution) tryCreateSessionTable(node *syntax.CreateTable, prefix string) (stored ast.TableName, err error) {
	if err := catalog.ValidateName(node.Table.Name, sqlerror.WrongTableName); err != nil {
		return stored, err
	}
	definition, _, err := x.addQueryColumns(node)
	if err != nil {
		return stored, err
	}
	request, err := x.defineTable(definition)
	if err != nil {
		return stored, err
	} else if len(request.Table.ForeignKeys) > 0 {
		return stored, syntax.NewUnsupportedError("foreign keys in a temporary table or in CREATE TABLE ... SELECT")
	} else if err := x.lockSessionTables(); err != nil {
		return stored, err
	}
	x.tables.createdCount++
	stored = ast.TableName{Database: request.Table.Database, Name: catalog.FormatSessionTableName(prefix, x.tables.lockName, x.tables.createdCount)}
	x.tables.sqlNames[stored.Name] = node.Table.Name
	if catalog.RenameTable(request.Table, stored.Database, stored.Name); node.IsTemporary {
		request.GroupName, request.PartitionCount = "", max(request.PartitionCount, 1)
	}
	if err = x.sendCreateTable(definition, request); err == nil && node.Insert != nil {
		err = x.fillSessionTable(node, definition, stored)
	}
	if err != nil {
		x.tables.unnamed = append(x.tables.unnamed, stored)
	}
	return stored, err
}

func (x *execution) lockSessionTables() error {
	if !x.tables.isEmpty() {
		return nil
	}
	lock, lockName := &namedlock.Set{
		Controller: x.engine.controller, ConnectionID: x.options.ConnectionID, CloseConnection: x.options.CloseConnection,
		OwnsTables: x.engine.kv.GetClusterVersion() >= clusterversion.V5,
	}, catalog.NewSessionLockName()
	_, err := lock.Acquire(x.ctx, lockName, 0) // Nobody else has a random name.
	if err == nil {
		x.tables = sessionTables{names: map[string]ast.TableName{}, sqlNames: map[string]string{}, lock: lock, lockName: lockName}
	}
	return err
}

// dropTemporaryTables frees the names of node, or none of them.
func (x *execution) dropTemporaryTables(node *syntax.DropTables) error {
	for _, name := range node.Tables {
		if !x.isSessionTable(name) {
			if err := x.tolerateMissingTable(name, x.newUnknownTableError(name), node.IfExists); err != nil {
				return err
			}
		}
	}
	x.freeTemporaryNames(node.Tables)
	return nil
}

func (s *Session) freeTemporaryNames(names []ast.TableName) {
	for _, name := range names {
		key := s.formatSessionTableKey(name)
		if stored, isFound := s.tables.names[key]; isFound {
			s.tables.unnamed = append(s.tables.unnamed, stored)
			delete(s.tables.names, key)
		}
	}
}

// dropUnnamedTables follows each statement. Once the lock is released, the controller drops what remains after an error.
func (s *Session) dropUnnamedTables() {
	if s.tables.isEmpty() || s.transaction != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), controllerTimeout)
	defer cancel()
	for _, name := range s.tables.unnamed {
		delete(s.tables.sqlNames, name.Name)
		if schema := s.engine.watcher.Get().GetTable(name.Database, name.Name); schema != nil {
			_ = s.engine.watcher.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{
				Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: schema.Table.Id}, ExpectedName: newExpectedName(schema.Table),
			})
		}
	}
	if s.tables.unnamed = nil; len(s.tables.names) == 0 {
		s.abandonSessionTables(ctx)
	}
}

// abandonSessionTables leaves the session's tables for the controller to drop.
func (s *Session) abandonSessionTables(ctx context.Context) {
	if s.tables.lock != nil {
		s.tables.lock.ReleaseAll(ctx)
	}
	s.tables = sessionTables{}
}
