package scan

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// MaxHeldRowCount and maxQueryBytes limit the result that a query holds back.
	MaxHeldRowCount = 20_000
	// maxLostSnapshots limits how often a query starts again because a store has lost a pin, without sending a row.
	maxLostSnapshots = 2
	// MaxListPins limits the partitions whose writes a small query delays. One that needs more locks its reads instead.
	MaxListPins = 512
)

// errNewSnapshot ends an attempt of a query, which runs again on a new snapshot.
var errNewSnapshot = sqlerror.New(sqlerror.Retryable, "the query read rows outside its snapshot; not applied, retry")

var ErrSentRowsChanged = sqlerror.New(sqlerror.Retryable,
	"no store has the snapshot of this large query any more, and its table or the rows that it has sent have changed; retry")

var errTooManyPartitions = errors.New("the snapshot of a list would have too many partitions")

// Extent is the keys that a query may read from one table.
type Extent struct {
	// Scan has the table, and with Ranges the unused columns.
	Scan Scan
	// Ranges is nil if any row may be read, through any index.
	Ranges []rowcodec.Range
	// HasLookups says that any key under the prefixes of Ranges may be read.
	HasLookups bool
}

// LargeQuery is the state of a ReadSet of RunQuery that concerns snapshots.
type LargeQuery struct {
	// ListExtents may be set by RunQuery's body, and is called after it has returned. Without
	// it, a query that sends rows before it has used a partition fails if those rows change.
	ListExtents func() []Extent

	// requiresSnapshot makes an abandoned set end its attempt, instead of streaming unvalidated rows.
	requiresSnapshot bool
	scannedSpans     []kvclient.KeySpan // Guarded by ReadSet.mu.
	Snapshot         *Snapshot
	// hasVaryingSpans says that the previous attempt read other spans, so the next would probably miss a snapshot of these.
	hasVaryingSpans bool
	// isComplete says that the snapshot has all extents, and needsExtents that the attempt ended for lack of that.
	isComplete, needsExtents bool
	isStreaming              bool
	sent                     *sentRows // Shared by the attempts on snapshots.
	// UpgradeLocks, if set, precedes the first sent row, after which the query cannot take a new snapshot for an upgrade.
	UpgradeLocks func() error
}

// MayStream reports whether RunQuery's body must send the rows that it has held back, of which
// it passes the number and the size, and all further ones, through RecordStreamedRow. After an
// error it must return.
func (s *ReadSet) MayStream(heldRowCount, heldBytes int) (bool, error) {
	isFull := heldRowCount >= MaxHeldRowCount || heldBytes > maxQueryBytes
	if isFull {
		s.Abandon()
	}
	if isFull && s.isComplete && !s.isStreaming && s.UpgradeLocks != nil {
		if err := s.UpgradeLocks(); err != nil {
			return false, err
		}
	}
	switch {
	case s.HasUpgradedLock && s.isComplete && (isFull || s.isStreaming):
		return false, errNewSnapshot
	case s.isStreaming || !s.IsAbandoned():
	case !s.requiresSnapshot || isFull && s.isComplete:
		s.isStreaming = true
	case isFull || s.Snapshot == nil:
		s.needsExtents = isFull
		return false, errNewSnapshot
	}
	return s.isStreaming, nil
}

// checkMayRead ends an attempt whose reads have become too many to validate.
func checkMayRead(ctx context.Context) error {
	if s, _ := ctx.Value(ReadSetKey{}).(*ReadSet); s != nil && s.requiresSnapshot && s.Snapshot == nil && s.IsAbandoned() {
		return errNewSnapshot
	}
	return nil
}

// addScannedPrefix records the whole span of a scan, which may end early.
func (s *ReadSet) addScannedPrefix(prefix []byte) {
	if s != nil && s.requiresSnapshot {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.scannedSpans = append(s.scannedSpans, kvclient.NewPrefixSpan(prefix))
	}
}

// runOnSnapshot calls body, whose last attempt abandoned first or had a conflict, until it has read one snapshot.
func (c *Reader) runOnSnapshot(ctx context.Context, first *ReadSet, body func(context.Context, *ReadSet) error) error {
	spans := first.scannedSpans
	if !first.IsAbandoned() {
		spans = first.listExpectedSpans()
	}
	for _, extent := range first.GetExtents() {
		if extent.Ranges != nil {
			spans = extent.AppendSpans(spans)
		}
	}
	return c.runOnSpans(ctx, first, spans, math.MaxInt, body)
}

// runListOnSnapshot is runOnSnapshot after the attempts previous and first, which were small, but had conflicts.
// It can return errTooManyPartitions.
func (c *Reader) runListOnSnapshot(ctx context.Context, previous, first *ReadSet, body func(context.Context, *ReadSet) error) error {
	spans := first.listExpectedSpans()
	first.hasVaryingSpans = !slices.Equal(spans, previous.listExpectedSpans())
	return c.runOnSpans(ctx, first, spans, MaxListPins, body)
}

// listExpectedSpans returns the united spans of the values of the first partition column under which s has read.
func (s *ReadSet) listExpectedSpans() []kvclient.KeySpan {
	spans := slices.Clone(s.scannedSpans)
	for _, read := range s.Reads {
		if length := hashvector.GetPrefixLength(read.Schema.Table.Layout, 1); len(read.Selection.Start) >= length {
			spans = append(spans, kvclient.NewPrefixSpan(read.Selection.Start[:length]))
		}
	}
	return kvclient.UniteSpans(spans)
}

