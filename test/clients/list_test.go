package clients

import (
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func insertOrders(f *fixture, sellerID, orderCount int) {
	var rows []string
	for orderID := range orderCount {
		if rows = append(
			rows,
			fmt.Sprintf("(%d, %d, 1)", sellerID, orderID),
		); len(rows) == 5000 ||
			orderID == orderCount-1 {
			f.Execute(f.db, "INSERT INTO orders (seller_id, order_id, total) VALUES "+strings.Join(rows, ","))
			rows = nil
		}
	}
}

func queryLines(t *testing.T, transaction *sql.Tx, query string, arguments ...any) []string {
	rows, err := transaction.QueryContext(t.Context(), query, arguments...)
	requireNoError(t, err)
	text, err := formatRows(rows)
	requireNoError(t, err)
	return strings.Split(strings.TrimSpace(text), "\n")
}

func TestReadOnlyTransactionListsBusySeller(t *testing.T) {
	f := startShop(t, cluster.Options{})
	insertOrders(f, 7, 100)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for orderID := 100; t.Context().Err() == nil; orderID++ {
			_, _ = f.db.Exec("INSERT INTO orders (seller_id, order_id, total) VALUES (7, ?, 1)", orderID)
		}
	})
	for range 10 {
		transaction, err := f.db.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
		requireNoError(t, err)
		orderIDs := queryLines(
			t,
			transaction,
			"SELECT order_id FROM orders WHERE seller_id = 7 ORDER BY order_id DESC LIMIT 20",
		)
		requireEqual(t, len(orderIDs), 20)
		const selectTotal = "SELECT total FROM orders WHERE seller_id = 7 AND order_id = ?"
		listedTotal := strings.TrimSpace(queryText(t, f.db, selectTotal, orderIDs[0]))
		f.Execute(f.db, "UPDATE orders SET total = total + 1 WHERE seller_id = 7 AND order_id = "+orderIDs[0])
		requireEqual(t, queryLines(t, transaction, selectTotal, orderIDs[0])[0], listedTotal)
		requireNoError(t, transaction.Commit())
	}
}

func TestPagingTransactionCommitsAfterSplit(t *testing.T) {
	const orderCount, pageSize = 100_000, 20
	f := startShop(t, cluster.Options{})
	insertOrders(f, 8, orderCount)
	f.Execute(f.db, "ALTER TABLE orders SPLIT INTO PARTITIONS 128 BY HOT VALUE (8)")
	for _, page := range []string{
		"AND order_id < ? - ? ORDER BY order_id DESC LIMIT 20",
		"AND order_id < ? ORDER BY order_id DESC LIMIT ?, 20",
	} {
		transaction, err := f.db.BeginTx(t.Context(), nil)
		requireNoError(t, err)
		for offset := 0; offset < 50*pageSize; offset += pageSize {
			orderIDs := queryLines(
				t,
				transaction,
				"SELECT order_id FROM orders WHERE seller_id = 8 "+page,
				orderCount,
				offset,
			)
			requireEqual(t, orderIDs[0], fmt.Sprint(orderCount-offset-1))
		}
		_, err = transaction.ExecContext(
			t.Context(),
			"UPDATE orders SET total = total + 1 WHERE seller_id = 8 AND order_id = 0",
		)
		requireNoError(t, err)
		requireNoError(t, transaction.Commit())
	}
}
