package mysqlclient

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// The argument of both formats is the type of the key columns.
const (
	createOrdersFormat = `orders (
  seller_id %[1]s NOT NULL,
  order_id %[1]s NOT NULL,
  buyer_id BIGINT NOT NULL,
  total DECIMAL(12,2) NOT NULL,
  created_at DATETIME NOT NULL,
  note TEXT NOT NULL,
  version INT NOT NULL,
  token BIGINT NOT NULL,
  PRIMARY KEY (seller_id, order_id))`
	createItemsFormat = `order_items (
  seller_id %[1]s NOT NULL,
  order_id %[1]s NOT NULL,
  item_index INT NOT NULL,
  product_id BIGINT NOT NULL,
  quantity INT NOT NULL,
  price DECIMAL(12,2) NOT NULL,
  PRIMARY KEY (seller_id, order_id, item_index))`
)

const (
	orderColumns = "seller_id, order_id, buyer_id, total, created_at, note, version, token"
	itemColumns  = "seller_id, order_id, item_index, product_id, quantity, price"
	whereKey     = " WHERE seller_id = ? AND order_id = ?"

	updateOrder      = "UPDATE orders SET version = version + 1, token = ?" + whereKey
	selectOrders     = "SELECT " + orderColumns + " FROM orders"
	selectItems      = "SELECT " + itemColumns + " FROM order_items"
	selectOrder      = selectOrders + whereKey
	selectOrderItems = selectItems + whereKey + " ORDER BY item_index"
	amendOrder       = "UPDATE orders SET version = version + 1, token = ?, buyer_id = buyer_id + 1" + whereKey
	amendItems       = "UPDATE order_items SET quantity = quantity + 1" + whereKey
	deleteOrder      = "DELETE FROM orders" + whereKey
	deleteItems      = "DELETE FROM order_items" + whereKey
)

var (
	insertOrders = newInsertStatement("orders", orderColumns, "(?, ?, ?, ?, ?, ?, 0, 0)")
	insertItems  = newInsertStatement("order_items", itemColumns, "(?, ?, ?, ?, ?, ?)")
)

// insertStatement is an INSERT of any number of rows.
type insertStatement struct {
	// longest inserts bench.MaxItemCount rows. Shorter statements are its prefixes.
	longest string
	nextRow string
}

func newInsertStatement(table, columns, row string) *insertStatement {
	nextRow := ", " + row
	return &insertStatement{"INSERT INTO " + table + " (" + columns + ") VALUES " + row + strings.Repeat(nextRow, bench.MaxItemCount-1), nextRow}
}

func (s *insertStatement) format(rowCount int) string {
	if rowCount > bench.MaxItemCount {
		return s.longest + strings.Repeat(s.nextRow, rowCount-bench.MaxItemCount)
	}
	return s.longest[:len(s.longest)-(bench.MaxItemCount-rowCount)*len(s.nextRow)]
}
