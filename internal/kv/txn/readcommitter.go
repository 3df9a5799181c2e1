package txn

import (
	"context"
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// readCommitter is a Client as a scan.Committer.
type readCommitter Client

func (r *readCommitter) CommitChecks(ctx context.Context, checks scan.Checks) error {
	c := (*Client)(r)
	attempt := commitAttempt{client: c, buffers: &commitBuffers{}}
	attempt.work, attempt.schemas = workload{rowChecks: checks.Rows, rangeChecks: checks.Ranges}, checks.Schemas
	err := attempt.run(new(c.NewOperation(ctx)))
	attempt.finish(err)
	if sqlerror.HasCode(err, sqlerror.OutcomeUnknown) {
		return kvclient.ErrConflict
	}
	refused, isRefused := errors.AsType[*refusedPart](err)
	if !isRefused {
		return err
	}
	if code := refused.response.Failure.Code; code == protocol.FailureCode_LOCKED || code == protocol.FailureCode_ABORTED {
		return kvclient.ErrConflict
	}
	return kvclient.ConvertFailure(refused.response.Failure, refused.response.Detail)
}

// LockChecks keeps writers out of checks, so that the next attempt is
// not starved. The caller finishes the returned attempts, also after an error.
//
// No result depends on these locks, which a blocked writer ends after
// LockTimeout. Holding some while waiting for others cannot deadlock, because a
// blocked writer releases its own.
func (r *readCommitter) LockChecks(op *kvclient.Operation, checks scan.Checks) (releases []func(), _ error) {
	c := (*Client)(r)
	work, schemas := workload{rowChecks: checks.Rows, rangeChecks: checks.Ranges}, checks.Schemas
	parts, err := c.divideWorkload(op, &work)
	if err != nil {
		return nil, err
	}
	locks := make([]*commitAttempt, len(parts))
	for index, part := range parts {
		locks[index] = &commitAttempt{client: c, schemas: schemas, work: *part}
		releases = append(releases, func() { locks[index].finish(kvclient.ErrConflict) })
	}
	shared := *op
	return releases, kvclient.RunUntilError(len(locks), func(index int) error { return locks[index].acquireReadLocks(new(shared)) })
}

// acquireReadLocks prepares the attempt's range checks and ignores their digests.
func (a *commitAttempt) acquireReadLocks(op *kvclient.Operation) error {
	entry, err := a.client.FindRoute(op, a.work.getFirstKey())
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
		op.Backoff = min(op.Backoff, kvclient.MinBackoff)
		if err := a.client.WaitForLocks(op, refused.response.Detail.GetHolders()); err != nil {
			return err
		}
	}
}