func (s *ReadSet) GetExtents() []Extent {
	if s.ListExtents == nil {
		return nil
	}
	return s.ListExtents()
}

// runOnSpans calls body on a snapshot that has at first only spans, and grows with each further attempt.
func (c *Reader) runOnSpans(
	ctx context.Context, first *ReadSet, spans []kvclient.KeySpan, maxPinCount int, body func(context.Context, *ReadSet) error,
) error {
	var possibleSpans []kvclient.KeySpan
	for _, extent := range first.GetExtents() {
		possibleSpans = extent.AppendSpans(possibleSpans)
	}
	mayRunUnderHold := !first.IsAbandoned()
	tryUnderHold := func(isUseful bool) error {
		if !isUseful || !mayRunUnderHold {
			return errNotValidated
		}
		mayRunUnderHold = false
		return c.runUnderHold(ctx, spans, first.getNextOpenListRows(), body)
	}
	for set, sent, lossCount := first, new(sentRows), 0; ; {
		if set.needsExtents {
			spans = append(spans, possibleSpans...)
		}
		spans = kvclient.UniteSpans(spans)
		if pieces, err := c.divideAtPartitions(ctx, spans); err != nil || len(pieces) > maxPinCount && !set.isStreaming {
			return cmp.Or(err, errTooManyPartitions)
		}
		if err := tryUnderHold(first.hasVaryingSpans); !errors.Is(err, errNotValidated) {
			return err
		}
		taken, err := c.acquireSnapshot(ctx, spans, 0)
		if err != nil {
			return err
		}
		set, err = c.runAttempt(ctx, taken, taken.hasSpans(possibleSpans...), sent, body)
		taken.Release()
		if sent.startAttempt() {
			lossCount = 0
		}
		switch missedKey := taken.takeMissedKey(); {
		case err == nil:
			return nil
		case missedKey != nil:
			if err := tryUnderHold(sent.sentCount == 0); !errors.Is(err, errNotValidated) {
				return err
			}
			spans = append(spans, kvclient.NewGroupSpan(hashvector.GetGroupID(missedKey)))
		case errors.Is(err, errSnapshotLost) && lossCount < maxLostSnapshots:
			lossCount++
		case errors.Is(err, errNewSnapshot) && set.HasUpgradedLock:
		case !set.needsExtents:
			return err
		}
	}
}

func (e *Extent) AppendSpans(spans []kvclient.KeySpan) []kvclient.KeySpan {
	schema := e.Scan.Schema
	readsAnyRow := e.Ranges == nil
	if readsAnyRow {
		for _, index := range schema.GlobalIndexes {
			spans = append(spans, kvclient.NewGroupSpan(index.Global.Entries.Table.GroupId))
		}
	}
	for _, keys := range e.Ranges {
		if len(keys.Lower) < 4 { // The range is empty.
			continue
		}
		index := schema.FindIndex(binary.BigEndian.Uint32(keys.Lower))
		readsAnyRow = readsAnyRow || index != nil && index.Global != nil && !e.Scan.IsCoveredBy(index)
		spans = append(spans, kvclient.NewPrefixSpan(keys.Prefix))
	}
	if readsAnyRow {
		spans = append(spans, kvclient.NewGroupSpan(schema.Table.GroupId))
	}
	return spans
}

// ExcludesRow reports whether the primary key and the global index entries of row put it outside all Ranges.
func (e *Extent) ExcludesRow(row Row) bool {
	return e.Ranges != nil && !e.HasLookups && !slices.ContainsFunc(e.Ranges, func(keys rowcodec.Range) bool {
		if len(keys.Lower) < 4 { // The range is empty.
			return false
		}
		schema, key := e.Scan.Schema, row.Key
		if index := schema.FindIndex(binary.BigEndian.Uint32(keys.Lower)); index != nil && index.Global != nil {
			entryKey, _, err := schema.DeriveEntry(index, row.Value)
			if err != nil {
				return true
			}
			schema, key = index.Global.Entries, entryKey
		}
		return maySelectRow(schema, NewSelection(Scan{Schema: schema, Range: keys}), key)
	})
}

// runAttempt calls body once on taken. isComplete lets it send rows before it has ended.
func (c *Reader) runAttempt(
	ctx context.Context, taken *Snapshot, isComplete bool, sent *sentRows, body func(context.Context, *ReadSet) error,
) (*ReadSet, error) {
	set := &ReadSet{Client: c}
	set.requiresSnapshot, set.Snapshot, set.isComplete = true, taken, isComplete
	set.sent, set.isStreaming = sent, sent.sentCount > 0
	set.Abandon()
	err := body(taken.Attach(set.Attach(ctx)), set)
	if set.HasUpgradedLock && (err == nil || kvclient.MayDependOnRows(err)) {
		err = errNewSnapshot
	}
	if sent.sentCount > 0 && (err == nil && sent.producedCount < sent.sentCount || errors.Is(err, kvclient.ErrStaleSchema)) {
		err = ErrSentRowsChanged
	}
	return set, err
}
