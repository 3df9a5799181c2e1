package store

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// handleSequence bypasses admission, because a router has at most one request for each table in progress.
func (s *Store) handleSequence(call transport.Call) {
	request := &protocol.SequenceRequest{}
	if err := request.UnmarshalVTUnsafe(call.Payload); err != nil {
		call.Reply(&protocol.SequenceResponse{Failure: newInvalidFailure(err)})
		return
	}
	key := hashvector.AppendGroupPrefix(nil, request.GroupId)
	reply := func(response *protocol.SequenceResponse) {
		if response.Failure != nil {
			s.completeFailure(response.Failure, key)
		}
		call.Reply(response)
	}
	if r, failure := s.findLeader(key); failure != nil {
		reply(&protocol.SequenceResponse{Failure: failure})
	} else {
		r.sequences.Serve(sequencePartition{r}, request, reply)
	}
}

// sequencePartition implements sequence.Partition.
type sequencePartition struct{ *replica }

func (p sequencePartition) GetTerm() uint64 { return p.group.GetStatus().Term }

func (p sequencePartition) RaiseCeiling(term uint64, step *protocol.CeilingStep) (uint64, *protocol.Failure) {
	request := &protocol.WriteRequest{Key: p.start, RequiredTerm: term, Command: &protocol.WriteRequest_RaiseCeiling{RaiseCeiling: step}}
	var response *protocol.WriteResponse
	if err := p.store.runTask(context.Background(), func(ctx context.Context) error {
		response = p.store.Write(ctx, request)
		return nil
	}); err != nil {
		return 0, newUnavailableFailure(err)
	}
	if response.Failure.GetCode() == protocol.FailureCode_STALE_GENERATION {
		return 0, p.newRefusal(false)
	}
	return response.Ceiling, response.Failure
}

// ConfirmTerm need not wait for a read index. The replica has applied a RaiseCeiling of term,
// and a later split or merge leaves the start of the group and the schemas with it.
func (p sequencePartition) ConfirmTerm(term uint64, tableID uint32, tableVersion uint64) *protocol.Failure {
	isConfirmed := make(confirmationWaiter, 1)
	if !p.group.ConfirmLeadership(&multiraft.Read{Owner: isConfirmed}) {
		return p.newRefusal(false)
	}
	select {
	case ok := <-isConfirmed:
		if !ok || p.GetTerm() != term {
			return p.newRefusal(false)
		}
	case <-p.store.ctx.Done():
		return newUnavailableFailure(p.store.ctx.Err())
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.stopped.Load() {
		return p.newRefusal(false)
	}
	return p.machine.CheckTableVersion(tableID, tableVersion)
}

// confirmationWaiter implements multiraft.ReadOwner.
type confirmationWaiter chan bool

func (w confirmationWaiter) Confirm(uint64) { w <- true }
func (w confirmationWaiter) Reject()        { w <- false }
