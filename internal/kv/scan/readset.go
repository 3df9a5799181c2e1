package scan

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Limits on the reads that RunQuery validates. They are twice the documented
// 10,000 keys and 4 MiB, because scans read ahead.
const (
	MaxQueryKeys  = 20_000
	maxQueryBytes = 8 << 20
)

// A page visits some keys only because it is a page: past its end, and for rows
// that lose against another partition's. They do not count against MaxQueryKeys,
// or the number of partitions would decide whether a query is a snapshot.
const (
	pageOverheadKeys      = 16
	orderedKeysPerRow     = 4
	minFilteredCandidates = 128
)

// MaxRetainedReads limits the pages and keys of a read set from NewReadSet.
const MaxRetainedReads = 250_000

// ReadSet records the reads that are made under a context from Attach, so that
// they can be validated. Those reads may be concurrent; nothing else may.
type ReadSet struct {
	Client *Reader
	// IsRetained marks a set that outlives its statements and keeps only digests.
	IsRetained bool
	// isAbandoned marks a set that has passed a limit and records nothing more.
	isAbandoned atomic.Bool
	// hasNoKeyLimit marks the pages of a list, of which only the cursors are used.
	hasNoKeyLimit bool
	// minOpenListRows is the rows that a descending scan without a limit runs as a list, if above the default.
	minOpenListRows int
	// HasOneScan promises that an autocommit query makes no other read. A list with a limit then records no cursors.
	HasOneScan bool
	// HasUpgradedLock marks an attempt that took a row from a lock response, which can be newer than its other reads.
	// The next attempt finds that row locked.
	HasUpgradedLock bool
	// RangeCheckCount is the reads that are a transaction's range checks. Its own limits bound them, not MaxRetainedReads.
	RangeCheckCount int
	LargeQuery

	mu        sync.Mutex
	Reads     []RecordedRead // Guarded by mu.
	keyCount  uint64         // Guarded by mu.
	byteCount int            // Guarded by mu.
	// packedBytes is the size of all packedRows. Guarded by mu.
	packedBytes int
	Anchor      listAnchor // Guarded by mu.
}

// PartitionVersion identifies one state of one partition. The zero value is an
// unknown state, which equals no other.
type PartitionVersion struct{ partitionID, appliedIndex uint64 }

// RecordedRead is one page of a scan, or one key.
type RecordedRead struct {
	Schema    *rowcodec.Schema
	Selection *protocol.Selection
	Version   PartitionVersion
	cursor    *protocol.ChangeCursor // Nil if the partition does not track changes.
	// digest is nil until getDigest has computed it from packedRows.
	Digest     *protocol.Digest
	packedRows []byte
	HashKey    uint64          // Of digest.
	list       *descendingList // Set for a page of a descending scan.
	// RowCheck replaces digest in a read that a transaction has added to a set from NewReadSet.
	RowCheck *protocol.RowCheck
	// In a result of compareReads: the comparisons of these rows in this validation.
	comparisonCount uint32
}

// descendingList is the rows that a descending scan has returned.
type descendingList struct {
	reads       *ReadSet
	schema      *rowcodec.Schema
	rows        []Row
	isExhausted bool  // The scan ran out of rows before its caller stopped.
	result      *list // Nil unless the scan ran as a list.
}

type ReadSetKey struct{}

// Attach returns a context whose scans and GetMany calls are recorded in s.
func (s *ReadSet) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, ReadSetKey{}, s)
}

// DetachReadSet returns a context whose reads are recorded in no set.
func DetachReadSet(ctx context.Context) context.Context {
	return context.WithValue(ctx, ReadSetKey{}, nil)
}

// FindReadSet returns the set that records the reads under ctx, or nil.
func FindReadSet(ctx context.Context) *ReadSet {
	if s, ok := ctx.Value(ReadSetKey{}).(*ReadSet); ok && !s.IsAbandoned() {
		return s
	}
	return nil
}

// Abandon gives up validation, for a result that is too large to hold back.
func (s *ReadSet) Abandon() { s.isAbandoned.Store(true) }

// IsAbandoned reports whether the reads are too many to be validated.
func (s *ReadSet) IsAbandoned() bool { return s.isAbandoned.Load() }

// getVersion returns the state that response shows. A request with a horizon has
// ignored some locks, so it may lack a transaction that is visible elsewhere.
func getVersion(request *protocol.ReadRequest, response *protocol.ReadResponse) PartitionVersion {
	if request.Horizon != nil {
		return PartitionVersion{}
	}
	return PartitionVersion{response.PartitionId, response.AppliedIndex}
}

