package scan

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

var (
	// errStalePieces says that a round was sent to a partition that has split.
	errStalePieces = errors.New("a piece of the list spans partitions")
	errListResult  = sqlerror.New(sqlerror.Unknown, "store returned a list result that does not fit its request")
)

// watchedRow is a row that every round checks for changes.
//
// Invariant: unless valueRound is zero, Value is the row as of its piece's cursor. A round that
// advances the cursor checks the row or drops it. Otherwise a list would return an old row.
// Once its piece isChecked, Value is the row as of listSnapshot.timestamp instead.
type watchedRow struct {
	Row
	valueRound  int // The round that returned Value.
	changeRound int // The last round that reported a change.
	isLocked    bool
	isAmbiguous bool
	piece       *listPiece
	sentRound   int
	mark        int // Set to rowTable.markCount, to find duplicates.
}

// rowTable holds the rows that the lists of a group watch, each once.
type rowTable struct {
	schema    *rowcodec.Schema
	rows      map[string]*watchedRow
	writes    map[string][]rowWrite // By key, also of rows that no list watches yet.
	round     int                   // Starts at 1.
	markCount int

	evaluator expression.Evaluator
	values    []rowcodec.Value // Reused buffer.
}

func (t *rowTable) addRow(row Row) *watchedRow {
	watched := t.rows[string(row.Key)]
	if watched == nil {
		if watched = (&watchedRow{Row: row}); row.Value != nil {
			watched.valueRound = t.round
		}
		t.rows[string(row.Key)] = watched
	}
	return watched
}

// pieceCursor is a position in the changes of the partition that owns [start, end).
type pieceCursor struct {
	start, end []byte
	cursor     *protocol.ChangeCursor // Nil if it is unknown.
	version    PartitionVersion
}

// lacksChanges reports whether the answer to a ListStep from p may omit writes. A new
// leader has no log of changes, but its version tells if the partition has applied none.
func (p *pieceCursor) lacksChanges(request *protocol.ReadRequest, response *protocol.ReadResponse) bool {
	return response.List.GetIsCursorLost() && getCommonVersion(p.version, getVersion(request, response)) == PartitionVersion{}
}

// listPiece is the part of a group's span that one partition owns. Another span makes another listPiece.
type listPiece struct {
	pieceCursor
	share            float64 // Of the group's hash vectors.
	generation, term uint64  // Of the route that the current round uses.
	// The rows of the current round.
	knownRows, newRows []*watchedRow
	holdID             uint64 // Nonzero while the piece may be holding writes.
	isSlow             bool   // Its last response took kvclient.FanOutTimeout.
	// isChecked says that the piece has reported its changes up to listSnapshot.timestamp.
	isChecked bool
	latest    pieceCursor // Of its last response, in a group with a listSnapshot.
}

func (g *listGroup) listCursors() []pieceCursor {
	cursors := make([]pieceCursor, len(g.pieces))
	for index, piece := range g.pieces {
		cursors[index] = piece.pieceCursor
	}
	return cursors
}

// runRound sends one ListStep to each piece that a list needs, and advances the lists.
//
// Invariant: a round starts only after every answer of the previous one has arrived, and it
// uses all of its answers or none. A list's instant lies between two rounds.
func (g *listGroup) runRound() error {
	if err := g.updatePieces(); err != nil {
		return err
	}
	if err := g.memory.setBytes(g.assignRows()); err != nil {
		return err
	}
	g.forgetWriters()
	g.planScans()
	g.planChecks()
	if g.isCursorLost, g.scanWriters = false, nil; len(g.scans) > 0 && g.snapshot == nil {
		g.scanWriters = map[protocol.WriterID]bool{}
	}
	var pieces, slowPieces []*listPiece
	var requests, slowRequests []*protocol.ReadRequest
	for _, piece := range g.pieces {
		if request := g.newRequest(piece); request != nil && piece.isSlow {
			slowPieces, slowRequests = append(slowPieces, piece), append(slowRequests, request)
		} else if request != nil {
			pieces, requests = append(pieces, piece), append(requests, request)
		}
	}
	pieces, requests = append(pieces, slowPieces...), append(requests, slowRequests...)
	retry := func(op kvclient.Operation, index int) (*protocol.ReadResponse, error) {
		defer func(start time.Time) { pieces[index].isSlow = time.Since(start) >= kvclient.FanOutTimeout }(time.Now())
		return g.readPiece(op, g.schema, requests[index], pieces[index].generation)
	}
	responses, err := g.client.readAll(g.client.Background, requests, len(slowRequests), &g.memory, retry)
	if err != nil {
		return err
	}
	g.client.lists.roundCount.Inc()
	if slices.ContainsFunc(responses, func(response *protocol.ReadResponse) bool { return !response.List.GetHasApplyTimestamps() }) {
		if g.snapshot != nil {
			return errOldStore
		}
		for _, l := range g.lists {
			l.hasOldStore = true
		}
	}
	var holders []*protocol.LockHolder
	for index, piece := range pieces {
		response := responses[index]
		g.isCursorLost = g.isCursorLost || piece.lacksChanges(requests[index], response)
		if err := cmp.Or(g.takeRows(piece, response.List), g.takeKeys(piece, response.List)); err != nil {
			return err
		}
		if g.snapshot != nil {
			g.snapshot.takeResponse(piece, requests[index], response)
		} else {
			piece.cursor, piece.version = response.ChangeCursor, getVersion(requests[index], response)
		}
		piece.holdID = g.holdID
		holders = append(holders, response.Detail.GetHolders()...)
	}
	g.advanceLists()
	return g.resolveExpiredLocks(holders)
}

