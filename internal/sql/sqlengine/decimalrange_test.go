package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecimalKeyBetweenExcludesOutsideRows(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "keybounds")
	c.mustRun("CREATE TABLE t (seller INT, amount DECIMAL(36,18), id INT, ratio DECIMAL(14,6), PRIMARY KEY (seller, amount))")
	c.mustRun("INSERT INTO t VALUES (1, 0.999999999999999999, 1, 3.141592), (1, 1, 2, 3.141593), (1, 20, 3, 0), (1, 20.000000000000000001, 4, 0)")
	c.expect("SELECT id FROM t WHERE ratio BETWEEN 1 AND PI()", "1")
	c.expect("SELECT id FROM t WHERE seller = 1 AND amount BETWEEN 1 AND '20' ORDER BY id", "2\n3")
	c.expect("DELETE FROM t WHERE seller = 1 AND amount BETWEEN '1' AND 20", "affected 2")
	c.expect("SELECT id FROM t ORDER BY id", "1\n4")
}

func TestDecimalBetweenKeepsIndexRange(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "indexrange")
	c.mustRun("CREATE TABLE t (seller INT, id INT, price DECIMAL(10,2), PRIMARY KEY (seller, id), KEY by_price (seller, price))")
	for _, upper := range []string{"33.333333333333336e0", "19.99e0", "'19.99'"} {
		require.Contains(t, c.mustRun("EXPLAIN DELETE FROM t WHERE seller = 1 AND price BETWEEN 10 AND "+upper), "range | by_price", upper)
	}
}
