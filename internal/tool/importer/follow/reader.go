package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// mariaDBPreparedXAFlag is FL_PREPARED_XA of a GTID event.
const mariaDBPreparedXAFlag = 64

// errEndOfRange ends readTransactions without an error.
var errEndOfRange = errors.New("end of the binlog range")

// transaction is a committed transaction, a part of a large one, or an advance of the position without rows.
type transaction struct {
	// id is nil for an advance.
	id      *transactionID
	changes []Change
	// appliedRowCount is nonzero in each part but the last, and counts the rows of all parts so far.
	appliedRowCount int
	// end lacks the GTIDs, and the maps are never modified. None is set in a part that is not the last.
	end           Position
	tables        OwnedTables
	trackedTables trackedTables
	preparedXA    map[string]Position
	// time is the Unix time of the commit, or zero.
	time uint32
	// isIdle says that the source has nothing more to send.
	isIdle bool
}

// reader assembles the events of a binlog into transactions.
type reader struct {
	source    *Source
	getSchema func(table string) *rowcodec.Schema
	// start says where to begin, and what is applied of the first transaction.
	start checkpoint
	// skippedIDs holds the transactions that the operator has applied.
	skippedIDs []string
	// dropsInvalidRows makes a row that cannot be stored nil, and no error.
	dropsInvalidRows bool
	// ownership is nil unless the transactions are applied whole. Else each one above maxBatchBytes is divided into parts.
	ownership *ownership
	// partBytes has, for the id of each transaction that may be applied in parts, the size above which it is.
	partBytes map[string]int
	visit     func(*transaction) error
	// visitStatement, if set, receives the schema changes, and all transactions are skipped.
	visitStatement func(*schemaChange) error
	// checkedVersions has, by id, the version of each table that has passed checkColumnOrder. If it is nil, none is checked.
	checkedVersions map[uint32]uint64
	// maxOtherTableBytes is the source's share of the constant of that name.
	maxOtherTableBytes int
	// report receives a line for each statement that is left out.
	report func(format string, arguments ...any)

	stream   *stream
	position Position
	// tracker has the GTIDs of position.
	tracker positionTracker
	// rotation takes effect with the next event, which has the time of its file.
	rotation   *replication.RotateEvent
	preparedXA map[string]Position
	// preparedChanges lacks the members of preparedXA that an earlier reader has read.
	preparedChanges map[string][]Change
	trackedTables   trackedTables
	open            openTransaction
}

// openTransaction is the transaction whose events are being read. It has no id between transactions.
type openTransaction struct {
	id      *transactionID
	changes []Change
	// byteCount estimates the size of changes, and visitedCount counts the rows before them.
	byteCount, visitedCount int
	// savepoints has an index into changes for each name.
	savepoints map[string]int
	xid        string
	// maxPartBytes is the size above which the transaction is divided if maySplit, and else refused.
	maxPartBytes int
	maySplit     bool
	// isStandalone says that the next statement ends the transaction.
	isStandalone, isXA, isSkipped bool
}

func (t *openTransaction) truncateChanges(count int) {
	for _, change := range t.changes[count:] {
		t.byteCount -= change.estimateBytes()
	}
	t.changes = t.changes[:count]
}

// ReadChanges calls visit for the row changes of the source's database between two positions, in their order. getSchema
// returns nil for an unknown table. A row that cannot be stored is nil. A schema change, or anything else that cannot be read as rows, is an error.
func ReadChanges(
	ctx context.Context, source *Source, from, to Position, getSchema func(table string) *rowcodec.Schema, visit func(Change) error,
) error {
	if !to.hasReached(source, from) {
		return newLostBinlogError(from, fmt.Sprintf("the source is only at %s, so it was reset or has lost transactions", to))
	} else if from.hasReached(source, to) {
		return checkPosition(ctx, source, from)
	}
	return readChangesAfter(ctx, source, checkpoint{Position: from}, to, getSchema, visit)
}

