package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// RetentionPeriod is how long a request's outcome stays recorded, at least.
	RetentionPeriod = 20 * time.Second
	// expiryInterval is the least step of the expiry floor.
	expiryInterval = 5 * time.Second
	// maxReportedTransactions limits the lock holders or records in one response.
	maxReportedTransactions = 64
)

// slotID is a session (8 bytes) and one of its slots (4 bytes).
type slotID [12]byte

// outcome is the result of a slot's latest request.
//
// Invariant: issuedAt is the maximum over all requests that the slot has had.
// Otherwise, after the router's clock stepped back, the record could expire
// while an earlier request of the slot is still above the floor.
type outcome struct {
	sequence uint64
	issuedAt int64
	response []byte // An encoded WriteResponse.
	// isShared makes the outcome immutable: the pieces of a split all refer to it.
	isShared bool
}

func getSlotID(request *protocol.WriteRequest) (id slotID) {
	binary.BigEndian.PutUint64(id[:], request.Session)
	binary.BigEndian.PutUint32(id[8:], request.Slot)
	return id
}

func (s *State) loadOutcome(identifier, value []byte) error {
	if len(identifier) != len(slotID{}) || len(value) < 16 {
		return errMalformedMetadata
	}
	loaded := &outcome{
		sequence: binary.BigEndian.Uint64(value),
		issuedAt: int64(binary.BigEndian.Uint64(value[8:])),
		response: slices.Clone(value[16:]),
	}
	s.outcomes[slotID(identifier)], s.latestIssuedAt = loaded, max(s.latestIssuedAt, loaded.issuedAt)
	return nil
}

func (a *Applier) saveOutcome(state *State, id slotID, o *outcome) {
	state.latestIssuedAt = max(state.latestIssuedAt, o.issuedAt)
	value := binary.BigEndian.AppendUint64(a.metadata.value[:0], o.sequence)
	value = binary.BigEndian.AppendUint64(value, uint64(o.issuedAt))
	a.metadata.value = append(value, o.response...)
	a.metadata.set(state, kindDeduplication, id[:], a.metadata.value)
}

// GetPortableValue returns the part of a replicated pair's value that is equal in all releases.
// That is all of it, except for a saved refusal, of which only the code decides anything.
func GetPortableValue(key, value []byte) []byte {
	if len(key) != len(metadataPrefix)+8+1+len(slotID{}) || !bytes.HasPrefix(key, metadataPrefix) ||
		key[len(metadataPrefix)+8] != kindDeduplication || len(value) < 16 {
		return value
	}
	var response protocol.WriteResponse
	if response.UnmarshalVTUnsafe(value[16:]) != nil || response.Failure == nil {
		return value
	}
	return binary.BigEndian.AppendUint32(value[:16:16], uint32(response.Failure.Code))
}

// evaluateOnce evaluates a request that has an id, unless it was evaluated before.
// A refusal is recorded like a result, so a delayed copy of a refused request
// can never be applied.
func (a *Applier) evaluateOnce(state *State, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	id := getSlotID(request)
	recorded := state.outcomes[id]
	if recorded != nil && recorded.sequence == request.Sequence {
		response := &protocol.WriteResponse{}
		return response, response.UnmarshalVT(recorded.response)
	}
	if request.IssuedAt < state.expiryFloor || recorded != nil && recorded.sequence > request.Sequence {
		return toWriteResponse(nil, state.newExpired())
	}
	response, err := toWriteResponse(a.evaluate(request))
	if err != nil {
		return nil, err
	}
	if recorded == nil {
		recorded = &outcome{issuedAt: request.IssuedAt}
		state.outcomes[id] = recorded
	} else if recorded.isShared {
		recorded = &outcome{issuedAt: recorded.issuedAt}
		state.outcomes[id] = recorded
	}
	recorded.sequence, recorded.issuedAt = request.Sequence, max(recorded.issuedAt, request.IssuedAt)
	size := response.SizeVT()
	recorded.response = slices.Grow(recorded.response[:0], size)[:size]
	if _, err := response.MarshalToSizedBufferVT(recorded.response); err != nil {
		return nil, err
	}
	a.saveOutcome(state, id, recorded)
	return response, nil
}

func (s *State) newExpired() *refusal {
	refused := newRefusal(protocol.FailureCode_EXPIRED, "request is superseded or below the expiry floor %d", s.expiryFloor)
	refused.detail.PartitionTime = s.expiryFloor + int64(RetentionPeriod)
	return refused
}

func (a *Applier) raiseExpiryFloor(state *State, floor int64) {
	state.expiryFloor = max(state.expiryFloor, floor)
	a.metadata.set(state, kindExpiryFloor, nil, binary.BigEndian.AppendUint64(nil, uint64(state.expiryFloor)))
}

// expireRecords advances the expiry floor if that is due at timestamp, deletes
// the records below it, and reports whether it did.
func (a *Applier) expireRecords(state *State, timestamp int64) bool {
	if timestamp-int64(RetentionPeriod+expiryInterval) < state.expiryFloor {
		return false
	}
	a.raiseExpiryFloor(state, timestamp-int64(RetentionPeriod))
	for id, recorded := range state.outcomes {
		if recorded.issuedAt < state.expiryFloor {
			delete(state.outcomes, id)
			a.metadata.delete(state, kindDeduplication, id[:])
		}
	}
	for _, record := range state.records {
		if !record.Committed && record.Transaction.StartedAt < state.expiryFloor {
			a.deleteRecord(state, record.Transaction.Id)
		}
	}
	return true
}

// reportAbandoned adds the commit records and locks of the transactions that
// satisfy isAbandoned to response. Stores cannot reach other partitions, so
// the routers clean up.
func (s *State) reportAbandoned(response *protocol.WriteResponse, isAbandoned func(*protocol.TransactionRef) bool) {
	for _, record := range s.records {
		if record.Committed && isAbandoned(record.Transaction) && len(response.AbandonedRecords) < maxReportedTransactions {
			response.AbandonedRecords = append(response.AbandonedRecords, record)
		}
	}
	for _, fragment := range s.prepared {
		if isAbandoned(fragment.Transaction) && len(response.AbandonedLocks) < maxReportedTransactions {
			response.AbandonedLocks = append(response.AbandonedLocks, newLockHolder(fragment, getAnyKey(fragment)))
		}
	}
}
