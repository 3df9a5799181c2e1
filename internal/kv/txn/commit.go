package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/busypoll"
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// reservationDelay is how long locks block a commit before it reserves its keys against new shared locks.
// Shorter waits are ordinary contention, which polling resolves with a higher throughput.
const reservationDelay = 500 * time.Millisecond

// commit verifies and applies buffers.work atomically, and releases buffers.
//
// The partition of the first key is the primary. All other partitions prepare
// first: they lock their reads and writes. The primary then evaluates its part
// and records the commit in one log entry, which is the serialization point.
// Without other partitions, that entry is all there is.
func (c *Client) commit(op kvclient.Operation, buffers *commitBuffers) (kvclient.Result, error) {
	defer c.releaseCommitBuffers(buffers)
	buffers.work.choosePermanentPrimary(c.Catalog.Load())
	tableLocks, err := c.newTableLockPolicy(&op, &buffers.work)
	if err != nil {
		buffers.locks.releaseAll()
		return kvclient.Result{}, err
	}
	op.Deadline = op.Deadline.Add(buffers.getExtraTimeout(buffers.getMaxReadBytes()))
	op.IsSheddable = buffers.getExtraTimeout(0) == 0 // Few commits read as much as they could.
	if buffers.locks != nil && buffers.locks.isUrgent {
		busypoll.RecordHandoff()
	}
	var blockedKey []byte
	confirmsError := false
	for {
		attempt := commitAttempt{
			client: c, buffers: buffers, locks: buffers.locks, schemas: buffers.schemas, work: buffers.work,
			blockedKey: blockedKey, confirmsError: confirmsError, checksReservations: true, tableLocks: tableLocks,
		}
		if !op.LockedSince.IsZero() && time.Since(op.LockedSince) >= reservationDelay {
			attempt.blockedSince = op.LockedSince.UnixNano()
		}
		err := attempt.run(&op)
		attempt.finish(err)
		if err == nil {
			return attempt.result, nil
		}
		refused, ok := errors.AsType[*refusedPart](err)
		switch {
		case !ok:
		case refused.isBlocked():
			// The attempt is releasing what it has prepared, so waiting cannot deadlock.
			if buffers.locks.findLock(buffers.work.getFirstKey()).contention == 0 { // A hot row is never prepared.
				blockedKey = refused.key
			}
			err = c.WaitForLocks(&op, refused.response.Detail.GetHolders())
		case refused.response.Failure.Code == protocol.FailureCode_ROW_LOCKED:
			if increment, isFound := buffers.findBlockedIncrement(); isFound { // Only a transaction can share its lock.
				return c.mutateInTransaction(op.Ctx, []kvclient.Mutation{increment})
			}
			err = c.waitForRow(&op, buffers, buffers.work.mutations[refused.mutationIndex].Key)
		case refused.response.Failure.Code == protocol.FailureCode_TABLE_LOCKED:
			err = c.waitForTableLocks(&op, &tableLocks, refused.response.Detail.GetTableLockIds())
		case refused.response.Failure.Code == protocol.FailureCode_ABORTED:
			err = op.WaitToRetry(refused.Error())
		case attempt.hasUncomparedRanges && isMutationError(err):
			confirmsError, err = true, nil
			op.ExtendDeadline(c.Config.Timeout)
		default:
			err = kvclient.ConvertFailure(refused.response.Failure, refused.response.Detail)
		}
		if buffers.exemptions != nil && errors.Is(err, kvclient.ErrConflict) {
			err = c.refreshDuplicates(&op, buffers)
		}
		if err != nil {
			buffers.locks.releaseAll()
			attempt.endReservations()
			if buffers.assumedInserts != nil && errors.Is(err, kvclient.ErrConflict) {
				return c.mutateInTransaction(op.Ctx, buffers.assumedInserts)
			}
			return kvclient.Result{}, err
		}
	}
}

// refusedPart is a store's final refusal of one part of a commit.
type refusedPart struct {
	key      []byte // The part's first key.
	response *protocol.WriteResponse
	// For an SQL error or a row lock: the mutation that failed, as an index into the whole workload.
	mutationIndex int
}

func (r *refusedPart) Error() string { return r.response.Failure.Message }

func (r *refusedPart) isBlocked() bool {
	code := r.response.Failure.Code
	return code == protocol.FailureCode_LOCKED || code == protocol.FailureCode_KEY_RESERVED
}

