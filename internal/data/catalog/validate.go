package catalog

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Limits of a table definition.
const (
	MaxNameLength      = 64
	MaxColumnCount     = 1017
	MaxIndexCount      = 64
	MaxKeyColumnCount  = 16
	MaxDefinitionBytes = 256 << 10

	maxFixedLength   = 255
	maxVariableBytes = 65535
)

// ValidateName checks an identifier. code is the error for a malformed one,
// such as sqlerror.WrongTableName.
func ValidateName(name string, code sqlerror.Code) error {
	if utf8.RuneCountInString(name) > MaxNameLength {
		return sqlerror.New(sqlerror.IdentifierTooLong, "Identifier name '%.100s' is too long; the maximum is %d characters", name, MaxNameLength)
	}
	if name == "" || strings.HasSuffix(name, " ") || strings.ContainsRune(name, 0) || !utf8.ValidString(name) {
		return sqlerror.New(code, "Incorrect name %q: expected non-empty UTF-8 without NUL or a trailing space", name)
	}
	return nil
}

// ValidateTable checks a table definition. Its table, group and index ids may
// be unassigned and its Layout nil.
func ValidateTable(table *protocol.Table) error { return validateTable(table, true) }

// ValidateStoredTable is ValidateTable for a definition that may come from a backup. Earlier
// releases could leave an AUTO_INCREMENT column without a key, which does the rows no harm.
func ValidateStoredTable(table *protocol.Table) error { return validateTable(table, false) }

func validateTable(table *protocol.Table, requiresAutoIncrementKey bool) error {
	if err := ValidateName(table.GetName(), sqlerror.WrongTableName); err != nil {
		return err
	}
	if err := validateCounts(table); err != nil {
		return err
	}
	if table.Layout == nil {
		table = table.CloneVT()
		table.Layout = hashvector.NewLayout(len(table.PartitionColumnIds))
	}
	schema, err := rowcodec.NewSchema(table)
	if err != nil {
		return err
	}
	for columnIndex := range schema.GetVisibleColumns() {
		if err := validateColumn(schema, columnIndex, requiresAutoIncrementKey); err != nil {
			return err
		}
	}
	indexes := append([]*rowcodec.Index{schema.Primary}, schema.AllIndexes...)
	for position, index := range indexes {
		if slices.ContainsFunc(indexes[:position], func(other *rowcodec.Index) bool { return strings.EqualFold(other.Name, index.Name) }) {
			return sqlerror.New(sqlerror.DuplicateIndexName, "Duplicate key name '%s'", index.Name)
		}
		if err := validateIndex(schema, index); err != nil {
			return err
		}
	}
	return validatePartitionColumns(schema)
}

// ValidateColumnCount refuses a table with columnCount visible columns if that exceeds MaxColumnCount.
func ValidateColumnCount(columnCount int) error {
	if columnCount > MaxColumnCount {
		return sqlerror.New(sqlerror.TooManyColumns, "Too many columns: %d; the maximum is %d", columnCount, MaxColumnCount)
	}
	return nil
}

// ValidateIndexCount refuses a table with indexCount secondary indexes if that exceeds MaxIndexCount.
func ValidateIndexCount(indexCount int) error {
	if indexCount > MaxIndexCount {
		return sqlerror.New(sqlerror.TooManyIndexes, "Too many keys specified; max %d keys allowed", MaxIndexCount)
	}
	return nil
}

// ValidateKeyPartCount requires partCount to be between 1 and MaxKeyColumnCount.
func ValidateKeyPartCount(keyName string, partCount int) error {
	if partCount == 0 || partCount > MaxKeyColumnCount {
		return sqlerror.New(sqlerror.TooManyKeyColumns, "Key '%s' has %d parts; 1 to %d are allowed", keyName, partCount, MaxKeyColumnCount)
	}
	return nil
}

func validateCounts(table *protocol.Table) error {
	switch err := cmp.Or(ValidateColumnCount(table.CountVisibleColumns()), ValidateIndexCount(len(table.Indexes))); {
	case table.CountVisibleColumns() == 0:
		return sqlerror.New(sqlerror.TableWithoutColumns, "A table must have at least 1 column")
	case err != nil:
		return err
	case len(table.PrimaryKeyColumnIds) == 0:
		return sqlerror.New(sqlerror.PrimaryKeyRequired, "Table '%s' requires a primary key until every node is upgraded", table.Name)
	case len(table.PartitionColumnIds) == 0 || len(table.PartitionColumnIds) > hashvector.MaxColumnCount:
		return sqlerror.New(sqlerror.TooManyPartitionColumns, "Table '%s' has %d partition columns; use PARTITION BY KEY with 1 to %d",
			table.Name, len(table.PartitionColumnIds), hashvector.MaxColumnCount)
	case table.SizeVT() > MaxDefinitionBytes:
		return sqlerror.New(sqlerror.TooManyColumns, "The definition of table '%s' has %d bytes; the maximum is %d", table.Name, table.SizeVT(), MaxDefinitionBytes)
	}
	return nil
}

