package mysqlclient

import (
	"database/sql/driver"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/history"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func startMariaDB(t *testing.T) Driver {
	config, err := mysql.ParseDSN(testmysql.Start(t) + "/")
	if err != nil {
		t.Fatal(err)
	}
	return Driver{Addresses: []string{config.Addr}, User: config.User, Database: DefaultDatabase, WithIndex: true}
}

// runSale runs statements between the load and the final scan.
func runSale(t *testing.T, d *Driver, statements ...string) *bench.Result {
	t.Helper()
	workload := bench.NewSaleWorkload()
	workload.Rate, workload.Mix, workload.SellerCount, workload.PreloadCount, workload.HotPreloadCount = 500, bench.Mix{40, 10, 20, 10, 10, 5, 2}, 100, 500, 100
	workload.ListFilterShare, workload.ListIndexShare, workload.ListPageShare = 0.3, 0.3, 0.3
	workload.Warmup, workload.Before, workload.Ramp, workload.Hold = 0, 0, 0, time.Second
	reports := bench.ReportConfig{ScanSessionCount: bench.ScanKindCount, DumpSessionCount: 1, Interval: 100 * time.Millisecond, IsReadOnly: d.TextProtocol}
	run, err := bench.NewRun(d, bench.Config{Workload: workload, ConnectionCount: 8, RequestTimeout: time.Minute, Reports: reports})
	if err != nil {
		t.Fatal(err)
	}
	defer run.Close()
	if err := run.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := run.OfferLoad(t.Context()); err != nil {
		t.Fatal(err)
	}
	connection := d.NewConnection(0)
	defer connection.Close()
	for _, statement := range statements {
		if affected, err := connection.Execute(statement); err != nil || affected == 0 {
			t.Fatalf("%s: affected %d rows, error %v", statement, affected, err)
		}
	}
	result, err := run.Verify(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestSaleOnMariaDB(t *testing.T) {
	server := startMariaDB(t)
	for name, modify := range map[string]func(*Driver){
		"prepared":        func(*Driver) {},
		"text":            func(d *Driver) { d.TextProtocol = true },
		"string keys":     func(d *Driver) { d.StringKeys = true },
		"multi-statement": func(d *Driver) { d.MultiStatement = true },
	} {
		d := server
		modify(&d)
		if result := runSale(t, &d); result.Violations.CountViolations() > 0 || len(result.Errors) > 0 || result.Checked.Orders < 700 {
			t.Errorf("%s: got violations %q, errors %v and %+v", name, result.Violations.FormatLines(), result.Errors, result.Checked)
		}
	}

	t.Run("doctored rows", func(t *testing.T) {
		result := runSale(t, &server,
			"DELETE FROM orders WHERE seller_id = 88 AND order_id = 50",
			"UPDATE orders SET version = version + 5 WHERE seller_id = 88 AND order_id = 1",
			"UPDATE orders SET total = total + 0.01 WHERE seller_id = 88 AND order_id = 51",
			"UPDATE orders SET seller_id = 5000 WHERE seller_id = 88 AND order_id = 52",
			"DELETE FROM order_items WHERE seller_id = 88 AND order_id = 53")
		for _, category := range []history.Category{history.Lost, history.WrongValue, history.Misplaced, history.IncompleteOrder} {
			if result.Violations.Counts[category] == 0 {
				t.Errorf("got %q, expected a violation of category %q", result.Violations.FormatLines(), category)
			}
		}
	})

	t.Run("other databases are not replaced", func(t *testing.T) {
		d := server
		d.Database = "shop"
		if err := d.CreateSchema(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := d.CreateSchema(t.Context()); err == nil || !strings.Contains(err.Error(), "exists") {
			t.Errorf("got %v, expected an error because the database exists", err)
		}
	})
}

func TestErrorClasses(t *testing.T) {
	for _, test := range []struct {
		err       error
		mayCommit bool
		expected  error
	}{
		{&mysql.MySQLError{Number: retryable}, true, bench.ErrRetryable},
		{&mysql.MySQLError{Number: outcomeUnknown}, true, bench.ErrUnknown},
		{&mysql.MySQLError{Number: outcomeUnknown}, false, nil},
		{&mysql.MySQLError{Number: duplicateKey}, true, bench.ErrDuplicate},
		{&mysql.MySQLError{Number: syntaxError}, true, nil},
		{mysql.ErrInvalidConn, true, bench.ErrUnknown},
		{io.ErrUnexpectedEOF, false, bench.ErrRetryable},
		{mysql.ErrBusyBuffer, true, bench.ErrRetryable},
		{driver.ErrBadConn, true, bench.ErrRetryable},
	} {
		err := (&Driver{}).NewConnection(0).classifyError(test.err, test.mayCommit)
		for _, class := range []error{bench.ErrRetryable, bench.ErrUnknown, bench.ErrDuplicate} {
			if errors.Is(err, class) != errors.Is(test.expected, class) {
				t.Errorf("%v with mayCommit=%t: got %v, expected the class %v", test.err, test.mayCommit, err, test.expected)
			}
		}
	}
}
