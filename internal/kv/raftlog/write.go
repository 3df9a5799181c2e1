package raftlog

import (
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// reserveClass is the number of quarters at the end of the current segment that
// a record may enter only if the next segment exists. On a full disk this leaves
// space for the records that release segments.
type reserveClass int64

const (
	reserveNone    reserveClass = 0 // Truncations, resets, drops and segment releases.
	reserveQuarter reserveClass = 1 // Hard states and relocated entries.
	reserveHalf    reserveClass = 2 // New entries.
)

// writer is the state that only the holder of Log.writeLock uses.
type writer struct {
	appender         *appender
	lastRecordNumber uint64
	seal             seal
	// failure is permanent: after a failed write or sync the file's content is
	// unknown, and a second sync may succeed without having written anything.
	failure    error
	isDiskFull bool

	next         *segment             // The empty segment after the current one, if it exists.
	preparedNext chan preparedSegment // Not nil while a goroutine prepares next.

	// Reused by each Write.
	changes           []change
	lastChangeByGroup map[uint64]int
}

type preparedSegment struct {
	segment *segment
	err     error
}

func (w *writer) closeFiles() error {
	var errs []error
	if w.appender != nil {
		errs = append(errs, w.appender.file.Close())
	}
	if w.seal.file != nil {
		errs = append(errs, w.seal.file.Close())
	}
	if w.next != nil {
		errs = append(errs, w.next.file.Close())
	}
	return errors.Join(errs...)
}

func (l *Log) lockWriter()   { l.writeLock <- struct{}{} }
func (l *Log) unlockWriter() { <-l.writeLock }

// Write makes batch durable with one write and one sync, and then visible. A
// batch without any effect needs no I/O. Write does not clear the batch.
//
// An invalid batch or ErrDiskFull changes nothing. A full disk refuses entries
// first, and last a batch without any Append, so write truncations in a batch
// of their own after ErrDiskFull. After an I/O error every later Write fails.
func (l *Log) Write(batch *Batch) error {
	l.lockWriter()
	defer l.unlockWriter()
	w := &l.writer
	if w.failure != nil {
		return w.failure
	}
	defer func() {
		clear(w.changes)
		clear(w.lastChangeByGroup)
		w.changes = w.changes[:0]
	}()
	class, err := l.resolveBatch(batch)
	if err != nil || len(w.changes) == 0 {
		return err
	}
	if batch.requiresSeal {
		if err := l.openSeal(); err != nil {
			return err
		}
	}
	if err = l.writeRecord(w.changes, l.segments[0].sequence, class); err == nil && batch.requiresSeal {
		err = l.writeSeal()
	}
	if l.needsReclaim() {
		wait.Notify(l.wakeReclaimer)
	}
	return err
}

// resolveBatch fills writer.changes.
func (l *Log) resolveBatch(batch *Batch) (reserveClass, error) {
	w := &l.writer
	class := reserveNone
	for i := range batch.operations {
		operation := &batch.operations[i]
		var current *groupSummary
		if index, isChanged := w.lastChangeByGroup[operation.groupID]; isChanged {
			if w.changes[index].kind != operationDrop {
				current = &w.changes[index].summary
			}
		} else if g := l.groups[operation.groupID]; g != nil {
			current = &g.groupSummary
		}
		resolved, hasEffect, err := operation.resolve(current)
		if err != nil {
			return 0, err
		}
		if !hasEffect {
			continue
		}
		w.lastChangeByGroup[operation.groupID] = len(w.changes)
		w.changes = append(w.changes, resolved)
		if len(operation.entries) > 0 {
			class = reserveHalf
		} else if operation.kind == operationAppend {
			class = max(class, reserveQuarter)
		}
	}
	return class, nil
}

// writeRecord writes, syncs and applies changes. The caller holds writeLock.
func (l *Log) writeRecord(changes []change, firstSequence uint32, class reserveClass) error {
	w := &l.writer
	if w.failure != nil {
		return w.failure
	}
	maxBytes := getMaxRecordBytes(changes)
	if maxBytes > maxRecordBytes {
		return fmt.Errorf("write raft log: batch of %d bytes, limit %d; not applied", maxBytes, maxRecordBytes)
	}
	if err := l.ensureSpace(maxBytes, class); errors.Is(err, ErrDiskFull) {
		w.isDiskFull = true
		return err
	} else if err != nil {
		return l.failWriter(err)
	}

	current := l.getCurrentSegment()
	w.appender.reserve(maxBytes)
	tailBytes := len(w.appender.buffer)
	w.appender.buffer = appendRecord(w.appender.buffer, current.salt, w.lastRecordNumber+1, firstSequence, changes)
	recordBytes := len(w.appender.buffer) - tailBytes
	if err := w.appender.writeAndSync(); err != nil {
		return l.failWriter(err)
	}
	w.lastRecordNumber++
	l.syncedRecordNumber.Store(w.lastRecordNumber)
	if onSync := l.directory.options.OnSync; onSync != nil {
		onSync(w.lastRecordNumber)
	}

	l.mu.Lock()
	for i := range changes {
		l.applyChange(&changes[i], current)
	}
	l.usedBytes += uint64(recordBytes)
	l.mu.Unlock()
	current.addRecords(w.lastRecordNumber, w.lastRecordNumber)
	current.endOffset += int64(recordBytes)
	isNextDue := l.directory.options.PreparesEarly || current.endOffset > blockBytes+current.size/8
	if w.next == nil && w.preparedNext == nil && !w.isDiskFull && isNextDue {
		l.startPreparingNextSegment()
	}
	return nil
}

func (l *Log) failWriter(cause error) error {
	if l.writer.failure == nil {
		l.writer.failure = fmt.Errorf("write raft log %s: %w; outcome unknown, later writes are refused", l.directory.options.Directory, cause)
	}
	return l.writer.failure
}

// applyChange updates the index for a change in the record at s.endOffset.
func (l *Log) applyChange(c *change, s *segment) {
	g := l.groups[c.groupID]
	if g != nil {
		l.liveBytes -= g.getLiveBytes()
	}
	var added indexRange
	if len(c.entries) > 0 {
		added = indexRange{first: c.entries[0].GetIndex(), last: c.entries[len(c.entries)-1].GetIndex()}
	}
	switch {
	case c.kind == operationDrop:
		delete(l.groups, c.groupID)
		s.droppedIDs = append(s.droppedIDs, c.groupID)
		return
	case c.kind == operationReset:
		g = new(group)
		l.groups[c.groupID] = g
	case !c.isRelocation:
		g.retainLocations(c.summary.BaseIndex, c.summary.LastIndex-uint64(len(c.entries)))
	}
	g.groupSummary, g.stateSequence = c.summary, s.sequence
	at := position{sequence: s.sequence, offset: uint32(s.endOffset) + uint32(c.entriesOffset)}
	for _, entry := range c.entries {
		if c.isRelocation {
			g.getLocation(entry.GetIndex()).position = at
		} else {
			g.appendLocation(at, len(entry.Data))
		}
		at.offset += uint32(entryHeaderBytes + len(entry.Data))
	}
	s.addContents(c.groupID, added)
	l.liveBytes += g.getLiveBytes()
}
