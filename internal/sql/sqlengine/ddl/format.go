package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// FormatTypeName returns the lower-case keyword of a type, such as "mediumtext".
func FormatTypeName(columnType *rowcodec.Type) string {
	name := strings.ToLower(columnType.GetName())
	for _, size := range largeObjectSizes {
		if (name == "text" || name == "blob") && columnType.Length <= size.byteCount {
			return size.prefix + name
		}
	}
	return name
}

// FormatType returns a type as MySQL 8 shows it, without its collation.
func FormatType(columnType *rowcodec.Type) string {
	text := FormatTypeName(columnType)
	switch {
	case columnType.IsLargeObject() || columnType.ValueKind == rowcodec.KindDate:
	case columnType.ValueKind == rowcodec.KindEnum:
		labels := make([]string, len(columnType.EnumValues))
		for index, label := range columnType.EnumValues {
			labels[index] = ast.QuoteString(label)
		}
		text += "(" + strings.Join(labels, ",") + ")"
	case columnType.ValueKind == rowcodec.KindDecimal || columnType.IsFixedFloating():
		text += fmt.Sprintf("(%d,%d)", columnType.Length, columnType.Scale)
	case columnType.Length > 0 || columnType.ValueKind.IsString():
		text += fmt.Sprintf("(%d)", columnType.Length)
	case columnType.Scale > 0:
		text += fmt.Sprintf("(%d)", columnType.Scale)
	}
	if columnType.Unsigned && columnType.ValueKind.IsNumber() && !columnType.IsBit() {
		text += " unsigned"
	}
	return text
}

// FormatCreateDatabase returns the text of SHOW CREATE DATABASE.
func FormatCreateDatabase(database *protocol.Database, ifNotExists bool) string {
	condition := ""
	if ifNotExists {
		condition = "/*!32312 IF NOT EXISTS*/ "
	}
	characterSet, collation := splitCollation(database.Collation)
	return fmt.Sprintf("CREATE DATABASE %s%s /*!40100 DEFAULT CHARACTER SET %s COLLATE %s */", condition, ast.QuoteName(database.Name), characterSet, collation)
}

func splitCollation(name string) (characterSet, collation string) {
	collation = cmp.Or(name, rowcodec.DefaultCollationName)
	characterSet, _, _ = strings.Cut(collation, "_")
	return characterSet, collation
}

// FormatCreateTable returns the text of SHOW CREATE TABLE, which MySQL and
// MariaDB also accept. It omits a nextAutoIncrement below 2.
func FormatCreateTable(schema *rowcodec.Schema, group *protocol.TableGroup, nextAutoIncrement uint64, location *time.Location) string {
	table := schema.Table
	characterSet, collation := splitCollation(table.Collation)
	var lines []string
	for _, column := range schema.GetVisibleColumns() {
		lines = append(lines, formatColumn(table, column, collation, location))
	}
	if table.PromotedKeyName != "" {
		lines = append(lines, "UNIQUE KEY "+ast.QuoteName(table.PromotedKeyName)+" "+formatColumnList(schema, schema.Primary.Columns))
	} else if !table.HasRowID() {
		lines = append(lines, "PRIMARY KEY "+formatColumnList(schema, schema.Primary.Columns))
	}
	for position, index := range schema.AllIndexes {
		if schema.IsDefined(index) {
			lines = append(lines, formatIndex(schema, position))
		}
	}
	for _, key := range ListForeignKeys(table) {
		lines = append(lines, catalog.FormatForeignKey(table, key))
	}
	for _, check := range listPortableChecks(table) {
		lines = append(lines, check.format())
	}
	text := fmt.Sprintf("CREATE TABLE %s (\n  %s\n) ENGINE=InnoDB", ast.QuoteName(table.Name), strings.Join(lines, ",\n  "))
	if nextAutoIncrement > 1 {
		text += fmt.Sprintf(" AUTO_INCREMENT=%d", nextAutoIncrement)
	}
	text += fmt.Sprintf(" DEFAULT CHARSET=%s COLLATE=%s", characterSet, collation)
	if table.Comment != "" {
		text += " COMMENT=" + ast.QuoteString(table.Comment)
	}
	if table.AutoIdCache != 0 {
		text += fmt.Sprintf(" %s AUTO_ID_CACHE=%d */", lexer.ExtensionCommentPrefix, table.AutoIdCache)
	}
	portable, extensions := formatPartitioning(schema)
	if portable != "" {
		text += "\n" + portable
	}
	if !group.Implicit {
		extensions += " TABLEGROUP = " + ast.QuoteName(group.Name) + " AUTO_CREATE"
	}
	if !table.Layout.EqualVT(hashvector.NewLayout(len(schema.PartitionColumns))) {
		extensions += fmt.Sprintf(" LAST_HASH_BITS = %d", table.Layout.LastHashBits)
	}
	if extensions != "" {
		text += "\n" + lexer.ExtensionCommentPrefix + extensions + " */"
	}
	return text
}

