package sqlengine

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/binlog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// CheckReplicationAccess fails unless the session may read the binary log.
func (s *Session) CheckReplicationAccess() error {
	return s.getGrants().Check("", "", accounts.PrivilegeReplicationSlave)
}

// DumpBinlog answers a dump command. It ends with an error once the account loses its privilege.
func (s *Session) DumpBinlog(ctx context.Context, usesGTIDs bool, payload []byte, sink binlog.EventSink) error {
	request, err := binlog.ParseRequest(usesGTIDs, payload)
	if err != nil {
		return err
	}
	if err := (&execution{Session: s, ctx: ctx}).confirmAccess(); err != nil {
		return convertError(err)
	} else if err := s.CheckReplicationAccess(); err != nil {
		return err
	}
	checksum := s.getReplicationVariable("binlog_checksum")
	if checksum.IsNull() {
		return sqlerror.New(sqlerror.BinlogUnavailable, "the events have checksums; SET @source_binlog_checksum = @@global.binlog_checksum before the dump")
	}
	var charge memorybudget.Charge
	if err := s.memory.TrySet(&charge, binlog.DumpBytes); err != nil {
		return err
	}
	defer s.memory.Release(&charge)
	s.SetRunningText(new(binlogDumpText))
	defer s.SetRunningText(nil)
	proveAccounts := newStickyFallback(
		func() bool { return s.engine.kv.ConfirmAccounts(ctx, s.engine.watcher.Get()) == nil },
		func() bool { _, isCurrent := s.engine.tryRefresh(ctx); return isCurrent })
	return convertError(s.engine.feed.Dump(ctx, request, binlog.Consumer{
		EventSink: pacedSink{sink, cpushare.FindStatement(ctx)}, ExpectsChecksum: strings.EqualFold(checksum.Text(), "CRC32"),
		HeartbeatPeriod: time.Duration(s.getReplicationVariable("heartbeat_period").ToDouble()),
		CheckAccess:     s.CheckReplicationAccess, StreamNumber: s.getStreamNumber(),
		ConfirmAccess: func() error {
			if !proveAccounts() {
				return cmp.Or[error](ctx.Err(), errUnconfirmedAccess)
			}
			return cmp.Or((&execution{Session: s, ctx: ctx}).finishConfirmation(), s.CheckReplicationAccess())
		},
	}))
}

// newStickyFallback returns a function that reports whether first or second succeeds. It begins with
// the one that has last succeeded, because a failure takes a timeout.
func newStickyFallback(first, second func() bool) func() bool {
	return func() bool {
		if first() {
			return true
		}
		first, second = second, first
		return first()
	}
}

// pacedSink makes a consumer that catches up yield to the router's requests.
type pacedSink struct {
	binlog.EventSink
	cost *cpushare.Statement
}

func (s pacedSink) WriteEvent(event []byte) error {
	const bytesPerStep = 256
	s.cost.CountSteps(1 + len(event)/bytesPerStep)
	return s.EventSink.WriteEvent(event)
}

// Flush precedes each wait, which must not hold a turn.
func (s pacedSink) Flush() error {
	if s.cost.IsBulk() {
		s.cost.End()
	}
	return s.EventSink.Flush()
}

// getReplicationVariable returns a user variable that a consumer sets under its current or its former name.
func (s *Session) getReplicationVariable(suffix string) rowcodec.Value {
	if value := s.userVariables["source_"+suffix].Value; !value.IsNull() {
		return value
	}
	return s.userVariables["master_"+suffix].Value
}

func (s *Session) getStreamNumber() int { return binlog.ParseStreamNumber(s.account.User) }

// getFeedIdentity has epoch zero while the feed is off.
func (e *Engine) getFeedIdentity() binlog.Identity {
	return binlog.Identity{ClusterID: e.feed.GetClusterID(), Epoch: e.watcher.Get().Catalog.FeedEpoch}
}

// getFeedVariable returns the system variables that differ while the feed is on, and need no I/O.
func (s *Session) getFeedVariable(name string) (native any, found bool) {
	identity := s.engine.getFeedIdentity()
	if identity.Epoch == 0 {
		return nil, false
	}
	switch name {
	case "log_bin":
		return true, true
	case "gtid_mode", "enforce_gtid_consistency":
		return "ON", true
	case "binlog_row_metadata":
		return "FULL", true
	case "server_id":
		return uint64(identity.GetServerID()), true
	case "server_uuid":
		identity.StreamIndex = max(s.getStreamNumber()-1, 0)
		return identity.GetUUID().String(), true
	}
	return nil, false
}

