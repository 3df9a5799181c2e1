package clients

import (
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/sql/router"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const propagationTimeout = 30 * time.Second

func TestGrantsApplyToCachedPlansOnEveryRouter(t *testing.T) {
	const selectOrder, updateOrder = "SELECT total FROM orders WHERE seller_id = 7 AND order_id = 1", "UPDATE orders SET total = 2 WHERE seller_id = 7 AND order_id = 1"
	f := startShop(t, cluster.Options{RouterCount: 2})
	openAs := func(account string) *sql.DB {
		return testmysql.Open(t, fmt.Sprintf("%s@tcp(%s)/shop", account, f.Routers[1].Address))
	}
	// Root puts the plans into the second router's cache.
	f.Execute(f.OpenDatabase(1, "shop"), "INSERT INTO orders (seller_id, order_id, total) VALUES (7, 1, 1)", selectOrder, updateOrder)
	f.Execute(f.db, "CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT SELECT ON shop.orders TO clerk", "GRANT INSERT ON shop.order_items TO clerk")
	clerkPool := openAs("clerk:secret")
	clustertest.WaitUntil(t, propagationTimeout, func() error {
		_, err := clerkPool.Exec("INSERT INTO order_items VALUES (7, 1, 1, 1)")
		return err
	})
	requireErrorCode(t, openAs("clerk:wrong").Ping(), sqlerror.AccessDenied)

	clerk, err := clerkPool.Conn(t.Context())
	requireNoError(t, err)
	execute := func(statement string) error {
		_, err := clerk.ExecContext(t.Context(), statement)
		return err
	}
	prepared, err := clerk.PrepareContext(t.Context(), selectOrder)
	requireNoError(t, err)
	executePrepared := func() error { return prepared.QueryRow().Scan(new(string)) }
	requireNoError(t, execute(selectOrder))
	requireNoError(t, executePrepared())
	for _, statement := range []string{
		updateOrder, "DELETE FROM orders WHERE seller_id = 7 AND order_id = 1", "SELECT * FROM order_items WHERE seller_id = 7",
		"REPLACE INTO order_items VALUES (7, 1, 1, 9)", "INSERT INTO order_items VALUES (7, 1, 1, 9) ON DUPLICATE KEY UPDATE quantity = 9", "DROP TABLE orders",
	} {
		if err := checkErrorCode(execute(statement), sqlerror.TableAccessDenied); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
	for _, statement := range []string{"CREATE USER other", "GRANT ALL ON *.* TO clerk", "ALTER TABLEGROUP shop_group EXTRACT TO PARTITION BY HOT VALUE (8)"} {
		if execute(statement) == nil {
			t.Errorf("%s: succeeded without the privilege", statement)
		}
	}

	f.Execute(f.db, "GRANT UPDATE ON shop.orders TO clerk")
	clustertest.WaitUntil(t, propagationTimeout, func() error { return execute(updateOrder) })
	f.Execute(f.db, "REVOKE SELECT ON shop.orders FROM clerk")
	clustertest.WaitUntil(t, propagationTimeout, func() error { return checkErrorCode(execute(selectOrder), sqlerror.TableAccessDenied) })
	requireErrorCode(t, executePrepared(), sqlerror.TableAccessDenied)

	f.Execute(f.db, "DROP USER clerk")
	clustertest.WaitUntil(t, propagationTimeout, func() error { return checkErrorCode(openAs("clerk:secret").Ping(), sqlerror.AccessDenied) })
	if execute("INSERT INTO order_items VALUES (7, 1, 2, 1)") == nil {
		t.Error("the open connection of a dropped user can still insert")
	}
	requireEqual(t, queryText(t, f.db, "SELECT * FROM order_items"), "7|1|1|1")
}

// startRouter adds a router that runs in the test's process.
func (f *fixture) startRouter(config router.Config) (_ *router.Router, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(f.t, err)
	config.Listener, config.Network, config.Controllers = listener, transport.TCP{}, []string{f.Controllers[0].Address}
	started, err := router.Open(f.t.Context(), config)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { started.Close() })
	return started, listener.Addr().String()
}

func TestTLS(t *testing.T) {
	f := startShop(t, cluster.Options{})
	certificateSource := httptest.NewTLSServer(nil) // Its certificate is valid for 127.0.0.1.
	certificateSource.Close()
	_, address := f.startRouter(router.Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}, RequireTLS: true})
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	requireNoError(t, mysql.RegisterTLSConfig(t.Name(), &tls.Config{RootCAs: roots}))

	requireErrorCode(t, testmysql.Open(t, "root@tcp("+address+")/shop").Ping(), sqlerror.SecureTransportRequired)
	f.Execute(testmysql.Open(t, "root@tcp("+address+")/shop?tls="+t.Name()), "INSERT INTO order_items VALUES (7, 1, 1, 5)")
	_, f.port, _ = net.SplitHostPort(address)
	requireEqual(t, f.runTool("SELECT quantity FROM shop.order_items", "mariadb", "--ssl", "-N"), "5\n")
}

