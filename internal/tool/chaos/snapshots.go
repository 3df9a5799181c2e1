package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	// maxSnapshotDuration lets a snapshot transaction outlast most faults.
	maxSnapshotDuration = 5 * time.Second
	snapshotQueryCount  = 4
)

// runSnapshotStep reads all accounts, and then reads them again in several queries with pauses between them.
// The reads must be repeatable, and are checked like those of any transaction, so their total is constant.
func (w *transactionWorkloads) runSnapshotStep(connection *mysqlclient.Connection, random *rand.Rand) {
	name, duration := "snapshot", maxThinkTime
	if draw := random.IntN(8); draw == 0 {
		name, duration = "long snapshot", maxSnapshotDuration
	} else if draw < 3 || !w.hasReadOnlyCommit.Load() { // A short run on a slow machine may draw none.
		name = "read only"
	}
	t, repeated := w.newAttempt(&w.accounts, connection), w.newAttempt(&w.accounts, connection)
	err := connection.RunSnapshot(name == "read only", func() error {
		const rowCount = accountCount / snapshotQueryCount
		err := t.readRows(accountCount, " ORDER BY id")
		for first := int64(0); first < accountCount && err == nil; first += rowCount {
			time.Sleep(time.Duration(random.Int64N(int64(duration / snapshotQueryCount))))
			connection.SetDeadline(time.Now().Add(statementTimeout))
			err = repeated.readRows(rowCount, " WHERE id BETWEEN ? AND ? ORDER BY id", first, first+rowCount-1)
		}
		return err
	})
	if err == nil && !slices.Equal(t.Reads, repeated.Reads) {
		w.session.addViolation(history.WrongValue, "%s at %s read %v and then %v", name, w.session.getElapsed(), t.Reads, repeated.Reads)
	}
	if err == nil && name == "read only" {
		w.hasReadOnlyCommit.Store(true)
	}
	w.recordAttempt(name, t, err)
}