// requiresFeedRead reports whether the variable with name is a GTID set of a running feed.
func (s *Session) requiresFeedRead(name string) bool {
	return (name == "gtid_executed" || name == "gtid_purged") && s.engine.getFeedIdentity().Epoch != 0
}

// readFeedVariable is getFeedVariable that also reads the GTID sets.
func (x *execution) readFeedVariable(name string) (native any, found bool, err error) {
	if !x.requiresFeedRead(name) {
		native, found = x.getFeedVariable(name)
		return native, found, nil
	} else if name == "gtid_purged" {
		native, err = x.engine.feed.GetPurgedGTIDs(x.ctx)
		return native, true, err
	}
	position, err := x.findBinlogPosition()
	return position.ExecutedGTIDs, true, err
}

// findBinlogPosition returns the position of the transaction's consistent snapshot, or else one after the present.
func (x *execution) findBinlogPosition() (binlog.Position, error) {
	if !x.hasConsistentSnapshot() {
		timestamp, err := x.takePresentTimestamp()
		if err != nil {
			return binlog.Position{}, err
		}
		return x.engine.feed.FindPosition(x.ctx, x.getStreamNumber(), timestamp, false)
	}
	timestamp, isExact := x.engine.kv.Config.Pool.GetClock().Get(), false
	if len(x.transaction.GetSnapshotCatalog().Permanent.Tables) > 0 { // Otherwise the snapshot may have no timestamp.
		timestamp, isExact = x.transaction.GetSnapshotTimestamp(), true
	}
	position, err := x.engine.feed.FindPosition(x.ctx, x.getStreamNumber(), timestamp, isExact)
	if err == nil && position.CatalogVersion > x.transaction.GetSnapshotCatalog().GetVersion() {
		return position, errUnconfirmedSnapshotCatalog
	}
	return position, err
}

// takePresentTimestamp returns a timestamp that follows every acknowledged commit and schema change. No clock of one node does.
func (x *execution) takePresentTimestamp() (timestamp hlc.Timestamp, err error) {
	var failedCatalog *catalog.Snapshot
	for range maxSnapshotAttempts {
		known, isCurrent := x.engine.tryRefresh(x.ctx) // The response has the controller's clock.
		if !isCurrent {
			return 0, sqlerror.New(sqlerror.Retryable, "no position of the binary log: the controller is unavailable; retry")
		} else if failedCatalog != nil && failedCatalog.GetPermanentVersion() == known.GetPermanentVersion() {
			break
		}
		var taken *scan.Snapshot
		if taken, err = x.engine.kv.TakeGroupSnapshot(x.ctx, known.Permanent.ListPartitionedGroups()); err == nil {
			var snapshot scan.TransactionSnapshot
			snapshot.Fix(taken, known)
			timestamp = max(snapshot.GetTimestamp(), x.engine.kv.Config.Pool.GetClock().Get())
			snapshot.Release()
			break
		}
		failedCatalog = known // One of its groups may have been dropped.
	}
	return timestamp, err
}

// showBinlogStatus returns nil while the feed is off. With listsFiles it answers SHOW BINARY LOGS with the
// current file, which is where consumers look for the end. The others can be millions, and have no stored size.
func (x *execution) showBinlogStatus(listsFiles bool) (*scalar.Relation, error) {
	if x.refreshCatalog(); x.engine.getFeedIdentity().Epoch == 0 && listsFiles {
		return nil, sqlerror.New(sqlerror.NoBinaryLogging, "You are not using binary logging; turn it on with hotsplit settings --archive")
	} else if x.engine.getFeedIdentity().Epoch == 0 {
		return nil, nil
	}
	if grants := x.getGrants(); grants.Check("", "", accounts.PrivilegeSuper) != nil {
		if err := grants.Check("", "", accounts.PrivilegeReplicationClient); err != nil {
			return nil, err
		}
	}
	position, err := x.findBinlogPosition()
	if err != nil {
		return nil, err
	} else if listsFiles {
		return scalar.NewTable([]string{"Log_name", "File_size", "Encrypted"}, [][]any{{position.FileName, position.Offset, "No"}}), nil
	}
	return scalar.NewTable([]string{"File", "Position", "Binlog_Do_DB", "Binlog_Ignore_DB", "Executed_Gtid_Set"},
		[][]any{{position.FileName, position.Offset, "", "", position.ExecutedGTIDs}}), nil
}
