package mysqlclient

import (
	"database/sql/driver"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// client implements bench.Client, bench.Observer and bench.Reporter.
type client struct {
	*Connection
	values []driver.Value
	order  bench.Order
	item   bench.Item
}

func (c *client) InsertOrders(orders []bench.Order, items []bench.Item) error {
	c.values = c.values[:0]
	for _, order := range orders {
		c.values = append(c.values, c.encodeSeller(order.SellerID), c.encodeOrder(order.OrderID), order.BuyerID,
			formatCents(order.TotalCents), formatDateTime(order.CreatedAt), order.Note)
	}
	orderValueCount := len(c.values)
	for _, item := range items {
		c.values = append(c.values, c.encodeSeller(item.SellerID), c.encodeOrder(item.OrderID), item.Index, item.ProductID, item.Quantity, formatCents(item.PriceCents))
	}
	switch {
	case len(items) == 0:
		return c.insertRows(insertOrders, len(orders), c.values)
	case c.driver.MultiStatement:
		err := c.ExecuteText("BEGIN; "+insertOrders.format(len(orders))+"; "+insertItems.format(len(items))+"; COMMIT", c.values...)
		if err != nil {
			c.rollBack()
		}
		return err
	}
	return c.RunTransaction(func() error {
		if err := c.insertRows(insertOrders, len(orders), c.values[:orderValueCount]); err != nil {
			return err
		}
		return c.insertRows(insertItems, len(items), c.values[orderValueCount:])
	})
}

// insertRows sends the preload's long statements as text.
func (c *client) insertRows(statement *insertStatement, rowCount int, values []driver.Value) error {
	affected, err := c.execute(statement.format(rowCount), values, rowCount > bench.MaxItemCount, !c.isInTransaction)
	if err == nil && affected != int64(rowCount) {
		return fmt.Errorf("%w: an insert of %d rows affected %d", bench.ErrMalformed, rowCount, affected)
	}
	return err
}

func (c *client) UpdateOrder(key bench.OrderKey, token int64) (bool, error) {
	affected, err := c.Execute(updateOrder, token, c.encodeSeller(key.SellerID), c.encodeOrder(key.OrderID))
	if affected > 1 {
		return false, fmt.Errorf("%w: an update by key affected %d rows", bench.ErrMalformed, affected)
	}
	return affected == 1, err
}

func (c *client) ReadOrder(key bench.OrderKey, visit func(*bench.Order)) error {
	return c.queryOrders(selectOrder, visit, c.encodeSeller(key.SellerID), c.encodeOrder(key.OrderID))
}

func (c *client) ReadItems(key bench.OrderKey, visit func(*bench.Item)) error {
	return c.queryItems(selectOrderItems, visit, c.encodeSeller(key.SellerID), c.encodeOrder(key.OrderID))
}

func (c *client) AmendOrder(key bench.OrderKey, token int64) (bench.RowCounts, error) {
	return c.changeBothTables(key, amendOrder, amendItems, token)
}

func (c *client) DeleteOrder(key bench.OrderKey) (bench.RowCounts, error) {
	return c.changeBothTables(key, deleteOrder, deleteItems)
}

// changeBothTables runs two statements in a transaction. orderArguments precede the key in the first.
func (c *client) changeBothTables(
	key bench.OrderKey, orderStatement, itemStatement string, orderArguments ...driver.Value,
) (counts bench.RowCounts, err error) {
	seller, order := c.encodeSeller(key.SellerID), c.encodeOrder(key.OrderID)
	err = c.RunTransaction(func() (err error) {
		if counts.Orders, err = c.Execute(orderStatement, append(orderArguments, seller, order)...); err == nil {
			counts.Items, err = c.Execute(itemStatement, seller, order)
		}
		return err
	})
	return counts, err
}

func (c *client) ListOrders(query bench.ListQuery, visit func(*bench.Order)) error {
	statement := selectOrders
	c.values = c.values[:0]
	addClause := func(text string, value driver.Value) { statement, c.values = statement+text, append(c.values, value) }
	addClause(" WHERE seller_id = ?", c.encodeSeller(query.SellerID))
	sortColumn, before := "order_id", c.encodeOrder(query.Before)
	if query.ByCreatedAt {
		sortColumn, before = "created_at", formatDateTime(query.Before)
	}
	if query.Before != 0 {
		addClause(" AND "+sortColumn+" < ?", before)
	}
	if query.TotalBelow != 0 {
		addClause(" AND total < ?", formatCents(query.TotalBelow))
	}
	addClause(" ORDER BY "+sortColumn+" DESC LIMIT ?", int64(query.Limit))
	if query.Offset != 0 {
		addClause(" OFFSET ?", int64(query.Offset))
	}
	return c.queryOrders(statement, visit, c.values...)
}

// HasUnorderedLists is Driver.HasUnorderedLists for the server that has answered last.
func (c *client) HasUnorderedLists() bool { return c.hasUnorderedLists }

func (c *client) ScanOrders(shard bench.Shard, visit func(*bench.Order)) error {
	return c.queryOrders(selectOrders+c.formatShardFilter(shard), visit)
}

func (c *client) ScanItems(shard bench.Shard, visit func(*bench.Item)) error {
	return c.queryItems(selectItems+c.formatShardFilter(shard), visit)
}

func (c *client) formatShardFilter(shard bench.Shard) string {
	if shard.Count == 1 || c.driver.StringKeys {
		return ""
	}
	return fmt.Sprintf(" WHERE order_id %% %d = %d", shard.Count, shard.Index)
}

func (c *client) queryOrders(statement string, visit func(*bench.Order), arguments ...driver.Value) error {
	return c.Query(statement, func(_ []string, row []driver.Value) error {
		d := RowDecoder{Row: row}
		c.order = bench.Order{
			OrderKey: d.decodeKey(c.driver.StringKeys), BuyerID: d.DecodeInteger(), TotalCents: d.decodeCents(),
			CreatedAt: d.decodeDateTime(), Note: string(d.decodeBytes()), Version: d.DecodeInteger(), Token: d.DecodeInteger(),
		}
		if d.Err == nil {
			visit(&c.order)
		}
		return d.Err
	}, arguments...)
}

func (c *client) queryItems(statement string, visit func(*bench.Item), arguments ...driver.Value) error {
	return c.Query(statement, func(_ []string, row []driver.Value) error {
		d := RowDecoder{Row: row}
		c.item = bench.Item{
			OrderKey: d.decodeKey(c.driver.StringKeys), Index: d.DecodeInteger(), ProductID: d.DecodeInteger(),
			Quantity: d.DecodeInteger(), PriceCents: d.decodeCents(),
		}
		if d.Err == nil {
			visit(&c.item)
		}
		return d.Err
	}, arguments...)
}
