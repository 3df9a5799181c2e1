package follow

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"
)

// Source is a database of a MySQL or MariaDB server.
type Source struct {
	// Name identifies the source in messages and in the saved state. It has no password.
	Name                              string
	Address, User, Password, Database string
	TLS                               *tls.Config
	IsMariaDB                         bool
	// DB has sessions in UTC and utf8mb4, and returns dates as text.
	DB *sql.DB
	// Start is the position of the copy.
	Start Position
	// Tables are those of the copy.
	Tables OwnedTables
	// ExcludedTables holds the tables whose rows and schema changes are left out.
	ExcludedTables []string
}

func (s *Source) getFlavor() string {
	if s.IsMariaDB {
		return mysql.MariaDBFlavor
	}
	return mysql.MySQLFlavor
}

// tableFilter selects the imported tables, comparing names as the source does.
type tableFilter struct {
	source      *Source
	ignoresCase bool
}

func (f tableFilter) areNamesEqual(left, right string) bool {
	return left == right || f.ignoresCase && strings.EqualFold(left, right)
}

func (f tableFilter) isSourceDatabase(name string) bool {
	return f.areNamesEqual(name, f.source.Database)
}

func (f tableFilter) isImportedTable(database, table string) bool {
	return f.isSourceDatabase(database) && !slices.ContainsFunc(f.source.ExcludedTables, func(name string) bool { return f.areNamesEqual(name, table) })
}

// Position is a point between two transactions of a binlog.
type Position struct {
	// Server identifies the server that has File. Both are empty after a failover, when only GTIDs count.
	Server string
	File   string
	Offset uint32
	// FileTime is a Unix time, by the source's clock, at which File existed. A younger file of that name proves a reset.
	FileTime uint32
	// GTIDs is empty if the source has none.
	GTIDs string
}

func (p Position) String() string {
	if p.File == "" {
		return p.GTIDs
	}
	return fmt.Sprintf("%s:%d", p.File, p.Offset)
}

// compareFiles orders binlog files by their numbers, which can outgrow six digits.
func compareFiles(left, right string) int {
	return cmp.Or(cmp.Compare(len(left), len(right)), cmp.Compare(left, right))
}

// hasReached reports whether every transaction before other is also before p.
func (p Position) hasReached(source *Source, other Position) bool {
	if p.File != "" && p.Server == other.Server {
		return cmp.Or(compareFiles(p.File, other.File), cmp.Compare(p.Offset, other.Offset)) >= 0
	}
	own, ownErr := mysql.ParseGTIDSet(source.getFlavor(), p.GTIDs)
	required, requiredErr := mysql.ParseGTIDSet(source.getFlavor(), other.GTIDs)
	return ownErr == nil && requiredErr == nil && other.GTIDs != "" && own.Contain(required)
}

// Querier is a *sql.DB, *sql.Conn or *sql.Tx.
type Querier interface {
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
}

// queryStrings returns the rows of a query, with "" for NULL.
func queryStrings(ctx context.Context, querier Querier, query string, arguments ...any) (table [][]string, err error) {
	err = visitTextRows(ctx, querier, query, arguments, func(fields []sql.RawBytes) error {
		row := make([]string, len(fields))
		for index, field := range fields {
			row[index] = string(field)
		}
		table = append(table, row)
		return nil
	})
	return table, err
}

// visitTextRows calls visit for each row of a query. The fields are valid only during the call.
func visitTextRows(ctx context.Context, querier Querier, query string, arguments []any, visit func([]sql.RawBytes) error) error {
	return visitNamedRows(ctx, querier, query, arguments, func(_ []string, fields []sql.RawBytes) error { return visit(fields) })
}

// visitNamedRows is visitTextRows with the names of the columns.
func visitNamedRows(ctx context.Context, querier Querier, query string, arguments []any, visit func([]string, []sql.RawBytes) error) error {
	rows, err := querier.QueryContext(ctx, query, arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return err
	}
	fields, targets := make([]sql.RawBytes, len(columns)), make([]any, len(columns))
	for index := range fields {
		targets[index] = &fields[index]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		if err := visit(columns, fields); err != nil {
			return err
		}
	}
	return rows.Err()
}

func (s *Source) getServerIDExpression() string {
	if s.IsMariaDB {
		return "@@server_id"
	}
	return "@@server_uuid"
}

// ReadPosition returns the end of the source's binlog, or the zero Position if that is off. On
// MariaDB, in a transaction WITH CONSISTENT SNAPSHOT, it returns the position of the snapshot.
func ReadPosition(ctx context.Context, source *Source, querier Querier) (Position, error) {
	position, err := readBinlogEnd(ctx, source, querier)
	if err != nil || !source.IsMariaDB || position.File == "" {
		return position, err
	}
	rows, err := queryStrings(ctx, querier, "SELECT BINLOG_GTID_POS(?, ?)", position.File, position.Offset)
	if err != nil {
		return Position{}, err
	}
	position.GTIDs = rows[0][0]
	return position, nil
}

// readBinlogEnd is ReadPosition, except that MariaDB's GTIDs can be later than the offset. The exact ones cost a scan of the file.
func readBinlogEnd(ctx context.Context, source *Source, querier Querier) (position Position, err error) {
	var offset string
	if source.IsMariaDB {
		rows, err := queryStrings(ctx, querier, "SHOW STATUS WHERE Variable_name IN ('Binlog_snapshot_file', 'Binlog_snapshot_position')")
		if err != nil || len(rows) < 2 || rows[0][1] == "" {
			return Position{}, err
		}
		position.File, offset = rows[0][1], rows[1][1]
		if rows, err = queryStrings(ctx, querier, "SELECT @@gtid_binlog_pos"); err != nil {
			return Position{}, err
		}
		position.GTIDs = rows[0][0]
	} else {
		rows, err := queryStrings(ctx, querier, "SHOW BINARY LOG STATUS")
		if err != nil || len(rows) == 0 {
			return Position{}, err
		}
		position.File, offset, position.GTIDs = rows[0][0], rows[0][1], strings.ReplaceAll(rows[0][4], "\n", "")
	}
	rows, err := queryStrings(ctx, querier, "SELECT "+source.getServerIDExpression()+", UNIX_TIMESTAMP()")
	if err != nil {
		return Position{}, err
	}
	parsedOffset, offsetErr := strconv.ParseUint(offset, 10, 32)
	now, timeErr := strconv.ParseUint(rows[0][1], 10, 32)
	position.Server, position.Offset, position.FileTime = rows[0][0], uint32(parsedOffset), uint32(now)
	return position, cmp.Or(offsetErr, timeErr)
}
