package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestPlaceholdersMatchMySQL binds doubles and strings beside exact numbers that a double cannot hold.
func TestPlaceholdersMatchMySQL(t *testing.T) {
	c := startFixture(t).startComparison(t, "placeholders", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, b BIGINT, u BIGINT UNSIGNED, d DECIMAL(30,2), result DECIMAL(40,4));
		INSERT INTO t VALUES (1, 9007199254740993, 9007199254740993, 9007199254740993.25, NULL)`)
	const expressions = `b + ?; ? + b; b - ?; b * ?; b / ?; MOD(b, ?); u - ?; d + ?; ? * d; b + 1 + ?; b + ? * 2; IF(id = 2, ?, b);
		IF(id = 1, ?, d) + 0; COALESCE(b, ?); IFNULL(?, u); GREATEST(b, ?); CASE WHEN id = 2 THEN ? ELSE b END + 0`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []any{2.0, 2.5, "2", "-2", "2.5", "1e2"} {
			var outcomes [3]string
			for index, current := range c.connections {
				_, err := current.session.ExecContext(t.Context(), "UPDATE t SET result = "+expression+" WHERE id = 1", parameter)
				require.NoError(t, err, "%s with %#v", expression, parameter)
				selected := current.formatRows(current.session.QueryContext(t.Context(), "SELECT "+expression+" FROM t", parameter))
				outcomes[index] = fmt.Sprint(current.run("SELECT result FROM t"), "|", selected)
			}
			if difference := c.describeDifference(outcomes); difference != "" {
				t.Errorf("%s with %#v: %s", expression, parameter, difference)
			}
		}
	}
}

func TestBoundStringKeepsDigitsInTextColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "digits", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(20)); INSERT INTO t VALUES (1, NULL)`)
	for _, expression := range []string{"COALESCE(?, 0)", "IFNULL(?, 0.5)", "GREATEST(?, -9)", "LEAST(?, 9)", "IF(id = 1, ?, 0)", "id + ?"} {
		for _, parameter := range []string{"2.50", "-3"} {
			for _, current := range c.connections {
				_, err := current.session.ExecContext(t.Context(), "UPDATE t SET label = "+expression+" WHERE id = 1", parameter)
				require.NoError(t, err, "%s with %q", expression, parameter)
			}
			require.Empty(t, c.describeDifference(c.run("SELECT label FROM t", false)), "%s with %q", expression, parameter)
		}
	}
}

// compareWithParameter binds parameter to each placeholder of statement, which must succeed, and then compares the table t.
func (c *comparison) compareWithParameter(statement string, parameter any) {
	c.compareWithParameters(statement, slices.Repeat([]any{parameter}, strings.Count(statement, "?"))...)
}

func (c *comparison) compareWithParameters(statement string, parameters ...any) {
	outcomes := c.runWithParameters(statement, parameters...)
	require.NoError(c.t, c.connections[0].lastError, "%s with %#v", statement, parameters)
	if difference := c.describeDifference(outcomes) + c.describeDifference(c.run("SELECT * FROM t", false)); difference != "" {
		c.t.Errorf("%s with %#v: %s", statement, parameters, difference)
	}
}

func (c *comparison) runWithParameters(statement string, parameters ...any) (outcomes [3]string) {
	for index, current := range c.connections {
		outcomes[index] = current.formatRows(current.session.QueryContext(c.t.Context(), statement, parameters...))
	}
	return outcomes
}

