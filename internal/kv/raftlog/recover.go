package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// maxUnreadableBlocks bounds the slow reads of one segment on a failing disk.
const maxUnreadableBlocks = 64

// segmentContent is a segment file in memory.
type segmentContent struct {
	data    []byte
	records []record
}

// recovery accumulates the records of the live segments.
type recovery struct {
	groups           map[uint64]*recoveredGroup
	lastRecordNumber uint64
	hasFirstSegment  bool // No segment was released, so record numbers start at 1.
}

type recoveredGroup struct {
	state         GroupState
	stateSequence uint32
	runs          []entryRun // In the order written; the last copy of an index counts.
	entryCount    uint64
}

// entryRun is a group's entries in one segment.
type entryRun struct {
	sequence uint32
	entries  entryList
}

// recoverSegments rebuilds the index and opens the writer.
func (l *Log) recoverSegments() error {
	l.writer.lastChangeByGroup = map[uint64]int{}
	sequences, err := l.directory.listSequences()
	if err != nil {
		return err
	}
	if len(sequences) == 0 {
		if err := l.directory.verifySeal(0); err != nil {
			return err
		}
		first, err := l.directory.prepareSegment(1, 0)
		if err != nil {
			return err
		}
		l.segments = []*segment{first}
		return l.resumeWriting(new(segmentContent))
	}

	var content segmentContent
	firstSequence, currentSequence, lastRecordNumber, err := l.findLiveSegments(sequences, &content)
	if err != nil {
		return err
	}
	firstScannedSequence := max(currentSequence+1, scannedSegmentCount) - scannedSegmentCount
	if err := l.directory.removeSummariesOutside(firstSequence, firstScannedSequence); err != nil {
		return err
	}
	r := recovery{groups: map[uint64]*recoveredGroup{}, hasFirstSegment: firstSequence == 1}
	for sequence := firstSequence; sequence <= currentSequence; sequence++ {
		if _, isFound := slices.BinarySearch(sequences, sequence); !isFound {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, sequence)
		}
		if err := l.recoverSegment(&r, sequence, lastRecordNumber, &content); err != nil {
			return err
		}
	}
	if err := l.directory.verifySeal(r.lastRecordNumber); err != nil {
		return err
	}
	for groupID, recovered := range r.groups {
		if l.groups[groupID], err = recovered.buildGroup(); err != nil {
			return fmt.Errorf("group %d: %w", groupID, err)
		}
		l.liveBytes += l.groups[groupID].getLiveBytes()
	}
	l.writer.lastRecordNumber, l.recoveredRecordNumber = r.lastRecordNumber, r.lastRecordNumber
	if err := l.resumeWriting(&content); err != nil {
		return err
	}
	return l.adoptUnusedSegments(sequences)
}

// recoverSegment replays a segment's summary or, without one, the records that it reads into content.
func (l *Log) recoverSegment(r *recovery, sequence uint32, lastRecordNumber uint64, content *segmentContent) error {
	s, err := l.openSegment(sequence)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, s)
	summary, err := l.directory.loadSummary(s, lastRecordNumber)
	if err != nil {
		return err
	}
	if summary != nil {
		err = r.replaySummary(s, summary)
	} else if err = s.readContent(content); err == nil {
		err = r.replaySegment(s, content.records)
	}
	l.usedBytes += uint64(s.endOffset - blockBytes)
	return err
}

// findLiveSegments returns the sequence range that the newest record names, and that record's number.
func (l *Log) findLiveSegments(
	sequences []uint32, content *segmentContent,
) (firstSequence, currentSequence uint32, lastRecordNumber uint64, err error) {
	for _, sequence := range slices.Backward(sequences) {
		s, err := l.openSegment(sequence)
		if err == nil {
			err = errors.Join(s.readContent(content), s.file.Close())
		}
		if err != nil {
			return 0, 0, 0, err
		}
		if count := len(content.records); count > 0 {
			last := content.records[count-1]
			if last.firstSequence > sequence {
				err = fmt.Errorf("%w: segment %d names first segment %d", ErrCorrupt, sequence, last.firstSequence)
			}
			return last.firstSequence, sequence, last.number, err
		}
		if _, isFound := slices.BinarySearch(sequences, sequence-1); !isFound && sequence > 1 {
			return 0, 0, 0, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, sequence-1)
		}
	}
	return 1, 1, 0, nil
}

