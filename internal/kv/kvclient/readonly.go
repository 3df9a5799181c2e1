package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxFirstQueryTime limits the attempts of RunFirstQuery.
const maxFirstQueryTime = time.Second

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

// IsBeforeReadOnlyQuery reports whether t is read-only and has read nothing, as RunFirstQuery requires.
func (t *Transaction) IsBeforeReadOnlyQuery() bool {
	return t.readOnlyReads != nil && t.client.GetClusterVersion() >= clusterversion.V2 && t.locks == nil && t.size.byteCount == 0 && len(t.readOnlyReads.reads) == 0 &&
		!t.readOnlyReads.IsAbandoned()
}

// RunFirstQuery is Client.RunQuery for a body that reads through t and locks nothing. It validates the reads
// at once, while the logs of changes can prove them, and repeats a list that fails. Commit validates
// whatever remains unproven, so the result always counts as a snapshot.
func (t *Transaction) RunFirstQuery(ctx context.Context, body func(context.Context, *ReadSet) error) (isSnapshot bool, err error) {
	for start, attemptCount := time.Now(), 1; ; attemptCount++ {
		set := t.readOnlyReads
		if err := body(ctx, set); err != nil || set.IsAbandoned() {
			return true, err
		}
		if set.isConsistent(ctx) {
			set.consistentCount = len(set.reads)
			return true, nil
		}
		if !set.anchor.list.isTruncated() || attemptCount > maxListRetries && time.Since(start) > maxFirstQueryTime {
			return true, nil
		}
		t.size, t.schemas = transactionSize{}, t.schemas[:0]
		*t = Transaction{
			commitBuffers: t.commitBuffers, client: t.client, options: t.options, readOnlyCatalog: t.readOnlyCatalog,
			readOnlyReads: &ReadSet{client: t.client, minOpenListRows: set.getNextOpenListRows()},
		}
		t.firstRead.disprove() // As by any list.
	}
}

// isConsistent reports whether the reads are valid without a commit. That meets an error again, or has no need to.
func (s *ReadSet) isConsistent(ctx context.Context) bool {
	if s.hasSingleVersion() {
		return true
	}
	if isCurrent, _ := s.holdsAtAnchor(ctx); isCurrent {
		return true
	}
	s.rememberCursors()
	reads, _ := s.listValidatedReads()
	if changed, _, err := s.client.findChangedReads(ctx, reads); err != nil || len(changed) > 0 {
		return false
	}
	isWhole, _ := s.omitsWholeTransactions(ctx)
	return isWhole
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
