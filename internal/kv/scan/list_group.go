package scan

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// A cycle admits the waiting lists and runs up to roundsPerCycle rounds: one for
	// keys, one for rows and one in case a row has changed.
	roundsPerCycle = 3
	// A round costs nearly the same for one list as for many. So while lists overlap, a cycle is
	// followed by a pause of cyclePauseFactor times its duration, which grows with the stores' load.
	cyclePauseFactor = 3
	maxCyclePause    = 25 * time.Millisecond
	// After a round of slowRoundDuration, the waiting lists join the next round instead of the next cycle.
	slowRoundDuration = 2 * maxCyclePause
	// For rescanDuration after a lost cursor, every round also scans for all lists, so that another loss costs one round instead
	// of two. The pieces of a hot seller change their leaders in waves. See journal/lists-during-moves.md.
	rescanDuration = time.Second

	// A list is starved at this age, if its rows have changed in at least this many rounds.
	StarvationTime       = 250 * time.Millisecond
	starvationRoundCount = 3 * roundsPerCycle
	// From lateListAge on, which follows a move or slow rounds, that many would not end before the timeout.
	lateListAge = 3 * StarvationTime
	// heldCyclePause lets the writes that precede a hold finish.
	heldCyclePause = time.Millisecond
)

// listGroupID identifies the lists that can share their rounds.
type listGroupID struct {
	tableID      uint32
	tableVersion uint64
	prefix       string
	// usesTimestamp is set only in the keys of listScheduler.groups.
	usesTimestamp bool
}

func getListGroupID(selection *protocol.Selection) listGroupID {
	return listGroupID{tableID: selection.TableId, tableVersion: selection.TableVersion, prefix: string(selection.Start)}
}

// listScheduler holds a Client's running listGroups.
type listScheduler struct {
	listCount, roundCount, holdCount, forwardCount prometheus.Counter
	viewListCount, viewLoadCount                   prometheus.Counter

	timestampSupport timestampSupport

	mu        sync.Mutex
	groups    map[listGroupID]*listGroup // Guarded by mu.
	demands   map[listGroupID]listDemand // Guarded by mu.
	sweepTime time.Time                  // When idle demands were last removed. Guarded by mu.

	viewDemands   map[viewID]*viewDemand // Guarded by mu, with their fields.
	viewCounts    map[listGroupID]int    // Of the running views. Guarded by mu.
	viewSweepTime time.Time              // Guarded by mu.
}

func newListScheduler(metrics promauto.Factory) *listScheduler {
	newCounter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &listScheduler{
		groups:        map[listGroupID]*listGroup{},
		demands:       map[listGroupID]listDemand{},
		viewCounts:    map[listGroupID]int{},
		viewDemands:   map[viewID]*viewDemand{},
		viewListCount: newCounter("hotsplit_kv_view_lists_total", "Lists that this router answered from a view."),
		viewLoadCount: newCounter("hotsplit_kv_view_loads_total", "Times that a piece sent a view its rows instead of its changes."),
		forwardCount: newCounter(
			"hotsplit_kv_lists_forwarded_total",
			"Lists that a store ran with those of other routers.",
		),
		listCount:  newCounter("hotsplit_kv_lists_total", "Lists that this router ran in rounds."),
		roundCount: newCounter("hotsplit_kv_list_rounds_total", "Rounds of requests that those lists shared."),
		holdCount: newCounter(
			"hotsplit_kv_list_holds_total",
			"Times that a starved list delayed the writes of its rows.",
		),
	}
}

// listGroup runs the rounds of lists of one table under one hash prefix, on one goroutine.
type listGroup struct {
	rowTable
	listSpan
	id       listGroupID
	isShared bool
	waiting  []*list // Guarded by listScheduler.mu.

	memory         backgroundMemory // Has no limit in a private group, whose rows its Scanner has charged.
	lists          []*list
	snapshot       *listSnapshot              // Nil unless the lists use a timestamp.
	scans          []*keyScan                 // Of the current round.
	checks         []*phantomCheck            // Of the current round.
	isCursorLost   bool                       // In the current round, by a piece that may have changed.
	cursorLossTime time.Time                  // When a lost cursor last made a list start again.
	scanWriters    map[protocol.WriterID]bool // Of the current round; see writerTracker.
	lockTimes      map[string]time.Time       // When each reported transaction was first seen, by id.
	holdID         uint64                     // Nonzero while the rounds hold writes.
	holdTime       time.Time                  // When the last hold began or ended.
}

// newListGroup retains selection.
func (c *Reader) newListGroup(schema *rowcodec.Schema, selection *protocol.Selection, usesTimestamp bool) *listGroup {
	g := &listGroup{
		rowTable: rowTable{schema: schema, rows: map[string]*watchedRow{}, writes: map[string][]rowWrite{}, round: 1},
		listSpan: c.newListSpan(selection),
	}
	if usesTimestamp {
		g.snapshot = &listSnapshot{}
	}
	return g
}

