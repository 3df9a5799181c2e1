package changefeed

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const (
	waitTimeout  = 2 * time.Minute
	accountCount = 20
	itemCount    = 3
)

var shopSchema = []string{
	"CREATE TABLEGROUP sales",
	`CREATE TABLE orders (seller BIGINT NOT NULL, id BIGINT NOT NULL, amount BIGINT NOT NULL, PRIMARY KEY (seller, id), UNIQUE KEY (id))
		PARTITION BY KEY (seller, id) PARTITIONS 4 TABLEGROUP = sales`,
	`CREATE TABLE items (seller BIGINT NOT NULL, id BIGINT NOT NULL, line BIGINT NOT NULL, PRIMARY KEY (seller, id, line))
		PARTITION BY KEY (seller, id) TABLEGROUP = sales`,
	"CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL) PARTITION BY KEY (id) PARTITIONS 3",
}

// fixture is a cluster with an archive and the database "shop".
type fixture struct {
	*clustertest.Cluster
	t       testing.TB
	db      *sql.DB // Reaches the first router.
	archive string
}

func startFixture(t testing.TB, options cluster.Options) *fixture {
	if options.Archive == nil {
		options.Archive = new(filepath.Join(t.TempDir(), "archive"))
	}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, archive: *options.Archive}
	f.db = f.OpenDatabase(0, "shop")
	return f
}

func startSmallFixture(t *testing.T) *fixture {
	return startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1})
}

func (f *fixture) createShop() {
	f.Execute(f.db, shopSchema...)
	for id := range accountCount {
		f.Execute(f.db, fmt.Sprintf("INSERT INTO accounts VALUES (%d, 0)", id))
	}
}

func (f *fixture) getHostAndPort(routerIndex int) (host, port string) {
	host, port, _ = net.SplitHostPort(f.Routers[routerIndex].Address)
	return host, port
}

type binlogStatus struct {
	file   string
	offset uint32
	gtids  string
}

func countTransactions(status binlogStatus) int {
	count, _ := strconv.Atoi(status.gtids[strings.LastIndexAny(status.gtids, "-:")+1:])
	return count
}

type rowQuerier interface {
	QueryRowContext(ctx context.Context, query string, arguments ...any) *sql.Row
}

func (f *fixture) readStatus(db rowQuerier) (status binlogStatus) {
	clustertest.WaitUntil(f.t, waitTimeout, func() error {
		return db.QueryRowContext(f.t.Context(), "SHOW BINARY LOG STATUS").Scan(&status.file, &status.offset, new(string), new(string), &status.gtids)
	})
	return status
}

func (f *fixture) runSettings(arguments ...string) {
	output, err := clustertest.RunCommand(f.t, append([]string{"settings", "--dir", f.Directory}, arguments...)...)
	require.NoError(f.t, err, output)
}

// runClient runs a program of MySQL 8.4 as root.
func runClient(t *testing.T, name string, input []byte, arguments ...string) []byte {
	command := exec.CommandContext(t.Context(), testenv.FindProgram(t, "mysql-client-8.4", name), append([]string{"--no-defaults", "--user=root"}, arguments...)...)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", name, &errorOutput)
	return output
}

// listRows returns the sorted rows of a query.
func listRows(t testing.TB, db *sql.DB, query string) (lines []string) {
	clustertest.WaitUntil(t, waitTimeout, func() error {
		rows, err := db.QueryContext(t.Context(), query)
		if err == nil {
			lines, err = testmysql.FormatRows(rows, " ")
		}
		return err
	})
	slices.Sort(lines)
	return lines
}

// orderLoad commits orders. Each has itemCount items, and moves its amount from one account to another.
type orderLoad struct {
	committedCount atomic.Int64
	stop           func()
	mu             sync.Mutex
	attempts       []orderAttempt // Guarded by mu until stop returns.
}

type orderAttempt struct {
	id                 int64
	startTime, endTime time.Time
	isCommitted        bool
}

func (f *fixture) startLoad() *orderLoad {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	var lastID atomic.Int64
	load := &orderLoad{stop: func() { cancel(); clients.Wait() }}
	f.t.Cleanup(load.stop)
	for index := range 6 {
		db := f.OpenDatabase(index%len(f.Routers), "shop")
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				attempt := orderAttempt{id: lastID.Add(1), startTime: time.Now()}
				if attempt.isCommitted = commitOrder(db, attempt.id) == nil; attempt.isCommitted {
					load.committedCount.Add(1)
				}
				attempt.endTime = time.Now()
				load.mu.Lock()
				load.attempts = append(load.attempts, attempt)
				load.mu.Unlock()
			}
		})
	}
	return load
}

func commitOrder(db *sql.DB, id int64) error {
	transaction, err := db.Begin()
	if err != nil {
		return err
	}
	defer transaction.Rollback() //nolint:errcheck // It fails after a commit.
	seller, amount, payer := rand.IntN(5), 1+rand.IntN(100), rand.IntN(accountCount-1)
	for _, statement := range []string{
		fmt.Sprintf("INSERT INTO orders (seller, id, amount) VALUES (%d, %d, %d)", seller, id, amount),
		fmt.Sprintf("INSERT INTO items VALUES (%[1]d, %[2]d, 1), (%[1]d, %[2]d, 2), (%[1]d, %[2]d, 3)", seller, id),
		fmt.Sprintf("UPDATE accounts SET balance = balance - %d WHERE id = %d", amount, payer),
		fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = %d", amount, payer+1+rand.IntN(accountCount-1-payer)),
	} {
		if _, err := transaction.Exec(statement); err != nil {
			return err
		}
	}
	return transaction.Commit()
}

