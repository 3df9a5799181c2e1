package txn

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// This file validates what a query under a set from NewReadSet gets from its transaction: cached rows and writes.
//
// Invariant: a write can depend on any earlier read. So once a query has used a write, the set has every read that
// the commit would validate. Until then it has the reads of unwritten keys, which are all that the cache can return.

// retainedRowCheck is the value of a row check. The transaction modifies its checks, so a pointer would not identify one.
type retainedRowCheck struct {
	key                                  string
	unusedColumns, digestLow, digestHigh uint64
}

// retainedChecks are the checks of a transaction that the set has.
type retainedChecks struct {
	hasQueriedWrite bool
	rows            map[retainedRowCheck]bool
	ranges          map[retainedRangeCheck]int // Indexes into ReadSet.reads.
}

// retainedRangeCheck is the value of a range check. isRequired is its entry in outdatedChecks.requiredRanges.
type retainedRangeCheck struct {
	encoded    string
	isRequired bool
}

// AreReadsUnchanged is set.IsUnchanged for the queries of t, which may be nil. set is the same in all calls.
func (t *Transaction) AreReadsUnchanged(ctx context.Context, set *scan.ReadSet) (bool, error) {
	if t != nil {
		if err := t.retainChecks(ctx, set); err != nil {
			return scan.ConvertValidationError(err)
		}
	}
	return set.IsUnchanged(ctx)
}

// retainChecks establishes the invariant of this file.
func (t *Transaction) retainChecks(ctx context.Context, set *scan.ReadSet) error {
	if t.HasTakenSnapshot() && (t.size.hasUnrecordedReads || t.size.hasUnrecordedRanges) {
		return t.size.check()
	}
	for _, check := range t.rowChecks {
		if t.needsRetention(check) {
			if err := t.retainRowCheck(ctx, set, check); err != nil {
				return err
			}
		}
	}
	if !t.retained.hasQueriedWrite {
		return nil
	}
	if err := t.CheckInserts(ctx); err != nil { // A duplicate would hide the stored row from the query.
		return err
	}
	for _, write := range t.writes.Writes {
		if write.Annotation.isKnownAbsent {
			check := newRowCheck(write.Annotation.schema, write.Key)
			t.client.setCheckedColumns(check, write.Annotation.schema, nil, rowcodec.AllColumns)
			if err := t.retainRowCheck(ctx, set, check); err != nil {
				return err
			}
		}
	}
	return t.retainRangeChecks(set)
}

// needsRetention reports whether the invariant covers check, which is in t.rowChecks, and no query has recorded its read.
func (t *Transaction) needsRetention(check *protocol.RowCheck) bool {
	read, undone := t.reads[string(check.Key)], t.undoneIncrements[string(check.Key)].replay
	switch {
	case read.isRetained && read.check == check:
		return false
	case slices.Contains(t.outdated.rowChecks, check):
		return t.retained.hasQueriedWrite && t.outdated.requiredRows[check]
	case undone != nil && undone.check == check: // upgradeIncrement replaces it before any use of the row.
		return false
	}
	return t.retained.hasQueriedWrite || t.writes.Find(check.Key) < 0
}

// retainRowCheck adds check to set, once. If it expects a row that a pipelined commit has proposed, it waits for that commit.
func (t *Transaction) retainRowCheck(ctx context.Context, set *scan.ReadSet, check *protocol.RowCheck) error {
	value := retainedRowCheck{string(check.Key), check.UnusedColumns, check.Digest.Low, check.Digest.High}
	if t.retained.rows[value] {
		return nil
	}
	schema := t.getSchema(check.TableId)
	if check.TableVersion != schema.Table.Version {
		return kvclient.ErrConflict
	}
	if t.locks.findLock(check.Key).isProposed {
		if err := t.relockStoredRow(ctx, schema, check.Key); err != nil {
			return err
		}
	}
	read := t.client.NewKeyRead(schema, scan.Row{Key: check.Key}, scan.PartitionVersion{}, nil)
	read.RowCheck = check.CloneVT()
	set.AddReads(1, 0, read)
	t.retained.rows = addToSet(t.retained.rows, value)
	return nil
}

// retainRangeChecks adds to set the range checks that it lacks. An empty scan that error 1062 has outdated expects its duplicates.
func (t *Transaction) retainRangeChecks(set *scan.ReadSet) error {
	if t.retained.ranges == nil {
		t.retained.ranges = map[retainedRangeCheck]int{}
	}
	for _, check := range t.rangeChecks {
		encoded, err := check.MarshalVT()
		if err != nil {
			return err
		}
		value, digest := retainedRangeCheck{string(encoded), t.outdated.requiredRanges[check]}, t.outdated.getExpectedDigest(&t.expressions, check)
		switch index, isRetained := t.retained.ranges[value]; {
		case set.IsAbandoned():
		case !isRetained:
			t.retained.ranges[value] = len(set.Reads)
			set.RangeCheckCount++
			set.AddReads(0, 0, scan.RecordedRead{
				Schema: t.getSchema(check.Selection.TableId), Selection: check.Selection,
				Digest: digest.CloneVT(), HashKey: digest.HashKey,
			})
		case !set.Reads[index].Digest.Equals(digest):
			set.Reads[index].Digest, set.Reads[index].Version = digest.CloneVT(), scan.PartitionVersion{}
		}
	}
	return nil
}

func (t *Transaction) getSchema(tableID uint32) *rowcodec.Schema {
	return t.schemas[slices.IndexFunc(t.schemas, func(known *rowcodec.Schema) bool { return known.Table.Id == tableID })]
}

// markRetained keeps retainChecks from adding keys again, which would count twice against MaxRetainedReads.
func (t *Transaction) markRetained(keys ...[]byte) {
	for _, key := range keys {
		if read, wasRead := t.reads[string(key)]; wasRead {
			read.isRetained = true
			t.reads[string(key)] = read
		}
	}
}

// hasRetainedSet reports whether a set from NewReadSet records the reads under ctx.
func hasRetainedSet(ctx context.Context) bool {
	set := scan.FindReadSet(ctx)
	return set != nil && set.IsRetained
}

// recordQueriedKey accompanies each read under ctx whose result a write of key would affect.
func (t *Transaction) recordQueriedKey(ctx context.Context, key []byte) {
	if t.writes.Find(key) >= 0 && hasRetainedSet(ctx) {
		t.retained.hasQueriedWrite = true
	}
}
