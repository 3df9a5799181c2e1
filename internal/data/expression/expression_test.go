package expression

import (
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var testColumns = []struct {
	sql        string
	definition *protocol.ColumnType
	literals   string
}{
	{"INT PRIMARY KEY", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT}, "1"},
	{"BIGINT", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}, "NULL|0|1|-7|9223372036854775807"},
	{"BIGINT UNSIGNED", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT, Unsigned: true}, "NULL|0|7|18446744073709551615"},
	{"DECIMAL(10,2)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 10, Scale: 2}, "NULL|0|7.00|-1.255|'2.5'"},
	{"DOUBLE", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DOUBLE}, "NULL|0|7e0|2.5e0|1e300"},
	{"VARCHAR(60)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 60}, "NULL|'a'|'Á '|'b'|'7'"},
	{"ENUM('b','a')", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_ENUM, EnumValues: []string{"b", "a"}}, "NULL|'a'|'B'"},
	{"DATETIME(1)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATETIME, Scale: 1}, "NULL|'2024-02-29'|'2024-02-29 10:00:00.4'"},
}

const (
	integerColumn  = 1
	stringColumn   = 5
	dateTimeColumn = 7
)

func newTestSchema(t testing.TB, onUpdateSQL string) *rowcodec.Schema {
	table := &protocol.Table{Name: "t", Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1}}
	for index, column := range testColumns {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: fmt.Sprint("c", index), Type: column.definition, Nullable: index > 0})
	}
	table.Columns[dateTimeColumn].OnUpdateSql = onUpdateSQL
	schema, err := rowcodec.NewSchema(table)
	if err != nil {
		t.Fatal(err)
	}
	return schema
}

func parseLiteral(literal string) rowcodec.Value {
	if literal[0] == '\'' {
		return rowcodec.NewString(strings.Trim(literal, "'"))
	}
	value, _ := rowcodec.ParseNumber(literal)
	return value
}

func encodeRow(t testing.TB, schema *rowcodec.Schema, literals ...string) []byte {
	row := make([]rowcodec.Value, len(schema.Columns))
	var err error
	for index, literal := range literals {
		if row[index], err = schema.Columns[index].Convert(parseLiteral(literal), 1); err != nil {
			t.Fatal(err)
		}
	}
	encoded, err := schema.AppendRow(nil, row)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// generator makes random expressions, each as a Node and as SQL.
type generator struct {
	*rand.Rand
	parameters []rowcodec.Value
}

func (g *generator) pickLiteral(columnIndex int) string {
	literals := strings.Split(testColumns[columnIndex].literals, "|")
	return literals[g.IntN(len(literals))]
}

var testCalls = []struct {
	operator Operator
	format   string
}{
	{Add, "%s + %s"}, {Subtract, "%s - %s"}, {Multiply, "%s * %s"}, {Negate, "- %s"}, {Equal, "%s = %s"}, {NotEqual, "%s <> %s"},
	{Less, "%s < %s"}, {LessOrEqual, "%s <= %s"}, {Greater, "%s > %s"}, {GreaterOrEqual, "%s >= %s"}, {NullSafeEqual, "%s <=> %s"},
	{In, "%s IN (%s, %s)"}, {Between, "%s BETWEEN %s AND %s"}, {IsNull, "%s IS NULL"}, {And, "%s AND %s"}, {Or, "%s OR %s OR %s"},
	{Not, "NOT %s"}, {Coalesce, "COALESCE(%s, %s)"}, {If, "IF(%s, %s, %s)"}, {Concat, "CONCAT(%s, %s)"},
}

func (g *generator) generateExpression(depth, columnIndex int) (*Node, string) {
	if g.IntN(3) == 0 {
		columnIndex = g.IntN(len(testColumns))
	}
	if depth == 0 {
		if g.IntN(2) == 0 {
			return NewColumn(columnIndex), fmt.Sprint("c", columnIndex)
		}
		literal := g.pickLiteral(columnIndex)
		g.parameters = append(g.parameters, parseLiteral(literal))
		return NewParameter(len(g.parameters) - 1), literal
	}
	call := testCalls[g.IntN(len(testCalls))]
	var operands []*Node
	var texts []any
	for range strings.Count(call.format, "%s") {
		operand, text := g.generateExpression(g.IntN(depth), columnIndex)
		operands, texts = append(operands, operand), append(texts, text)
	}
	return NewCall(call.operator, operands...), "(" + fmt.Sprintf(call.format, texts...) + ")"
}

func TestAssignmentsMatchMySQL(t *testing.T) {
	address := testmysql.StartMySQL(t)
	testmysql.Execute(t, testmysql.Open(t, address+"/"), "CREATE DATABASE reference")
	database, schema := testmysql.Open(t, address+"/reference"), newTestSchema(t, "")
	var definitions, outputs []string
	for index, column := range testColumns {
		definitions, outputs = append(definitions, fmt.Sprint("c", index, " ", column.sql)), append(outputs, fmt.Sprintf("IFNULL(CONCAT(c%d), 'NULL')", index))
	}
	testmysql.Execute(t, database, "CREATE TABLE t ("+strings.Join(definitions, ", ")+")")
	random := rand.New(rand.NewPCG(1, 1))
	var evaluator Evaluator
	for comparedCount := 0; comparedCount < 5000; {
		g := generator{Rand: random}
		target := 1 + g.IntN(len(testColumns)-1)
		value, text := g.generateExpression(g.IntN(4), target)
		// The second assignment reads the result of the first.
		assignments := []Assignment{{target, value}, {stringColumn, NewColumn(target)}}
		code, err := CompileAssignments(nil, schema, assignments, g.parameters, time.Time{})
		if err != nil {
			continue
		}
		comparedCount++
		var literals []string
		for index := range testColumns {
			literals = append(literals, g.pickLiteral(index))
		}
		updated, changed, err := evaluator.Assign(nil, schema, code, encodeRow(t, schema, literals...), nil)
		row, _ := schema.DecodeRow(nil, updated)
		actual := fmt.Sprint(row, changed)
		if err != nil {
			actual = fmt.Sprint("error ", sqlerror.From(err).Code)
		}
		insert := "REPLACE INTO t VALUES (" + strings.Join(literals, ", ") + ")"
		update := fmt.Sprintf("UPDATE t SET c%d = %s, c%d = c%d", target, text, stringColumn, target)
		testmysql.Execute(t, database, insert)
		// MySQL does not evaluate the operand of IS NULL if that cannot be NULL.
		isSkippedOverflow := actual == "error 1690" && strings.Contains(text, ") IS NULL")
		if expected := runUpdate(t, database, update, outputs); actual != expected && !isSkippedOverflow {
			t.Errorf("%s; %s\n\tgives %s, expected %s", insert, update, actual, expected)
		}
	}
}

func runUpdate(t *testing.T, database *sql.DB, update string, outputs []string) string {
	result, err := database.Exec(update)
	if serverError, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprint("error ", serverError.Number)
	}
	var row string
	if err := errors.Join(err, database.QueryRow("SELECT CONCAT_WS(' ', "+strings.Join(outputs, ", ")+") FROM t").Scan(&row)); err != nil {
		t.Fatal(err)
	}
	changedCount, _ := result.RowsAffected()
	return fmt.Sprintf("[%s] %t", row, changedCount == 1)
}

