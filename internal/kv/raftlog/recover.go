package raftlog

import (
	"bytes"
	"fmt"
	"slices"
)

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
	entries       []storedEntry // In the order written; the last copy of an index counts.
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

	firstSequence, currentSequence, err := l.findLiveSegments(sequences)
	if err != nil {
		return err
	}
	r := recovery{groups: map[uint64]*recoveredGroup{}, hasFirstSegment: firstSequence == 1}
	var content segmentContent
	for sequence := firstSequence; sequence <= currentSequence; sequence++ {
		if _, isFound := slices.BinarySearch(sequences, sequence); !isFound {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, sequence)
		}
		s, err := l.loadSegment(sequence, &content)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, s)
		l.usedBytes += uint64(s.endOffset - blockBytes)
		if err := r.replaySegment(s, content.records); err != nil {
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

// findLiveSegments returns the sequence range that the newest record names.
func (l *Log) findLiveSegments(sequences []uint32) (firstSequence, currentSequence uint32, err error) {
	var content segmentContent
	for _, sequence := range slices.Backward(sequences) {
		s, err := l.loadSegment(sequence, &content)
		if err != nil {
			return 0, 0, err
		}
		if err := s.file.Close(); err != nil {
			return 0, 0, err
		}
		if count := len(content.records); count > 0 {
			if firstSequence = content.records[count-1].firstSequence; firstSequence > sequence {
				return 0, 0, fmt.Errorf("%w: segment %d names first segment %d", ErrCorrupt, sequence, firstSequence)
			}
			return firstSequence, sequence, nil
		}
		if _, isFound := slices.BinarySearch(sequences, sequence-1); !isFound && sequence > 1 {
			return 0, 0, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, sequence-1)
		}
	}
	return 1, 1, nil
}

// loadSegment opens a segment and reads it into content, whose memory it reuses.
func (l *Log) loadSegment(sequence uint32, content *segmentContent) (*segment, error) {
	file, err := l.directory.options.FS.Open(l.directory.getPath(sequence))
	if err != nil {
		return nil, err
	}
	s := newSegment(sequence, 0)
	s.file = file
	if err := s.readContent(content); err != nil {
		file.Close()
		return nil, err
	}
	return s, nil
}

func (s *segment) readContent(content *segmentContent) error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size() &^ (blockBytes - 1)
	content.data = slices.Grow(content.data[:0], int(s.size))[:s.size]
	if readBytes, err := s.file.ReadAt(content.data, 0); readBytes < len(content.data) {
		return err
	}
	if err := s.decodeHeader(content.data); err != nil {
		return err
	}
	content.records = content.records[:0]
	for {
		decoded, isIntact := decodeRecord(content.data, int(s.endOffset), s.salt)
		if !isIntact {
			return s.verifyTail(content.data)
		}
		content.records = append(content.records, decoded)
		s.endOffset += int64(len(decoded.data))
	}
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
		if (r.lastRecordNumber != 0 || r.hasFirstSegment) && record.number != r.lastRecordNumber+1 {
			return fmt.Errorf("%w: record %d in segment %d follows record %d", ErrCorrupt, record.number, s.sequence, r.lastRecordNumber)
		}
		r.lastRecordNumber = record.number
		if err := record.decodeChanges(s.sequence, func(c *storedChange) { r.replayChange(s, c) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) replayChange(s *segment, c *storedChange) {
	if c.isDrop {
		delete(r.groups, c.groupID)
		return
	}
	g := r.groups[c.groupID]
	if g == nil {
		g = new(recoveredGroup)
		r.groups[c.groupID] = g
	}
	g.state, g.stateSequence = c.state, s.sequence
	g.entries = append(g.entries, c.entries...)
	var added indexRange
	if len(c.entries) > 0 {
		added = indexRange{first: c.entries[0].index, last: c.entries[len(c.entries)-1].index}
	}
	s.addContents(c.groupID, added)
}

func (r *recoveredGroup) buildGroup() (*group, error) {
	entryCount := r.state.LastIndex - r.state.BaseIndex
	if r.state.LastIndex < r.state.BaseIndex || entryCount > uint64(len(r.entries)) {
		return nil, fmt.Errorf("%w: found %d of the entries (%d, %d]", ErrCorrupt, len(r.entries), r.state.BaseIndex, r.state.LastIndex)
	}
	newest := make([]*storedEntry, entryCount)
	for i := range r.entries {
		if entry := &r.entries[i]; entry.index > r.state.BaseIndex && entry.index <= r.state.LastIndex {
			newest[entry.index-r.state.BaseIndex-1] = entry
		}
	}
	g := &group{groupSummary: groupSummary{GroupState: r.state}, stateSequence: r.stateSequence}
	g.LastIndex, g.LastTerm = g.BaseIndex, g.BaseTerm
	for _, entry := range newest {
		if entry == nil {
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
			l.writer.next, err = l.loadSegment(sequence, new(segmentContent))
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