// submitList adds l to a view, or else to the group of its span.
func (c *Reader) submitList(schema *rowcodec.Schema, l *list) {
	if !c.submitToView(schema, l) {
		c.submitToGroup(schema, l)
	}
}

func (c *Reader) submitToGroup(schema *rowcodec.Schema, l *list) {
	id := getListGroupID(l.selection)
	id.usesTimestamp = l.usesTimestamp
	c.lists.mu.Lock()
	defer c.lists.mu.Unlock()
	g := c.lists.groups[id]
	if g == nil {
		g = c.newListGroup(schema, l.selection, l.usesTimestamp)
		g.startShared(id)
	}
	g.waiting = append(g.waiting, l)
}

// startShared makes g the group of id. The caller holds listScheduler.mu.
func (g *listGroup) startShared(id listGroupID) {
	c := g.client
	g.id, g.isShared, c.lists.groups[id] = id, true, g
	if g.memory.initialize(c.Config.Memory); c.Config.ListMemory != nil {
		g.memory.allowance = c.Config.ListMemory.NewAccount()
	}
	go g.run()
}

// admitLists returns false, and ends the group, if it has no list.
func (g *listGroup) admitLists() bool {
	scheduler := g.client.lists
	scheduler.mu.Lock()
	defer scheduler.mu.Unlock()
	if g.lists, g.waiting = append(g.lists, g.waiting...), nil; len(g.lists) == 0 {
		delete(scheduler.groups, g.id)
	} else if g.id.usesTimestamp {
		g.detachDelayedLists()
	}
	return len(g.lists) > 0
}

func (g *listGroup) hasWaitingLists() bool {
	g.client.lists.mu.Lock()
	defer g.client.lists.mu.Unlock()
	return len(g.waiting) > 0
}

// run returns once no list is left. Every request has a timeout, and so has every list's caller.
func (g *listGroup) run() {
	defer g.memory.releaseAll()
	for g.admitLists() {
		start, listCount := time.Now(), len(g.lists)
		g.runCycle()
		duration := time.Since(start)
		if slices.ContainsFunc(g.lists, (*list).isStarved) && time.Since(g.holdTime) > StarvationTime {
			g.runHeldCycles()
		}
		if listCount > 1 || len(g.lists) > 0 || g.hasWaitingLists() {
			_ = wait.Sleep(g.client.Background, min(cyclePauseFactor*duration, maxCyclePause))
		}
	}
}

func (g *listGroup) runCycle() {
	for roundCount := 0; roundCount < roundsPerCycle && len(g.lists) > 0; roundCount++ {
		startTime := time.Now()
		if err := g.runRound(); err != nil && !errors.Is(err, errStalePieces) {
			g.failLists(err)
		}
		if len(g.lists) > 0 && time.Since(startTime) >= slowRoundDuration {
			g.admitLists()
		}
	}
}

// failLists ends all lists. If the group's rows exceed the memory budget, each list goes on
// under its connection's account, so that a small one is not refused with the large ones.
func (g *listGroup) failLists(err error) {
	meanRowBytes := g.memory.releaseAll() / max(len(g.rows), 1)
	if sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
		err = ErrNeedsPages
	}
	for _, l := range g.lists {
		l.expectedPageBytes = min(meanRowBytes*len(l.watched), maxQueryBytes)
		l.done <- err
	}
	g.client.lists.mu.Lock()
	for _, l := range g.waiting {
		l.followsFailedRound.Store(true)
	}
	g.client.lists.mu.Unlock()
	g.lists = nil
	clear(g.rows) // They are no longer charged.
	for _, piece := range g.pieces {
		piece.knownRows, piece.newRows = nil, nil
	}
}

func (l *list) isStarved() bool {
	age := time.Since(l.startTime)
	return l.changeCount >= starvationRoundCount && age > StarvationTime || l.changeCount > 1 && age > lateListAge
}

// runHeldCycles asks the leaders to delay new writes of the watched rows until the starved lists are done.
//
// Without a trusted clock, nothing orders two writes on different partitions. So if rows on two of them
// never pause, no instant is known at which given versions of both were current. No result depends on a hold.
func (g *listGroup) runHeldCycles() {
	starved := slices.DeleteFunc(slices.Clone(g.lists), func(l *list) bool { return !l.isStarved() })
	isRunning := func(l *list) bool { return slices.Contains(g.lists, l) }
	g.client.lists.holdCount.Inc()
	g.holdID, g.holdTime = protocol.NewHoldID(g.client.Config.Now()), time.Now()
	for {
		g.runCycle()
		if !slices.ContainsFunc(starved, isRunning) || time.Since(g.holdTime) > protocol.MaxHoldDuration {
			break
		}
		_ = wait.Sleep(g.client.Background, heldCyclePause)
	}
	g.holdID, g.holdTime = 0, time.Now()
	if len(g.lists) == 0 {
		_ = g.runRound() // A hold that this does not reach ends by itself.
	} else {
		g.runCycle()
	}
}
