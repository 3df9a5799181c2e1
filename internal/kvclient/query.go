package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// RunQuery calls body, which reads through the Client under the context that it
// is given, until those reads are serializable. body must hold its result back
// unless reads.IsAbandoned; it is not called again after that.
//
// A descending scan that stops before its last row is validated only for the rows
// that it returned. Otherwise the newest rows of a busy range could be listed
// only by blocking its inserts. See journal/consistent-queries.md.
func (c *Client) RunQuery(ctx context.Context, body func(ctx context.Context, reads *ReadSet) error) error {
	var op operation
	var locks []*commitAttempt
	defer func() {
		for _, lock := range locks {
			lock.finish(errConflict)
		}
	}()
	for attemptCount := 1; ; attemptCount++ {
		reads := &ReadSet{client: c}
		if err := body(reads.Attach(ctx), reads); err != nil || reads.IsAbandoned() || reads.hasSingleVersion() || reads.exceedsPartitionLimit() {
			return err
		}
		if attemptCount == 1 {
			op = c.newOperation(ctx)
		}
		var err error
		list := reads.findSoleList()
		if list != nil {
			err = list.rereadRows(ctx)
		} else {
			err = reads.validateQuery(ctx, len(locks) > 0)
		}
		if !errors.Is(err, errConflict) {
			return err
		}
		if err := op.checkDeadline("other transactions kept changing the rows"); err != nil {
			return err
		}
		// The next attempt of a list probably returns other rows.
		if list == nil || attemptCount > 2 {
			added, err := reads.lockRanges(&op)
			if locks = append(locks, added...); err != nil {
				return err
			}
		}
	}
}

func (l *descendingList) isTruncated() bool { return l != nil && !l.isExhausted }

// findSoleList returns the truncated list that made all the reads, or nil.
func (s *ReadSet) findSoleList() *descendingList {
	list := s.reads[0].list
	if !list.isTruncated() || slices.ContainsFunc(s.reads, func(read recordedRead) bool { return read.list != list }) {
		return nil
	}
	return list
}

// rereadRows returns errConflict if a row has changed since it was listed.
func (l *descendingList) rereadRows(ctx context.Context) error {
	if len(l.rows) <= 1 {
		return nil
	}
	keys := make([][]byte, len(l.rows))
	for index, row := range l.rows {
		keys[index] = row.Key
	}
	values, err := l.reads.client.GetMany(ctx, l.schema, keys)
	if err == nil && !slices.EqualFunc(l.rows, values, func(row Row, value []byte) bool { return value != nil && bytes.Equal(row.Value, value) }) {
		return errConflict
	}
	return err
}

// buildWorkload returns the checks of a read-only commit.
func (s *ReadSet) buildWorkload() (work workload, schemas schemaSet) {
	addCheck := func(read *recordedRead) {
		schemas = schemas.add(read.schema)
		work.rangeChecks = append(work.rangeChecks, &protocol.RangeCheck{Selection: read.selection, Digest: read.getDigest()})
	}
	isAdded := map[*descendingList]bool{}
	for index := range s.reads {
		if read := &s.reads[index]; !read.list.isTruncated() {
			addCheck(read)
		} else if !isAdded[read.list] {
			isAdded[read.list] = true
			for _, row := range read.list.rows {
				addCheck(new(newKeyRead(read.schema, row, partitionVersion{})))
			}
		}
	}
	return work, schemas
}

// validateQuery returns errConflict unless all reads were current at one instant.
//
// Reading the rows again would not prove that: a balance can change and change
// back. So either no partition has applied anything, or a commit checks the reads
// under locks. If isContended, the former is not worth a round trip.
func (s *ReadSet) validateQuery(ctx context.Context, isContended bool) error {
	if !isContended {
		if changed, err := s.findChangedReads(ctx); err != nil || len(changed) == 0 {
			return err
		}
	}
	attempt := commitAttempt{client: s.client}
	if attempt.work, attempt.schemas = s.buildWorkload(); len(attempt.work.rangeChecks) == 0 {
		return nil
	}
	err := attempt.run(new(s.client.newOperation(ctx)))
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

// lockRanges keeps writers out of what s has read, so that the next attempt is
// not starved. The caller finishes the returned attempts, also after an error.
//
// No result depends on these locks, which a blocked writer ends after
// lockTimeout. Holding some while waiting for others cannot deadlock, because a
// blocked writer releases its own.
func (s *ReadSet) lockRanges(op *operation) ([]*commitAttempt, error) {
	work, schemas := s.buildWorkload()
	parts, err := s.client.divideWorkload(op, &work)
	if err != nil {
		return nil, err
	}
	locks := make([]*commitAttempt, len(parts))
	for index, part := range parts {
		locks[index] = &commitAttempt{client: s.client, schemas: schemas, work: *part}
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

// NewReadSet returns a set for the reads of several statements, of any size.
func (c *Client) NewReadSet() *ReadSet {
	return &ReadSet{client: c, isRetained: true}
}

// IsUnchanged reports whether every read of a set from NewReadSet would still
// return the same rows. It writes and locks nothing, and reads again only from
// the partitions that have applied something.
func (s *ReadSet) IsUnchanged(ctx context.Context) (bool, error) {
	if s.IsAbandoned() {
		return false, sqlerror.New(sqlerror.TransactionTooLarge, "more than %d pages and keys were read under LOCK TABLES or WITH CONSISTENT SNAPSHOT; read fewer at a time", maxRetainedReads)
	}
	changed, err := s.findChangedReads(ctx)
	if err == nil {
		err = runUntilError(len(changed), func(index int) error { return s.compareDigest(ctx, changed[index]) })
	}
	if errors.Is(err, errConflict) || errors.Is(err, ErrStaleSchema) {
		return false, nil
	}
	return err == nil, err
}

// compareDigest returns errConflict if the rows of read have changed, and
// otherwise updates its version.
func (s *ReadSet) compareDigest(ctx context.Context, read *recordedRead) error {
	var digest protocol.Digest
	var version partitionVersion
	for start := read.selection.Start; bytes.Compare(start, read.selection.End) < 0; {
		scan := &protocol.ScanRequest{Selection: read.selection.WithSpan(start, read.selection.End), CountOnly: true, ComputeDigest: true}
		request := &protocol.ReadRequest{Key: start, Scan: scan}
		response, err := s.client.read(ctx, read.schema, request)
		if err != nil {
			return err
		}
		if bytes.Equal(start, read.selection.Start) {
			version = getVersion(request, response)
		} else if version != getVersion(request, response) {
			version = partitionVersion{}
		}
		digest.Add(response.Digest)
		if start, err = getResumeKey(start, response.ResumeKey); err != nil {
			return err
		}
	}
	if !digest.Equals(read.digest) {
		return errConflict
	}
	read.version = version
	return nil
}
