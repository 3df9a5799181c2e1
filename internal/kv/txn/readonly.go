package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// This file serves READ ONLY transactions below cluster version 4. RunSnapshotQuery replaces it.

// SetReadOnly promises that the transaction will not write. Its lists then run as in an autocommit
// query. Commit succeeds without a log entry, however the first list's range has changed since, if
// the other reads were current at that list's instant. A call after the first read has no effect.
func (t *Transaction) SetReadOnly() {
	if t.readOnlyReads == nil && t.size.byteCount == 0 && !t.client.HasTimestamps() {
		t.readOnlyReads, t.readOnlyCatalog = t.client.NewOptimisticSet(), t.client.Catalog.Load()
	}
}

// trackReads returns the context for a read of t.
func (t *Transaction) trackReads(ctx context.Context) context.Context {
	t.hasLeftSnapshot = t.hasLeftSnapshot || !t.isInSnapshotQuery
	if t.locks != nil && t.locks.isUrgent {
		ctx = scan.WithUrgency(ctx)
	}
	if ctx = t.firstRead.Attach(ctx); t.readOnlyReads == nil || t.isReadOnlySnapshot() {
		return ctx
	}
	if set := scan.FindReadSet(ctx); set != nil && set != t.readOnlyReads { // A context has only one set.
		t.readOnlyReads.Abandon()
		return ctx
	}
	return t.readOnlyReads.Attach(ctx)
}

// IsBeforeReadOnlyInstant reports whether t is read-only, and no list or snapshot has fixed its instant, as RunReadOnlyQuery
// requires.
func (t *Transaction) IsBeforeReadOnlyInstant() bool {
	return t.readOnlyReads != nil && t.locks == nil && t.readOnlyReads.Anchor.Pieces == nil && !t.readOnlyReads.IsAbandoned()
}

// isReadOnlySnapshot reports whether t, which may be nil, is running a query on a snapshot.
func (t *Transaction) isReadOnlySnapshot() bool {
	return t != nil && t.readOnlyReads != nil && t.readOnlyReads.Snapshot != nil
}

// RunReadOnlyQuery is Client.RunQuery for a body that reads through t and locks nothing. If it makes the only
// reads of t, Commit has nothing left to validate. After other reads, Commit validates those of body too, unless
// they need the range of a list or leave its partitions: that range keeps changing, so body then runs again to find an instant at once.
// After ErrStaleSchema, the caller must discard the rows of body, or abort t.
func (t *Transaction) RunReadOnlyQuery(ctx context.Context, body func(context.Context, *scan.ReadSet) error) error {
	set, mark := t.readOnlyReads, t.markReads()
	earlierReads := slices.Clip(set.Reads)
	isFirstQuery := len(earlierReads) == 0 && t.size.byteCount == 0
	if isFirstQuery {
		t.readOnlyCatalog = t.client.Catalog.Load() // No read of t precedes this catalog.
	} else {
		err := body(ctx, set)
		set.ListExtents = nil
		if set.IsAbandoned() || !set.NeedsListedRange() && !set.HasReadOutsideAnchor() || err != nil && !kvclient.MayDependOnRows(err) {
			return err
		}
	}
	isRetry := !isFirstQuery
	err := t.client.RunQuery(ctx, func(ctx context.Context, reads *scan.ReadSet) error {
		if isRetry {
			t.forgetReads(mark)
		}
		t.readOnlyReads, isRetry = reads, true
		return body(ctx, reads)
	})
	set, pinned := t.readOnlyReads, t.readOnlyReads.Snapshot
	switch set.LargeQuery = (scan.LargeQuery{}); {
	case err == nil && pinned != nil && pinned.ListCursors() == nil: // The cluster version has risen, and set is abandoned.
	case err == nil && pinned != nil:
		t.readOnlyReads = t.client.NewAnchoredSet(earlierReads, pinned.ListCursors())
	case isFirstQuery && errors.Is(err, kvclient.ErrStaleSchema): // The caller repeats the query, which is then still the first.
		t.forgetReads(mark)
		t.readOnlyReads = t.client.NewOptimisticSet()
	case isFirstQuery:
		if err == nil {
			set.ConsistentCount = len(set.Reads)
		}
	case err == nil && set.Anchor.Pieces != nil:
		t.readOnlyReads = t.client.NewAnchoredSet(earlierReads, set.Anchor.Pieces)
	default:
		set.Abandon() // It lacks earlierReads.
	}
	return err
}

// isSerializedAtList reports whether a read-only transaction needs no commit.
func (t *Transaction) isSerializedAtList(ctx context.Context) bool {
	if t.readOnlyReads == nil || t.readOnlyReads.IsAbandoned() || len(t.writes.Writes) > 0 || t.startedCommit != nil ||
		t.locks != nil || t.hasMixedVersions || t.hasReadNewerTable() {
		return false
	}
	if count := t.readOnlyReads.ConsistentCount; count > 0 && count == len(t.readOnlyReads.Reads) {
		return true
	}
	if d := t.readOnlyReads.Anchor.List; d != nil && d.MayOmitEntries() && !t.readOnlyReads.HasValidatedAnchor() {
		return false
	}
	isCurrent, _ := t.readOnlyReads.HoldsAtAnchor(ctx) // The commit meets the error again, or has no need to.
	return isCurrent
}

// hasReadNewerTable reports whether t has read a table that was created or changed after readOnlyCatalog. At the
// list's instant its name may have denoted another table, of which the partitions' logs of changes say nothing.
func (t *Transaction) hasReadNewerTable() bool {
	if t.readOnlyCatalog == nil || t.readOnlyCatalog == t.client.Catalog.Load() {
		return false
	}
	return slices.ContainsFunc(t.readOnlyReads.Reads, func(read scan.RecordedRead) bool {
		return !scan.HasTableVersion(t.readOnlyCatalog, read.Schema.Table)
	})
}
