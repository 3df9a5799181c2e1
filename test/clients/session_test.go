package clients

import (
	"cmp"
	"database/sql"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// openConnection returns a pool of one connection, so that its statements share a session.
func (f *fixture) openConnection(routerIndex int, user, options string) *sql.DB {
	db := testmysql.Open(f.t, fmt.Sprintf("%s@tcp(%s)/shop?%s", user, f.Routers[routerIndex].Address, options))
	db.SetMaxOpenConns(1)
	return db
}

func getError(_ sql.Result, err error) error { return err }

func TestLoginCharacterSets(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db,
		"INSERT INTO orders (seller_id, order_id, total, note, receipt) VALUES (7, 1, 1, 'é€中', x'c3a9')")
	for _, collation := range []string{"gbk_chinese_ci", "big5_chinese_ci", "sjis_japanese_ci", "gb18030_chinese_ci"} {
		requireErrorCode(t, f.openConnection(0, "root", "collation="+collation).Ping(), sqlerror.UnknownCharacterSet)
	}
	const selectOrder = "SELECT note, receipt FROM orders WHERE seller_id = 7 AND order_id = "
	latin1 := f.openConnection(0, "root", "collation=latin1_german1_ci")
	requireEqual(t, queryText(t, latin1, selectOrder+"1"), "\xe9\x80?|\xc3\xa9")
	requireEqual(t, queryText(t, latin1, selectOrder+"ABS(?)", 1), "\xe9\x80?|\xc3\xa9")
	requireEqual(t, queryText(t, latin1, "SELECT @@character_set_client, @@character_set_results"), "latin1|latin1")
	requireErrorCode(t, getError(latin1.Exec("UPDATE orders SET note = '\xc3\xa9'")), sqlerror.NotSupported)
	requireErrorCode(t, getError(latin1.Exec("UPDATE orders SET note = ?", "\xe9")), sqlerror.NotSupported)
	requireErrorCode(t, getError(latin1.Exec("SET NAMES gbk")), sqlerror.UnknownCharacterSet)
	f.Execute(latin1, "SET NAMES utf8mb4")
	requireEqual(t, queryText(t, latin1, selectOrder+"1 AND note = 'é€中'"), "é€中|é")
}

func TestSetTransactionEndsWithOneTransaction(t *testing.T) {
	f := startShop(t, cluster.Options{})
	const selectItems = "SELECT quantity FROM order_items WHERE seller_id = 7 AND order_id = 1"
	f.Execute(f.db, "INSERT INTO order_items VALUES (7, 1, 1, 0)")
	db := f.openConnection(0, "root", "")
	for _, ending := range []string{selectItems, "ROLLBACK", "COMMIT"} {
		f.Execute(db, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY", ending, "BEGIN", selectItems)
		f.Execute(f.db, "UPDATE order_items SET quantity = quantity + 1")
		err := getError(db.Exec("UPDATE order_items SET quantity = -1"))
		requireErrorCode(t, cmp.Or(err, getError(db.Exec("COMMIT"))), sqlerror.Retryable)
	}
}

func TestKillThroughAnotherRouter(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	f.Execute(f.db, "CREATE USER clerk", "GRANT SELECT ON shop.* TO clerk")
	target := f.openConnection(1, "root", "")
	id, result := queryText(t, target, "SELECT CONNECTION_ID()"), make(chan error)
	go func() {
		const numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 999) "
		result <- getError(target.Exec(numbers + "SELECT COUNT(*) FROM n a, n b, n c, n d"))
	}()
	waitForQuery(t, f.openConnection(1, "root", ""), id)
	requireErrorCode(t, getError(f.openConnection(0, "clerk", "").Exec("KILL QUERY "+id)), sqlerror.KillDenied)
	requireErrorCode(t, getError(f.db.Exec("KILL QUERY 1")), sqlerror.UnknownConnection)
	f.Execute(f.db, "KILL QUERY "+id)
	requireErrorCode(t, <-result, sqlerror.Interrupted)

	// KILL QUERY has no effect on an idle connection.
	f.Execute(f.db, "KILL QUERY "+id)
	requireEqual(t, queryText(t, target, "SELECT CONNECTION_ID(), COUNT(*) FROM orders"), id+"|0")
	f.Execute(f.db, "KILL "+id)
	require.NotEqual(t, id, queryText(t, target, "SELECT CONNECTION_ID()"))
}

func waitForQuery(t *testing.T, observer *sql.DB, connectionID string) {
	clustertest.WaitUntil(t, propagationTimeout, func() error {
		const query = "SELECT info FROM information_schema.processlist WHERE id = ?"
		return observer.QueryRow(query, connectionID).Scan(new(string))
	})
}

func TestTimeoutAndKillEndQueriesThatWaitForStores(t *testing.T) {
	f := startShop(t, cluster.Options{})
	const scan = " total FROM orders WHERE seller_id = 7"
	db := f.openConnection(0, "root", "")
	id, result := queryText(t, db, "SELECT CONNECTION_ID()"), make(chan error)
	for _, store := range f.Stores {
		store.Pause()
		defer store.Resume()
	}
	for _, query := range []string{scan, scan + " AND order_id = 1"} {
		go func() { result <- getError(db.Exec("SELECT" + query)) }()
		waitForQuery(t, f.db, id)
		f.Execute(f.db, "KILL QUERY "+id)
		requireErrorCode(t, <-result, sqlerror.Interrupted)

		requireErrorCode(t, getError(db.Exec("SELECT /*+ MAX_EXECUTION_TIME(20) */"+query)), sqlerror.QueryTimeout)
		f.Execute(db, "SET max_execution_time = 20")
		requireErrorCode(t, getError(db.Exec("SELECT"+query)), sqlerror.QueryTimeout)
		requireErrorCode(t, getError(db.Exec("SELECT"+query+" AND total > ?", 1)), sqlerror.QueryTimeout)
		f.Execute(db, "SET max_execution_time = 0")
	}
}

func TestConcurrentUpsertsReportTheDuplicateID(t *testing.T) {
	const clientCount, upsertCount = 16, 20
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, `CREATE TABLE stock (seller_id INT, id INT AUTO_INCREMENT, sku INT, quantity INT,
		PRIMARY KEY (seller_id, id), UNIQUE (seller_id, sku)) PARTITION BY KEY (seller_id)`,
		"INSERT INTO stock VALUES (1, 7, 5, 0)")
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for range upsertCount {
				result, err := f.db.Exec("INSERT INTO stock VALUES (1, NULL, 5, 1) " +
					"ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)")
				if err != nil {
					t.Error(err)
				} else if id, _ := result.LastInsertId(); id != 7 {
					t.Errorf("insert id %d, expected 7", id)
				}
			}
		})
	}
	clients.Wait()
	requireEqual(t, queryText(t, f.db, "SELECT id, quantity FROM stock"), fmt.Sprint("7|", clientCount*upsertCount))
}