// commitAttempt is one try at a commit, under one transaction id.
type commitAttempt struct {
	client                          *Client
	buffers                         *commitBuffers // For the primary's request and response. Only run needs it.
	locks                           *lockSet       // May be nil.
	schemas                         kvclient.SchemaSet
	work                            workload
	result                          kvclient.Result
	commitTimestamp, applyTimestamp uint64 // Of a two-phase commit.
	onlyLocksRanges                 bool   // See protocol.TransactionStep.
	// A part whose mutation fails returns no digests. hasUncomparedRanges then says that the error may come
	// from a stale scan, and the next attempt has confirmsError.
	hasUncomparedRanges, confirmsError bool

	tableLocks         tableLockPolicy
	checksReservations bool  // See protocol.TransactionStep.
	blockedSince       int64 // See protocol.WriteRequest.

	blockedKey        []byte                   // The first key of the part that a lock blocked in the previous attempt, or nil.
	transaction       *protocol.TransactionRef // Nil until a part is prepared.
	preparedSpans     []*protocol.KeySpan      // Including those whose outcome is unknown.
	budget            *prepareBudget           // Nil before begin, and below cluster version 3.
	bulkPartCount     int                      // Zero unless the attempt has entered the commitWindow.
	hasLists          bool                     // See protocol.WriteResponse.
	hasPendingPrepare bool                     // A prepare may still be applied.
	onPrepared        func(*workload)          // If not nil, called for each part that is prepared.
}

func (a *commitAttempt) run(op *kvclient.Operation) (err error) {
	primary := &a.work
	for {
		if op.Started == nil {
			if primary, err = a.buildPrimaryRequest(op, primary); err != nil {
				return err
			}
		}
		response, err := a.client.WriteOnce(op, &a.buffers.request, &a.buffers.response, a.schemas)
		switch {
		case err != nil:
			return err
		case response.Failure == nil:
			a.commitTimestamp, a.applyTimestamp = response.CommitTimestamp, response.ApplyTimestamp
			a.result.Add(kvclient.Result{AffectedRows: response.AffectedRows, FoundRows: response.FoundRows})
			return nil
		case response.Detail.GetExceedsBudget():
			return newBudgetError(response.Cost, a.buffers.request.Budget)
		case response.Failure.Code != protocol.FailureCode_SPANS_PARTITIONS:
			return a.newRefusedPart(primary, response)
		}
		if err := a.waitForRoutes(op, response); err != nil {
			return err
		}
	}
}

// buildPrimaryRequest prepares the parts of work outside the primary. It returns
// the remaining part, for which it fills a.buffers.request.
func (a *commitAttempt) buildPrimaryRequest(op *kvclient.Operation, work *workload) (*workload, error) {
	entry, err := a.client.FindRoute(op, work.getFirstKey())
	if err != nil {
		return nil, err
	}
	if !work.isInside(entry) {
		if a.transaction == nil {
			if err := a.locks.acquirePrepareLocks(op, work, entry); err != nil {
				return nil, err
			}
			a.locks.passPrimaryOn(op, work, entry)
			a.begin(entry)
		}
		if work, err = a.prepareSecondaries(op, work); err != nil {
			return nil, err
		}
	}
	var step *protocol.TransactionStep
	if len(a.preparedSpans) > 0 {
		step = &protocol.TransactionStep{Action: protocol.TransactionStep_COMMIT, Transaction: a.transaction, PreparedSpans: a.preparedSpans}
		step.NeedsApplyTimestamp = a.hasLists && a.client.GetClusterVersion() >= clusterversion.V5
	}
	a.locks.markRequest(work.fillRequest(&a.buffers.request, step)).Budget = a.getPrimaryBudget()
	a.buffers.request.BlockedSince = a.blockedSince
	a.tableLocks.markRequest(&a.buffers.request)
	return work, nil
}

// begin turns the attempt into a two-phase commit. It copies the range checks,
// because prepares subtract their shares from the digests.
func (a *commitAttempt) begin(primary *partitionmap.Entry) {
	a.transaction = &protocol.TransactionRef{
		Id:         a.client.newTransactionID(),
		PrimaryKey: bytes.Clone(a.work.getFirstKey()),
		StartedAt:  primary.AdjustTimestamp(a.client.Config.Now().UnixNano()),
	}
	knownRowBytes := 0
	if a.buffers != nil {
		knownRowBytes = a.buffers.size.byteCount
	}
	a.budget = a.client.newPrepareBudget(&a.work, a.schemas, knownRowBytes)
	a.work.rangeChecks = slices.Clone(a.work.rangeChecks)
	for index, check := range a.work.rangeChecks {
		a.work.rangeChecks[index] = &protocol.RangeCheck{Selection: check.Selection, Digest: check.Digest.CloneVT()}
	}
}

