package scan

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// The rounds of a view start at intervals of roundIntervalPerPiece times its pieces, within these bounds.
	roundIntervalPerPiece = 600 * time.Microsecond
	minRoundInterval      = 8 * time.Millisecond
	maxRoundInterval      = 40 * time.Millisecond
	// The interval is also busyIntervalFactor times the duration of a round, which grows with the stores' load, up to maxCyclePause.
	busyIntervalFactor = 2
	// Rounds overlap, so that a list waits for a slow piece once. About this many start while a poll is unanswered.
	roundsPerRoundTrip = 4
	maxOverlapInterval = 150 * time.Millisecond
	maxPiecePollCount  = 16
	// maxPrepareAge is how long a prepared write keeps the timestamp of a view back. After that it delays only the lists of its row.
	maxPrepareAge = StarvationTime
)

var errViewRefused = errors.New("a piece cannot report the changes of a view")

// viewPiece is what a view knows of one piece. Its cursor is nil until the rows are loaded.
//
// Invariant: the view's rows and queue have every write of the piece up to closedTimestamp, except those in prepared.
type viewPiece struct {
	*listPiece
	index           int // In listView.states, or -1 once the piece is replaced.
	closedTimestamp hlc.Timestamp
	prepared        []viewChange
	// startTimestamp bounds the writes before startCursor, and those that were applied or prepared when the last poll arrived.
	startTimestamp hlc.Timestamp
	startCursor    pieceCursor
	writeTimestamp hlc.Timestamp // Bounds those of prepared, and of all writes before the cursor.
	loadTimestamp  hlc.Timestamp
	logStore       *partitionmap.Store // Presumably has the log of the cursor. It may be nil.
	loadRound      int                 // The last one that had started when the load arrived.
	answeredRound  int
	answerTime     time.Time
	answerDelay    time.Duration // From the start of its round.
	answeredTerm   uint64        // The viewPoll.term of the last answer.
	pollCount      int           // Of those in progress.
}

// getCompleteTimestamp returns the timestamp up to which all writes are known, apart from those that were prepared before agedTimestamp.
func (p *viewPiece) getCompleteTimestamp(agedTimestamp hlc.Timestamp) hlc.Timestamp {
	timestamp := p.closedTimestamp
	for _, prepared := range p.prepared {
		if agedTimestamp <= prepared.earliest && prepared.earliest <= timestamp {
			timestamp = max(prepared.earliest, 1) - 1
		}
	}
	return timestamp
}

// ageTracker finds a timestamp that is older than maxPrepareAge. The difference of
// two timestamps does not suffice: hybrid clocks stand still while they are ahead of the wall time.
type ageTracker struct {
	agedTimestamp, sampledTimestamp hlc.Timestamp
	sampleTime                      time.Time
}

func (t *ageTracker) recordTimestamp(timestamp hlc.Timestamp, now time.Time) {
	t.agedTimestamp = max(t.agedTimestamp, timestamp-min(timestamp, hlc.Timestamp(maxPrepareAge)))
	if now.Sub(t.sampleTime) >= maxPrepareAge {
		t.agedTimestamp, t.sampledTimestamp, t.sampleTime = max(t.agedTimestamp, t.sampledTimestamp), timestamp+1, now
	}
}

// viewRound is one poll of each piece.
type viewRound struct {
	number    int
	startTime time.Time
	pollCount int // Of those in progress.
}

// viewPoll is one request for the changes of a piece.
type viewPoll struct {
	piece    *viewPiece
	round    *viewRound
	step     *protocol.ListStep
	version  PartitionVersion
	term     uint64              // Of the piece's route, at the end of the poll.
	store    *partitionmap.Store // Has presumably answered. It may be nil.
	response *protocol.ReadResponse
	err      error
}

// getNextRoundTime allows two rounds without an interval after a pause, so that a single list does not wait for one.
func (v *listView) getNextRoundTime() time.Time {
	if len(v.rounds) == 0 {
		return v.paceTime
	} else if v.isThrottled {
		return time.Now().Add(time.Hour) // Each poll has a timeout.
	}
	interval := max(v.getRoundInterval(), min(v.roundTime.Sub(v.rounds[0].startTime)/(roundsPerRoundTrip-1), maxOverlapInterval))
	return v.roundTime.Add(interval)
}

func (v *listView) getRoundInterval() time.Duration {
	interval := min(max(time.Duration(len(v.states))*roundIntervalPerPiece, minRoundInterval), maxRoundInterval)
	return max(interval, min(busyIntervalFactor*v.roundDuration, maxCyclePause))
}

