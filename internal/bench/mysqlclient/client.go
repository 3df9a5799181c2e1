package mysqlclient

import (
	"database/sql/driver"
	"fmt"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/bench"
)

// client implements bench.Client and bench.Observer.
type client struct {
	*Connection
	values []driver.Value
	order  bench.Order
	item   bench.Item
}

func (c *client) InsertOrders(orders []bench.Order, items []bench.Item) error {
	if len(items) == 0 {
		return c.insertOrderRows(orders)
	}
	return c.RunTransaction(func() error {
		if err := c.insertOrderRows(orders); err != nil {
			return err
		}
		return c.insertItemRows(items)
	})
}

func (c *client) insertOrderRows(orders []bench.Order) error {
	c.values = c.values[:0]
	for _, order := range orders {
		c.values = append(c.values, c.encodeSeller(order.SellerID), c.encodeOrder(order.OrderID), order.BuyerID,
			formatCents(order.TotalCents), time.Unix(order.CreatedAt, 0).UTC().Format(time.DateTime), order.Note)
	}
	if len(orders) > 1 {
		return c.ExecuteText(formatInsert(insertOrders, orderValues, len(orders)), c.values...)
	}
	return c.executeInsert(insertOrders+orderValues, 1)
}

func (c *client) insertItemRows(items []bench.Item) error {
	c.values = c.values[:0]
	for _, item := range items {
		c.values = append(c.values, c.encodeSeller(item.SellerID), c.encodeOrder(item.OrderID), item.Index, item.ProductID, item.Quantity, formatCents(item.PriceCents))
	}
	if len(items) > len(insertOrderItems) {
		return c.ExecuteText(formatInsert(insertItems, itemValues, len(items)), c.values...)
	}
	return c.executeInsert(insertOrderItems[len(items)-1], len(items))
}

func (c *client) executeInsert(statement string, rowCount int) error {
	affected, err := c.Execute(statement, c.values...)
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

func (c *client) ListNewestOrders(sellerID int64, limit int, visit func(*bench.Order)) error {
	return c.queryOrders(selectNewest+strconv.Itoa(limit), visit, c.encodeSeller(sellerID))
}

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