// openSegment verifies a segment's header, and returns the segment as an empty one.
func (l *Log) openSegment(sequence uint32) (*segment, error) {
	file, err := l.directory.options.FS.Open(l.directory.getPath(sequence))
	if err != nil {
		return nil, err
	}
	s := newSegment(sequence, 0)
	s.file = file
	if err := s.readHeader(); err != nil {
		file.Close()
		return nil, err
	}
	return s, nil
}

func (s *segment) readHeader() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size() &^ (blockBytes - 1)
	block := make([]byte, min(s.size, blockBytes))
	if readBytes, err := s.file.ReadAt(block, 0); readBytes < len(block) {
		return err
	}
	return s.decodeHeader(block)
}

// readContent reuses the memory of content.
func (s *segment) readContent(content *segmentContent) error {
	content.data = slices.Grow(content.data[:0], int(s.size))[:s.size]
	unreadableOffset, readErr := s.readBlocks(content.data)
	if readErr != nil && !errors.Is(readErr, syscall.EIO) {
		return readErr
	}
	content.records = content.records[:0]
	for {
		decoded, isIntact := decodeRecord(content.data, int(s.endOffset), s.salt)
		if !isIntact {
			// An unreadable block is unused only if it is certain that no record starts after the intact ones.
			if readErr != nil && (unreadableOffset < s.endOffset+saltBytes || salt(content.data[s.endOffset:]) == s.salt) {
				return readErr
			}
			return s.verifyTail(content.data)
		}
		content.records = append(content.records, decoded)
		s.endOffset += int64(len(decoded.data))
	}
}

// readBlocks fills data, and returns the offset and the error of the first block that it could not read. After an EIO, such blocks are zero.
func (s *segment) readBlocks(data []byte) (unreadableOffset int64, firstErr error) {
	if readBytes, err := s.file.ReadAt(data, 0); readBytes == len(data) {
		return 0, nil
	} else if !errors.Is(err, syscall.EIO) {
		return 0, err
	}
	unreadableCount := int64(0)
	for offset := int64(0); offset < s.size; offset += blockBytes {
		block := data[offset : offset+blockBytes]
		readBytes, err := s.file.ReadAt(block, offset)
		if readBytes == len(block) {
			continue
		} else if unreadableCount++; !errors.Is(err, syscall.EIO) || unreadableCount > maxUnreadableBlocks {
			return 0, err
		} else if clear(block); firstErr == nil {
			unreadableOffset, firstErr = offset, err
		}
	}
	return unreadableOffset, firstErr
}

// verifyTail checks that no intact record follows the end of s. A record is
// written only after its predecessor is synced, so a crash cannot cause that.
func (s *segment) verifyTail(data []byte) error {
	for offset := int(s.endOffset); ; offset++ {
		distance := bytes.Index(data[offset:], s.salt[:])
		if distance < 0 {
			return nil
		}
		offset += distance
		if _, isIntact := decodeRecord(data, offset, s.salt); isIntact {
			return fmt.Errorf("%w: segment %d is damaged between offsets %d and %d", ErrCorrupt, s.sequence, s.endOffset, offset)
		}
	}
}

