package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// pointReaderCount bounds the point reads that wait for the disk at once, each on a thread.
	pointReaderCount = 64
	pointReadCost    = 80 * time.Microsecond
)

// plannedRead is a response, or a plan and an iterator at the applied state against which the plan was
// checked, or an error. With none of them, the read must wait for the commit of the replica's run.
type plannedRead struct {
	plan     statemachine.ReadPlan
	iterator *storage.Iterator
	response *protocol.ReadResponse
	err      error
}

// read is a ReadRequest in progress.
type read struct {
	store          *Store
	replica        *replica
	isAdmitted     bool
	isOldest       bool            // See oldestReader.
	quota          *cpushare.Quota // Set once that has started the read.
	request        protocol.ReadRequest
	confirmation   multiraft.Read
	requiredReport *protocol.TermReport // Replaces confirmation if it is set.
	readIndex      uint64
	changeIndex    uint64
	call           transport.Call
	local          chan *protocol.ReadResponse // Replaces call for a caller in this process.
	lockCall       *lockCall                   // Replaces call for the read of locked rows.
	// scannedKeyCount is the number of keys that a scan has visited in the tables before it became bulk work.
	scannedKeyCount int
	deadline        time.Duration // From lifecycle.start. Zero unless the request has a timeout.
	backlogDeadline time.Duration // From lifecycle.start. Zero until the read is deferred.
	reservedBytes   int64         // Of Store.largeReplies.
	holdDelay       time.Duration // See protocol.PinResult.
}

// Read executes request like the network handler.
func (s *Store) Read(ctx context.Context, request *protocol.ReadRequest) *protocol.ReadResponse {
	payload, err := request.MarshalVT()
	if err != nil {
		return &protocol.ReadResponse{Failure: newInvalidFailure(err)}
	}
	q := &read{store: s, local: make(chan *protocol.ReadResponse, 1)}
	q.start(payload)
	select {
	case response := <-q.local:
		return response
	case <-ctx.Done():
		return &protocol.ReadResponse{Failure: newUnavailableFailure(ctx.Err())}
	}
}

func (s *Store) handleRead(call transport.Call) {
	(&read{store: s, call: call}).start(call.Payload)
}

func (q *read) start(payload []byte) {
	if err := q.request.UnmarshalVTUnsafe(payload); err != nil {
		q.refuse(newInvalidFailure(err))
		return
	}
	if q.request.TimeoutMs != 0 {
		q.deadline = time.Since(q.store.start) + time.Duration(q.request.TimeoutMs)*time.Millisecond
	}
	// The sender's frame has raised the clock. A higher timestamp would advance the clocks of the whole cluster.
	if q.confirmation.Timestamp = hlc.Timestamp(q.request.ReadTimestamp); q.confirmation.Timestamp != 0 && q.confirmation.Timestamp > q.store.clock.Get() {
		q.refuse(newInvalidFailure(fmt.Errorf("read_timestamp %v is above the clock of the sender", q.confirmation.Timestamp)))
		return
	}
	if step := q.request.List; step.GetView() != nil { // The confirmation raises the clocks of a quorum to it.
		step.Timestamp = max(step.Timestamp, uint64(q.store.node.AdvanceClock()))
	}
	// The first pages of a large scan are not marked as bulk.
	if scan := q.request.Scan; !q.request.IsBulk && (scan == nil || scan.Order != protocol.ScanOrder_ORDER_STORAGE) {
		q.store.cpu.RecordRequest()
	}
	if q.request.ClientLoop != protocol.ClientLoop_LOOP_UNKNOWN || q.request.IsUrgent {
		coalesce.RecordRequest(q.request.ClientLoop == protocol.ClientLoop_LOOP_OPEN && !q.request.IsUrgent)
	}
	if q.request.Pin != nil {
		q.startPinStep()
		return
	}
	q.submitToLeader()
}

