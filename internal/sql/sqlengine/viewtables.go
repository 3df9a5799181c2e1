package sqlengine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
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
}

// ResolveView implements query.Tables.
func (x *execution) ResolveView(name ast.TableName) (query.View, error) {
	if x.findView(name) == nil {
		return query.View{}, nil
	} else if x.isExplain() { // The plan shows the view's tables.
		if err := x.checkTableAccess(name, accounts.PrivilegeShowView); err != nil {
			return query.View{}, err
		}
	}
	return (&viewTables{execution: x, defaultDatabase: x.database, grants: x.getGrants()}).ResolveView(name)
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
	} else if t.grants == nil {
		return nil
	}
	return t.hideError(t.grants.Check(name.Database, name.Name, PrivilegeSelect))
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
	if err := t.checkSelect(name); err != nil {
		return query.View{}, err
	}
	inner := &viewTables{t.execution, name.Database, t.grants, append(slices.Clip(t.path), key), cmp.Or(t.hiddenName, name.Database+"."+name.Name)}
	if definer := (accounts.Name{User: view.DefinerUser, Host: view.DefinerHost}); !view.IsInvokerSecurity && t.grants != nil {
		if inner.grants = t.engine.getAccounts().FindGrants(definer); inner.grants == nil {
			return query.View{}, newUnknownDefinerError(definer)
		}
	}
	t.usesView = true
	return query.View{Definition: view, Tables: inner}, nil
}

func newUnknownDefinerError(definer accounts.Name) *sqlerror.Error {
	return sqlerror.New(sqlerror.UnknownDefiner, "The user specified as a definer (%s) does not exist", definer)
}

// ResolveTable implements query.Tables. A view only reads.
func (t *viewTables) ResolveTable(name ast.TableName, _ Privilege) (*rowcodec.Schema, error) {
	name = t.qualify(name)
	if t.grants == nil {
		if schema := t.snapshot.GetTable(name.Database, name.Name); schema != nil {
			return schema, nil
		}
		return nil, t.hideError(t.newUnknownTableError(name))
	} else if err := t.checkSelect(name); err != nil {
		return nil, err
	}
	schema, err := t.resolvePermittedTable(name, PrivilegeSelect)
	return schema, t.hideError(err)
}

// ResolveSystemTable implements query.Tables, with the privileges of the session.
func (t *viewTables) ResolveSystemTable(name ast.TableName) (*scalar.Relation, error) {
	return t.execution.ResolveSystemTable(t.qualify(name))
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
	statement.Tables = &viewTables{x, database, nil, []string{formatLockName(database, view.Name)}, database + "." + view.Name}
	return statement.DescribeView(view)
}

// confirmViews follows a statement's first read, and returns kvclient.ErrStaleSchema if its views may be outdated.
//
// Invariant: a change of a view returns only after a revocation, so no store answers a router that lacks the change.
func (x *execution) confirmViews() error {
	if x.usesView && x.engine.watcher.Get().Catalog.PrivilegesVersion != x.snapshot.Catalog.PrivilegesVersion {
		return fmt.Errorf("a view or its definer may have changed: %w", kvclient.ErrStaleSchema)
	}
	return nil
}

// runWithConfirmedViews runs relation, and calls confirmViews before its first row or its empty result.
func (x *execution) runWithConfirmedViews(relation *scalar.Relation, emit func([]rowcodec.Value) error) error {
	if !x.usesView {
		return relation.Run(emit)
	}
	hasRow := false
	err := relation.Run(func(row []rowcodec.Value) error {
		if !hasRow {
			if err := x.confirmViews(); err != nil {
				return err
			}
		}
		hasRow = true
		return emit(row)
	})
	if err == nil && !hasRow {
		return x.confirmViews()
	}
	return err
}

// resolveLockedTables returns the table with name, or the tables that the view with name reads.
func (x *execution) resolveLockedTables(name ast.TableName) ([]*rowcodec.Schema, error) {
	view, err := x.ResolveView(name)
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