func TestUpsertSetsTimestampOnlyOnChange(t *testing.T) {
	schema := newTestSchema(t, "CURRENT_TIMESTAMP(1)")
	increment := []Assignment{{integerColumn, NewCall(Add, NewColumn(integerColumn), NewInserted(integerColumn))}}
	code, err := CompileAssignments(nil, schema, increment, nil, time.Date(2027, 1, 2, 3, 4, 5, 690e6, time.UTC))
	if err != nil {
		t.Fatal(err)
	}
	for inserted, expected := range map[string]string{
		"0": "[1 5 NULL NULL NULL NULL NULL NULL] false <nil>",
		"2": "[1 7 NULL NULL NULL NULL NULL 2027-01-02 03:04:05.6] true <nil>",
	} {
		updated, changed, err := new(Evaluator).Assign(nil, schema, code, encodeRow(t, schema, "1", "5"), encodeRow(t, schema, "1", inserted))
		row, _ := schema.DecodeRow(nil, updated)
		if actual := fmt.Sprint(row, changed, err); actual != expected {
			t.Errorf("adding %s gives %s, expected %s", inserted, actual, expected)
		}
	}
}

func TestMatch(t *testing.T) {
	schema := newTestSchema(t, "")
	code, err := CompileFilter(nil, schema, NewCall(Less, NewColumn(integerColumn), NewConstant(rowcodec.NewString("5"))), nil)
	if err != nil {
		t.Fatal(err)
	}
	for literal, expected := range map[string]bool{"4": true, "5": false, "NULL": false} {
		if actual, err := new(Evaluator).Match(schema, code, encodeRow(t, schema, "1", literal)); actual != expected || err != nil {
			t.Errorf("%s < '5' gives %t, %v", literal, actual, err)
		}
	}
}

func TestUnsupportedExpressions(t *testing.T) {
	schema, one := newTestSchema(t, ""), NewConstant(rowcodec.NewInt(1))
	deep := one
	for range MaxDepth + 1 {
		deep = NewCall(Not, deep)
	}
	for name, assignment := range map[string]Assignment{
		"primary key":       {0, one},
		"too deep":          {integerColumn, deep},
		"string and number": {integerColumn, NewCall(Equal, NewColumn(stringColumn), one)},
		"missing parameter": {integerColumn, NewParameter(0)},
		"missing operand":   {integerColumn, NewCall(Add, one)},
		"unknown column":    {integerColumn, NewColumn(99)},
		"too long":          {stringColumn, NewCall(Concat, NewConstant(rowcodec.NewText(make([]byte, MaxCodeBytes))))},
	} {
		if _, err := CompileAssignments(nil, schema, []Assignment{assignment}, nil, time.Time{}); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: got %v, expected ErrUnsupported", name, err)
		}
	}
}

func FuzzEvaluate(f *testing.F) {
	schema := newTestSchema(f, "")
	row := encodeRow(f, schema, "1", "-7", "7", "1.25", "2e0", "'a'", "'a'", "20240229")
	g := generator{Rand: rand.New(rand.NewPCG(1, 1))}
	for range 100 {
		value, _ := g.generateExpression(3, integerColumn)
		if code, err := CompileAssignments(nil, schema, []Assignment{{stringColumn, value}}, g.parameters, time.Time{}); err == nil {
			f.Add(code)
			f.Add(code[1:])
		}
	}
	f.Fuzz(func(t *testing.T, code []byte) {
		var evaluator Evaluator
		_, _ = evaluator.Match(schema, code, row)
		if updated, _, err := evaluator.Assign(nil, schema, code, row, row); err == nil {
			if _, err := schema.DecodeRow(nil, updated); err != nil {
				t.Fatal(err)
			}
		}
	})
}
