package testmysql

import (
	"fmt"
	"strings"
)

// columnValues has a type and its values in each line.
var columnValues = [][]string{
	{"TINYINT", "-128", "127"}, {"TINYINT UNSIGNED", "255"}, {"SMALLINT", "-32768"}, {"MEDIUMINT", "-8388608", "8388607"},
	{"MEDIUMINT UNSIGNED", "16777215"}, {"INT", "-1"}, {"BIGINT", "-9223372036854775808"}, {"BIGINT UNSIGNED", "18446744073709551615"}, {"BOOLEAN", "TRUE"},
	{"DECIMAL(12,2)", "-0.01", "9999999999.99", "0"}, {"DECIMAL(5,5)", "-0.12345", "0.00001"}, {"DECIMAL(9,0)", "-999999999", "1"}, {"DECIMAL(18,9) UNSIGNED", "1.000000001"},
	{"DECIMAL(65,30)", "-12345678901234567890123456789012345.123456789012345678901234567891", "7"},
	{"BIT", "1", "0"}, {"BIT(12)", "0xABC"}, {"BIT(64)", "0x8000000000000001"}, {"FLOAT(7,3)", "1.1"}, {"DOUBLE(10,2) UNSIGNED", "1.36"},
	{"FLOAT", "1.5", "-3e38"}, {"DOUBLE", "0.1", "-1.7e308"},
	{"CHAR(3)", "'äb'", "''"}, {"CHAR(255)", "REPEAT('😀', 255)"}, {"CHAR(100) CHARACTER SET utf8mb3", "'é'"}, {"CHAR(4) CHARACTER SET latin1", "'€é'"},
	{"VARCHAR(63)", "'a '"}, {"VARCHAR(64) COLLATE utf8mb4_0900_bin", "REPEAT('😀', 64)"}, {"VARCHAR(255) CHARACTER SET latin1", "REPEAT('ÿ', 255)"},
	{"BINARY(4)", "X'01'", "''"}, {"VARBINARY(300)", "X'00FF00'"}, {"TINYTEXT", "'t'"}, {"TEXT", "REPEAT('x', 300)"}, {"TEXT CHARACTER SET latin1", "'ß'"},
	{"MEDIUMTEXT", "REPEAT('y', 70000)"}, {"LONGTEXT", "'l'"}, {"TINYBLOB", "X'00'"}, {"BLOB", "''"}, {"LONGBLOB", "REPEAT(X'FE', 70000)"},
	{"ENUM('a','ü')", "'ü'", "'a'"}, {"ENUM('é','b') CHARACTER SET latin1", "'é'"},
	{"DATE", "'1000-01-01'", "'9999-12-31'"}, {"DATETIME", "'1000-01-01 01:02:03'", "'9999-12-31 23:59:59'"}, {"DATETIME(1)", "'1969-12-31 23:59:59.9'"},
	{"DATETIME(3)", "'2024-02-29 12:00:00.012'"}, {"DATETIME(6)", "'2024-02-29 12:00:00.999999'"},
	{"TIMESTAMP NULL", "'1970-01-01 00:00:01'"}, {"TIMESTAMP(4) NULL", "'2038-01-19 03:14:07.9999'"},
	{"TIME", "'-838:59:59'", "'838:59:59'"}, {"TIME(2)", "'-00:00:00.01'", "'-01:02:03.5'", "'1:2:3.45'"}, {"TIME(4)", "'-00:00:01.0001'"}, {"TIME(6)", "'-100:00:00.000001'"},
	{
		"JSON", `'{"b": [1, -70000, 5000000000, 18446744073709551615, 1.5, 1e100, null, true, false, "é\\n"], "aa": {}, "": []}'`, "'null'", `'"text"'`, "'3'",
		"JSON_ARRAY(19.90, -0.5, CAST(1 AS UNSIGNED), DATE '2024-01-02', TIME '-100:02:03.5', TIMESTAMP '2024-01-02 03:04:05.6', REPEAT('z', 70000))",
	},
}

// ListTypeStatements creates and fills the tables "types" and "copies", which have every column type that hotsplit supports.
func ListTypeStatements() []string {
	var columns []string
	for index, values := range columnValues {
		columns = append(columns, fmt.Sprintf("c%d %s", index, values[0]))
	}
	statements := []string{"CREATE TABLE types (id INT PRIMARY KEY, " + strings.Join(columns, ", ") + ")"}
	for id := 1; id <= 6; id++ {
		row := []string{fmt.Sprint(id)}
		for _, values := range columnValues {
			row = append(row, append(values, "NULL")[min(id, len(values))])
		}
		statements = append(statements, "INSERT INTO types VALUES ("+strings.Join(row, ", ")+")")
	}
	// The second copies have every value in an old image too.
	return append(statements, "CREATE TABLE copies LIKE types", "INSERT INTO copies SELECT * FROM types", "UPDATE copies SET c5 = 7", "DELETE FROM copies WHERE id = 2")
}
