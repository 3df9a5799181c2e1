package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestFailedDumpStopsWorkersWithoutTheController(t *testing.T) {
	t.Parallel()
	f, holder := createClerk(t)
	worker := f.connect(t, 1, "root")
	holder.mustRunAll(mydumperFirstStatement, mydumperLaterStatements[0], "FLUSH TABLES WITH READ LOCK")
	worker.mustRunAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "ROLLBACK")
	require.Error(t, holder.FailStatement(sqlerror.New(sqlerror.Retryable, "the controller is unavailable")))
	// This session is not recognized as mydumper, so it ignores the controller's named locks.
	worker.expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", "error 1213")
}

func TestSnapshotOfAnotherProcessAfterBrokenLock(t *testing.T) {
	t.Parallel()
	f, holder := createClerk(t)
	writer, worker := f.connect(t, 1, "root"), f.connect(t, 1, "root")
	worker.options.ProcessID = "2"
	holder.mustRun("LOCK TABLES notes READ")
	writer.mustRun("INSERT INTO shop.notes VALUES (1)")
	knownissue.Expect(t, "table_lock_misses_other_processes", func() error {
		worker.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
		if rowCount, err := worker.run("SELECT COUNT(*) FROM shop.notes"); err == nil && rowCount != "0" {
			return knownissue.NewViolation("the worker's snapshot has %s rows, but the locked table had 0", rowCount)
		}
		return nil
	})
	holder.expect("SELECT COUNT(*) FROM notes", "error 1213")
	holder.expect("UNLOCK TABLES", "error 1213")
}
