package ddl

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const currentTimestamp = "CURRENT_TIMESTAMP"

// largeObjectSizes lists the TEXT and BLOB types by size.
var largeObjectSizes = []struct {
	prefix    string
	byteCount uint64
}{{"tiny", 1<<8 - 1}, {"", 1<<16 - 1}, {"medium", 1<<24 - 1}, {"long", math.MaxUint32}}

var typeSynonyms = map[string]string{
	"bool": "tinyint", "boolean": "tinyint", "integer": "int", "int1": "tinyint", "int2": "smallint", "int3": "mediumint",
	"int4": "int", "int8": "bigint", "numeric": "decimal", "dec": "decimal", "fixed": "decimal",
	"real": "double", "double precision": "double", "character": "char", "nchar": "char", "national char": "char",
	"national character": "char", "char varying": "varchar", "character varying": "varchar", "nvarchar": "varchar",
	"nchar varchar": "varchar", "nchar varying": "varchar", "national varchar": "varchar",
	"national char varying": "varchar", "national character varying": "varchar",
}

// Evaluator computes a constant expression as the session would store it in column.
type Evaluator func(node ast.Expr, column *rowcodec.Column) (rowcodec.Value, error)

func newColumn(node *ast.ColumnDefinition, tableCollation string, evaluate Evaluator) (*protocol.Column, error) {
	name, attributes := node.Name.String(), &node.Type
	switch {
	case attributes.GeneratedExpr != nil:
		return nil, syntax.NewUnsupportedError("generated columns (column '%s')", name)
	case attributes.ForeignKeyDef != nil:
		return nil, syntax.NewUnsupportedError("foreign keys (column '%s')", name)
	case bool(attributes.Zerofill):
		return nil, syntax.NewUnsupportedError("ZEROFILL (column '%s')", name)
	}
	columnType, err := newColumnType(attributes, tableCollation)
	if err != nil {
		return nil, err
	}
	column := &protocol.Column{
		Name: name, Type: columnType, AutoIncrement: bool(attributes.Autoincrement),
		Nullable: !bool(attributes.NotNull || attributes.Autoincrement),
	}
	if attributes.Comment != nil {
		column.Comment = string(attributes.Comment.Val)
	}
	if attributes.OnUpdate != nil {
		if column.OnUpdateSql = formatCurrentTimestamp(attributes.OnUpdate, columnType); column.OnUpdateSql == "" {
			return nil, sqlerror.New(sqlerror.InvalidOnUpdate, "Invalid ON UPDATE clause for '%s' column", name)
		}
	}
	return column, setDefault(column, attributes.Default, evaluate)
}

func parseSize(literal *ast.SQLVal) uint64 {
	if literal == nil {
		return 0
	}
	// ParseUint saturates, and validation refuses a size that large.
	size, _ := strconv.ParseUint(string(literal.Val), 10, 32)
	return size
}

func newColumnType(node *ast.ColumnType, tableCollation string) (_ *protocol.ColumnType, err error) {
	written := strings.ToLower(node.Type)
	name := cmp.Or(typeSynonyms[written], written)
	result := &protocol.ColumnType{Unsigned: bool(node.Unsigned), Length: parseSize(node.Length), Scale: uint32(parseSize(node.Scale))}
	for _, size := range largeObjectSizes {
		isSelected := name == size.prefix+"text" || name == size.prefix+"blob"
		if node.Length != nil && (name == "text" || name == "blob") {
			isSelected = result.Length*map[string]uint64{"text": 4, "blob": 1}[name] <= size.byteCount
		}
		if isSelected {
			name, result.Length = name[len(name)-len("text"):], size.byteCount
			break
		}
	}
	result.Kind = protocol.TypeKind(protocol.TypeKind_value["TYPE_"+strings.ToUpper(name)])
	switch name {
	case "tinyint", "smallint", "mediumint", "int", "bigint":
		// As in MySQL 8, only the width that marks a boolean is kept.
		isBoolean := strings.HasPrefix(written, "bool") || name == "tinyint" && result.Length == 1
		if result.Length = 0; isBoolean {
			result.Length = 1
		}
	case "decimal":
		result.Length = cmp.Or(result.Length, 10)
	case "float", "double":
		const maxFloatPrecision = 24
		if node.Scale != nil {
			return nil, syntax.NewUnsupportedError("%s(M,D); use DECIMAL(M,D) or DOUBLE", strings.ToUpper(name))
		} else if result.Length > maxFloatPrecision {
			result.Kind = protocol.TypeKind_TYPE_DOUBLE
		}
		result.Length = 0
	case "datetime", "timestamp", "time":
		result.Length, result.Scale = 0, uint32(result.Length)
	case "char", "binary":
		if node.Length == nil {
			result.Length = 1
		}
	case "varchar", "varbinary":
		if node.Length == nil {
			return nil, sqlerror.New(sqlerror.Syntax, "syntax error: %s requires a length", strings.ToUpper(name))
		}
	case "enum":
		for _, label := range node.EnumValues {
			result.EnumValues = append(result.EnumValues, strings.TrimRight(label, " "))
		}
	case "text", "blob", "date", "json":
	default:
		return nil, syntax.NewUnsupportedError("the column type %s", strings.ToUpper(written))
	}
	if slices.Contains([]string{"char", "varchar", "text", "enum"}, name) {
		if result.Collation, err = ResolveCollation(node.Charset, node.Collate, tableCollation); err == nil && node.BinaryCollate {
			characterSet, _, _ := strings.Cut(result.Collation, "_")
			result.Collation, err = ResolveCollation("", characterSet+"_bin", "")
		}
		convertBinaryString(result)
	}
	return result, err
}

