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
	runTransaction := func(readsItems bool) error {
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
		if readsItems {
			queryLines(t, transaction, "SELECT * FROM order_items WHERE seller_id = 7 AND order_id = ?", orderIDs[0])
		}
		return transaction.Commit()
	}
	for range 10 {
		requireNoError(t, runTransaction(false))
		// The later read cannot be proven if its piece gets a new leader meanwhile, which a young cluster does a few times.
		err := runTransaction(true)
		for attemptCount := 1; err != nil && attemptCount < 5; attemptCount++ {
			err = runTransaction(true)
		}
		requireNoError(t, err)
	}
}

// Each transaction has one query, whose rows change after it has returned.
func TestReadOnlyTransactionCommitsItsOnlyQuery(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, `CREATE TABLE sales (seller_id INT, order_id INT, buyer_id INT, total INT,
		PRIMARY KEY (seller_id, order_id), KEY by_buyer (buyer_id, order_id)) PARTITION BY KEY (seller_id, order_id) PARTITIONS 4`)
	var rows []string
	for orderID := range 700 {
		rows = append(rows, fmt.Sprintf("(1, %d, 1, 0)", orderID))
	}
	f.Execute(f.db, "INSERT INTO sales VALUES "+strings.Join(rows, ","))
	for index, clauses := range []string{
		"buyer_id = 1 ORDER BY order_id DESC LIMIT 20",
		"seller_id = 1 AND MOD(order_id, 2) = 0 ORDER BY order_id DESC LIMIT 20",
		"seller_id = 1 AND MOD(order_id, 200) = 0 ORDER BY order_id DESC LIMIT 4",
		"seller_id IN (1, 2) ORDER BY order_id DESC LIMIT 20",
	} {
		transaction, err := f.db.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
		requireNoError(t, err)
		queryLines(t, transaction, "SELECT * FROM sales WHERE "+clauses)
		f.Execute(f.db, fmt.Sprintf("INSERT INTO sales VALUES (1, %d, 1, 0)", 701+2*index),
			"UPDATE sales SET total = total + 1 WHERE seller_id = 1 AND order_id IN (600, 698)")
		if err = transaction.Commit(); err != nil {
			t.Fatalf("COMMIT after %q: %v", clauses, err)
		}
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
