package raftlog

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// A log that is kept for an absent peer can have gigabytes. Open therefore scans only its
// newest scannedSegmentCount segments, and takes the older ones from summary files.
//
//	summary: CRC32C of the rest (4) | salt (8) | uvarints: summaryHeader | dropped group id... | group...
//	group:   uvarints: the fields of a change, first index, last index, size of the list | entry list
//
// A summary is a cache. It is not synced, and Open scans a segment that has no valid one.
//
// Invariant: a summary omits what the records up to requiredRecordNumber have truncated or replaced.
// Open deletes it if the log ends before that record, because the log will reuse the number.
const (
	summarySuffix = ".summary"
	// scannedSegmentCount covers the entries that a store replays, which the scan brings into the page cache.
	scannedSegmentCount = 8
	summaryPrefixBytes  = 4 + saltBytes
)

type summaryHeader struct {
	requiredRecordNumber, firstRecordNumber, lastRecordNumber, endOffset, droppedCount uint64
}

func (h *summaryHeader) listFields() []*uint64 {
	return []*uint64{&h.requiredRecordNumber, &h.firstRecordNumber, &h.lastRecordNumber, &h.endOffset, &h.droppedCount}
}

// segmentSummary has the effect of a segment's records: its drops apply before its groups.
type segmentSummary struct {
	summaryHeader
	droppedIDs []uint64
	groups     []summarizedGroup
}

type summarizedGroup struct {
	groupID               uint64
	state                 GroupState
	indexes               indexRange
	entryCount, listBytes uint64
	entries               entryList
}

func (g *summarizedGroup) listFields() []*uint64 {
	fields := listChangeFields(&g.groupID, &g.state, &g.entryCount)
	return append(fields[:], &g.indexes.first, &g.indexes.last, &g.listBytes)
}

// entryList holds the index, term, offset and data size of entries of one segment, as uvarints.
type entryList []byte

func (l entryList) appendEntry(index, term, offset, dataBytes uint64) entryList {
	return appendUvarints(l, &index, &term, &offset, &dataBytes)
}

func appendUvarints(buffer []byte, fields ...*uint64) []byte {
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	return buffer
}

// decodeUvarints fills fields and returns the rest of data.
func decodeUvarints(data []byte, fields ...*uint64) (rest []byte, isValid bool) {
	for _, field := range fields {
		var size int
		if *field, size = binary.Uvarint(data); size <= 0 {
			return nil, false
		}
		data = data[size:]
	}
	return data, true
}

// writeSummaries covers the segments that Open will not scan. Only the reclaimer, which releases segments, calls it.
func (l *Log) writeSummaries() {
	l.mu.RLock()
	segments := slices.Clone(l.segments[:max(len(l.segments)-scannedSegmentCount, 0)])
	l.mu.RUnlock()
	for _, s := range segments {
		if s.hasSummary {
			continue
		}
		file, err := l.directory.options.FS.Create(l.directory.getSummaryPath(s.sequence), writeCategory)
		if err == nil {
			_, err = file.Write(l.encodeSummary(s))
			err = errors.Join(err, file.Close())
		}
		if s.hasSummary = err == nil; !s.hasSummary {
			return // The disk may be full. The next call tries again.
		}
	}
}

// encodeSummary uses the index in memory. s must not be the current segment.
func (l *Log) encodeSummary(s *segment) []byte {
	var body []byte
	for _, groupID := range s.droppedIDs {
		body = binary.AppendUvarint(body, groupID)
	}
	for _, groupID := range slices.Sorted(maps.Keys(s.contents)) {
		body = l.appendGroupSummary(body, s, groupID)
	}
	l.lockWriter()
	header := summaryHeader{
		requiredRecordNumber: l.writer.lastRecordNumber, firstRecordNumber: s.firstRecordNumber,
		lastRecordNumber: s.lastRecordNumber, endOffset: uint64(s.endOffset), droppedCount: uint64(len(s.droppedIDs)),
	}
	l.unlockWriter()
	data := slices.Concat(make([]byte, 4), s.salt[:], appendUvarints(nil, header.listFields()...), body)
	binary.LittleEndian.PutUint32(data, computeChecksum(data[4:]))
	return data
}

func (l *Log) appendGroupSummary(buffer []byte, s *segment, groupID uint64) []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	g := l.groups[groupID]
	if g == nil {
		return buffer
	}
	summary := summarizedGroup{groupID: groupID, state: g.GroupState, indexes: s.contents[groupID]}
	for index := max(summary.indexes.first, g.BaseIndex+1); index <= min(summary.indexes.last, g.LastIndex); index++ {
		if g.hasEntryIn(s, index) {
			offset, dataBytes := uint64(g.getLocation(index).offset), g.getEntryBytes(index)-entryHeaderBytes
			summary.entries = summary.entries.appendEntry(index, g.getTerm(index), offset, dataBytes)
			summary.entryCount++
		}
	}
	summary.listBytes = uint64(len(summary.entries))
	return append(appendUvarints(buffer, summary.listFields()...), summary.entries...)
}

// decodeSummary returns nil unless data is an intact summary of the segment with expectedSalt.
func decodeSummary(data []byte, expectedSalt salt) *segmentSummary {
	if len(data) < summaryPrefixBytes || salt(data[4:]) != expectedSalt || binary.LittleEndian.Uint32(data) != computeChecksum(data[4:]) {
		return nil
	}
	summary := new(segmentSummary)
	rest, isValid := decodeUvarints(data[summaryPrefixBytes:], summary.listFields()...)
	for isValid && uint64(len(summary.droppedIDs)) < summary.droppedCount {
		var groupID uint64
		rest, isValid = decodeUvarints(rest, &groupID)
		summary.droppedIDs = append(summary.droppedIDs, groupID)
	}
	var g summarizedGroup
	for fields := g.listFields(); isValid && len(rest) > 0; {
		if rest, isValid = decodeUvarints(rest, fields...); g.entryCount > g.listBytes || g.listBytes > uint64(len(rest)) {
			return nil
		}
		g.entries, rest = rest[:g.listBytes:g.listBytes], rest[g.listBytes:]
		summary.groups = append(summary.groups, g)
	}
	if !isValid {
		return nil
	}
	return summary
}

// loadSummary returns nil if s must be scanned. The log ends with record lastRecordNumber.
func (d *segmentDirectory) loadSummary(s *segment, lastRecordNumber uint64) (*segmentSummary, error) {
	file, err := d.options.FS.Open(d.getSummaryPath(s.sequence))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); errors.Is(err, syscall.EIO) { // The segment has all of its content.
		return nil, d.removeSummary(s.sequence)
	} else if err != nil {
		return nil, err
	}
	if summary := decodeSummary(data, s.salt); summary != nil &&
		summary.requiredRecordNumber <= lastRecordNumber && summary.endOffset <= uint64(s.size) {
		return summary, nil
	}
	return nil, d.removeSummary(s.sequence)
}

// removeSummary durably makes the next Open scan a segment.
func (d *segmentDirectory) removeSummary(sequence uint32) error {
	if err := d.options.FS.Remove(d.getSummaryPath(sequence)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return osutil.SyncDirectory(d.options.FS, d.options.Directory)
}

// removeSummariesOutside keeps the summaries of the sequences [first, end).
func (d *segmentDirectory) removeSummariesOutside(first, end uint32) error {
	sequences, err := d.listFiles(summarySuffix)
	for _, sequence := range sequences {
		if sequence < first || sequence >= end {
			err = errors.Join(err, d.removeSummary(sequence))
		}
	}
	return err
}
