package clients

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// executeAndDescribe returns the affected rows and the number of warnings. db must have one connection.
func executeAndDescribe(t *testing.T, db *sql.DB, statement string) string {
	t.Helper()
	result, err := db.Exec(statement)
	requireNoError(t, err)
	affectedRowCount, err := result.RowsAffected()
	requireNoError(t, err)
	return fmt.Sprintf("%d rows, %s warnings", affectedRowCount, queryText(t, db, "SHOW COUNT(*) WARNINGS"))
}

// The table has 262,144 rows, which is above kvclient.MaxScannedKeys.
func TestWritesOnTableAboveTransactionLimits(t *testing.T) {
	f := startShop(t, cluster.Options{})
	db := f.db
	db.SetMaxOpenConns(1)
	f.Execute(db, "CREATE TABLE numbers (n INT)", "CREATE TABLE logs (id INT AUTO_INCREMENT PRIMARY KEY, age INT)",
		`INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 511)
			SELECT n FROM s`)
	const fill = "INSERT INTO logs SELECT 512 * a.n + b.n + 1, 512 * a.n + b.n FROM numbers a, numbers b"
	_, err := db.Exec(fill)
	requireErrorCode(t, err, sqlerror.TransactionTooLarge)
	f.Execute(db, "SET hotsplit_insert_batch_rows = 10000")
	requireEqual(t, executeAndDescribe(t, db, fill), "262144 rows, 0 warnings")
	requireNoError(t, wait.Retry(t.Context(), time.Minute, 100*time.Millisecond, func() error { // For the stores' reports.
		var estimate int
		err := db.QueryRow("SELECT table_rows FROM information_schema.tables WHERE table_name = 'logs'").Scan(&estimate)
		if err == nil && (estimate < 250_000 || estimate > 275_000) {
			return fmt.Errorf("table_rows is %d, expected about 262144", estimate)
		}
		return err
	}))

	// The commit of a READ ONLY transaction repeats no query, so the limit does not apply.
	for _, query := range []string{"SELECT COUNT(*) FROM logs", "SELECT age + 1 FROM logs ORDER BY id LIMIT 262143, 1"} {
		f.Execute(db, "START TRANSACTION READ ONLY")
		requireEqual(t, queryText(t, db, query), "262144")
		f.Execute(db, "COMMIT")
	}
	f.Execute(db, "START TRANSACTION READ ONLY", "SELECT age FROM logs WHERE id = 1", "SELECT COUNT(*) FROM logs", "COMMIT")
	f.Execute(db, "BEGIN", "SELECT age FROM logs WHERE id = 1 FOR SHARE", "SELECT COUNT(*) FROM logs")
	_, err = db.Exec("COMMIT")
	requireErrorCode(t, err, sqlerror.TransactionTooLarge)

	// The only match is the last row of the scan, and it reaches the limit.
	lastAge := queryText(t, db, "SELECT age FROM logs LIMIT 262143, 1")
	f.Execute(db, "BEGIN")
	requireEqual(t, executeAndDescribe(t, db, "DELETE FROM logs WHERE age = "+lastAge+" LIMIT 1"), "1 rows, 0 warnings")
	_, err = db.Exec("DELETE FROM logs WHERE age < 10 LIMIT 100")
	requireErrorCode(t, err, sqlerror.TransactionTooLarge)
	f.Execute(db, "COMMIT")

	requireEqual(t, executeAndDescribe(t, db, "DELETE FROM logs WHERE age < 90 ORDER BY age LIMIT 50"), "50 rows, 0 warnings")
	requireEqual(t, queryText(t, db, "SELECT MIN(age), COUNT(*) FROM logs"), "50|262093")
	f.Execute(db, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "DELETE FROM logs WHERE id = 51")
	requireEqual(t, executeAndDescribe(t, db, "UPDATE logs SET age = 100 WHERE ABS(age) < 60 LIMIT 50"), "9 rows, 1 warnings")
	f.Execute(db, "COMMIT")

	// Either the update or the delete takes each row, never both.
	var updater errgroup.Group
	var renewedRowCount int64
	other := f.OpenDatabase(0, "shop")
	updater.Go(func() error {
		for id := 52; id <= 400; id++ {
			result, err := other.Exec("UPDATE logs SET age = 1000000 WHERE id = ?", id)
			if err != nil {
				return err
			}
			count, _ := result.RowsAffected()
			renewedRowCount += count
		}
		return nil
	})
	for outcome := ""; !strings.HasPrefix(outcome, "0 rows"); {
		outcome = executeAndDescribe(t, db, "DELETE FROM logs WHERE age < 400 LIMIT 300")
	}
	requireNoError(t, updater.Wait())
	requireEqual(t, queryText(t, db, "SELECT SUM(age < 400), SUM(age = 1000000) FROM logs"), fmt.Sprint("0|", renewedRowCount))

	checkLimitedDeleteIsSerializable(t, db, other)
}