// tracksChanges reports whether the reads of s, which may be nil, ask for a cursor.
// A retained set outlasts the stores' logs of changes.
func (s *ReadSet) tracksChanges() bool { return s != nil && !s.IsRetained }

// AddReads records reads that have visited keyCount keys and delivered byteCount bytes.
func (s *ReadSet) AddReads(keyCount uint64, byteCount int, reads ...RecordedRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, read := range reads {
		if s.packedBytes += len(read.packedRows); s.IsRetained || s.packedBytes > maxQueryBytes {
			read.Selection, read.Digest, read.packedRows = read.Selection.CloneVT(), read.getDigest(), nil
		}
		s.Reads = append(s.Reads, read)
	}
	s.keyCount, s.byteCount = s.keyCount+keyCount, s.byteCount+byteCount
	if len(s.Reads)-s.RangeCheckCount > MaxRetainedReads || !s.IsRetained && (s.keyCount > MaxQueryKeys && !s.hasNoKeyLimit || s.byteCount > maxQueryBytes) {
		s.Abandon()
	}
	if s.IsAbandoned() {
		s.Reads = nil
	}
}

// newPageRead describes the part of a scan's selection that response covers.
func (s *scanContext) newPageRead(request *protocol.ReadRequest, response *protocol.ReadResponse) RecordedRead {
	selection := request.Scan.Selection.WithSpan(request.Key, response.ResumeKey)
	if len(response.LastSuffix) > 0 {
		selection.EndAtSuffix(request.Scan.Order, response.LastSuffix)
	}
	read := RecordedRead{
		Schema: s.schema, Selection: selection, Version: getVersion(request, response), cursor: response.ChangeCursor,
		Digest: response.Digest, packedRows: response.Rows, HashKey: s.hashKey, list: s.list,
	}
	if len(response.Rows) > maxAliasedPageBytes {
		read.Digest, read.packedRows = read.getDigest(), nil
	}
	return read
}

// countSkippedKeys returns the keys that a page has visited beyond its rows and its overhead.
func countSkippedKeys(scan *protocol.ScanRequest, response *protocol.ReadResponse) uint64 {
	exemptCount := response.RowCount
	if scan.Order != Unordered {
		if len(scan.Selection.Filter) > 0 {
			exemptCount = max(exemptCount, minFilteredCandidates)
		}
		exemptCount *= orderedKeysPerRow
	}
	return response.ExaminedCount - min(response.ExaminedCount, exemptCount+pageOverheadKeys)
}

// NewKeyRead describes the read of row, whose Value is nil if it is absent.
func (c *Reader) NewKeyRead(schema *rowcodec.Schema, row Row, version PartitionVersion, cursor *protocol.ChangeCursor) RecordedRead {
	vectorLength := hashvector.GetVectorLength(schema.Table.Layout)
	key := bytes.Clone(row.Key)
	read := RecordedRead{Schema: schema, Version: version, cursor: cursor, HashKey: c.HashKey, Selection: &protocol.Selection{
		TableId: schema.Table.Id, TableVersion: schema.Table.Version, VectorLength: uint32(vectorLength),
		Start: key[:vectorLength:vectorLength], End: hashvector.GetPrefixEnd(key[:vectorLength]),
		Lower: key[vectorLength:], Upper: protocol.GetNextKey(key[vectorLength:]),
	}}
	read.getDigest().AddRow(row.Key, row.Value)
	return read
}

func (r *RecordedRead) getDigest() *protocol.Digest {
	if r.Digest == nil {
		r.Digest = &protocol.Digest{HashKey: r.HashKey}
		for packed := r.packedRows; len(packed) > 0; {
			var row protocol.PackedRow
			row, packed, _ = protocol.ReadPackedRow(packed) // readPage has decoded the same bytes.
			r.Digest.AddRow(row.Key, row.Value)
		}
	}
	return r.Digest
}

// hasSingleVersion reports whether all reads saw one state of one partition.
func (s *ReadSet) hasSingleVersion() bool {
	for index := range s.Reads {
		if version := s.Reads[index].Version; version != s.Reads[0].Version || version == (PartitionVersion{}) {
			return false
		}
	}
	return true
}

// NewKeyCheck returns a range check that expects row, whose Value is nil if it is absent.
func (c *Reader) NewKeyCheck(schema *rowcodec.Schema, row Row) *protocol.RangeCheck {
	read := c.NewKeyRead(schema, row, PartitionVersion{}, nil)
	return &protocol.RangeCheck{Selection: read.Selection, Digest: read.Digest}
}
