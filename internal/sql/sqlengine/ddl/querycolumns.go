package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// AddQueryColumns returns a copy of statement with a column for each field of result, that of its query.
// As in MySQL, those follow the columns that only statement declares. A declared column replaces the field of its name.
func AddQueryColumns(statement *syntax.CreateTable, result *scalar.Relation, location *time.Location) (*syntax.CreateTable, error) {
	fields := result.Fields
	if err := cmp.Or(catalog.ValidateColumnCount(len(fields)), catalog.ValidateColumnCount(len(statement.Columns))); err != nil {
		return nil, err
	}
	declared := slices.Clone(statement.Columns)
	var selected []*syntax.ColumnDefinition
	for _, field := range fields {
		index := slices.IndexFunc(declared, func(column *syntax.ColumnDefinition) bool { return strings.EqualFold(column.Name, field.Name) })
		if index >= 0 {
			selected, declared = append(selected, declared[index]), slices.Delete(declared, index, index+1)
			continue
		}
		column, err := defineQueryColumn(field, result.HasImplicitGroup, location)
		if err != nil {
			return nil, err
		}
		selected = append(selected, column)
	}
	extended := *statement
	extended.Columns = append(declared, selected...)
	return &extended, nil
}

func defineQueryColumn(field scalar.Field, isNullable bool, location *time.Location) (*syntax.ColumnDefinition, error) {
	if err := catalog.ValidateName(field.Name, sqlerror.WrongColumnName); err != nil {
		return nil, sqlerror.New(sqlerror.WrongColumnName, "Incorrect column name '%.100s'; give the select item an alias", field.Name)
	}
	text, hasNoDefault := "`c` "+formatComputedType(field.Type), false
	if field.Schema != nil && (field.Source != nil || field.IsBit()) {
		column := *field.Schema.Columns[field.SchemaColumnIndex]
		original := column.Definition
		isDerived := field.IsNullable || field.Source == nil // It comes from a view, a derived table, a union or ROLLUP.
		column.Nullable = column.Nullable || isNullable || isDerived || field.Source.IsOptional
		column.Definition = &protocol.Column{Type: original.Type, DefaultSql: original.DefaultSql, OnUpdateSql: original.OnUpdateSql, Comment: original.Comment}
		if isDerived { // As in MySQL, it keeps no automatic time.
			if column.Definition.OnUpdateSql = ""; strings.HasPrefix(original.DefaultSql, currentTimestamp) {
				column.Definition.DefaultSql = ""
			}
		}
		if original.AutoIncrement {
			column.Definition.DefaultSql = "0"
		}
		text, hasNoDefault = formatColumn(&protocol.Table{}, &column, "", location), original.HasNoDefault
	}
	parsed, err := syntax.Parse("CREATE TABLE t ("+text+")", syntax.Options{IsStored: true})
	if err != nil {
		return nil, err
	}
	definition := parsed.Node.(*syntax.CreateTable).Columns[0]
	definition.Name, definition.IsExplicitlyNullable, definition.HasNoDefault = field.Name, false, hasNoDefault
	return definition, nil
}

// formatComputedType returns the widest column type for the values of an expression, whose length is not derived.
func formatComputedType(t scalar.Type) string {
	switch {
	case t.IsJSON:
		return "json"
	case t.Kind == rowcodec.KindNull:
		return "varbinary(0)"
	case t.Collation == rowcodec.BinaryCollation:
		return "longblob"
	case t.Kind.IsString():
		return "longtext COLLATE " + t.Collation.Name
	case t.Kind == rowcodec.KindDecimal:
		return fmt.Sprintf("decimal(%d,%d)", rowcodec.MaxDecimalPrecision, min(t.Scale, rowcodec.MaxDecimalScale))
	case t.Kind == rowcodec.KindDateTime:
		return fmt.Sprintf("datetime(%d)", t.Scale)
	case t.Kind == rowcodec.KindTime:
		return fmt.Sprintf("time(%d)", t.Scale)
	}
	name := map[rowcodec.Kind]string{
		rowcodec.KindInt: "bigint", rowcodec.KindUint: "bigint unsigned", rowcodec.KindFloat: "float", rowcodec.KindDouble: "double", rowcodec.KindDate: "date",
	}[t.Kind]
	if t.Scale > 0 {
		name += fmt.Sprintf("(255,%d)", t.Scale)
	}
	return name
}
