package history

import (
	"cmp"
	"slices"
	"time"
)

// rowChecker checks the operations on one order in O(n log n), at any
// concurrency. A version only grows, so each observation has a lower bound (what
// was acknowledged or observed before it started) and an upper bound (the writes
// that started before it ended and were not refused).
type rowChecker struct {
	report     *Report
	initial    InitialState
	scanned    ScannedOrder
	final      Operation
	operations []*Operation // Includes &final.

	// Buffers reused between rows.
	events  []event
	floors  []floor // The floor at the start of each operation.
	updates []updateRecord
}

type event struct {
	time  time.Duration
	index int32
	isEnd bool
}

// floor is the oldest state that an operation starting now may observe.
type floor struct {
	version    int32
	amendCount int32
	isDeleted  bool
	// An update that was acknowledged before this time has been overwritten.
	overwrittenBefore time.Duration
}

type updateRecord struct {
	*Operation
	observedVersion int32 // Zero until a read returns the update's token.
}

// rowState is the state of the sweep over one row's events.
type rowState struct {
	floor             floor
	mayExist          bool
	acknowledgedCount int32
	startedCount      int32 // Updates that may have been applied.
	place             *Operation
	// The counts of updates with ChangesItems.
	acknowledgedAmendCount, startedAmendCount int32

	mayBeDeleted       bool
	acknowledgedDelete *Operation
}

func (c *rowChecker) checkRow(initial InitialState) {
	c.sortEvents()
	c.initial = initial
	updateCount, amendCount := max(initial.Version, 0), int32(initial.AmendCount)
	state := rowState{
		floor: floor{version: initial.Version, amendCount: amendCount}, mayExist: initial.Version != Absent,
		acknowledgedCount: updateCount, startedCount: updateCount,
		acknowledgedAmendCount: amendCount, startedAmendCount: amendCount,
	}
	for _, event := range c.events {
		operation := c.operations[event.index]
		if !event.isEnd {
			c.floors[event.index] = state.floor
			state.recordStart(operation)
		} else if operation.Outcome == Acknowledged && !c.checkEnd(&state, operation, c.floors[event.index]) {
			return // Later violations on this row are likely to have the same cause.
		}
	}
	c.checkDistinctVersions()
}

func (c *rowChecker) sortEvents() {
	c.events, c.updates = c.events[:0], c.updates[:0]
	c.floors = slices.Grow(c.floors[:0], len(c.operations))[:len(c.operations)]
	for index, operation := range c.operations {
		c.events = append(c.events, event{operation.Start, int32(index), false}, event{operation.End, int32(index), true})
		if operation.Kind == Update {
			c.updates = append(c.updates, updateRecord{Operation: operation})
		}
	}
	// At equal times starts come first, so the operations count as concurrent.
	slices.SortFunc(c.events, func(a, b event) int {
		if a.time != b.time || a.isEnd == b.isEnd {
			return cmp.Compare(a.time, b.time)
		} else if a.isEnd {
			return 1
		}
		return -1
	})
	slices.SortFunc(c.updates, func(a, b updateRecord) int { return cmp.Compare(a.Token, b.Token) })
}

func (s *rowState) recordStart(operation *Operation) {
	switch {
	case operation.Kind == Place:
		s.place = operation
		s.mayExist = s.mayExist || operation.Outcome != Refused
	case operation.Kind == Update && mayHaveWritten(operation):
		s.startedCount++
		if operation.ChangesItems {
			s.startedAmendCount++
		}
	case operation.Kind == Delete && mayHaveWritten(operation):
		s.mayBeDeleted = true
	}
}

func mayHaveWritten(update *Operation) bool {
	return update.Outcome != Refused && update.Version != Absent
}

// checkEnd checks an acknowledged operation and raises the floor. It returns
// false after a violation.
func (c *rowChecker) checkEnd(state *rowState, operation *Operation, atStart floor) bool {
	switch {
	case operation.Version == Absent:
		return c.checkAbsence(state, operation, atStart)
	case atStart.isDeleted:
		return c.addViolation(classifyOldState(operation), operation, "but the order had been deleted")
	case !state.mayExist && state.place != nil:
		return c.addViolation(RefusedButPresent, operation, "after %s", state.place)
	case !state.mayExist:
		return c.addViolation(WrongValue, operation, "but the order had not been placed")
	}
	state.floor.version = max(state.floor.version, 0)
	switch operation.Kind {
	case Place:
		return true
	case ReadItems:
		return c.checkAmendCount(state, operation, operation.Version, atStart)
	case Delete:
		if state.acknowledgedDelete != nil {
			return c.addViolation(Doubled, operation, "and %s both found the order", state.acknowledgedDelete)
		}
		state.acknowledgedDelete, state.floor.isDeleted = operation, true
		return true
	case scan:
		if !c.checkScannedAmendCounts(state, atStart) {
			return false
		}
	case Update:
		if operation.ChangesItems {
			state.acknowledgedAmendCount++
			state.floor.amendCount = max(state.floor.amendCount, atStart.amendCount+1, state.acknowledgedAmendCount)
		}
		state.acknowledgedCount++
		state.floor.version = max(state.floor.version, max(atStart.version, 0)+1, state.acknowledgedCount)
		state.floor.overwrittenBefore = max(state.floor.overwrittenBefore, operation.Start)
		return true
	}
	state.floor.version = max(state.floor.version, operation.Version)
	return c.checkToken(operation, atStart) && c.checkVersion(state, operation, atStart)
}

