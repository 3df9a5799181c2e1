package clients

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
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

	// The only match is the last row of the scan, and it reaches the limit.
	lastAge := queryText(t, db, "SELECT age FROM logs LIMIT 262143, 1")
	f.Execute(db, "BEGIN")
	requireEqual(t, executeAndDescribe(t, db, "DELETE FROM logs WHERE age = "+lastAge+" LIMIT 1"), "1 rows, 0 warnings")
	_, err = db.Exec("DELETE FROM logs WHERE age < 10 LIMIT 100")
	requireErrorCode(t, err, sqlerror.TransactionTooLarge)
	f.Execute(db, "COMMIT")

	requireEqual(t, executeAndDescribe(t, db, "DELETE FROM logs WHERE age < 90 ORDER BY age LIMIT 50"), "50 rows, 1 warnings")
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
