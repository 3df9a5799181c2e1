package sqlengine

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/metadata"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

var errNoDatabase = sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected")

func isSystemDatabase(name string) bool {
	return strings.EqualFold(name, metadata.InformationSchemaName) || strings.EqualFold(name, accounts.DatabaseName)
}

// resolveDatabase returns a database that the account can see.
func (s *Session) resolveDatabase(snapshot *catalog.Snapshot, name string) (*protocol.Database, error) {
	database := snapshot.GetDatabase(name)
	switch grants := s.getGrants(); {
	case name == "":
		return nil, errNoDatabase
	case database == nil && strings.EqualFold(name, performanceSchemaName):
		return &protocol.Database{Name: performanceSchemaName}, nil
	case s.dump.tool == toolMysqldump8 && strings.EqualFold(name, accounts.DatabaseName): // It lists no table.
		return &protocol.Database{Name: accounts.DatabaseName}, nil
	case !strings.EqualFold(name, metadata.InformationSchemaName) && !grants.CanSee(name, ""):
		return nil, grants.NewDatabaseError(name)
	case isSystemDatabase(name):
		return &protocol.Database{Name: strings.ToLower(name)}, nil
	case database == nil:
		return nil, sqlerror.New(sqlerror.UnknownDatabase, "Unknown database '%.100s'", name)
	}
	return database, nil
}

// qualifyName returns the database and the table that name refers to.
func (s *Session) qualifyName(name ast.TableName) (database, table string) {
	if !s.tables.isEmpty() {
		name = cmp.Or(s.tables.names[s.formatSessionTableKey(name)], name)
	}
	return cmp.Or(name.Database, s.database), name.Name
}

// checkTableAccess requires privilege, or any privilege if it is zero, on a table
// that need not exist.
func (s *Session) checkTableAccess(name ast.TableName, privilege Privilege) error {
	database, table := s.qualifyName(name)
	grants := s.getGrants()
	switch {
	case database == "":
		return errNoDatabase
	case isSystemDatabase(database):
		return grants.NewDatabaseError(database)
	case s.tables.isOwn(table): // As in MySQL, its creation needs the only privilege.
		return nil
	case catalog.IsTemporaryName(table):
		return s.newUnknownTableError(name)
	case privilege == 0 && !grants.CanSee(database, table):
		return grants.NewTableError("SELECT", database, table)
	}
	return grants.Check(database, table, privilege)
}

// ResolveTable implements query.Tables.
func (x *execution) ResolveTable(name ast.TableName, privilege Privilege) (*rowcodec.Schema, error) {
	if err := x.checkTableAccess(name, privilege); err != nil {
		return nil, err
	}
	database, table := x.qualifyName(name)
	if err := x.checkGrantedDefinition(x.getGrants(), database, table); err != nil {
		return nil, err
	}
	return x.resolvePermittedTable(name, privilege)
}

// resolvePermittedTable is ResolveTable after the check of privilege.
func (x *execution) resolvePermittedTable(name ast.TableName, privilege Privilege) (*rowcodec.Schema, error) {
	if err := x.checkLockedAccess(name, privilege); err != nil {
		return nil, err
	}
	schema := x.snapshot.GetTable(x.qualifyName(name))
	if schema == nil {
		return nil, x.newMissingTableError(name, privilege)
	} else if schema.Table.LoadId != 0 && privilege != accounts.PrivilegeDrop {
		return nil, catalog.NewLoadingTableError(schema.Table)
	} else if err := x.checkSnapshotIncludes(schema.Table.GroupId); err != nil {
		return nil, err
	}
	if err := cmp.Or(x.checkShownDefinition(schema), x.checkNameNotReassigned(schema), x.checkPastTable(name, schema.Table)); err != nil {
		return nil, err
	}
	return schema, nil
}

// RefreshTable implements query.Tables.
func (x *execution) RefreshTable(tableID uint32) *rowcodec.Schema {
	snapshot, _ := x.engine.tryRefresh(x.ctx)
	return snapshot.GetTableByID(tableID)
}

func (s *Session) newUnknownTableError(name ast.TableName) error {
	database, table := s.qualifyName(name)
	return sqlerror.New(sqlerror.UnknownTable, "Table '%.100s.%.100s' doesn't exist", database, table)
}

// ResolveSystemTable implements query.Tables.
func (x *execution) ResolveSystemTable(name ast.TableName) (*scalar.Relation, error) {
	return x.resolveSystemTable(name, x.getGrants)
}

// resolveSystemTable calls getGrants once the accounts are confirmed. If that returns nil, SELECT is not checked.
func (x *execution) resolveSystemTable(name ast.TableName, getGrants func() *accounts.Grants) (*scalar.Relation, error) {
	relation, err := x.readSystemTable(name, getGrants)
	if relation != nil && x.isPastQuery() {
		return nil, sqlerror.New(sqlerror.NotSupported, "AS OF TIMESTAMP cannot read a system table, which has no history")
	}
	return relation, err
}

func (x *execution) readSystemTable(name ast.TableName, getGrants func() *accounts.Grants) (*scalar.Relation, error) {
	database, table := x.qualifyName(name)
	switch strings.ToLower(database) {
	case metadata.InformationSchemaName:
		if strings.EqualFold(table, clusterProcessTableName) {
			return x.readClusterProcessTable()
		}
		view, err := x.newMetadataView()
		if err == nil {
			err = x.checkLockedDefinitions()
		}
		if err != nil {
			return nil, err
		}
		x.invalidateShownDefinitions()
		if strings.EqualFold(table, "columns") {
			if err := cmp.Or(x.checkLastShownTableExists(), x.checkNamedTablesExist()); err != nil {
				return nil, err
			}
		}
		return view.GetTable(table)
	case performanceSchemaName:
		if strings.EqualFold(table, digestTableName) && x.snapshot.GetDatabase(database) == nil {
			return x.readDigestTable(getGrants)
		}
	case accounts.DatabaseName:
		if err := x.confirmKnownAccess(); err != nil {
			return nil, err
		}
		if grants := getGrants(); grants != nil {
			if err := grants.Check(database, table, PrivilegeSelect); err != nil {
				return nil, err
			}
		}
		columnNames, rows := x.engine.getAccounts().ReadTable(table)
		if columnNames == nil {
			return nil, x.newUnknownTableError(name)
		}
		return scalar.NewTable(columnNames, rows), nil
	}
	return nil, nil
}

// newMetadataView shows the changes made through other routers too.
func (x *execution) newMetadataView() (*metadata.View, error) {
	if err := x.confirmKnownAccess(); err != nil {
		return nil, err
	}
	if err := cmp.Or(x.checkSnapshotCatalog(), x.checkGrantedDefinitions()); err != nil {
		return nil, err
	}
	return &metadata.View{
		Snapshot: x.snapshot, Accounts: x.engine.getAccounts().Accounts, Grants: x.getGrants(), Location: x.settings.location,
		ListProcesses: x.listProcesses, ListTransactions: x.engine.listTransactions, EstimateSizes: x.estimateSizes,
		ListsAccountsDatabase: x.dump.tool == toolMysqldump8,
		DescribeView:          x.describeViewColumns, OmitsDefaultGenerated: x.parsed != nil && metadata.IsGeneratedColumnProbe(x.parsed.Text),
	}, nil
}
