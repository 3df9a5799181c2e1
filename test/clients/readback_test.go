package clients

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// A client that gets error 1213 repeats its whole query. A broken table lock supplies that error to each SELECT of its table.
func TestSelectAfterCommittedWriteInOneQueryIsNotRetryable(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE entries (id INT PRIMARY KEY)", "CREATE TABLE counters (id INT PRIMARY KEY, total INT)")
	db := testmysql.Open(t, "root@tcp("+f.Routers[0].Address+")/shop?multiStatements=true")
	db.SetMaxOpenConns(1)
	runScript(t, db, "SET foreign_key_checks = 0", "LOCK TABLES entries WRITE, counters READ")
	f.Execute(f.db, "ALTER TABLE counters ADD note INT")

	requireErrorCode(t, getError(db.Exec("INSERT INTO entries VALUES (1); DO 1; "+readCounter)), sqlerror.Unknown)
	requireEqual(t, queryText(t, f.db, "SELECT id FROM entries"), "1")
	runScript(t, db, readCounter+"!", "DO 1; "+readCounter+"!")

	// A skipped BEGIN still fails the statements that the client has queued.
	requireErrorCode(t, getError(db.Exec("COMMIT; "+readCounter+"; BEGIN")), sqlerror.Unknown)
	runScript(t, db, "COMMIT!")
}
