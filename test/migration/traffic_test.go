package migration

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const sellerCount = 4

var shopSchema = []string{
	"CREATE TABLE sellers (id INT PRIMARY KEY, revenue BIGINT NOT NULL)",
	`CREATE TABLE orders (seller_id INT, id BIGINT AUTO_INCREMENT, token BIGINT NOT NULL, amount INT NOT NULL, status ENUM('new', 'paid') NOT NULL,
		PRIMARY KEY (seller_id, id), UNIQUE KEY (id), UNIQUE KEY (token), FOREIGN KEY (seller_id) REFERENCES sellers (id))`,
	`CREATE TABLE items (seller_id INT, order_id BIGINT, line INT, amount INT NOT NULL, PRIMARY KEY (seller_id, order_id, line),
		FOREIGN KEY (seller_id, order_id) REFERENCES orders (seller_id, id) ON DELETE CASCADE)`,
	"INSERT INTO sellers VALUES (0, 0), (1, 0), (2, 0), (3, 0)",
}

// inconsistencyQuery returns no rows in a state that has only whole transactions.
const inconsistencyQuery = `SELECT id FROM sellers WHERE revenue <> (SELECT COALESCE(SUM(amount), 0) FROM orders WHERE seller_id = sellers.id)
	OR revenue <> (SELECT COALESCE(SUM(amount), 0) FROM items WHERE seller_id = sellers.id)`

// traffic places, pays and cancels orders in the database that is current, and records the answers.
type traffic struct {
	current atomic.Pointer[sql.DB]
	stop    func()
	// pause is read-locked by each transaction.
	pause sync.RWMutex

	mu sync.Mutex
	// statusByToken has "" for a cancelled order, and lacks one whose last outcome is unknown. Guarded by mu.
	statusByToken map[int64]string
	// usedIDs has the id of each acknowledged order, and reusedIDs those that were generated again. Guarded by mu.
	usedIDs   map[int64]bool
	reusedIDs []int64
}

func startTraffic(t *testing.T, database *sql.DB) *traffic {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var lastToken atomic.Int64
	r := &traffic{statusByToken: map[int64]string{}, usedIDs: map[int64]bool{}, stop: func() { cancel(); clients.Wait() }}
	r.current.Store(database)
	t.Cleanup(r.stop)
	for index := range uint64(3) {
		random := rand.New(rand.NewPCG(index, 0))
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				r.runOrder(lastToken.Add(1), random.IntN(sellerCount), 1+random.IntN(100), random.IntN(3) == 0)
			}
		})
	}
	return r
}

func (r *traffic) runOrder(token int64, seller, amount int, isCancelled bool) {
	var id int64
	err := r.runTransaction(token, "new", func(execute func(string, ...any) int64) {
		execute("UPDATE sellers SET revenue = revenue + %d WHERE id = %d", 2*amount, seller)
		id = execute("INSERT INTO orders (seller_id, token, amount, status) VALUES (%d, %d, %d, 'new')", seller, token, 2*amount)
		execute("INSERT INTO items VALUES (%d, %d, 1, %d), (%[1]d, %d, 2, %d)", seller, id, amount)
	})
	if err != nil {
		return
	}
	r.mu.Lock()
	if r.usedIDs[id] {
		r.reusedIDs = append(r.reusedIDs, id)
	}
	r.usedIDs[id] = true
	r.mu.Unlock()
	if isCancelled {
		_ = r.runTransaction(token, "", func(execute func(string, ...any) int64) {
			execute("UPDATE sellers SET revenue = revenue - %d WHERE id = %d", 2*amount, seller)
			execute("DELETE FROM orders WHERE seller_id = %d AND id = %d", seller, id)
		})
	} else {
		_ = r.runTransaction(token, "paid", func(execute func(string, ...any) int64) {
			execute("UPDATE orders SET status = 'paid' WHERE seller_id = %d AND id = %d", seller, id)
		})
	}
}

// runTransaction commits body, whose execute returns the generated id, and records the order's new status.
func (r *traffic) runTransaction(token int64, status string, body func(execute func(format string, arguments ...any) int64)) error {
	r.pause.RLock()
	defer r.pause.RUnlock()
	transaction, err := r.current.Load().Begin()
	if err != nil {
		return err
	}
	body(func(format string, arguments ...any) (id int64) {
		var result sql.Result
		if err == nil {
			result, err = transaction.Exec(fmt.Sprintf(format, arguments...))
		}
		if err == nil {
			id, err = result.LastInsertId()
		}
		return id
	})
	if err != nil {
		return errors.Join(err, transaction.Rollback())
	}
	err = transaction.Commit()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.statusByToken[token] = status; err != nil {
		delete(r.statusByToken, token)
	}
	return err
}

func (r *traffic) countOrders() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.usedIDs)
}

// waitForOrders returns once count more orders are acknowledged.
func (r *traffic) waitForOrders(t *testing.T, count int) {
	t.Helper()
	expected := r.countOrders() + count
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if current := r.countOrders(); current < expected {
			return fmt.Errorf("%d orders are acknowledged, expected %d", current, expected)
		}
		return nil
	})
}

// requireOrders checks database against the answers. The traffic must be stopped.
func (r *traffic) requireOrders(t *testing.T, database *sql.DB) {
	t.Helper()
	require.Empty(t, r.reusedIDs)
	requireConsistent(t, database)
	orders, err := listRows("SELECT token, status FROM orders", database)
	require.NoError(t, err)
	stored := map[int64]string{}
	for _, order := range orders {
		var token int64
		var status string
		_, err := fmt.Sscanf(order, "%d|%s", &token, &status)
		require.NoError(t, err)
		stored[token] = status
	}
	for token, status := range r.statusByToken {
		require.Equal(t, status, stored[token], "status of order "+strconv.FormatInt(token, 10))
	}
}

func requireConsistent(t *testing.T, database *sql.DB) {
	t.Helper()
	var sellers []string
	clustertest.WaitUntil(t, waitTimeout, func() (err error) {
		sellers, err = listRows(inconsistencyQuery, database)
		return err
	})
	require.Empty(t, sellers, "sellers whose revenue, orders and items disagree")
}
