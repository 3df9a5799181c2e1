package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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

func TestBoundStringBesideWideDecimal(t *testing.T) {
	c := startFixture(t).startComparison(t, "wide", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "bound_string_overflows_wide_decimal", func() error {
		for _, current := range c.connections {
			for _, operand := range []string{"CAST(? AS DECIMAL(65))", "?"} {
				outcome := current.formatRows(current.session.QueryContext(t.Context(), "SELECT CAST(1e36 AS DECIMAL(65)) + "+operand, "3"))
				if outcome == "error 1690" && operand == "?" {
					return knownissue.NewViolation("the sum gets %v", current.lastError)
				} else if current.lastError != nil {
					return current.lastError
				}
			}
		}
		return nil
	})
}

func TestBoundStringInNestedExpression(t *testing.T) {
	c := startFixture(t).startComparison(t, "nested", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, big BIGINT, price DECIMAL(5,2), label VARCHAR(50)); INSERT INTO t VALUES (1, 9007199254740993, 1, NULL)`)
	compareUpdate := func(column, expression string) error {
		for _, current := range c.connections {
			if _, err := current.session.ExecContext(t.Context(), "UPDATE t SET "+column+" = "+expression+" WHERE id = 1", "4"); err != nil {
				return err
			}
		}
		if difference := c.describeDifference(c.run("SELECT "+column+" FROM t", false)); difference != "" {
			return knownissue.NewViolation("%s", difference)
		}
		return nil
	}
	knownissue.Expect(t, "bound_string_stores_thirty_zeros", func() error { return compareUpdate("label", "ABS(COALESCE(?, price))") })
	knownissue.Expect(t, "nested_placeholder_rounds_bigint", func() error { return compareUpdate("big", "big + -?") })
}