func TestBoundStringBesideWideDecimal(t *testing.T) {
	c := startFixture(t).startComparison(t, "wide", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, d36 DECIMAL(65), d50 DECIMAL(65), d60 DECIMAL(65), price DECIMAL(5,2));
		INSERT INTO t VALUES (1, 1e36, 1e50, 1e60, 1)`)
	const expressions = `d36 + ?; d36 * ?; d50 + ?; d60 + ?; CONCAT(d36 + ?); COALESCE(d36, ?); CAST(d36 + ? AS DECIMAL(65,30));
		ABS(COALESCE(?, price)) * ABS(COALESCE(?, price)) * -COALESCE(?, price)`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []string{"3", "2.5"} {
			c.compareWithParameter("SELECT "+expression+" FROM t", parameter)
		}
	}
}

func TestBoundStringInNestedExpression(t *testing.T) {
	c := startFixture(t).startComparison(t, "nested", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(5,2), label VARCHAR(50)); INSERT INTO t VALUES (1, 1, NULL);
		CREATE TABLE other (id INT PRIMARY KEY, cost DECIMAL(5,2)); INSERT INTO other VALUES (1, 1)`)
	const expressions = `ABS(COALESCE(?, price)); -COALESCE(?, price); -IF(id, ?, price); ABS(LEAST(?, price)); NULLIF(COALESCE(?, price), 0);
		(SELECT COALESCE(?, cost) FROM other); (SELECT -IF(id, ?, cost) FROM other); (SELECT SUM(COALESCE(?, cost)) FROM other);
		(SELECT MAX(IF(id, ?, cost)) FROM other);
		COALESCE(CAST(id AS UNSIGNED), ?, price) DIV -1; ABS(IF(id, -9223372036854775808, ? + price))`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []string{"4", "-2.5"} {
			c.compareWithParameter("UPDATE t SET label = "+expression+" WHERE id = 1", parameter)
		}
	}
}

func TestNestedPlaceholdersKeepBigintExact(t *testing.T) {
	c := startFixture(t).startComparison(t, "inherited", "CREATE DATABASE ~; USE ~; CREATE TABLE t (id INT PRIMARY KEY, big BIGINT)")
	compareOnInitialRow := func(statement string, parameter any) {
		c.run("REPLACE INTO t VALUES (1, -9007199254740993)", false)
		c.compareWithParameter(statement, parameter)
	}
	const expressions = `big + -?; -? + big; big + ABS(?); big + ROUND(?); big + TRUNCATE(?, 1); big + FLOOR(?); big + ? * ?; big - (? + ?);
		big + -ABS(? * -?); big + MOD(?, ?); big + COALESCE(?, ?); big + IF(id, ?, ?); big + CASE WHEN id THEN ? END;
		big + NULLIF(?, 0); big + GREATEST(?, ?); LEAST(-?, big); IF(id, big, -?); COALESCE(big + ?, big); COALESCE(-?, big)`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []any{"4", "-6", "2.25", 4, 4.0, nil} {
			compareOnInitialRow("UPDATE t SET big = "+expression+" WHERE id = 1", parameter)
		}
	}
	const statements = `UPDATE t SET big = -? WHERE id = 1; UPDATE t SET big = ? + ? WHERE id = 1; REPLACE INTO t VALUES (1, -?);
		REPLACE INTO t VALUES (1, ABS(?)); INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE big = big + -?;
		DELETE FROM t WHERE id = 1 AND big = -?; SELECT id FROM t WHERE -? > big`
	for statement := range strings.SplitSeq(statements, ";") {
		for _, parameter := range []string{"9007199254740992", "9007199254740993"} {
			compareOnInitialRow(statement, parameter)
		}
	}
}

func TestBoundNullBesideDecimalHasMaxScale(t *testing.T) {
	c := startFixture(t).startComparison(t, "nullscale", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(5,2), label VARCHAR(50)); INSERT INTO t VALUES (1, 1.5, NULL)`)
	const expressions = `IFNULL(? / price, 0) * 30000; COALESCE(? + price, 2); COALESCE(?, price); IF(id, price, ?); COALESCE(? + id, 2)`
	for expression := range strings.SplitSeq(expressions, ";") {
		c.compareWithParameter("SELECT "+expression+" FROM t", nil)
		c.compareWithParameter("UPDATE t SET label = "+expression+" WHERE id = 1", nil)
	}
}

func TestBoundStringIsRoundedToInteger(t *testing.T) {
	c := startFixture(t).startComparison(t, "rounded", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, due DATETIME, alphabet VARCHAR(26), result VARCHAR(40));
		INSERT INTO t VALUES (1, '2024-01-01', 'abcdefghijklmnopqrstuvwxyz', NULL)`)
	const expressions = `due + INTERVAL ? DAY; due - INTERVAL ? MONTH; due + INTERVAL -? HOUR; ADDDATE(due, ?); TIMESTAMPADD(MICROSECOND, ?, due);
		LEFT(alphabet, ?); SUBSTRING(alphabet, ?, ?); REPEAT('a', COALESCE(?, ?)); ? | 0; 1 << ?; (? - (? + ?)) & 255; HEX(CHAR(?));
		CAST(? AS SIGNED); CAST(? AS UNSIGNED); CAST(? - (? + ?) AS SIGNED);
		CAST(IF(id, ?, ?) AS SIGNED); CAST(IF(id, ?, ?) AS UNSIGNED); CAST(CASE WHEN id THEN ? END AS UNSIGNED); CAST(COALESCE(?, ?) AS SIGNED)`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []any{"19.99", "2.5", "-1.6", "1e1", "3", nil} {
			c.compareWithParameter("SELECT "+expression+" FROM t", parameter)
			c.compareWithParameter("UPDATE t SET result = "+expression+" WHERE id = 1", parameter)
		}
	}
}

