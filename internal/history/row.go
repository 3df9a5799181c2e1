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
	version int32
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
}

func (c *rowChecker) checkRow(isPreloaded bool) {
	c.sortEvents()
	state := rowState{floor: floor{version: Absent}, mayExist: isPreloaded}
	if isPreloaded {
		state.floor.version = 0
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
		return c.checkAbsence(operation, atStart)
	case !state.mayExist && state.place != nil:
		return c.addViolation(RefusedButPresent, operation, "after %s", state.place)
	case !state.mayExist:
		return c.addViolation(WrongValue, operation, "but the order had not been placed")
	}
	state.floor.version = max(state.floor.version, 0)
	switch operation.Kind {
	case Place, ReadItems:
		return true
	case Update:
		state.acknowledgedCount++
		state.floor.version = max(state.floor.version, max(atStart.version, 0)+1, state.acknowledgedCount)
		state.floor.overwrittenBefore = max(state.floor.overwrittenBefore, operation.Start)
		return true
	}
	state.floor.version = max(state.floor.version, operation.Version)
	return c.checkToken(operation, atStart) && c.checkVersion(state, operation, atStart)
}

func (c *rowChecker) checkAbsence(operation *Operation, atStart floor) bool {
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
	if read.Version == 0 && read.Token == 0 {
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
