package rowcodec

import (
	"encoding/hex"
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func TestMain(m *testing.M) {
	// A -rapid.seed argument overrides this.
	_ = flag.Set("rapid.seed", "1")
	os.Exit(m.Run())
}

type testType struct {
	sql        string
	definition *protocol.ColumnType
}

var testTypes = []testType{
	{"TINYINT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TINYINT}},
	{"MEDIUMINT UNSIGNED", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_MEDIUMINT, Unsigned: true}},
	{"INT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT}},
	{"BIGINT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}},
	{"BIGINT UNSIGNED", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT, Unsigned: true}},
	{"DECIMAL(5,2)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 5, Scale: 2}},
	{"DECIMAL(3,3) UNSIGNED", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 3, Scale: 3, Unsigned: true}},
	{"DECIMAL(50,20)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 50, Scale: 20}},
	{"FLOAT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_FLOAT}},
	{"DOUBLE", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DOUBLE}},
	{"CHAR(4)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_CHAR, Length: 4}},
	{"VARCHAR(40)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 40}},
	{"VARCHAR(3) COLLATE utf8mb4_bin", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 3, Collation: "utf8mb4_bin"}},
	{"VARCHAR(40) COLLATE utf8mb3_unicode_ci", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 40, Collation: "utf8_unicode_ci"}},
	{"VARCHAR(40) COLLATE latin1_swedish_ci", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 40, Collation: "latin1_swedish_ci"}},
	{"VARCHAR(40) COLLATE ascii_bin", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 40, Collation: "ascii_bin"}},
	{"TINYTEXT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TEXT, Length: 255}},
	{"BINARY(3)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BINARY, Length: 3}},
	{"VARBINARY(40)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: 40}},
	{"ENUM('new','Paid','7')", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_ENUM, EnumValues: []string{"new", "Paid", "7"}}},
	{"DATE", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATE}},
	{"DATETIME", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATETIME}},
	{"DATETIME(3)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATETIME, Scale: 3}},
	{"TIMESTAMP(6)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIMESTAMP, Scale: 6}},
	{"TIME(1)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIME, Scale: 1}},
}

var testLiterals = strings.Split(`NULL|0|1|2|7|-1|127|128|-128|-129|16777215|16777216|2147483648|9007199254740993|`+
	`9223372036854775807|9223372036854775808|-9223372036854775808|-9223372036854775809|18446744073709551615|18446744073709551616|`+
	`7.0|7.5|6.5|-7.5|-0.4|0.9994|0.9995|999.994|999.995|127.49|123456789012345678901234567890.123456789012345678905|`+
	`7e0|6.5e0|7.5e0|-0.4e0|1.005e0|1e14|1e15|1.5e300|1e-15|1.25e-16|9007199254740992e0|1.8446744073709552e19|3.5e38|`+
	`'7'|'007'|' 7'|'7 '|'+7'|'7.0'|'7.5'|'-0.4'|'7e0'|'70e-1'|'1e400'|'.5'|'7abc'|'abc'|''|' '|'-'|'9007199254740993'|'18446744073709551615'|`+
	`'a'|'A'|'a  '|'á'|'a b'|'ß'|'ss'|'€'|'漢字'|'😀'|'😁'|'abcd      '|'abcde'|'paid'|'NEW '|'2'|0x41|0xA1|0x0007|0x610000|`+
	`'2024-02-29'|'2023-02-29'|'2024-2-9'|'24/02/29'|'20240229'|'240229'|'691231'|'700101'|'2024-13-01'|'2024-00-10'|'0000-00-00'|`+
	`'2024-02-29 23:59:58'|'2024-02-29T23:59:58'|'2024-02-29 10:30'|'20240229235958'|'2024-02-29 12:00:00.4996'|'2024-02-29 12:59:59.5'|`+
	`'2024-02-29 24:00:00'|'2024-02-29 x'|'1969-12-31 23:59:58.25'|'1970-01-01 00:00:01'|'2038-01-19 03:14:08'|'9999-12-31 23:59:59'|'0001-01-01'|`+
	`20240229|240229|10229|20240229235958|20240229235958.25|`+
	`'12:30'|'-01:02:03.45'|'838:59:59'|'839:00:00'|'1 02:03:04'|'10:60:00'|123059|'5959'`, "|")

func parseLiteral(t testing.TB, literal string) Value {
	if digits, ok := strings.CutPrefix(literal, "0x"); ok {
		data, _ := hex.DecodeString(digits)
		return NewHex(data)
	}
	if literal[0] == '\'' {
		return NewString(literal[1 : len(literal)-1])
	}
	value, ok := ParseNumber(literal)
	if !ok && literal != "NULL" {
		t.Fatalf("invalid literal %s", literal)
	}
	return value
}

func findType(sql string) *protocol.ColumnType {
	for _, candidate := range testTypes {
		if candidate.sql == sql {
			return candidate.definition
		}
	}
	panic("no test type " + sql)
}

// newTestTable makes the first keyCount columns the primary and partition key,
// and the others nullable.
func newTestTable(keyCount int, types ...*protocol.ColumnType) *protocol.Table {
	table := &protocol.Table{Id: 100, GroupId: 16, Name: "t", Layout: hashvector.NewLayout(keyCount)}
	for index, columnType := range types {
		id := uint32(index + 1)
		table.Columns = append(table.Columns, &protocol.Column{Id: id, Name: string(rune('a' + index)), Type: columnType, Nullable: index >= keyCount})
		if index < keyCount {
			table.PrimaryKeyColumnIds = append(table.PrimaryKeyColumnIds, id)
		}
	}
	table.PartitionColumnIds = table.PrimaryKeyColumnIds
	return table
}

func compileTable(t testing.TB, table *protocol.Table) *Schema {
	t.Helper()
	schema, err := NewSchema(table)
	if err != nil {
		t.Fatal(err)
	}
	return schema
}

func convertRow(t testing.TB, schema *Schema, literals ...string) []Value {
	t.Helper()
	var row []Value
	for index, literal := range literals {
		value, err := schema.Columns[index].Convert(parseLiteral(t, literal), 1)
		if err != nil {
			t.Fatal(err)
		}
		row = append(row, value)
	}
	return row
}
