package conformance

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBoundStringBesideTimeIsComparedAsTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "boundtime", derivedTimeSetup)
	const conditions = `@ = ?; @ > ?; ? >= @; @ <=> ?; @ BETWEEN ? AND ?; @ BETWEEN ? AND closes; ? BETWEEN @ AND closes;
		@ IN (?); ? IN (@, closes); (@, id) > (?, 0); (@, id) IN ((?, 1), (?, 2)); NULLIF(@, ?) IS NULL;
		CASE ? WHEN @ THEN 1 END; @ = COALESCE(?, @); @ >= IF(id < 3, ?, @);
		? > ALL (SELECT @ FROM t WHERE id < 3); ? = (SELECT @ FROM t WHERE id = 1)`
	for _, subject := range []string{"opens", "TIME(opens)", "COALESCE(closes)"} {
		for condition := range strings.SplitSeq(conditions, ";") {
			query := "SELECT id FROM t WHERE " + strings.ReplaceAll(condition, "@", subject) + " ORDER BY id"
			for _, value := range []any{"10:00", "9:00", "10:00:00.4", nil} {
				parameters := slices.Repeat([]any{value}, strings.Count(query, "?"))
				assert.Empty(t, c.describeDifference(c.runWithParameters(query, parameters...)), "%s with %v", query, value)
			}
		}
	}
	// An invalid time neither equals NULL nor fails a write that does not evaluate it.
	assert.Empty(t, c.describeDifference(c.runWithParameters("SELECT id FROM t WHERE TIME(opens) <=> ?", "x")))
	assert.Empty(t, c.describeDifference(c.runWithParameters("UPDATE t SET closes = 1 WHERE ? = '' OR TIME(opens) > ?", "", "")))
	assert.Empty(t, c.describeDifference(c.runWithParameters("DELETE FROM t WHERE TIME(opens) < ?", "9:00")))
	c.requireEqual(c.run("SELECT * FROM t ORDER BY id", false))
}

func TestFoldedConstantIsRoundedToColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "folded", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, opens TIME, created DATETIME, changed TIMESTAMP(2) NULL, KEY (changed));
		INSERT INTO t VALUES (1, 100000, 20240101100000, 20240101100000.4), (2, 100001, 20240101100001, 20240101100001)`)
	c.requireEqual(c.run("SET @fraction = '.4'", false))
	numbers := []string{"20240101100000.404", "20240101100000.996", "20240101100000 + 0.6"}
	for column, constants := range map[string][]string{
		"opens": {
			"CONCAT('10:00:00', '.4')", "CAST('10:00:00.6' AS CHAR)",
			// MySQL does not fold these, so they stay exact.
			"CONCAT('10:00:00', @fraction)", "CONCAT('10:00:00.4', LEFT(NOW(), 0))",
		},
		"created": numbers,
		"changed": numbers,
	} {
		for condition := range strings.SplitSeq("$ = #; $ >= #; # > $; $ BETWEEN # AND #; $ IN (#, #); ($, id) = (#, 1)", ";") {
			for _, constant := range constants {
				c.requireEqual(c.run("SELECT id FROM t WHERE "+strings.NewReplacer("$", column, "#", constant).Replace(condition)+" ORDER BY id", false))
			}
		}
	}
	for _, literal := range []string{"'10:00'", "'10:00:00.4'", "'9:00'"} {
		c.requireEqual(c.run("SELECT "+literal+" IN (SELECT opens FROM t), "+literal+" IN (SELECT MAX(opens) FROM t GROUP BY id)", false))
		c.requireEqual(c.run("SELECT id FROM t WHERE "+literal+" NOT IN (SELECT opens FROM t) ORDER BY id", false))
	}
}

// TestMySQLComparesBoundTimeInSubqueryByPlan shows that only MySQL's semijoin reads the bound string as a time.
func TestMySQLComparesBoundTimeInSubqueryByPlan(t *testing.T) {
	c := startFixture(t).startComparison(t, "boundsubquery", derivedTimeSetup)
	for hint, expectedInMySQL := range map[string]string{"SEMIJOIN()": "4", "NO_SEMIJOIN()": "0"} {
		query := "SELECT COUNT(*) FROM t WHERE ? IN (SELECT /*+ " + hint + " */ opens FROM t)"
		assert.Equal(t, [3]string{expectedInMySQL, "4", "4"}, c.runWithParameters(query, "10:00"), hint)
	}
}

func TestBoundStringTakesTypeOfFirstRow(t *testing.T) {
	c := startFixture(t).startComparison(t, "firstrow", derivedTimeSetup)
	for _, rows := range []string{"('9:00', 1), (TIME(opens), 1)", "(NULL, 1), (TIME(opens), 1)", "(TIME(opens), 1), (closes, 1)"} {
		for _, value := range []string{"9:00", "10:00"} {
			query := "SELECT id FROM t WHERE (?, 1) IN (" + rows + ") ORDER BY id"
			assert.Empty(t, c.describeDifference(c.runWithParameters(query, value)), "%s with %v", query, value)
		}
	}
}

func TestBoundStringBesideComputedTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "stringastime", derivedTimeSetup)
	for condition, parameters := range map[string][]any{
		"TIME(opens) BETWEEN ? AND TIME(?)":               {"09:00:00", "11:45:00"},
		"TIME(opens) > COALESCE(?, NULL)":                 {"9:00"},
		"TIME(opens) = ?":                                 {"2024-01-01T10:00:00Z"},
		"(SELECT ? p HAVING p > TIME '09:30:00') IS NULL": {"9:00"},
	} {
		assert.NoError(t, c.checkRows(t, "SELECT id FROM t WHERE "+condition+" ORDER BY id", parameters...))
	}
}

// TestMySQLReadsBoundTimeByEarlierExecution shows that MySQL reads a bound '11:00:00' as a date, and so as
// midnight, until an execution has given the placeholder the type of a string. hotsplit always has the latter result.
func TestMySQLReadsBoundTimeByEarlierExecution(t *testing.T) {
	c := startFixture(t).startComparison(t, "timeasdate", derivedTimeSetup)
	var first, later [3]string
	for index, current := range c.connections {
		prepared, err := current.session.PrepareContext(t.Context(), "SELECT id FROM t WHERE TIME(opens) BETWEEN ? AND TIME(?) AND id > ?")
		require.NoError(t, err)
		first[index] = current.formatRows(prepared.QueryContext(t.Context(), "09:00:00", "11:00:00", 0))
		current.formatRows(prepared.QueryContext(t.Context(), "09:00:00", "9:00", 0.5))
		later[index] = current.formatRows(prepared.QueryContext(t.Context(), "09:00:00", "11:00:00", 0))
		require.NoError(t, prepared.Close())
	}
	assert.Empty(t, c.describeDifference(later))
	assert.NotEqual(t, later[0], first[0])
	assert.Equal(t, later[1:], first[1:])
}

func TestStringBeforeCorrelatedAnyOfTimes(t *testing.T) {
	c := startFixture(t).startComparison(t, "correlatedany", derivedTimeSetup)
	for _, field := range []string{"opens", "TIME(opens)"} {
		query := "SELECT id FROM t WHERE ? < ANY (SELECT " + field + " FROM t b WHERE b.id = t.id) ORDER BY id"
		assert.Empty(t, c.describeDifference(c.runWithParameters(query, "9:30")), query)
		c.requireEqual(c.run(strings.Replace(query, "?", "'9:30'", 1), false))
	}
}

func TestMalformedParameterIsReadAsInMySQLOrRefused(t *testing.T) {
	c := startFixture(t).startComparison(t, "malformed", "CREATE DATABASE ~; USE ~")
	assert.NoError(t, c.checkRows(t, "SELECT ? / 3", "2024.03.05"))
	for query, parameter := range map[string]string{"SELECT NULLIF(?, 2.5)": "some text", "SELECT ADDTIME('10:00:00', ?)": "20240305102030"} {
		outcomes := c.runWithParameters(query, parameter)
		assert.Equal(t, []string{"error 1235", "error 1235"}, outcomes[1:], query)
	}
}

func TestBoundValueInTemporalConditionalIsReadAsInMySQLOrRefused(t *testing.T) {
	c := startFixture(t).startComparison(t, "conditional", "CREATE DATABASE ~; USE ~")
	const uses = `% >= DATE '2024-03-05'; % BETWEEN DATE '2024-03-05' AND DATE '2999-01-01'; CAST(% AS DATETIME) > '2024-03-05'; YEAR(%); DATEDIFF(%, '2024-03-05') > 0;
		% + 0; -%; ABS(%); CAST(% AS SIGNED); CAST(% AS DECIMAL(20)); CAST(% AS DOUBLE); % | 0; % = 0; % = 0e0; NOT %; SQRT(%)`
	for use := range strings.SplitSeq(uses, ";") {
		for _, conditional := range []string{
			"IF(TRUE, ?, TIME '10:00:00')", "CASE WHEN TRUE THEN IF(TRUE, ?, TIME '10:00:00') END", "IF(TRUE, ?, TIMESTAMP '2024-03-05 10:00:00')",
		} {
			for _, parameter := range []string{"10:20:30", "soon"} {
				query := "SELECT " + strings.Replace(use, "%", conditional, 1)
				if outcomes := c.runWithParameters(query, parameter); outcomes[1] != "error 1235" || outcomes[2] != "error 1235" {
					assert.Empty(t, c.describeDifference(outcomes), "%s with %q", query, parameter)
				}
			}
		}
	}
	assert.NoError(t, c.checkRows(t, "SELECT IF(TRUE, ?, TIME '10:00:00') > TIME '10:00:00', IF(FALSE, ?, DATE '2024-03-05')", "10:20:30", ""))
}

func TestTimeSumRefusesDateTimeThatRoundsPastMaximum(t *testing.T) {
	c := startFixture(t).startComparison(t, "pastmaximum", "CREATE DATABASE ~; USE ~")
	const operand = "9999-12-31 23:59:59.9999999"
	for _, query := range []string{"SELECT SUBTIME(?, '01:00:00')", "SELECT ADDTIME(TIME '10:00:00', ?)"} {
		for _, outcomes := range [][3]string{c.runWithParameters(query, operand), c.runWithParameters(strings.Replace(query, "?", "'"+operand+"'", 1))} {
			assert.Equal(t, []string{"error 1235", "error 1235"}, outcomes[1:], query)
		}
	}
}
