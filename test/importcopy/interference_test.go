package importcopy

import (
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// createSlowTable returns the flags of an import that copies the table a_slow first, in many batches.
func (f *fixture) createSlowTable() (flags []string) {
	testmysql.Execute(f, f.source, "CREATE TABLE a_slow (id INT PRIMARY KEY, n INT)", "INSERT INTO a_slow SELECT n, 0 FROM "+numbersTable+" WHERE n < 5000", "ANALYZE TABLE a_slow")
	return []string{"--from", f.getLocation(), "--checkpoint-size", "4KiB", "--parallelism", "2"}
}

// A snapshot resolves a name to the present table, whose definition can equal that of the earlier one.
func testExchangedTables(f *fixture) {
	flags := append(f.createSlowTable(), "--exclude", "rebuilt")
	testmysql.Execute(f, f.source, "CREATE TABLE `price-list` (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2", "INSERT INTO `price-list` VALUES (1), (2)",
		"CREATE TABLE rebuilt LIKE `price-list`", "INSERT INTO rebuilt VALUES (1)")
	command, output := f.startImport(flags)
	require.NoError(f, command.Process.Signal(syscall.SIGSTOP))
	testmysql.Execute(f, f.source, "INSERT INTO rebuilt VALUES (2)", "RENAME TABLE `price-list` TO old, rebuilt TO `price-list`", "DROP TABLE old")
	require.NoError(f, command.Process.Signal(syscall.SIGCONT))
	require.Error(f, command.Wait(), output)
	require.Contains(f, output.String(), "table price-list was replaced during the copy")
	f.expectHidden(f.database + ".a_slow")
}

// After the first reset, the source's position is before the saved one. After the second, they are equal.
func testResetBinlog(f *fixture) {
	flags, reset := f.createSlowTable(), "RESET BINARY LOGS AND GTIDS"
	if strings.HasSuffix(f.database, "mariadb") {
		reset = "RESET MASTER"
	}
	for _, delay := range []time.Duration{0, time.Second} { // A file's creation time has whole seconds.
		command, _ := f.startImport(flags)
		require.NoError(f, command.Process.Kill())
		require.Error(f, command.Wait())
		time.Sleep(delay)
		testmysql.Execute(f, f.source, "UPDATE a_slow SET n = n + 1", reset)
		f.expectFailure(flags, "was reset", "start over")
		f.expectHidden(f.database + ".a_slow")
		testmysql.Execute(f, f.target, "DROP DATABASE "+f.database)
	}
}

// The source does not list the tables on which the account has no privilege.
func testTableGrants(f *fixture) {
	testmysql.Execute(f, f.source, "CREATE TABLE visible (id INT PRIMARY KEY)", "CREATE TABLE invisible (id INT PRIMARY KEY)", "CREATE USER limited",
		"GRANT RELOAD, PROCESS ON *.* TO limited", "GRANT SELECT ON performance_schema.* TO limited", "GRANT SELECT ON visible TO limited")
	flags := []string{"--from", strings.Replace(f.getLocation(), "root", "limited", 1)}
	f.expectFailure(flags, "GRANT SELECT ON `"+f.database+"`.*")
	testmysql.Execute(f, f.source, "GRANT SELECT ON "+f.database+".* TO limited")
	require.Contains(f, f.runImport(flags...), "imported 2 tables")
}