// checkLimitedDeleteIsSerializable copies a row for as long as a DELETE has not removed it. Each copy has read that
// row, so it precedes the DELETE, which must remove it too.
func checkLimitedDeleteIsSerializable(t *testing.T, deleter, writer *sql.DB) {
	successCount := 0
	for id := 1000; id < 1020; id++ {
		_, err := writer.Exec("UPDATE logs SET age = -1 WHERE id = ?", id)
		requireNoError(t, err)
		var deletion errgroup.Group
		deletion.Go(func() error {
			_, err := deleter.Exec("DELETE FROM logs WHERE age = -1 LIMIT 5000")
			return err
		})
		for range 1000 {
			result, err := writer.Exec("INSERT INTO logs (age) SELECT age FROM logs WHERE id = ?", id)
			if err != nil {
				break
			} else if count, _ := result.RowsAffected(); count == 0 {
				break
			}
		}
		if err := deletion.Wait(); err != nil {
			requireErrorCode(t, err, sqlerror.Retryable)
			continue
		}
		requireEqual(t, queryText(t, writer, "SELECT COUNT(*) FROM logs WHERE age = -1"), "0")
		successCount++
	}
	requireEqual(t, successCount > 0, true)
}

func TestInsertSelectInBatches(t *testing.T) {
	f := startShop(t, cluster.Options{})
	db := f.db
	db.SetMaxOpenConns(1)
	f.Execute(db, "SET hotsplit_insert_batch_rows = 2", "CREATE TABLE source (n INT PRIMARY KEY)",
		"INSERT INTO source VALUES (1), (2), (3), (4), (5)",
		"CREATE TABLE target (id INT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE, total INT DEFAULT 0)",
		"INSERT INTO target (n) VALUES (4)")
	const copyRows, listRows = "INSERT INTO target (n) SELECT n FROM source ORDER BY n", "SELECT n, total FROM target ORDER BY n"

	f.Execute(db, "BEGIN")
	_, err := db.Exec(copyRows)
	requireErrorCode(t, err, sqlerror.DuplicateKey)
	f.Execute(db, "COMMIT")
	requireEqual(t, queryText(t, db, listRows), "4|0")

	_, err = db.Exec(copyRows)
	requireErrorCode(t, err, sqlerror.DuplicateKey)
	requireEqual(t, strings.HasSuffix(err.Error(), "the first 2 rows are committed"), true)
	requireEqual(t, queryText(t, db, listRows), "1|0\n2|0\n4|0")

	f.Execute(db, copyRows+" ON DUPLICATE KEY UPDATE total = 10 * source.n")
	requireEqual(t, queryText(t, db, listRows), "1|10\n2|20\n3|0\n4|40\n5|0")

	_, err = db.Exec("INSERT INTO target (n) SELECT n + 10 FROM target")
	requireErrorCode(t, err, sqlerror.NotSupported)
}

func TestSizeEstimatesOfSmallTablesAreExact(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "INSERT INTO orders (seller_id, order_id, total) VALUES (7, 1, 1), (8, 2, 1)",
		"INSERT INTO order_items VALUES (7, 1, 1, 1), (7, 1, 2, 1), (8, 2, 1, 1)",
		"CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE)", "CREATE TABLE unused (n INT)",
		"INSERT INTO users VALUES (1, 'a')")
	requireEqual(t, queryText(t, f.db, `SELECT table_name, table_rows, data_length = table_rows * avg_row_length,
		index_length > 0 FROM information_schema.tables WHERE table_type = 'BASE TABLE' ORDER BY table_rows`),
		"unused|0|1|0\nusers|1|1|1\norders|2|1|1\norder_items|3|1|0")
	requireEqual(t, queryText(t, f.db, `SELECT schema_name, SUM(table_rows) FROM information_schema.schemata
		LEFT JOIN (SELECT * FROM information_schema.tables) t ON table_schema = schema_name GROUP BY 1 ORDER BY 1`),
		"information_schema|NULL\nshop|6")
	status := strings.Split(queryText(t, f.db, "SHOW TABLE STATUS WHERE `Rows` = 3"), "|")
	requireEqual(t, status[0]+" "+status[4], "order_items 3")
}