func (r *recovery) replaySegment(s *segment, records []record) error {
	if len(records) == 0 && s.sequence > 1 {
		return fmt.Errorf("%w: segment %d has no records", ErrCorrupt, s.sequence)
	}
	for _, record := range records {
		if err := r.addRecords(s, record.number, record.number); err != nil {
			return err
		}
		if err := record.decodeChanges(s.sequence, func(c *storedChange) { r.replayChange(s, c) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) replaySummary(s *segment, summary *segmentSummary) error {
	for _, groupID := range summary.droppedIDs {
		delete(r.groups, groupID)
	}
	for _, summarized := range summary.groups {
		g := r.setState(s, summarized.groupID, summarized.state)
		g.runs[len(g.runs)-1].entries = summarized.entries
		g.entryCount += summarized.entryCount
		s.addContents(summarized.groupID, summarized.indexes)
	}
	s.endOffset, s.hasSummary = int64(summary.endOffset), true
	return r.addRecords(s, summary.firstRecordNumber, summary.lastRecordNumber)
}

// addRecords checks that the records [first, last] of s continue the log.
func (r *recovery) addRecords(s *segment, first, last uint64) error {
	if (r.lastRecordNumber != 0 || r.hasFirstSegment) && first != r.lastRecordNumber+1 {
		return fmt.Errorf("%w: record %d in segment %d follows record %d", ErrCorrupt, first, s.sequence, r.lastRecordNumber)
	}
	r.lastRecordNumber = last
	s.addRecords(first, last)
	return nil
}

// setState returns the group, whose last run is that of s.
func (r *recovery) setState(s *segment, groupID uint64, state GroupState) *recoveredGroup {
	g := r.groups[groupID]
	if g == nil {
		g = new(recoveredGroup)
		r.groups[groupID] = g
	}
	if g.stateSequence != s.sequence {
		g.runs = append(g.runs, entryRun{sequence: s.sequence})
	}
	g.state, g.stateSequence = state, s.sequence
	return g
}

func (r *recovery) replayChange(s *segment, c *storedChange) {
	if c.isDrop {
		delete(r.groups, c.groupID)
		s.droppedIDs = append(s.droppedIDs, c.groupID)
		return
	}
	g := r.setState(s, c.groupID, c.state)
	run := &g.runs[len(g.runs)-1]
	for _, entry := range c.entries {
		run.entries = run.entries.appendEntry(entry.index, entry.term, uint64(entry.offset), uint64(entry.dataBytes))
	}
	g.entryCount += uint64(len(c.entries))
	var added indexRange
	if len(c.entries) > 0 {
		added = indexRange{first: c.entries[0].index, last: c.entries[len(c.entries)-1].index}
	}
	s.addContents(c.groupID, added)
}

func (r *recoveredGroup) buildGroup() (*group, error) {
	entryCount := r.state.LastIndex - r.state.BaseIndex
	if r.state.LastIndex < r.state.BaseIndex || entryCount > r.entryCount {
		return nil, fmt.Errorf("%w: found %d of the entries (%d, %d]", ErrCorrupt, r.entryCount, r.state.BaseIndex, r.state.LastIndex)
	}
	newest := make([]storedEntry, entryCount)
	for _, run := range r.runs {
		var index, term, offset, dataBytes uint64
		var isValid bool
		for rest := []byte(run.entries); len(rest) > 0; {
			rest, isValid = decodeUvarints(rest, &index, &term, &offset, &dataBytes)
			if isValid && index > r.state.BaseIndex && index <= r.state.LastIndex {
				newest[index-r.state.BaseIndex-1] = storedEntry{position{run.sequence, uint32(offset)}, index, term, uint32(dataBytes)}
			}
		}
	}
	g := &group{groupSummary: groupSummary{GroupState: r.state}, stateSequence: r.stateSequence}
	// Without spare capacity, the first write would copy the locations of every group.
	g.LastIndex, g.LastTerm, g.locations = g.BaseIndex, g.BaseTerm, make([]location, 0, entryCount+entryCount/8)
	for _, entry := range newest {
		if entry.index == 0 {
			return nil, fmt.Errorf("%w: entry %d is missing", ErrCorrupt, g.LastIndex+1)
		}
		g.appendTerm(entry.term)
		g.appendLocation(entry.position, int(entry.dataBytes))
	}
	return g, nil
}

// resumeWriting opens the appender at the end of the current segment. It writes
// the last record again: a process that died before its sync succeeded may have
// left that record only in the page cache.
func (l *Log) resumeWriting(content *segmentContent) (err error) {
	current := l.getCurrentSegment()
	offset, tail := int64(blockBytes), []byte(nil)
	if count := len(content.records); count > 0 {
		offset = int64(content.records[count-1].offset) &^ (blockBytes - 1)
		tail = content.data[offset:current.endOffset]
	}
	l.writer.appender, err = openAppender(l.directory.options.FS, l.directory.getPath(current.sequence), offset, tail)
	if err != nil || len(tail) == 0 {
		return err
	}
	return l.writer.appender.writeAndSync()
}

// adoptUnusedSegments counts the disk usage, reopens the next segment and makes
// spares of the released ones.
func (l *Log) adoptUnusedSegments(sequences []uint32) error {
	currentSequence := l.getCurrentSegment().sequence
	for _, sequence := range sequences {
		info, err := l.directory.options.FS.Stat(l.directory.getPath(sequence))
		if err != nil {
			return err
		}
		l.directory.diskBytes.Add(info.Size())
		switch {
		case sequence == currentSequence+1:
			l.writer.next, err = l.openSegment(sequence)
		case sequence > currentSequence:
			err = fmt.Errorf("%w: segment %d has no records", ErrCorrupt, sequence-1)
		case sequence < l.segments[0].sequence:
			err = l.directory.releaseSegment(sequence, info.Size())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
