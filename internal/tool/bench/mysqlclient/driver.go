// Package mysqlclient runs the benchmark over the MySQL protocol, against
// hotsplit, MySQL or MariaDB.
//
// It uses go-sql-driver/mysql without database/sql, whose pool would add CPU time
// and resend statements after connection errors.
package mysqlclient

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// DefaultDatabase is the only database that CreateSchema drops if it exists.
const DefaultDatabase = "hotsplit_bench"

const schemaTimeout = 2 * time.Minute

var databaseNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]{1,48}$`)

// Driver implements bench.Driver.
type Driver struct {
	// Addresses are equivalent servers, as host:port or the path of a Unix socket.
	// A connection that fails moves to the next.
	Addresses []string
	User      string
	Password  string
	Database  string
	// TLS is go-sql-driver's tls parameter; empty disables TLS.
	TLS string
	// TextProtocol sends statements with literals instead of prepared statements.
	TextProtocol bool
	// MultiStatement sends BEGIN, both INSERTs and COMMIT as one text query, which
	// saves three round trips for each order. It is off because most applications
	// send one statement at a time; turn it on for one that does not. See
	// journal/load-generator.md.
	MultiStatement bool
	// StringKeys makes seller_id and order_id VARCHAR columns.
	StringKeys bool
	// DefersInsertChecks switches hotsplit_check_inserts off in each session.
	DefersInsertChecks bool
	// PipelinesLocks switches hotsplit_pipeline_locks on in each session.
	PipelinesLocks bool
	// WithIndex adds a secondary index on (seller_id, created_at) to the orders.
	WithIndex bool
	// WithForeignKey makes order_items reference orders.
	WithForeignKey bool
	// PartitionCount is hotsplit's initial number of partitions; zero selects its default.
	PartitionCount int
	// HasUnorderedLists, if set, reports whether a list of the server at address may show a write without an earlier one.
	HasUnorderedLists func(address string) bool
}

// Table is the part of a CREATE TABLE statement from the name to the closing parenthesis, and its partition key.
type Table struct{ Definition, PartitionColumns string }

// CreateSchema implements bench.Driver.
func (d *Driver) CreateSchema(ctx context.Context) error {
	const partitionColumns = "seller_id, order_id"
	orders := fmt.Sprintf(createOrdersFormat, d.GetKeyType())
	if d.WithIndex {
		orders = strings.TrimSuffix(orders, ")") + ", KEY by_created_at (seller_id, created_at))"
	}
	items := fmt.Sprintf(createItemsFormat, d.GetKeyType())
	if d.WithForeignKey {
		items = strings.TrimSuffix(items, ")") + ", FOREIGN KEY (seller_id, order_id) REFERENCES orders (seller_id, order_id) ON DELETE CASCADE)"
	}
	return d.CreateTables(ctx, Table{orders, partitionColumns}, Table{items, partitionColumns})
}

// CreateTables creates the database and tables, in one table group if the server has table groups.
func (d *Driver) CreateTables(ctx context.Context, tables ...Table) error {
	if !databaseNamePattern.MatchString(d.Database) {
		return fmt.Errorf("invalid --database %q: expected 1 to 48 letters, digits and underscores", d.Database)
	}
	withoutDatabase := *d
	withoutDatabase.Database = ""
	connection := withoutDatabase.NewConnection(0)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(schemaTimeout))
	if d.Database == DefaultDatabase {
		if err := connection.ExecuteText("DROP DATABASE IF EXISTS `" + d.Database + "`"); err != nil {
			return err
		}
		if err := connection.ExecuteText("DROP TABLEGROUP IF EXISTS `" + d.Database + "`"); err != nil && GetErrorCode(err) != syntaxError {
			return err
		}
	}
	if err := connection.ExecuteText("CREATE DATABASE `" + d.Database + "`"); err != nil {
		return fmt.Errorf("%w; only the default database, %s, is replaced", err, DefaultDatabase)
	}
	err := connection.ExecuteText("CREATE TABLEGROUP `" + d.Database + "`")
	hasGroups := GetErrorCode(err) != syntaxError
	if hasGroups && err != nil {
		return err
	}
	for _, table := range tables {
		statement := "CREATE TABLE `" + d.Database + "`." + table.Definition
		if hasGroups {
			statement += d.formatPartitionClause(table)
		}
		if err := errors.Join(ctx.Err(), connection.ExecuteText(statement)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Driver) formatPartitionClause(table Table) string {
	clause := " PARTITION BY KEY (" + table.PartitionColumns + ")"
	if d.PartitionCount > 0 {
		clause += fmt.Sprintf(" PARTITIONS %d", d.PartitionCount)
	}
	return clause + " TABLEGROUP = `" + d.Database + "`"
}

// GetKeyType returns the SQL type of seller_id and order_id.
func (d *Driver) GetKeyType() string {
	if d.StringKeys {
		return "VARCHAR(32)"
	}
	return "BIGINT"
}

// Connect implements bench.Driver.
func (d *Driver) Connect(index int) (bench.Client, error) {
	connection := d.NewConnection(index)
	connection.SetDeadline(time.Now().Add(schemaTimeout))
	var err error
	for range d.Addresses {
		if err = connection.connect(); err == nil {
			return &client{Connection: connection}, nil
		}
	}
	return nil, err
}
