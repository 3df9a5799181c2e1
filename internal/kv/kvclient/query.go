package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxPartialCommits limits the commits that check only some reads of a query.
const maxPartialCommits = 2

// A list that fails its validation is read again, without a commit or locks, maxListRetries
// times, or maxMovingListRetries times while each attempt returns only new rows.
const (
	maxListRetries       = 2
	maxMovingListRetries = 16
)

// RunQuery calls body, which reads through the Client under the context that it
// is given, until those reads are serializable. body must hold its result back
// until reads.MayStream. After that it is called again only if the stores have lost its
// snapshot; see RecordStreamedRow. A query that is too large to validate, or still conflicts at its timeout, runs again on
// pinned partitions. Before cluster version 3 the former is streamed instead, and is not a snapshot, and the latter fails.
//
// A descending scan of a table that stops before its last row, and is the last read, may leave
// out whole transactions that commit meanwhile. Otherwise the newest rows of a busy range could
// be listed only by delaying its inserts. See journal/consistent-queries.md.
//
// An error of body that may depend on the rows is validated like a result.
func (c *Client) RunQuery(ctx context.Context, body func(ctx context.Context, reads *ReadSet) error) (isSnapshot bool, err error) {
	var heldErr error
	isSnapshot, err = c.runUntilSerializable(ctx, func(ctx context.Context, reads *ReadSet) error {
		err := body(ctx, reads)
		if heldErr = nil; err != nil && MayDependOnRows(err) && !reads.IsAbandoned() {
			heldErr, err = err, nil
		}
		return err
	})
	return isSnapshot, cmp.Or(err, heldErr)
}

func (c *Client) runUntilSerializable(ctx context.Context, body func(context.Context, *ReadSet) error) (isSnapshot bool, err error) {
	var op operation
	var start time.Time // Of the first validation.
	var locks []*commitAttempt
	var previousList *descendingList
	var conflictingSet *ReadSet // The last attempt that had lists and a conflict.
	minOpenListRows, hasTriedSnapshot := 0, false
	releaseLocks := func() {
		for _, lock := range locks {
			lock.finish(errConflict)
		}
		locks = nil
	}
	defer releaseLocks()
	for attemptCount := 1; ; attemptCount++ {
		set := &ReadSet{client: c, minOpenListRows: minOpenListRows}
		set.requiresSnapshot = c.GetClusterVersion() >= clusterversion.V3
		err := body(set.Attach(ctx), set)
		if set.IsAbandoned() && set.requiresSnapshot {
			releaseLocks()
			return true, c.runOnSnapshot(ctx, set, body)
		}
		if err == nil && set.hasUpgradedLock && !set.IsAbandoned() {
			attemptCount-- // It was not validated.
			continue
		}
		if err != nil || set.IsAbandoned() || set.hasSingleVersion() {
			return !set.IsAbandoned(), err
		}
		if !set.requiresSnapshot || !set.needsListedRange() {
			if isCurrent, err := set.holdsAtAnchor(ctx); isCurrent || err != nil {
				return true, err
			}
		}
		if attemptCount == 1 {
			op, start = c.newOperation(ctx), time.Now()
		}
		reads, isList := set.listValidatedReads()
		changed, unchanged, err := c.findChangedReads(ctx, reads)
		if err != nil || len(changed) == 0 {
			return true, err
		}
		minOpenListRows = set.getNextOpenListRows()
		// A list checks single keys, so a change is real, and its next attempt probably returns other rows.
		// Locks on rows that the next attempt does not return would only block writers.
		if list := set.reads[0].list; isList && (attemptCount <= maxListRetries || attemptCount <= maxMovingListRetries && !list.sharesRow(previousList) && time.Until(op.deadline) > 0) {
			previousList = list
			continue
		}
		// New rows keep entering a list's range, so a commit would conflict, and locks would block the inserts.
		hasLists := set.requiresSnapshot && len(set.listTruncatedLists()) > 0
		if hasLists && !hasTriedSnapshot {
			if hasTriedSnapshot = conflictingSet != nil; hasTriedSnapshot {
				releaseLocks()
				if err := c.runListOnSnapshot(ctx, conflictingSet, set, body); !errors.Is(err, errTooManyPartitions) {
					return true, err
				}
				op = c.newOperation(ctx)
			}
			conflictingSet = set
			continue
		}
		if set.anchor.list.isTruncated() && !hasLists && time.Since(start) < starvationTime {
			continue // The rows that a list is joined with.
		}
		err = c.validateChangedReads(ctx, changed, unchanged)
		if !errors.Is(err, errConflict) {
			return true, err
		}
		if err = op.checkDeadline("other transactions kept changing the rows"); err == nil {
			var added []*commitAttempt
			added, err = c.lockRanges(&op, reads)
			locks = append(locks, added...)
		}
		if set.requiresSnapshot && sqlerror.HasCode(err, sqlerror.Retryable) { // A query does not fail because rows change.
			releaseLocks()
			return true, c.runOnSnapshot(ctx, set, body)
		}
		if err != nil {
			return false, err
		}
	}
}

// isTruncated reports whether the scan has stopped early, or began with a full list, which may omit rows.
func (l *descendingList) isTruncated() bool {
	return l != nil && (!l.isExhausted || l.result != nil && len(l.result.rows) == l.result.limit)
}

// sharesRow reports whether l, which takeRows has sorted, has a key of other. other may be nil.
func (l *descendingList) sharesRow(other *descendingList) bool {
	return other != nil && slices.ContainsFunc(other.rows, func(row Row) bool {
		_, found := slices.BinarySearchFunc(l.rows, row.Key, compareRowKey)
		return found
	})
}