func readChangesAfter(
	ctx context.Context, source *Source, from checkpoint, to Position, getSchema func(table string) *rowcodec.Schema, visit func(Change) error,
) error {
	if from.Position.hasReached(source, to) {
		return nil
	}
	r := &reader{source: source, getSchema: getSchema, start: from, dropsInvalidRows: true, report: func(string, ...any) {}}
	return r.readUntil(ctx, to, visit)
}

// readUntil calls visit for the row changes before to.
func (r *reader) readUntil(ctx context.Context, to Position, visit func(Change) error) error {
	r.visit = func(t *transaction) error {
		for _, change := range t.changes {
			if err := visit(change); err != nil {
				return err
			}
		}
		if t.appliedRowCount > 0 {
			return nil
		}
		position := t.end
		if position.Server != to.Server {
			position = r.tracker.completePosition(position)
		}
		if position.hasReached(r.source, to) {
			return errEndOfRange
		}
		if t.isIdle && position.Server == to.Server {
			return fmt.Errorf("the binlog ends at %s, before %s", position, to)
		}
		return nil
	}
	err := r.readTransactions(ctx)
	if refusal, ok := errors.AsType[*transactionError](err); ok {
		return permanentError{refusal.cause}
	}
	return err
}

// readTransactions calls r.visit until an error. At a schema change, that is a *schemaChange.
func (r *reader) readTransactions(ctx context.Context) (err error) {
	if r.tracker, err = newPositionTracker(r.source, r.start.Position); err != nil {
		return permanentError{err}
	} else if r.stream, err = openStream(ctx, r.source, r.start.Position); err != nil {
		return err
	}
	defer r.stream.close()
	if r.ownership != nil {
		r.ownership.tableFilter = r.stream.tableFilter
		r.ownership.recordExclusions()
		r.trackedTables = r.start.TrackedTables
	}
	r.position, r.preparedXA, r.preparedChanges = r.start.Position, r.start.PreparedXA, map[string][]Change{}
	for err == nil {
		var event *replication.BinlogEvent
		if event, err = r.stream.readEvent(ctx); err == nil {
			err = r.handleEvent(ctx, event)
		}
	}
	if errors.Is(err, errEndOfRange) {
		return nil
	}
	return err
}

func (r *reader) handleEvent(ctx context.Context, event *replication.BinlogEvent) error {
	header := event.Header
	switch body := event.Event.(type) {
	case *replication.RotateEvent:
		r.rotation = body
		return nil
	case *replication.FormatDescriptionEvent:
		if r.rotation != nil {
			r.position.File, r.position.Offset, r.position.FileTime = string(r.rotation.NextLogName), uint32(r.rotation.Position), header.Timestamp
			r.rotation = nil
		}
		r.open = openTransaction{} // The source has rolled back a transaction that its crash cut off.
		if err := r.stream.checkFile(r.position.File, header.Timestamp); err != nil {
			return err
		}
	case *replication.HeartbeatEvent:
		if r.open.id != nil {
			return nil
		}
		return r.visitEnd(&transaction{isIdle: !r.stream.skipsByGTIDs})
	case *replication.GTIDEvent:
		return r.beginTransaction(&transactionID{mysqlGTID: body}, true)
	case *replication.GtidTaggedLogEvent:
		return r.beginTransaction(&transactionID{mysqlGTID: &body.GTIDEvent}, true)
	case *replication.MariadbGTIDEvent:
		err := r.beginTransaction(&transactionID{mariaDBGTID: &body.GTID}, body.IsStandalone())
		r.open.isXA = body.Flags&mariaDBPreparedXAFlag != 0
		return err
	case *replication.TransactionPayloadEvent:
		return body.DecodeEvents(func(inner *replication.BinlogEvent) error { return r.handleEvent(ctx, inner) })
	case *replication.RowsEvent:
		return r.addRows(ctx, body)
	case *replication.QueryEvent:
		return r.handleQuery(ctx, header, body)
	case *replication.ExecuteLoadQueryEvent:
		return r.refuseEvent(errors.New("the binlog has LOAD DATA as a statement; set binlog_format = ROW for all sessions"))
	case *replication.XIDEvent:
		return r.commitTransaction(header)
	case *replication.GenericEvent:
		switch header.EventType {
		case replication.XA_PREPARE_LOG_EVENT:
			return r.prepareXA(header, body.Data[0] != 0)
		case replication.INCIDENT_EVENT:
			if r.open.id == nil {
				if err := r.beginTransaction(&transactionID{}, true); err != nil {
					return err
				}
			}
			if err := r.refuseEvent(errors.New("the binlog has an incident event, so the source has changes that it did not log")); err != nil {
				return err
			}
			return r.commitTransaction(header)
		}
	}
	if r.open.id != nil || header.LogPos <= r.position.Offset || header.Flags&replication.LOG_EVENT_ARTIFICIAL_F != 0 {
		return nil
	}
	r.position.Offset = header.LogPos
	return r.visitEnd(&transaction{})
}

