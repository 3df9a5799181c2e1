package changefeed

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

// startQueryProxy forwards connections to the first router, with the result of rewrite for each query. Calls of rewrite do not overlap.
func (f *fixture) startQueryProxy(t *testing.T, rewrite func(query string) string) (port string) {
	return startQueryProxy(t, "tcp", f.Routers[0].Address, rewrite)
}

func startQueryProxy(t *testing.T, network, address string, rewrite func(query string) string) (port string) {
	const headerLength, queryCommand = 4, 3
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var mu sync.Mutex
	forwardPacket := func(router, client net.Conn) error {
		header := make([]byte, headerLength)
		if _, err := io.ReadFull(client, header); err != nil {
			return err
		}
		payload := make([]byte, binary.LittleEndian.Uint32(header)&(1<<24-1))
		if _, err := io.ReadFull(client, payload); err != nil {
			return err
		}
		if header[3] == 0 && payload[0] == queryCommand {
			mu.Lock()
			payload = append([]byte{queryCommand}, rewrite(string(payload[1:]))...)
			mu.Unlock()
			binary.LittleEndian.PutUint32(header, uint32(len(payload)))
		}
		_, err := router.Write(append(header, payload...))
		return err
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			router, err := new(net.Dialer).DialContext(t.Context(), network, address)
			if err != nil {
				_ = client.Close()
				continue
			}
			go func() {
				_, _ = io.Copy(client, router)
				_ = client.Close()
			}()
			go func() {
				for forwardPacket(router, client) == nil {
				}
				_ = router.Close()
			}()
		}
	}()
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port
}

// variablePartPattern matches the times and file positions in a dump.
var variablePartPattern = regexp.MustCompile(`(dump at|completed on|Log|Pos):? .*`)

// runDump returns the output of command, and for mydumper that of its files.
func runDump(t *testing.T, port string, command []string) (string, error) {
	directory, arguments := t.TempDir(), append(command[1:len(command):len(command)], "-h", "127.0.0.1", "-P", port, "-u", "root")
	if command[0] == "mydumper" {
		arguments = append(arguments, "-B", "shop", "-o", directory)
	}
	var errorOutput strings.Builder
	process := exec.CommandContext(t.Context(), command[0], arguments...)
	process.Stderr = &errorOutput
	output, err := process.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, &errorOutput)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		output = append(output, content...)
	}
	return variablePartPattern.ReplaceAllString(string(output), "$1"), nil
}

// getFailingQuery returns a query of the same kind as query that the router fails.
func getFailingQuery(query string) string {
	switch {
	case strings.HasPrefix(query, "SET SESSION character_set_results"): // It needs no other node, so no fault fails it.
		return query
	case strings.EqualFold(query, "SHOW TABLES") || query == "SHOW TABLES LIKE '%'":
		return "SHOW TABLES FROM missing"
	case strings.HasPrefix(query, "SELECT CHECK_OPTION"):
		return query + " AND missing"
	case query == "SHOW DATABASES": // Only a fault fails it, such as one of the preceding statement.
		return query
	}
	return "KILL QUERY CONNECTION_ID()"
}

func TestDumpIsExactOrFailsAfterErrorAtEachStatement(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, n INT, twice INT AS (2 * n))", "INSERT INTO items (n) VALUES (424242)",
		"CREATE VIEW report AS SELECT n FROM items")
	f.readStatus(f.db)
	mysqldump := testenv.FindProgram(t, "mysql-client-8.4", "mysqldump")
	for _, command := range [][]string{
		{mysqldump, "--no-defaults", "--single-transaction", "--all-databases"},
		{mysqldump, "--no-defaults", "--set-gtid-purged=OFF", "--databases", "shop"},
		{mysqldump, "--no-defaults", "--set-gtid-purged=OFF", "--skip-lock-tables", "shop"},
		{"mariadb-dump", "--no-defaults", "--single-transaction", "--databases", "shop"},
		{"mariadb-dump", "--no-defaults", "shop"},
		{"mydumper", "--threads=1"}, {"mydumper", "--threads=1", "--lock-all-tables"}, {"mydumper", "--threads=1", "--no-locks"},
	} {
		t.Run(filepath.Base(command[0])+strings.Join(command[1:], ""), func(t *testing.T) {
			runWithError := func(failedIndex int) (dump, failedQuery string, err error) {
				queryCount, failedQueries := 0, make(chan string, 1)
				dump, err = runDump(t, f.startQueryProxy(t, func(query string) string {
					if queryCount++; queryCount-1 != failedIndex {
						return query
					}
					failedQueries <- query
					return getFailingQuery(query)
				}), command)
				if len(failedQueries) > 0 {
					failedQuery = <-failedQueries
				}
				return dump, failedQuery, err
			}
			expected, _, err := runWithError(-1)
			require.NoError(t, err)
			require.Contains(t, expected, "424242")
			for index := 0; ; index++ {
				dump, failedQuery, err := runWithError(index)
				if failedQuery == "" {
					require.NoError(t, err)
					require.Greater(t, index, 10)
					break
				} else if err == nil && dump != expected {
					t.Errorf("after an error of statement %d, %.60q, the exit status is 0 and the dump differs", index, failedQuery)
				}
			}
		})
	}
}

func TestDumpOfAllDatabasesCanBeLoaded(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (1)", "CREATE USER reader", "GRANT SELECT ON shop.* TO reader")
	host, port := f.getHostAndPort(0)
	for _, user := range []string{"root", "reader"} {
		dump := runClient(t, "mysqldump", nil, "--host", host, "--port", port, "--user", user, "--single-transaction", "--set-gtid-purged=OFF", "--all-databases")
		f.Execute(f.db, "DROP TABLE items")
		runClient(t, "mysql", dump, "--host", host, "--port", port)
		require.Equal(t, []string{"1"}, listRows(t, f.db, "SELECT * FROM items"))
	}
}

// No partition keeps a record of the lock, because all its tables are dropped.
func TestParallelDumpFailsAfterTablesAreRecreated(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	const createTable = "CREATE TABLE items (id INT PRIMARY KEY)"
	f.Execute(f.db, createTable)
	for _, command := range [][]string{{"mydumper"}, {"mydumper", "--lock-all-tables"}} {
		var once sync.Once
		_, err := runDump(t, f.startQueryProxy(t, func(query string) string {
			if strings.HasPrefix(query, "SET SESSION TRANSACTION") { // Only a worker sends it.
				once.Do(func() { f.Execute(f.db, "DROP TABLE items", createTable) })
			}
			return query
		}), command)
		require.ErrorContains(t, err, "broken by a schema change")
	}
}

// To the workers, a first connection whose router is cut off from all nodes is one that has sent nothing.
func TestParallelDumpFailsWithoutItsPosition(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE items (id INT PRIMARY KEY)")
	for _, command := range [][]string{{"mydumper"}, {"mydumper", "--no-locks"}} {
		_, err := runDump(t, f.startQueryProxy(t, func(query string) string { return strings.Replace(query, "SHOW MASTER STATUS", "DO 0", 1) }), command)
		require.ErrorContains(t, err, "the first connection of its dump has failed")
	}
}
