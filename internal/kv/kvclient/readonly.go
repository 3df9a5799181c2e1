package kvclient

import (
	"context"
	"slices"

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
	if ctx = t.firstRead.attach(ctx); t.readOnlyReads == nil {
		return ctx
	}
	if findReadSet(ctx) != nil { // A context has only one set.
		t.readOnlyReads.Abandon()
		return ctx
	}
	return t.readOnlyReads.Attach(ctx)
}

// isSerializedAtList reports whether a read-only transaction needs no commit.
func (t *Transaction) isSerializedAtList(ctx context.Context) bool {
	if t.readOnlyReads == nil || t.readOnlyReads.IsAbandoned() || len(t.writes.Writes) > 0 || t.startedCommit != nil ||
		t.hasReadNewerTable() {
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
