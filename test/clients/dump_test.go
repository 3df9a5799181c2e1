package clients

import (
	"database/sql"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// createProducts creates a table with every kind of value that a dump must
// quote. It holds more than the megabyte that fits one INSERT of a dump.
func createProducts(f *fixture, db *sql.DB) {
	f.Execute(db, `CREATE TABLE products (
		id BIGINT UNSIGNED NOT NULL AUTO_INCREMENT PRIMARY KEY, name VARCHAR(100) NOT NULL DEFAULT 'it''s' COMMENT 'a; comment',
		code CHAR(4) COLLATE utf8mb4_bin, price DECIMAL(10,2) DEFAULT 0.50, weight DOUBLE, stock SMALLINT, size ENUM('s', 'm'),
		description MEDIUMTEXT, image BLOB, digest BINARY(2), released DATE, opens TIME, sold DATETIME(6),
		updated TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP, KEY by_name (name)) DEFAULT CHARSET=utf8mb4`,
		`INSERT INTO products VALUES
		(1, 'quote '' backslash \\ \% 🎁', 'Ab', -1.25, 1e-7, -32768, 'm', 'line\nbreak\r\t\0\Z; -- /*', x'00ff275c80', x'0001', '2024-02-29', '-12:00:01', '2024-02-29 23:59:59.999999', '2020-01-01 00:00:00'),
		(2, '', NULL, NULL, NULL, NULL, NULL, '', '', NULL, NULL, NULL, NULL, '2037-12-31 23:59:59')`)
	var rows []string
	for index := range 1500 {
		rows = append(rows, fmt.Sprintf("(%d, 'product %d', '%s', '2021-06-01 12:00:00')", index+3, index, strings.Repeat("x", 1000)))
	}
	f.Execute(db, "INSERT INTO products (id, name, description, updated) VALUES "+strings.Join(rows, ","))
}

const selectProducts = "SELECT * FROM products ORDER BY id"

func TestDumpAndRestore(t *testing.T) {
	source := startShop(t, cluster.Options{})
	createProducts(source, source.db)
	source.Execute(source.db,
		`INSERT INTO orders (seller_id, order_id, total, details) SELECT id % 10, id, id / 4, '{"a": [1, "b''"]}' FROM products`,
		"INSERT INTO order_items SELECT seller_id, order_id, 1, 2 FROM orders")
	target := startShop(t, cluster.Options{RouterCount: 2})
	for _, options := range [][]string{nil, {"--single-transaction", "--hex-blob"}} {
		target.Execute(target.db, "DROP TABLE IF EXISTS order_items, orders, products", "DROP TABLEGROUP shop_group")
		target.runTool(source.runTool("", "mariadb-dump", append(options, "--databases", "shop")...), "mariadb")
		for _, query := range []string{
			selectProducts, "SELECT * FROM orders ORDER BY order_id", "SELECT * FROM order_items ORDER BY order_id",
			"SHOW CREATE TABLE orders", "SHOW CREATE TABLE order_items", "SHOW CREATE TABLE products",
		} {
			counter := regexp.MustCompile(` AUTO_INCREMENT=\d+`)
			requireEqual(t, counter.ReplaceAllString(queryText(t, target.db, query), ""), counter.ReplaceAllString(queryText(t, source.db, query), ""))
		}
		for routerIndex := range target.Routers {
			target.Execute(target.OpenDatabase(routerIndex, "shop"), "INSERT INTO products (name) VALUES ('next')")
		}
		requireEqual(t, queryText(t, target.db, "SELECT COUNT(*) FROM products WHERE name = 'next' AND id > 1502"), "2")
	}
}

func TestDumpFromMariaDBAndBack(t *testing.T) {
	address := testmysql.Start(t)
	config, err := mysql.ParseDSN(address + "/")
	requireNoError(t, err)
	runOnMariaDB := func(input, program string, arguments ...string) string {
		return runProgram(t, input, program, append([]string{"--no-defaults", "-S", config.Addr}, arguments...)...)
	}
	f := startShop(t, cluster.Options{})
	f.Execute(testmysql.Open(t, address+"/"), "CREATE DATABASE legacy", "CREATE DATABASE returned")
	legacy := testmysql.Open(t, address+"/legacy")
	createProducts(f, legacy)
	expected := queryText(t, legacy, selectProducts)

	f.runTool(runOnMariaDB("", "mariadb-dump", "--databases", "legacy"), "mariadb")
	loaded := f.OpenDatabase(0, "legacy")
	requireEqual(t, queryText(t, loaded, selectProducts), expected)

	runOnMariaDB(f.runTool("", "mariadb-dump", "legacy"), "mariadb", "returned")
	requireEqual(t, queryText(t, testmysql.Open(t, address+"/returned"), selectProducts), expected)

	f.Execute(loaded, "INSERT INTO products (name) VALUES ('next')")
	requireEqual(t, queryText(t, loaded, "SELECT name FROM products ORDER BY id DESC LIMIT 1"), "next")
}
