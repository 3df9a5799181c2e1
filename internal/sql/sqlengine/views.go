package sqlengine

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func (x *execution) createView(node *syntax.CreateView) error {
	privilege := accounts.PrivilegeCreateView
	if node.MayExist {
		privilege |= accounts.PrivilegeDrop
	}
	if err := cmp.Or(x.tolerateNameInDump(ddl.CheckPortableName(node.Name.Name)), x.checkTableAccess(node.Name, privilege)); err != nil {
		return err
	}
	if x.isSessionTable(node.Name) {
		return syntax.NewUnsupportedError("creating the view '%s' while a temporary table has its name", node.Name.Name)
	}
	databaseName, name := x.qualifyName(node.Name)
	database, err := x.resolveDatabase(x.snapshot, databaseName)
	if err != nil {
		return err
	}
	previous, change := x.findView(node.Name), &protocol.ChangeViews{Database: database.Name}
	switch {
	case node.MayExist && x.snapshot.GetTable(database.Name, name) != nil:
		return newWrongObjectError(database.Name, name, "VIEW")
	case node.MustExist && previous == nil:
		return x.newUnknownTableError(node.Name)
	case node.MayExist && previous != nil:
		change.Dropped = []*protocol.RenameTable{{Database: database.Name, Name: name}}
	}
	if change.Created, err = x.defineView(node, database.Name, previous); err != nil {
		return err
	}
	if node.MustExist {
		change.Expected = previous
	}
	plannedVersion := x.snapshot.GetVersion()
	if err := x.changeViews(change); !node.MayExist || !x.isOvertaken(err, plannedVersion) {
		return err
	}
	return x.createView(node)
}

// isOvertaken reports whether err may refuse a change of views because the catalog is newer than plannedVersion.
func (x *execution) isOvertaken(err error, plannedVersion uint64) bool {
	return x.snapshot.GetVersion() != plannedVersion && (sqlerror.HasCode(err, sqlerror.TableExists) ||
		sqlerror.HasCode(err, sqlerror.UnknownTable) || sqlerror.HasCode(err, sqlerror.TableDefinitionChanged))
}

// defineView checks the query of node with the session's privileges. ALTER VIEW keeps the options of previous that it omits.
func (x *execution) defineView(node *syntax.CreateView, database string, previous *protocol.View) (_ *protocol.View, err error) {
	view := &protocol.View{DefinerUser: x.account.User, DefinerHost: x.account.Host}
	if node.MustExist {
		view = previous.CloneVT()
	}
	view.Name, view.ColumnNames, view.Collation = node.Name.Name, node.Columns, x.settings.collation.Name
	view.Algorithm, view.CheckOption = cmp.Or(strings.ToUpper(node.Algorithm), view.Algorithm), strings.ToUpper(node.CheckOption)
	if node.Security != "" {
		view.IsInvokerSecurity = node.Security == "invoker"
	}
	if node.Definer != nil {
		view.DefinerUser, view.DefinerHost = cmp.Or(node.Definer.User, x.account.User), cmp.Or(node.Definer.Host, x.account.Host)
	}
	if definer := (accounts.Name{User: view.DefinerUser, Host: view.DefinerHost}); definer != x.account.Name {
		if err := x.getGrants().Check("", "", accounts.PrivilegeSuper); err != nil {
			return nil, err
		} else if x.engine.getAccounts().FindGrants(definer) == nil {
			x.diagnostics.add("Note", 1, newUnknownDefinerError(definer))
		}
	}
	qualifier, tables := "", &viewTables{execution: x, defaultDatabase: x.database, grants: x.getGrants(), path: []string{formatLockName(database, view.Name)}}
	if !strings.EqualFold(x.database, database) {
		qualifier = x.database
	}
	if view.Sql, err = node.FormatQuery(qualifier); err != nil {
		return nil, err
	}
	describe := func(definition *protocol.View) ([]scalar.Field, error) {
		statement := x.newStatement()
		statement.Tables = tables
		return statement.BindView(definition)
	}
	fields, err := describe(view)
	if err != nil {
		return nil, err
	} else if view.CheckOption != "" && ddl.IsNeverUpdatable(view) && !x.isLoadingDump() {
		return nil, sqlerror.New(sqlerror.CheckOptionNotUpdatable, "CHECK OPTION on non-updatable view '%s.%s'", database, view.Name)
	}
	// In a dump too, the stars must keep their columns when a table gets more. That needs unique names.
	if selected, err := describe(&protocol.View{Sql: view.Sql, Collation: view.Collation}); err == nil && node.HasStar {
		columns := ddl.JoinQuotedNames(scalar.ListFieldNames(selected))
		if star := leadingStarPattern.FindString(view.Sql); star != "" && node.HasOneTable {
			view.Sql = "select " + columns + " from" + view.Sql[len(star):]
		} else {
			view.Sql = fmt.Sprintf("select %s from (%s) %s", columns, view.Sql, ast.QuoteName(view.Name))
		}
	}
	names := scalar.ListFieldNames(fields)
	if err := fixViewColumns(view, names); err != nil {
		return nil, err
	} else if len(view.ColumnNames) == 0 {
		explicitNames := syntax.OmitGeneratedNames(view.Sql, names)
		if ddl.CheckPortableViewColumns(names) != nil && !x.isLoadingDump() { // The placeholder of view in a dump has all names as aliases.
			replaceGeneratedNames(view, names, explicitNames)
			names = view.ColumnNames
		} else {
			names = explicitNames
		}
	}
	return view, x.tolerateNameInDump(ddl.CheckPortableViewColumns(names))
}

