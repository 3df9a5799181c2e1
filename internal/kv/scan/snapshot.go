package scan

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

var errSnapshotLost = sqlerror.New(sqlerror.Retryable, "the stores no longer have the snapshot; not applied, retry")

// Snapshot is one query's or transaction's use of a timestampSource. Its reads may be concurrent. They must
// use schemas that the router knew before it took the snapshot, because a later index is incomplete in it.
type Snapshot struct {
	spanSet
	source *timestampSource // Nil without spans, and for a hold.
	// Release ends the use. Call it once.
	Release func()

	missedKey atomic.Pointer[[]byte] // The seller's prefix of a read outside the spans.
	// laterCatalog, if set, was current after the snapshot's instant. So no write before it has used a newer version of its
	// tables, even if a schema change had already reached their partitions.
	laterCatalog *catalog.Snapshot
}

// isInLaterCatalog accepts a nil s.
func (s *Snapshot) isInLaterCatalog(table *protocol.Table) bool {
	return s != nil && s.laterCatalog != nil && HasTableVersion(s.laterCatalog, table)
}

type snapshotKey struct{}

// Attach returns a context whose reads use s.
func (s *Snapshot) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, snapshotKey{}, s)
}

// FindSnapshot returns the snapshot that the reads under ctx use, or nil.
func FindSnapshot(ctx context.Context) *Snapshot {
	s, _ := ctx.Value(snapshotKey{}).(*Snapshot)
	return s
}

func (s *Snapshot) read(op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse) error {
	if key := s.findMissingKey(request); key != nil {
		s.missedKey.Store(new(bytes.Clone(getSellerPrefix(schema, key))))
		return errNewSnapshot
	}
	op.Deadline, op.IsSheddable = op.Deadline.Add(kvclient.MaxExtension), false // A failure can discard much work.
	return s.source.read(op, schema, request, response)
}

// takeMissedKey returns nil unless a read since the previous call was outside the spans.
func (s *Snapshot) takeMissedKey() []byte {
	if key := s.missedKey.Swap(nil); key != nil {
		return *key
	}
	return nil
}

// getSellerPrefix returns the part of key that the table group and the first partition column determine.
func getSellerPrefix(schema *rowcodec.Schema, key []byte) []byte {
	return key[:min(len(key), hashvector.GetPrefixLength(schema.Table.Layout, 1))]
}

// spanSet is a result of kvclient.UniteSpans.
type spanSet []kvclient.KeySpan

// findSpan returns the index of the first span that ends after key.
func (s spanSet) findSpan(key string) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > key })
}

// listSpanBounds returns the starts and ends of the spans that overlap piece.
func (s spanSet) listSpanBounds(piece kvclient.KeySpan) (bounds [][]byte) {
	for _, span := range s[s.findSpan(piece.Start):] {
		if span.Start >= piece.End {
			break
		}
		bounds = append(bounds, []byte(span.Start), []byte(span.End))
	}
	return bounds
}

// hasSpans reports whether every key of spans may be read.
func (s spanSet) hasSpans(spans ...kvclient.KeySpan) bool {
	return !slices.ContainsFunc(spans, func(span kvclient.KeySpan) bool {
		index := s.findSpan(span.Start)
		return span.Start < span.End && (index == len(s) || s[index].Start > span.Start || s[index].End < span.End)
	})
}

// findMissingKey returns nil if s has all keys of request. Otherwise it returns a missing key, or the start of the scan.
func (s spanSet) findMissingKey(request *protocol.ReadRequest) []byte {
	if selection := request.Scan.GetSelection(); selection != nil {
		if s.hasSpans(kvclient.KeySpan{Start: string(selection.Start), End: string(selection.End)}) {
			return nil
		}
		return selection.Start
	}
	for _, key := range append([][]byte{request.Key}, request.MoreKeys...) {
		if !s.hasSpans(kvclient.KeySpan{Start: string(key), End: string(key) + "\x00"}) {
			return key
		}
	}
	return nil
}