func (c *Client) newTransactionID() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.Session), c.commitCount.Add(1))
}

// waitForRoutes paces the retries after a part turned out to span partitions.
// The refusal normally carries the new routes, so the first retry is immediate.
func (a *commitAttempt) waitForRoutes(op *kvclient.Operation, response *protocol.WriteResponse) error {
	if op.Backoff == 0 {
		op.IncreaseBackoff()
		return nil
	}
	return op.WaitToRetry(response.Failure.Message)
}

func (a *commitAttempt) newRefusedPart(part *workload, response *protocol.WriteResponse) *refusedPart {
	refused := &refusedPart{key: part.getFirstKey(), response: response}
	if index := int(response.Detail.GetMutationIndex()); index < len(part.mutations) {
		refused.mutationIndex = slices.Index(a.work.mutations, part.mutations[index])
	}
	return refused
}

// prepareSecondaries prepares all of work but the primary's part, which it returns.
func (a *commitAttempt) prepareSecondaries(op *kvclient.Operation, work *workload) (*workload, error) {
	if a.confirmsError {
		return nil, a.confirmMutationError(op, work)
	}
	parts, err := a.client.divideWorkload(op, work)
	if err != nil {
		return nil, err
	}
	if len(parts) > minThrottledParts && len(a.preparedSpans) == 0 {
		isBulk := len(work.mutations) > maxPooledWriteCount
		if err := a.client.wideCommits.waitForTurn(op, isBulk, a.client.Config.Timeout); err != nil {
			return nil, err
		}
		if isBulk {
			a.bulkPartCount = len(parts)
			defer a.client.wideCommits.bulkCommits.leave()
			queued, err := a.enterCommitQueue(op, len(parts))
			if err != nil {
				return nil, err
			}
			defer a.client.commitQueue.Leave(queued)
		}
	}
	// The first stage is the secondaries, and the second runs only to explain an error.
	primary, firstStage, secondStage := parts[0], parts[1:], parts[:1]
	if index := slices.IndexFunc(parts, func(part *workload) bool { return bytes.Equal(part.getFirstKey(), a.blockedKey) }); index >= 0 {
		// Under contention the blocked part goes first and alone, and even the
		// primary prepares. Otherwise the read locks of the attempts that are
		// bound to fail would keep every writer out.
		primary, firstStage = &workload{emptyKey: work.getFirstKey()}, []*workload{parts[index]}
		secondStage = slices.Delete(parts, index, index+1)
	}
	err = a.prepareParts(op, firstStage)
	// One partition would report a stale read or an earlier mutation's error first.
	if isMutationError(err) || err == nil && primary.emptyKey != nil {
		err = selectError(err, a.prepareParts(op, secondStage))
	}
	if err != nil {
		a.hasUncomparedRanges = len(work.rangeChecks) > 0
		return nil, err
	}
	return primary, compareDigests(work, primary)
}

// compareDigests follows the prepares of all of work but primary, which compares what remains of its digests itself.
func compareDigests(work, primary *workload) error {
	inPrimary := map[*protocol.Digest]bool{}
	for _, check := range primary.rangeChecks {
		inPrimary[check.Digest] = true
	}
	for _, check := range work.rangeChecks {
		if !inPrimary[check.Digest] && !check.Digest.Equals(nil) {
			return kvclient.ErrConflict
		}
	}
	return nil
}

// confirmMutationError locks and validates all reads of work, and then evaluates its mutations.
// It returns their error, or ErrConflict if the reads are stale or the error is gone.
func (a *commitAttempt) confirmMutationError(op *kvclient.Operation, work *workload) error {
	for _, stage := range []*workload{{rowChecks: work.rowChecks, rangeChecks: work.rangeChecks}, {mutations: work.mutations}} {
		parts, err := a.client.divideWorkload(op, stage)
		if err == nil {
			err = a.prepareParts(op, parts)
		}
		if err = cmp.Or(err, compareDigests(stage, &workload{})); err != nil {
			return err
		}
	}
	return kvclient.ErrConflict
}

