package ddl

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Each candidate for a generated name is allocated, so the allocation count measures the search.
func TestManyClausesNeedLinearWork(t *testing.T) {
	const clauseCount, maxAllocationsPerClause = 1000, 20
	parseNode := func(text string) any {
		parsed, err := syntax.Parse(text, syntax.Options{})
		require.NoError(t, err)
		return parsed.Node
	}
	createTable := func(node any) (*protocol.CreateTable, error) {
		return NewTable(node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil)
	}
	existing, err := createTable(parseNode("CREATE TABLE t (a INT UNSIGNED PRIMARY KEY)"))
	require.NoError(t, err)
	for statement, expectedCode := range map[string]sqlerror.Code{
		"CREATE TABLE t (a INT NOT NULL" + strings.Repeat(", UNIQUE (a)", 65) + ")":              0,
		"CREATE TABLE t (a INT" + strings.Repeat(", KEY (a)", clauseCount) + ")":                 sqlerror.TooManyIndexes,
		"CREATE TABLE t (a INT UNSIGNED" + strings.Repeat(", CHECK (a >= 0)", clauseCount) + ")": 0,
		"ALTER TABLE t ADD KEY (a)" + strings.Repeat(", ADD KEY (a)", clauseCount):               sqlerror.TooManyIndexes,
	} {
		t.Run(statement[:40], func(t *testing.T) {
			node := parseNode(statement)
			allocationCount := testing.AllocsPerRun(1, func() {
				if alter, isAlter := node.(*syntax.AlterTable); isAlter {
					_, err = AlterTable(existing.Table, alter.Clauses, nil)
				} else {
					_, err = createTable(node)
				}
			})
			require.True(t, err == nil && expectedCode == 0 || sqlerror.HasCode(err, expectedCode), err)
			require.Less(t, int(allocationCount), clauseCount*maxAllocationsPerClause)
		})
	}
}

// KILL cannot interrupt dropConstraints. If it searches all constraints for each
// clause, it makes 4e10 comparisons, and the test exceeds the timeout of go test.
func TestManyDropClausesNeedLinearWork(t *testing.T) {
	const checkCount, clauseCount = 100_000, 400_000
	prefix := strings.Repeat("c", 50)
	column := &protocol.Column{Id: 1, Name: "a"}
	for index := range checkCount {
		column.Checks = append(column.Checks, &protocol.ColumnCheck{Name: prefix + strconv.Itoa(index)})
	}
	clauses := slices.Repeat([]any{&syntax.DropIndex{Kind: syntax.AnyIndex, Name: prefix + "absent", IfExists: true}}, clauseCount)
	clauses = append(clauses, &syntax.DropIndex{Kind: syntax.CheckConstraint, Name: strings.ToUpper(prefix) + "0"})
	a := &alteration{final: &protocol.Table{Columns: []*protocol.Column{column}}, clauses: clauses}
	require.NoError(t, a.dropConstraints())
	require.Equal(t, checkCount-1, len(column.Checks))
	require.Equal(t, prefix+"1", column.Checks[0].Name)
}
