package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// A large query waits for the commits to all keys of its extents.
func TestExtentOfFirstJoinedTableHasOnlyItsSeller(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE orders (seller_id INT, id INT, product_id INT, PRIMARY KEY (seller_id, id)) PARTITION BY KEY (seller_id, id) PARTITIONS 1")
	c.mustRun("CREATE TABLE products (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	for condition, isNarrowed := range map[string]bool{"seller_id = 1": true, "seller_id = (SELECT MAX(id) FROM products)": false} {
		parsed, err := syntax.Parse("SELECT * FROM orders LEFT JOIN products ON products.id = product_id WHERE "+condition, syntax.Options{})
		require.NoError(t, err)
		x := &execution{Session: c.Session, ctx: t.Context(), snapshot: c.engine.watcher.Get(), parsed: parsed}
		statement := x.newStatement()
		statement.Parsed = parsed
		_, err = statement.CompileSelect(parsed.Node.(ast.Query))
		require.NoError(t, err)
		extents := statement.ListExtents()
		require.Nil(t, extents[1].Ranges)
		if orders := extents[0]; isNarrowed {
			require.Len(t, orders.Ranges, 1)
			require.Len(t, orders.Ranges[0].Prefix, hashvector.GetPrefixLength(orders.Scan.Schema.Table.Layout, 1))
		} else {
			require.Nil(t, orders.Ranges)
		}
		x.releaseMemory()
	}
}
