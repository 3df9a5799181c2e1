package scan

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// This file validates a set from NewReadSet. See journal/bugs/dump_misses_reverted_transfer.md.
//
// Invariant: the version and the cursor of a read name a past state in which it returned its rows. So if a round of
// checks finds no write after them, all reads were current at the start of that round. Equal rows alone would
// not prove an instant, because they can change and change back between the comparisons.

const (
	// maxComparisonCount is how often a read is compared before it needs a snapshot.
	maxComparisonCount = 3
	// MinComparisonPeriod is the time between the rounds that keep cursors from expiring during a long comparison.
	MinComparisonPeriod = 25 * time.Millisecond
	// checksPerPeriod further requests in a round add MinComparisonPeriod to that time.
	checksPerPeriod = 256
	// MaxExactSelections limits the selections that one check lists. A store compares each with every written key.
	MaxExactSelections = 64
)

// NewReadSet returns a set for the reads of several statements, of any size.
func (c *Reader) NewReadSet() *ReadSet {
	return &ReadSet{Client: c, IsRetained: true}
}

// IsUnchanged reports whether all reads of a set from NewReadSet would return the same rows at one instant during
// the call. It reads again only from the partitions that have applied something. It delays writes only if
// keys in the ranges of the reads keep changing, or the stores cannot tell that they do not.
func (s *ReadSet) IsUnchanged(ctx context.Context) (bool, error) {
	if s.IsAbandoned() {
		return false, sqlerror.New(sqlerror.TransactionTooLarge, "more than %d pages and keys were read under LOCK TABLES or WITH CONSISTENT SNAPSHOT; read fewer at a time", MaxRetainedReads)
	}
	reads := make([]*RecordedRead, len(s.Reads))
	for index := range reads {
		reads[index] = &s.Reads[index]
	}
	pending, confirmed, err := s.Client.findChangedReads(ctx, reads)
	if err == nil && len(pending) > 0 {
		err = s.Client.validateRetainedReads(ctx, pending, confirmed)
	}
	return ConvertValidationError(err)
}

// validateRetainedReads returns ErrConflict unless pending, which may have changed, and confirmed were current at one instant.
func (c *Reader) validateRetainedReads(ctx context.Context, pending, confirmed []*RecordedRead) error {
	for period := MinComparisonPeriod; ; {
		compared, remaining, err := c.compareReads(ctx, pending, time.Now().Add(period))
		if err != nil {
			return err
		}
		// A comparison with one state of one partition is an instant itself. Only the other reads need the check.
		var exempt []*RecordedRead
		if len(remaining) == 0 && haveSingleVersion(compared) {
			exempt, compared = compared, nil
		}
		groups := groupReads(append(confirmed, compared...), false)
		changed, unchanged, err := c.checkRetainedReads(ctx, groups, len(remaining) > 0)
		if err != nil || len(changed)+len(remaining) == 0 {
			return err
		}
		period = MinComparisonPeriod * time.Duration(1+len(groups.checkable)/checksPerPeriod)
		confirmed, pending = slices.Concat(unchanged, exempt), slices.Concat(changed, remaining)
		if slices.ContainsFunc(changed, func(read *RecordedRead) bool { return read.comparisonCount >= maxComparisonCount }) {
			return c.validateOnSnapshot(ctx, append(confirmed, pending...))
		}
	}
}

// validateOnSnapshot returns ErrConflict unless reads are current at the instant of a new snapshot.
func (c *Reader) validateOnSnapshot(ctx context.Context, reads []*RecordedRead) error {
	spans := make([]kvclient.KeySpan, len(reads))
	for index, read := range reads {
		spans[index] = kvclient.KeySpan{Start: string(read.Selection.Start), End: string(read.Selection.End)}
	}
	spans = kvclient.UniteSpans(spans)
	for lossCount := 0; ; lossCount++ {
		taken, err := c.acquireSnapshot(ctx, spans, 0)
		if err != nil {
			return err
		}
		changed, _, err := c.checkRetainedReads(ctx, groupReads(reads, false), false)
		if err == nil {
			_, _, err = c.compareReads(taken.Attach(ctx), changed, time.Time{})
		}
		if taken.Release(); !errors.Is(err, errSnapshotLost) || lossCount == maxLostSnapshots {
			return err
		}
	}
}