func TestLimits(t *testing.T) {
	f := startShop(t, cluster.Options{})
	const insertDocument = "INSERT INTO documents VALUES (1, ?)"
	f.Execute(f.db, "CREATE TABLE documents (id INT PRIMARY KEY, content LONGBLOB)")
	_, err := f.db.Exec(insertDocument, make([]byte, 2<<20))
	requireErrorCode(t, err, sqlerror.RowTooLarge)
	// The router closes the connection, so the client may see either the error or a failed write.
	if _, err := f.db.Exec("SELECT '" + strings.Repeat("x", 17<<20) + "'"); err == nil {
		t.Error("a packet above max_allowed_packet was accepted")
	}
	for _, condition := range []string{strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000), "1" + strings.Repeat(" + 1", 1_000_000)} {
		_, err = f.db.Exec("SELECT id FROM documents WHERE id = 1 AND " + condition)
		requireErrorCode(t, err, sqlerror.NestingTooDeep)
	}
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*), @@max_allowed_packet FROM documents"), "0|16777216")

	_, address := f.startRouter(router.Config{MaxConnections: 1})
	requireNoError(t, testmysql.Open(t, "root@tcp("+address+")/").Ping())
	requireErrorCode(t, testmysql.Open(t, "root@tcp("+address+")/").Ping(), sqlerror.TooManyConnections)
}

func TestSQLCannotReachServerFiles(t *testing.T) {
	f := startShop(t, cluster.Options{})
	input := writeFile(t, "7\t1\t1\t1\n")
	output := filepath.Join(t.TempDir(), "output")
	for _, statement := range []string{
		"LOAD DATA INFILE '" + input + "' INTO TABLE order_items",
		"SELECT 1 INTO OUTFILE '" + output + "'",
		"SELECT 1 INTO DUMPFILE '" + output + "'",
		"SET GLOBAL secure_file_priv = ''",
	} {
		if _, err := f.db.Exec(statement); err == nil {
			t.Errorf("%s: succeeded", statement)
		}
	}
	var content sql.NullString
	if err := f.db.QueryRow("SELECT LOAD_FILE(?)", input).Scan(&content); err == nil && content.Valid {
		t.Errorf("LOAD_FILE returned %q", content.String)
	}
	if _, err := os.Stat(output); err == nil {
		t.Errorf("%s was created", output)
	}
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM order_items"), "0")
}

func TestDrainLetsTransactionsCommit(t *testing.T) {
	f := startShop(t, cluster.Options{})
	draining, address := f.startRouter(router.Config{})
	transaction, err := testmysql.Open(t, "root@tcp("+address+")/shop").Begin()
	requireNoError(t, err)
	drained := make(chan struct{})
	go func() {
		draining.Drain(t.Context())
		close(drained)
	}()
	clustertest.WaitUntil(t, propagationTimeout, func() error {
		if draining.CheckReady() == nil {
			return errors.New("the router is still ready")
		}
		return nil
	})
	_, err = transaction.Exec("INSERT INTO order_items VALUES (7, 1, 1, 5)")
	requireNoError(t, err)
	requireNoError(t, transaction.Commit())
	<-drained
	requireEqual(t, queryText(t, f.db, "SELECT * FROM order_items"), "7|1|1|5")
}

func TestProtectedRouterNeverServesRootWithoutPassword(t *testing.T) {
	f := startShop(t, cluster.Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	config := router.Config{
		Listener: listener, Network: transport.TCP{}, Controllers: []string{f.Controllers[0].Address},
		RootPassword: "unused", RequiresRootPassword: true,
	}
	if _, err := router.Open(t.Context(), config); err == nil || !strings.Contains(err.Error(), "has no password") {
		t.Fatalf("expected a refusal to start, actual: %v", err)
	}
	f.db.SetMaxOpenConns(1)
	f.Execute(f.db, "ALTER USER root@localhost IDENTIFIED BY 'secret'")
	_, address := f.startRouter(config)
	_, err = testmysql.Open(t, "root:secret@tcp("+address+")/").Exec("SET PASSWORD = ''")
	requireErrorCode(t, err, sqlerror.AccountOperationFailed)
	f.Execute(f.db, "SET PASSWORD = ''")
	requireErrorCode(t, testmysql.Open(t, "root@tcp("+address+")/").Ping(), sqlerror.AccessDenied)
}

func TestTableFilesArePrivate(t *testing.T) {
	f := startShop(t, cluster.Options{})
	directory := filepath.Join(f.Directory, f.Stores[0].Name, "tables")
	requireMode := func() {
		information, err := os.Stat(directory)
		requireNoError(t, err)
		requireEqual(t, information.Mode().Perm(), 0o700)
	}
	requireMode()
	requireNoError(t, os.Chmod(directory, 0o755))
	f.Restart(f.Stores[0])
	requireMode()
}