// prepareParts prepares parts in parallel, dividing those that span partitions.
func (a *commitAttempt) prepareParts(op *kvclient.Operation, parts []*workload) (result error) {
	shares, err := a.budget.divideAllowance(op, parts, a.schemas)
	if err != nil {
		return err
	}
	client, schemas, locks, blockedSince, shared := a.client, a.schemas, a.locks, a.blockedSince, *op
	step := &protocol.TransactionStep{
		Action: protocol.TransactionStep_PREPARE, Transaction: a.transaction, OnlyLocksRanges: a.onlyLocksRanges,
		ChecksReservations: a.checksReservations,
	}
	tableLocks, isQueued := a.tableLocks, a.bulkPartCount > 0
	responses, errs := make([]*protocol.WriteResponse, len(parts)), make([]error, len(parts))
	start, latencies := time.Now(), make([]time.Duration, len(parts))
	firstErr := kvclient.RunUntilError(len(parts), func(index int) error {
		own, sendTime := shared, time.Now()
		if index >= kvclient.MaxParallelRequests {
			own.ExtendDeadline(client.Config.Timeout)
		}
		request := locks.markRequest(parts[index].fillRequest(&protocol.WriteRequest{}, step))
		request.Budget, request.BlockedSince = shares[index], blockedSince
		tableLocks.markRequest(request)
		responses[index], errs[index] = client.WriteOnce(&own, request, &protocol.WriteResponse{}, schemas)
		if errs[index] == nil {
			if latencies[index] = time.Since(sendTime); isQueued {
				client.commitQueue.RecordAnswer(latencies[index])
			}
		}
		return errs[index]
	})
	if len(parts) >= minThrottledParts && op.Ctx.Err() == nil {
		a.scaleLatencies(latencies, responses)
		client.wideCommits.recordPrepares(start, latencies, firstErr, client.Config.Timeout)
		if a.bulkPartCount > 0 {
			client.wideCommits.bulkCommits.recordPrepares(a.bulkPartCount, start, latencies, firstErr, client.Config.Timeout)
		}
	}
	for _, response := range responses { // Before recordPrepare divides the allowance again.
		if response.GetFailure() == nil {
			a.budget.spent.Add(response.GetCost())
		}
	}
	var oversized []oversizedPart
	for index, part := range parts {
		if responses[index].GetDetail().GetExceedsBudget() {
			oversized = append(oversized, oversizedPart{part, shares[index], responses[index]})
		} else if responses[index] != nil || errs[index] != nil {
			result = selectError(result, a.recordPrepare(op, part, responses[index], errs[index]))
		}
	}
	if len(oversized) > 0 && (result == nil || isMutationError(result)) {
		result = selectError(result, a.prepareOversizedParts(op, oversized, len(parts) == 1))
	}
	if result == nil && len(parts) > kvclient.MaxParallelRequests {
		op.ExtendDeadline(client.Config.Timeout)
	}
	return result
}

// scaleLatencies divides the latencies of a large commit by the factor by which its work lengthens the timeout, so that
// they are no sign of congestion. Only the reads that responses report count: the deadline also covers those that were possible.
func (a *commitAttempt) scaleLatencies(latencies []time.Duration, responses []*protocol.WriteResponse) {
	var cost protocol.WriteCost
	for _, response := range responses {
		cost.Add(response.GetCost())
	}
	timeoutFactor := a.getTimeoutFactor(int(cost.ReadBytes))
	for index, latency := range latencies {
		latencies[index] = time.Duration(float64(latency) / timeoutFactor)
	}
}

func (a *commitAttempt) recordPrepare(op *kvclient.Operation, part *workload, response *protocol.WriteResponse, err error) error {
	switch {
	case sqlerror.HasCode(err, sqlerror.OutcomeUnknown):
		// The transaction will never be committed, so its outcome is known.
		a.preparedSpans, a.hasPendingPrepare = append(a.preparedSpans, part.getSpan()), true
		return cmp.Or[error](op.CheckDeadline("a partition did not confirm its prepare"), sqlerror.New(sqlerror.Retryable, "a partition did not confirm its prepare; not applied, retry"))
	case err != nil:
		return err
	case response.Failure.GetCode() == protocol.FailureCode_SPANS_PARTITIONS:
		if err := a.waitForRoutes(op, response); err != nil {
			return err
		}
		pieces, err := a.client.divideWorkload(op, part)
		if err != nil {
			return err
		}
		return a.prepareParts(op, pieces)
	case response.Failure != nil:
		return a.newRefusedPart(part, response)
	}
	a.hasLists = a.hasLists || response.HasLists
	if a.preparedSpans = append(a.preparedSpans, part.getSpan()); a.onPrepared != nil {
		a.onPrepared(part)
	}
	if len(response.RangeDigests) != len(part.rangeChecks) {
		return sqlerror.New(sqlerror.Unknown, "store returned %d digests for %d ranges", len(response.RangeDigests), len(part.rangeChecks))
	}
	for index, check := range part.rangeChecks {
		check.Digest.Subtract(response.RangeDigests[index])
	}
	a.result.Add(kvclient.Result{AffectedRows: response.AffectedRows, FoundRows: response.FoundRows})
	return nil
}