func (q *read) submitToLeader() {
	if q.readsFormerLog() {
		q.startFormerLogRead()
		return
	}
	r, failure := q.store.findLeader(q.request.Key)
	if failure != nil {
		if options := q.request.LeaderWait; options == nil || !q.store.awaitLeader(r, &leaderWaiter{
			options: options, call: q.call, restart: q.submitToLeader, refuse: q.refuse,
		}) {
			q.refuse(failure)
		}
		return
	}
	q.replica, q.confirmation.Owner, q.confirmation.IsUrgent = r, q, q.request.IsUrgent
	q.confirmation.IsDeferrable = q.request.IsDeferrable
	if q.request.RetainsHistory {
		q.store.addLease(&r.history.leases, q.confirmation.Timestamp, readLeaseDuration)
	}
	r.holds.update(&q.request)
	q.submitWithinShare()
}

// Reject implements multiraft.ReadOwner.
func (q *read) Reject() { q.refuse(q.replica.newRefusal(false)) }

// Confirm implements multiraft.ReadOwner. Its caller serves a connection and has other partitions'
// reads to confirm, so it waits neither for the replica's lock nor for the disk.
func (q *read) Confirm(readIndex uint64) {
	q.readIndex = readIndex
	s, r := q.store, q.replica
	if !s.enter() {
		q.Reject()
		return
	}
	defer s.tasks.Done()
	switch {
	case r.appliedIndex.Load() < readIndex:
		s.tasks.Go(q.waitForApply)
	case q.isDeferrable() && s.cpu.Rounds.MustWait():
		q.enqueue(&r.readsAfterPoll)
	case !r.mu.TryRLock():
		q.enqueue(&r.readsAfterEvaluation)
	default:
		planned := q.planInRound()
		r.mu.RUnlock()
		q.dispatch(&planned)
	}
}

// dispatch completes the read, on another goroutine if it needs the tables. The caller has entered the store.
func (q *read) dispatch(p *plannedRead) {
	switch {
	case p.response != nil || p.err != nil:
		q.complete(p.plan, nil, p.response, p.err)
	case p.iterator == nil:
		q.enqueue(&q.replica.readsAfterCommit)
	case statemachine.IsPointRead(&q.request):
		q.submitPointRead(p.plan, p.iterator)
	default:
		q.submitScan(p.plan, p.iterator)
	}
}

func (q *read) submitPointRead(plan statemachine.ReadPlan, iterator *storage.Iterator) {
	s, start := q.store, time.Since(q.store.start)
	// The pool accepts it, because it is closed only after the store's tasks have ended.
	s.pointReaders.Submit(pointReadCost, func() {
		q.complete(plan, iterator, nil, nil)
		s.pacer.recordPointRead(time.Since(s.start) - start)
	})
}

// waitForApply runs again once the replica has reached the read's index, unless it has or is stopped.
func (q *read) waitForApply() {
	r := q.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped.Load() || r.appliedIndex.Load() >= q.readIndex {
		q.enqueue(&r.readsAfterEvaluation)
	} else {
		r.readWaiters = append(r.readWaiters, q)
	}
}

// complete answers the request with the fields of a plannedRead.
func (q *read) complete(plan statemachine.ReadPlan, iterator *storage.Iterator, response *protocol.ReadResponse, err error) {
	if iterator != nil {
		if q.deadline != 0 && time.Since(q.store.start) > q.deadline {
			_ = iterator.Close() // An iterator that has read nothing has no error.
			q.Shed(false)
			return
		}
		if q.deferIfBacklogged(iterator) {
			return
		}
		response, err = plan.Execute(iterator)
		if err = errors.Join(err, iterator.Close()); err == nil && q.discardIfBacklogged(response) {
			return
		}
	}
	if err != nil {
		err = fmt.Errorf("read partition %d: %w", q.replica.id, err)
		q.store.fail(err)
		q.refuse(newUnavailableFailure(err))
		return
	}
	if response.Failure == nil {
		response.PartitionId, response.AppliedIndex = q.replica.id, q.changeIndex
	}
	isSerialized := q.local == nil && q.lockCall == nil
	if q.finish(response); isSerialized {
		plan.ReleaseResponse()
	}
}

