package kvclient

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// lockTimeout is the age at which a lock's transaction is aborted by a request
// that it blocks, unless it has committed. Clocks decide only when that happens.
const lockTimeout = time.Second

// lockIsConflictKey marks the context of a commit that returns errConflict once locks
// have refused it twice. Its caller can then retry with fewer keys.
type lockIsConflictKey struct{}

// waitForLocks returns once it is worth retrying a request that holders blocked.
func (c *Client) waitForLocks(op *operation, holders []*protocol.LockHolder) error {
	isFirstRefusal := op.lockedSince.IsZero()
	if isFirstRefusal {
		op.lockedSince = time.Now()
	}
	hasWaited := time.Since(op.lockedSince) >= lockTimeout
	var expired []*protocol.LockHolder
	for _, holder := range holders {
		if hasWaited || c.config.Now().UnixNano()-holder.PreparedAt >= int64(lockTimeout) {
			expired = append(expired, holder)
		}
	}
	if len(expired) == 0 {
		if !isFirstRefusal && op.ctx.Value(lockIsConflictKey{}) != nil {
			return errConflict
		}
		return op.waitToRetry("rows are locked by other transactions")
	}
	shared := *op
	return runUntilError(len(expired), func(index int) error { return c.resolveLock(new(shared), expired[index]) })
}

// resolveLock ends the transaction of holder in the partition of its key.
func (c *Client) resolveLock(op *operation, holder *protocol.LockHolder) error {
	resolution, err := c.abortUnlessCommitted(op, holder.Transaction)
	if err == nil {
		_, err = c.sendStep(op, resolution, holder.Transaction, holder.Key)
	}
	return err
}

// abortUnlessCommitted decides the transaction and returns the action that
// resolves it. It also reports an abort for one that has committed and been
// forgotten, which has nothing left to resolve.
func (c *Client) abortUnlessCommitted(op *operation, transaction *protocol.TransactionRef) (protocol.TransactionStep_Action, error) {
	response, err := c.sendStep(op, protocol.TransactionStep_ABORT, transaction, transaction.GetPrimaryKey())
	if errors.Is(err, ErrStaleSchema) {
		err = nil // The primary's table group is deleted, so DropTable has finished every commit that it recorded.
	}
	if response.GetCommitted() {
		return protocol.TransactionStep_RESOLVE_COMMITTED, err
	}
	return protocol.TransactionStep_RESOLVE_ABORTED, err
}

func (c *Client) sendStep(op *operation, action protocol.TransactionStep_Action, transaction *protocol.TransactionRef, key []byte) (*protocol.WriteResponse, error) {
	return c.writeIdempotent(op, newStepRequest(action, transaction, key), nil)
}

func newStepRequest(
	action protocol.TransactionStep_Action, transaction *protocol.TransactionRef, key []byte,
) *protocol.WriteRequest {
	step := &protocol.TransactionStep{Action: action, Transaction: transaction}
	return &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_Step{Step: step}}
}

// finishTransaction sends resolution to all prepared spans of record, after
// deciding the transaction if resolution is unspecified. If it fails, the
// requests that meet the locks finish the work. In both cases it releases locks, which may be nil.
// A nonzero blockedSince ends that commit's key reservations.
//
// Invariant: a commit record is deleted only after every prepared span is
// resolved. Otherwise a reader would find no record and discard committed writes.
func (c *Client) finishTransaction(
	record *protocol.TransactionRecord, resolution protocol.TransactionStep_Action, locks *lockSet, blockedSince int64,
) {
	var err error
	if resolution == protocol.TransactionStep_UNSPECIFIED {
		resolution, err = c.abortUnlessCommitted(new(c.newOperation(c.background)), record.Transaction)
	}
	if err == nil {
		timeout := c.config.Timeout
		if resolution != protocol.TransactionStep_RESOLVE_COMMITTED && len(record.PreparedSpans) > maxParallelRequests {
			// The stores may be congested. After a timeout the later spans would stay locked, and block the commit's retry.
			timeout += maxExtension
		}
		err = c.resolveSpans(record, resolution, locks, blockedSince, timeout)
	}
	if locks.finish(); err == nil && resolution == protocol.TransactionStep_RESOLVE_COMMITTED {
		err = c.forgetTransaction(record.Transaction)
	}
	if err != nil {
		c.config.Logger.Debug("transaction is left to be resolved by its readers", "transaction", fmt.Sprintf("%x", record.Transaction.GetId()), "error", err)
	}
}

// resolveSpans gives each request timeout, and sends no more after an error.
func (c *Client) resolveSpans(
	record *protocol.TransactionRecord, resolution protocol.TransactionStep_Action, locks *lockSet, blockedSince int64, timeout time.Duration,
) error {
	// A resolution also releases the row locks of its partition, unless a predecessor
	// could delay it, or there are too many spans to compare with each lock.
	var lockOwner uint64
	if locks != nil && !locks.hasPredecessor && len(record.PreparedSpans) <= maxParallelRequests {
		lockOwner = locks.owner
	}
	return runUntilError(len(record.PreparedSpans), func(index int) error {
		span := record.PreparedSpans[index]
		for key := span.Start; bytes.Compare(key, span.End) < 0; {
			request := newStepRequest(resolution, record.Transaction, key)
			request.LockOwner, request.BlockedSince = lockOwner, blockedSince
			response, err := c.writeIdempotent(&operation{ctx: c.background, deadline: time.Now().Add(timeout)}, request, nil)
			if errors.Is(err, ErrStaleSchema) {
				return nil // The table group is dropped, and its locks with it.
			} else if err != nil {
				return err
			} else if lockOwner != 0 {
				locks.recordCommit(keySpan{string(key), string(response.ResumeKey)})
			}
			if key, err = getResumeKey(key, response.ResumeKey); err != nil {
				return err
			}
		}
		return nil
	})
}

// getResumeKey returns resumeKey if it is past key, as it is in every valid response.
func getResumeKey(key, resumeKey []byte) ([]byte, error) {
	if bytes.Compare(resumeKey, key) <= 0 {
		return nil, sqlerror.New(sqlerror.Unknown, "store returned resume key %x for a request at key %x", resumeKey, key)
	}
	return resumeKey, nil
}

// resolveAbandoned cleans up, in the background, after the dead routers that response reports.
func (c *Client) resolveAbandoned(response *protocol.WriteResponse) {
	for _, record := range response.AbandonedRecords {
		c.startTask(func() { c.finishTransaction(record, protocol.TransactionStep_RESOLVE_COMMITTED, nil, 0) })
	}
	for _, holder := range response.AbandonedLocks {
		// After a failure the partition reports the lock again.
		c.startTask(func() { _ = c.resolveLock(new(c.newOperation(c.background)), holder) })
	}
}
