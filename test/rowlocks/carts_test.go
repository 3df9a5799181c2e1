package rowlocks

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// buyItems reads the price of each item and takes amount of it. It commits unless one is sold out.
func buyItems(db *sql.DB, itemIDs []int, amount int) (isCommitted bool, err error) {
	transaction, err := db.Begin()
	if err != nil {
		return false, err
	}
	defer func() { _ = transaction.Rollback() }() // It fails after the commit.
	for _, id := range itemIDs {
		if err := transaction.QueryRow("SELECT price FROM stock WHERE id = ?", id).Scan(new(int)); err != nil {
			return false, err
		}
		const decrement = "UPDATE stock SET quantity = quantity - ?, sold = sold + ? WHERE id = ? AND quantity >= ?"
		result, err := transaction.Exec(decrement, amount, amount, id, amount)
		if err != nil {
			return false, err
		}
		if affectedCount, err := result.RowsAffected(); affectedCount == 0 {
			return false, err
		}
	}
	return true, transaction.Commit()
}

func TestCartsOfHotItemsSellOutExactly(t *testing.T) {
	const clientCount, cartsPerClient, itemCount, initialQuantity = 32, 30, 4, 800
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	db := c.OpenDatabase(0, "shop")
	db.SetMaxIdleConns(clientCount)
	c.Execute(db, `CREATE TABLE stock (id INT PRIMARY KEY, price INT, quantity INT UNSIGNED, sold DECIMAL(9, 2),
		updated_at TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP)`)
	for id := range itemCount {
		c.Execute(db, fmt.Sprintf("INSERT INTO stock VALUES (%d, 5, %d, 0, NULL)", id, initialQuantity))
	}
	var soldCounts [itemCount]atomic.Int64
	readSoldCount := func(id int) (soldCount int64) {
		const query = "SELECT ? - quantity FROM stock WHERE id = ? AND quantity + sold = ?"
		assert.NoError(t, db.QueryRow(query, initialQuantity, id, initialQuantity).Scan(&soldCount))
		return soldCount
	}
	var clients sync.WaitGroup
	for seed := range uint64(clientCount) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range cartsPerClient {
				itemIDs, amount := random.Perm(itemCount)[:1+random.IntN(3)], 1+random.IntN(3)
				slices.Sort(itemIDs)
				if isCommitted, err := buyItems(db, itemIDs, amount); !assert.NoError(t, err) || !isCommitted {
					continue
				}
				for _, id := range itemIDs {
					if acknowledged := soldCounts[id].Add(int64(amount)); seed%4 == 0 {
						assert.GreaterOrEqual(t, readSoldCount(id), acknowledged)
					}
				}
			}
		})
	}
	for range 5 { // A snapshot of all rows has to interrupt the batches.
		var total float64
		assert.NoError(t, db.QueryRow("SELECT SUM(quantity + sold) FROM stock").Scan(&total))
		assert.EqualValues(t, itemCount*initialQuantity, total)
	}
	clients.Wait()
	for id := range itemCount {
		require.Equal(t, soldCounts[id].Load(), readSoldCount(id))
	}
}