// convertBinaryString turns a string type with CHARACTER SET binary into a binary type.
func convertBinaryString(columnType *protocol.ColumnType) {
	binaryKind, hasBinaryKind := map[protocol.TypeKind]protocol.TypeKind{
		protocol.TypeKind_TYPE_CHAR:    protocol.TypeKind_TYPE_BINARY,
		protocol.TypeKind_TYPE_VARCHAR: protocol.TypeKind_TYPE_VARBINARY,
		protocol.TypeKind_TYPE_TEXT:    protocol.TypeKind_TYPE_BLOB,
	}[columnType.Kind]
	if hasBinaryKind && columnType.Collation == rowcodec.BinaryCollation.Name {
		columnType.Kind, columnType.Collation = binaryKind, ""
	}
}

// ResolveCollation returns the collation that CHARACTER SET and COLLATE clauses
// select, or inheritedName if both are empty.
func ResolveCollation(characterSet, name, inheritedName string) (string, error) {
	collation, err := rowcodec.LookupCollation(cmp.Or(name, inheritedName))
	if err != nil || characterSet == "" {
		return getCollationName(collation), err
	}
	characterSetDefault, err := rowcodec.LookupCharacterSet(characterSet)
	switch {
	case err != nil || name == "":
		return getCollationName(characterSetDefault), err
	case collation.CharacterSet != characterSetDefault.CharacterSet:
		return "", sqlerror.New(sqlerror.CollationMismatch, "COLLATION '%s' is not valid for CHARACTER SET '%s'", name, characterSet)
	}
	return collation.Name, nil
}

func getCollationName(collation *rowcodec.Collation) string {
	if collation == nil {
		return ""
	}
	return collation.Name
}

// formatCurrentTimestamp returns "" unless node is the current time and the type has a time.
func formatCurrentTimestamp(node ast.Expr, columnType *protocol.ColumnType) string {
	call, ok := node.(*ast.FuncExpr)
	if !ok || !slices.Contains([]string{"now", "current_timestamp", "localtime", "localtimestamp"}, call.Name.Lowered()) ||
		columnType.Kind != protocol.TypeKind_TYPE_DATETIME && columnType.Kind != protocol.TypeKind_TYPE_TIMESTAMP {
		return ""
	}
	if columnType.Scale == 0 {
		return currentTimestamp
	}
	return fmt.Sprintf("%s(%d)", currentTimestamp, columnType.Scale)
}

// setDefault stores the default as a literal, as CURRENT_TIMESTAMP, or as an
// expression in parentheses. A TIMESTAMP literal is in UTC.
func setDefault(column *protocol.Column, node ast.Expr, evaluate Evaluator) error {
	column.DefaultSql = ""
	if node == nil {
		_, err := rowcodec.NewType(column.Type)
		return err
	}
	if parenthesized, ok := node.(*ast.ParenExpr); ok {
		return setDefault(column, parenthesized.Expr, evaluate)
	}
	isLiteral, err := classifyDefault(node)
	if err != nil {
		return err
	}
	value, err := evaluateDefault(column, node, evaluate)
	switch {
	case err != nil:
		return err
	case !isLiteral:
		column.DefaultSql = cmp.Or(formatCurrentTimestamp(node, column.Type), "("+ast.String(node)+")")
	case value.Kind().IsNumber():
		column.DefaultSql = value.String()
	case value.Kind() == rowcodec.KindBytes:
		column.DefaultSql = fmt.Sprintf("X'%X'", value.Bytes())
	case !value.IsNull():
		column.DefaultSql = syntax.QuoteString(value.String())
	}
	return nil
}

// LocalizeDefault returns the default of column for a session in location.
func LocalizeDefault(column *protocol.Column, location *time.Location) string {
	if column.Type.Kind != protocol.TypeKind_TYPE_TIMESTAMP || location == time.UTC {
		return column.DefaultSql
	}
	instant, isLiteral := rowcodec.ParseDateTime(strings.Trim(column.DefaultSql, "'"))
	if !isLiteral {
		return column.DefaultSql
	}
	_, offset := instant.Time().In(location).Zone()
	return syntax.QuoteString(rowcodec.NewDateTime(instant.Time().Add(time.Duration(offset)*time.Second), instant.Scale()).String())
}

func classifyDefault(node ast.Expr) (isLiteral bool, err error) {
	isLiteral = true
	err = ast.Walk(func(part ast.SQLNode) (bool, error) {
		switch part := part.(type) {
		case *ast.SQLVal:
			if part.Type == ast.ValArg {
				return false, syntax.NewUnsupportedError("placeholders in a default")
			}
		case *ast.NullVal, ast.BoolVal, *ast.UnaryExpr:
		case *ast.Subquery, *ast.ColName:
			return false, syntax.NewUnsupportedError("columns, variables or subqueries in a default")
		default:
			isLiteral = false
		}
		return true, nil
	}, node)
	return isLiteral, err
}

func evaluateDefault(definition *protocol.Column, node ast.Expr, evaluate Evaluator) (rowcodec.Value, error) {
	columnType, err := rowcodec.NewType(definition.Type)
	if err != nil {
		return rowcodec.Value{}, err
	}
	value, err := evaluate(node, &rowcodec.Column{Type: columnType, Definition: definition, Name: definition.Name, Nullable: definition.Nullable})
	if err != nil || definition.AutoIncrement {
		return value, sqlerror.New(sqlerror.InvalidDefault, "Invalid default value for '%s'", definition.Name)
	}
	return value, nil
}
