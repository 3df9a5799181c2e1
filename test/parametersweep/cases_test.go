package parametersweep

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// listLastResults returns the rows of the last execution in MySQL, and in hotsplit with and without the plan cache.
func (c *comparison) listLastResults(current testCase) (results []string) {
	for _, server := range []*client{c.reference, c.cached, c.uncached} {
		outcomes := server.runCase(current)
		results = append(results, strings.Join(outcomes[len(outcomes)-1].rows, ","))
	}
	return results
}

func TestMySQLAltersAssignedValueAfterEarlierExecution(t *testing.T) {
	c := startServers(t)(t, "assigned")
	results := c.listLastResults(parseCase(t, "UPDATE t SET s = ? WHERE id = 1 <- 1 <- '00123'"))
	for index, expected := range []string{"|123|", "|00123|", "|00123|"} {
		assert.Contains(t, results[index], expected)
	}
}

func TestResultTypesMatchMySQL(t *testing.T) {
	c := startServers(t)(t, "results")
	const expressions = `COALESCE(iu, 0); COALESCE(u, 0); GREATEST(iu, b); COALESCE(MAX(iu), 0); FLOOR(d); FLOOR(i / 2); FLOOR(b / 2);
		CEIL(AVG(i)); FLOOR(CAST(i AS DECIMAL(18,1))); FLOOR(CAST(i AS DECIMAL(19,1))); FLOOR(1.5); (NULL, NULL) <=> (SELECT i, b FROM t WHERE i = 5)`
	for expression := range strings.SplitSeq(expressions, ";") {
		var results [2]string
		for index, server := range []*client{c.reference, c.cached} {
			rows, err := server.session.QueryContext(t.Context(), "SELECT "+expression+" FROM t WHERE id = 1")
			if assert.NoError(t, err, expression) {
				columns, err := rows.ColumnTypes()
				results[index] = columns[0].DatabaseTypeName() + strings.Join(server.readOutcome(rows, err).rows, ",")
			}
		}
		assert.Equal(t, results[0], results[1], expression)
	}
}

func TestMySQLComparesEmptyRowSubqueryByPlan(t *testing.T) {
	c := startServers(t)(t, "emptyrow")
	const query = "SELECT (NULL, NULL) <=> (SELECT i, b FROM t WHERE i = 5), (NULL, NULL) <=> (SELECT i, b FROM t WHERE FALSE)"
	assert.Equal(t, []string{"1|0", "1|1", "1|1"}, c.listLastResults(parseCase(t, query)))
}
