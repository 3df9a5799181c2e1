package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// One file read covers entries that are at most maxReadGapBytes apart.
const (
	maxReadGapBytes  = 16 << 10
	maxReadSpanBytes = 1 << 20
)

// entryReference locates an entry. It holds one count of segment.readers, which
// readReferences releases.
type entryReference struct {
	segment    *segment
	index      uint64
	start, end int64
}

// ReadEntries returns a prefix of the entries [low, high) whose encoded size is
// at most maxBytes, but at least one entry. It returns raft.ErrCompacted if low
// is at or below the base, raft.ErrUnavailable if high is beyond the last index
// plus one, and ErrCorrupt if a checksum does not match.
func (l *Log) ReadEntries(groupID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	references, err := l.referenceEntries(groupID, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	return l.readReferences(references)
}

func (l *Log) referenceEntries(groupID, low, high, maxBytes uint64) ([]entryReference, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	g := l.groups[groupID]
	if g != nil && low <= g.BaseIndex {
		return nil, raft.ErrCompacted
	}
	if g == nil || high > g.LastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	var references []entryReference
	var totalBytes uint64
	for index := low; index < high; index++ {
		if totalBytes += g.getEntryBytes(index); totalBytes > maxBytes && index > low {
			break
		}
		references = append(references, l.referenceEntry(g, index))
	}
	return references, nil
}

// referenceEntry requires mu or writeLock.
func (l *Log) referenceEntry(g *group, index uint64) entryReference {
	at := g.getLocation(index).position
	s := l.segments[at.sequence-l.segments[0].sequence]
	s.readers.Add(1)
	return entryReference{segment: s, index: index, start: int64(at.offset), end: int64(at.offset) + int64(g.getEntryBytes(index))}
}

// entryStorage holds an entry and the values that its fields point to.
type entryStorage struct {
	entry       raftpb.Entry
	index, term uint64
	entryType   raftpb.EntryType
}

func (l *Log) readReferences(references []entryReference) ([]*raftpb.Entry, error) {
	defer func() {
		for _, reference := range references {
			reference.segment.readers.Done()
		}
	}()
	var dataBytes int64
	for _, reference := range references {
		dataBytes += reference.end - reference.start - entryHeaderBytes
	}
	data := make([]byte, 0, dataBytes)
	storage := make([]entryStorage, len(references))
	entries := make([]*raftpb.Entry, 0, len(references))
	var span []byte
	for len(entries) < len(references) {
		nearby := selectNearbyReferences(references[len(entries):])
		s, spanStart := nearby[0].segment, nearby[0].start
		spanBytes := int(nearby[len(nearby)-1].end - spanStart)
		span = slices.Grow(span[:0], spanBytes)[:spanBytes]
		if readBytes, err := s.file.ReadAt(span, spanStart); readBytes < spanBytes {
			return nil, l.reportDamage(s, fmt.Errorf("read %d bytes at offset %d: %w", spanBytes, spanStart, err))
		}
		for _, reference := range nearby {
			encoded := span[reference.start-spanStart : reference.end-spanStart]
			header, entryType := decodeEntryHeader(encoded)
			if header.index != reference.index || !isEntryIntact(encoded) {
				return nil, l.reportDamage(s, fmt.Errorf("entry %d at offset %d fails its checksum", reference.index, reference.start))
			}
			stored := &storage[len(entries)]
			stored.index, stored.term, stored.entryType = header.index, header.term, entryType
			stored.entry.Index, stored.entry.Term, stored.entry.Type = &stored.index, &stored.term, &stored.entryType
			if header.dataBytes > 0 {
				data = append(data, encoded[entryHeaderBytes:]...)
				stored.entry.Data, data = slices.Clip(data), data[len(data):]
			}
			entries = append(entries, &stored.entry)
		}
	}
	return entries, nil
}

// reportDamage returns ErrCorrupt, and makes the next Open find the damage too.
func (l *Log) reportDamage(s *segment, cause error) error {
	return errors.Join(fmt.Errorf("%w: segment %d: %w", ErrCorrupt, s.sequence, cause), l.directory.removeSummary(s.sequence))
}

// selectNearbyReferences returns the longest prefix that one read should cover.
func selectNearbyReferences(references []entryReference) []entryReference {
	first := references[0]
	for i := 1; i < len(references); i++ {
		next := references[i]
		gapBytes := next.start - references[i-1].end
		if next.segment != first.segment || gapBytes < 0 || gapBytes > maxReadGapBytes || next.end-first.start > maxReadSpanBytes {
			return references[:i]
		}
	}
	return references
}
