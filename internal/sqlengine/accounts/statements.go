package accounts

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	// Fills the registry of system variables, which library sessions copy.
	_ "github.com/dolthub/go-mysql-server/sql/variables"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

const nativePasswordPlugin = "mysql_native_password"

// Outcome is the result of an account statement.
type Outcome struct {
	// Encoded holds the changed accounts, or is nil if there is no change.
	Encoded []byte
	// Lines holds the rows of SHOW GRANTS.
	Lines []string
}

type persister struct {
	encoded []byte
}

func (p *persister) Persist(_ *sql.Context, encoded []byte) error {
	p.encoded = slices.Clone(encoded)
	return nil
}

// IsStatement reports whether node is a statement for Run.
func IsStatement(node any) bool {
	switch node := node.(type) {
	case *ast.CreateUser, *ast.DropUser, *ast.CreateRole, *ast.DropRole, *ast.ShowGrants,
		*ast.GrantPrivilege, *ast.GrantRole, *ast.RevokePrivilege, *ast.RevokeRole:
		return true
	case *ast.DDL:
		return node.User.Name != ""
	}
	return false
}

// Run runs statement as caller on a private copy of the encoded accounts.
func Run(ctx context.Context, encoded []byte, caller Name, currentDatabase string, statement ast.Statement) (Outcome, error) {
	library, persisted := analyzer.NewDefault(anyDatabaseProvider{}), &persister{}
	session := sql.NewBaseSessionWithClientServer("", sql.Client{User: caller.User, Address: caller.Host}, 0)
	session.SetCurrentDatabase(currentDatabase)
	libraryContext := sql.NewContext(ctx, sql.WithSession(session))
	database := library.Catalog.MySQLDb
	database.SetPersister(persisted)
	if err := database.LoadData(libraryContext, encoded); err != nil {
		return Outcome{}, err
	}
	if err := checkStatement(statement, (&Accounts{database}).GetGrants(caller)); err != nil {
		return Outcome{}, err
	}
	builder := planbuilder.New(libraryContext, library.Catalog, nil)
	if show, ok := statement.(*ast.ShowGrants); ok && show.For == nil {
		// Every account may see its own grants.
		builder.DisableAuth()
	}
	node, _, err := builder.BindOnly(statement, "", nil)
	var rows []sql.Row
	if err == nil {
		var iterator sql.RowIter
		if iterator, err = library.ExecBuilder.Build(libraryContext, node, nil); err == nil {
			rows, err = sql.RowIterToRows(libraryContext, iterator)
		}
	}
	outcome := Outcome{Encoded: persisted.encoded}
	for _, row := range rows {
		if line, ok := row[0].(string); ok {
			outcome.Lines = append(outcome.Lines, line)
		}
	}
	return outcome, convertError(err)
}

// checkStatement refuses the options that the library records but that routers do not enforce.
func checkStatement(statement ast.Statement, caller *Grants) error {
	var credentials []*ast.Authentication
	hasOptions := false
	switch node := statement.(type) {
	case *ast.CreateUser:
		hasOptions = node.TLSOptions != nil || node.AccountLimits != nil || node.PasswordOptions != nil || node.Locked || len(node.DefaultRoles) > 0
		for _, user := range node.Users {
			hasOptions = hasOptions || user.Name == "" || user.Auth2 != nil || user.AuthInitial != nil
			credentials = append(credentials, user.Auth1)
		}
	case *ast.DDL:
		hasOptions, credentials = node.AccountLimits != nil, append(credentials, node.Authentication)
		// The library lets a user alter the accounts of that name on every host.
		if host := node.User.Host; host != caller.name.Host && (host != "" || caller.name.Host != "%") {
			if err := caller.Check("", "", privilegeCreateUser); err != nil {
				return err
			}
		}
	}
	for _, credential := range credentials {
		hasOptions = hasOptions || credential != nil &&
			(credential.RandomPassword || credential.Identity != "" || credential.Plugin != "" && credential.Plugin != nativePasswordPlugin)
	}
	if hasOptions {
		return syntax.NewUnsupportedError("anonymous users or account options other than IDENTIFIED [WITH %s] BY 'password'", nativePasswordPlugin)
	}
	return nil
}

func convertError(err error) error {
	code := sqlerror.AccountOperationFailed
	switch {
	case err == nil:
		return nil
	case sql.ErrPrivilegeCheckFailed.Is(err):
		code = sqlerror.PrivilegeRequired
	case sql.ErrDatabaseAccessDeniedForUser.Is(err):
		code = sqlerror.DatabaseAccessDenied
	case sql.ErrTableAccessDeniedForUser.Is(err):
		code = sqlerror.TableAccessDenied
	case sql.ErrNoDatabaseSelected.Is(err):
		code = sqlerror.NoDatabaseSelected
	case sql.ErrRevokeUserDoesNotExist.Is(err), sql.ErrShowGrantsUserDoesNotExist.Is(err):
		code = sqlerror.NoSuchGrant
	}
	return sqlerror.New(code, "%s", err.Error())
}

// ReadTable returns a table of the mysql database as text, with nil for NULL.
// columnNames is nil if there is no such table.
func (a *Accounts) ReadTable(ctx context.Context, name string) (columnNames []string, rows [][]any, err error) {
	libraryContext := sql.NewContext(ctx)
	table, found, err := a.database.GetTableInsensitive(libraryContext, name)
	if err != nil || !found {
		return nil, nil, err
	}
	partitions, err := table.Partitions(libraryContext)
	if err != nil {
		return nil, nil, err
	}
	libraryRows, err := sql.RowIterToRows(libraryContext, sql.NewTableRowIter(libraryContext, table, partitions))
	if err != nil {
		return nil, nil, err
	}
	schema := table.Schema(libraryContext)
	for _, column := range schema {
		columnNames = append(columnNames, column.Name)
	}
	for _, libraryRow := range libraryRows {
		row := make([]any, len(schema))
		for index, native := range libraryRow {
			if text, err := schema[index].Type.SQL(libraryContext, nil, native); err != nil {
				return nil, nil, err
			} else if !text.IsNull() {
				row[index] = text.ToString()
			}
		}
		rows = append(rows, row)
	}
	return columnNames, rows, nil
}

// anyDatabaseProvider has every database, so that grants can precede CREATE DATABASE.
type anyDatabaseProvider struct{}

func (anyDatabaseProvider) Database(_ *sql.Context, name string) (sql.Database, error) {
	return sql.UnresolvedDatabase(name), nil
}

func (anyDatabaseProvider) HasDatabase(*sql.Context, string) bool { return true }

func (anyDatabaseProvider) AllDatabases(*sql.Context) []sql.Database { return nil }