// assignRows gives each watched row to its piece, and drops the others. It returns the size of the values.
func (g *listGroup) assignRows() (byteCount int) {
	g.round++
	for _, piece := range g.pieces {
		piece.knownRows, piece.newRows = piece.knownRows[:0], piece.newRows[:0]
	}
	for _, l := range g.lists {
		for _, entry := range l.watched {
			row := entry.row
			if row.sentRound == g.round {
				continue
			}
			byteCount += len(row.Value)
			piece := g.pieces[g.findPiece(row.Key)]
			if row.sentRound, row.piece = g.round, piece; row.valueRound != 0 {
				piece.knownRows = append(piece.knownRows, row)
			} else {
				piece.newRows = append(piece.newRows, row)
			}
		}
	}
	maps.DeleteFunc(g.rows, func(_ string, row *watchedRow) bool { return row.sentRound != g.round })
	return byteCount
}

// listRequest holds the messages of one request in one allocation.
type listRequest struct {
	read      protocol.ReadRequest
	scan      protocol.ScanRequest
	selection protocol.Selection
	step      protocol.ListStep
}

// newListRequest returns an empty ListStep for the part [start, end) of span.
func newListRequest(span *protocol.Selection, start, end []byte) *protocol.ReadRequest {
	r := &listRequest{}
	r.selection.TableId, r.selection.TableVersion = span.TableId, span.TableVersion
	r.selection.VectorLength = span.VectorLength
	r.selection.Start, r.selection.End, r.selection.Lower, r.selection.Upper = start, end, span.Lower, span.Upper
	r.scan.Selection, r.read.Key, r.read.Scan, r.read.List = &r.selection, start, &r.scan, &r.step
	return &r.read
}

// newRequest returns nil if the round needs nothing from piece.
func (g *listGroup) newRequest(piece *listPiece) *protocol.ReadRequest {
	if piece.isChecked && g.holdID == 0 {
		piece.knownRows = piece.knownRows[:0]
	}
	rowCount := len(piece.knownRows) + len(piece.newRows)
	if piece.holdID == 0 && (len(g.lists) == 0 || piece.isChecked && rowCount+len(g.scans) == 0 && g.holdID == 0) {
		return nil
	}
	request := newListRequest(g.span, piece.start, piece.end)
	step := request.List
	step.LogId, step.Position = piece.cursor.GetLogId(), piece.cursor.GetPosition()
	step.HoldId, step.IsHolding = cmp.Or(g.holdID, piece.holdID), g.holdID != 0
	for _, scan := range g.scans {
		rowLimit := estimatePieceRows(scan.selection, scan.rowCount, piece.share, scan.shortScanCount)
		step.Scans = append(step.Scans, newListRange(scan.selection, rowLimit))
	}
	if step.ReportsWriters = len(g.lists) > 0 && g.snapshot == nil; g.snapshot != nil {
		g.snapshot.completeStep(step)
	}
	for _, check := range g.checks {
		step.PhantomChecks = append(step.PhantomChecks, check.listRange)
	}
	step.Keys, step.KnownKeyCount = make([][]byte, rowCount), uint32(len(piece.knownRows))
	for index := range step.Keys {
		step.Keys[index] = piece.getRow(index).Key
	}
	return request
}

// getRow returns the row of an index into ListStep.Keys.
func (p *listPiece) getRow(index int) *watchedRow {
	if index < len(p.knownRows) {
		return p.knownRows[index]
	}
	return p.newRows[index-len(p.knownRows)]
}

// takeRows updates the rows of piece.
func (g *listGroup) takeRows(piece *listPiece, result *protocol.ListResult) (err error) {
	if result == nil || len(result.KeyStates) != len(piece.knownRows)+len(piece.newRows) {
		return errListResult
	}
	packed := result.Rows
	for index, state := range result.KeyStates {
		row := piece.getRow(index)
		if row.isLocked = state&protocol.KeyIsLocked != 0; state&protocol.KeyIsChanged != 0 {
			row.changeRound, row.valueRound = g.round, 0
		}
		row.isAmbiguous = state&protocol.KeyIsAmbiguous != 0
		if state&protocol.KeyHasValue != 0 {
			var decoded protocol.PackedRow
			if decoded, packed, err = protocol.ReadPackedRow(packed); err != nil {
				return err
			}
			row.Value, row.valueRound = decoded.Value, g.round
		}
	}
	return nil
}

