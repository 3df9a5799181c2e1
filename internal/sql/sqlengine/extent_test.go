package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// A large query waits for the commits to all keys of its extents.
func TestExtentOfFirstJoinedTableHasOnlyItsSeller(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE orders (seller_id INT, id INT, product_id INT, PRIMARY KEY (seller_id, id)) PARTITION BY KEY (seller_id, id) PARTITIONS 1")
	c.mustRun("CREATE TABLE products (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	for condition, isNarrowed := range map[string]bool{"seller_id = 1": true, "seller_id = (SELECT MAX(id) FROM products)": false} {
		extents := c.listExtents("SELECT * FROM orders LEFT JOIN products ON products.id = product_id WHERE " + condition)
		require.Nil(t, extents[1].Ranges)
		if orders := extents[0]; isNarrowed {
			require.Len(t, orders.Ranges, 1)
			require.Len(t, orders.Ranges[0].Prefix, hashvector.GetPrefixLength(orders.Scan.Schema.Table.Layout, 1))
		} else {
			require.Nil(t, orders.Ranges)
		}
	}
}

func (c *client) listExtents(text string) []scan.Extent {
	parsed, err := syntax.Parse(text, syntax.Options{})
	require.NoError(c.t, err)
	x := &execution{Session: c.Session, ctx: c.t.Context(), snapshot: c.engine.watcher.Get(), parsed: parsed}
	defer x.releaseMemory()
	statement := x.newStatement()
	statement.Parsed = parsed
	_, err = statement.CompileSelect(parsed.Node.(ast.Query))
	require.NoError(c.t, err)
	return statement.ListExtents()
}
