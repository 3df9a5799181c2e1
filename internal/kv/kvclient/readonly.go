package kvclient

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// SetReadOnly promises that the transaction will not write. Its lists then run as in an autocommit
// query. Commit succeeds without a log entry, however the first list's range has changed since, if
// the other reads were current at that list's instant. A call after the first read has no effect.
func (t *Transaction) SetReadOnly() {
	if t.readOnlyReads == nil && t.size.byteCount == 0 {
		t.readOnlyReads, t.readOnlyCatalog = &ReadSet{client: t.client}, t.client.catalog.Load()
	}
}

// trackReads returns the context for a read of t.
func (t *Transaction) trackReads(ctx context.Context) context.Context {
	if ctx = t.firstRead.attach(ctx); t.readOnlyReads == nil || t.isReadOnlySnapshot() {
		return ctx
	}
	if set := findReadSet(ctx); set != nil && set != t.readOnlyReads { // A context has only one set.
		t.readOnlyReads.Abandon()
		return ctx
	}
	return t.readOnlyReads.Attach(ctx)
}

// IsBeforeReadOnlyQuery reports whether t is read-only and has read nothing, as RunFirstQuery requires. Before
// cluster version 3, RunQuery does not validate the range of a list, so Commit must.
func (t *Transaction) IsBeforeReadOnlyQuery() bool {
	return t.readOnlyReads != nil && t.client.GetClusterVersion() >= clusterversion.V3 && t.locks == nil && t.size.byteCount == 0 && len(t.readOnlyReads.reads) == 0 &&
		!t.readOnlyReads.IsAbandoned()
}

// isReadOnlySnapshot reports whether t, which may be nil, is running its first query on a snapshot.
func (t *Transaction) isReadOnlySnapshot() bool {
	return t != nil && t.readOnlyReads != nil && t.readOnlyReads.snapshot != nil
}

// RunFirstQuery is Client.RunQuery for a body that reads through t and locks nothing. If no read
// follows, Commit has nothing left to validate.
func (t *Transaction) RunFirstQuery(ctx context.Context, body func(context.Context, *ReadSet) error) (isSnapshot bool, err error) {
	isRetry := false
	isSnapshot, err = t.client.RunQuery(ctx, func(ctx context.Context, reads *ReadSet) error {
		if isRetry {
			t.size, t.schemas = transactionSize{}, t.schemas[:0]
			*t = Transaction{commitBuffers: t.commitBuffers, client: t.client, options: t.options, readOnlyCatalog: t.readOnlyCatalog}
			t.firstRead.disprove()
		}
		t.readOnlyReads, isRetry = reads, true
		return body(ctx, reads)
	})
	set, pinned := t.readOnlyReads, t.readOnlyReads.snapshot
	switch set.largeQuery = (largeQuery{}); {
	case err != nil:
	case pinned != nil:
		t.readOnlyReads = &ReadSet{client: t.client, anchor: listAnchor{pieces: pinned.listCursors()}}
	default:
		set.consistentCount = len(set.reads)
	}
	return isSnapshot, err
}

// isSerializedAtList reports whether a read-only transaction needs no commit.
func (t *Transaction) isSerializedAtList(ctx context.Context) bool {
	if t.readOnlyReads == nil || t.readOnlyReads.IsAbandoned() || len(t.writes.Writes) > 0 || t.startedCommit != nil ||
		t.locks != nil || t.hasReadNewerTable() {
		return false
	}
	if count := t.readOnlyReads.consistentCount; count > 0 && count == len(t.readOnlyReads.reads) {
		return true
	}
	if d := t.readOnlyReads.anchor.list; d != nil && d.mayOmitEntries() && !t.readOnlyReads.hasValidatedAnchor() {
		return false
	}
	isCurrent, _ := t.readOnlyReads.holdsAtAnchor(ctx) // The commit meets the error again, or has no need to.
	return isCurrent
}

// hasReadNewerTable reports whether t has read a table that was created or changed after SetReadOnly. At the
// list's instant its name may have denoted another table, of which the partitions' logs of changes say nothing.
func (t *Transaction) hasReadNewerTable() bool {
	if t.readOnlyCatalog == nil || t.readOnlyCatalog == t.client.catalog.Load() {
		return false
	}
	return slices.ContainsFunc(t.readOnlyReads.reads, func(read recordedRead) bool {
		table := read.schema.Table
		return !slices.ContainsFunc(t.readOnlyCatalog.ListGroupTables(table.GroupId), func(known *rowcodec.Schema) bool {
			return known.Table.Id == table.Id && known.Table.Version == table.Version
		})
	})
}