// formatPartitioning returns the PARTITION BY clause, if any, either for all servers or for an extension comment.
func formatPartitioning(schema *rowcodec.Schema) (portable, extension string) {
	if schema.Columns[schema.PartitionColumns[0]].Definition.IsRowId {
		return "", ""
	}
	clause := " PARTITION BY KEY " + formatColumnList(schema, schema.PartitionColumns)
	// A name with "*/" would end the comment.
	if hasPortablePartitioning(schema) || strings.Contains(clause, "*/") {
		return clause, ""
	}
	return "", clause
}

// hasPortablePartitioning reports whether each unique index has all partition columns, no index has a prefix of one, those fit in a key,
// the partition's file name is valid, and the table has no part in a foreign key, as MySQL and MariaDB require.
func hasPortablePartitioning(schema *rowcodec.Schema) bool {
	const maxFixedBytes = 30 // Of a DECIMAL. It also covers the length before a string.
	var byteCount uint64
	for _, columnIndex := range schema.PartitionColumns {
		column := schema.Columns[columnIndex]
		if byteCount += maxFixedBytes; column.ValueKind == rowcodec.KindString || column.ValueKind == rowcodec.KindBytes {
			byteCount += column.Length * uint64(column.Collation.MaxCharacterBytes)
		}
	}
	isShown := func(key *rowcodec.ForeignKey) bool { return !key.Definition.IsPending }
	isLinked := slices.ContainsFunc(schema.ForeignKeys, isShown) || slices.ContainsFunc(schema.References, isShown)
	excludesPartitioning := func(index *rowcodec.Index) bool {
		isMissing := func(columnIndex int) bool { return index.Unique && !slices.Contains(index.Columns, columnIndex) }
		hasPrefix := func(id uint32) bool { return schema.Table.FindIndexByID(index.ID).FindDeclaredPrefixLength(id) != 0 }
		return schema.IsDefined(index) && (slices.ContainsFunc(schema.PartitionColumns, isMissing) || slices.ContainsFunc(schema.Table.PartitionColumnIds, hasPrefix))
	}
	return !isLinked && byteCount <= rowcodec.MaxDeclaredKeyBytes && fitsPartitionFileName(schema.Table.Name) &&
		!slices.ContainsFunc(schema.AllIndexes, excludesPartitioning)
}

// fitsPartitionFileName reports whether InnoDB can create a partition of a table with name. It encodes a character in up to five bytes.
func fitsPartitionFileName(name string) bool {
	const maxFileNameBytes, encodedCharacterBytes = 255, 5
	byteCount := len("#p#p0.ibd")
	for _, character := range name {
		if character < utf8.RuneSelf && (character == '_' || unicode.IsLetter(character) || unicode.IsDigit(character)) {
			byteCount++
		} else {
			byteCount += encodedCharacterBytes
		}
	}
	return byteCount <= maxFileNameBytes
}

func formatColumnList(schema *rowcodec.Schema, columnIndexes []int) string {
	names := make([]string, len(columnIndexes))
	for position, columnIndex := range columnIndexes {
		names[position] = ast.QuoteName(schema.Columns[columnIndex].Name)
	}
	return "(" + strings.Join(names, ",") + ")"
}

func formatColumn(table *protocol.Table, column *rowcodec.Column, tableCollation string, location *time.Location) string {
	definition := column.Definition
	text := ast.QuoteName(column.Name) + " " + FormatType(column.Type)
	if definition.Type.Collation != "" && column.Collation.Name != tableCollation {
		text += " CHARACTER SET " + column.Collation.CharacterSet + " COLLATE " + column.Collation.Name
	}
	if generation := definition.Generation; generation != nil {
		text += " GENERATED ALWAYS AS (" + formatPortableRule(table, generation.Sql) + ") " + FormatStorage(generation)
	}
	switch {
	case !column.Nullable:
		text += " NOT NULL"
	case column.Kind == protocol.TypeKind_TYPE_TIMESTAMP:
		text += " NULL"
	}
	if definition.DefaultSql != "" || column.Nullable && !definition.HasNoDefault && definition.Generation == nil {
		text += " DEFAULT " + cmp.Or(formatDefault(definition, location), "NULL")
	}
	if definition.OnUpdateSql != "" {
		text += " ON UPDATE " + definition.OnUpdateSql
	}
	if definition.AutoIncrement {
		text += " AUTO_INCREMENT"
	}
	if definition.Comment != "" {
		text += " COMMENT " + ast.QuoteString(definition.Comment)
	}
	return text
}

// FormatStorage returns VIRTUAL or STORED.
func FormatStorage(generation *protocol.Generation) string {
	if generation.IsVirtual {
		return "VIRTUAL"
	}
	return "STORED"
}
