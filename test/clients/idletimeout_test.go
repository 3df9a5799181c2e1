package clients

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestWaitTimeoutEndsAnIdleTransaction(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "INSERT INTO orders (seller_id, order_id, total) VALUES (7, 1, 1)")
	idle, err := f.OpenDatabase(0, "shop").Conn(t.Context())
	requireNoError(t, err)
	defer idle.Close()
	// A running statement is not idle.
	for _, statement := range []string{"BEGIN", "UPDATE orders SET total = 2 WHERE seller_id = 7 AND order_id = 1", "SET wait_timeout = 2", "DO SLEEP(3)"} {
		_, err := idle.ExecContext(t.Context(), statement)
		requireNoError(t, err)
	}

	f.Execute(f.db, "DELETE FROM orders WHERE seller_id = 7 AND order_id = 1 AND total = 1") // It waits for the row lock.
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM orders"), "0")
	_, err = idle.ExecContext(t.Context(), "COMMIT")
	requireEqual(t, err != nil, true)
}
