package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// CanReadSnapshot reports whether t, which may be nil, has neither written, locked nor read outside RunSnapshotQuery.
func (t *Transaction) CanReadSnapshot() bool {
	return t != nil && !t.hasLeftSnapshot && t.locks == nil
}

// trackReads returns the context for a read of t.
func (t *Transaction) trackReads(ctx context.Context) context.Context {
	t.hasLeftSnapshot = t.hasLeftSnapshot || !t.isInSnapshotQuery
	if t.locks != nil && t.locks.isUrgent {
		ctx = scan.WithUrgency(ctx)
	}
	return t.firstRead.Attach(ctx)
}

// TakeSnapshot makes all queries of a new transaction read the present state of the permanent tables of known, and of temporaryGroups.
func (t *Transaction) TakeSnapshot(ctx context.Context, known *catalog.Snapshot, temporaryGroups ...*protocol.TableGroup) error {
	taken, err := t.client.TakeGroupSnapshot(ctx, slices.Concat(known.Permanent.ListPartitionedGroups(), temporaryGroups))
	if err == nil {
		t.snapshot.Fix(taken, known)
	}
	return err
}

// ImportSnapshot is TakeSnapshot for the timestamp of another transaction's ExportSnapshot. known was current before and after it.
func (t *Transaction) ImportSnapshot(ctx context.Context, timestamp hlc.Timestamp, known *catalog.Snapshot) error {
	imported, err := t.client.ImportSnapshot(ctx, timestamp)
	if err == nil {
		t.snapshot.Fix(imported, known)
		t.snapshot.SetLaterCatalog(known)
	}
	return err
}

// ExportSnapshot keeps the history of GetSnapshotTimestamp for protocol.HistoryLeaseDuration, even if t ends at once.
func (t *Transaction) ExportSnapshot(ctx context.Context) {
	if timestamp := t.GetSnapshotTimestamp(); timestamp != t.exportedTimestamp {
		t.exportedTimestamp = timestamp
		t.client.RetainAllHistory(ctx, timestamp)
	}
}

// SetLaterCatalog follows a successful TakeSnapshot, with a catalog that the controller has confirmed since.
func (t *Transaction) SetLaterCatalog(later *catalog.Snapshot) { t.snapshot.SetLaterCatalog(later) }

// GetSnapshotCatalog returns the catalog of the snapshot that the next query of t reads, or nil. t may be nil.
func (t *Transaction) GetSnapshotCatalog() *catalog.Snapshot {
	if !t.CanReadSnapshot() {
		return nil
	}
	return t.snapshot.GetCatalog()
}

// GetSnapshotTimestamp returns the timestamp of TakeSnapshot, or zero.
func (t *Transaction) GetSnapshotTimestamp() hlc.Timestamp { return t.snapshot.GetTimestamp() }

// RunSnapshotQuery is Client.RunQuery for a body that reads the tables of known through t, and locks nothing. It requires
// CanReadSnapshot. Without TakeSnapshot, the snapshot has the sellers that the queries read. Commit
// validates these reads only if the transaction has done anything else.
func (t *Transaction) RunSnapshotQuery(ctx context.Context, known *catalog.Snapshot, body func(context.Context, *scan.ReadSet) error) error {
	mark := t.markReads()
	var listEarlierChecks func() scan.Checks
	if t.size.byteCount > 0 {
		listEarlierChecks = func() scan.Checks {
			t.forgetReads(mark)
			t.uncachePartlyCheckedRows()
			return scan.Checks{
				Rows: t.rowChecks, Ranges: t.rangeChecks, Schemas: t.schemas, VisitSpilled: t.spilled.visitChecks,
				IsIncomplete: (t.size.hasUnrecordedReads || t.size.hasUnrecordedRanges) && (t.spilled == nil || t.spilled.isIncomplete),
			}
		}
	}
	t.isInSnapshotQuery = true
	defer func() { t.isInSnapshotQuery = false }()
	err := t.client.RunTransactionQuery(ctx, &t.snapshot, known, listEarlierChecks, func(ctx context.Context, reads *scan.ReadSet) error {
		t.forgetReads(mark)
		return body(ctx, reads)
	})
	if errors.Is(err, kvclient.ErrStaleSchema) { // The caller repeats the query.
		t.forgetReads(mark)
	}
	t.spilled.endQuery()
	t.retained.hasQueriedWrite = true // A query that follows a write must agree with these reads, which no set has.
	return err
}

// DiscardSnapshotReads frees the rows that t has read by key, if it has only read a snapshot, and reports whether
// there were any. It then records no more, as if it had passed MaxTransactionBytes, and cannot commit a write.
func (t *Transaction) DiscardSnapshotReads() bool {
	if !t.CanReadSnapshot() || !t.HasTakenSnapshot() || t.isInSnapshotQuery || len(t.reads) == 0 {
		return false
	}
	spilled := t.getSpilledChecks()
	for _, check := range t.rowChecks {
		spilled.addRow(check)
	}
	spilled.endQuery()
	t.reads, t.rowChecks, t.cachedBytes = nil, nil, 0
	t.size.byteCount, t.size.hasUnrecordedReads = t.size.byteCount+MaxTransactionBytes, true
	return true
}

func (t *Transaction) releaseSnapshot() {
	t.snapshot.Release()
	t.spilled.close()
	t.spilled = nil
}

// uncachePartlyCheckedRows precedes a replacement of the snapshot, on which their other columns may differ.
func (t *Transaction) uncachePartlyCheckedRows() {
	for key, read := range t.reads {
		if read.isCached && read.check.UnusedColumns != 0 {
			read.value, read.isCached = nil, false
			t.reads[key] = read
		}
	}
}

// readMark is a position in all reads that a transaction has recorded.
type readMark struct {
	scanMark
	rowCheckCount, cachedBytes int
	totalSize                  transactionSize
	schemas                    kvclient.SchemaSet
	hasMixedVersions           bool
}

func (t *Transaction) markReads() readMark {
	return readMark{t.markScans(), len(t.rowChecks), t.cachedBytes, t.size, slices.Clone(t.schemas), t.hasMixedVersions}
}

// forgetReads removes the reads after mark from the validation and the cache of t, which has no writes or locks.
func (t *Transaction) forgetReads(mark readMark) {
	t.forgetScans(mark.scanMark)
	t.spilled.discardQuery()
	for _, check := range t.rowChecks[mark.rowCheckCount:] {
		delete(t.reads, string(check.Key))
	}
	t.rowChecks, t.cachedBytes, t.size = t.rowChecks[:mark.rowCheckCount], mark.cachedBytes, mark.totalSize
	t.schemas, t.hasMixedVersions = append(t.schemas[:0], mark.schemas...), mark.hasMixedVersions
	t.firstRead.Disprove()
}

// HasTakenSnapshot reports whether t, which may be nil, has a snapshot, even one that its queries no longer read.
func (t *Transaction) HasTakenSnapshot() bool { return t != nil && t.snapshot.GetCatalog() != nil }
