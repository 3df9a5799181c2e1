package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// A view keeps viewDepthFactor times the rows that its lists have needed, within these limits.
	viewDepthFactor = 2
	maxViewDepth    = 32 << 10
	maxViewBytes    = 16 << 20
	// maxViewQueueBytes limits the changes that wait for a late piece.
	maxViewQueueBytes = 32 << 20
	// maxViewMissCount is by how many the lists that a view has passed to a group may outnumber those that it has answered.
	maxViewMissCount = 32
	// minReloadInterval limits how often a view whose rows have left it is loaded again.
	minReloadInterval = time.Second
)

var errViewUnused = errors.New("a view answers too few of its lists")

// listView keeps the last rows of one index range current, and answers the lists of that range from memory, whatever their
// filters, limits and pages. While lists wait, it polls every piece for its changes at a bounded rate. See journal/list-views.md.
//
// Invariant: rows has the known writes up to timestamp, in the order of apply timestamps. A list is answered only while all
// pieces are known up to timestamp, and that has reached every write which any piece had when its first poll after the list arrived.
//
// One goroutine owns it.
type listView struct {
	listSpan
	ctx         context.Context // Ends with the view.
	gapReads    chan *gapRead
	probes      chan chan<- protocol.ViewHealth
	demand      *viewDemand
	arrivals    chan struct{} // Has a value after demand has got its first waiting list.
	polls       chan *viewPoll
	memory      *memorybudget.Account // Of Config.ListMemory.
	charge      memorybudget.Charge
	maxRowBytes int

	rows      viewRows
	timestamp hlc.Timestamp
	queue     viewQueue
	ages      ageTracker
	states    []*viewPiece // For each of pieces.
	batches   []*viewBatch // In the order of their arrival.

	rounds              []*viewRound  // Those in progress.
	roundDuration       time.Duration // Of the last one that has ended.
	roundCount          int
	roundTime, paceTime time.Time     // The start of the last round, and the earliest of the next one.
	roundTimestamp      hlc.Timestamp // Every piece closes at least this one in the last round.
	isThrottled         bool          // The next round waits for those in progress.
	mayAdvance          bool          // A list may have become ready.
	attemptRound        int           // The last round that all pieces had answered when advance ran.

	depth, loadedDepth int // In rows.
	loadTime           time.Time
	loadedRowCount     int
	missCount          int
	hasBusyPiece       bool
}

// viewBatch is the lists that arrived between two rounds.
type viewBatch struct {
	lists      []*list
	firstRound int
	// cursors has the first answer of each piece from firstRound on, unless it counts in missingCount.
	cursors        []pieceCursor
	missingCount   int
	startTimestamp hlc.Timestamp // The highest of those answers.
	attemptCount   int           // Of the later rounds in which writes have delayed the lists.
	attemptTime    time.Time     // Of the first of those.
}

func (c *Reader) newListView(schema *rowcodec.Schema, selection *protocol.Selection, upper []byte, demand *viewDemand) *listView {
	span := selection.CloneVT()
	span.Lower, span.Upper, span.Filter = span.Lower[:rowcodec.IndexIDLength], upper, nil
	v := &listView{listSpan: c.newListSpan(span), demand: demand, arrivals: make(chan struct{}, 1), polls: make(chan *viewPoll, 64)}
	v.rows.schema, v.gapReads, v.probes = schema, make(chan *gapRead), make(chan chan<- protocol.ViewHealth)
	v.clearRows()
	v.memory, v.maxRowBytes = c.Config.ListMemory.NewAccount(), maxViewBytes
	return v
}

// clearRows makes the next round load all pieces.
func (v *listView) clearRows() {
	for _, state := range v.states {
		state.index = -1
	}
	schema := v.rows.schema
	v.rows = viewRows{schema: schema, index: findScannedIndex(schema, v.span), frontier: v.span.Lower, byKey: map[string]*viewRow{}}
	v.timestamp, v.queue, v.states, v.pieces, v.loadedRowCount = 0, viewQueue{}, nil, nil, -1
}

// run returns once no list has arrived for viewIdleTimeout.
func (v *listView) run() {
	ctx, cancel := context.WithCancel(v.client.Background)
	defer cancel()
	v.ctx = ctx
	defer v.memory.Release(&v.charge)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for hasArrivals := true; ; {
		wakeTime := v.getNextRoundTime()
		isIdle := !hasArrivals && len(v.batches) == 0
		if isIdle {
			wakeTime = v.roundTime.Add(viewIdleTimeout)
		}
		var err error
		if delay := time.Until(wakeTime); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-v.arrivals:
				hasArrivals = true
			case poll := <-v.polls:
				err = v.takePolls(poll)
			case read := <-v.gapReads:
				v.finishGapRead(read)
			case answer := <-v.probes:
				answer <- v.getHealth()
			case <-ctx.Done():
				err = ctx.Err()
			}
		} else if lists := v.takeWaitingLists(isIdle); len(lists)+len(v.batches) > 0 {
			hasArrivals, err = false, v.startRound(lists)
		} else if hasArrivals = false; isIdle {
			return
		}
		if err != nil {
			v.abort()
			return
		}
	}
}

