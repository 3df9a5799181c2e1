package clients

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestMariaDBCommandLineClient(t *testing.T) {
	f := startShop(t, cluster.Options{})
	output := f.runTool(`
		USE shop
		SHOW TABLES;
		-- A comment; with a semicolon.
		BEGIN;
		INSERT INTO orders (seller_id, order_id, total, note) VALUES (7, 1, 19.9, 'gift 🎁'), (7, 2, 5, NULL);
		INSERT INTO order_items VALUES (7, 1, 1, 2), (7, 1, 2, 3);
		COMMIT;
		UPDATE orders SET total = total * 2 WHERE seller_id = 7;
		SELECT ROW_COUNT() AS updated;
		SELECT order_id, status, total, note FROM orders WHERE seller_id = 7 ORDER BY order_id DESC LIMIT 20;
		SELECT SUM(quantity) AS quantity FROM orders JOIN order_items USING (seller_id, order_id);
		SELECT DATABASE() AS current;
	`, "mariadb")
	requireEqual(t, output, "Tables_in_shop\norder_items\norders\nupdated\n2\n"+
		"order_id\tstatus\ttotal\tnote\n2\tnew\t10.00\tNULL\n1\tnew\t39.80\tgift 🎁\nquantity\n5\ncurrent\nshop\n")
	if status := f.runTool("", "mariadb", "shop", "-e", "status"); !strings.Contains(status, "hotsplit") {
		t.Errorf("status does not name the server:\n%s", status)
	}
	requireEqual(t, f.runTool("", "mariadb-admin", "ping"), "mysqld is alive\n")
	// Without options, the client selects a character set from the locale.
	requireEqual(t, runProgram(t, "", "mariadb", "--no-defaults", "-h", f.host, "-P", f.port, "-u", "root", "-Ne", "SELECT COUNT(*) FROM shop.orders"), "2\n")
}

func TestNodeMySQL2(t *testing.T) {
	f := startShop(t, cluster.Options{})
	runProgram(t, "", "node", "testdata/node/orders.js", f.host, f.port)
	requireEqual(t, queryText(t, f.db, "SELECT order_id, status, created_at FROM orders"), "1|paid|2024-02-29 12:34:56.789")
}

// The expected values are those of MySQL 8.4.
func TestBoundDateHasNoFractionInTextColumn(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE events (id INT PRIMARY KEY, label VARCHAR(30), happened_at DATETIME(3))")
	output := runProgram(t, "", "node", "testdata/node/bound_date.js", f.host, f.port)
	const (
		truncated = "2024-02-29 12:34:56|2024-02-29 12:34:56.789\n"
		complete  = "2024-02-29 12:34:56.789000|2024-02-29 12:34:56.789\n"
	)
	requireEqual(t, output, strings.Repeat(strings.Repeat(truncated, 4)+complete, 2))
}

func TestMariaDBJDBC(t *testing.T) {
	f := startShop(t, cluster.Options{})
	for index, options := range []string{"", "useServerPrepStmts=true", "rewriteBatchedStatements=true"} {
		url := fmt.Sprintf("jdbc:mariadb://%s/shop?%s", f.Routers[0].Address, options)
		runProgram(t, "", "java", "-cp", "/usr/share/java/mariadb-java-client.jar", "testdata/jdbc/Orders.java", url, fmt.Sprint(7+index))
	}
	requireEqual(t, queryText(t, f.db, "SELECT seller_id, COUNT(*) FROM order_items GROUP BY seller_id ORDER BY seller_id"), "7|50\n8|50\n9|50")
}

func TestSysbench(t *testing.T) {
	const tableSize, eventCount = 2000, 100
	f := startShop(t, cluster.Options{})
	runSysbench := func(workload, command string) string {
		return runProgram(t, "", "sysbench", workload, "--mysql-host="+f.host, "--mysql-port="+f.port, "--mysql-user=root", "--mysql-db=shop",
			fmt.Sprint("--table-size=", tableSize), fmt.Sprint("--events=", eventCount), "--time=0", "--threads=2", command)
	}
	runSysbench("oltp_read_write", "prepare")
	for _, test := range []struct {
		workload string
		rowCount int
	}{{"oltp_point_select", tableSize}, {"oltp_read_write", tableSize}, {"oltp_insert", tableSize + eventCount}} {
		output := runSysbench(test.workload, "run")
		if !regexp.MustCompile(fmt.Sprintf(`transactions:\s+%d `, eventCount)).MatchString(output) {
			t.Errorf("%s: expected %d transactions:\n%s", test.workload, eventCount, output)
		}
		requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM sbtest1"), fmt.Sprint(test.rowCount))
	}
	runSysbench("oltp_read_write", "cleanup")
	requireEqual(t, queryText(t, f.db, "SHOW TABLES"), "order_items\norders")
}
