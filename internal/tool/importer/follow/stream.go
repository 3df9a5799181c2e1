package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
)

const (
	heartbeatPeriod = 500 * time.Millisecond
	// sourceTimeout is the silence after which a connection to a source counts as broken.
	sourceTimeout = 10 * time.Second
	// readAheadBytes limits the events that are parsed but not yet converted.
	readAheadBytes = 16 << 20
)

// stream is a connection that receives the events of a binlog.
type stream struct {
	tableFilter
	start  Position
	syncer *replication.BinlogSyncer
	events *replication.BinlogStreamer
	server string
	// isOtherServer says that the offsets of this server do not continue those of start.
	isOtherServer bool
	// skipsByGTIDs says that a heartbeat can also stand for transactions that the server has skipped.
	skipsByGTIDs bool
}

// openStream starts at a file and offset while the server has that file, since only then is a reset detectable, and else at the GTIDs.
func openStream(ctx context.Context, source *Source, start Position) (*stream, error) {
	if start.File == "" && start.GTIDs == "" {
		return nil, newLostBinlogError(start, "the binlog was off during the copy")
	}
	settings, err := queryStrings(ctx, source.DB, "SELECT "+source.getServerIDExpression()+", @@lower_case_table_names")
	if err != nil {
		return nil, err
	}
	files, err := queryStrings(ctx, source.DB, "SHOW BINARY LOGS")
	if err != nil {
		return nil, err
	}
	s := &stream{tableFilter: tableFilter{source, settings[0][1] != "0"}, start: start, server: settings[0][0], isOtherServer: settings[0][0] != start.Server}
	isPurged := len(files) > 0 && compareFiles(files[0][0], start.File) > 0
	switch {
	case s.isOtherServer && start.GTIDs == "":
		return nil, newLostBinlogError(start, "the address now belongs to another server, and the source had no GTIDs")
	case isPurged && start.GTIDs == "":
		return nil, newLostBinlogError(start, "that file is purged")
	case (s.isOtherServer || isPurged) && !source.IsMariaDB:
		if err := checkExecutedGTIDs(ctx, source, start.GTIDs); err != nil {
			return nil, err
		}
	}
	s.syncer = replication.NewBinlogSyncer(replication.BinlogSyncerConfig{
		ServerID: rand.Uint32() | 1<<31, Flavor: source.getFlavor(), Host: source.Address, User: source.User, Password: source.Password,
		TLSConfig: source.TLS, Logger: slog.New(slog.DiscardHandler), HeartbeatPeriod: heartbeatPeriod, ReadTimeout: sourceTimeout,
		DisableRetrySync: true, VerifyChecksum: true, DiscardGTIDSet: true, FillZeroLogPos: true, EventCacheBytes: readAheadBytes,
		TimestampStringLocation: time.UTC, JSONAsBinary: true, DeferTransactionPayloadDecoding: true, RowsEventDecodeFunc: s.decodeRows,
	})
	if s.skipsByGTIDs = s.isOtherServer || isPurged; s.skipsByGTIDs {
		var gtids mysql.GTIDSet
		if gtids, err = mysql.ParseGTIDSet(source.getFlavor(), start.GTIDs); err == nil {
			s.events, err = s.syncer.StartSyncGTID(gtids)
		}
	} else {
		s.events, err = s.syncer.StartSync(mysql.Position{Name: start.File, Pos: start.Offset})
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// checkExecutedGTIDs returns an error, which is transient for a replica that lags, if the source lacks some of gtids.
// Unlike MariaDB, MySQL refuses that only for the GTIDs with its own UUID.
func checkExecutedGTIDs(ctx context.Context, source *Source, gtids string) error {
	rows, err := queryStrings(ctx, source.DB, "SELECT GTID_SUBTRACT(?, @@global.gtid_executed)", gtids)
	if err != nil || rows[0][0] == "" {
		return err
	}
	return fmt.Errorf("the source lacks the transactions %q, which the cluster has; if a failover has lost them, "+
		"commit empty transactions with these GTIDs there, and correct the rows that --verify names", rows[0][0])
}

func (s *stream) close() { s.syncer.Close() }

func (s *stream) isImported(table *replication.TableMapEvent) bool {
	return s.isImportedTable(string(table.Schema), string(table.Table))
}

// decodeRows leaves out the rows of the tables that are not imported.
func (s *stream) decodeRows(event *replication.RowsEvent, data []byte) error {
	offset, err := event.DecodeHeader(data)
	if err != nil || !s.isImported(event.Table) {
		return err
	}
	return event.DecodeData(offset, data)
}

func (s *stream) readEvent(ctx context.Context) (*replication.BinlogEvent, error) {
	event, err := s.events.GetEvent(ctx)
	if serverError, ok := errors.AsType[*mysql.MyError](err); ok && serverError.Code == mysql.ER_MASTER_FATAL_ERROR_READING_BINLOG {
		return nil, newLostBinlogError(s.start, fmt.Sprintf("it is purged, reset or damaged (%s)", serverError.Message))
	}
	return event, err
}

// checkPosition returns an error if the source's binlog no longer has position.
func checkPosition(ctx context.Context, source *Source, position Position) error {
	s, err := openStream(ctx, source, position)
	if err != nil {
		return err
	}
	defer s.close()
	for file := ""; ; {
		event, err := s.readEvent(ctx)
		if err != nil {
			return err
		}
		switch body := event.Event.(type) {
		case *replication.RotateEvent:
			file = string(body.NextLogName)
		case *replication.FormatDescriptionEvent:
			return s.checkFile(file, event.Header.Timestamp)
		}
	}
}

// checkFile refuses a file that has replaced the one of the start position.
func (s *stream) checkFile(name string, creationTime uint32) error {
	if !s.isOtherServer && name == s.start.File && creationTime > s.start.FileTime {
		return newLostBinlogError(s.start, "the binlog was reset, and another file has that name")
	}
	return nil
}
