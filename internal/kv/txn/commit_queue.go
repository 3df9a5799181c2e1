package txn

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxFullLatencyRounds rounds of prepares take half of the longest timeout at the latency that a CommitQueue allows.
const maxFullLatencyRounds = 8

// minRoundTimeout is twice that latency.
const minRoundTimeout = 500 * time.Millisecond

const tooManyWideCommits = "the stores are too busy for further commits over many partitions"

// enterCommitQueue precedes the first prepare of a wide bulk commit. The wait leaves the commit half of its time, or minRoundTimeout for each round.
// An error means that nothing was sent. Otherwise the caller must pass the result to CommitQueue.Leave.
func (a *commitAttempt) enterCommitQueue(op *kvclient.Operation, partCount int) (admission.Commit, error) {
	roundCount := float64(partCount) / kvclient.MaxParallelRequests
	commit := admission.Commit{
		RequestCount: partCount, ParallelCount: min(partCount, kvclient.MaxParallelRequests),
		LatencyFactor: min(maxFullLatencyRounds/roundCount, 1) * a.getTimeoutFactor(0),
	}
	hasRounds, remaining, startTime := partCount-1 > kvclient.MaxParallelRequests, time.Until(op.Deadline), time.Now()
	if hasRounds {
		remaining += op.GetRemainingExtension()
	}
	commit.MaxWait = max(remaining-time.Duration(math.Ceil(roundCount))*minRoundTimeout, remaining/2)
	if a.client.commitQueue.Enter(op.Ctx, commit) != nil {
		if op.Ctx.Err() != nil {
			return commit, sqlerror.ErrInterrupted
		}
		return commit, sqlerror.New(sqlerror.Retryable, "%s; not applied, retry after a delay", tooManyWideCommits)
	}
	if hasRounds && time.Since(startTime) > minRoundTimeout {
		op.ExtendDeadline(a.client.Config.Timeout)
	}
	return commit, nil
}

// getTimeoutFactor returns the commit's timeout as a multiple of that of a small one.
func (a *commitAttempt) getTimeoutFactor(readBytes int) float64 {
	if a.buffers == nil {
		return 1
	}
	return 1 + float64(a.buffers.getExtraTimeout(readBytes))/float64(a.client.Config.Timeout)
}
