package clients

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const (
	accountCount    = 16
	quantityPerItem = 10
	expectedTotal   = accountCount * quantityPerItem
)

// startTransfers moves amounts between the orders of the split seller 7 until
// the test ends. Each transaction keeps an order's total equal to the quantity
// of its item, and is later undone, so that rows return to earlier values.
func startTransfers(f *fixture) {
	for orderID := range accountCount {
		f.Execute(f.db, fmt.Sprintf("INSERT INTO orders (seller_id, order_id, total) VALUES (7, %d, %d)", orderID, quantityPerItem),
			fmt.Sprintf("INSERT INTO order_items VALUES (7, %d, 1, %d)", orderID, quantityPerItem))
	}
	var workers sync.WaitGroup
	f.t.Cleanup(workers.Wait)
	for from := 0; from < accountCount; from += 4 {
		workers.Go(func() {
			for amount := 1; f.t.Context().Err() == nil; amount = -amount {
				_, err := f.db.Exec(fmt.Sprintf(`UPDATE orders o JOIN order_items i USING (seller_id, order_id)
					SET o.total = o.total + IF(o.order_id = %d, %d, %d), i.quantity = i.quantity + IF(o.order_id = %[1]d, %[2]d, %[3]d)
					WHERE o.seller_id = 7 AND o.order_id IN (%[1]d, %[4]d)`, from, amount, -amount, from+1))
				if err != nil && checkErrorCode(err, sqlerror.Retryable) != nil {
					f.t.Error(err)
					return
				}
			}
		})
	}
}

// repeatStatement executes statement in a loop until the test ends, and ignores its errors.
func repeatStatement(f *fixture, statement string) {
	var writer sync.WaitGroup
	f.t.Cleanup(writer.Wait)
	writer.Go(func() {
		for f.t.Context().Err() == nil {
			_, _ = f.db.Exec(statement)
		}
	})
}

func sumLines(t *testing.T, text string) (sum int) {
	for line := range strings.Lines(text) {
		value, err := strconv.ParseFloat(strings.TrimSpace(line), 64)
		requireNoError(t, err)
		sum += int(value)
	}
	return sum
}

func TestQueriesSeeWholeTransactions(t *testing.T) {
	f := startShop(t, cluster.Options{})
	startTransfers(f)
	for _, query := range []string{
		"SELECT SUM(total) FROM orders",
		"SELECT total FROM orders WHERE seller_id = 7",
		"SELECT total FROM orders WHERE seller_id = 7 ORDER BY order_id LIMIT 16",
		"SELECT total FROM orders WHERE seller_id = 7 ORDER BY order_id DESC",
		"SELECT total FROM orders WHERE seller_id = 7 ORDER BY order_id DESC LIMIT 16",
		"SELECT total FROM orders WHERE seller_id = 7 AND order_id IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)",
		"SELECT quantity FROM orders JOIN order_items USING (seller_id, order_id) WHERE seller_id = 7 AND quantity = total",
		"SELECT 150 + (SELECT COUNT(*) FROM orders WHERE total > 10) - (SELECT COUNT(*) FROM order_items WHERE quantity > 10) + 10",
	} {
		for range 40 {
			if sum := sumLines(t, queryText(t, f.db, query)); sum != expectedTotal {
				t.Fatalf("%s: the rows sum to %d, expected %d", query, sum, expectedTotal)
			}
		}
	}
}

func TestNewestListSeesWholeUpdates(t *testing.T) {
	f := startShop(t, cluster.Options{})
	for orderID := range accountCount + 1 {
		f.Execute(f.db, fmt.Sprintf("INSERT INTO orders (seller_id, order_id, total) VALUES (7, %d, 0)", orderID))
	}
	repeatStatement(f, "UPDATE orders SET total = total + 1 WHERE seller_id = 7")
	for range 200 {
		totals := queryText(t, f.db, "SELECT total FROM orders WHERE seller_id = 7 ORDER BY order_id DESC LIMIT 16")
		first, _, _ := strings.Cut(totals, "\n")
		requireEqual(t, totals+"\n", strings.Repeat(first+"\n", accountCount))
	}
}

func TestDumpDuringWritesFailsOrIsConsistent(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "INSERT INTO orders (seller_id, order_id, total) VALUES (7, 1, 0)", "INSERT INTO order_items VALUES (7, 1, 1, 0)")
	repeatStatement(f, "UPDATE orders JOIN order_items USING (seller_id, order_id) SET total = total + 1, quantity = quantity + 1")
	for _, option := range []string{"--lock-tables", "--single-transaction"} {
		for range 5 {
			output, err := exec.CommandContext(t.Context(), "mariadb-dump", "--no-defaults", "-h", f.host, "-P", f.port, "-u", "root", option, "shop").CombinedOutput()
			if err != nil {
				if !strings.Contains(string(output), brokenLockMessage) {
					t.Fatalf("%s: %v\n%s", option, err, output)
				}
				continue
			}
			_, quantity, _ := strings.Cut(string(output), "(7,1,1,")
			quantity, _, _ = strings.Cut(quantity, ")")
			if !strings.Contains(string(output), "(7,1,'new',"+quantity+".00,") {
				t.Fatalf("%s succeeded with a total other than the quantity %s:\n%s", option, quantity, output)
			}
		}
	}
}

func TestGeneratedIDSkipsExplicitValues(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	f.Execute(f.db, "CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY, n INT)")
	const insert = "INSERT INTO tickets (n) VALUES (1)"
	other := f.OpenDatabase(1, "shop")
	useNextID := func() {
		f.Execute(f.db, insert)
		f.Execute(other, "INSERT INTO tickets SELECT MAX(id) + 1, 0 FROM tickets WHERE n = 1")
	}
	// By default the explicit insert would wait for the transaction.
	deferring := testmysql.Open(t, f.FormatDSN(0, "shop")+"?hotsplit_check_inserts=OFF")
	insertInTransaction := func(usesID bool) error {
		transaction, err := deferring.BeginTx(t.Context(), nil)
		requireNoError(t, err)
		result, err := transaction.Exec(insert)
		requireNoError(t, err)
		if id, _ := result.LastInsertId(); usesID {
			f.Execute(other, fmt.Sprintf("INSERT INTO tickets VALUES (%d, 0)", id))
		}
		return transaction.Commit()
	}
	useNextID()
	f.Execute(f.db, insert)
	requireErrorCode(t, insertInTransaction(true), sqlerror.Retryable)
	requireNoError(t, insertInTransaction(false))
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*), SUM(n) FROM tickets"), "5|3")
}

func TestQueryAboveValidationLimitReturnsEachRowOnce(t *testing.T) {
	const rowCount = 30_000
	f := startShop(t, cluster.Options{})
	var rows []string
	for orderID := range rowCount {
		rows = append(rows, fmt.Sprintf("(7, %d, 1, 1)", orderID))
	}
	f.Execute(f.db, "INSERT INTO order_items VALUES "+strings.Join(rows, ","))
	f.db.SetMaxOpenConns(1)
	for _, query := range []string{
		"SELECT order_id FROM order_items WHERE seller_id = 7",
		"SELECT order_id FROM order_items WHERE seller_id = 7 ORDER BY order_id DESC",
		"SELECT order_id + 0 FROM order_items",
	} {
		text := queryText(t, f.db, query)
		requireEqual(t, strings.Count(text, "\n")+1, rowCount)
		requireEqual(t, sumLines(t, text), rowCount*(rowCount-1)/2)
		requireEqual(t, queryText(t, f.db, "SHOW WARNINGS"), "")
	}
}
