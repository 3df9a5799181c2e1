package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// This file validates a set from NewReadSet. See journal/bugs/dump_misses_reverted_transfer.md.
//
// Invariant: the version and the cursor of a read name a past state in which it returned its rows. So if a round of
// checks finds no write after them, all reads were current at the start of that round. Equal rows alone would
// not prove an instant, because they can change and change back between the comparisons.

const (
	// maxComparisonCount is how often a read is compared before it needs a snapshot.
	maxComparisonCount = 3
	// minComparisonPeriod is the time between the rounds that keep cursors from expiring during a long comparison.
	minComparisonPeriod = 25 * time.Millisecond
	// checksPerPeriod further requests in a round add minComparisonPeriod to that time.
	checksPerPeriod = 256
	// maxExactSelections limits the selections that one check lists. A store compares each with every written key.
	maxExactSelections = 64
)

// NewReadSet returns a set for the reads of several statements, of any size.
func (c *Client) NewReadSet() *ReadSet {
	return &ReadSet{client: c, isRetained: true}
}

// IsUnchanged reports whether all reads of a set from NewReadSet would return the same rows at one instant during
// the call. It reads again only from the partitions that have applied something. It delays writes only if
// keys in the ranges of the reads keep changing, or the stores cannot tell that they do not.
func (s *ReadSet) IsUnchanged(ctx context.Context) (bool, error) {
	if s.IsAbandoned() {
		return false, sqlerror.New(sqlerror.TransactionTooLarge, "more than %d pages and keys were read under LOCK TABLES or WITH CONSISTENT SNAPSHOT; read fewer at a time", maxRetainedReads)
	}
	reads := make([]*recordedRead, len(s.reads))
	for index := range reads {
		reads[index] = &s.reads[index]
	}
	pending, confirmed, err := s.client.findChangedReads(ctx, reads)
	if err == nil && len(pending) > 0 {
		err = s.client.validateRetainedReads(ctx, pending, confirmed)
	}
	return convertValidationError(err)
}

// validateRetainedReads returns errConflict unless pending, which may have changed, and confirmed were current at one instant.
func (c *Client) validateRetainedReads(ctx context.Context, pending, confirmed []*recordedRead) error {
	for period := minComparisonPeriod; ; {
		compared, remaining, err := c.compareReads(ctx, pending, time.Now().Add(period))
		if err != nil {
			return err
		}
		// A comparison with one state of one partition is an instant itself. Only the other reads need the check.
		var exempt []*recordedRead
		if len(remaining) == 0 && haveSingleVersion(compared) {
			exempt, compared = compared, nil
		}
		groups := groupReads(append(confirmed, compared...), false)
		changed, unchanged, err := c.checkRetainedReads(ctx, groups, len(remaining) > 0)
		if err != nil || len(changed)+len(remaining) == 0 {
			return err
		}
		period = minComparisonPeriod * time.Duration(1+len(groups.checkable)/checksPerPeriod)
		confirmed, pending = slices.Concat(unchanged, exempt), slices.Concat(changed, remaining)
		if slices.ContainsFunc(changed, func(read *recordedRead) bool { return read.comparisonCount >= maxComparisonCount }) {
			return c.validateOnSnapshot(ctx, append(confirmed, pending...))
		}
	}
}

// validateOnSnapshot returns errConflict unless reads are current at the instant of a new snapshot.
func (c *Client) validateOnSnapshot(ctx context.Context, reads []*recordedRead) error {
	spans := make([]keySpan, len(reads))
	for index, read := range reads {
		spans[index] = keySpan{string(read.selection.Start), string(read.selection.End)}
	}
	spans = uniteSpans(spans)
	for lossCount := 0; ; lossCount++ {
		taken, err := c.acquireSnapshot(ctx, spans, 0)
		if err != nil {
			return err
		}
		changed, _, err := c.checkRetainedReads(ctx, groupReads(reads, false), false)
		if err == nil {
			_, _, err = c.compareReads(context.WithValue(ctx, snapshotKey{}, taken), changed, time.Time{})
		}
		if taken.release(); !errors.Is(err, errSnapshotLost) || lossCount == maxLostSnapshots {
			return err
		}
	}
}

