package compatibility

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const accountCount = 8

var snapshotStarts = [...]string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "START TRANSACTION READ ONLY"}

// snapshotLoad transfers amounts between the accounts of one split seller, and sums them in snapshot transactions.
type snapshotLoad struct {
	c            *clustertest.Cluster
	t            *testing.T
	stop         func()
	commitCounts [len(snapshotStarts)]atomic.Int64
}

func startSnapshotLoad(t *testing.T, c *clustertest.Cluster) *snapshotLoad {
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "CREATE TABLEGROUP bank", `CREATE TABLE accounts (seller_id INT, id INT, balance BIGINT NOT NULL, PRIMARY KEY (seller_id, id))
		PARTITION BY KEY (seller_id, id) PARTITIONS 1 TABLEGROUP = bank`, "ALTER TABLEGROUP bank SPLIT INTO PARTITIONS 4 BY HOT VALUE (1)")
	for id := range accountCount {
		c.Execute(db, fmt.Sprintf("INSERT INTO accounts VALUES (1, %d, 0)", id))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	l := &snapshotLoad{c: c, t: t, stop: func() {
		cancel()
		workers.Wait()
	}}
	t.Cleanup(l.stop)
	repeat := func(step func()) {
		workers.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) == nil {
				step()
			}
		})
	}
	for routerIndex := range c.Routers {
		db := c.OpenDatabase(routerIndex, "shop")
		repeat(func() { _ = transferAmount(db) }) // A restart may fail it; either outcome keeps the sum.
		for index, start := range snapshotStarts {
			repeat(func() {
				sum, err := sumBalances(t.Context(), db, start, func() {})
				refusal, isRefusal := errors.AsType[*mysql.MySQLError](err)
				if err == nil && sum == 0 {
					l.commitCounts[index].Add(1)
				} else if err == nil || isRefusal && !isTransient(sqlerror.Code(refusal.Number)) {
					t.Errorf("%s on router %d read the sum %d, expected 0: %v", start, routerIndex, sum, err)
				}
			})
		}
	}
	return l
}

func isTransient(code sqlerror.Code) bool {
	return code == sqlerror.Retryable || code == sqlerror.ServerShutdown
}

func transferAmount(db *sql.DB) error {
	ids := rand.Perm(accountCount)
	_, err := db.Exec(fmt.Sprintf("UPDATE accounts SET balance = balance + IF(id = %[1]d, 5, -5) WHERE seller_id = 1 AND id IN (%[1]d, %[2]d)", ids[0], ids[1]))
	return err
}

// sumBalances commits a transaction that reads each account in a query of its own. It calls interleave after half of them.
func sumBalances(ctx context.Context, db *sql.DB, start string, interleave func()) (sum int64, err error) {
	connection, err := db.Conn(ctx)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	_, err = connection.ExecContext(ctx, start)
	for id := 0; id < accountCount && err == nil; id++ {
		if id == accountCount/2 {
			interleave()
		}
		var balance int64
		err = connection.QueryRowContext(ctx, fmt.Sprint("SELECT balance FROM accounts WHERE seller_id = 1 AND id = ", id)).Scan(&balance)
		sum += balance
	}
	if err != nil {
		_, _ = connection.ExecContext(ctx, "ROLLBACK") // The connection may be lost.
		return 0, err
	}
	_, err = connection.ExecContext(ctx, "COMMIT")
	return sum, err
}

// waitForCommits waits until each kind of transaction has committed again.
func (l *snapshotLoad) waitForCommits() {
	for index, start := range snapshotStarts {
		previousCount := l.commitCounts[index].Load()
		clustertest.WaitUntil(l.t, time.Minute, func() error {
			if l.commitCounts[index].Load() == previousCount {
				return fmt.Errorf("no %s commits", start)
			}
			return nil
		})
	}
}

// runAround calls action while a transaction of each kind has read half of the accounts.
// Each must read the right sum.
func (l *snapshotLoad) runAround(action func()) {
	db := l.c.OpenDatabase(0, "shop")
	for _, start := range snapshotStarts {
		inner := action
		action = func() {
			sum, err := sumBalances(l.t.Context(), db, start, inner)
			require.NoError(l.t, err, start)
			require.Zero(l.t, sum, start)
		}
	}
	action()
}
