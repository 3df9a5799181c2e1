package scan

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

var errSnapshotLeft = sqlerror.New(sqlerror.Retryable,
	"the query needs a newer snapshot than its READ ONLY transaction has, and rows that the transaction read have changed; "+
		"retry, or use START TRANSACTION WITH CONSISTENT SNAPSHOT")

// TransactionSnapshot is the snapshot that all queries of a transaction read. The zero value has no keys.
//
// Invariant: every earlier query has the same result on current. A query that needs other keys or a newer
// catalog replaces current only after a comparison of their reads. So the transaction is serialized at its instant.
type TransactionSnapshot struct {
	current *Snapshot
	catalog *catalog.Snapshot // Precedes current.
	isFixed bool
}

// Fix makes all queries read taken, which follows known and has all its table groups. s then owns taken.
func (s *TransactionSnapshot) Fix(taken *Snapshot, known *catalog.Snapshot) {
	s.Release()
	s.current, s.catalog, s.isFixed = taken, known, true
	taken.retainHistory(context.Background())
}

// SetLaterCatalog follows Fix, with a catalog that the controller has confirmed since.
func (s *TransactionSnapshot) SetLaterCatalog(later *catalog.Snapshot) {
	s.current.laterCatalog = later
}

// IsFixed reports whether Fix has set the snapshot, which no query then replaces.
func (s *TransactionSnapshot) IsFixed() bool { return s.isFixed }

// GetCatalog returns the catalog of the snapshot, or nil if there is none.
func (s *TransactionSnapshot) GetCatalog() *catalog.Snapshot { return s.catalog }

// GetTimestamp returns the timestamp of the snapshot, or zero if it has none.
func (s *TransactionSnapshot) GetTimestamp() hlc.Timestamp {
	if s.current != nil && s.current.source != nil {
		return s.current.source.timestamp
	}
	return 0
}

// Release resets s to the zero value.
func (s *TransactionSnapshot) Release() {
	if s.current != nil {
		s.current.Release()
		*s = TransactionSnapshot{}
	}
}

// RunTransactionQuery is RunQuery on s, for a body that uses the tables of known. listEarlierChecks
// returns the reads of the earlier queries, and is nil if there are none.
func (c *Reader) RunTransactionQuery(
	ctx context.Context, s *TransactionSnapshot, known *catalog.Snapshot, listEarlierChecks func() Checks,
	body func(context.Context, *ReadSet) error,
) error {
	if s.current == nil || !s.isFixed && listEarlierChecks == nil {
		s.Release()
		s.current, s.catalog = &Snapshot{Release: func() {}}, known
	} else if s.catalog != known {
		if err := c.replaceSnapshot(ctx, s, known, nil, listEarlierChecks); err != nil {
			return err
		}
	}
	// A later query does not widen the snapshot for keys that it only may read, because that can fail.
	isComplete := s.isFixed || listEarlierChecks != nil
	for sent, missCount, lossCount := new(sentRows), 0, 0; ; {
		set, err := c.runAttempt(ctx, s.current, isComplete, sent, body)
		sent.startAttempt()
		var added []kvclient.KeySpan
		switch missedKey := s.current.takeMissedKey(); {
		case err == nil || s.isFixed:
			return err
		case missedKey != nil:
			added = []kvclient.KeySpan{kvclient.NewPrefixSpan(missedKey)}
			if missCount++; missCount == 1 {
				added = appendNamedSellers(added, set.GetExtents())
			} else if missCount <= maxDiscoveryMisses && sent.sentCount == 0 {
				added = append(added, c.discoverSpans(ctx, body)...)
			} else {
				added[0] = kvclient.NewGroupSpan(hashvector.GetGroupID(missedKey))
			}
		case set.needsExtents:
			for _, extent := range set.GetExtents() {
				added = extent.AppendSpans(added)
			}
			isComplete = true
		case errors.Is(err, errSnapshotLost) && lossCount < maxLostSnapshots:
			lossCount++
		default:
			return err
		}
		if listEarlierChecks == nil || missCount == 1 {
			added = appendRelatedSellers(added, known, set.GetExtents())
		}
		if err := c.replaceSnapshot(ctx, s, known, added, listEarlierChecks); err != nil {
			return err
		}
	}
}