func (r *reader) beginTransaction(id *transactionID, isStandalone bool) error {
	id.source, id.file, id.offset = r.source.Name, r.position.File, r.position.Offset
	r.open = openTransaction{id: id, isStandalone: isStandalone, isSkipped: r.visitStatement != nil || len(r.skippedIDs) > 0 && slices.Contains(r.skippedIDs, id.String())}
	if r.open.maxPartBytes, r.open.maySplit = maxBatchBytes, true; r.ownership != nil {
		r.open.maxPartBytes, r.open.maySplit = r.findPartLimit(id)
	}
	if r.start.AppliedRowCount > 0 && id.String() != r.start.PartialTransaction {
		return newLostBinlogError(r.start.Position, fmt.Sprintf("transaction %s is partly applied, but %s comes first", r.start.PartialTransaction, id))
	}
	return nil
}

func (r *reader) findPartLimit(id *transactionID) (maxPartBytes int, maySplit bool) {
	if len(r.partBytes) > 0 {
		if limit, exists := r.partBytes[id.String()]; exists {
			return limit, true
		}
	}
	return maxWholeTransactionBytes, false
}

// refuseEvent stops at the open transaction, unless the operator has skipped it.
func (r *reader) refuseEvent(cause error) error {
	switch {
	case r.open.isSkipped:
		return nil
	case r.open.id == nil || errors.As(cause, new(permanentError)):
		return permanentError{cause}
	}
	return newTransactionError(r.open.id, cause)
}

func (r *reader) addRows(ctx context.Context, event *replication.RowsEvent) (err error) {
	open := &r.open
	if open.isSkipped || !r.stream.isImported(event.Table) {
		return nil
	}
	if open.id == nil {
		return newLostBinlogError(r.start.Position, "that position is inside a transaction")
	}
	name := string(event.Table.Table)
	if r.ownership != nil {
		if err := r.ownership.checkName(name); err != nil {
			return newPermanentError("the binlog has rows of table %s, but %w", name, err)
		}
	}
	schema := r.getSchema(name)
	if schema == nil {
		return newPermanentError("the binlog has rows of table %s, which the cluster lacks; create it there if its CREATE TABLE was skipped, or leave it out with --exclude", name)
	}
	if err := r.checkColumnOrder(ctx, name, schema); err != nil {
		return err
	}
	first := len(open.changes)
	if open.changes, err = appendChanges(open.changes, schema, event, r.dropsInvalidRows); err != nil {
		return r.refuseEvent(err)
	}
	for index := first; index < len(open.changes); index++ {
		open.byteCount += open.changes[index].estimateBytes()
	}
	if open.isXA || open.savepoints != nil { // These rows may yet be rolled back.
		return nil
	}
	return r.visitFullParts()
}

