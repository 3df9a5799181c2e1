package changefeed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// readUntilError returns the error that ends a dump, and the number of its GTIDs. onIdle runs once the dump waits.
func (f *fixture) readUntilError(user string, position binlogStatus, usesGTIDs bool, onIdle func()) (gtidCount int, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	syncer := f.newSyncer(0, user)
	defer syncer.Close()
	streamer, err := startSync(syncer, position, usesGTIDs)
	for err == nil {
		var event *replication.BinlogEvent
		if event, err = streamer.GetEvent(ctx); err == nil && event.Header.EventType == replication.GTID_EVENT {
			gtidCount++
		} else if err == nil && event.Header.EventType == replication.HEARTBEAT_EVENT && onIdle != nil {
			onIdle()
			onIdle = nil
		}
	}
	return gtidCount, err
}

// requireFatalError starts at position in both modes.
func (f *fixture) requireFatalError(position binlogStatus, expectedCount int, expectedText string) {
	f.t.Helper()
	for _, usesGTIDs := range []bool{false, true} {
		count, err := f.readUntilError("root", position, usesGTIDs, nil)
		require.True(f.t, isFatalDumpError(err), "%v", err)
		require.Regexp(f.t, expectedText, err.Error())
		require.LessOrEqual(f.t, count, expectedCount) // go-mysql may report an error before the events that it has queued.
	}
}

// insertInSegments returns the positions around count inserts, each of which has a segment.
func (f *fixture) insertInSegments(count int) (positions []binlogStatus) {
	f.Execute(f.db, "CREATE TABLE IF NOT EXISTS numbers (id INT AUTO_INCREMENT PRIMARY KEY)")
	for positions = append(positions, f.readStatus(f.db)); len(positions) <= count; positions = append(positions, f.readStatus(f.db)) {
		f.Execute(f.db, "INSERT INTO numbers VALUES ()")
	}
	return positions
}

func (f *fixture) getSegmentPath(position binlogStatus) string {
	_, sequence, _ := strings.Cut(position.file, ".")
	paths, err := filepath.Glob(filepath.Join(f.archive, "changes/*/*/segments/*/*"+sequence))
	require.NoError(f.t, err)
	require.Len(f.t, paths, 1)
	return paths[0]
}

// waitForPurge waits until the archive starts at position.
func (f *fixture) waitForPurge(position binlogStatus) {
	clustertest.WaitUntil(f.t, waitTimeout, func() error {
		if purged := listRows(f.t, f.db, "SELECT @@global.gtid_purged")[0]; purged != position.gtids {
			return fmt.Errorf("gtid_purged is %q, expected %q", purged, position.gtids)
		}
		return nil
	})
}

func TestGapIsAnError(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	positions := f.insertInSegments(4)
	last := positions[4]
	f.requireFatalError(binlogStatus{last.file + "9", 4, last.gtids + "9"}, 0, "has no file|ends at")
	for _, position := range []binlogStatus{{file: positions[0].file, offset: positions[0].offset + 1}, {file: last.file, offset: 1 << 20}} {
		_, err := f.readUntilError("root", position, false, nil)
		require.ErrorContains(t, err, "no event of file")
	}

	path := f.getSegmentPath(positions[2])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-2] ^= 1
	for _, damaged := range [][]byte{content, content[:len(content)-1], nil} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		f.requireFatalError(positions[1], 1, "is damaged")
	}
	require.NoError(t, os.Remove(path))
	f.requireFatalError(positions[1], 1, "is missing|no longer has")

	f.runSettings("--archive-retention", "1s")
	path = f.getSegmentPath(positions[0])
	f.waitForPurge(positions[3])
	require.NoFileExists(t, path)
	f.requireFatalError(positions[0], 0, "has expired|no longer has")

	count, err := f.readUntilError("root", positions[3], true, func() { f.runSettings("--archive", "") })
	require.Equal(t, 1, count)
	require.ErrorContains(t, err, "has ended")
	f.requireFatalError(last, 0, "is off")
	require.Empty(t, listRows(t, f.db, "SHOW BINARY LOG STATUS"))
	f.Execute(f.db, "INSERT INTO numbers VALUES ()")
	f.runSettings("--archive", f.archive)
	require.NotEqual(t, last.gtids[:36], f.insertInSegments(1)[1].gtids[:36])
	f.requireFatalError(last, 0, "load a new dump")
}

