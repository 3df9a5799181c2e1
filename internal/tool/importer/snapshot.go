package importer

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

const (
	// lockSettings limit how long the source's writes wait for one attempt. InnoDB takes table locks only without autocommit.
	lockSettings = "SET lock_wait_timeout = 2, innodb_lock_wait_timeout = 2, autocommit = 0, innodb_table_locks = 1, wait_timeout = 10"
	// longQueriesQuery finds what FLUSH TABLES would wait for. Other statements on those tables then wait too, even after its timeout.
	longQueriesQuery = `SELECT id FROM information_schema.processlist
		WHERE command IN ('Query', 'Execute') AND time >= 2 AND info IS NOT NULL AND user <> 'system user' LIMIT 1`
	lockRetryInterval = 2 * time.Second
	lockTimeout       = 10 * time.Minute
)

var startSnapshotStatements = []string{"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"}

// snapshot is a set of connections that see the same rows. It is safe for concurrent use.
type snapshot struct {
	source      *server
	definitions *definitions
	// position is zero if the source has binlogProblems.
	position    follow.Position
	tableIDs    tableIDs
	connections []*client.Conn
	idle        chan *client.Conn
}

// openSnapshot blocks the source's writes for a few round trips. The caller must call close.
func (j *job) openSnapshot(ctx context.Context, opened *openInput, source *server) (_ *snapshot, err error) {
	s := &snapshot{source: source, definitions: opened.definitions, idle: make(chan *client.Conn, j.Parallelism)}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	for range j.Parallelism {
		connection, err := source.connectReader(ctx)
		if err != nil {
			return nil, err
		}
		s.connections = append(s.connections, connection)
		s.idle <- connection
	}
	for start := time.Now(); ; {
		err := s.startTransactions(ctx, j.plan.Tables)
		if err == nil {
			return s, j.checkUnchanged(ctx, opened)
		} else if !errors.Is(err, errSourceBusy) || time.Since(start) > lockTimeout {
			return nil, fmt.Errorf("take a snapshot: %w", err)
		}
		j.report("%s: waiting for a snapshot: %v", source.Name, err)
		if err := wait.Sleep(ctx, lockRetryInterval); err != nil {
			return nil, err
		}
	}
}

var errSourceBusy = errors.New("a long statement or transaction delays the lock")