func compareRowKey(row Row, key []byte) int { return bytes.Compare(row.Key, key) }

// listValidatedReads returns the reads that must be unchanged. Before cluster version 3, which has no
// snapshots, it replaces the pages of each truncated list by the rows that it has returned from
// them. isList says that one such scan of cluster version 1 made all the reads.
func (s *ReadSet) listValidatedReads() (reads []*recordedRead, isList bool) {
	if s.requiresSnapshot {
		return s.listRangeReads(), false
	}
	runsLists := s.client.GetClusterVersion() >= clusterversion.V2
	isList = s.reads[0].list.isTruncated() && !runsLists
	for index := range s.reads {
		page := &s.reads[index]
		isList = isList && page.list == s.reads[0].list
		if !page.list.isTruncated() || runsLists && page.list.result == nil {
			reads = append(reads, page)
			continue
		}
		for _, row := range page.list.takeRows(page) {
			reads = append(reads, new(s.client.newKeyRead(page.schema, row, page.version, page.cursor)))
		}
	}
	return reads, isList
}

// takeRows returns the list's rows in the span of page that no earlier page has
// taken. A later round may have read them, so the page's cursor is early enough.
func (l *descendingList) takeRows(page *recordedRead) (taken []Row) {
	if l.isTaken == nil {
		l.isTaken = make([]bool, len(l.rows))
		slices.SortFunc(l.rows, func(left, right Row) int { return compareRowKey(left, right.Key) })
	}
	index, _ := slices.BinarySearchFunc(l.rows, page.selection.Start, compareRowKey)
	for ; index < len(l.rows) && compareRowKey(l.rows[index], page.selection.End) < 0; index++ {
		if !l.isTaken[index] {
			taken, l.isTaken[index] = append(taken, l.rows[index]), true
		}
	}
	return taken
}

// buildWorkload returns the checks of a read-only commit.
func buildWorkload(reads []*recordedRead) (work workload, schemas schemaSet) {
	for _, read := range reads {
		schemas = schemas.add(read.schema)
		if read.rowCheck != nil {
			work.rowChecks = append(work.rowChecks, read.rowCheck)
		} else {
			work.rangeChecks = append(work.rangeChecks, &protocol.RangeCheck{Selection: read.selection, Digest: read.getDigest()})
		}
	}
	return work, schemas
}

// validateChangedReads returns errConflict unless all reads were current at one instant.
//
// Reading the rows again would not prove that: a balance can change and change
// back. So a commit checks the changed reads under locks, which gives the instant,
// and the others must have stayed unchanged until after it.
func (c *Client) validateChangedReads(ctx context.Context, changed, unchanged []*recordedRead) error {
	for commitCount := 0; ; commitCount++ {
		if commitCount == maxPartialCommits {
			changed, unchanged = append(changed, unchanged...), nil
		}
		if err := c.commitReads(ctx, changed); err != nil {
			return err
		}
		added, rest, err := c.findChangedReads(ctx, unchanged)
		if err != nil || len(added) == 0 {
			return err
		}
		changed, unchanged = append(changed, added...), rest
	}
}

func (c *Client) commitReads(ctx context.Context, reads []*recordedRead) error {
	attempt := commitAttempt{client: c, buffers: &commitBuffers{}}
	attempt.work, attempt.schemas = buildWorkload(reads)
	err := attempt.run(new(c.newOperation(ctx)))
	attempt.finish(err)
	if sqlerror.HasCode(err, sqlerror.OutcomeUnknown) {
		return errConflict
	}
	refused, isRefused := errors.AsType[*refusedPart](err)
	if !isRefused {
		return err
	}
	if code := refused.response.Failure.Code; code == protocol.FailureCode_LOCKED || code == protocol.FailureCode_ABORTED {
		return errConflict
	}
	return convertFailure(refused.response.Failure, refused.response.Detail)
}

// lockRanges keeps writers out of reads, so that the next attempt is
// not starved. The caller finishes the returned attempts, also after an error.
//
// No result depends on these locks, which a blocked writer ends after
// lockTimeout. Holding some while waiting for others cannot deadlock, because a
// blocked writer releases its own.
func (c *Client) lockRanges(op *operation, reads []*recordedRead) ([]*commitAttempt, error) {
	work, schemas := buildWorkload(reads)
	parts, err := c.divideWorkload(op, &work)
	if err != nil {
		return nil, err
	}
	locks := make([]*commitAttempt, len(parts))
	for index, part := range parts {
		locks[index] = &commitAttempt{client: c, schemas: schemas, work: *part}
	}
	shared := *op
	return locks, runUntilError(len(locks), func(index int) error { return locks[index].acquireReadLocks(new(shared)) })
}

// acquireReadLocks prepares the attempt's range checks and ignores their digests.
func (a *commitAttempt) acquireReadLocks(op *operation) error {
	entry, err := a.client.findRoute(op, a.work.getFirstKey())
	if err != nil {
		return err
	}
	a.onlyLocksRanges = a.client.GetClusterVersion() >= clusterversion.V2
	for a.begin(entry); ; {
		err := a.prepareParts(op, []*workload{&a.work})
		refused, isRefused := errors.AsType[*refusedPart](err)
		if !isRefused {
			return err
		}
		if refused.response.Failure.Code != protocol.FailureCode_LOCKED {
			return nil // The next attempt meets the cause, if it persists.
		}
		// A long backoff would prolong the locks in the other partitions.
		op.backoff = min(op.backoff, minBackoff)
		if err := a.client.waitForLocks(op, refused.response.Detail.GetHolders()); err != nil {
			return err
		}
	}
}
