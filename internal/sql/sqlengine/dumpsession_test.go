package sqlengine

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestAbortedSnapshotReadsNoNewerRows(t *testing.T) {
	t.Parallel()
	_, root := createClerk(t)
	root.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	require.Error(t, root.FailStatement(errAbortedWrite))
	root.expect("SELECT * FROM notes", "error 1213")
	root.mustRunAll("ROLLBACK", "SELECT * FROM notes")
}

func TestFailedDumpListsPlaceholder(t *testing.T) {
	t.Parallel()
	f, root := createClerk(t)
	root.options.ProgramName = dumpProgramName
	for _, process := range slices.Concat(f.processes.Controllers, f.processes.Stores) {
		process.Kill()
	}
	root.expect("SHOW DATABASES", failedDumpName)
	root.expect("SHOW TABLES", failedDumpName)
	root.expect("SELECT 1", "error 1213")
}

func TestWaitTimeoutAloneMarksNoDump(t *testing.T) {
	t.Parallel()
	f, _ := createClerk(t)
	for _, current := range []struct{ statement, expected string }{
		{"START TRANSACTION", "1"},
		{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "1"},
		{"SET SESSION net_write_timeout = 600", "1"},
		{"START TRANSACTION /*!40108 WITH CONSISTENT SNAPSHOT */", "error 1213"},
		{"SET SESSION net_write_timeout = 2147483", "error 1213"},
	} {
		c := f.connect(t, 0, "root")
		c.mustRunAll("SET SESSION wait_timeout = 2147483", current.statement)
		require.Error(t, c.FailStatement(sqlerror.New(sqlerror.LockWaitTimeout, "Lock wait timeout exceeded")))
		c.expect("SELECT 1", current.expected)
	}
}

func TestGlobalLockIsBrokenByRecreatedTable(t *testing.T) {
	t.Parallel()
	f, holder := createClerk(t)
	other := f.connect(t, 1, "root")
	holder.mustRun("FLUSH TABLES WITH READ LOCK")
	other.mustRunAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "DROP TABLE shop.notes", "CREATE TABLE shop.notes (id INT PRIMARY KEY)")
	other.expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", "error 1213")
	holder.expect("UNLOCK TABLES", "error 1213")
	other.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
}

// eventSink fails at an event with the text "secret".
type eventSink struct{ onFlush func() }

func (s eventSink) WriteEvent(event []byte) error {
	if bytes.Contains(event, []byte("secret")) {
		return errors.New("the dump has sent a row that was written after the revocation")
	}
	return nil
}

func (s eventSink) Flush() error {
	s.onFlush()
	return nil
}

func TestLateRouterSendsNoEventAfterRevocation(t *testing.T) {
	t.Parallel()
	f := &fixture{memory: memorybudget.New(1 << 30), processes: clustertest.Start(t, cluster.Options{
		StoreCount: 1, ReplicationFactor: 1, ControllerCount: 1, Archive: new(filepath.Join(t.TempDir(), "archive")),
	})}
	f.engines[0] = f.startEngine(t)
	root := f.connectToNewDatabase(t, "shop")
	root.mustRunAll("CREATE TABLE notes (body VARCHAR(9) PRIMARY KEY)", "CREATE USER reader", "GRANT REPLICATION SLAVE ON *.* TO reader")
	clustertest.WaitUntil(t, time.Minute, func() error {
		_, err := root.run("SHOW BINARY LOG STATUS")
		return err
	})
	reader := f.connectToEngine(t, f.startDelayedEngine(t).Engine, "reader")
	reader.mustRun("SET @source_binlog_checksum = 'CRC32'")
	request := []byte{4, 0, 0, 0, 0, 0, 1, 0, 0, 0} // Offset 4 of the first file, no flags, and server id 1.
	err := reader.DumpBinlog(t.Context(), false, request, eventSink{sync.OnceFunc(func() {
		root.mustRunAll("REVOKE REPLICATION SLAVE ON *.* FROM reader", "INSERT INTO notes VALUES ('secret')")
	})})
	require.True(t, sqlerror.HasCode(err, sqlerror.Retryable), "%v", err)
}
