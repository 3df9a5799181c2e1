package kvclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxPartialCommits limits the commits that check only some reads of a query.
const maxPartialCommits = 2

// RunQuery calls body, which reads through the Client under the context that it
// is given, until those reads are serializable. body must hold its result back
// until reads.MayStream. After that it is called again only if the stores have lost its
// snapshot; see RecordStreamedRow. A query that is too large to validate, or still conflicts at its timeout, runs again on
// pinned partitions.
//
// A descending scan of a table that stops before its last row, and is the last read, may leave
// out whole transactions that commit meanwhile. Otherwise the newest rows of a busy range could
// be listed only by delaying its inserts. See journal/consistent-queries.md.
//
// An error of body that may depend on the rows is validated like a result.
func (c *Client) RunQuery(ctx context.Context, body func(ctx context.Context, reads *ReadSet) error) error {
	var heldErr error
	err := c.runUntilSerializable(ctx, func(ctx context.Context, reads *ReadSet) error {
		err := body(ctx, reads)
		if heldErr = nil; err != nil && MayDependOnRows(err) && !reads.IsAbandoned() {
			heldErr, err = err, nil
		}
		return err
	})
	return cmp.Or(err, heldErr)
}

func (c *Client) runUntilSerializable(ctx context.Context, body func(context.Context, *ReadSet) error) error {
	var op operation
	var start time.Time // Of the first validation.
	var locks []*commitAttempt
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
		set.requiresSnapshot = true
		err := body(set.Attach(ctx), set)
		if set.IsAbandoned() {
			releaseLocks()
			return c.runOnSnapshot(ctx, set, body)
		}
		if err == nil && set.hasUpgradedLock {
			attemptCount-- // It was not validated.
			continue
		}
		if err != nil || set.hasSingleVersion() {
			return err
		}
		if !set.needsListedRange() {
			if isCurrent, err := set.holdsAtAnchor(ctx); isCurrent || err != nil {
				return err
			}
		}
		if attemptCount == 1 {
			op, start = c.newOperation(ctx), time.Now()
		}
		reads := set.listRangeReads()
		changed, unchanged, err := c.findChangedReads(ctx, reads)
		if err != nil || len(changed) == 0 {
			return err
		}
		minOpenListRows = set.getNextOpenListRows()
		// New rows keep entering a list's range, so a commit would conflict, and locks would block the inserts.
		hasLists := len(set.listTruncatedLists()) > 0
		if hasLists && !hasTriedSnapshot {
			if hasTriedSnapshot = conflictingSet != nil; hasTriedSnapshot {
				releaseLocks()
				if err := c.runListOnSnapshot(ctx, conflictingSet, set, body); !errors.Is(err, errTooManyPartitions) {
					return err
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
			return err
		}
		if err = op.checkDeadline("other transactions kept changing the rows"); err == nil {
			var added []*commitAttempt
			added, err = c.lockRanges(&op, reads)
			locks = append(locks, added...)
		}
		if sqlerror.HasCode(err, sqlerror.Retryable) { // A query does not fail because rows change.
			releaseLocks()
			return c.runOnSnapshot(ctx, set, body)
		}
		if err != nil {
			return err
		}
	}
}

// isTruncated reports whether the scan has stopped early, or began with a full list, which may omit rows.
func (l *descendingList) isTruncated() bool {
	return l != nil && (!l.isExhausted || l.result != nil && len(l.result.rows) == l.result.limit)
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
	a.onlyLocksRanges = true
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