// A client of a network file system can see a new file late.
func TestSegmentThatIsVisibleLateIsNoGap(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	positions := f.insertInSegments(2)
	path := f.getSegmentPath(positions[1])
	require.NoError(t, os.Rename(path, path+".hidden"))
	for _, usesGTIDs := range []bool{false, true} {
		_, err := f.readUntilError("root", positions[1], usesGTIDs, nil)
		require.ErrorContains(t, err, "is not visible on this router")
		require.False(t, isFatalDumpError(err), "%v", err)
	}
	_, err := f.readUntilError("root", positions[0], false, func() {
		require.NoError(t, os.Rename(path+".hidden", path))
		f.runSettings("--archive", "")
	})
	require.ErrorContains(t, err, "has ended")
}

func TestBackupNamesAnArchiveThatIsNotMounted(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.insertInSegments(1)
	require.NoError(t, os.Rename(f.archive, f.archive+".hidden"))
	output, err := clustertest.RunCommand(t, "backup", "--dir", f.Directory)
	require.Error(t, err, output)
	require.Contains(t, output, "must be mounted on this machine")
	require.NotContains(t, output, "retrying")
}

func TestFeedWaitsForUnwritableArchive(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.createShop()
	f.readStatus(f.db)
	f.Collectors[0].Kill()
	require.NoError(t, os.Rename(f.archive, f.archive+".saved"))
	require.NoError(t, os.WriteFile(f.archive, nil, 0o600))
	f.Restart(f.Collectors[0])
	load := f.startLoad()
	load.waitForCommits(t, 50)
	load.stop()
	f.Execute(f.db, "CREATE TABLE dropped (id INT PRIMARY KEY)", "DROP TABLE dropped")
	f.waitForStatus("not a directory")
	require.NoError(t, os.Remove(f.archive))
	f.waitForStatus("lacks its last segment")
	f.Collectors[0].Kill()
	require.NoError(t, errors.Join(os.RemoveAll(f.archive), os.Rename(f.archive+".saved", f.archive)))
	f.Restart(f.Collectors[0])
	consumer := newShopConsumer()
	require.NoError(t, consumer.consumeUntil(f, f.readStatus(f.db)))
	consumer.requireEqualTables(t, f)
}

func TestUnwritableArchiveIsReportedAsLag(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.createShop()
	f.readStatus(f.db)
	f.Collectors[0].Kill()
	require.NoError(t, errors.Join(os.Rename(f.archive, f.archive+".saved"), os.WriteFile(f.archive, nil, 0o600)))
	f.Restart(f.Collectors[0])
	f.Execute(f.db, "CREATE TABLE dropped (id INT PRIMARY KEY)", "DROP TABLE dropped")
	f.waitForStatus("not a directory")
	f.waitForReportedLag()
}

func TestConsumerCatchesUpWithoutStore(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.createShop()
	consumer := newShopConsumer()
	require.NoError(t, consumer.consumeUntil(f, f.readStatus(f.db))) // Without a store, each segment takes 2 s.
	load := f.startLoad()
	load.waitForCommits(t, 50)
	load.stop()
	end := f.readStatus(f.db)
	f.Stores[0].Kill()
	require.NoError(t, consumer.consumeUntil(f, end))
	f.Restart(f.Stores[0])
	consumer.requireEqualTables(t, f)
}

// waitForReportedLag waits until "hotsplit status" and the controller's metrics both report a lag of at least 1 s.
func (f *fixture) waitForReportedLag() {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		output, err := clustertest.RunCommand(f.t, "status", "--dir", f.Directory)
		require.NoError(t, err, output)
		require.Regexp(t, `change feed: .*, lag [1-9]`, output)
		response, err := http.Get("http://" + f.Controllers[0].HTTPAddress + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Regexp(t, `(?m)^hotsplit_controller_feed_lag_seconds [1-9]`, string(metrics))
	}, waitTimeout, 100*time.Millisecond)
}

