package clients

import (
	"context"
	"database/sql"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/sql/router"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// cutNetwork loses address once connected ends.
type cutNetwork struct {
	transport.TCP
	address   string
	connected context.Context
}

func (n cutNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.address && n.connected.Err() != nil {
		return nil, errors.New("the link is cut")
	}
	socket, err := n.TCP.Dial(ctx, address)
	if err == nil && address == n.address {
		context.AfterFunc(n.connected, func() { socket.Close() })
	}
	return socket, err
}

// startCuttableRouter returns a router's address, and a function that cuts it off from the controller.
func (f *fixture) startCuttableRouter(t *testing.T) (address string, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	connected, cut := context.WithCancel(t.Context())
	controller := f.Controllers[0].Address
	started, err := router.Open(t.Context(), router.Config{
		Listener: listener, Network: cutNetwork{address: controller, connected: connected}, Controllers: []string{controller},
	})
	requireNoError(t, err)
	t.Cleanup(func() { started.Close() })
	return listener.Addr().String(), cut
}

func TestCutOffRouterEndsRevokedAccess(t *testing.T) {
	const update = "UPDATE counters SET total = total + 1 WHERE id = 1"
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES (1, 0)")
	checkRevocation := func(t *testing.T, revocation string, logsInFirst bool, statement string) {
		f.Execute(f.db, "DROP USER IF EXISTS clerk", "CREATE USER clerk IDENTIFIED BY 'old'", "GRANT ALL ON shop.* TO clerk")
		address, cut := f.startCuttableRouter(t)
		clerk, other := testmysql.Open(t, "clerk:old@tcp("+address+")/shop"), testmysql.Open(t, "root@tcp("+address+")/shop")
		if logsInFirst {
			f.Execute(clerk, statement)
		}
		expected := queryText(t, other, readCounter)
		cut()
		f.Execute(f.db, revocation)
		if getError(clerk.Exec(statement)) == nil {
			t.Errorf("%q succeeded after %q", statement, revocation)
		}
		requireEqual(t, queryText(t, f.db, readCounter), expected)
		requireEqual(t, queryWithRetries(t, other, readCounter), expected)
	}
	t.Run("write", func(t *testing.T) { checkRevocation(t, "REVOKE UPDATE ON shop.* FROM clerk", true, update) })
	t.Run("read", func(t *testing.T) { checkRevocation(t, "DROP USER clerk", true, "SELECT SUM(total) FROM counters") })
	t.Run("login", func(t *testing.T) { checkRevocation(t, "ALTER USER clerk IDENTIFIED BY 'new'", false, update) })

	t.Run("buffered write", func(t *testing.T) {
		address, cut := f.startCuttableRouter(t)
		transaction, err := testmysql.Open(t, "clerk:new@tcp("+address+")/shop?hotsplit_check_inserts=OFF").Begin()
		requireNoError(t, err)
		cut()
		f.Execute(f.db, "REVOKE INSERT ON shop.* FROM clerk")
		_, _ = transaction.Exec("INSERT INTO counters VALUES (2, 0)") // It needs no store, so it may succeed.
		queryWithRetries(t, testmysql.Open(t, "root@tcp("+address+")/shop"), readCounter)
		_ = transaction.Commit()
		requireEqual(t, queryText(t, f.db, "SELECT id FROM counters"), "1")
	})
	t.Run("named lock", func(t *testing.T) {
		f.Execute(f.db, "CREATE USER job")
		address, cut := f.startCuttableRouter(t)
		queryText(t, testmysql.Open(t, "job@tcp("+address+")/"), "SELECT GET_LOCK('job', 0)")
		other := testmysql.Open(t, "root@tcp("+address+")/shop")
		expected := queryText(t, other, readCounter)
		cut()
		f.Execute(f.db, "DROP USER job")
		requireEqual(t, queryText(t, other, readCounter), expected)
	})
	t.Run("router in time", func(t *testing.T) {
		connection, err := testmysql.Open(t, "clerk:new@tcp("+f.Routers[0].Address+")/shop").Conn(t.Context())
		requireNoError(t, err)
		f.Execute(f.db, "ALTER USER clerk IDENTIFIED BY 'newer'")
		requireNoError(t, getError(connection.ExecContext(t.Context(), update)))
	})
	t.Run("schema change", func(t *testing.T) {
		address, cut := f.startCuttableRouter(t)
		cut()
		f.Execute(f.db, "ALTER TABLE counters ADD note INT DEFAULT 5")
		requireEqual(t, queryWithRetries(t, testmysql.Open(t, "root@tcp("+address+")/shop"), "SELECT note FROM counters"), "5")
	})
	t.Run("stores down", func(t *testing.T) {
		f.Stores[0].Kill()
		f.Execute(f.db, "REVOKE UPDATE ON shop.* FROM clerk")
		f.Stores[1].Kill()
		f.Execute(f.db, "GRANT UPDATE ON shop.* TO clerk")
		requireErrorCode(t, getError(f.db.Exec("DROP USER clerk")), sqlerror.OutcomeUnknown)
	})
}

// A script takes "no such grant" to mean that the access has ended.
func TestRepeatedRevocationReportsThatItIsUnconfirmed(t *testing.T) {
	const revocation = "REVOKE UPDATE ON shop.* FROM clerk"
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "INSERT INTO counters VALUES (1, 0)",
		"CREATE USER clerk", "GRANT UPDATE ON shop.* TO clerk")
	f.Stores[0].Kill()
	f.Stores[1].Kill()
	requireErrorCode(t, getError(f.db.Exec(revocation)), sqlerror.OutcomeUnknown)
	// These apply nothing, so they must not get the error of a saved change.
	for _, statement := range []string{revocation, "DROP USER clerk, missing", "REVOKE ALL ON *.* FROM missing"} {
		requireErrorCode(t, getError(f.db.Exec(statement)), sqlerror.Retryable)
	}
	f.Restart(f.Stores[:2]...)
	clustertest.WaitUntil(t, time.Minute, func() error { return checkErrorCode(getError(f.db.Exec(revocation)), sqlerror.NoSuchGrant) })
}

func queryWithRetries(t *testing.T, db *sql.DB, query string) (result string) {
	t.Helper()
	err := db.QueryRow(query).Scan(&result)
	for attemptCount := 1; attemptCount < 5 && checkErrorCode(err, sqlerror.Retryable) == nil; attemptCount++ {
		err = db.QueryRow(query).Scan(&result)
	}
	requireNoError(t, err)
	return result
}
