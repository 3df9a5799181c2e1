package rowcodec

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// referenceTable is a table (id, b) in MariaDB and the same rows here. The id
// of a row is the index in testLiterals of the literal that it was inserted from.
type referenceTable struct {
	*testing.T
	database *sql.DB
	name     string
	schema   *Schema
	rows     map[int][]Value
}

func TestConversionsMatchMariaDB(t *testing.T) {
	database := testmysql.Open(t, testmysql.Start(t)+"/")
	testmysql.Execute(t, database, "CREATE DATABASE reference")
	for index, columnType := range testTypes {
		t.Run(columnType.sql, func(t *testing.T) {
			definition := newTestTable(1, findType("INT"), columnType.definition)
			definition.Indexes = []*protocol.Index{{Id: 101, ColumnIds: []uint32{2}}}
			table := referenceTable{t, database, fmt.Sprint("reference.t", index), compileTable(t, definition), map[int][]Value{}}
			testmysql.Execute(t, database, fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, b %s)", table.name, columnType.sql))
			for id, literal := range testLiterals {
				table.checkInsert(id, literal)
			}
			for _, literal := range testLiterals {
				for _, operator := range []string{"=", "<", "<=", ">", ">="} {
					table.checkLookup(operator, literal)
				}
			}
		})
	}
}

func (t referenceTable) checkInsert(id int, literal string) {
	expected := sql.NullString{String: "NULL"}
	_, err := t.database.Exec(fmt.Sprintf("INSERT INTO %s VALUES (%d, %s)", t.name, id, literal))
	if serverError, ok := errors.AsType[*mysql.MySQLError](err); ok {
		expected.String = fmt.Sprint("error ", serverError.Number)
	} else if err := t.database.QueryRow(fmt.Sprintf("SELECT CONCAT(b) FROM %s WHERE id = %d", t.name, id)).Scan(&expected); err != nil {
		t.Fatal(err)
	} else if !expected.Valid {
		expected.String = "NULL"
	}
	value, err := t.schema.Columns[1].Convert(parseLiteral(t, literal), 1)
	actual := value.String()
	if err != nil {
		actual = fmt.Sprint("error ", sqlerror.From(err).Code)
	}
	if actual == expected.String && err == nil {
		t.rows[id] = []Value{NewInt(int64(id)), value}
	} else if actual != expected.String && !t.isKnownRefusal(literal, err) {
		t.Errorf("insert of %s gives %q, expected %q", literal, actual, expected.String)
	}
}

// isKnownRefusal reports whether err refuses a value that MariaDB alters to fit.
func (t referenceTable) isKnownRefusal(literal string, err error) bool {
	column := t.schema.Columns[1]
	return sqlerror.HasCode(err, sqlerror.DataTooLong) && parseLiteral(t, literal).Kind() == KindDouble ||
		sqlerror.HasCode(err, sqlerror.IncorrectValue) && literal == "0xA1" && column.Collation.CharacterSet == "ascii" ||
		sqlerror.HasCode(err, sqlerror.IncorrectTemporalValue) && column.ValueKind == KindTime && (literal == "'+7'" || literal == "20240229")
}

// checkLookup checks that a key range selects the rows that MariaDB's filter does.
func (t referenceTable) checkLookup(operator, literal string) {
	column, index := t.schema.Columns[1], t.schema.Indexes[0]
	var keyRange Range
	var match KeyMatch
	var bound Bound
	if operator == "=" {
		bound.Value, match = column.ConvertKey(parseLiteral(t, literal))
		keyRange = t.schema.NewRange(index, []Value{bound.Value}, Bound{}, Bound{})
	} else if bound, match = column.ConvertBound(parseLiteral(t, literal), len(operator) == 2, operator[0] == '<'); operator[0] == '<' {
		keyRange = t.schema.NewRange(index, nil, Bound{}, bound)
	} else {
		keyRange = t.schema.NewRange(index, nil, bound, Bound{})
	}
	if match == MatchUnroutable {
		return
	}
	var matching sql.NullString
	if err := t.database.QueryRow(fmt.Sprintf("SELECT GROUP_CONCAT(id) FROM %s WHERE b %s %s", t.name, operator, literal)).Scan(&matching); err != nil {
		t.Errorf("b %s %s: %v", operator, literal, err)
		return
	}
	for id, row := range t.rows {
		key, _ := t.schema.AppendIndexKey(nil, index, row)
		suffix := key[t.schema.vectorLength:]
		isSelected := match == MatchKey && bytes.Compare(keyRange.Lower, suffix) <= 0 && bytes.Compare(suffix, keyRange.Upper) < 0
		if expected := slices.Contains(strings.Split(matching.String, ","), fmt.Sprint(id)); isSelected != expected {
			t.Errorf("%q %s %s is %t, expected %t", row[1], operator, literal, isSelected, expected)
			return
		}
	}
}

func TestConvertJSONNormalizes(t *testing.T) {
	column := compileTable(t, newTestTable(1, findType("INT"), &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON})).Columns[1]
	value, err := column.Convert(NewString(`{"bb":[1,2.50,null],"c":"<\n\u00e9","a":12345678901234567890123}`), 1)
	if expected := `{"a": 12345678901234567890123, "c": "<\né", "bb": [1, 2.50, null]}`; err != nil || value.Text() != expected {
		t.Errorf("got %s, %v; expected %s", value, err, expected)
	}
	for _, document := range []string{"", "{", "1 2", "\"\xff\"", strings.Repeat("[", 200) + strings.Repeat("]", 200)} {
		if _, err := column.Convert(NewString(document), 1); !sqlerror.HasCode(err, sqlerror.InvalidJSON) {
			t.Errorf("%.20q gives %v, expected an invalid JSON error", document, err)
		}
	}
}

// FuzzConvert checks that whatever a column accepts survives encoding, and is
// found again by its text.
func FuzzConvert(f *testing.F) {
	for _, literal := range testLiterals {
		f.Add(strings.Trim(literal, "'"))
	}
	var schemas []*Schema
	for _, columnType := range testTypes {
		schemas = append(schemas, compileTable(f, newTestTable(1, columnType.definition)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		number, _ := ParseNumber(text)
		for _, schema := range schemas {
			for _, input := range []Value{NewString(text), NewHex([]byte(text)), number} {
				column := schema.Columns[0]
				column.ConvertBound(input, true, true)
				value, err := column.Convert(input, 1)
				if err != nil {
					continue
				}
				encoded, _ := schema.AppendRow(nil, []Value{value})
				if decoded, err := schema.DecodeColumn(encoded, 0); err != nil || decoded != value {
					t.Fatalf("%s value %q decodes as %q, %v", column.GetName(), value, decoded, err)
				}
				keyValue, match := column.ConvertKey(NewString(value.String()))
				if column.ValueKind != KindFloat && (match != MatchKey || !bytes.Equal(column.AppendKey(nil, keyValue), column.AppendKey(nil, value))) {
					t.Fatalf("%s value %q is not found by its text", column.GetName(), value)
				}
			}
		}
	})
}