// checkAmendCount checks an observed number of updates with ChangesItems.
func (c *rowChecker) checkAmendCount(state *rowState, read *Operation, count int32, atStart floor) bool {
	state.floor.amendCount = max(state.floor.amendCount, count)
	switch {
	case count < atStart.amendCount:
		return c.addViolation(classifyOldState(read), read,
			"with %d updates of the items, expected at least %d", count, atStart.amendCount)
	case count > state.startedAmendCount:
		return c.addViolation(Doubled, read,
			"with %d updates of the items, expected at most %d", count, state.startedAmendCount)
	}
	return true
}

// checkScannedAmendCounts relies on the scan of the items starting after that of the orders.
func (c *rowChecker) checkScannedAmendCounts(state *rowState, atStart floor) bool {
	orderCount, itemCount := int32(c.scanned.AmendCount), int32(c.scanned.ItemAmendCount)
	return c.checkAmendCount(state, &c.final, orderCount, atStart) &&
		(c.scanned.ItemRowCount == 0 || c.checkAmendCount(state, &c.final, itemCount, floor{amendCount: orderCount}))
}

func (c *rowChecker) checkAbsence(state *rowState, operation *Operation, atStart floor) bool {
	if state.mayBeDeleted {
		state.floor.isDeleted = state.floor.isDeleted || atStart.version != Absent
		return true
	}
	if operation.Kind == Lookup && c.final.Version != Absent {
		return c.addViolation(Misplaced, operation, "after %s", &c.final)
	}
	if atStart.version != Absent {
		return c.addViolation(classifyOldState(operation), operation, "expected at least version %d", atStart.version)
	}
	return true
}

func (c *rowChecker) checkVersion(state *rowState, read *Operation, atStart floor) bool {
	if read.Version < atStart.version {
		return c.addViolation(classifyOldState(read), read, "expected at least version %d", atStart.version)
	}
	if read.Version > state.startedCount {
		return c.addViolation(Doubled, read, "but only %d updates were acknowledged or may have been applied", state.startedCount)
	}
	return true
}

// checkToken checks the update whose token a read returned.
func (c *rowChecker) checkToken(read *Operation, atStart floor) bool {
	if read.Version == max(c.initial.Version, 0) && read.Token == c.initial.Token {
		return true
	}
	index, found := slices.BinarySearchFunc(c.updates, read.Token, func(u updateRecord, token uint32) int { return cmp.Compare(u.Token, token) })
	if !found || read.Version <= 0 || c.updates[index].Start > read.End {
		return c.addViolation(WrongValue, read, "but no update had written that")
	}
	update := &c.updates[index]
	switch {
	case !mayHaveWritten(update.Operation):
		return c.addViolation(RefusedButPresent, read, "after %s", update.Operation)
	case update.Outcome == Acknowledged && update.End < atStart.overwrittenBefore:
		return c.addViolation(classifyOldState(read), read, "but %s had been overwritten", update.Operation)
	case update.observedVersion != 0 && update.observedVersion != read.Version:
		return c.addViolation(Doubled, read, "but another read returned that token with version %d", update.observedVersion)
	}
	update.observedVersion = read.Version
	return true
}

// checkDistinctVersions finds two updates that both produced one version.
func (c *rowChecker) checkDistinctVersions() {
	slices.SortFunc(c.updates, func(a, b updateRecord) int { return cmp.Compare(a.observedVersion, b.observedVersion) })
	for index := 1; index < len(c.updates); index++ {
		if previous, update := c.updates[index-1], c.updates[index]; previous.observedVersion != 0 && previous.observedVersion == update.observedVersion {
			c.addViolation(Lost, update.Operation, "and %s were both observed as version %d", previous.Operation, update.observedVersion)
			return
		}
	}
}

func classifyOldState(operation *Operation) Category {
	if operation.Kind == scan {
		return Lost
	}
	return StaleRead
}

// addViolation always returns false.
func (c *rowChecker) addViolation(category Category, operation *Operation, format string, arguments ...any) bool {
	c.report.Addf(category, "%s: %s, "+format, append([]any{operation.Key, operation}, arguments...)...)
	return false
}
