package kvclient

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// LockTimeout is the age at which a lock's transaction is aborted by a request
// that it blocks, unless it has committed. Clocks decide only when that happens.
const LockTimeout = time.Second

// LockIsConflictKey marks the context of a commit that returns ErrConflict once locks
// have refused it twice. Its caller can then retry with fewer keys.
type LockIsConflictKey struct{}

// WaitForLocks returns once it is worth retrying a request that holders blocked.
func (c *Client) WaitForLocks(op *Operation, holders []*protocol.LockHolder) error {
	isFirstRefusal := op.LockedSince.IsZero()
	if isFirstRefusal {
		op.LockedSince = time.Now()
	}
	hasWaited := time.Since(op.LockedSince) >= LockTimeout
	var expired []*protocol.LockHolder
	for _, holder := range holders {
		if hasWaited || c.Config.Now().UnixNano()-holder.PreparedAt >= int64(LockTimeout) {
			expired = append(expired, holder)
		}
	}
	if len(expired) == 0 {
		if !isFirstRefusal && op.Ctx.Value(LockIsConflictKey{}) != nil {
			return ErrConflict
		}
		_ = wait.Sleep(op.Ctx, c.chargeRetry(op)) // WaitToRetry reports a cancellation.
		return op.WaitToRetry("rows are locked by other transactions")
	}
	shared := *op
	return RunUntilError(len(expired), func(index int) error { return c.ResolveLock(new(shared), expired[index]) })
}

// ResolveLock ends the transaction of holder in the partition of its key.
func (c *Client) ResolveLock(op *Operation, holder *protocol.LockHolder) error {
	record := &protocol.TransactionRecord{Transaction: holder.Transaction}
	resolution, err := c.abortUnlessCommitted(op, record)
	if err == nil {
		_, err = c.WriteIdempotent(op, c.newResolutionRequest(resolution, record, holder.Key), nil)
	}
	return err
}

// abortUnlessCommitted decides the transaction, sets record.CommitTimestamp and returns the action that
// resolves it. It also reports an abort for one that has committed and been
// forgotten, which has nothing left to resolve.
func (c *Client) abortUnlessCommitted(op *Operation, record *protocol.TransactionRecord) (protocol.TransactionStep_Action, error) {
	request := NewStepRequest(protocol.TransactionStep_ABORT, record.Transaction, record.Transaction.GetPrimaryKey())
	response, err := c.WriteIdempotent(op, request, nil)
	if errors.Is(err, ErrStaleSchema) {
		err = nil // The primary's table group is deleted, so DropTable has finished every commit that it recorded.
	}
	if response.GetCommitted() {
		record.CommitTimestamp = response.CommitTimestamp
		return protocol.TransactionStep_RESOLVE_COMMITTED, err
	}
	return protocol.TransactionStep_RESOLVE_ABORTED, err
}

func (c *Client) newResolutionRequest(resolution protocol.TransactionStep_Action, record *protocol.TransactionRecord, key []byte) *protocol.WriteRequest {
	request := NewStepRequest(resolution, record.Transaction, key)
	if request.GetStep().CommitTimestamp = record.CommitTimestamp; c.GetClusterVersion() >= clusterversion.V5 {
		request.GetStep().ApplyTimestamp = record.ApplyTimestamp
	}
	// A commit with a timestamp has no increment of cluster version 2.
	request.GetStep().SkipsNoIncrement = record.CommitTimestamp == 0 && resolution == protocol.TransactionStep_RESOLVE_COMMITTED
	return request
}

func NewStepRequest(
	action protocol.TransactionStep_Action, transaction *protocol.TransactionRef, key []byte,
) *protocol.WriteRequest {
	step := &protocol.TransactionStep{Action: action, Transaction: transaction}
	return &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_Step{Step: step}}
}