// takePolls finishes first and the other polls that have ended, and answers the lists that are ready.
func (v *listView) takePolls(first *viewPoll) error {
	err := v.finishPoll(first)
	for count := len(v.polls); count > 0 && err == nil; count-- {
		err = v.finishPoll(<-v.polls)
	}
	if err != nil {
		return err
	}
	if v.mayAdvance {
		v.mayAdvance = false
		v.advance()
		v.removeLists(func(_ *viewBatch, l *list) bool { return l.isCanceled.Load() })
	}
	if v.missCount > maxViewMissCount {
		return errViewUnused
	}
	return v.chargeMemory()
}

// chargeMemory returns an error if the budget does not even cover half of the rows.
//
// The changes that wait for a late piece may fill it. The rows then move ahead to the last round, and are trimmed.
// No list is answered, and no round starts, until that piece has followed.
func (v *listView) chargeMemory() error {
	charge := func() error { return v.memory.TrySet(&v.charge, v.rows.byteCount+v.queue.byteCount) }
	if v.queue.byteCount <= maxViewQueueBytes && charge() == nil {
		return nil
	}
	v.timestamp, v.isThrottled = max(v.timestamp, v.roundTimestamp), true
	v.queue.applyChanges(&v.rows, v.timestamp)
	if v.rows.trimRows(v.depth, v.maxRowBytes); charge() == nil {
		return nil
	}
	v.maxRowBytes = v.rows.byteCount / 2
	v.rows.trimRows(v.depth, v.maxRowBytes)
	return charge()
}

// startBatch makes batch wait for the next round.
func (v *listView) startBatch(batch *viewBatch) {
	batch.firstRound, batch.cursors, batch.missingCount = v.roundCount+1, make([]pieceCursor, len(v.states)), max(len(v.states), 1)
}

// recordAnswer gives the state of piece to the batches that preceded its poll of round.
func (v *listView) recordAnswer(piece *viewPiece, round int) {
	for _, batch := range v.batches {
		if batch.missingCount > 0 && piece.answeredRound < batch.firstRound && batch.firstRound <= round {
			batch.cursors[piece.index], batch.startTimestamp = piece.startCursor, max(batch.startTimestamp, piece.startTimestamp)
			batch.missingCount--
			v.mayAdvance = v.mayAdvance || batch.missingCount == 0
		}
	}
	piece.answeredRound = round
}

// removeLists removes the lists for which isEnded returns true.
func (v *listView) removeLists(isEnded func(*viewBatch, *list) bool) {
	v.batches = slices.DeleteFunc(v.batches, func(batch *viewBatch) bool {
		batch.lists = slices.DeleteFunc(batch.lists, func(l *list) bool { return isEnded(batch, l) })
		return len(batch.lists) == 0
	})
}

// recordNewLeader gives the waiting lists more time.
func (v *listView) recordNewLeader() {
	for _, batch := range v.batches {
		for _, l := range batch.lists {
			l.hasMetNewLeader.Store(true)
		}
	}
}

func (v *listView) getHealth() protocol.ViewHealth {
	health, timelyCount := protocol.ViewHealth_VIEW_HEALTHY, 0
	for _, piece := range v.states {
		if piece.pollCount > 0 && time.Since(piece.answerTime) > kvclient.FanOutTimeout {
			health = protocol.ViewHealth_VIEW_LACKS_PIECES
		} else if piece.answerDelay < probeTimeout {
			timelyCount++
		}
	}
	if 2*timelyCount <= len(v.states) {
		return protocol.ViewHealth_VIEW_SLOW
	}
	return health
}

// failLists ends the lists that have waited for the whole timeout of a poll of round.
func (v *listView) failLists(round int, err error) {
	v.removeLists(func(batch *viewBatch, l *list) bool {
		if batch.firstRound > round {
			l.followsFailedRound.Store(true)
			return false
		}
		l.done <- err
		return true
	})
}

// advance raises timestamp as far as all pieces are known, and answers the lists that it has reached.
func (v *listView) advance() {
	if len(v.states) == 0 {
		return
	}
	timestamp, answeredRound := unknownTimestamp, v.roundCount
	for _, piece := range v.states {
		timestamp, answeredRound = min(timestamp, piece.getCompleteTimestamp(v.ages.agedTimestamp)), min(answeredRound, piece.answeredRound)
	}
	// An earlier timestamp may be outside the bounds of all writes. Those of a gap cover most timestamps.
	timestamp = findTimestampOutside(v.queue.loads, timestamp)
	if exact := v.queue.findExactTimestamp(timestamp); exact < timestamp && exact > v.timestamp {
		if v.moveRows(exact); len(v.states) == 0 {
			return
		}
	}
	if timestamp >= max(v.timestamp, 1) {
		v.moveRows(timestamp)
	}
	if answeredRound > v.attemptRound {
		v.attemptRound = answeredRound
		v.passStarvedLists()
	}
}

