package scalar

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// testScope has one row of one table, and records warnings.
type testScope struct {
	Scope
	Session
	environment *Environment
	schema      *rowcodec.Schema
	source      *Source
	warnings    []string
}

func (s *testScope) ResolveColumn(name *ast.Column) *Expression {
	return s.environment.NewStoredColumn(s.source, s.schema, s.schema.FindColumn(name.Name))
}

func (s *testScope) IsSoughtInKey(*Expression) bool { return false }

func (s *testScope) GetInformation(string) (Value, bool) { return Value{}, false }

func (s *testScope) AddWarnings(_ int, warning *sqlerror.Error) {
	s.warnings = append(s.warnings, warning.Message)
}

func newTestScope(t *testing.T) *testScope {
	table := &protocol.Table{Id: 1, Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1}}
	for index, columnType := range []*protocol.ColumnType{
		{Kind: protocol.TypeKind_TYPE_BIGINT}, {Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 10, Scale: 1},
		{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9, Collation: "latin1_swedish_ci"},
		{Kind: protocol.TypeKind_TYPE_TIMESTAMP}, {Kind: protocol.TypeKind_TYPE_DATE}, {Kind: protocol.TypeKind_TYPE_TIME},
	} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: fmt.Sprint("c", index), Type: columnType})
	}
	schema, err := rowcodec.NewSchema(table)
	require.NoError(t, err)
	source := NewSource("", len(schema.Columns))
	for index, value := range parseValues("2 1.5 'a' '2024-03-05 15:20:30' '2024-03-05' '10:20:30'") {
		source.Row[index], err = schema.Columns[index].Convert(value, 1)
		require.NoError(t, err)
	}
	return &testScope{schema: schema, source: source}
}

func parseValues(literals string) []Value {
	var shape lexer.Shape
	shape.AppendStatement(literals, false)
	return shape.Values
}

func (s *testScope) compile(node ast.Expr, environment Environment) (*Environment, *Expression) {
	s.environment, s.warnings = &environment, nil
	return &environment, Compiler{Environment: &environment, Scope: s}.Compile(node)
}

func (s *testScope) describeOutcome(environment *Environment, compiled *Expression) string {
	if err := environment.Err(); err != nil {
		return err.Error()
	}
	value, err := compiled.Evaluate()
	return fmt.Sprint(compiled.Kind, compiled.Scale, value, err, s.warnings)
}

func listReuseForms(columnCount int) []string {
	forms := strings.Split(`-?;? + ?;? / ?;? DIV ?;? < ?;? LIKE ?;? REGEXP ?;? IN (?, ?, ?, ?, ?, ?, ?, ?);1 / 0 + ?;
		? + INTERVAL ? SECOND;? - INTERVAL 1 DAY;CAST(? AS TIME);CAST(? AS DATETIME(2));CAST(TIME(?) AS DATE)`, ";")
	for index := range columnCount {
		for form := range strings.SplitSeq("$ = ?;$ > ?;$ < NOW();$ BETWEEN ? AND ?;$ IN (?, ?);CASE $ WHEN ? THEN ? END", ";") {
			forms = append(forms, strings.ReplaceAll(form, "$", fmt.Sprint("c", index)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(builtins)) {
		if strings.Contains(name, "lock") || slices.Contains([]string{"uuid", "random_bytes", "sleep", "last_insert_id"}, name) {
			continue
		}
		minCount, maxCount := builtins[name].getArgumentCounts()
		for count := minCount; count <= min(maxCount, minCount+2); count++ {
			forms = append(forms, name+"("+strings.TrimSuffix(strings.Repeat("?, ", count), ", ")+")")
		}
	}
	return slices.DeleteFunc(forms, func(form string) bool { return form == "rand()" })
}

// TestReboundExpressionsMatchNewOnes covers every function, so a new one cannot read an input without a guard.
func TestReboundExpressionsMatchNewOnes(t *testing.T) {
	valuesByKind := [][]Value{
		parseValues("0, 1, 2, -1, 7, 102030, 20240305, NULL"), parseValues("1.5, -2.5, 0.0, 1e0, 2e0"),
		parseValues(`'a', '', '2', '1.5x', '汉', '2024-03-05', '2024-03-05 10:20:30', '2024-11-03 01:30:00.25', '2024-00-00',
			'10:20:30', '%Y-%m-%d', '%H:%i:%s', '[1, "a"]', '$[0]', '$[1]', 'one', '+08:00'`),
	}
	location, err := time.LoadLocation("America/New_York")
	require.NoError(t, err)
	random, scope := rand.New(rand.NewPCG(1, 0)), newTestScope(t)
	memory := &MemoryBudget{StatementBytes: 1 << 16, Account: memorybudget.New(1 << 30).NewAccount()}
	executionCount, reuseCount := 0, 0
	for _, form := range listReuseForms(len(scope.schema.Columns)) {
		node, err := syntax.ParseExpression(form)
		if err != nil {
			continue // The function has a syntax of its own.
		}
		var idle *Environment
		var reusable *Expression
		kinds := make([]int, strings.Count(form, "?"))
		for iteration := range 200 {
			inputs := Environment{
				Context: t.Context(), Session: scope, Location: location, Collation: defaultCollation, Memory: memory,
				Now: time.Unix(random.Int64N(1<<31), 0),
			}
			for index := range kinds {
				if iteration%10 == 0 {
					kinds[index] = random.IntN(len(valuesByKind))
				}
				values := valuesByKind[kinds[index]]
				inputs.Parameters = append(inputs.Parameters, values[random.IntN(len(values))])
			}
			expected := scope.describeOutcome(scope.compile(node, inputs))
			scope.environment.ReleaseMemory()
			executionCount++
			if inputs.IsReusable, scope.warnings = true, nil; idle != nil && idle.Unbind() && idle.Rebind(&inputs) {
				reuseCount++
			} else {
				idle, reusable = scope.compile(node, inputs)
			}
			require.Equal(t, expected, scope.describeOutcome(idle, reusable), "%s with %v", form, inputs.Parameters)
		}
	}
	require.Greater(t, reuseCount, executionCount/4)
}
