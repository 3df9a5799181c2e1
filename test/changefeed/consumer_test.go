package changefeed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/require"
)

func (f *fixture) newSyncer(routerIndex int, user string, edits ...func(*replication.BinlogSyncerConfig)) *replication.BinlogSyncer {
	host, port := f.getHostAndPort(routerIndex)
	portNumber, _ := strconv.ParseUint(port, 10, 16)
	config := replication.BinlogSyncerConfig{
		ServerID: 100, Host: host, Port: uint16(portNumber), User: user, DisableRetrySync: true, VerifyChecksum: true,
		HeartbeatPeriod: 100 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	}
	for _, edit := range edits {
		edit(&config)
	}
	return replication.NewBinlogSyncer(config)
}

// startSync starts at the GTIDs of position, or at its file and offset.
func startSync(syncer *replication.BinlogSyncer, position binlogStatus, usesGTIDs bool) (*replication.BinlogStreamer, error) {
	if !usesGTIDs {
		return syncer.StartSync(mysql.Position{Name: position.file, Pos: position.offset})
	}
	set, err := mysql.ParseMysqlGTIDSet(position.gtids)
	if err != nil {
		return nil, err
	}
	return syncer.StartSyncGTID(set)
}

// shopConsumer applies the feed of an orderLoad to tables in memory, and checks each transaction.
type shopConsumer struct {
	position    binlogStatus
	number      int64                        // Of the last GTID.
	tables      map[string]map[string]string // Rows by their keys.
	orderCount  int
	resumeCount int
	user        string
	joiner      *partJoiner // Nil with one stream.
}

var errViolation = errors.New("violation")

func newShopConsumer() *shopConsumer {
	return &shopConsumer{user: "root", position: binlogStatus{offset: 4}, tables: map[string]map[string]string{"orders": {}, "items": {}, "accounts": {}}}
}

// consume reads until isDone. After a random number of events, or an error, it reconnects to any router in either mode.
func (c *shopConsumer) consume(ctx context.Context, f *fixture, isDone func() bool) error {
	for ; !isDone(); c.resumeCount++ {
		syncer := f.newSyncer(rand.IntN(len(f.Routers)), c.user)
		streamer, err := startSync(syncer, c.position, rand.IntN(2) == 0)
		if err == nil {
			err = c.readEvents(ctx, streamer, 1+rand.IntN(2000), isDone)
		}
		syncer.Close()
		if errors.Is(err, errViolation) || isFatalDumpError(err) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func isFatalDumpError(err error) bool {
	refusal, isRefusal := errors.AsType[*mysql.MyError](err)
	return isRefusal && refusal.Code == mysql.ER_MASTER_FATAL_ERROR_READING_BINLOG
}

func (c *shopConsumer) readEvents(ctx context.Context, streamer *replication.BinlogStreamer, count int, isDone func() bool) error {
	var file, comment string
	var gtid *replication.GTIDEvent
	var changes []*replication.BinlogEvent
	for ; count > 0 && !isDone(); count-- {
		event, err := streamer.GetEvent(ctx)
		if err != nil {
			return err
		}
		switch body := event.Event.(type) {
		case *replication.RotateEvent:
			file = string(body.NextLogName)
		case *replication.GTIDEvent:
			gtid, changes, comment = body, nil, ""
		case *replication.RowsQueryEvent:
			comment = string(body.Query)
		case *replication.RowsEvent:
			changes = append(changes, event)
		}
		query, isQuery := event.Event.(*replication.QueryEvent)
		if event.Header.EventType != replication.XID_EVENT && (!isQuery || string(query.Query) == "BEGIN") {
			continue
		}
		if err := c.applyTransaction(gtid.GNO, comment, changes); err != nil {
			return fmt.Errorf("%w in transaction %d: %w", errViolation, gtid.GNO, err)
		}
		next, _ := gtid.GTIDNext()
		c.position = binlogStatus{file, event.Header.LogPos, strings.Replace(next.String(), ":", ":1-", 1)}
	}
	return nil
}

// transactionSummary describes partCount parts of a transaction.
type transactionSummary struct {
	rowCounts     map[string]int // By table.
	balanceChange int64
	partCount     int
}

func (s transactionSummary) isWholeOrder() bool {
	return maps.Equal(s.rowCounts, map[string]int{"orders": 1, "items": itemCount, "accounts": 2}) && s.balanceChange == 0
}

func (c *shopConsumer) applyTransaction(number int64, comment string, changes []*replication.BinlogEvent) error {
	if c.number++; number != c.number {
		return fmt.Errorf("expected number %d", c.number)
	}
	rowCounts, balanceChange := map[string]int{}, int64(0)
	for _, event := range changes {
		body := event.Event.(*replication.RowsEvent)
		name := string(body.Table.Table)
		table := c.tables[name]
		for rows := body.Rows; len(rows) > 0; rows = rows[1:] {
			var key, oldRow string
			for _, columnIndex := range body.Table.PrimaryKey {
				key += fmt.Sprint(rows[0][columnIndex], " ")
			}
			if event.Header.EventType == replication.UPDATE_ROWS_EVENTv2 {
				balanceChange += rows[1][1].(int64) - rows[0][1].(int64)
				oldRow, rows = formatRow(rows[0]), rows[1:]
			}
			if table[key] != oldRow {
				return fmt.Errorf("row %q of %s replaces %q, but the earlier transactions leave %q", formatRow(rows[0]), name, oldRow, table[key])
			}
			table[key] = formatRow(rows[0])
			rowCounts[name]++
		}
	}
	if summary := (transactionSummary{rowCounts: rowCounts, balanceChange: balanceChange}); c.joiner != nil {
		return c.joiner.addPart(comment, summary)
	} else if summary.isWholeOrder() {
		c.orderCount++
	} else if c.orderCount > 0 && len(changes) > 0 {
		return fmt.Errorf("it has the rows %v and changes the balances by %d, expected one whole order", rowCounts, balanceChange)
	}
	return nil
}

func formatRow(row []any) string { return strings.TrimSuffix(fmt.Sprintln(row...), "\n") }

func (c *shopConsumer) requireEqualTables(t *testing.T, f *fixture) {
	for name, rows := range c.tables {
		require.Equal(t, listRows(t, f.db, "SELECT * FROM "+name), slices.Sorted(maps.Values(rows)), name)
	}
}

// consumeUntil reads up to status.
func (c *shopConsumer) consumeUntil(f *fixture, status binlogStatus) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	return c.consume(ctx, f, func() bool { return c.position.gtids == status.gtids })
}
