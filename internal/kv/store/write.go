package store

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// write is a WriteRequest in progress.
type write struct {
	lockGateBytes int // What it counts in gates.locks.
	bulkGateBytes int // Likewise, in gates.bulkWrites.

	store      *Store
	replica    *replica
	isAdmitted bool
	request    protocol.WriteRequest
	proposal   multiraft.Proposal
	term       uint64 // Of its entry, once that is applied.
	locks      rowlock.Write
	call       transport.Call
	local      chan *protocol.WriteResponse // Replaces call for a caller in this process.

	hasPassedPause     bool
	wasHeldForSnapshot bool
}

// Write executes request like the network handler.
func (s *Store) Write(ctx context.Context, request *protocol.WriteRequest) *protocol.WriteResponse {
	payload, err := request.MarshalVT()
	if err != nil {
		return &protocol.WriteResponse{Failure: newInvalidFailure(err)}
	}
	w := &write{store: s, local: make(chan *protocol.WriteResponse, 1)}
	w.start(payload)
	select {
	case response := <-w.local:
		return response
	case <-ctx.Done():
		return &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_OUTCOME_UNKNOWN, "%v", ctx.Err())}
	}
}

func (s *Store) handleWrite(call transport.Call) {
	(&write{store: s, call: call}).start(call.Payload)
}

func (w *write) start(payload []byte) {
	if failure := w.decode(payload); failure != nil {
		w.refuse(failure)
	} else {
		w.submitToLeader(payload)
	}
}

func (w *write) refuse(failure *protocol.Failure) {
	w.finish(&protocol.WriteResponse{Failure: failure})
}

func (w *write) submitToLeader(payload []byte) {
	r, failure := w.store.findLeader(w.request.Key)
	if failure != nil {
		if r != nil {
			r.fetchLocksAfterElection()
		}
		if options := w.request.LeaderWait; options == nil || !w.store.awaitLeader(r, &leaderWaiter{
			options: options, call: w.call, restart: func() { w.submitToLeader(payload) }, refuse: w.refuse,
		}) {
			w.refuse(failure)
		}
		return
	}
	switch failure := w.accept(r, payload); {
	case failure != nil:
		w.refuse(failure)
	case w.request.GetSetSchema() != nil:
		go w.dispatchSchemaChange() // The connection must not wait for the replica's lock.
	default:
		w.dispatch()
	}
}

func (w *write) dispatch() {
	switch {
	case statemachine.IsCleanup(&w.request):
		w.propose()
	case w.replica.reservations.blocksPrepare(&w.request):
		w.finish(&protocol.WriteResponse{
			Failure: protocol.NewFailure(protocol.FailureCode_KEY_RESERVED, "a blocked commit has reserved a key that the transaction read"),
			Detail:  &protocol.FailureDetail{},
		})
	case w.replica.holds.delayWrite(w):
	case w.request.HasPredecessor:
		w.submitInOrder()
	default:
		w.submit()
	}
}

func (w *write) decode(payload []byte) *protocol.Failure {
	if len(payload) > protocol.MaxWriteRequestBytes {
		return protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST, "the write has %d bytes, above the limit of %d", len(payload), protocol.MaxWriteRequestBytes)
	}
	if err := w.request.UnmarshalVTUnsafe(payload); err != nil {
		return newInvalidFailure(err)
	}
	if err := w.request.CheckKnown(); err != nil { // In the log, it would halt the replicas.
		return newInvalidFailure(err)
	}
	return nil
}

