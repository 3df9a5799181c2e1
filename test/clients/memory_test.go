package clients

import (
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/router"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestRouterMemoryBudget(t *testing.T) {
	const budgetBytes, insertDocument = 8 << 20, "INSERT INTO documents VALUES (?, ?)"
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE documents (id INT PRIMARY KEY, content LONGBLOB)")
	_, address := f.startRouter(router.Config{MemoryBytes: budgetBytes})
	connect := func() (execute func(string, ...any) error) {
		connection, err := testmysql.Open(t, "root@tcp("+address+")/shop?maxAllowedPacket=0").Conn(t.Context())
		requireNoError(t, err)
		return func(statement string, arguments ...any) error {
			return getError(connection.ExecContext(t.Context(), statement, arguments...))
		}
	}
	execute, oversized, document := connect(), strings.Repeat("x", budgetBytes+1), make([]byte, 500_000)
	for _, err := range []error{
		execute("SELECT '" + oversized + "'"),
		execute("SELECT ?", oversized), // Sent as long data.
		execute("SELECT 1" + strings.Repeat(", LENGTH(REPEAT('x', 1000000))", 1000)),
		execute("SELECT id FROM documents WHERE id IN (1" + strings.Repeat(", 1", 100_000) + ")"),
	} {
		requireErrorCode(t, err, sqlerror.CapacityExceeded)
	}

	// One session's transaction takes memory from the others until it ends.
	executeOther := connect()
	requireNoError(t, executeOther("BEGIN"))
	for id := range 4 {
		requireNoError(t, executeOther(insertDocument, id, document))
	}
	const largeQuery = "SELECT LENGTH(REPEAT('x', 5000000))"
	requireErrorCode(t, execute(largeQuery), sqlerror.CapacityExceeded)
	requireNoError(t, execute("INSERT INTO order_items VALUES (7, 1, 1, 1)"))
	requireNoError(t, executeOther("COMMIT"))
	requireNoError(t, execute(largeQuery))

	// Short statements cannot grow a transaction beyond the budget either.
	requireNoError(t, execute("BEGIN"))
	var err error
	for id := 10; err == nil; id++ {
		err = execute("INSERT INTO documents VALUES (?, REPEAT('x', 5000))", id)
	}
	if checkErrorCode(err, sqlerror.CapacityExceeded) != nil {
		requireErrorCode(t, err, sqlerror.Retryable)
	}
	requireNoError(t, execute("ROLLBACK"))
	requireNoError(t, execute(largeQuery))
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM documents"), "4")
}
