package sqlengine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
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
	const snapshot, read = "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT COUNT(*) FROM shop.notes"
	f, holder := createClerk(t)
	writer, worker := f.connect(t, 1, "root"), f.connect(t, 1, "root")
	worker.options.ProcessID = "2"
	for index, test := range [][2]string{{"LOCK TABLES notes READ", read}, {"FLUSH TABLES WITH READ LOCK", snapshot}} {
		lock, failingStatement := test[0], test[1]
		holder.mustRun(lock)
		worker.mustRun(snapshot)
		writer.mustRun(fmt.Sprintf("INSERT INTO shop.notes VALUES (%d)", index))
		worker.expect(read, fmt.Sprint(index))
		if failingStatement != snapshot {
			worker.mustRun(snapshot)
		}
		worker.expect(failingStatement, "error 1213")
		holder.expect("UNLOCK TABLES", "error 1213")
		worker.mustRunAll("ROLLBACK", snapshot)
		worker.expect(read, fmt.Sprint(index+1))
	}

	// No other process depends on the lock of mysqldump.
	holder.mustRunAll(dumpToolStatements[toolMysqldump], "LOCK TABLES notes READ")
	writer.mustRun("INSERT INTO shop.notes VALUES (2)")
	worker.mustRun(snapshot)
	worker.expect(read, "3")
	holder.expect("UNLOCK TABLES", "error 1213")
}