// replaceGeneratedNames replaces each of names that is outside utf8mb3 and not one of explicitNames.
func replaceGeneratedNames(view *protocol.View, names, explicitNames []string) {
	view.ColumnNames = slices.Clone(names)
	for index, name := range names {
		if ddl.CheckPortableName(name) != nil && !slices.Contains(explicitNames, name) {
			view.ColumnNames[index] = fmt.Sprintf("Name_exp_%d", index+1)
		}
	}
}

var leadingStarPattern = regexp.MustCompile(`(?i)^select ?\* ?from`)

// fixViewColumns replaces, as MySQL does, each of names that is the text of an expression and no valid name.
func fixViewColumns(view *protocol.View, names []string) error {
	isDeclared := len(view.ColumnNames) > 0
	for index, name := range names {
		if err := catalog.ValidateName(name, sqlerror.WrongColumnName); err != nil && isDeclared {
			return err
		} else if err != nil {
			names[index], view.ColumnNames = fmt.Sprintf("Name_exp_%d", index+1), names
		}
	}
	return catalog.ValidateColumnCount(len(names))
}

func (x *execution) dropViews(node *syntax.DropViews) error {
	change := &protocol.ChangeViews{}
	for _, name := range node.Views {
		database, viewName := x.qualifyName(name)
		err := x.checkTableAccess(name, accounts.PrivilegeDrop)
		switch {
		case err != nil:
		case x.findView(name) != nil:
			change.Dropped = append(change.Dropped, &protocol.RenameTable{Database: database, Name: viewName})
		case x.snapshot.GetTable(database, viewName) != nil:
			err = x.tolerateError(newWrongObjectError(database, viewName, "VIEW"), node.IfExists)
		default:
			err = x.tolerateMissingTable(name, x.newUnknownTableError(name), node.IfExists)
		}
		if err != nil {
			return err
		}
	}
	if change.Dropped == nil {
		return nil
	}
	plannedVersion := x.snapshot.GetVersion()
	if err := x.changeViews(change); !x.isOvertaken(err, plannedVersion) {
		return err
	}
	return x.dropViews(node)
}

func (x *execution) renameView(from, to ast.TableName) error {
	if err := cmp.Or(x.checkTableAccess(from, renamePrivileges), x.checkTableAccess(to, accounts.PrivilegeCreate|PrivilegeInsert)); err != nil {
		return err
	}
	database, name := x.qualifyName(from)
	if newDatabase, _ := x.qualifyName(to); !strings.EqualFold(database, newDatabase) {
		return sqlerror.New(sqlerror.ViewChangesDatabase, "Changing schema from '%s' to '%s' is not allowed.", database, newDatabase)
	}
	previous, plannedVersion := x.findView(from), x.snapshot.GetVersion()
	change := &protocol.ChangeViews{
		Dropped: []*protocol.RenameTable{{Database: database, Name: name}}, Database: database, Created: previous.CloneVT(), Expected: previous,
	}
	change.Created.Name = to.Name
	if err := x.changeViews(change); sqlerror.HasCode(err, sqlerror.TableExists) || !x.isOvertaken(err, plannedVersion) {
		return err
	}
	return x.renameTable(from, to)
}

