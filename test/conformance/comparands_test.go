package conformance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestStringLiteralIsRoundedToTimeColumn also covers the forms in which MySQL does not round.
// The literals of one statement rebind its cached plan between values with and without excess digits.
func TestStringLiteralIsRoundedToTimeColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "timeliteral", `CREATE DATABASE ~; USE ~;
		CREATE TABLE plain (id INT PRIMARY KEY, v TIME, n INT);
		CREATE TABLE scaled (id INT PRIMARY KEY, v TIME(2), n INT);
		CREATE TABLE indexed (id INT PRIMARY KEY, v TIME, n INT, KEY (v));
		CREATE TABLE keyed (id INT, v TIME PRIMARY KEY, n INT)`)
	const conditions = `v = @; @ = v; v <=> @; v <> @; v < @; v <= @; v > @; v >= @; id = 1 AND v = @; @ IN (v);
		v BETWEEN @ AND '11:00:00'; v NOT BETWEEN '09:00:00' AND @; v BETWEEN @ AND v; v IN (@, '11:00:00');
		v NOT IN ('1:00', '2:00', '3:00', '4:00', '5:00', '6:00', '7:00', @); (v, id) = (@, 1); NULLIF(v, @) IS NULL`
	literals := []string{
		"'10:00:00'", "'10:00:00'", "'10:00:00.4'", "'10:00:00.5'", "'09:59:59.996'", "'10:00:00.1234'", "'-10:00:00.5'", "'10:00:00'",
	}
	for _, table := range []string{"plain", "scaled", "indexed", "keyed"} {
		c.requireEqual(c.run("INSERT INTO "+table+" VALUES (1, '10:00:00.12', 0), (2, '10:00:01', 0), (3, '-10:00:01', 0)", false))
		for condition := range strings.SplitSeq(conditions, ";") {
			for _, literal := range literals {
				query := "SELECT id FROM " + table + " WHERE " + strings.ReplaceAll(condition, "@", literal) + " ORDER BY id"
				c.requireEqual(c.run(query, false))
				c.requireEqual(c.run(query, true))
			}
		}
		for _, literal := range literals {
			c.requireEqual(c.run("SELECT id FROM "+table+" WHERE v = "+literal, false))
			c.requireEqual(c.run("UPDATE "+table+" SET n = n + 1 WHERE id = 1 AND v = "+literal, false))
			query := "SELECT v BETWEEN " + literal + " AND ? FROM " + table + " ORDER BY id"
			assert.Empty(t, c.describeDifference(c.runWithParameters(query, "11:00:00")), query)
		}
		c.requireEqual(c.run("DELETE FROM "+table+" WHERE v = '10:00:00.996'", false))
		c.requireEqual(c.run("SELECT * FROM "+table+" ORDER BY id", false))
	}
	const exactConditions = `@ IN (v, v); (v, id) >= (@, 1); (v, id) IN ((@, 1), ('11:00:00', 2)); CASE v WHEN @ THEN 1 END;
		v IN (@, NULL); v IN (@, 110000); v IN (@, TIME '11:00:00'); v IN (@, CONCAT(id)); v BETWEEN @ AND CONCAT(v); COALESCE(v) = @`
	for condition := range strings.SplitSeq(exactConditions, ";") {
		c.requireEqual(c.run("SELECT id FROM plain WHERE "+strings.ReplaceAll(condition, "@", "'10:00:00.4'")+" ORDER BY id", false))
	}
}

func TestDecimalIsComparedExactlyWithTemporalConstant(t *testing.T) {
	c := startFixture(t).startComparison(t, "decimaltime", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, amount DECIMAL(30,7)); INSERT INTO t VALUES (7, 20240305102030.000001)`)
	const expressions = `id / 4294967296 * 30000 = TIME '00:00:00'; id / 4294967296 * 30000 IN (CONCAT(id), TIME '00:00:00');
		amount = TIMESTAMP '2024-03-05 10:20:30'; amount = TIMESTAMP '2024-03-05 10:20:30.000001';
		amount / 7 * 7 >= TIMESTAMP '2024-03-05 10:20:30.000001'; amount > DATE '2024-03-05'`
	for expression := range strings.SplitSeq(expressions, ";") {
		c.requireEqual(c.run("SELECT "+expression+" FROM t", false))
		c.requireEqual(c.run("SELECT id FROM t WHERE "+expression, false))
	}
}

func TestBetweenRefusesNonNumericJSONBound(t *testing.T) {
	c := startFixture(t).startComparison(t, "jsonbound", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, state ENUM('new', 'paid')); INSERT INTO t VALUES (1, 'new')`)
	c.requireEqual(c.run("DELETE FROM t WHERE state NOT BETWEEN 5 AND JSON_OBJECT('a', 1)", false))
	c.requireEqual(c.run("SELECT id FROM t WHERE state NOT BETWEEN 5 AND JSON_OBJECT('a', 1)", false))
}