func validateColumn(schema *rowcodec.Schema, columnIndex int, requiresAutoIncrementKey bool) error {
	column := schema.Columns[columnIndex]
	if err := ValidateName(column.Name, sqlerror.WrongColumnName); err != nil {
		return err
	}
	if schema.FindColumn(column.Name) != columnIndex {
		return sqlerror.New(sqlerror.DuplicateColumn, "Duplicate column name '%s'", column.Name)
	}
	maxLength := column.Length
	switch column.Kind {
	case protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_BINARY:
		maxLength = maxFixedLength
	case protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_VARBINARY:
		maxLength = uint64(maxVariableBytes / column.Collation.MaxCharacterBytes)
	}
	if column.Length > maxLength {
		return sqlerror.New(sqlerror.ColumnLengthTooBig, "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead", column.Name, maxLength)
	}
	if column.Definition.OnUpdateSql != "" && column.ValueKind != rowcodec.KindDateTime {
		return sqlerror.New(sqlerror.InvalidOnUpdate, "Invalid ON UPDATE clause for '%s' column", column.Name)
	}
	if column.Definition.AutoIncrement {
		return validateAutoIncrement(schema, columnIndex, requiresAutoIncrementKey)
	}
	if column.ValueKind == rowcodec.KindEnum {
		return validateEnum(column)
	}
	return nil
}

func validateAutoIncrement(schema *rowcodec.Schema, columnIndex int, requiresKey bool) error {
	if column := schema.Columns[columnIndex]; !column.ValueKind.IsInteger() || column.IsBit() {
		return sqlerror.New(sqlerror.WrongColumnSpecifier, "Incorrect column specifier for column '%s': AUTO_INCREMENT needs an integer type", column.Name)
	}
	hasColumn := func(index *rowcodec.Index) bool { return slices.Contains(index.Columns, columnIndex) }
	firstIndex := slices.IndexFunc(schema.Columns, func(column *rowcodec.Column) bool { return column.Definition.AutoIncrement })
	if firstIndex != columnIndex || requiresKey && !hasColumn(schema.Primary) && !slices.ContainsFunc(schema.AllIndexes, hasColumn) {
		return sqlerror.New(sqlerror.WrongAutoIncrementKey, "Incorrect table definition; there can be only one auto column and it must be defined as a key")
	}
	return nil
}

func validateEnum(column *rowcodec.Column) error {
	if len(column.EnumValues) == 0 {
		return sqlerror.New(sqlerror.WrongColumnSpecifier, "ENUM column '%s' has no values", column.Name)
	}
	seen := map[string]bool{}
	for _, label := range column.EnumValues {
		key := string(column.Collation.AppendKey(nil, label))
		if seen[key] {
			return sqlerror.New(sqlerror.DuplicateEnumValue, "Column '%s' has duplicated value '%s' in ENUM", column.Name, label)
		}
		seen[key] = true
	}
	return nil
}

func validateIndex(schema *rowcodec.Schema, index *rowcodec.Index) error {
	if err := ValidateName(index.Name, sqlerror.WrongIndexName); err != nil {
		return err
	}
	if err := ValidateKeyPartCount(index.Name, len(index.Columns)); err != nil {
		return err
	}
	var byteCount uint64
	for position, columnIndex := range index.Columns {
		prefixLength := uint64(index.GetPrefixLength(columnIndex))
		switch column := schema.Columns[columnIndex]; {
		case slices.Index(index.Columns, columnIndex) != position:
			return sqlerror.New(sqlerror.DuplicateColumn, "Duplicate column name '%s'", column.Name)
		case column.Kind == protocol.TypeKind_TYPE_JSON:
			return sqlerror.New(sqlerror.JSONInKey, "JSON column '%s' cannot be used in key specification", column.Name)
		case prefixLength != 0 && (prefixLength > column.Length || !column.ValueKind.IsString()):
			return NewKeyPrefixError(column.Name, prefixLength)
		case prefixLength != 0 && slices.Contains(schema.Primary.Columns, columnIndex): // An entry needs all of it to find its row.
			return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support a prefix of the primary key column '%s' in key '%s'", column.Name, index.Name)
		case column.IsLargeObject() && prefixLength == 0:
			return sqlerror.New(sqlerror.BlobInKey, "BLOB/TEXT column '%s' used in key specification without a key length", column.Name)
		case column.Nullable && index == schema.Primary:
			return sqlerror.New(sqlerror.NullablePrimaryKey, "All parts of a PRIMARY KEY must be NOT NULL, but '%s' is nullable", column.Name)
		case column.ValueKind == rowcodec.KindString || column.ValueKind == rowcodec.KindBytes:
			byteCount += cmp.Or(prefixLength, column.Length) * uint64(column.Collation.MaxCharacterBytes)
		}
	}
	if byteCount > rowcodec.MaxDeclaredKeyBytes {
		return sqlerror.New(sqlerror.KeyTooLong, "Specified key '%s' was too long; max key length is %d bytes", index.Name, rowcodec.MaxDeclaredKeyBytes)
	}
	// The uniqueness of a local index is checked within one partition.
	for _, columnIndex := range schema.PartitionColumns {
		if index.Unique && index.Global == nil && !slices.Contains(index.Columns, columnIndex) {
			return sqlerror.New(sqlerror.KeyLacksPartitionColumn,
				"Unique key '%s' must include all partition columns, but lacks '%s'; add the column, or choose others with PARTITION BY KEY",
				index.Name, schema.Columns[columnIndex].Name)
		}
	}
	return nil
}

// NewKeyPrefixError refuses the prefix of a column in an index.
func NewKeyPrefixError(columnName string, prefixLength uint64) error {
	return sqlerror.New(sqlerror.WrongKeyPrefix, "Incorrect prefix key; column '%s' is no string, or is shorter than %d", columnName, prefixLength)
}

func validatePartitionColumns(schema *rowcodec.Schema) error {
	for position, columnIndex := range schema.PartitionColumns {
		if slices.Index(schema.PartitionColumns, columnIndex) != position {
			return sqlerror.New(sqlerror.DuplicatePartitionColumn, "Duplicate partition field name '%s'", schema.Columns[columnIndex].Name)
		}
	}
	return nil
}
