package conformance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const decimalTextSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(5,2), total DECIMAL(30,2), label VARCHAR(40));
	INSERT INTO t VALUES (1, 1.50, 12345678901234567890.01, NULL)`

func TestDecimalOfSubqueryInTextColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "padding", decimalTextSetup)
	for _, value := range []string{"(SELECT price * 0)", "NULLIF(COALESCE(2.5, price), 1)"} {
		c.requireEqual(c.run("UPDATE t SET label = CAST("+value+" AS DECIMAL(5,1))", false))
		c.requireEqual(c.run("SELECT label FROM t", false))
		c.requireEqual(c.run("UPDATE t SET label = ''", false))
		c.requireEqual(c.run("UPDATE t SET label = "+value, false))
		assert.NoError(t, c.checkRows(t, "SELECT label FROM t"))
	}
}

// MySQL's BETWEEN is exact in an index range, but compares doubles as a filter. So the reference is its ">=" and "<=" on decimals.
func TestDecimalBetweenBoundsOfDifferentTypes(t *testing.T) {
	c := startFixture(t).startComparison(t, "mixedbounds", decimalTextSetup)
	for _, test := range []struct{ condition, exactCondition string }{
		{"total BETWEEN 1 AND '12345678901234567890.00'", "total >= 1 AND total <= 12345678901234567890.00"},
		{"total NOT BETWEEN 1 AND '12345678901234567890.00'", "total < 1 OR total > 12345678901234567890.00"},
		{"total BETWEEN 12345678901234567890.02 AND '12345678901234567890.03'", "total >= 12345678901234567890.02"},
		{"price BETWEEN TRUE AND '1.4999999999999999999'", "price >= 1 AND price <= 1.4999999999999999999"},
		{"price BETWEEN 1.50000000000000000001 AND 2e0", "price >= 1.50000000000000000001 AND price <= 2"},
		{"price BETWEEN 1 AND '1.49'", "price >= 1 AND price <= 1.49"},
		{"price BETWEEN 1 AND '1.5'", "price >= 1 AND price <= 1.5"},
	} {
		for _, statement := range []string{
			"SELECT id FROM t WHERE %s",
			"UPDATE t SET label = 'matched' WHERE id = 1 AND (%s)",
			"UPDATE t SET label = IF(%s, 'inside', 'outside') WHERE id = 1",
			"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE label = IF(%s, 'yes', 'no')",
			"DELETE FROM t WHERE id = 1 AND (%s)",
		} {
			var outcomes [3]string
			for index, condition := range []string{test.exactCondition, test.condition, test.condition} {
				outcomes[index] = c.connections[index].run(fmt.Sprintf(statement, condition))
			}
			require.Empty(t, c.describeDifference(outcomes), fmt.Sprintf(statement, test.condition))
			c.requireEqual(c.run("SELECT * FROM t", false))
		}
		c.requireEqual(c.run("INSERT IGNORE INTO t VALUES (1, 1.50, 12345678901234567890.01, NULL)", false))
	}
}

// With two strings as bounds, MySQL's BETWEEN compares doubles and contradicts its own ">=" and "<=".
func TestWideDecimalBetweenStringsIsExact(t *testing.T) {
	c := startFixture(t).startComparison(t, "widebounds", decimalTextSetup)
	const query, lower, upper = "SELECT id FROM t WHERE total ", "'12345678901234567890.02'", "'12345678901234567890.03'"
	require.Equal(t, [3]string{"", "", ""}, c.run(query+">= "+lower+" AND total <= "+upper, false))
	require.Equal(t, [3]string{"1", "", ""}, c.run(query+"BETWEEN "+lower+" AND "+upper, false))
}

func TestWideDecimalBetweenNumberAndBoundString(t *testing.T) {
	c := startFixture(t).startComparison(t, "boundstring", decimalTextSetup)
	for _, upper := range []string{"12345678901234567890.00", "12345678901234567890.01", "1.4999999999999999999", "2abc"} {
		c.compareWithParameter("SELECT id FROM t WHERE total BETWEEN 1 AND ?", upper)
		c.compareWithParameter("SELECT COUNT(*) FROM t WHERE price NOT BETWEEN 0.5 AND ?", upper)
		c.compareWithParameters("SELECT id FROM t WHERE total BETWEEN ? AND ?", 1, upper)
	}
	c.compareWithParameter("SELECT id FROM t WHERE total BETWEEN ? AND 12345678901234567890.00", "1")
}
