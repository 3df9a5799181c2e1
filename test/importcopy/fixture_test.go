// Package importcopy tests the copy of "hotsplit import" with real sources, dumps and processes.
package importcopy

import (
	"database/sql"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// fixture is one database in a source and in the cluster.
type fixture struct {
	*testing.T
	cluster  *clustertest.Cluster
	server   *testmysql.Source
	database string
	source   *sql.DB
	target   *sql.DB // Without a default database.
}

func TestImport(t *testing.T) {
	started := clustertest.Start(t, cluster.Options{})
	const connectionLimit = "--max-connections=1000" // Each parallel subtest opens a connection for each CPU.
	servers := map[string]*testmysql.Source{
		"mysql": testmysql.StartMySQLSource(t, connectionLimit), "mariadb": testmysql.StartMariaDBSource(t, connectionLimit),
	}
	for _, test := range []struct {
		name, flavor string
		run          func(*fixture)
	}{
		{"types", "mysql", testTypes}, {"types", "mariadb", testTypes}, {"keys", "mysql", testKeyRanges}, {"keys", "mariadb", testKeyRanges},
		{"check", "mysql", testCheck}, {"values", "mysql", testRefusedValues}, {"merge", "mysql", testMerge}, {"account", "mysql", testAccount},
		{"dump", "mariadb", testDump}, {"stalled", "mariadb", testStalledCreation}, {"emoji", "mysql", testReplacedCharacters}, {"emoji", "mariadb", testReplacedCharacters},
		{"resume", "mysql", testResume}, {"resume", "mariadb", testResume},
		{"exchange", "mysql", testExchangedTables}, {"exchange", "mariadb", testExchangedTables}, {"grants", "mysql", testTableGrants}, {"grants", "mariadb", testTableGrants},
		{"reset", "mysql", testResetBinlog}, {"reset", "mariadb", testResetBinlog},
	} {
		name := test.name + "_" + test.flavor
		t.Run(name, func(t *testing.T) {
			if test.name != "resume" && test.name != "reset" { // Those kill the servers, and delete their binlogs.
				t.Parallel()
			}
			test.run((&fixture{T: t, cluster: started, server: servers[test.flavor], target: started.OpenDatabase(0, "")}).createDatabase(name))
		})
	}
}

// createDatabase returns a copy of f for a new database of the source.
func (f fixture) createDatabase(name string) *fixture {
	testmysql.Execute(f, f.server.Open(f, ""), "CREATE DATABASE "+name)
	f.database, f.source = name, f.server.Open(f, name)
	return &f
}

func (f *fixture) getLocation() string { return "mysql://root@" + f.server.Address + "/" + f.database }

func (f *fixture) listArguments(command string, flags ...string) []string {
	return append([]string{command, "--controllers", strings.Join(f.cluster.ListAddresses(cluster.RoleController), ",")}, flags...)
}

func (f *fixture) runImport(flags ...string) string {
	f.Helper()
	output, err := clustertest.RunCommand(f, f.listArguments("import", flags...)...)
	require.NoError(f, err, output)
	return output
}

func (f *fixture) expectFailure(flags []string, expectedTexts ...string) {
	f.Helper()
	output, err := clustertest.RunCommand(f, f.listArguments("import", flags...)...)
	require.Error(f, err, output)
	for _, expected := range expectedTexts {
		require.Contains(f, output, expected)
	}
}

func (f *fixture) queryLines(database *sql.DB, query string) []string {
	f.Helper()
	rows, err := database.QueryContext(f.Context(), query)
	require.NoError(f, err, query)
	lines, err := testmysql.FormatRows(rows, " | ")
	require.NoError(f, err, query)
	slices.Sort(lines)
	return lines
}

// compareRows runs a query, in which $ is the database, in the source and in targetDatabase.
func (f *fixture) compareRows(targetDatabase, query string) {
	f.Helper()
	expected := f.queryLines(f.source, strings.ReplaceAll(query, "$", f.database))
	actual := f.queryLines(f.target, strings.ReplaceAll(query, "$", targetDatabase))
	require.NotEmpty(f, expected, query)
	require.Equal(f, len(expected), len(actual), query)
	for index := range expected {
		require.Equal(f, strings.Split(expected[index], " | "), strings.Split(actual[index], " | "), query)
	}
}

// checkIndexes compares all indexes with their rows.
func (f *fixture) checkIndexes() {
	f.Helper()
	output, err := clustertest.RunCommand(f, f.listArguments("check")...)
	require.NoError(f, err, output)
}

func (f *fixture) expectHidden(table string) {
	f.Helper()
	_, err := f.target.ExecContext(f.Context(), "SELECT * FROM "+table+" LIMIT 1")
	require.ErrorContains(f, err, "Error 1146")
}

func (f *fixture) runMydumper(options ...string) string {
	f.Helper()
	if _, err := exec.LookPath("mydumper"); err != nil {
		testenv.SkipOutsideCI(f, "mydumper is not installed; run scripts/install-test-dependencies.sh")
	}
	host, port, _ := net.SplitHostPort(f.server.Address)
	directory := filepath.Join(f.TempDir(), "dump")
	options = append([]string{"-h", host, "-P", port, "-u", "root", "-B", f.database, "-o", directory}, options...)
	output, err := exec.CommandContext(f.Context(), "mydumper", options...).CombinedOutput()
	require.NoError(f, err, "%s", output)
	f.writeSizes(directory)
	return directory
}

func (f *fixture) writeSizes(directory string) {
	command := exec.CommandContext(f.Context(), "sh", "-c", "wc -c * > sizes")
	command.Dir = directory
	require.NoError(f, command.Run())
}

// numbersTable has the numbers from 0 to 9,999 in the column n.
const numbersTable = `(WITH d (n) AS (SELECT 0 UNION SELECT 1 UNION SELECT 2 UNION SELECT 3 UNION SELECT 4 UNION SELECT 5 UNION SELECT 6
	UNION SELECT 7 UNION SELECT 8 UNION SELECT 9) SELECT a.n + 10 * b.n + 100 * c.n + 1000 * e.n AS n FROM d a, d b, d c, d e) numbers`
