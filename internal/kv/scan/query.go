package scan

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxPartialCommits limits the commits that check only some reads of a query.
const maxPartialCommits = 2

// RunQuery calls body, which reads through the Client under the context that it
// is given, until those reads are serializable. body must hold its result back
// until reads.MayStream. After that it is called again only if the stores have lost its
// snapshot; see RecordStreamedRow. A query that is too large to validate, or still conflicts at its timeout, runs again on
// pinned partitions.
//
// A descending scan of a table that stops before its last row, and is the last read, is a snapshot
// by itself if it reads at a timestamp. See journal/list-snapshots.md.
//
// An error of body that may depend on the rows is validated like a result.
func (c *Reader) RunQuery(ctx context.Context, body func(ctx context.Context, reads *ReadSet) error) error {
	var heldErr error
	err := c.runUntilSerializable(ctx, func(ctx context.Context, reads *ReadSet) error {
		err := body(ctx, reads)
		if heldErr = nil; err != nil && kvclient.MayDependOnRows(err) && !reads.IsAbandoned() {
			heldErr, err = err, nil
		}
		return err
	})
	return cmp.Or(err, heldErr)
}

func (c *Reader) runUntilSerializable(ctx context.Context, body func(context.Context, *ReadSet) error) error {
	var op kvclient.Operation
	var start time.Time // Of the first validation.
	var locks []func()
	var conflictingSet *ReadSet // The last attempt that had lists and a conflict.
	minOpenListRows, hasTriedSnapshot := 0, false
	releaseLocks := func() {
		for _, release := range locks {
			release()
		}
		locks = nil
	}
	defer releaseLocks()
	for attemptCount := 1; ; attemptCount++ {
		set := &ReadSet{Client: c, minOpenListRows: minOpenListRows}
		set.requiresSnapshot = true
		err := body(set.Attach(ctx), set)
		if set.IsAbandoned() {
			releaseLocks()
			return c.runOnSnapshot(ctx, set, body)
		}
		if err == nil && set.HasUpgradedLock {
			attemptCount-- // It was not validated.
			continue
		}
		if err != nil || set.hasSingleVersion() {
			return err
		}
		if !set.NeedsListedRange() {
			if isCurrent, err := set.HoldsAtAnchor(ctx); isCurrent || err != nil {
				return err
			}
		}
		if attemptCount == 1 {
			op, start = c.NewOperation(ctx), time.Now()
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
				op = c.NewOperation(ctx)
			}
			conflictingSet = set
			continue
		}
		if set.Anchor.List.isTruncated() && !hasLists && time.Since(start) < StarvationTime {
			continue // The rows that a list is joined with.
		}
		err = c.validateChangedReads(ctx, changed, unchanged)
		if !errors.Is(err, kvclient.ErrConflict) {
			return err
		}
		if err = op.CheckDeadline("other transactions kept changing the rows"); err == nil {
			var added []func()
			added, err = c.committer.LockChecks(&op, buildChecks(reads))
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

// Checks is the input of a commit without writes.
type Checks struct {
	Rows    []*protocol.RowCheck
	Ranges  []*protocol.RangeCheck
	Schemas kvclient.SchemaSet
	// VisitSpilled, if not nil, visits further Rows and Ranges of a transaction's snapshot, in batches.
	VisitSpilled func(ctx context.Context, visit func(Checks) error) error
	// IsIncomplete says that a transaction has made more reads of its snapshot than it could record.
	IsIncomplete bool
}

// Committer validates and locks reads through the partitions' logs.
type Committer interface {
	CommitChecks(ctx context.Context, checks Checks) error
	LockChecks(op *kvclient.Operation, checks Checks) (releases []func(), err error)
}

func buildChecks(reads []*RecordedRead) (checks Checks) {
	for _, read := range reads {
		checks.Schemas = checks.Schemas.Add(read.Schema)
		if read.RowCheck != nil {
			checks.Rows = append(checks.Rows, read.RowCheck)
		} else {
			checks.Ranges = append(checks.Ranges, &protocol.RangeCheck{Selection: read.Selection, Digest: read.getDigest()})
		}
	}
	return checks
}

// validateChangedReads returns ErrConflict unless all reads were current at one instant.
//
// Reading the rows again would not prove that: a balance can change and change
// back. So a commit checks the changed reads under locks, which gives the instant,
// and the others must have stayed unchanged until after it.
func (c *Reader) validateChangedReads(ctx context.Context, changed, unchanged []*RecordedRead) error {
	for commitCount := 0; ; commitCount++ {
		if commitCount == maxPartialCommits {
			changed, unchanged = append(changed, unchanged...), nil
		}
		if err := c.committer.CommitChecks(ctx, buildChecks(changed)); err != nil {
			return err
		}
		added, rest, err := c.findChangedReads(ctx, unchanged)
		if err != nil || len(added) == 0 {
			return err
		}
		changed, unchanged = append(changed, added...), rest
	}
}