func isMutationError(err error) bool {
	refused, ok := errors.AsType[*refusedPart](err)
	return ok && refused.response.Failure.Code == protocol.FailureCode_SQL_ERROR
}

// findLockDetail returns nil unless err says that prepared transactions or a reservation have blocked a part.
func findLockDetail(err error) *protocol.FailureDetail {
	if refused, ok := errors.AsType[*refusedPart](err); ok && refused.isBlocked() {
		return refused.response.Detail
	}
	return nil
}

// selectError returns the error of two parts that the whole commit reports.
// A mutation's error counts only if nothing else failed, and the earliest wins.
func selectError(left, right error) error {
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	if leftLocks, rightLocks := findLockDetail(left), findLockDetail(right); leftLocks != nil && rightLocks != nil {
		leftLocks.Holders = append(leftLocks.Holders, rightLocks.Holders...) // One wait resolves those of all parts.
	}
	if !isMutationError(left) {
		return left
	}
	if !isMutationError(right) {
		return right
	}
	leftPart, _ := errors.AsType[*refusedPart](left)
	if rightPart, _ := errors.AsType[*refusedPart](right); rightPart.mutationIndex < leftPart.mutationIndex {
		return right
	}
	return left
}

// finish releases the attempt's locks in the background. Readers wait for
// them, so the client need not.
func (a *commitAttempt) finish(err error) {
	var locks *lockSet // Those that the commit has not released stay until the prepared rows are written.
	if err == nil && a.locks != nil {
		locks = a.locks
		if primary := a.client.Routes.Find(a.work.getFirstKey()); primary != nil {
			locks.RecordCommit(kvclient.KeySpan{Start: primary.Start, End: primary.End})
		}
	}
	budget := a.budget
	if len(a.preparedSpans) == 0 {
		budget.release()
		locks.Finish()
		return
	}
	client, record := a.client, &protocol.TransactionRecord{
		Transaction: a.transaction, PreparedSpans: a.preparedSpans, CommitTimestamp: a.commitTimestamp, ApplyTimestamp: a.applyTimestamp,
	}
	resolution := protocol.TransactionStep_RESOLVE_ABORTED
	switch {
	case err == nil:
		resolution = protocol.TransactionStep_RESOLVE_COMMITTED
		client.twoPhaseCommits.Inc()
	case sqlerror.HasCode(err, sqlerror.OutcomeUnknown):
		resolution = protocol.TransactionStep_UNSPECIFIED
	case a.hasPendingPrepare:
		resolution = protocol.TransactionStep_RESOLVE_AND_FENCE
	}
	blockedSince := a.blockedSince
	if findLockDetail(err) != nil {
		blockedSince = 0 // The next attempt needs the reservations.
	}
	if !client.StartTask(func() {
		defer budget.release()
		client.FinishTransaction(record, resolution, locks, blockedSince)
	}) {
		budget.release()
		locks.Finish()
	}
}

// endReservations follows the last attempt of a failed commit. In the background, it sends each written partition
// the resolution of a transaction that has prepared nothing. A reservation that this misses expires.
func (a *commitAttempt) endReservations() {
	client, blockedSince := a.client, a.blockedSince
	if blockedSince == 0 || len(a.work.mutations) == 0 {
		return
	}
	record := &protocol.TransactionRecord{
		Transaction: &protocol.TransactionRef{Id: client.newTransactionID(), PrimaryKey: bytes.Clone(a.work.getFirstKey())},
	}
	isListed := map[*partitionmap.Entry]bool{}
	for _, encoded := range a.work.mutations {
		if entry := client.Routes.Find(encoded.Key); !isListed[entry] {
			key := bytes.Clone(encoded.Key)
			record.PreparedSpans = append(record.PreparedSpans, &protocol.KeySpan{Start: key, End: protocol.GetNextKey(key)})
			isListed[entry] = true
		}
	}
	client.StartTask(func() { client.FinishTransaction(record, protocol.TransactionStep_RESOLVE_ABORTED, nil, blockedSince) })
}
