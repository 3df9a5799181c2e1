package ddl

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// ApplyClause applies one clause of ALTER TABLE to table, which the caller must
// own, and returns the request that makes the same change in the cluster. The
// request is nil if the clause changes nothing. Renames of the table and
// AUTO_INCREMENT are left to the caller.
func ApplyClause(
	table *protocol.Table, clause *ast.DDL, evaluate Evaluator, isUpgraded bool,
) (request *protocol.ChangeSchemaRequest, err error) {
	request = &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}}
	switch {
	case clause.ColumnAction == ast.AddStr:
		request, err = addColumn(table, clause, evaluate, isUpgraded)
	case clause.ColumnAction == ast.RenameStr || clause.ColumnAction == ast.ModifyStr || clause.ColumnAction == ast.ChangeStr:
		err = redefineColumn(table, clause, evaluate)
	case clause.DefaultSpec != nil:
		column := findColumn(table, clause.DefaultSpec.Column.String())
		if column == nil {
			return nil, newUnknownColumnError(table, clause.DefaultSpec.Column)
		}
		err = setDefault(column, clause.DefaultSpec.Value, evaluate)
	case clause.IndexSpec != nil && clause.IndexSpec.Action == ast.CreateStr:
		request, err = createIndex(table, clause, isUpgraded)
	case clause.IndexSpec != nil && clause.IndexSpec.Action == ast.DropStr:
		request, err = dropIndex(table, clause.IndexSpec.ToName.String(), clause.IndexSpec.Type == ast.PrimaryStr, clause.IfExists)
	case clause.IndexSpec != nil && clause.IndexSpec.Action == ast.RenameStr:
		position := findIndex(table, clause.IndexSpec.FromName.String())
		if position < 0 {
			return nil, sqlerror.New(sqlerror.UnknownIndex, "Key '%s' doesn't exist in table '%s'", clause.IndexSpec.FromName.String(), table.Name)
		}
		table.Indexes[position].Name = clause.IndexSpec.ToName.String()
	case clause.ConstraintAction == ast.DropStr:
		request, err = dropIndex(table, clause.TableSpec.Constraints[0].Name, false, clause.ConstraintIfExists)
	case clause.ConstraintAction == ast.AddStr:
		original := table.CloneVT()
		err = cmp.Or(applyConstraint(table, clause.TableSpec.Constraints[0]), catalog.ValidateRedefinition(original, table))
	case clause.AlterCommentSpec != nil:
		table.Comment = clause.AlterCommentSpec.Comment
	case clause.ColumnAction == ast.DropStr:
		err = dropColumn(table, clause.Column.String())
	case clause.AlterCollationSpec != nil || clause.IndexSpec != nil || clause.ColumnAction != "" || clause.PartitionSpec != nil ||
		clause.NotNullSpec != nil || clause.ColumnTypeSpec != nil:
		err = syntax.NewUnsupportedError("the clause %.80q", ast.String(clause))
	default:
		// ALGORITHM, LOCK and the physical table options.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return request, catalog.ValidateTable(table)
}

func newUnknownColumnError(table *protocol.Table, name ast.ColIdent) error {
	return sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", name.String(), table.Name)
}

func addColumn(
	table *protocol.Table, clause *ast.DDL, evaluate Evaluator, isUpgraded bool,
) (*protocol.ChangeSchemaRequest, error) {
	node := clause.TableSpec.Columns[0]
	if bool(node.Type.Autoincrement) || node.Type.KeyOpt != columnKeyNone && !isDeclaredUnique(node) {
		return nil, syntax.NewUnsupportedError("adding a primary key or AUTO_INCREMENT column")
	}
	column, err := newColumn(node, table.Collation, evaluate)
	if err != nil {
		return nil, err
	}
	appendColumn(table, column)
	if isUpgraded {
		reserveNullMarkers(table, column)
	}
	if err = applyConstraint(&protocol.Table{Columns: []*protocol.Column{column}}, node.Type.Constraint); err == nil {
		err = setMissingValue(column, node.Type.Default, evaluate)
	}
	operation := &protocol.AddColumn{TableId: table.Id, Column: column}
	if order := clause.ColumnOrder; order != nil && order.First {
		operation.First = true
	} else if order != nil {
		previous := findColumn(table, order.AfterColumn.String())
		if previous == nil || previous == column {
			return nil, newUnknownColumnError(table, order.AfterColumn)
		}
		operation.AfterColumnId = &previous.Id
	}
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AddColumn{AddColumn: operation}}, err
}

// setMissingValue sets the value that an added column has in the existing rows.
func setMissingValue(column *protocol.Column, defaultNode ast.Expr, evaluate Evaluator) (err error) {
	var value rowcodec.Value
	switch {
	case strings.HasPrefix(column.DefaultSql, "("):
		return syntax.NewUnsupportedError("adding a column with an expression as default; add it, then ALTER COLUMN ... SET DEFAULT")
	case column.DefaultSql != "":
		if value, err = evaluateDefault(column, defaultNode, evaluate); err != nil {
			return err
		}
	case !column.Nullable:
		columnType, err := rowcodec.NewType(column.Type)
		if err != nil {
			return err
		}
		var hasZero bool
		if value, hasZero = columnType.GetZeroValue(); !hasZero {
			return newMissingDefaultError(column)
		}
	}
	column.MissingValue = rowcodec.EncodeMissingValue(value)
	return nil
}

func createIndex(table *protocol.Table, clause *ast.DDL, isUpgraded bool) (*protocol.ChangeSchemaRequest, error) {
	specification := clause.IndexSpec
	if clause.IfNotExists && findIndex(table, specification.ToName.String()) >= 0 {
		return nil, nil
	}
	kind := strings.ToLower(specification.Type)
	if specification.Predicate != nil {
		return nil, syntax.NewUnsupportedError("partial indexes")
	}
	err := addIndexDefinition(table, &ast.IndexDefinition{Fields: specification.Fields, Info: &ast.IndexInfo{
		Name: specification.ToName, Primary: kind == ast.PrimaryStr, Unique: kind == ast.UniqueStr,
		Spatial: kind == ast.SpatialStr, Fulltext: kind == ast.FulltextStr, Vector: kind == ast.VectorStr,
	}})
	if err != nil {
		return nil, err
	}
	operation := &protocol.CreateIndex{TableId: table.Id, Index: table.Indexes[len(table.Indexes)-1]}
	err = setIndexScope(table, operation.Index, specification.Options, isUpgraded)
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateIndex{CreateIndex: operation}}, err
}

func dropIndex(table *protocol.Table, name string, isPrimary, ifExists bool) (*protocol.ChangeSchemaRequest, error) {
	position := findIndex(table, name)
	switch {
	case isPrimary || strings.EqualFold(name, "primary"):
		return nil, syntax.NewUnsupportedError("dropping the primary key")
	case position < 0 && ifExists:
		return nil, nil
	case position < 0:
		return nil, sqlerror.New(sqlerror.CannotDropColumnOrIndex, "Can't DROP INDEX '%s'; check that it exists", name)
	}
	operation := &protocol.DropIndex{TableId: table.Id, Name: table.Indexes[position].Name}
	table.Indexes = slices.Delete(table.Indexes, position, position+1)
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropIndex{DropIndex: operation}}, nil
}