func (x *execution) changeViews(change *protocol.ChangeViews) error {
	err := x.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_ChangeViews{ChangeViews: change}}, false, 0)
	if err != nil || change.Dropped == nil {
		return err
	}
	return x.fenceDroppedViews()
}

// fenceDroppedViews makes the stores refuse the routers that lack the current catalog, by a revocation that changes no account. See resolveOutermostView.
func (x *execution) fenceDroppedViews() (err error) {
	for range maxSwapAttempts {
		current, isSwapped := x.engine.getAccounts(), false
		if isSwapped, err = x.engine.swapAccounts(x.ctx, current.version, current.Accounts, true); err != nil {
			break
		} else if isSwapped {
			return nil
		}
	}
	return sqlerror.New(sqlerror.OutcomeUnknown, "the change is saved, but a router may still use the previous view until an ALTER USER succeeds: %v",
		cmp.Or[any](err, "the accounts kept changing"))
}

func newWrongObjectError(database, name, expectedKind string) error {
	return sqlerror.New(sqlerror.WrongObjectType, "'%s.%s' is not %s", database, name, expectedKind)
}

// newMissingTableError explains why a statement that needs privilege finds no table with name.
func (x *execution) newMissingTableError(name ast.TableName, privilege Privilege) error {
	database, table := x.qualifyName(name)
	switch {
	case x.findView(name) == nil || privilege == accounts.PrivilegeDrop:
		return x.newUnknownTableError(name)
	case privilege&(PrivilegeInsert|PrivilegeSelect) == PrivilegeInsert:
		return syntax.NewUnsupportedError("writes through the view '%s'; write its table", table)
	}
	return newWrongObjectError(database, table, "BASE TABLE")
}

// showView serves SHOW CREATE VIEW, SHOW CREATE TABLE, SHOW COLUMNS and SHOW INDEX of a view. It returns nil for the last two, if they are allowed.
func (x *execution) showView(kind string, name ast.TableName) (*scalar.Relation, error) {
	database, viewName := x.qualifyName(name)
	view := x.findView(name)
	if kind == "columns" || kind == "index" {
		_, _, err := x.describeView(database, view)
		return nil, cmp.Or(x.checkTableAccess(name, 0), x.getGrants().CheckShowColumns(database, viewName), err)
	} else if err := x.checkTableAccess(name, PrivilegeSelect|accounts.PrivilegeShowView); err != nil {
		return nil, err
	} else if view == nil && x.snapshot.GetTable(database, viewName) != nil {
		return nil, newWrongObjectError(database, viewName, "VIEW")
	} else if view == nil {
		return nil, x.newUnknownTableError(name)
	}
	view, err := x.restrictViewInputs(database, view)
	if err == nil && x.dump.tool == toolMysqldump8 { // Its dump starts a replica.
		view, err = x.makeViewPortable(database, view)
	}
	if err != nil {
		return nil, err
	}
	return scalar.NewTable([]string{"View", "Create View", "character_set_client", "collation_connection"},
		[][]any{{view.Name, ddl.FormatCreateView(view), "utf8mb4", view.Collation}}), nil
}

// makeViewPortable returns view itself if a derived table of its portable query would have two columns of one name.
func (x *execution) makeViewPortable(database string, view *protocol.View) (_ *protocol.View, err error) {
	portable := view.CloneVT()
	if portable.Sql, err = syntax.FormatPortableQuery(view.Sql); err != nil || portable.Sql == view.Sql {
		return view, err
	} else if _, _, err := x.describeView(database, portable); sqlerror.HasCode(err, sqlerror.DuplicateColumn) {
		return view, nil
	}
	return portable, nil
}

// restrictViewInputs returns view with a query that keeps its meaning if a dump creates it on the current tables.
func (x *execution) restrictViewInputs(database string, view *protocol.View) (*protocol.View, error) {
	return ddl.RestrictViewInputs(database, view, func(name ast.TableName) (current []string) {
		if schema := x.snapshot.GetTable(name.Database, name.Name); schema != nil {
			for _, column := range schema.GetVisibleColumns() {
				current = append(current, column.Name)
			}
		} else if inner := x.findView(name); inner != nil {
			fields, _, _ := x.describeView(name.Database, inner) // An invalid view fails when the dump is loaded.
			current = scalar.ListFieldNames(fields)
		}
		return current
	})
}
