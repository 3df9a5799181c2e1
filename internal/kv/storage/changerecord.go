package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// A change record holds commits for the change feed:
//
//	local group prefix | 'v' | anchor, padded | anchor length | highest timestamp | hash of the value
//
// Its anchor is the start key of the partition that wrote it, and it belongs to whichever partition owns
// that key. So a split or a merge rewrites no record, and a move copies one span.
const (
	maxAnchorLength   = hashvector.GroupPrefixLength + 8*hashvector.MaxColumnCount
	anchorEnd         = hashvector.GroupPrefixLength + 1 + maxAnchorLength + 1
	recordPeriodMask  = 1<<25 - 1 // About 34 ms.
	changeRecordsKind = 'v'
)

// GetRecordPeriodEnd returns the last timestamp of the period of timestamp.
// All commits of one change record must be in one period, which lets a read of old commits end early.
func GetRecordPeriodEnd(timestamp hlc.Timestamp) hlc.Timestamp { return timestamp | recordPeriodMask }

// GetChangeSpan returns the span of the change records whose anchors are in span, whose bounds are hash vector prefixes.
func GetChangeSpan(span Span) Span {
	return Span{Start: appendAnchor(nil, span.Start), End: appendAnchor(nil, span.End)}
}

// GetAllChangesSpan returns the span of all change records.
func GetAllChangesSpan() Span {
	start := append(hashvector.AppendGroupPrefix(nil, hashvector.LocalGroupID), changeRecordsKind)
	return Span{Start: start, End: hashvector.GetPrefixEnd(start)}
}

func appendAnchor(buffer, anchor []byte) []byte {
	var padded [maxAnchorLength]byte
	copy(padded[:], anchor)
	buffer = append(hashvector.AppendGroupPrefix(buffer, hashvector.LocalGroupID), changeRecordsKind)
	return append(append(buffer, padded[:]...), byte(len(anchor)))
}

// AddChangeRecord adds commits, whose highest timestamp is timestamp, to batch.
func AddChangeRecord(batch *Batch, anchor []byte, timestamp hlc.Timestamp, commits []byte) error {
	operation := batch.SetDeferred(anchorEnd+timestampLength+8, len(commits))
	key := binary.BigEndian.AppendUint64(appendAnchor(operation.Key[:0], anchor), uint64(timestamp))
	binary.BigEndian.PutUint64(operation.Key[len(key):], xxh3.Hash(commits))
	copy(operation.Value, commits)
	return operation.Finish()
}

func getRecordTimestamp(key []byte) hlc.Timestamp {
	return hlc.Timestamp(binary.BigEndian.Uint64(key[anchorEnd:]))
}

// getRecordBound returns the position after the records up to timestamp that have the anchor of key.
func getRecordBound(key []byte, timestamp hlc.Timestamp) []byte {
	return hashvector.GetPrefixEnd(binary.BigEndian.AppendUint64(bytes.Clone(key[:anchorEnd]), uint64(timestamp)))
}

// VisitChangeRecords calls visit for each record in span that may have a commit in (after, until].
// It returns the key of the first record for which visit returns false, or nil.
func (i *Iterator) VisitChangeRecords(span Span, after, until hlc.Timestamp, visit func(commits []byte) bool) (resumeKey []byte, err error) {
	records, err := i.Clone(span)
	if err != nil {
		return nil, err
	}
	for isValid := records.SeekGE(getFirstCandidate(span.Start, after)); isValid && resumeKey == nil && err == nil; {
		switch key := records.Key(); {
		case getRecordTimestamp(key) <= after:
			isValid = records.SeekGE(getRecordBound(key, after))
		case getRecordTimestamp(key) > GetRecordPeriodEnd(until):
			isValid = records.SeekGE(getRecordBound(key, math.MaxUint64))
		default:
			var commits []byte
			if commits, err = records.GetValue(); err == nil && !visit(commits) {
				resumeKey = bytes.Clone(key)
			}
			isValid = records.Next()
		}
	}
	return resumeKey, errors.Join(err, records.Close())
}

// getFirstCandidate skips the older records of the first anchor. Pebble steps over deleted ones singly.
func getFirstCandidate(start []byte, after hlc.Timestamp) []byte {
	if len(start) > anchorEnd {
		return start
	}
	return getRecordBound(start, after)
}

// DeleteChangeRecords deletes the records up to timestamp from start on, which is nil or an earlier result, with one range
// deletion for each of at most maxAnchorCount anchors. It returns where to continue, or nil after the last anchor.
func (d *Database) DeleteChangeRecords(start []byte, timestamp hlc.Timestamp, maxAnchorCount int) (resumeKey []byte, err error) {
	records, err := NewSpanIterator(d, GetAllChangesSpan())
	if err != nil {
		return nil, err
	}
	batch, isValid := d.NewBatch(), records.SeekGE(start)
	for ; isValid && int(batch.Count()) < maxAnchorCount && err == nil; isValid = records.SeekGE(resumeKey) {
		key := records.Key()
		if resumeKey = getRecordBound(key, math.MaxUint64); getRecordTimestamp(key) <= timestamp {
			err = batch.DeleteRange(key, getRecordBound(key, timestamp), nil)
		}
	}
	if !isValid {
		resumeKey = nil
	}
	if err = errors.Join(err, records.Close()); err != nil || batch.Empty() {
		return resumeKey, errors.Join(err, batch.Close())
	}
	return resumeKey, d.CommitBatch(batch)
}

// MeasureChangeRecords returns an estimate of the records' disk space. It is zero only if there is no record.
func (d *Database) MeasureChangeRecords() (byteCount uint64, err error) {
	span := GetAllChangesSpan()
	records, err := NewSpanIterator(d, span)
	if err != nil {
		return 0, err
	}
	if records.First() {
		byteCount, err = d.db.EstimateDiskUsage(span.Start, span.End)
		byteCount++
	}
	return byteCount, errors.Join(err, records.Close())
}