func (v *listView) moveRows(timestamp hlc.Timestamp) {
	v.timestamp = timestamp
	v.answerLists(v.queue.applyChanges(&v.rows, timestamp))
}

func (v *listView) answerLists(uncertain []viewChange) {
	for _, piece := range v.states {
		for _, prepared := range piece.prepared {
			if prepared.earliest <= v.timestamp {
				uncertain = append(uncertain, prepared)
			}
		}
	}
	if v.loadedRowCount < 0 {
		v.loadedRowCount = min(len(v.rows.sorted), v.loadedDepth)
	}
	needsLoad := false
	v.removeLists(func(batch *viewBatch, l *list) bool {
		if batch.missingCount > 0 || batch.startTimestamp > v.timestamp {
			return false
		}
		isComplete, err := v.rows.collectRows(l)
		switch {
		case err == nil && !isComplete && v.deepen(l):
			needsLoad = true
			return false
		case err != nil || !isComplete || countRowBytes(l.rows) > cmp.Or(l.byteLimit, maxQueryBytes):
			v.passToGroup(l)
		case v.isUncertain(l, uncertain, batch.startTimestamp):
			return false
		default:
			v.clearOutdatedVersions(batch)
			l.firstPieces, l.lastPieces, l.isShared, l.hasBusyPiece = batch.cursors, batch.cursors, true, v.hasBusyPiece
			v.missCount = max(v.missCount-1, 0)
			v.client.lists.viewListCount.Inc()
			l.done <- nil
		}
		return true
	})
	if v.rows.trimRows(v.depth, v.maxRowBytes); needsLoad {
		v.clearRows()
	}
	v.hasBusyPiece = false
}

// clearOutdatedVersions keeps a query from taking the rows for one state of one partition, if they may be later than the cursors of batch.
func (v *listView) clearOutdatedVersions(batch *viewBatch) {
	version := batch.cursors[0].version
	if version != (PartitionVersion{}) && version == batch.cursors[len(batch.cursors)-1].version &&
		slices.ContainsFunc(v.states, func(piece *viewPiece) bool { return piece.version != version }) {
		batch.cursors = slices.Clone(batch.cursors) // Earlier lists share them.
		batch.cursors[0].version = PartitionVersion{}
	}
}

// isUncertain reports whether one of changes, which l.rows lacks, may belong to its result.
func (v *listView) isUncertain(l *list, changes []viewChange, startTimestamp hlc.Timestamp) bool {
	if len(changes) == 0 {
		return false
	}
	listed := l.getListedRange()
	return slices.ContainsFunc(changes, func(change viewChange) bool {
		if !change.mayPrecede(startTimestamp) {
			return false
		}
		old := v.rows.byKey[change.row.getMapKey()]
		return containsSuffix(listed, change.row.sortKey) || old != nil && containsSuffix(listed, old.sortKey)
	})
}

// deepen follows a list that needs more rows than the view has. It reports whether a new load of all pieces may find them.
func (v *listView) deepen(l *list) bool {
	rowCount, neededCount := len(v.rows.sorted), v.rows.estimateDepth(l)
	if neededCount > maxViewDepth || rowCount > 0 && v.rows.byteCount/rowCount > v.maxRowBytes/neededCount {
		return false
	}
	v.depth = min(max(v.depth, viewDepthFactor*neededCount), maxViewDepth)
	if rowCount < v.loadedRowCount/2 && time.Since(v.loadTime) > minReloadInterval {
		return true
	}
	// A load that has returned fewer rows than loadedDepth was limited by the size of a page.
	return v.depth > v.loadedDepth && v.loadedRowCount > v.loadedDepth/2
}

// passStarvedLists gives the lists that writes keep delaying to a group, which resolves old locks and can hold writes.
// It keeps those that wait for new leaders, which would restart a group.
func (v *listView) passStarvedLists() {
	hasNewLog := slices.ContainsFunc(v.queue.loads, func(change viewChange) bool { return change.load.hasNewLog })
	hasOverflow := slices.ContainsFunc(v.queue.loads, func(change viewChange) bool { return !change.load.hasNewLog })
	for _, batch := range v.batches {
		if batch.missingCount == 0 && (!hasNewLog || hasOverflow) {
			batch.attemptCount, batch.attemptTime = batch.attemptCount+1, cmp.Or(batch.attemptTime, time.Now())
		}
	}
	v.removeLists(func(batch *viewBatch, l *list) bool {
		if hasNewLog && v.timestamp != 0 {
			l.hasSeenChanges.Store(true)
		}
		isStarved := hasOverflow && batch.attemptCount >= roundsPerCycle ||
			batch.attemptCount >= starvationRoundCount && time.Since(batch.attemptTime) > StarvationTime
		if isStarved {
			l.roundCount.Add(int64(batch.attemptCount))
			v.passToGroup(l)
		}
		return isStarved
	})
}

func (v *listView) passToGroup(l *list) {
	v.missCount++
	l.rows = nil
	v.client.submitToGroup(v.rows.schema, l)
}