// updateStates follows the routes. A new piece inherits the timestamp up to which the replaced ones are known.
func (v *listView) updateStates() error {
	if err := v.updatePieces(); err != nil {
		return err
	}
	if slices.EqualFunc(v.states, v.pieces, func(state *viewPiece, piece *listPiece) bool { return state.listPiece == piece }) {
		return nil
	}
	oldStates := v.states
	for _, old := range oldStates {
		old.index = -1
	}
	v.states = make([]*viewPiece, len(v.pieces))
	for index, piece := range v.pieces {
		v.states[index] = &viewPiece{listPiece: piece, index: index, answeredTerm: piece.term}
		if len(oldStates) > 0 {
			v.states[index].closedTimestamp = unknownTimestamp
		}
	}
	for _, old := range oldStates {
		for index := v.findPiece(old.start); index < len(v.pieces) && bytes.Compare(v.pieces[index].start, old.end) < 0; index++ {
			if state := v.states[index]; state.listPiece == old.listPiece {
				v.states[index], old.index = old, index
			} else {
				state.closedTimestamp = min(state.closedTimestamp, old.getCompleteTimestamp(0))
			}
		}
	}
	for _, batch := range v.batches {
		if batch.missingCount > 0 {
			v.startBatch(batch)
		}
	}
	return nil
}

// startRound admits lists, and polls the pieces.
func (v *listView) startRound(lists []*list) error {
	if len(lists) > 0 {
		batch := &viewBatch{lists: lists}
		v.batches = append(v.batches, batch)
		v.startBatch(batch)
		for _, l := range lists {
			v.depth = max(v.depth, viewDepthFactor*l.limit)
		}
	}
	if len(v.states) == 0 {
		v.loadedDepth, v.loadTime = v.depth, time.Now()
	}
	if err := v.updateStates(); err != nil {
		return err
	}
	v.roundCount++
	v.client.lists.roundCount.Inc()
	v.roundTime, v.roundTimestamp, v.isThrottled = time.Now(), v.client.getListTimestamp(), false
	v.ages.recordTimestamp(v.roundTimestamp, v.roundTime)
	if v.paceTime = v.paceTime.Add(v.getRoundInterval()); v.paceTime.Before(v.roundTime) {
		v.paceTime = v.roundTime
	}
	round := &viewRound{number: v.roundCount, startTime: v.roundTime}
	isAhead := v.findPiecesAhead()
	for _, piece := range v.states {
		if isAhead(piece) {
			continue
		} else if piece.pollCount == 0 || piece.cursor != nil && piece.pollCount < maxPiecePollCount {
			v.startPoll(piece, round)
		}
	}
	if round.pollCount > 0 {
		v.rounds = append(v.rounds, round)
	}
	return nil
}

// findPiecesAhead selects the pieces that need no poll, because they have told all that the lists need and others have not.
func (v *listView) findPiecesAhead() (isAhead func(*viewPiece) bool) {
	neededTimestamp, neededRound := v.timestamp, 0
	for _, batch := range v.batches {
		neededTimestamp, neededRound = max(neededTimestamp, batch.startTimestamp), max(neededRound, batch.firstRound)
	}
	for _, change := range v.queue.loads {
		neededTimestamp = max(neededTimestamp, change.latest)
	}
	isBehind := func(piece *viewPiece) bool {
		return piece.closedTimestamp < neededTimestamp || piece.answeredRound < neededRound
	}
	hasLatePiece := slices.ContainsFunc(v.states, func(piece *viewPiece) bool { return piece.pollCount > 0 && isBehind(piece) })
	return func(piece *viewPiece) bool {
		return hasLatePiece && !isBehind(piece) && piece.pollCount == 0 && piece.cursor != nil && len(piece.prepared) == 0
	}
}

func (v *listView) startPoll(piece *viewPiece, round *viewRound) {
	request, schema, generation := newListRequest(v.span, piece.start, piece.end), v.rows.schema, piece.generation
	step := request.List
	step.LogId, step.Position, step.Timestamp = piece.cursor.GetLogId(), piece.cursor.GetPosition(), uint64(v.roundTimestamp)
	step.View = &protocol.ListRange{Lower: v.rows.frontier, Upper: v.span.Upper, RowLimit: uint32(estimatePieceRows(v.span, v.depth, piece.share, 0))}
	piece.pollCount++
	round.pollCount++
	poll := &viewPoll{piece: piece, round: round, step: step}
	go func() {
		if poll.response, poll.err = v.readPiece(v.client.NewOperation(v.ctx), schema, request, generation); poll.err == nil {
			poll.version = getVersion(request, poll.response)
		}
		if entry := v.client.Routes.Find(request.Key); entry != nil {
			poll.store, poll.term = entry.GetLeader()
		}
		select {
		case v.polls <- poll:
		case <-v.ctx.Done():
		}
	}()
}