func (s *snapshot) startTransactions(ctx context.Context, tables []*PlannedTable) error {
	var locker, observer *sql.Conn
	for _, connection := range []**sql.Conn{&locker, &observer} {
		opened, err := s.source.DB.Conn(ctx)
		if err != nil {
			return err
		}
		*connection = opened
		defer opened.Raw(func(any) error { return driver.ErrBadConn }) //nolint:errcheck // That closes the connection, and so ends its lock.
	}
	var err error
	if s.tableIDs, err = s.source.readTableIDs(s.connections[0]); err != nil {
		return err
	} else if err := s.source.blockWrites(ctx, locker, tables); err != nil {
		return err
	}
	for _, statement := range startSnapshotStatements {
		err := parallel.ForEach(ctx, s.connections, len(s.connections), func(_ context.Context, connection *client.Conn) error {
			_, err := connection.Execute(statement)
			return err
		})
		if err != nil {
			return err
		} else if _, err := observer.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	unlock := func() error { // Its success proves that the lock was held until now.
		_, err := locker.ExecContext(ctx, "UNLOCK TABLES")
		return err
	}
	readPosition := func() (err error) {
		if len(s.source.binlogProblems) == 0 {
			s.position, err = follow.ReadPosition(ctx, s.source.Source, observer)
		}
		return err
	}
	if s.source.IsMariaDB { // It knows the position of a snapshot, and reads the binary log to find its GTIDs.
		return errors.Join(unlock(), readPosition())
	}
	return errors.Join(readPosition(), unlock())
}

// blockWrites returns once no transaction can commit a change to tables.
func (s *server) blockWrites(ctx context.Context, locker *sql.Conn, tables []*PlannedTable) error {
	if rows, err := s.queryTexts(ctx, longQueriesQuery); err != nil {
		return err
	} else if len(rows) > 0 {
		return fmt.Errorf("%w, on connection %s", errSourceBusy, rows[0][0])
	} else if _, err := locker.ExecContext(ctx, lockSettings); err != nil {
		return err
	}
	_, err := locker.ExecContext(ctx, "FLUSH TABLES WITH READ LOCK")
	if isAccessDenied(err) { // Managed servers grant only table locks, which wait for whole transactions.
		var locks []string
		for _, table := range tables {
			locks = append(locks, quoteName(table.Name)+" READ")
		}
		_, err = locker.ExecContext(ctx, "LOCK TABLES "+strings.Join(locks, ", "))
	}
	const lockWaitTimeout, deadlock = 1205, 1213
	if refusal, isRefusal := errors.AsType[*mysql.MySQLError](err); isRefusal && (refusal.Number == lockWaitTimeout || refusal.Number == deadlock) {
		return errSourceBusy
	}
	return err
}

// checkUnchanged returns an error if DDL has run between the plan and the snapshot, where no later reader of the binary log would see it.
func (j *job) checkUnchanged(ctx context.Context, opened *openInput) error {
	current, err := opened.readDefinitions(ctx)
	if err != nil {
		return err
	}
	for _, object := range current.objects {
		if object.kind == tableKind && opened.definitions.findTable(object.name) == nil {
			return fmt.Errorf("table %s was created during the copy", object.name)
		}
	}
	for _, planned := range j.plan.Tables {
		if object := current.findTable(planned.Name); object == nil {
			return fmt.Errorf("table %s was dropped during the copy", planned.Name)
		} else if _, err := opened.definitions.compareStatement(planned.Name, object.statement); err != nil {
			return err
		}
	}
	return nil
}

// compareStatement returns the AUTO_INCREMENT value in a table's current CREATE TABLE, if it has no other change.
func (d *definitions) compareStatement(name, statement string) (nextAutoIncrement uint64, _ error) {
	planned, _ := cutAutoIncrement(d.findTable(name).statement)
	if statement, nextAutoIncrement = cutAutoIncrement(statement); statement != planned {
		return 0, fmt.Errorf("table %s was altered during the copy", name)
	}
	return nextAutoIncrement, nil
}

func (s *snapshot) close() {
	for _, connection := range s.connections {
		_ = connection.Conn.Conn.Close()
	}
}

// runQuery calls query with an idle connection. It raises the AUTO_INCREMENT value of part to the table's.
func (s *snapshot) runQuery(ctx context.Context, schema *rowcodec.Schema, part *chunk, query func(*client.Conn) error) error {
	var connection *client.Conn
	select {
	case connection = <-s.idle:
	case <-ctx.Done():
		return ctx.Err()
	}
	if _, err := connection.Execute("SAVEPOINT chunk"); err != nil {
		return err
	}
	queryErr := query(connection)
	if connection.HasUnreadReply() {
		return queryErr
	}
	nextAutoIncrement, err := s.checkTable(connection, schema.Table.Name)
	if part.NextAutoIncrement = max(part.NextAutoIncrement, nextAutoIncrement); err == nil {
		_, err = connection.Execute("ROLLBACK TO SAVEPOINT chunk") // It fails if the transaction has ended.
	}
	if err == nil {
		s.idle <- connection
	}
	return errors.Join(queryErr, err)
}

// checkTable returns the AUTO_INCREMENT value of the table that connection has just read, unless that is not the planned one.
// A RENAME or an instant ALTER TABLE shows in an older snapshot. The query's metadata lock excludes both until the rollback.
func (s *snapshot) checkTable(connection *client.Conn, name string) (nextAutoIncrement uint64, _ error) {
	result, err := connection.Execute("SHOW CREATE TABLE " + quoteName(name))
	if err != nil {
		return 0, err
	}
	statement, _ := result.GetString(0, 1)
	if nextAutoIncrement, err = s.definitions.compareStatement(name, statement); err != nil {
		return 0, err
	}
	currentIDs, err := s.source.readTableIDs(connection)
	if err != nil {
		return 0, err
	}
	return nextAutoIncrement, s.tableIDs.compareTable(currentIDs, name)
}

func (s *snapshot) readChunk(ctx context.Context, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error {
	return s.runQuery(ctx, schema, part, func(connection *client.Conn) error { return readRows(connection, schema, part, visit) })
}
