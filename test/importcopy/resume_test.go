package importcopy

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const accountCount = 4000

// startWrites changes the source until stop is called. Each transaction keeps the sum of the balances.
func (f *fixture) startWrites(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
			left, right := random.IntN(accountCount), random.IntN(accountCount)
			transaction, err := f.source.Begin()
			if err != nil { // The test has killed the source.
				time.Sleep(10 * time.Millisecond)
				continue
			}
			for _, statement := range []string{
				"SELECT code INTO @left FROM accounts WHERE n = %[1]d", "SELECT code INTO @right FROM accounts WHERE n = %[2]d",
				"UPDATE accounts SET code = NULL, balance = balance - 1 WHERE n = %[1]d",
				"UPDATE accounts SET code = @left, balance = balance + 1, seller_id = (seller_id + 7) %% 50 WHERE n = %[2]d",
				"UPDATE accounts SET code = @right WHERE n = %[1]d",
				"DELETE FROM events WHERE id = %[1]d", "REPLACE INTO events VALUES (%[2]d, %[1]d)",
			} {
				if err == nil {
					_, err = transaction.Exec(fmt.Sprintf(statement, left, right))
				}
			}
			if err == nil {
				_ = transaction.Commit()
			}
			_ = transaction.Rollback()
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

func (f *fixture) countCopiedChunks() int {
	var chunkCount int
	// The first import creates the table.
	_ = f.target.QueryRow(`SELECT COUNT(*) FROM hotsplit_import.chunks WHERE record LIKE '%"IsCopied":true%' AND source LIKE ?`, "%/"+f.database).Scan(&chunkCount)
	return chunkCount
}

// startImport returns once the process has saved more chunks than there were.
func (f *fixture) startImport(flags []string) (*exec.Cmd, *bytes.Buffer) {
	earlierCount, output := f.countCopiedChunks(), &bytes.Buffer{}
	command := exec.CommandContext(f.Context(), clustertest.BuildBinary(f), f.listArguments("import", flags...)...)
	command.Stdout, command.Stderr = output, output
	require.NoError(f, command.Start())
	for deadline := time.Now().Add(30 * time.Second); f.countCopiedChunks() < earlierCount+8; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			_ = command.Process.Kill()
			f.Fatalf("the import saved no chunks: %v\n%s", command.Wait(), output)
		}
	}
	return command, output
}

// Between the attempts, rows move between chunks and exchange their unique values.
func testResume(f *fixture) {
	testmysql.Execute(f, f.source,
		`CREATE TABLE accounts (seller_id INT, n INT, code VARCHAR(9), balance INT, PRIMARY KEY (seller_id, n),
			UNIQUE KEY (n), UNIQUE KEY (code), KEY (seller_id, balance))`,
		"INSERT INTO accounts SELECT n % 50, n, n, 100 FROM "+numbersTable+" WHERE n < "+strconv.Itoa(accountCount),
		"CREATE TABLE events (id INT PRIMARY KEY, n INT, KEY (n))", "INSERT INTO events SELECT n, n FROM accounts",
		"CREATE TABLE a_parent (id INT PRIMARY KEY)", "INSERT INTO a_parent VALUES (1), (2)",
		"CREATE TABLE a_child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES a_parent (id) ON DELETE CASCADE)", "INSERT INTO a_child VALUES (1), (2)",
		"CREATE TABLE a_keyless (n INT)", "INSERT INTO a_keyless VALUES (1), (2), (2)", "ANALYZE TABLE accounts, events")
	flags := []string{"--from", f.getLocation(), "--checkpoint-size", "8KiB", "--parallelism", "2"}
	stopWrites := f.startWrites(1)
	defer func() { stopWrites() }()

	command, _ := f.startImport(flags)
	require.NoError(f, command.Process.Kill())
	require.Error(f, command.Wait())
	f.expectHidden(f.database + ".accounts")
	testmysql.Execute(f, f.source, "DELETE FROM a_parent WHERE id = 1", "DELETE FROM a_keyless WHERE n = 1", "FLUSH BINARY LOGS")

	command, output := f.startImport(flags)
	f.server.Kill()
	require.Error(f, command.Wait())
	require.Contains(f, output.String(), "copying table a_child from its start")
	f.server.Restart(f)

	paused, pausedOutput := f.startImport(flags)
	require.NoError(f, paused.Process.Signal(syscall.SIGSTOP))
	command, output = f.startImport(flags)
	require.NoError(f, paused.Process.Signal(syscall.SIGCONT))
	require.NoError(f, command.Process.Kill())
	require.Error(f, command.Wait())
	require.Contains(f, output.String(), "resuming")
	require.Error(f, paused.Wait(), pausedOutput)

	stopWrites()
	command, output = f.startImport(append(flags, "--checkpoint-size", "24KiB"))
	stopWrites = func() {}
	f.cluster.Restart(f.cluster.Stores[0])
	require.NoError(f, command.Wait(), output)
	for _, table := range []string{"accounts", "events", "a_parent", "a_child", "a_keyless"} {
		f.compareRows(f.database, "SELECT * FROM $."+table)
	}
	f.checkIndexes()

	stopWrites = f.startWrites(2)
	f.runImport("--from", f.getLocation(), "--into", f.database+"_busy", "--checkpoint-size", "1MiB", "--parallelism", "8")
	require.Equal(f, []string{strconv.Itoa(100 * accountCount)}, f.queryLines(f.target, "SELECT SUM(balance) FROM "+f.database+"_busy.accounts"))
}