// finishPoll returns an error that ends the view.
func (v *listView) finishPoll(poll *viewPoll) error {
	piece, number := poll.piece, poll.round.number
	piece.pollCount--
	if poll.round.pollCount--; poll.round.pollCount == 0 {
		v.rounds = slices.DeleteFunc(v.rounds, func(round *viewRound) bool { return round == poll.round })
		v.mayAdvance, v.roundDuration = true, time.Since(poll.round.startTime)
	}
	switch {
	case piece.index < 0 || number < piece.answeredRound || errors.Is(poll.err, errStalePieces):
		return nil
	case sqlerror.HasCode(poll.err, sqlerror.Retryable):
		if poll.term == piece.answeredTerm { // Otherwise the poll has spent its time on the way to a new leader.
			v.failLists(number, poll.err)
		}
		return nil
	case poll.err != nil:
		return poll.err
	}
	result := poll.response.List
	if result.GetView() == nil || result.View.IsRefused || poll.response.ChangeCursor == nil || result.IsCursorLost && len(result.Scans) != 1 {
		return errViewRefused
	}
	switch v.hasBusyPiece = v.hasBusyPiece || result.IsBusy; {
	case result.IsCursorLost && piece.cursor != nil && number <= piece.loadRound:
		return nil // The poll had the cursor that a load has replaced.
	case result.IsCursorLost:
		if err := v.addLoad(piece, poll); err != nil {
			return err
		}
	case piece.cursor == nil || piece.cursor.LogId != poll.step.LogId || piece.cursor.Position < poll.step.Position:
		return nil
	case piece.cursor.Position <= poll.response.ChangeCursor.Position:
		v.addChanges(piece, poll)
	default: // An earlier poll has read a later state.
		piece.startTimestamp, piece.startCursor = piece.writeTimestamp, piece.pieceCursor
	}
	v.recordAnswer(piece, number)
	if poll.term != piece.answeredTerm {
		v.recordNewLeader()
	}
	piece.answerTime, piece.answerDelay, piece.answeredTerm = time.Now(), time.Since(poll.round.startTime), poll.term
	return nil
}

// convertChange returns a change that follows the load of loadTimestamp.
func (v *listView) convertChange(encoded *protocol.ViewChange, loadTimestamp hlc.Timestamp) viewChange {
	change := newViewChange(encoded)
	change.isExact = change.isExact && change.earliest > v.timestamp && change.latest >= loadTimestamp
	change.latest = max(change.latest, loadTimestamp)
	return change
}

// addChanges skips those that an overlapping poll has returned.
func (v *listView) addChanges(piece *viewPiece, poll *viewPoll) {
	result := poll.response.List
	for _, encoded := range result.View.Changes {
		if encoded.Position >= piece.cursor.Position {
			v.queue.addChange(v.convertChange(encoded, piece.loadTimestamp))
		}
	}
	if result.LacksWriterIds {
		piece.writeTimestamp = v.client.getListTimestamp()
	}
	if piece.setState(poll); result.LacksWriterIds {
		return
	}
	// A list then needs no further answer of the piece that its poll has reached last.
	piece.startTimestamp = max(hlc.Timestamp(result.View.StartTimestamp), min(piece.writeTimestamp, piece.closedTimestamp), piece.loadTimestamp)
	if position := result.View.StartPosition; position != piece.cursor.Position {
		piece.startCursor.cursor, piece.startCursor.version = piece.cursor.CloneVT(), PartitionVersion{}
		piece.startCursor.cursor.Position = position
	}
}

func (v *listView) addLoad(piece *viewPiece, poll *viewPoll) error {
	found, logID := poll.response.List.Scans[0], poll.response.ChangeCursor.LogId
	load := &viewLoad{start: piece.start, end: piece.end, frontier: bytes.Clone(found.LastSuffix), hasNewLog: logID != poll.step.LogId}
	if err := protocol.VisitPackedRows(found.Rows, func(packed protocol.PackedRow) {
		row := newViewRow(packed.Key, newScannedRow(v.span, Descending, packed).sortKey, packed.Value)
		load.rows, load.byteCount = append(load.rows, row), load.byteCount+row.getSizeBytes()
	}); err != nil || found.IsRefused {
		return errViewRefused
	}
	v.client.lists.viewLoadCount.Inc()
	slices.Reverse(load.rows)
	readTimestamp := cmp.Or(hlc.Timestamp(poll.response.List.View.ReadTimestamp), v.client.getListTimestamp())
	if load.hasNewLog {
		v.startGapRead(piece, poll, load)
	}
	piece.logStore = poll.store
	piece.loadTimestamp, piece.loadRound = max(readTimestamp, piece.writeTimestamp, piece.closedTimestamp), v.roundCount
	v.queue.addChange(viewChange{load: load, earliest: piece.getCompleteTimestamp(0) + 1, latest: piece.loadTimestamp})
	piece.writeTimestamp = piece.loadTimestamp
	piece.setState(poll)
	return nil
}

func (p *viewPiece) setState(poll *viewPoll) {
	result := poll.response.List.View
	p.cursor, p.version, p.prepared = poll.response.ChangeCursor, poll.version, nil
	p.closedTimestamp, p.writeTimestamp = hlc.Timestamp(result.ClosedTimestamp), max(p.writeTimestamp, hlc.Timestamp(result.WriteTimestamp))
	p.startTimestamp, p.startCursor = p.writeTimestamp, p.pieceCursor
	for _, encoded := range result.Prepared {
		p.prepared = append(p.prepared, viewChange{row: newViewRow(encoded.Key, encoded.SortKey, nil), earliest: hlc.Timestamp(encoded.Earliest), latest: unknownTimestamp})
	}
}
