package mysqlclient

import (
	"database/sql/driver"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// countStatements match every order. hotsplit evaluates the first at the stores, the second at
// the router, and the third at both.
var countStatements = [bench.ScanKindCount]string{
	"SELECT COUNT(*) FROM orders WHERE total + version >= 0",
	"SELECT COUNT(*) FROM orders WHERE note NOT LIKE '%!%'",
	"SELECT CAST(COALESCE(SUM(order_count), 0) AS SIGNED) FROM " +
		"(SELECT COUNT(*) AS order_count, MAX(total) AS max_total FROM orders GROUP BY seller_id) AS sellers WHERE max_total >= 0",
}

func (c *client) CountOrders(scanKind int) (count int64, err error) {
	err = c.Query(countStatements[scanKind], func(_ []string, row []driver.Value) error {
		d := RowDecoder{Row: row}
		count = d.DecodeInteger()
		return d.Err
	})
	return count, err
}

func (c *client) ReadTotals(sellerID int64) (fromOrders, fromItems bench.Totals, err error) {
	if fromOrders, err = c.queryTotals("orders WHERE", sellerID); err == nil {
		fromItems, err = c.queryTotals("order_items WHERE item_index = 0 AND", sellerID)
	}
	return fromOrders, fromItems, err
}

func (c *client) queryTotals(source string, sellerID int64) (totals bench.Totals, err error) {
	sum := "COALESCE(SUM(order_id), 0)"
	if c.driver.StringKeys {
		sum = "''"
	}
	err = c.Query(fmt.Sprintf("SELECT COUNT(*), %s FROM %s seller_id = ?", sum, source), func(_ []string, row []driver.Value) error {
		d := RowDecoder{Row: row}
		totals = bench.Totals{OrderCount: d.DecodeInteger(), IDSum: string(d.decodeBytes())}
		return d.Err
	}, c.encodeSeller(sellerID))
	return totals, err
}

// RunSnapshot is RunTransaction for a transaction that is READ ONLY or else WITH CONSISTENT SNAPSHOT.
func (c *Connection) RunSnapshot(isReadOnly bool, body func() error) error {
	if isReadOnly {
		return c.runTransaction("START TRANSACTION READ ONLY", body)
	}
	return c.runTransaction("START TRANSACTION WITH CONSISTENT SNAPSHOT", body)
}