// checkRetainedReads is findChangedReads for any number of reads. With advancesCursors,
// it moves the cursors of the unchanged ones to positions that precede the check.
func (c *Reader) checkRetainedReads(
	ctx context.Context, groups readGroups, advancesCursors bool,
) (changed, unchanged []*RecordedRead, err error) {
	cursors := map[uint64]*protocol.ChangeCursor{}
	if advancesCursors {
		tracked := slices.DeleteFunc(slices.Clone(groups.checkable), func(group []*RecordedRead) bool { return group[0].cursor == nil })
		_, responses, err := c.sendGroupRequests(ctx, tracked, newCursorProbe)
		if err != nil {
			return nil, nil, err
		}
		for _, response := range responses {
			cursors[response.ChangeCursor.GetLogId()] = response.ChangeCursor
		}
	}
	changed, unchanged, err = c.checkReadGroups(ctx, groups, newBoundedChangeCheck)
	for _, read := range unchanged {
		if cursor := cursors[read.cursor.GetLogId()]; cursor != nil {
			read.cursor = cursor
		}
	}
	return changed, unchanged, err
}

func newCursorProbe(group []*RecordedRead) *protocol.ReadRequest {
	request := newVersionProbe(group[0])
	request.TracksChanges = true
	return request
}

// newBoundedChangeCheck is newChangeCheck that, above MaxExactSelections, has one enclosing selection for each table and index.
func newBoundedChangeCheck(group []*RecordedRead) *protocol.ReadRequest {
	request := newChangeCheck(group)
	if len(request.ChangeCheck.GetSelections()) <= MaxExactSelections {
		return request
	}
	var enclosing []*protocol.Selection
	for _, selection := range request.ChangeCheck.Selections {
		index := slices.IndexFunc(enclosing, func(other *protocol.Selection) bool {
			return other.TableId == selection.TableId && other.TableVersion == selection.TableVersion &&
				bytes.HasPrefix(other.Lower, selection.Lower[:rowcodec.IndexIDLength])
		})
		if index < 0 {
			index, enclosing = len(enclosing), append(enclosing, selection.WithSpan(selection.Start, selection.End))
		}
		bounds := enclosing[index]
		bounds.Start, bounds.End = uniteBounds(bounds.Start, bounds.End, selection.Start, selection.End)
		bounds.Lower, bounds.Upper = uniteBounds(bounds.Lower, bounds.Upper, selection.Lower, selection.Upper)
	}
	request.ChangeCheck.Selections = enclosing
	return request
}

// uniteBounds returns the smallest range that contains [start, end) and [otherStart, otherEnd).
func uniteBounds(start, end, otherStart, otherEnd []byte) (_, _ []byte) {
	if bytes.Compare(otherStart, start) < 0 {
		start = otherStart
	}
	if bytes.Compare(otherEnd, end) > 0 {
		end = otherEnd
	}
	return start, end
}

// compareReads returns ErrConflict if the rows of one of reads differ. compared replaces those that it has read by reads with
// cursors, one for each response. remaining has the scans that it has not started by deadline, which is zero for none.
func (c *Reader) compareReads(ctx context.Context, reads []*RecordedRead, deadline time.Time) (compared, remaining []*RecordedRead, err error) {
	var scans []*RecordedRead
	rowReads := map[*rowcodec.Schema][]*RecordedRead{}
	for _, read := range reads {
		if read.RowCheck == nil {
			scans = append(scans, read)
		} else {
			rowReads[read.Schema] = append(rowReads[read.Schema], read)
		}
	}
	for schema, tableReads := range rowReads {
		rows, err := c.compareRows(ctx, schema, tableReads)
		if err != nil {
			return nil, nil, err
		}
		compared = append(compared, rows...)
	}
	pagesByScan := make([][]*RecordedRead, len(scans))
	err = kvclient.RunUntilError(len(scans), func(index int) (err error) {
		if index < kvclient.MaxParallelRequests || deadline.IsZero() || time.Now().Before(deadline) {
			pagesByScan[index], err = c.compareDigest(ctx, scans[index])
		}
		return err
	})
	for index, pages := range pagesByScan {
		if compared = append(compared, pages...); pages == nil {
			remaining = append(remaining, scans[index])
		}
	}
	return compared, remaining, err
}

