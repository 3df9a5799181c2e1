package rowlocks

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// runJob returns sql.ErrNoRows if every remaining job is locked.
func runJob(db *sql.DB, claimQuery string, onClaimed func()) error {
	transaction, err := db.Begin()
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // It fails after the commit.
	var id int
	if err := transaction.QueryRow(claimQuery).Scan(&id); err != nil {
		return err
	}
	onClaimed()
	const finish = "UPDATE jobs SET state = 'done', run_count = run_count + 1 WHERE queue = 1 AND id = ?"
	if _, err := transaction.Exec(finish, id); err != nil {
		return err
	}
	return transaction.Commit()
}

func TestWorkersRunEachJobOnceWithSkipLocked(t *testing.T) {
	const workerCount, jobCount = 8, 200
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, `CREATE TABLE jobs (queue INT, id INT, state VARCHAR(8), run_count INT,
		PRIMARY KEY (queue, id), KEY by_state (queue, state))`)
	var rows []string
	for id := range jobCount {
		rows = append(rows, fmt.Sprintf("(1, %d, 'new', 0)", id))
	}
	for _, clauses := range []string{"queue = 1 AND state = 'new' ORDER BY id", "state = 'new'"} {
		c.Execute(db, "REPLACE INTO jobs VALUES "+strings.Join(rows, ", "))
		var workers, firstClaims sync.WaitGroup
		firstClaims.Add(workerCount)
		for range workerCount {
			workers.Go(func() {
				// No worker finishes its first job until each has one.
				waitForOthers := sync.OnceFunc(func() { firstClaims.Done(); firstClaims.Wait() })
				defer waitForOthers()
				for doneCount := 0; ; doneCount++ {
					err := runJob(
						db,
						"SELECT id FROM jobs WHERE "+clauses+" LIMIT 1 FOR UPDATE SKIP LOCKED",
						waitForOthers,
					)
					if err != nil {
						if doneCount == 0 || !errors.Is(err, sql.ErrNoRows) {
							t.Errorf("%s: after %d jobs: %v", clauses, doneCount, err)
						}
						return
					}
				}
			})
		}
		workers.Wait()
		var onceCount int
		if err := db.QueryRow("SELECT COUNT(*) FROM jobs WHERE run_count = 1").Scan(&onceCount); onceCount != jobCount {
			t.Errorf("%s: %d jobs ran once (error %v), expected %d", clauses, onceCount, err, jobCount)
		}
	}
}
