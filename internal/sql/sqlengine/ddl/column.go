package ddl

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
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
	"middleint": "mediumint", "float4": "float", "float8": "double",
	"long": "mediumtext", "long varchar": "mediumtext", "long varbinary": "mediumblob",
	"real": "double", "double precision": "double", "character": "char", "nchar": "char", "national char": "char",
	"national character": "char", "char varying": "varchar", "character varying": "varchar", "nvarchar": "varchar",
	"nchar varchar": "varchar", "nchar varying": "varchar", "national varchar": "varchar",
	"national char varying": "varchar", "national character varying": "varchar",
}

// Evaluator computes a constant expression as the session would store it in column.
type Evaluator func(node ast.Expr, column *rowcodec.Column) (rowcodec.Value, error)

func newColumn(node *syntax.ColumnDefinition, tableCollation string, evaluate Evaluator) (*protocol.Column, error) {
	columnType, err := newColumnType(node, tableCollation)
	if err != nil {
		return nil, err
	}
	column := &protocol.Column{
		Name: node.Name, Type: columnType, AutoIncrement: node.IsAutoIncrement,
		Nullable: !node.IsNotNull && !node.IsAutoIncrement, Comment: node.Comment, HasNoDefault: node.HasNoDefault,
	}
	if node.Generation != nil {
		if err := setGeneration(column, node); err != nil {
			return nil, err
		}
	}
	if node.OnUpdate != nil {
		if column.OnUpdateSql = formatCurrentTimestamp(node.OnUpdate, columnType); column.OnUpdateSql == "" || !hasClockScale(node.OnUpdate, columnType) {
			return nil, sqlerror.New(sqlerror.InvalidOnUpdate, "Invalid ON UPDATE clause for '%s' column", node.Name)
		}
	}
	return column, setDefault(column, node.Default, evaluate)
}

