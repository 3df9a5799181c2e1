package kvclient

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
	maxQueryKeys  = 20_000
	maxQueryBytes = 8 << 20
)

// A page visits some keys only because it is a page: past its end, and for rows
// that lose against another partition's. They do not count against maxQueryKeys,
// or the number of partitions would decide whether a query is a snapshot.
const (
	pageOverheadKeys      = 16
	orderedKeysPerRow     = 4
	minFilteredCandidates = 128
)

// maxRetainedReads limits the pages and keys of a read set from NewReadSet.
const maxRetainedReads = 250_000

// ReadSet records the reads that are made under a context from Attach, so that
// they can be validated. Those reads may be concurrent; nothing else may.
type ReadSet struct {
	client *Client
	// isRetained marks a set that outlives its statements and keeps only digests.
	isRetained bool
	// isAbandoned marks a set that has passed a limit and records nothing more.
	isAbandoned atomic.Bool
	// hasNoKeyLimit marks the pages of a list, of which only the cursors are used.
	hasNoKeyLimit bool
	// minOpenListRows is the rows that a descending scan without a limit runs as a list, if above the default.
	minOpenListRows int
	// consistentCount is the leading reads that RunReadOnlyQuery has validated.
	consistentCount int
	// hasUpgradedLock marks an attempt that took a row from a lock response, which can be newer than its other reads.
	// The next attempt finds that row locked.
	hasUpgradedLock bool
	// rangeCheckCount is the reads that are a transaction's range checks. Its own limits bound them, not maxRetainedReads.
	rangeCheckCount int
	largeQuery

	mu        sync.Mutex
	reads     []recordedRead // Guarded by mu.
	keyCount  uint64         // Guarded by mu.
	byteCount int            // Guarded by mu.
	// packedBytes is the size of all packedRows. Guarded by mu.
	packedBytes int
	anchor      listAnchor // Guarded by mu.
}

// partitionVersion identifies one state of one partition. The zero value is an
// unknown state, which equals no other.
type partitionVersion struct{ partitionID, appliedIndex uint64 }

// recordedRead is one page of a scan, or one key.
type recordedRead struct {
	schema    *rowcodec.Schema
	selection *protocol.Selection
	version   partitionVersion
	cursor    *protocol.ChangeCursor // Nil if the partition does not track changes.
	// digest is nil until getDigest has computed it from packedRows.
	digest     *protocol.Digest
	packedRows []byte
	hashKey    uint64          // Of digest.
	list       *descendingList // Set for a page of a descending scan.
	// rowCheck replaces digest in a read that a transaction has added to a set from NewReadSet.
	rowCheck *protocol.RowCheck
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

type readSetKey struct{}

// Attach returns a context whose scans and GetMany calls are recorded in s.
func (s *ReadSet) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, readSetKey{}, s)
}

// detachReadSet returns a context whose reads are recorded in no set.
func detachReadSet(ctx context.Context) context.Context {
	return context.WithValue(ctx, readSetKey{}, nil)
}

// findReadSet returns the set that records the reads under ctx, or nil.
func findReadSet(ctx context.Context) *ReadSet {
	if s, ok := ctx.Value(readSetKey{}).(*ReadSet); ok && !s.IsAbandoned() {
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
func getVersion(request *protocol.ReadRequest, response *protocol.ReadResponse) partitionVersion {
	if request.Horizon != nil {
		return partitionVersion{}
	}
	return partitionVersion{response.PartitionId, response.AppliedIndex}
}

// tracksChanges reports whether the reads of s, which may be nil, ask for a cursor.
// A retained set outlasts the stores' logs of changes.
func (s *ReadSet) tracksChanges() bool { return s != nil && !s.isRetained }

// addReads records reads that have visited keyCount keys and delivered byteCount bytes.
func (s *ReadSet) addReads(keyCount uint64, byteCount int, reads ...recordedRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, read := range reads {
		if s.packedBytes += len(read.packedRows); s.isRetained || s.packedBytes > maxQueryBytes {
			read.selection, read.digest, read.packedRows = read.selection.CloneVT(), read.getDigest(), nil
		}
		s.reads = append(s.reads, read)
	}
	s.keyCount, s.byteCount = s.keyCount+keyCount, s.byteCount+byteCount
	if len(s.reads)-s.rangeCheckCount > maxRetainedReads || !s.isRetained && (s.keyCount > maxQueryKeys && !s.hasNoKeyLimit || s.byteCount > maxQueryBytes) {
		s.Abandon()
	}
	if s.IsAbandoned() {
		s.reads = nil
	}
}

// newPageRead describes the part of a scan's selection that response covers.
func (s *scanContext) newPageRead(request *protocol.ReadRequest, response *protocol.ReadResponse) recordedRead {
	selection := request.Scan.Selection.WithSpan(request.Key, response.ResumeKey)
	if len(response.LastSuffix) > 0 {
		selection.EndAtSuffix(request.Scan.Order, response.LastSuffix)
	}
	read := recordedRead{
		schema: s.schema, selection: selection, version: getVersion(request, response), cursor: response.ChangeCursor,
		digest: response.Digest, packedRows: response.Rows, hashKey: s.hashKey, list: s.list,
	}
	if len(response.Rows) > maxAliasedPageBytes {
		read.digest, read.packedRows = read.getDigest(), nil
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

// newKeyRead describes the read of row, whose Value is nil if it is absent.
func (c *Client) newKeyRead(schema *rowcodec.Schema, row Row, version partitionVersion, cursor *protocol.ChangeCursor) recordedRead {
	vectorLength := hashvector.GetVectorLength(schema.Table.Layout)
	key := bytes.Clone(row.Key)
	read := recordedRead{schema: schema, version: version, cursor: cursor, hashKey: c.hashKey, selection: &protocol.Selection{
		TableId: schema.Table.Id, TableVersion: schema.Table.Version, VectorLength: uint32(vectorLength),
		Start: key[:vectorLength:vectorLength], End: hashvector.GetPrefixEnd(key[:vectorLength]),
		Lower: key[vectorLength:], Upper: protocol.GetNextKey(key[vectorLength:]),
	}}
	read.getDigest().AddRow(row.Key, row.Value)
	return read
}

func (r *recordedRead) getDigest() *protocol.Digest {
	if r.digest == nil {
		r.digest = &protocol.Digest{HashKey: r.hashKey}
		for packed := r.packedRows; len(packed) > 0; {
			var row protocol.PackedRow
			row, packed, _ = protocol.ReadPackedRow(packed) // readPage has decoded the same bytes.
			r.digest.AddRow(row.Key, row.Value)
		}
	}
	return r.digest
}

// hasSingleVersion reports whether all reads saw one state of one partition.
func (s *ReadSet) hasSingleVersion() bool {
	for index := range s.reads {
		if version := s.reads[index].version; version != s.reads[0].version || version == (partitionVersion{}) {
			return false
		}
	}
	return true
}