func TestJSONKeyWithoutBinlogFormatIsRefused(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE documents (id INT PRIMARY KEY, content JSON)", "INSERT INTO documents VALUES (1, JSON_OBJECT(REPEAT('k', 65535), 1))")
	for _, statement := range []string{
		`INSERT INTO documents VALUES (2, '[{"` + strings.Repeat("k", 65536) + `": 1}]')`,
		"UPDATE documents SET content = JSON_SET(content, '$.a', JSON_OBJECT(REPEAT('é', 32768), 1))",
		`UPDATE documents SET content = CONCAT('{"', REPEAT('k', 65535 + id), '": 1}') WHERE id = 1`,
	} {
		_, err := f.db.Exec(statement)
		require.ErrorContains(t, err, "3151 (22032)")
	}
}

func TestDumpSucceedsWhileFeedIsBehind(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	position := f.insertInSegments(1)[1]
	f.Collectors[0].Kill()
	host, port := f.getHostAndPort(0)
	var dump []byte
	var dumper sync.WaitGroup
	dumper.Go(func() {
		dump = runClient(t, "mysqldump", nil, "--host", host, "--port", port, "--single-transaction", "--source-data=2", "shop")
	})
	clustertest.WaitUntil(t, waitTimeout, func() error { // The dump then waits for the collector.
		return f.db.QueryRow("SELECT 1 FROM information_schema.processlist WHERE info LIKE 'SHOW %STATUS' OR info LIKE 'SELECT @@GLOBAL.GTID%'").Scan(new(int))
	})
	f.Execute(f.db, "INSERT INTO numbers VALUES ()")
	f.Restart(f.Collectors[0])
	dumper.Wait()
	require.Contains(t, string(dump), "'"+position.gtids+"';")
	require.Contains(t, string(dump), "INSERT INTO `numbers` VALUES (1);")

	// Without a snapshot, as with --lock-all-tables, that program gets the lock before it reads.
	locker := testmysql.Open(t, fmt.Sprintf("root@tcp(%s)/shop?connectionAttributes=program_name:mysqldump", f.Routers[0].Address))
	locker.SetMaxOpenConns(1)
	f.Execute(locker, "FLUSH TABLES WITH READ LOCK", "SELECT * FROM numbers WHERE id = 1")
	f.Execute(f.db, "INSERT INTO numbers VALUES ()")
	_, err := locker.Exec("UNLOCK TABLES")
	require.ErrorContains(t, err, "a table lock is broken")
}

func TestFeedRequiresReplicationPrivileges(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE USER reader", "GRANT SELECT ON *.* TO reader")
	position, reader := f.readStatus(f.db), testmysql.Open(t, fmt.Sprintf("reader@tcp(%s)/", f.Routers[0].Address))
	_, err := f.readUntilError("reader", position, true, nil)
	require.ErrorContains(t, err, "REPLICATION SLAVE")
	_, err = reader.Exec("SHOW BINARY LOG STATUS")
	require.ErrorContains(t, err, "REPLICATION CLIENT")

	f.Execute(f.db, "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO reader")
	require.Equal(t, f.readStatus(f.db), f.readStatus(reader))
	require.Equal(t, position.gtids, f.readStatus(reader).gtids)
	isRevoked := false
	_, err = f.readUntilError("reader", position, true, func() {
		f.Execute(f.db, "REVOKE REPLICATION SLAVE ON *.* FROM reader")
		isRevoked = true
	})
	require.True(t, isRevoked, "%v", err)
	require.ErrorContains(t, err, "REPLICATION SLAVE")
}

func TestShowVariablesHasTheGTIDSets(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	expected := []string{"gtid_executed " + f.insertInSegments(1)[1].gtids}
	require.Equal(t, expected, listRows(t, f.db, "SHOW GLOBAL VARIABLES LIKE 'gtid_exe%ted'"))
	require.Equal(t, expected, listRows(t, f.db, "SHOW VARIABLES WHERE Variable_name = 'gtid_executed'"))
	f.Collectors[0].Kill()
	f.Execute(f.db, "INSERT INTO numbers VALUES ()")
	require.Contains(t, listRows(t, f.db, "SHOW VARIABLES"), "gtid_mode ON")
}