// accept assigns the request to r, which leads.
func (w *write) accept(r *replica, payload []byte) *protocol.Failure {
	s := w.store
	switch w.request.Command.(type) {
	case *protocol.WriteRequest_SetSchema, *protocol.WriteRequest_History, *protocol.WriteRequest_TableLock, *protocol.WriteRequest_Recording, *protocol.WriteRequest_Ingest:
		// These pass each key once; the planner must not follow them.
	default:
		if !w.request.IsRetry {
			r.recordWrite(&w.request, len(payload))
		}
	}
	if !w.request.IsRetry {
		coalesce.RecordRequest(w.request.IsDeferrable && !w.request.IsUrgent)
	}
	s.recordRouterTime(w.request.IssuedAt) // A lock can pass its row on before the write is applied.
	w.replica, w.proposal = r, multiraft.Proposal{Write: payload, Owner: w, IsUrgent: w.request.IsUrgent, IsDeferrable: w.request.IsDeferrable}
	if s.diskFull.Load() && !s.config.WritesBelowReserve && !isAllowedOnFullDisk(&w.request) {
		code := protocol.FailureCode_DISK_FULL
		if r.group.HasVoterWithSpace() { // The client retries until the handover.
			code = protocol.FailureCode_OVERLOADED
		}
		return protocol.NewFailure(code, "store %d has less than %d bytes of free disk space", s.config.Identity.StoreId, s.config.DiskReserveBytes)
	}
	if r.group.NeedsExhaustedDisk() && !s.config.WritesBelowReserve && !isAllowedOnFullDisk(&w.request) {
		return protocol.NewFailure(protocol.FailureCode_DISK_FULL, "partition %d has no majority with free disk space", r.id)
	}
	return nil
}

// dispatchSchemaChange refuses the request while the table has a prepared legacy increment.
func (w *write) dispatchSchemaChange() {
	w.replica.mu.RLock()
	refusal := w.replica.machine.CheckLegacyIncrements(w.request.GetSetSchema())
	w.replica.mu.RUnlock()
	if refusal != nil {
		w.finish(refusal)
	} else {
		w.dispatch()
	}
}

// isAllowedOnFullDisk reports whether request adds no rows. Reads need a table's current schema,
// and drops, purges and history steps are the way to free space.
func isAllowedOnFullDisk(request *protocol.WriteRequest) bool {
	return statemachine.IsValidation(request) || statemachine.IsCleanup(request) ||
		request.GetSetSchema() != nil || request.GetDropTableId() != 0 || request.GetPurge() != nil || request.GetHistory() != nil ||
		request.GetRaiseCeiling() != nil || request.GetTableLock() != nil || request.GetRecording() != nil
}

func (w *write) propose() {
	if w.replica.snapshotHold.delayWrite(w) || !w.store.exports.pause.admitWrite(w) {
		return
	}
	// The partition may have split while the write waited for admission.
	if r := w.replica; !r.getPartition().ContainsKey(w.request.Key) {
		w.finish(&protocol.WriteResponse{Failure: w.store.newNotOwnerFailure(w.request.Key)})
	} else if w.usesRowLocks() {
		w.proposeUnderLocks()
	} else {
		w.startReplication()
	}
}

func (w *write) startReplication() {
	if w.replica.startPrefetch(&w.request, true); !w.replica.group.Propose(&w.proposal) {
		w.Refuse(false)
	}
}

// Refuse implements multiraft.ProposalOwner.
func (w *write) Refuse(wasProposed bool) {
	w.finish(&protocol.WriteResponse{Failure: w.replica.newRefusal(wasProposed)})
}

func (w *write) finish(response *protocol.WriteResponse) {
	response = w.finishLocks(response)
	if w.replica != nil {
		w.replica.reservations.recordOutcome(&w.request, response)
		if tableID := w.request.GetDropTableId(); tableID != 0 && response.Failure == nil {
			w.replica.sequences.ForgetTable(tableID)
		}
	}
	w.release()
	w.store.exports.pause.finishWrite(w)
	if response.Failure != nil {
		// The state machine may keep the response for deduplication.
		response = response.CloneVT()
		w.store.completeFailure(response.Failure, w.request.Key)
	}
	if response.ApplyTimestamp != 0 {
		w.confirmDecision(response)
	} else {
		w.reply(response)
	}
}

func (w *write) reply(response *protocol.WriteResponse) {
	w.store.metrics.writeCount.Add(1)
	if w.local != nil {
		w.local <- response
	} else {
		w.call.Reply(response)
	}
}
