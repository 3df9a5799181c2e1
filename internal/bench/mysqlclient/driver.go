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
	"time"

	"github.com/hotsplit/hotsplit/internal/bench"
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
	// WithIndex adds a secondary index on (seller_id, created_at) to the orders.
	WithIndex bool
	// PartitionCount is hotsplit's initial number of partitions; zero selects its default.
	PartitionCount int
}

// CreateSchema creates the database and its tables, in one table group if the
// server has table groups.
func (d *Driver) CreateSchema(ctx context.Context) error {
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
	partitionClause := " PARTITION BY KEY (seller_id, order_id)"
	if d.PartitionCount > 0 {
		partitionClause += fmt.Sprintf(" PARTITIONS %d", d.PartitionCount)
	}
	partitionClause += " TABLEGROUP = `" + d.Database + "`"
	if err := connection.ExecuteText("CREATE TABLEGROUP `" + d.Database + "`"); GetErrorCode(err) == syntaxError {
		partitionClause = ""
	} else if err != nil {
		return err
	}
	for _, format := range []string{createOrdersFormat, createItemsFormat} {
		if err := errors.Join(ctx.Err(), connection.ExecuteText(fmt.Sprintf(format, "`"+d.Database+"`", d.GetKeyType())+partitionClause)); err != nil {
			return err
		}
	}
	if d.WithIndex {
		return connection.ExecuteText("CREATE INDEX by_created_at ON `" + d.Database + "`.orders (seller_id, created_at)")
	}
	return nil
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