// visitFullParts drops the rows that are applied already, and visits parts until the remaining rows fit in one.
func (r *reader) visitFullParts() error {
	open := &r.open
	for len(open.changes) > 0 && open.visitedCount < r.start.AppliedRowCount {
		open.byteCount -= open.changes[0].estimateBytes()
		open.changes, open.visitedCount = open.changes[1:], open.visitedCount+1
	}
	maxPartBytes := open.maxPartBytes
	for open.byteCount > maxPartBytes && len(open.changes) > 1 {
		if !open.maySplit {
			return newLargeTransactionError(open.id)
		} else if open.visitedCount == 0 {
			r.report("transaction %s exceeds the cluster's limits on one transaction, and is applied in parts", open.id)
		}
		count, partBytes := 0, 0
		for ; count < len(open.changes)-1 && partBytes <= min(maxPartBytes, maxBatchBytes); count++ {
			partBytes += open.changes[count].estimateBytes()
		}
		part := &transaction{id: open.id, changes: open.changes[:count], appliedRowCount: open.visitedCount + count}
		open.changes, open.byteCount, open.visitedCount = open.changes[count:], open.byteCount-partBytes, part.appliedRowCount
		if err := r.visit(part); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) commitTransaction(header *replication.EventHeader) error {
	if err := r.visitFullParts(); err != nil {
		return err
	}
	if r.open.isSkipped {
		r.report("skipped transaction %s", r.open.id)
	}
	if err := r.tracker.addGTID(r.open.id); err != nil {
		return permanentError{err}
	}
	r.trackedTables = r.trackedTables.removeSavedTables() // They remain if the operator has excluded the statement's table.
	t := &transaction{id: r.open.id, changes: r.open.changes, time: header.Timestamp}
	r.open, r.start.AppliedRowCount, r.position.Offset = openTransaction{}, 0, header.LogPos
	return r.visitEnd(t)
}

func (r *reader) visitEnd(t *transaction) error {
	if t.preparedXA = r.preparedXA; !r.stream.isOtherServer {
		t.end = r.position
	}
	if r.ownership != nil {
		t.tables, t.trackedTables = r.ownership.tables, r.trackedTables
	}
	return r.visit(t)
}

func (r *reader) handleQuery(ctx context.Context, header *replication.EventHeader, event *replication.QueryEvent) error {
	open, text := &r.open, string(event.Query)
	if text == "BEGIN" {
		open.isStandalone = false
	} else if name, ok := strings.CutPrefix(text, "SAVEPOINT "); ok {
		if open.savepoints == nil {
			open.savepoints = map[string]int{}
		}
		open.savepoints[strings.ToLower(name)] = len(open.changes)
	} else if name, ok := strings.CutPrefix(text, "ROLLBACK TO "); ok {
		count, exists := open.savepoints[strings.ToLower(name)]
		if !exists {
			return r.refuseEvent(fmt.Errorf("the binlog has %q without that savepoint", text))
		}
		open.truncateChanges(count)
	} else if text == "COMMIT" {
		open.isStandalone = true
	} else if text == "ROLLBACK" {
		if open.visitedCount > 0 {
			return r.refuseEvent(errors.New("the source has rolled back a transaction that is partly applied"))
		}
		open.truncateChanges(0)
		open.isStandalone = true
	} else if command, ok := strings.CutPrefix(text, "XA "); ok {
		if err := r.handleXA(ctx, command); err != nil {
			return err
		}
	} else if err := r.handleStatement(event); err != nil {
		return err
	}
	if !open.isStandalone {
		return nil
	}
	return r.commitTransaction(header)
}

func (r *reader) handleStatement(event *replication.QueryEvent) error {
	open := &r.open
	change := &schemaChange{id: open.id, tableFilter: r.stream.tableFilter, text: string(event.Query)}
	change.defaultDatabase, change.session = string(event.Schema), parseStatementContext(event.StatusVars, r.source.IsMariaDB)
	switch kind := change.classify(); {
	case change.session.isUncommittedAlter:
	case kind == dataStatement:
		return r.refuseEvent(fmt.Errorf("the binlog has %s as a statement; set binlog_format = ROW for all sessions", change.summarize()))
	case kind == programStatement:
		r.report("left out %s: the cluster has no stored programs, and the binlog has the rows that they write", change.summarize())
	case kind == schemaStatement && r.visitStatement != nil:
		return r.visitStatement(change)
	case kind == schemaStatement && open.id == nil:
		return newLostBinlogError(r.start.Position, "that position is inside a transaction")
	case kind == schemaStatement && open.id.String() == r.start.AppliedStatement:
		r.trackedTables = r.trackedTables.applyStatement(change, "")
	case kind == schemaStatement:
		if change.skipID = open.id.String(); !open.isStandalone { // The rows of CREATE TABLE ... SELECT follow, and are skipped only with the whole transaction.
			change.skipID += "/definition"
		}
		if !open.isSkipped && !slices.Contains(r.skippedIDs, change.skipID) {
			return r.stopAtSchemaChange(change)
		} else if r.ownership != nil {
			r.trackedTables = r.trackedTables.removeOtherTables(change, r.listClusterColumns).applyStatement(change, open.id.String())
			r.ownership.recordSkippedStatement(change)
			clear(r.checkedVersions)
		}
	}
	return nil
}

// stopAtSchemaChange returns change, after an advance that saves the columns of the tables in case the operator has to apply it.
func (r *reader) stopAtSchemaChange(change *schemaChange) error {
	if r.ownership != nil {
		r.trackedTables = r.trackedTables.addTables(change, r.listClusterColumns).addOtherTables(r.ownership.tables, r.listClusterColumns, r.maxOtherTableBytes)
		if err := r.visitEnd(&transaction{}); err != nil {
			return err
		}
	}
	return change
}

func (r *reader) listClusterColumns(table string) []string {
	return listColumnNames(r.getSchema(table))
}

func (r *reader) handleXA(ctx context.Context, command string) error {
	open := &r.open
	verb, xid, _ := strings.Cut(command, " ")
	switch verb {
	case "START", "END":
		open.isXA, open.isStandalone, open.xid = true, false, xid
		return nil
	case "COMMIT":
		changes, err := r.readPreparedChanges(ctx, xid)
		if err != nil {
			return err
		}
		for _, change := range changes {
			open.changes, open.byteCount = append(open.changes, change), open.byteCount+change.estimateBytes()
		}
	}
	r.preparedXA = maps.Clone(r.preparedXA)
	delete(r.preparedXA, xid)
	delete(r.preparedChanges, xid)
	return nil
}

// getResumePosition returns the position at which another reader starts with the open transaction.
func (r *reader) getResumePosition() Position {
	return r.tracker.completePosition(Position{Server: r.stream.server, File: r.position.File, Offset: r.position.Offset, FileTime: r.position.FileTime})
}

// prepareXA retains the rows until XA COMMIT. The checkpoint has their position, for a reader that starts between the two.
func (r *reader) prepareXA(header *replication.EventHeader, isOnePhase bool) error {
	if open := &r.open; !isOnePhase {
		prepared := map[string]Position{}
		maps.Copy(prepared, r.preparedXA)
		prepared[open.xid] = r.getResumePosition()
		r.preparedXA, r.preparedChanges[open.xid] = prepared, open.changes
		open.changes = nil
	}
	return r.commitTransaction(header)
}

func (r *reader) readPreparedChanges(ctx context.Context, xid string) ([]Change, error) {
	if changes, isRetained := r.preparedChanges[xid]; isRetained || r.open.isSkipped {
		return changes, nil
	}
	position, exists := r.preparedXA[xid]
	if !exists {
		return nil, r.refuseEvent(fmt.Errorf("XA transaction %s was prepared before the copy ended, so its rows are unknown; --verify names them", xid))
	}
	earlier := &reader{source: r.source, getSchema: r.getSchema, start: checkpoint{Position: position}, skippedIDs: r.skippedIDs, dropsInvalidRows: r.dropsInvalidRows,
		report: func(string, ...any) {}}
	earlier.visit = func(t *transaction) error {
		if _, isRead := earlier.preparedChanges[xid]; isRead {
			return errEndOfRange
		} else if t.isIdle {
			return newLostBinlogError(position, "it lacks XA transaction "+xid)
		}
		return nil
	}
	if err := earlier.readTransactions(ctx); err != nil {
		return nil, err
	}
	for _, change := range earlier.preparedChanges[xid] {
		if r.ownership != nil {
			if err := r.ownership.checkName(change.Schema.Table.Name); err != nil {
				return nil, permanentError{err}
			}
		}
	}
	return earlier.preparedChanges[xid], nil
}
