package raftlog

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxRelocationBytes limits how long a relocation delays a Write.
const maxRelocationBytes = 512 << 10

// needsReclaim reports whether the oldest segment should be released. It waits
// until half of the log is dead, so that relocation writes on average at most
// one byte for each byte released. The caller holds writeLock.
func (l *Log) needsReclaim() bool {
	if len(l.segments) == 1 || l.writer.failure != nil {
		return false
	}
	current := l.getCurrentSegment()
	slackBytes := uint64(min(current.size, l.directory.options.SegmentBytes))
	return l.writer.isDiskFull || l.usedBytes > 2*l.liveBytes+slackBytes
}

func (l *Log) runReclaimer() {
	for {
		if err := l.reclaimSegments(); err != nil && !errors.Is(err, ErrDiskFull) {
			l.lockWriter()
			_ = l.failWriter(err) // The next Write reports it.
			l.unlockWriter()
		}
		l.writeSummaries()
		select {
		case <-l.wakeReclaimer:
		case <-l.closed:
			return
		}
	}
}

// reclaimSegments releases segments from the oldest on. Keeping that order means
// that no truncation or drop is forgotten while the data that it hides remains.
func (l *Log) reclaimSegments() error {
	l.lockWriter()
	// Relocated states do not count as live, so a pass must not chase its own records.
	candidates := slices.Clone(l.segments[:len(l.segments)-1])
	l.unlockWriter()
	for _, oldest := range candidates {
		l.lockWriter()
		isNeeded := l.needsReclaim()
		l.unlockWriter()
		if !isNeeded {
			return nil
		}
		// Only the current segment's contents change, so no lock is needed.
		groupIDs := slices.Sorted(maps.Keys(oldest.contents))
		if err := l.relocateEntries(oldest, groupIDs); err != nil {
			return err
		}
		if err := l.unlinkOldestSegment(groupIDs); err != nil {
			return err
		}
		oldest.readers.Wait()
		if err := errors.Join(
			oldest.file.Close(), l.directory.removeSummary(oldest.sequence), l.directory.releaseSegment(oldest.sequence, oldest.size),
		); err != nil {
			return err
		}
	}
	return nil
}

// relocateEntries copies the live entries of oldest to the current segment.
func (l *Log) relocateEntries(oldest *segment, groupIDs []uint64) error {
	cursor := relocationCursor{groupIDs: groupIDs}
	for {
		owners, references := l.referenceLiveEntries(oldest, &cursor)
		if len(references) == 0 {
			return nil
		}
		entries, err := l.readReferences(references)
		if err != nil {
			return err
		}
		if err := l.writeRelocations(oldest, owners, entries); err != nil {
			return err
		}
	}
}

// relocationCursor is the next entry to examine: index nextIndex of groupIDs[0].
type relocationCursor struct {
	groupIDs  []uint64
	nextIndex uint64
}

// referenceLiveEntries returns the next live entries of oldest and the group id
// of each.
func (l *Log) referenceLiveEntries(oldest *segment, cursor *relocationCursor) (owners []uint64, references []entryReference) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	remainingBytes := min(maxRelocationBytes, oldest.size/8)
	for ; len(cursor.groupIDs) > 0; cursor.groupIDs, cursor.nextIndex = cursor.groupIDs[1:], 0 {
		groupID := cursor.groupIDs[0]
		g, indexes := l.groups[groupID], oldest.contents[groupID]
		if g == nil {
			continue
		}
		cursor.nextIndex = max(cursor.nextIndex, indexes.first, g.BaseIndex+1)
		for ; cursor.nextIndex <= min(indexes.last, g.LastIndex); cursor.nextIndex++ {
			if !g.hasEntryIn(oldest, cursor.nextIndex) {
				continue
			}
			if remainingBytes -= int64(g.getEntryBytes(cursor.nextIndex)); remainingBytes < 0 && len(references) > 0 {
				return owners, references
			}
			owners, references = append(owners, groupID), append(references, l.referenceEntry(g, cursor.nextIndex))
		}
	}
	return owners, references
}

// writeRelocations writes those of entries that are still live in oldest. An
// entry that was replaced since it was read is in a newer segment.
func (l *Log) writeRelocations(oldest *segment, owners []uint64, entries []*raftpb.Entry) error {
	l.lockWriter()
	defer l.unlockWriter()
	var changes []change
	for i, entry := range entries {
		g := l.groups[owners[i]]
		if g == nil || !g.hasEntryIn(oldest, entry.GetIndex()) {
			continue
		}
		if len(changes) == 0 || changes[len(changes)-1].groupID != owners[i] {
			changes = append(changes, change{groupID: owners[i], summary: g.groupSummary, isRelocation: true})
		}
		last := &changes[len(changes)-1]
		last.entries = append(last.entries, entry)
	}
	if len(changes) == 0 {
		return nil
	}
	return l.writeRecord(changes, oldest.sequence, reserveQuarter)
}

// unlinkOldestSegment removes the oldest segment, which has no live entries, from
// the log. One record raises the first sequence and repeats the states that only
// that segment holds.
func (l *Log) unlinkOldestSegment(groupIDs []uint64) error {
	l.lockWriter()
	defer l.unlockWriter()
	oldest := l.segments[0]
	var changes []change
	for _, groupID := range groupIDs {
		if g := l.groups[groupID]; g != nil && g.stateSequence == oldest.sequence {
			changes = append(changes, change{groupID: groupID, summary: g.groupSummary, isRelocation: true})
		}
	}
	if err := l.writeRecord(changes, oldest.sequence+1, reserveNone); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = slices.Delete(l.segments, 0, 1)
	l.usedBytes -= uint64(oldest.endOffset - blockBytes)
	return nil
}