// maxDiscoveryMisses is how often a query may leave its snapshot before that gets a whole table group.
const maxDiscoveryMisses = 3

// appendNamedSellers adds the values of the first partition column that the conditions of extents name.
func appendNamedSellers(spans []kvclient.KeySpan, extents []Extent) []kvclient.KeySpan {
	for _, extent := range extents {
		schema := extent.Scan.Schema
		for _, keys := range extent.Ranges {
			if len(keys.Lower) < rowcodec.IndexIDLength { // The range is empty.
				continue
			}
			spans = append(spans, kvclient.NewPrefixSpan(getSellerPrefix(schema, keys.Prefix)))
			for _, index := range schema.GlobalIndexes {
				entries := index.Global.Entries
				if prefix := getSellerPrefix(entries, keys.Prefix); len(prefix) > hashvector.GroupPrefixLength &&
					hashvector.GetGroupID(prefix) == entries.Table.GroupId && schema.Columns[index.Columns[0]].Definition.Id == schema.Table.PartitionColumnIds[0] {
					spans = append(spans, convertSellerSpan(prefix, entries.Table, schema.Table))
				}
			}
		}
	}
	return spans
}

// appendRelatedSellers adds the sellers of spans in the table groups that are related to the tables of extents.
func appendRelatedSellers(spans []kvclient.KeySpan, known *catalog.Snapshot, extents []Extent) []kvclient.KeySpan {
	given := spans
	for _, extent := range extents {
		table, relatedTables := extent.Scan.Schema.Table, listRelatedTables(known, extent.Scan.Schema.Table)
		for _, span := range given {
			if prefix := []byte(span.Start); len(prefix) == hashvector.GetPrefixLength(table.Layout, 1) && hashvector.GetGroupID(prefix) == table.GroupId {
				for _, related := range relatedTables {
					spans = append(spans, convertSellerSpan(prefix, table, related))
				}
			}
		}
	}
	return spans
}

// convertSellerSpan returns the keys in the group of target that can belong to the seller with prefix in the group of source.
func convertSellerSpan(prefix []byte, source, target *protocol.Table) kvclient.KeySpan {
	var padded [8]byte
	copy(padded[:], prefix[hashvector.GroupPrefixLength:])
	first := binary.BigEndian.Uint64(padded[:])
	last := first | math.MaxUint64>>hashvector.GetHashBits(source.Layout, 0)
	getPrefix := func(hash uint64) []byte {
		return hashvector.AppendHash(hashvector.AppendGroupPrefix(nil, target.GroupId), target.Layout, 0, hash)
	}
	return kvclient.KeySpan{Start: string(getPrefix(first)), End: string(hashvector.GetPrefixEnd(getPrefix(last)))}
}

// listRelatedTables returns a table of each other group in the database of own whose first partition column has the same name.
// Two tables whose whole primary key is named id are unrelated.
func listRelatedTables(known *catalog.Snapshot, own *protocol.Table) (tables []*protocol.Table) {
	name := getSellerColumnName(own)
	for _, other := range known.Catalog.Tables {
		if other.GroupId != own.GroupId && other.Database == own.Database && strings.EqualFold(getSellerColumnName(other), name) &&
			(len(own.PrimaryKeyColumnIds)+len(other.PrimaryKeyColumnIds) > 2 || !strings.EqualFold(name, "id")) &&
			!slices.ContainsFunc(tables, func(table *protocol.Table) bool { return table.GroupId == other.GroupId }) {
			tables = append(tables, other)
		}
	}
	return tables
}

func getSellerColumnName(table *protocol.Table) string {
	return table.Columns[slices.IndexFunc(table.Columns, func(column *protocol.Column) bool { return column.Id == table.PartitionColumnIds[0] })].Name
}