// checkRetainedReads is findChangedReads for any number of reads. With advancesCursors,
// it moves the cursors of the unchanged ones to positions that precede the check.
func (c *Client) checkRetainedReads(
	ctx context.Context, groups readGroups, advancesCursors bool,
) (changed, unchanged []*recordedRead, err error) {
	cursors := map[uint64]*protocol.ChangeCursor{}
	if advancesCursors {
		tracked := slices.DeleteFunc(slices.Clone(groups.checkable), func(group []*recordedRead) bool { return group[0].cursor == nil })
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

func newCursorProbe(group []*recordedRead) *protocol.ReadRequest {
	request := newVersionProbe(group[0])
	request.TracksChanges = true
	return request
}

// newBoundedChangeCheck is newChangeCheck that, above maxExactSelections, has one enclosing selection for each table and index.
func newBoundedChangeCheck(group []*recordedRead) *protocol.ReadRequest {
	request := newChangeCheck(group)
	if len(request.ChangeCheck.GetSelections()) <= maxExactSelections {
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

// compareReads returns errConflict if the rows of one of reads differ. compared replaces those that it has read by reads with
// cursors, one for each response. remaining has the scans that it has not started by deadline, which is zero for none.
func (c *Client) compareReads(ctx context.Context, reads []*recordedRead, deadline time.Time) (compared, remaining []*recordedRead, err error) {
	var scans []*recordedRead
	rowReads := map[*rowcodec.Schema][]*recordedRead{}
	for _, read := range reads {
		if read.rowCheck == nil {
			scans = append(scans, read)
		} else {
			rowReads[read.schema] = append(rowReads[read.schema], read)
		}
	}
	for schema, tableReads := range rowReads {
		rows, err := c.compareRows(ctx, schema, tableReads)
		if err != nil {
			return nil, nil, err
		}
		compared = append(compared, rows...)
	}
	pagesByScan := make([][]*recordedRead, len(scans))
	err = runUntilError(len(scans), func(index int) (err error) {
		if index < maxParallelRequests || deadline.IsZero() || time.Now().Before(deadline) {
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
func (c *Client) compareRows(ctx context.Context, schema *rowcodec.Schema, reads []*recordedRead) ([]*recordedRead, error) {
	keys, compared := make([][]byte, len(reads)), make([]*recordedRead, len(reads))
	for index, read := range reads {
		keys[index] = read.rowCheck.Key
	}
	isCurrent := findSnapshot(ctx) == nil
	return compared, c.visitRows(ctx, schema, keys, nil, isCurrent, func(index int, row []byte, version partitionVersion, cursor *protocol.ChangeCursor) error {
		read := reads[index]
		if !matchesRowCheck(read.rowCheck, schema, row) {
			return errConflict
		}
		if compared[index] = read.newComparedRead(version, cursor); isCurrent {
			read.version = version
		}
		return nil
	})
}

// compareDigest is compareReads for one scan. It returns at least one page.
func (c *Client) compareDigest(ctx context.Context, read *recordedRead) (pages []*recordedRead, err error) {
	var digest protocol.Digest
	isCurrent := findSnapshot(ctx) == nil
	for start := read.selection.Start; pages == nil || bytes.Compare(start, read.selection.End) < 0; {
		scan := &protocol.ScanRequest{
			Selection: read.selection.WithSpan(start, read.selection.End), CountOnly: true, ComputeDigest: true, DigestHashKey: read.hashKey,
		}
		request := &protocol.ReadRequest{Key: start, Scan: scan, TracksChanges: isCurrent}
		response, err := c.read(ctx, read.schema, request)
		if err != nil {
			return nil, err
		}
		if start, err = getResumeKey(start, response.ResumeKey); err != nil {
			return nil, err
		}
		page := read.newComparedRead(getVersion(request, response), response.ChangeCursor)
		page.selection, page.digest = read.selection.WithSpan(request.Key, start), &protocol.Digest{HashKey: read.hashKey}
		page.digest.Add(response.Digest)
		digest.Add(response.Digest)
		pages = append(pages, page)
	}
	if !digest.Equals(read.digest) {
		return nil, errConflict
	}
	if isCurrent && haveSingleVersion(pages) {
		read.version = pages[0].version // The next validation may need no comparison.
	}
	return pages, nil
}

// newComparedRead returns a copy of r after a comparison. The set keeps no cursor, because it outlasts the stores' logs of changes.
func (r *recordedRead) newComparedRead(version partitionVersion, cursor *protocol.ChangeCursor) *recordedRead {
	compared := *r
	compared.version, compared.cursor = version, cursor
	compared.comparisonCount++
	return &compared
}

// haveSingleVersion reports whether all of reads saw one state of one partition.
func haveSingleVersion(reads []*recordedRead) bool {
	return !slices.ContainsFunc(reads, func(read *recordedRead) bool {
		return read.version != reads[0].version || read.version == partitionVersion{}
	})
}
