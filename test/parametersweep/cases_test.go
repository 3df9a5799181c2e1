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

func TestNestedMixedParametersMatchMySQL(t *testing.T) {
	c := startServers(t)(t, "digits")
	for _, line := range []string{
		"UPDATE t SET x = CAST(? AS CHAR) WHERE id = ? <- TIMESTAMP '2024-03-05 10:00:00'; 1e0",
		"UPDATE t SET s = i / ? <- '9007199254740993'",
		"UPDATE t SET s = IFNULL(?, CAST(? AS SIGNED)) WHERE id = ? <- 2e0; -3; 1e0 <- '-1'; CAST(10 AS UNSIGNED); '1' <- NULL; 9007199254740993; 1",
		"UPDATE t SET l = COALESCE(?, l) WHERE id = ? <- 'é '; 1 <- NULL; 1 <- 7; 1 <- _binary'abc'; 1",
		"UPDATE t SET l = COALESCE(?, CAST(? AS CHAR)) WHERE id = ? <- 'é '; _binary'abc'; 1",
		"SELECT id FROM t WHERE ? IS NULL OR l = ? ORDER BY FIELD(id, ?, ?), id <- NULL; NULL; 2; 1 <- 'b'; 'b'; '1'; '2'",
		"SELECT FIELD(tm, CAST(? AS TIME)), JSON_ARRAY(LEFT(CAST(? AS CHAR), 1)) FROM t ORDER BY id <- TIME '10:00:00.000000'; 17",
	} {
		current := parseCase(t, line)
		expected := c.reference.runCase(current)
		assert.Equal(t, expected, c.cached.runCase(current), line)
		assert.Equal(t, expected, c.uncached.runCase(current), line)
	}
}

func TestNestedMixedParametersAreRefused(t *testing.T) {
	c := startServers(t)(t, "refused")
	for _, line := range []string{
		"UPDATE t SET l = COALESCE(?, ?) WHERE id = ? <- 'é '; _binary'abc'; 1",
		"UPDATE t SET l = IF(id = 1, ?, IFNULL(?, ?)) <- 'é '; _binary'abc'; _binary'abc'",
		"SELECT FIELD(tm, ?) FROM t <- '10:00:00'",
		"SELECT CAST(COALESCE(?, ?) AS JSON) <- 7; '1.5'",
		"SELECT JSON_ARRAY(UPPER(SUBSTRING(?, ?))) <- 1.5e0; 2",
		"SELECT LEAD(g, 1, CONCAT(?)) OVER (ORDER BY id) FROM t <- 'b'",
		"SELECT CASE WHEN id = 3 THEN ? ELSE 19.99 END FROM t <- 'abc'",
		"DELETE FROM t WHERE tm BETWEEN ? AND TIMESTAMP '2040-06-01 12:00:00' <- '1.5'",
		"SELECT ? IN (?, tm) FROM t <- 9007199254740993; 9007199254740993",
	} {
		for _, server := range []*client{c.cached, c.uncached} {
			if err := server.runCase(parseCase(t, line))[0].err; assert.NotNil(t, err, line) {
				assert.Regexp(t, "^Error 1235 .*CAST the parameter", err.Error(), line)
			}
		}
	}
}

func TestMySQLGroupsNULCharactersByPlan(t *testing.T) {
	c := startServers(t)(t, "nulgroups")
	for _, server := range []*client{c.reference, c.cached, c.uncached} {
		server.mustExecute("CREATE TABLE n (id INT PRIMARY KEY, v VARCHAR(9) COLLATE utf8mb4_unicode_ci)", `INSERT INTO n VALUES (1, 'a'), (2, 'a \0')`)
	}
	for hint, expectedInMySQL := range map[string]string{"": "1,1", "SQL_BIG_RESULT": "2"} {
		assert.Equal(t, []string{expectedInMySQL, "2", "2"}, c.listLastResults(parseCase(t, "SELECT "+hint+" COUNT(*) FROM n GROUP BY v")))
	}
}