func (l *orderLoad) waitForCommits(t *testing.T, count int64) {
	target := l.committedCount.Load() + count
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if missingCount := target - l.committedCount.Load(); missingCount > 0 {
			return fmt.Errorf("%d of %d orders are not committed", missingCount, count)
		}
		return nil
	})
}

// reshapePartitions splits, moves and merges partitions of a table's group.
func (f *fixture) reshapePartitions(table string) {
	definition, err := f.Control.GetCatalog(f.t.Context())
	require.NoError(f.t, err)
	groupID := definition.Tables[slices.IndexFunc(definition.Tables, func(other *protocol.Table) bool { return other.Name == table })].GroupId
	for _, newRequest := range []func(first, second uint64) *protocol.ChangePartitionsRequest{
		func(first, _ uint64) *protocol.ChangePartitionsRequest {
			return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_SplitPartitionId{SplitPartitionId: first}}
		},
		func(first, _ uint64) *protocol.ChangePartitionsRequest {
			return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_MovePartitions{
				MovePartitions: &protocol.MovePartitions{PartitionIds: []uint64{first}, Store: f.Stores[rand.IntN(len(f.Stores))].Address},
			}}
		},
		func(first, second uint64) *protocol.ChangePartitionsRequest {
			return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_MergePartitions{
				MergePartitions: &protocol.MergePartitions{PartitionIds: []uint64{first, second}},
			}}
		},
	} {
		clustertest.WaitUntil(f.t, waitTimeout, func() error {
			partitions, err := f.Control.ListPartitions(f.t.Context(), groupID)
			if err != nil {
				return err
			}
			index := rand.IntN(len(partitions) - 1)
			request := newRequest(partitions[index].Route.Partition.PartitionId, partitions[index+1].Route.Partition.PartitionId)
			request.GroupId = groupID
			return f.Control.ChangePartitions(f.t.Context(), request)
		})
	}
}

// replica is a MySQL server.
type replica struct {
	*sql.DB
	t      *testing.T
	socket string
	user   string // On the cluster.
}

func startReplica(t *testing.T) *replica {
	address := testmysql.StartMySQL(t, "--gtid-mode=ON", "--enforce-gtid-consistency=ON", "--server-id=2", "--relay-log=relay")
	_, socket, _ := strings.Cut(strings.TrimSuffix(address, ")"), "(")
	return &replica{testmysql.Open(t, address+"/"), t, socket, "root"}
}

// follow starts the replication from a router, at position.
func (r *replica) follow(f *fixture, routerIndex int, position string) {
	host, port := f.getHostAndPort(routerIndex)
	testmysql.Execute(r.t, r.DB, "STOP REPLICA", fmt.Sprintf(
		"CHANGE REPLICATION SOURCE TO SOURCE_HOST='%s', SOURCE_PORT=%s, SOURCE_USER='%s', SOURCE_CONNECT_RETRY=1, SOURCE_RETRY_COUNT=1000, %s",
		host, port, r.user, position), "START REPLICA")
}

// waitForGTIDs fails at once if the replica stops.
func (r *replica) waitForGTIDs(gtids string) {
	r.t.Helper()
	require.NoError(r.t, r.waitForGTIDsOrStop(gtids))
}

// waitForGTIDsOrStop returns the error with which the replica has stopped before it has gtids, if any.
func (r *replica) waitForGTIDsOrStop(gtids string) (stopErr error) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, waitTimeout, func() error {
		rows, err := r.Query("SHOW REPLICA STATUS")
		require.NoError(r.t, err)
		names, _ := rows.Columns()
		values, err := testmysql.ScanRows(rows)
		require.NoError(r.t, err)
		getField := func(name string) string { return values[0][slices.Index(names, name)].String }
		status := fmt.Errorf("the replica has %s, expected %s; errors: %s %s", getField("Executed_Gtid_Set"), gtids, getField("Last_IO_Error"), getField("Last_SQL_Error"))
		if getField("Replica_IO_Running") == "No" || getField("Replica_SQL_Running") == "No" {
			log, _ := os.ReadFile(listRows(r.t, r.DB, "SELECT @@log_error")[0])
			stopErr = fmt.Errorf("%w\n%s", status, bytes.Join(regexp.MustCompile(`\[ERROR\].*(\n[^2].*)*`).FindAll(log, 1), nil))
			return nil
		} else if listRows(r.t, r.DB, fmt.Sprintf("SELECT GTID_SUBSET('%s', @@gtid_executed)", gtids))[0] == "1" {
			return nil
		}
		return status
	})
	return stopErr
}

// requireEqualTables compares the names, columns, indexes and rows of all tables.
func (r *replica) requireEqualTables(f *fixture) {
	r.t.Helper()
	const condition = " WHERE table_schema NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')"
	listTables := "SELECT CONCAT('`', table_schema, '`.`', table_name, '`') FROM information_schema.tables" + condition
	queries := []string{
		"SELECT table_schema, table_name, table_comment FROM information_schema.tables" + condition,
		"SELECT table_schema, table_name, ordinal_position, column_name, data_type, is_nullable, collation_name, column_comment FROM information_schema.columns" + condition,
		"SELECT table_schema, table_name, index_name, non_unique, seq_in_index, column_name FROM information_schema.statistics" + condition,
	}
	for _, table := range listRows(r.t, f.db, listTables) {
		queries = append(queries, "SELECT * FROM "+table)
	}
	for _, query := range queries {
		require.Equal(r.t, listRows(r.t, f.db, query), listRows(r.t, r.DB, query), query)
	}
}