// The primary key gives the order, but has more than kvclient.MaxScannedKeys keys before the first match.
func TestOrderedQueryAboveTransactionLimits(t *testing.T) {
	f := startShop(t, cluster.Options{})
	db := f.db
	db.SetMaxOpenConns(1)
	f.Execute(db, "CREATE TABLE numbers (n INT)",
		`CREATE TABLE tasks (seller INT, id INT, status INT NOT NULL, body TEXT, PRIMARY KEY (seller, id), KEY (seller, status))
			PARTITION BY KEY (seller, id)`,
		`INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 511)
			SELECT n FROM s`,
		"SET hotsplit_insert_batch_rows = 10000",
		"INSERT INTO tasks (seller, id, status) SELECT 1, 512 * a.n + b.n, 1 FROM numbers a, numbers b",
		"INSERT INTO tasks (seller, id, status) VALUES (1, 300000, 3), (1, 300001, 2), (1, 300002, 2)")
	for index, lock := range []string{"FOR UPDATE", "FOR UPDATE", ""} { // The second has a cached plan.
		f.Execute(db, "BEGIN")
		id := queryText(t, db, "SELECT id FROM tasks WHERE seller = 1 AND status IN (2, 3) ORDER BY id LIMIT 1 "+lock)
		requireEqual(t, id, fmt.Sprint(300000+index))
		f.Execute(db, "UPDATE tasks SET status = 9 WHERE seller = 1 AND id = "+id, "COMMIT")
	}

	// The result exceeds the router's output buffer, so it cannot be discarded after its last row.
	f.Execute(db, "INSERT INTO tasks SELECT 1, 400000 + n, 2, REPEAT('x', 1000) FROM numbers")
	for index := range 3 {
		f.Execute(db, "BEGIN")
		rows := queryText(t, db, "SELECT id, body FROM tasks WHERE seller = 1 AND status IN (2, 3) ORDER BY id LIMIT 200 FOR UPDATE")
		expected := make([]string, 200)
		for rowIndex := range expected {
			expected[rowIndex] = fmt.Sprintf("%d|%s", 400000+index+rowIndex, strings.Repeat("x", 1000))
		}
		requireEqual(t, rows, strings.Join(expected, "\n"))
		f.Execute(db, fmt.Sprint("UPDATE tasks SET status = 9 WHERE seller = 1 AND id = ", 400000+index), "COMMIT")
	}
}

// Each lookup in items counts as three keys, so the join stays within kvclient.MaxScannedKeys only by scanning that table early.
func TestJoinNearLimitOfScannedKeys(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE numbers (n INT PRIMARY KEY)", "CREATE TABLE carts (seller INT, id INT, PRIMARY KEY (seller, id))",
		"CREATE TABLE cart_items (seller INT, id INT, line INT, PRIMARY KEY (seller, id, line)) PARTITION BY KEY (seller, id)",
		"INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 99) SELECT n FROM s")
	insertRows := func(firstID, endID int) {
		for ; firstID < endID; firstID += 2000 {
			source := fmt.Sprintf("a.n, %d + 100 * a.n + b.n %%s FROM numbers a, numbers b WHERE a.n < 20", firstID)
			f.Execute(f.db, "INSERT INTO carts SELECT "+fmt.Sprintf(source, ""), "INSERT INTO cart_items SELECT "+fmt.Sprintf(source, ", 1"))
		}
	}
	const statement = "DELETE c FROM carts c LEFT JOIN cart_items i ON i.seller = c.seller AND i.id = c.id WHERE i.id IS NULL"
	insertRows(0, 106_000)
	f.Execute(f.db, statement)
	// The scan is final if it locks rows or runs a subquery.
	f.Execute(f.db, "DELETE i FROM carts c STRAIGHT_JOIN cart_items i ON i.seller = c.seller AND i.id = c.id WHERE i.line > c.id + 1",
		"DELETE FROM carts WHERE NOT EXISTS (SELECT 1 FROM cart_items i WHERE i.seller = carts.seller AND i.id = carts.id"+
			" AND i.line + 0 IN (SELECT n FROM numbers))")
	requireEqual(t, queryText(t, f.db, "SELECT (SELECT COUNT(*) FROM carts), COUNT(*) FROM cart_items"), "106000|106000")

	// Each lookup in a unique index records two keys, in total more than kvclient.MaxTransactionBytes.
	f.Execute(f.db, "CREATE TABLE articles (id INT PRIMARY KEY, sku VARCHAR(70), price INT, UNIQUE (sku))")
	for seller := range 20 {
		f.Execute(f.db, fmt.Sprint("INSERT INTO articles SELECT id, LPAD(id, 70, '0'), 1 FROM carts WHERE id < 70000 AND seller = ", seller))
	}
	f.Execute(f.db, "UPDATE carts c JOIN articles a ON a.sku = LPAD(c.id, 70, '0') SET price = 2 WHERE price > c.seller + 1")

	// Lookups by a whole primary key count as no scanned keys, so a scan of 24 keys for each must not replace them.
	transaction, err := f.db.Begin()
	requireNoError(t, err)
	for _, text := range []string{
		"SELECT SUM(i.line) FROM (SELECT seller, id FROM carts WHERE seller = 0 LIMIT 4500) c" +
			" LEFT JOIN cart_items i ON i.seller = c.seller AND i.id = c.id AND i.line = 1",
		"INSERT INTO numbers VALUES (100)",
	} {
		_, err = transaction.Exec(text)
		requireNoError(t, err)
	}
	f.Execute(f.OpenDatabase(0, "shop"), "INSERT INTO cart_items VALUES (99, 0, 1)")
	requireNoError(t, transaction.Commit())
	f.Execute(f.db, "DELETE FROM numbers WHERE n = 100")

	insertRows(106_000, 122_000)
	f.Execute(f.db, statement)
}