// takeKeys passes the keys of piece to the scans, and its phantoms to the checks.
func (g *listGroup) takeKeys(piece *listPiece, result *protocol.ListResult) error {
	if result == nil || len(result.Scans) != len(g.scans) || len(result.Phantoms) != len(g.checks) {
		return errListResult
	}
	for index, scan := range g.scans {
		scan.addKeys(result.Scans[index])
	}
	for index, check := range g.checks {
		if piece.isChecked {
			break
		} else if err := check.addPhantoms(piece, result.Phantoms[index], g.round, g.snapshot != nil); err != nil {
			return err
		}
	}
	for _, l := range g.lists {
		l.isShared = l.isShared || len(g.lists) > 1
		l.hasBusyPiece = l.hasBusyPiece || result.IsBusy
	}
	if result.LacksWriterIds {
		g.scanWriters = nil
	}
	return g.takeWriters(result)
}

// advanceLists ends the lists that are done.
func (g *listGroup) advanceLists() {
	for _, scan := range g.scans {
		scan.sortKeys()
	}
	for _, l := range g.lists {
		if l.roundCount.Add(1); g.isCursorLost && !l.needsScan {
			l.recordChangedKeys()
			l.startScan()
			l.hasLostCursor.Store(true)
			g.cursorLossTime = time.Now()
		}
	}
	if g.snapshot != nil {
		if g.isCursorLost && g.isShared {
			g.lists = slices.DeleteFunc(g.lists, func(l *list) bool { return l.hasLostCursor.Load() && g.client.submitToView(g.schema, l) })
		}
		g.advanceSnapshot()
		return
	}
	cursors := g.listCursors()
	g.endLists(func(l *list) (isDone bool, err error) {
		switch {
		case l.needsScan && l.scan != nil:
			l.writers = writerTracker{scanRound: g.round, scanWriters: g.scanWriters}
			l.firstPieces, err = cursors, l.finishScan(&g.rowTable)
		case !l.needsScan:
			if isDone, err = l.evaluate(&g.rowTable); !isDone || l.changingPiece == nil {
				l.lastPieces = cursors
			}
		}
		return isDone, err
	})
}

// endLists calls advance for each list, and removes those that are done, have failed or are canceled.
func (g *listGroup) endLists(advance func(*list) (isDone bool, err error)) {
	g.lists = slices.DeleteFunc(g.lists, func(l *list) bool {
		isDone, err := advance(l)
		l.hasSeenChanges.Store(l.changeCount > 0)
		if isDone = isDone || err != nil || l.isCanceled.Load(); isDone {
			l.done <- err
		}
		return isDone
	})
}

// resolveExpiredLocks ends the transactions of holders that have blocked a list for LockTimeout.
func (g *listGroup) resolveExpiredLocks(holders []*protocol.LockHolder) error {
	if len(holders) == 0 || len(g.lists) == 0 {
		g.lockTimes = nil
		return nil
	}
	lockTimes := map[string]time.Time{}
	for _, holder := range holders {
		id := string(holder.Transaction.GetId())
		lockTimes[id] = cmp.Or(g.lockTimes[id], time.Now())
	}
	g.lockTimes = lockTimes
	expired := slices.DeleteFunc(holders, func(holder *protocol.LockHolder) bool {
		return time.Since(lockTimes[string(holder.Transaction.GetId())]) < kvclient.LockTimeout &&
			g.client.Config.Now().UnixNano()-holder.PreparedAt < int64(kvclient.LockTimeout)
	})
	if len(expired) == 0 || !g.lists[0].isRelayed {
		return g.client.resolveLocks(g.client.Background, expired)
	}
	g.endLists(func(l *list) (bool, error) {
		if slices.ContainsFunc(l.watched, func(entry listEntry) bool { return entry.row.isLocked }) {
			return true, &lockError{expired}
		}
		return false, nil
	})
	return nil
}

// lockError ends a relayed list. Its router resolves the transactions, because a relay has no routes to their primaries.
type lockError struct{ holders []*protocol.LockHolder }

func (*lockError) Error() string { return "a prepared transaction has blocked the list" }

func (c *Reader) resolveLocks(ctx context.Context, holders []*protocol.LockHolder) error {
	return kvclient.RunUntilError(len(holders), func(index int) error {
		return c.ResolveLock(new(c.NewOperation(ctx)), holders[index])
	})
}
