package clients

import (
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var shopSchema = []string{
	"CREATE TABLEGROUP shop_group",
	`CREATE TABLE orders (
		seller_id BIGINT NOT NULL, order_id BIGINT NOT NULL,
		status VARCHAR(16) NOT NULL DEFAULT 'new', total DECIMAL(12,2) NOT NULL,
		note TEXT, details JSON, receipt BLOB, created_at DATETIME(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3),
		PRIMARY KEY (seller_id, order_id), KEY by_status (seller_id, status, created_at)
	) PARTITION BY KEY (seller_id, order_id) PARTITIONS 4 TABLEGROUP = shop_group`,
	`CREATE TABLE order_items (
		seller_id BIGINT NOT NULL, order_id BIGINT NOT NULL, item_id INT NOT NULL, quantity INT NOT NULL,
		PRIMARY KEY (seller_id, order_id, item_id)
	) PARTITION BY KEY (seller_id, order_id) TABLEGROUP = shop_group`,
	"ALTER TABLEGROUP shop_group SPLIT INTO PARTITIONS 4 BY HOT VALUE (7)",
}

// fixture is a cluster with the database "shop", in which seller 7 is split.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// db, host and port reach the first router.
	db         *sql.DB
	host, port string
}

func startShop(t *testing.T, options cluster.Options) *fixture {
	options.ControllerCount = 1
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.db = f.OpenDatabase(0, "shop")
	f.Execute(f.db, shopSchema...)
	f.host, f.port, _ = net.SplitHostPort(f.Routers[0].Address)
	return f
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, input, program string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	if errors.Is(err, exec.ErrNotFound) {
		t.Fatalf("%v; run scripts/install-test-dependencies.sh", err)
	} else if err != nil {
		t.Fatalf("%s %q: %v\n%.4000s\n%.4000s", program, arguments, err, output, stderr.String())
	}
	return string(output)
}

// runTool runs one of MariaDB's client programs as root on the first router.
func (f *fixture) runTool(input, program string, arguments ...string) string {
	f.t.Helper()
	return runProgram(f.t, input, program, append([]string{"--no-defaults", "--default-character-set=utf8mb4", "-h", f.host, "-P", f.port, "-u", "root"}, arguments...)...)
}

// queryText returns a result with "|" between values and "\n" between rows.
func queryText(t *testing.T, db *sql.DB, query string, arguments ...any) string {
	t.Helper()
	rows, err := db.QueryContext(t.Context(), query, arguments...)
	if err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	text, err := formatRows(rows)
	if err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	return text
}

func formatRows(rows *sql.Rows) (string, error) {
	lines, err := testmysql.FormatRows(rows, "|")
	return strings.Join(lines, "\n"), err
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireEqual reports the first line that differs.
func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	actualLines, expectedLines := strings.Split(fmt.Sprint(actual)+"\n<end>", "\n"), strings.Split(fmt.Sprint(expected)+"\n<end>", "\n")
	for index := range min(len(actualLines), len(expectedLines)) {
		if actualLines[index] != expectedLines[index] {
			t.Fatalf("line %d:\n  actual %.500q\nexpected %.500q", index+1, actualLines[index], expectedLines[index])
		}
	}
}

func checkErrorCode(err error, expected sqlerror.Code) error {
	if driverError, ok := errors.AsType[*mysql.MySQLError](err); !ok || driverError.Number != uint16(expected) {
		return fmt.Errorf("expected error %d, actual: %w", expected, err)
	}
	return nil
}

func requireErrorCode(t *testing.T, err error, expected sqlerror.Code) {
	t.Helper()
	requireNoError(t, checkErrorCode(err, expected))
}
