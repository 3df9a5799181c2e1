package conformance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const derivedTimeSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, opens TIME, closes TIME(2));
	INSERT INTO t VALUES (1, '10:00', '10:00:00.4'), (2, '8:00', '10:00'), (3, '100:00', '-1:00'), (4, NULL, NULL)`

func TestTimeOfMaterializedDerivedTableIsComparedAsTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "derivedtime", derivedTimeSetup)
	c.requireEqual(c.run("SELECT latest = '10:00:00.4' FROM (SELECT MAX(opens) AS latest FROM t WHERE id = 1) AS derived", false))
	// MySQL merges the last two definitions, and compares their x with a literal as a string.
	const materializedCount = 8
	const definitions = `SELECT id, MAX(opens) x FROM t GROUP BY id; SELECT id, MAX(closes) x FROM t GROUP BY id;
		SELECT DISTINCT id, COALESCE(opens) x FROM t; SELECT id, TIME(opens) x FROM t LIMIT 9;
		SELECT id, opens x FROM t UNION SELECT 5, TIME '09:30:00'; SELECT id, MAX(opens) OVER (PARTITION BY id) x FROM t;
		SELECT * FROM (SELECT id, MAX(opens) x FROM t GROUP BY id) nested_table; (SELECT id, TIME(opens) x FROM t) LIMIT 9;
		SELECT id, TIME(opens) x FROM t; (SELECT id, TIME(opens) x FROM t) ORDER BY id`
	const conditions = `x = @; x > @; @ >= x; x <=> @; x BETWEEN @ AND '48:00'; x IN (@); x IN (@, '8:00');
		(x, id) = (@, 1); NULLIF(x, @) IS NULL`
	const stringConditions = "(x, id) > (@, 1); @ IN (x, x); COALESCE(x) = @"
	for index, definition := range strings.Split(definitions, ";") {
		formatQuery := func(condition, operand string) string {
			return "SELECT id FROM (" + definition + ") d WHERE " + strings.ReplaceAll(condition, "@", operand) + " ORDER BY id"
		}
		for condition := range strings.SplitSeq(conditions+";"+stringConditions, ";") {
			for _, literal := range []string{"'10:00'", "'10:00'", "'9:00:00'", "'10:00:00.4'", "'9:59:59.996'", "'-2:00'"} {
				c.requireEqual(c.run(formatQuery(condition, literal), false))
			}
		}
		if index >= materializedCount {
			continue
		}
		for condition := range strings.SplitSeq(conditions, ";") {
			for _, parameter := range []string{"10:00", "9:00:00"} {
				query := formatQuery(condition, "?")
				assert.Empty(t, c.describeDifference(c.runWithParameters(query, parameter)), "%s with %s", query, parameter)
			}
		}
	}
}

func TestComputedConstantBesideMaterializedTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "computedconstant", derivedTimeSetup)
	const definitions = `SELECT id, MAX(opens) x FROM t GROUP BY id; SELECT id, TIME(opens) x FROM t;
		SELECT id, (SELECT MAX(opens) FROM t b WHERE b.id = a.id) x FROM t a;
		SELECT id, TIME(opens) x, id + (SELECT MAX(id) FROM t b) y FROM t a`
	const conditions = "x = @; x > @; x BETWEEN @ AND x; @ IN (x); x IN (@, '8:00'); (x, id) IN ((@, 1), ('8:00', 2))"
	for definition := range strings.SplitSeq(definitions, ";") {
		for condition := range strings.SplitSeq(conditions, ";") {
			for _, constant := range []string{"'10:00'", "CONCAT('9:', '00')", "CONCAT('10:00:00', '.4')", "'4 4:00'", "'2024-01-01 10:00:00'"} {
				c.requireEqual(c.run("SELECT id FROM ("+definition+") d WHERE "+strings.ReplaceAll(condition, "@", constant)+" ORDER BY id", false))
			}
		}
	}
}

func TestPlaceholderTakesTypeOfComputedTime(t *testing.T) {
	c := startFixture(t).startComparison(t, "timeasstring", derivedTimeSetup)
	for condition, parameter := range map[string]string{
		"TIME(opens) > ?":                              "",
		"TIME(opens) BETWEEN ? AND '11:00'":            "9:00",
		"opens <= LEAST(?, closes, '11:00')":           "9:00",
		"? IN (SELECT opens FROM t)":                   "10:00",
		"COALESCE(?, opens) + INTERVAL 1 HOUR IS NULL": "09:30",
	} {
		assert.NoError(t, c.checkRows(t, "SELECT id FROM t WHERE "+condition+" ORDER BY id", parameter))
	}
}

func TestBoundStringInExtremeOfTimes(t *testing.T) {
	c := startFixture(t).startComparison(t, "extreme", derivedTimeSetup)
	for _, extreme := range []string{"LEAST(?, closes)", "GREATEST(opens, ?)", "LEAST(TIME(opens), ?, closes)"} {
		for _, parameter := range []string{"9:00", "10:00:00.4", "100:00", "-2:00"} {
			assert.NoError(t, c.checkRows(t, "SELECT CONCAT("+extreme+"), opens <= "+extreme+" FROM t ORDER BY id", parameter, parameter))
		}
	}
	assert.Equal(t, [3]string{"error 1265", "error 1265", "error 1265"},
		c.runWithParameters("UPDATE t SET id = LEAST(opens, ?) WHERE id = 1", "9:00"))
}

// TestMySQLComparesVariableWithTimeByPlan shows that MySQL compares a string variable as a time only in an index lookup.
func TestMySQLComparesVariableWithTimeByPlan(t *testing.T) {
	c := startFixture(t).startComparison(t, "variable", derivedTimeSetup+"; SET @opens = '10:00'")
	const query = "SELECT id FROM (SELECT id, MAX(opens) x FROM t GROUP BY id) d WHERE x = @opens"
	assert.Equal(t, [3]string{"", "", ""}, c.run(query, false))
	c.connections[0].mustRun("SET optimizer_switch = 'derived_condition_pushdown=off'")
	assert.Equal(t, [3]string{"1", "", ""}, c.run(query, false))
}
