package clients

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/mysql"
	_ "github.com/golang-migrate/migrate/v4/source/file"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// In each checkout test, 40 concurrent checkouts compete for a stock of 30.

func TestRailsMigrationsAndCheckout(t *testing.T) {
	f := startShop(t, cluster.Options{})
	requireEqual(t, runProgram(t, "", "/usr/bin/ruby", "testdata/rails/shop.rb", f.host, f.port),
		"version 2, 1 tag, 9 watts\nstock 0, 30 paid, 30 items, total 597.0\n0 rows left\n"+
			"ar_internal_metadata schema_migrations\n")
}

// The results for TEXT are those of MySQL 8.4 with DEFAULT ('pending').
func TestRailsTextAndJSONDefaults(t *testing.T) {
	f := startShop(t, cluster.Options{})
	requireEqual(t, runProgram(t, "", "/usr/bin/ruby", "testdata/rails/defaults.rb", f.host, f.port),
		"text: create kept, insert_all nil, load_schema 1064, change_null nil, change_with_default kept\n"+
			strings.Repeat("json: create kept, insert_all kept, load_schema kept, change_null 1101, change_with_default kept\n", 3))
}

func TestDjangoMigrationsAndCheckout(t *testing.T) {
	f := startShop(t, cluster.Options{})
	requireEqual(t, runProgram(t, "", "/usr/bin/python3", "-B", "testdata/django/checkout.py", f.host, f.port),
		"status 200, support, 1 log entry\nLamp {}, stock 0, 30 paid, total 597.00\n65 rows deleted\n")
}

func TestGolangMigrateAndCheckout(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	// As in a deployment, two instances start at once. The named lock lets only one apply the change.
	migrateFromEachRouter := func(apply func(*migrate.Migrate) error) {
		var instances errgroup.Group
		for _, router := range f.Routers {
			instances.Go(func() error {
				migration, err := migrate.New("file://testdata/migrate", "mysql://root@tcp("+router.Address+")/shop")
				if err != nil {
					return err
				}
				defer migration.Close()
				if err := apply(migration); !errors.Is(err, migrate.ErrNoChange) {
					return err
				}
				return nil
			})
		}
		requireNoError(t, instances.Wait())
	}
	migrateFromEachRouter((*migrate.Migrate).Up)
	requireEqual(t, queryText(t, f.db, "SELECT version, dirty FROM schema_migrations"), "2|0")

	var buyers errgroup.Group
	for index := range 40 {
		buyers.Go(func() error { return buyLamp(f.db, fmt.Sprint("payment-", index)) })
	}
	requireNoError(t, buyers.Wait())
	requireEqual(t, queryText(t, f.db, `SELECT stock, (SELECT COUNT(*) FROM purchases WHERE status = 'paid'),
		(SELECT COUNT(*) FROM audit_log) FROM products`), "0|30|30")

	migrateFromEachRouter((*migrate.Migrate).Down)
	requireEqual(t, queryText(t, f.db, "SHOW TABLES"), "order_items\norders\nschema_migrations")
}

func buyLamp(db *sql.DB, paymentReference string) error {
	transaction, err := db.Begin()
	if err != nil {
		return err
	}
	defer transaction.Rollback() //nolint:errcheck // It fails after the commit.
	var stock int
	err = transaction.QueryRow("SELECT stock FROM products WHERE sku = 'lamp' FOR UPDATE").Scan(&stock)
	if err != nil || stock == 0 {
		return err
	}
	_, stockErr := transaction.Exec("UPDATE products SET stock = ? WHERE sku = 'lamp'", stock-1)
	_, purchaseErr := transaction.Exec("INSERT INTO purchases (seller_id, payment_ref) VALUES (7, ?)", paymentReference)
	_, logErr := transaction.Exec("INSERT INTO audit_log VALUES ('sold')")
	if err := errors.Join(stockErr, purchaseErr, logErr, transaction.Commit()); err != nil {
		return err
	}
	_, err = db.Exec("UPDATE purchases SET status = 'paid' WHERE payment_ref = ?", paymentReference)
	return err
}