// FinishTransaction sends resolution to all prepared spans of record, after
// deciding the transaction if resolution is unspecified. If it fails, the
// requests that meet the locks finish the work. In both cases it releases locks, which may be nil.
// A nonzero blockedSince ends that commit's key reservations.
//
// Invariant: a commit record is deleted only after every prepared span is
// resolved. Otherwise a reader would find no record and discard committed writes.
func (c *Client) FinishTransaction(
	record *protocol.TransactionRecord, resolution protocol.TransactionStep_Action, locks RowLocks, blockedSince int64,
) {
	var err error
	if resolution == protocol.TransactionStep_UNSPECIFIED {
		resolution, err = c.abortUnlessCommitted(new(c.NewOperation(c.Background)), record)
	}
	if err == nil {
		timeout := c.Config.Timeout
		if resolution != protocol.TransactionStep_RESOLVE_COMMITTED && len(record.PreparedSpans) > MaxParallelRequests {
			// The stores may be congested. After a timeout the later spans would stay locked, and block the commit's retry.
			timeout += MaxExtension
		}
		err = c.ResolveSpans(record, resolution, locks, blockedSince, timeout)
	}
	if locks != nil {
		locks.Finish()
	}
	if err == nil && resolution == protocol.TransactionStep_RESOLVE_COMMITTED {
		err = c.forgetTransaction(record.Transaction)
	}
	if err != nil {
		c.Config.Logger.Debug("transaction is left to be resolved by its readers", "transaction", fmt.Sprintf("%x", record.Transaction.GetId()), "error", err)
	}
}

// ResolveSpans gives each request timeout, and sends no more after an error.
func (c *Client) ResolveSpans(
	record *protocol.TransactionRecord, resolution protocol.TransactionStep_Action, locks RowLocks, blockedSince int64, timeout time.Duration,
) error {
	// A resolution also releases the row locks of its partition, unless
	// there are too many spans to compare with each lock.
	var lockOwner uint64
	if locks != nil && len(record.PreparedSpans) <= MaxParallelRequests {
		lockOwner = locks.GetResolutionOwner()
	}
	return RunUntilError(len(record.PreparedSpans), func(index int) error {
		span := record.PreparedSpans[index]
		for key := span.Start; bytes.Compare(key, span.End) < 0; {
			request := c.newResolutionRequest(resolution, record, key)
			request.LockOwner, request.BlockedSince = lockOwner, blockedSince
			response, err := c.WriteIdempotent(&Operation{Ctx: c.Background, Deadline: time.Now().Add(timeout)}, request, nil)
			if errors.Is(err, ErrStaleSchema) {
				return nil // The table group is dropped, and its locks with it.
			} else if err != nil {
				return err
			} else if lockOwner != 0 {
				locks.RecordCommit(KeySpan{string(key), string(response.ResumeKey)})
			}
			if key, err = GetResumeKey(key, response.ResumeKey); err != nil {
				return err
			}
		}
		return nil
	})
}

// GetResumeKey returns resumeKey if it is past key, as it is in every valid response.
func GetResumeKey(key, resumeKey []byte) ([]byte, error) {
	if bytes.Compare(resumeKey, key) <= 0 {
		return nil, sqlerror.New(sqlerror.Unknown, "store returned resume key %x for a request at key %x", resumeKey, key)
	}
	return resumeKey, nil
}

// resolveAbandoned cleans up, in the background, after the dead routers that response reports.
func (c *Client) resolveAbandoned(response *protocol.WriteResponse) {
	for _, record := range response.AbandonedRecords {
		c.StartTask(func() { c.FinishTransaction(record, protocol.TransactionStep_RESOLVE_COMMITTED, nil, 0) })
	}
	for _, holder := range response.AbandonedLocks {
		// After a failure the partition reports the lock again.
		c.StartTask(func() { _ = c.ResolveLock(new(c.NewOperation(c.Background)), holder) })
	}
}

// RowLocks is the row locks of a transaction that is being resolved.
type RowLocks interface {
	// GetResolutionOwner returns the owner whose locks a resolution releases in its partition, or zero.
	GetResolutionOwner() uint64
	// RecordCommit notes that an applied write has released the locks in span.
	RecordCommit(span KeySpan)
	// Finish releases the remaining locks.
	Finish() (done <-chan struct{})
}
