package sqlengine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/metadata"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// viewTables implements query.Tables for the query of a view.
type viewTables struct {
	*execution
	defaultDatabase string
	// grants are those of the definer or of the invoker. If nil, privileges are not checked.
	grants *accounts.Grants
	// path has the formatLockName of this view and of those that use it.
	path []string
	// hiddenName, unless empty, makes the errors those of an invalid view with that name.
	hiddenName string
	// isLocking says that LOCK TABLES locks the view's tables.
	isLocking bool
}

// ResolveView implements query.Tables.
func (x *execution) ResolveView(name ast.TableName) (query.View, error) {
	return x.resolveOutermostView(name, false)
}

// resolveOutermostView confirms the router's catalog before anything follows from the view. The statement's own requests
// cannot do that: it may have none, or they may come after a row, an error or a commit.
//
// Invariant: a change of a view returns only after a revocation.
func (x *execution) resolveOutermostView(name ast.TableName, isLocking bool) (query.View, error) {
	if x.findView(name) == nil {
		return query.View{}, nil
	} else if err := x.confirmRevocations(); err != nil {
		return query.View{}, err
	} else if x.isExplain() { // The plan shows the view's tables.
		if err := x.checkTableAccess(name, accounts.PrivilegeShowView); err != nil {
			return query.View{}, err
		}
	}
	return (&viewTables{execution: x, defaultDatabase: x.database, grants: x.getGrants(), isLocking: isLocking}).ResolveView(name)
}

func (x *execution) isExplain() (isExplain bool) {
	if x.parsed != nil {
		_, isExplain = x.parsed.Node.(*syntax.Explain)
	}
	return isExplain
}

// findView returns nil unless name is that of a view.
func (x *execution) findView(name ast.TableName) *protocol.View {
	return x.snapshot.GetView(x.qualifyName(name))
}

func (t *viewTables) qualify(name ast.TableName) ast.TableName {
	return ast.TableName{Database: cmp.Or(name.Database, t.defaultDatabase), Name: name.Name}
}

func (t *viewTables) checkSelect(name ast.TableName) error {
	if t.isSessionTable(name) { // It would replace what the definer has selected.
		return syntax.NewUnsupportedError("a view of '%s', which is the name of a temporary table", name.Name)
	} else if catalog.IsTemporaryName(name.Name) {
		return t.hideError(t.newUnknownTableError(name))
	} else if t.grants == nil {
		return nil
	}
	if err := t.grants.Check(name.Database, name.Name, PrivilegeSelect); err != nil {
		return t.hideError(err)
	}
	return cmp.Or(t.checkExplain(name), t.checkGrantedDefinition(t.grants, name.Database, name.Name))
}

// checkExplain requires the session's own privileges on an input of a view, whose name a plan would show.
func (t *viewTables) checkExplain(name ast.TableName) error {
	if t.hiddenName == "" || !t.isExplain() {
		return nil
	}
	privilege := PrivilegeSelect
	if t.findView(name) != nil {
		privilege |= accounts.PrivilegeShowView
	}
	if t.getGrants().Check(name.Database, name.Name, privilege) != nil {
		return sqlerror.New(sqlerror.ViewNotExplainable, "EXPLAIN/SHOW can not be issued; lacking privileges for underlying table")
	}
	return nil
}

// checkLock requires LOCK TABLES on a table of a locked view, of the definer or of the session.
func (t *viewTables) checkLock(name ast.TableName) error {
	canLock := func(grants *accounts.Grants) bool {
		return grants.Check(name.Database, "", accounts.PrivilegeLockTables) == nil && grants.Check(name.Database, name.Name, PrivilegeSelect) == nil
	}
	if t.isLocking && !canLock(t.grants) && !canLock(t.getGrants()) {
		return query.NewInvalidViewError(t.hiddenName)
	}
	return nil
}

func (t *viewTables) hideError(err error) error {
	if t.hiddenName != "" && (sqlerror.HasCode(err, sqlerror.UnknownTable) || sqlerror.HasCode(err, sqlerror.TableAccessDenied)) {
		return query.NewInvalidViewError(t.hiddenName)
	}
	return err
}

// ResolveView implements query.Tables.
func (t *viewTables) ResolveView(name ast.TableName) (query.View, error) {
	name = t.qualify(name)
	view, key := t.findView(name), formatLockName(name.Database, name.Name)
	switch {
	case view == nil:
		return query.View{}, nil
	case slices.Contains(t.path, key):
		return query.View{}, sqlerror.New(sqlerror.RecursiveView, "`%s`.`%s` contains view recursion", name.Database, name.Name)
	case t.isPastQuery():
		return query.View{}, syntax.NewUnsupportedError("AS OF TIMESTAMP in a query of a view, whose definition has no history")
	}
	if t.grants != nil {
		if err := t.checkViewCurrent(name, view); err != nil {
			return query.View{}, err
		}
	}
	if err := t.checkSelect(name); err != nil {
		return query.View{}, err
	}
	inner := &viewTables{t.execution, name.Database, t.grants, append(slices.Clip(t.path), key), cmp.Or(t.hiddenName, name.Database+"."+name.Name), t.isLocking}
	if definer := (accounts.Name{User: view.DefinerUser, Host: view.DefinerHost}); !view.IsInvokerSecurity && t.grants != nil {
		if inner.grants = t.engine.getAccounts().FindGrants(definer); inner.grants == nil {
			return query.View{}, newUnknownDefinerError(definer)
		}
	}
	return query.View{Definition: view, Tables: inner}, nil
}