// compareRows is compareReads for row checks of schema. It keeps no row in memory after its comparison.
func (c *Reader) compareRows(ctx context.Context, schema *rowcodec.Schema, reads []*RecordedRead) ([]*RecordedRead, error) {
	keys, compared := make([][]byte, len(reads)), make([]*RecordedRead, len(reads))
	for index, read := range reads {
		keys[index] = read.RowCheck.Key
	}
	isCurrent := FindSnapshot(ctx) == nil
	return compared, c.visitRows(ctx, schema, keys, nil, isCurrent, func(index int, row []byte, version PartitionVersion, cursor *protocol.ChangeCursor) error {
		read := reads[index]
		if !MatchesRowCheck(read.RowCheck, schema, row) {
			return kvclient.ErrConflict
		}
		if compared[index] = read.newComparedRead(version, cursor); isCurrent {
			read.Version = version
		}
		return nil
	})
}

// compareDigest is compareReads for one scan. It returns at least one page.
func (c *Reader) compareDigest(ctx context.Context, read *RecordedRead) (pages []*RecordedRead, err error) {
	pages, digest, err := c.readDigest(ctx, read)
	if err != nil {
		return nil, err
	} else if !digest.Equals(read.Digest) {
		return nil, kvclient.ErrConflict
	}
	if FindSnapshot(ctx) == nil && haveSingleVersion(pages) {
		read.Version = pages[0].Version // The next validation may need no comparison.
	}
	return pages, nil
}

// readDigest returns the pages of the selection of read, and the digest of all their rows.
func (c *Reader) readDigest(ctx context.Context, read *RecordedRead) (pages []*RecordedRead, digest *protocol.Digest, err error) {
	digest = &protocol.Digest{HashKey: read.HashKey}
	isCurrent := FindSnapshot(ctx) == nil
	for start := read.Selection.Start; pages == nil || bytes.Compare(start, read.Selection.End) < 0; {
		scan := &protocol.ScanRequest{
			Selection: read.Selection.WithSpan(start, read.Selection.End), CountOnly: true, ComputeDigest: true, DigestHashKey: read.HashKey,
		}
		request := &protocol.ReadRequest{Key: start, Scan: scan, TracksChanges: isCurrent}
		response, err := c.Read(ctx, read.Schema, request)
		if err != nil {
			return nil, nil, err
		}
		if start, err = kvclient.GetResumeKey(start, response.ResumeKey); err != nil {
			return nil, nil, err
		}
		page := read.newComparedRead(getVersion(request, response), response.ChangeCursor)
		page.Selection, page.Digest = read.Selection.WithSpan(request.Key, start), &protocol.Digest{HashKey: read.HashKey}
		page.Digest.Add(response.Digest)
		digest.Add(response.Digest)
		pages = append(pages, page)
	}
	return pages, digest, nil
}

// newComparedRead returns a copy of r after a comparison. The set keeps no cursor, because it outlasts the stores' logs of changes.
func (r *RecordedRead) newComparedRead(version PartitionVersion, cursor *protocol.ChangeCursor) *RecordedRead {
	compared := *r
	compared.Version, compared.cursor = version, cursor
	compared.comparisonCount++
	return &compared
}

// haveSingleVersion reports whether all of reads saw one state of one partition.
func haveSingleVersion(reads []*RecordedRead) bool {
	return !slices.ContainsFunc(reads, func(read *RecordedRead) bool {
		return read.Version != reads[0].Version || read.Version == PartitionVersion{}
	})
}

// MatchesRowCheck reports whether row, which is nil if absent, has the values that check expects.
func MatchesRowCheck(check *protocol.RowCheck, schema *rowcodec.Schema, row []byte) bool {
	digest := protocol.Digest{HashKey: check.Digest.HashKey}
	digest.AddRow(check.Key, schema.ProjectRow(row, GetCheckedColumns(check)))
	return check.Digest.Equals(&digest)
}

func GetCheckedColumns(check *protocol.RowCheck) rowcodec.ColumnSet {
	return ^rowcodec.ColumnSet(check.UnusedColumns)
}

// ConvertValidationError separates the errors that report a change from all others.
func ConvertValidationError(err error) (isUnchanged bool, _ error) {
	if errors.Is(err, kvclient.ErrConflict) || errors.Is(err, kvclient.ErrStaleSchema) {
		return false, nil
	}
	return err == nil, err
}