func newColumnType(node *syntax.ColumnDefinition, tableCollation string) (_ *protocol.ColumnType, err error) {
	written, hasLength := node.Type.Name, node.Type.Length != ast.NoSize
	name := cmp.Or(typeSynonyms[written], written)
	if err := checkTypeAttributes(node, name); err != nil {
		return nil, err
	}
	characterSet := node.Type.CharacterSet
	if strings.HasPrefix(written, "n") && (name == "char" || name == "varchar") { // NCHAR and its synonyms.
		characterSet = cmp.Or(characterSet, "utf8mb3")
	}
	result := &protocol.ColumnType{
		Unsigned: node.IsUnsigned, Length: uint64(max(node.Type.Length, 0)), Scale: uint32(max(node.Type.Scale, 0)),
	}
	for _, size := range largeObjectSizes {
		isSelected := name == size.prefix+"text" || name == size.prefix+"blob"
		if hasLength && (name == "text" || name == "blob") {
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
		if node.Type.Scale == 0 {
			return nil, syntax.NewUnsupportedError("%s(M,0); use DECIMAL(M,0) or DOUBLE", strings.ToUpper(name))
		} else if node.Type.Scale != ast.NoSize {
			result.Length = max(result.Length, 1)
			break
		} else if result.Length > maxFloatPrecision {
			result.Kind = protocol.TypeKind_TYPE_DOUBLE
		}
		result.Length = 0
	case "datetime", "timestamp", "time":
		result.Length, result.Scale = 0, uint32(result.Length)
	case "char", "binary", "bit":
		if !hasLength {
			result.Length = 1
		}
	case "varchar", "varbinary":
		if !hasLength {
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
		result.Collation, err = ResolveCollation(characterSet, node.Collation, tableCollation)
		if err == nil && node.HasBinaryCollation {
			characterSet, _, _ = strings.Cut(result.Collation, "_")
			result.Collation, err = ResolveCollation("", characterSet+"_bin", "")
		}
		convertBinaryString(result)
	}
	return result, err
}

// checkTypeAttributes refuses the attributes that have no meaning for the type name.
func checkTypeAttributes(node *syntax.ColumnDefinition, name string) error {
	hasFraction := name == "decimal" || name == "float" || name == "double"
	isText := strings.HasSuffix(name, "char") || strings.HasSuffix(name, "text") || name == "enum" || name == "set"
	var attribute string
	switch {
	case node.IsUnsigned && !hasFraction && !strings.HasSuffix(name, "int") && name != "year":
		attribute = "UNSIGNED"
	case node.Type.Scale != ast.NoSize && !hasFraction:
		attribute = "scale"
	case node.Type.Length != ast.NoSize && (name == "date" || name == "json" || name == "enum"):
		attribute = "length"
	case !isText && (node.HasBinaryCollation || node.Type.CharacterSet != ""):
		attribute = "character set"
	default:
		return nil
	}
	return sqlerror.New(sqlerror.Syntax, "syntax error: the type %s of column '%s' has no %s", strings.ToUpper(name), node.Name, attribute)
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
	call, ok := node.(*ast.Call)
	if !ok || !slices.Contains([]string{"now", "current_timestamp", "localtime", "localtimestamp"}, call.Name) ||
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
	_, isParenthesized := node.(ast.Tuple)
	node = ast.StripParentheses(unwrapQuotedDefault(column, node))
	isLiteral, err := classifyDefault(node)
	if err != nil {
		return err
	}
	value, err := evaluateDefault(column, node, evaluate)
	switch {
	case err != nil:
		return err
	case isParenthesized && !value.IsNull() && dependsOnEvaluation(node, column.Type), isCoarserClock(node, column.Type):
		column.DefaultSql = "(" + ast.Format(node) + ")"
	case formatCurrentTimestamp(node, column.Type) != "" && !hasClockScale(node, column.Type):
		return newInvalidDefaultError(column)
	case !isLiteral:
		column.DefaultSql = cmp.Or(formatCurrentTimestamp(node, column.Type), "("+ast.Format(node)+")")
	case column.Type.Kind == protocol.TypeKind_TYPE_BIT && !value.IsNull():
		column.DefaultSql = fmt.Sprintf("b'%b'", value.Uint())
	case value.Kind() == rowcodec.KindFloat && value.Scale() == 0:
		column.DefaultSql = formatFloatExactly(value)
	case value.Kind().IsNumber():
		column.DefaultSql = value.String()
	case value.Kind() == rowcodec.KindBytes:
		column.DefaultSql = fmt.Sprintf("X'%X'", value.Bytes())
	case !value.IsNull():
		column.DefaultSql = ast.QuoteString(value.String())
	}
	return nil
}

// dependsOnEvaluation reports whether node means something else as an expression than as a plain default: a
// TIMESTAMP is in the zone of the inserting session, and NOW has its own fractional digits, not the column's.
func dependsOnEvaluation(node ast.Expr, columnType *protocol.ColumnType) bool {
	if formatCurrentTimestamp(node, columnType) == "" {
		return columnType.Kind == protocol.TypeKind_TYPE_TIMESTAMP
	}
	return !hasClockScale(node, columnType)
}

// hasClockScale reports whether node, a call of NOW or a synonym, has the fractional digits of columnType.
func hasClockScale(node ast.Expr, columnType *protocol.ColumnType) bool {
	scale, isClock := getClockScale(node)
	return isClock && scale == int(columnType.Scale)
}

// isCoarserClock reports whether node is NOW with some but not all fractional digits of columnType, as MariaDB's dumps can have it.
func isCoarserClock(node ast.Expr, columnType *protocol.ColumnType) bool {
	if formatCurrentTimestamp(node, columnType) == "" {
		return false
	}
	scale, _ := getClockScale(node)
	return scale > 0 && scale < int(columnType.Scale)
}

func getClockScale(node ast.Expr) (scale int, isClock bool) {
	call := *node.(*ast.Call)
	call.Name = "now"
	return scalar.GetClockScale(&call)
}

// formatFloatExactly gives more than the six digits of a FLOAT's text if those are another value.
func formatFloatExactly(value rowcodec.Value) string {
	if shown, _ := strconv.ParseFloat(value.String(), 32); shown == value.ToDouble() {
		return value.String()
	}
	return rowcodec.NewDouble(value.ToDouble()).String()
}

// parseDefaultInstant returns the default of a TIMESTAMP column in UTC, if it is a literal.
func parseDefaultInstant(column *protocol.Column) (instant rowcodec.Value, isLiteral bool) {
	if column.Type.Kind != protocol.TypeKind_TYPE_TIMESTAMP {
		return instant, false
	}
	return rowcodec.ParseDateTime(strings.Trim(column.DefaultSql, "'"))
}

// LocalizeDefault returns the default of column as a session in location shows it.
func LocalizeDefault(column *protocol.Column, location *time.Location) string {
	if instant, isLiteral := parseDefaultInstant(column); isLiteral && location != time.UTC {
		return ast.QuoteString(rowcodec.NewLocalDateTime(instant.Time(), location, instant.Scale()).String())
	}
	return column.DefaultSql
}

// FormatDefaultForInsert returns SQL that stores the default of column in a session in location. A
// TIMESTAMP literal gets a UTC offset, because its local time may be one that the clock repeats.
func FormatDefaultForInsert(column *protocol.Column, location *time.Location) string {
	if instant, isLiteral := parseDefaultInstant(column); isLiteral && location != time.UTC {
		return ast.QuoteString(instant.String() + "+00:00")
	}
	return column.DefaultSql
}

func classifyDefault(node ast.Expr) (isLiteral bool, err error) {
	isLiteral = true
	ast.Walk(node, func(part ast.Expr) {
		switch part := part.(type) {
		case *ast.Literal, *ast.Unary:
		case ast.Tuple: // MySQL prints DEFAULT (-1) as (-(1)).
			isLiteral = isLiteral && len(part) == 1
		case *ast.Subquery, *ast.Column, *ast.Variable, *ast.Parameter:
			err = syntax.NewUnsupportedError("columns, variables, placeholders or subqueries in a default")
		default:
			isLiteral = false
		}
	})
	return isLiteral, err
}

func evaluateDefault(definition *protocol.Column, node ast.Expr, evaluate Evaluator) (rowcodec.Value, error) {
	columnType, err := rowcodec.NewType(definition.Type)
	if err != nil {
		return rowcodec.Value{}, err
	}
	value, err := evaluate(node, &rowcodec.Column{Type: columnType, Definition: definition, Name: definition.Name, Nullable: definition.Nullable})
	if err != nil || definition.AutoIncrement {
		return value, newInvalidDefaultError(definition)
	}
	return value, nil
}

func newInvalidDefaultError(column *protocol.Column) error {
	return sqlerror.New(sqlerror.InvalidDefault, "Invalid default value for '%s'", column.Name)
}