// checkViewCurrent returns kvclient.ErrStaleSchema if the router's catalog has replaced view, unless a consistent snapshot has it.
func (x *execution) checkViewCurrent(name ast.TableName, view *protocol.View) error {
	switch {
	case view.EqualVT(x.engine.watcher.Get().GetView(name.Database, name.Name)):
		return nil
	case !x.hasFixedCatalog():
		return fmt.Errorf("view '%s' has changed: %w", name.Name, kvclient.ErrStaleSchema)
	case !x.isSnapshotCatalogConfirmed: // The change may precede the snapshot.
		return errUnconfirmedSnapshotCatalog
	}
	return nil
}

func newUnknownDefinerError(definer accounts.Name) *sqlerror.Error {
	return sqlerror.New(sqlerror.UnknownDefiner, "The user specified as a definer (%s) does not exist", definer)
}

// ResolveTable implements query.Tables. A view only reads.
func (t *viewTables) ResolveTable(name ast.TableName, _ Privilege) (*rowcodec.Schema, error) {
	name = t.qualify(name)
	if t.grants == nil {
		if schema := t.snapshot.GetTable(name.Database, name.Name); schema != nil && !catalog.IsTemporaryName(name.Name) {
			return schema, nil
		}
		return nil, t.hideError(t.newUnknownTableError(name))
	} else if err := cmp.Or(t.checkSelect(name), t.checkLock(name)); err != nil {
		return nil, err
	}
	schema, err := t.resolvePermittedTable(name, PrivilegeSelect)
	return schema, t.hideError(err)
}

// ResolveSystemTable implements query.Tables. As in MySQL, information_schema shows what the session may see.
func (t *viewTables) ResolveSystemTable(name ast.TableName) (*scalar.Relation, error) {
	name = t.qualify(name)
	relation, err := t.resolveSystemTable(name, func() *accounts.Grants { return t.grants })
	if relation != nil && t.grants != nil && !strings.EqualFold(name.Database, metadata.InformationSchemaName) {
		if err := t.checkExplain(name); err != nil {
			return nil, err
		}
	}
	return relation, t.hideError(err)
}

// describeView compiles a view of database for its metadata, without privilege checks.
func (x *execution) describeView(database string, view *protocol.View) ([]scalar.Field, []*rowcodec.Schema, error) {
	if x.isDescribingView { // The view reads information_schema.columns.
		return nil, nil, nil
	}
	x.isDescribingView = true
	defer func() { x.isDescribingView = false }()
	statement := x.newStatement()
	defer statement.ReleaseMemory()
	statement.RequiresFullGrouping = false
	statement.Tables = &viewTables{x, database, nil, []string{formatLockName(database, view.Name)}, database + "." + view.Name, false}
	return statement.DescribeView(view)
}

// resolveLockedTables returns the table with name, or the tables that the view with name reads.
func (x *execution) resolveLockedTables(name ast.TableName) ([]*rowcodec.Schema, error) {
	view, err := x.resolveOutermostView(name, true)
	if err != nil {
		return nil, err
	} else if view.Definition == nil {
		schema, err := x.ResolveTable(name, PrivilegeSelect)
		return []*rowcodec.Schema{schema}, err
	}
	statement := x.newStatement()
	statement.Tables = view.Tables
	_, schemas, err := statement.DescribeView(view.Definition)
	return schemas, err
}

// describeViewColumns is a metadata.ViewDescriber.
func (x *execution) describeViewColumns(database string, view *protocol.View) (columns []*rowcodec.Column, _ []*rowcodec.Schema) {
	fields, schemas, err := x.describeView(database, view)
	if err != nil {
		return nil, nil
	}
	for _, field := range fields {
		definition := &protocol.Column{Type: getComputedType(field.Expression), Nullable: true}
		if field.Schema != nil && field.Source != nil {
			stored := field.Schema.Columns[field.SchemaColumnIndex].Definition
			definition = &protocol.Column{
				Type: stored.Type, DefaultSql: stored.DefaultSql, Comment: stored.Comment, Nullable: stored.Nullable || field.IsNullable || field.Source.IsOptional,
			}
		} else if field.Kind == rowcodec.KindString && !field.IsJSON {
			definition.Type.Collation = field.Collation.Name
		} else if !field.Kind.IsString() && field.Kind != rowcodec.KindDecimal && !field.IsBit() {
			definition.Type.Length = 0 // It is a display width.
		}
		columnType, err := rowcodec.NewType(definition.Type)
		if err != nil { // No column has the type of the expression, such as that of NULL.
			definition.Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY}
			columnType, _ = rowcodec.NewType(definition.Type)
		}
		columns = append(columns, &rowcodec.Column{Type: columnType, Definition: definition, Name: field.Name, Nullable: definition.Nullable})
	}
	return columns, schemas
}