// isDeferrable reports whether planning the read can examine hundreds of cached rows, which point reads should not wait for.
func (q *read) isDeferrable() bool {
	return q.request.Pin == nil && (q.request.List != nil || q.request.Scan.GetOrder() != protocol.ScanOrder_ORDER_STORAGE)
}

// planInRound is plan, and charges a deferrable read to the store's cpushare.Rounds.
func (q *read) planInRound() plannedRead {
	if q.isDeferrable() {
		defer func(start time.Time) { q.store.cpu.Rounds.Charge(cpushare.TaskLane, time.Since(start)) }(time.Now())
	}
	return q.plan()
}

// plan sets changeIndex to that of the applied state. The caller holds a read lock on replica.mu.
func (q *read) plan() (p plannedRead) {
	r := q.replica
	if r.stopped.Load() {
		return plannedRead{response: &protocol.ReadResponse{Failure: r.newRefusal(false)}}
	}
	if failure := r.checkServing(q.request.Key); failure != nil {
		return plannedRead{response: &protocol.ReadResponse{Failure: failure}}
	}
	if q.changeIndex = r.changeIndex; q.request.Pin != nil {
		return q.planPin()
	}
	q.store.recordRouterTime(r.machine.GetRouterTime())
	p.plan, p.response = r.machine.PlanRead(r.getPartition(), &q.request)
	if p.response == nil && (r.committingIndex == 0 || !r.machine.MayReadLastRun(&q.request)) {
		p.iterator, p.err = p.plan.NewIterator(r.store.database)
	}
	return p
}

func (q *read) refuse(failure *protocol.Failure) { q.finish(&protocol.ReadResponse{Failure: failure}) }

func (q *read) finish(response *protocol.ReadResponse) {
	response.RequiredReport, response.RouterTime = q.requiredReport, q.store.getLeadingRouterTime()
	response.IsStoreBusy, response.SharesConfirmations = q.store.node.IsBusy(), q.store.node.SharesConfirmations()
	if q.request.ReadTimestamp != 0 {
		response.ClockJumpEnd, response.RepeatedTimesStart, response.RepeatedTimesEnd = q.store.node.GetReadClockJumps().Encode()
	}
	if response.Failure != nil {
		q.store.completeFailure(response.Failure, q.request.Key)
		if span := q.request.Scan.GetSelection(); span != nil && response.Failure.Code == protocol.FailureCode_SPANS_PARTITIONS {
			response.Failure.Routes = q.store.replicas.appendRoutes(response.Failure.Routes, span.Start, span.End)
		}
	} else {
		q.replica.listRate.countStep(response.List, q.store.start)
		if view := response.List.GetView(); view != nil {
			view.ReadTimestamp = uint64(q.store.clock.Get())
		}
	}
	q.reply(response)
}

func (q *read) reply(response *protocol.ReadResponse) {
	if r := q.replica; r != nil && q.request.Export != nil { // A backup is no load, and sends no reply.
		q.release()
	} else if r != nil {
		q.release()
		byteCount := response.SizeVT()
		isAtStart := q.request.Pin != nil || q.request.TableLock != nil || q.request.ChangeQuery != nil // The partition's start must not become a hot value.
		if !isAtStart && !q.request.IsRetry {
			r.recordRead(&q.request, q.scannedKeyCount, byteCount)
		}
		q.recordReplySize(byteCount)
	}
	if q.quota != nil {
		q.quota.Release()
	}
	q.store.metrics.readCount.Add(1)
	if q.lockCall != nil {
		q.lockCall.finishRead(response)
	} else if q.local != nil {
		q.local <- response
	} else {
		q.call.Reply(response)
	}
	q.releaseReplyMemory()
}