func TestRoundedQuotientOfPlaceholdersKeepsItsFraction(t *testing.T) {
	c := startFixture(t).startComparison(t, "rounded", "CREATE DATABASE ~; USE ~")
	for index, current := range c.connections {
		rows, err := current.session.QueryContext(t.Context(), "SELECT CAST(ROUND(? / ?, 2) * 100 AS SIGNED)", "7", "2")
		require.Equal(t, "350", current.formatRows(rows, err), "connection %d", index)
	}
}

func TestQuotientOfBoundIntegersOrNullsBesideBigint(t *testing.T) {
	c := startFixture(t).startComparison(t, "quotient", "CREATE DATABASE ~; USE ~; CREATE TABLE t (id INT PRIMARY KEY, big BIGINT)")
	const expressions = `big + ? / ?; big * (? / ?); big - -(? / ?); big + (? + ?) / ?; IF(id = 2, ? / ?, big); COALESCE(big, ? / ?)`
	for expression := range strings.SplitSeq(expressions, ";") {
		for _, parameter := range []any{4, nil} {
			c.run("REPLACE INTO t VALUES (1, 9007199254740993)", false)
			c.compareWithParameter("UPDATE t SET big = "+expression+" WHERE id = 1", parameter)
		}
	}
}

func TestQuotientOfBoundStringsIsExact(t *testing.T) {
	c := startFixture(t).startComparison(t, "exactquotient", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, big BIGINT, price DECIMAL(30,2))`)
	const statements = `SELECT big + ? / ? FROM t; SELECT price + ? / ? FROM t; SELECT CAST(big + ? / ? AS SIGNED) FROM t;
		SELECT big + FLOOR(? / ?) FROM t; SELECT id FROM t WHERE big - 1 = ? / ?; UPDATE t SET big = big + ? / ? WHERE id = 1;
		UPDATE t SET big = IF(id = 2, ? / ?, big); UPDATE t SET price = ? / ?; REPLACE INTO t VALUES (1, ? / ?, 0)`
	for statement := range strings.SplitSeq(statements, ";") {
		for _, parameters := range [][]any{{"4", "2"}, {"-1", "12"}, {"7.5", "2"}, {"9007199254740993", "1"}, {"4", 2}, {nil, "2"}} {
			c.run("REPLACE INTO t VALUES (1, 9007199254740993, 9007199254740993.25)", false)
			c.compareWithParameters(statement, parameters...)
		}
	}
}

func TestQuotientOfPlaceholdersInIntegerColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "integerquotient", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, n INT, quantity INT UNSIGNED); INSERT INTO t VALUES (1, 0, 10)`)
	c.compareWithParameters("UPDATE t SET n = ? / ?", "5", "2")
	c.compareWithParameters("UPDATE t SET n = quantity + ? / ?", "5", "2")
	c.compareWithParameters("UPDATE t SET n = quantity * (? / ?)", -6, 2)
	c.compareWithParameters("UPDATE t SET n = quantity * (? / ?)", "8", -2)
	require.Equal(t, [3]string{"0", "0", "0"}, c.runWithParameters("SELECT CAST(3000000000 * (? / ?) AS SIGNED)", "1", "3"))
}

func TestQuotientOfSignedParametersBesideUnsignedColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "unsignedquotient", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, n INT, quantity INT UNSIGNED); INSERT INTO t VALUES (1, 0, 10)`)
	for _, dividend := range []int{40, 41, 40} {
		c.compareWithParameters("UPDATE t SET n = quantity - ? / ? WHERE id = 1", dividend, 2)
		c.compareWithParameters("UPDATE t SET n = quantity * -(? / ?)", dividend, 2)
	}
}