// discoverSpans runs body on the current rows, only to learn the spans of its lookups.
func (c *Reader) discoverSpans(ctx context.Context, body func(context.Context, *ReadSet) error) []kvclient.KeySpan {
	set := &ReadSet{Client: c}
	set.requiresSnapshot = true
	_ = body(set.Attach(ctx), set) // The next attempt meets the error again, if it stands.
	return set.listExpectedSpans()
}

// replaceSnapshot gives s a new snapshot that also has added. After an error, s is unchanged.
func (c *Reader) replaceSnapshot(
	ctx context.Context, s *TransactionSnapshot, known *catalog.Snapshot, added []kvclient.KeySpan, listEarlierChecks func() Checks,
) (err error) {
	var earlier Checks
	if s.isFixed {
		return kvclient.ErrStaleSchema
	} else if listEarlierChecks != nil {
		earlier = listEarlierChecks()
	}
	if earlier.IsIncomplete {
		if earlier, err = c.checkAllRows(ctx, s); err != nil {
			return err
		}
	}
	taken, err := c.acquireSnapshot(ctx, kvclient.UniteSpans(append(added, s.current.spanSet...)), 0)
	if err != nil {
		return err
	}
	if isUnchanged, err := ConvertValidationError(c.compareChecks(taken.Attach(ctx), earlier)); !isUnchanged {
		taken.Release()
		return cmp.Or[error](err, errSnapshotLeft)
	}
	s.Release()
	s.current, s.catalog = taken, known
	taken.retainHistory(ctx)
	return nil
}

// retainHistory renews the lease of s at once. Until then it is only in the memory of the present leaders.
func (s *Snapshot) retainHistory(ctx context.Context) {
	if source := s.source; source != nil && source.spans != nil {
		source.client.retainHistory(ctx, source.timestamp, source.spans)
	}
}

// checkAllRows returns checks of every row of s, in place of the reads that were not recorded.
func (c *Reader) checkAllRows(ctx context.Context, s *TransactionSnapshot) (checks Checks, err error) {
	for _, span := range s.current.spanSet {
		for groupID := hashvector.GetGroupID([]byte(span.Start)); kvclient.NewGroupSpan(groupID).Start < span.End; groupID++ {
			for _, schema := range s.catalog.ListGroupTables(groupID) {
				group, tablePrefix := kvclient.NewGroupSpan(groupID), binary.BigEndian.AppendUint32(nil, schema.Table.Id)
				selection := NewSelection(Scan{Schema: schema, Range: rowcodec.Range{Lower: tablePrefix, Upper: hashvector.GetPrefixEnd(tablePrefix)}})
				selection.Start, selection.End = []byte(max(span.Start, group.Start)), []byte(min(span.End, group.End))
				_, digest, err := c.readDigest(s.current.Attach(ctx), &RecordedRead{Schema: schema, Selection: selection, HashKey: c.HashKey})
				if err != nil {
					return Checks{}, err
				}
				checks.Ranges, checks.Schemas = append(checks.Ranges, &protocol.RangeCheck{Selection: selection, Digest: digest}), checks.Schemas.Add(schema)
			}
		}
	}
	return checks, nil
}

// compareChecks returns ErrConflict unless checks hold on the snapshot of ctx.
func (c *Reader) compareChecks(ctx context.Context, checks Checks) error {
	schemas := map[uint32]*rowcodec.Schema{}
	for _, schema := range checks.Schemas {
		schemas[schema.Table.Id] = schema
	}
	var reads []*RecordedRead
	for _, check := range checks.Rows {
		reads = append(reads, &RecordedRead{Schema: schemas[check.TableId], RowCheck: check})
	}
	for _, check := range checks.Ranges {
		reads = append(reads, &RecordedRead{
			Schema: schemas[check.Selection.TableId], Selection: check.Selection, Digest: check.Digest, HashKey: check.Digest.HashKey,
		})
	}
	if _, _, err := c.compareReads(ctx, reads, time.Time{}); err != nil || checks.VisitSpilled == nil {
		return err
	}
	return checks.VisitSpilled(ctx, func(batch Checks) error {
		batch.Schemas = checks.Schemas
		return c.compareChecks(ctx, batch)
	})
}
