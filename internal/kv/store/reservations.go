package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// reservationLease covers the commit's backoff and its requests to its other partitions.
	reservationLease = 500 * time.Millisecond
	// A replica keeps the oldest maxReservationCount reservations. Each has the keys of the commit's
	// first maxReservedMutations mutations, and then those whose locks blocked it, up to maxReservedKeys.
	maxReservationCount  = 8
	maxReservedMutations = 256
	maxReservedKeys      = 2 * maxReservedMutations
)

// keyReservations keeps new shared locks off the keys that blocked commits write. Otherwise the
// overlapping prepares of readers could block a writer until its timeout. No result depends on a
// reservation: it is not replicated, and only refuses requests before they are proposed.
type keyReservations struct {
	mu      sync.Mutex
	entries []reservation // Sorted by blockedSince. Guarded by mu.
}

type reservation struct {
	blockedSince int64 // See protocol.WriteRequest.
	keys         [][]byte
	noOpKeys     [][]byte // The keys on which a later commit's mutations have since taken shared locks.
	expiry       time.Time
}

func (r *reservation) precedesRequest(request *protocol.WriteRequest) bool {
	return request.BlockedSince == 0 || r.blockedSince < request.BlockedSince
}

// mayBeNoOp reports whether encoded can succeed without a write. Its prepare then takes shared locks.
func mayBeNoOp(encoded *protocol.Mutation) bool {
	return !encoded.MustChange && encoded.Kind != protocol.MutationKind_MUTATION_INSERT
}

// mayShareAnyKey reports whether a mutation of one of keys in request can take a shared lock.
func mayShareAnyKey(request *protocol.WriteRequest, keys [][]byte) bool {
	isListed := newKeySet(keys)
	return slices.ContainsFunc(request.Mutations, func(encoded *protocol.Mutation) bool {
		return mayBeNoOp(encoded) && isListed[string(encoded.Key)]
	})
}

func newKeySet(keys [][]byte) map[string]bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}

func isRefusablePrepare(request *protocol.WriteRequest) bool {
	return request.GetStep().GetChecksReservations() && !request.IgnoresLocks && !request.PassesLocksOn
}

// blocksPrepare reports whether request reads a key of a commit that was blocked before its own.
// No reservation blocks the oldest commit, so reservations cannot deadlock.
func (r *keyReservations) blocksPrepare(request *protocol.WriteRequest) bool {
	if !isRefusablePrepare(request) {
		return false
	}
	var keys, noOpKeys [][]byte
	r.mu.Lock()
	r.deleteExpired()
	for _, entry := range r.entries {
		if entry.precedesRequest(request) {
			keys, noOpKeys = append(keys, entry.keys...), append(noOpKeys, entry.noOpKeys...)
		}
	}
	r.mu.Unlock()
	return len(noOpKeys) > 0 && mayShareAnyKey(request, noOpKeys) ||
		len(keys) > 0 && len(request.RowChecks)+len(request.RangeChecks) > 0 && statemachine.ReadsAnyKey(request, keys)
}

// recordSharedLocks extends noOpKeys by the sharedKeys of an applied request. Only evaluation shows whether
// a mutation writes, so a reservation admits all mutations until one has taken a shared lock on its keys.
func (r *keyReservations) recordSharedLocks(request *protocol.WriteRequest, sharedKeys [][]byte) {
	if len(sharedKeys) == 0 || !isRefusablePrepare(request) || !slices.ContainsFunc(request.Mutations, mayBeNoOp) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for index := range r.entries {
		entry := &r.entries[index]
		if !entry.precedesRequest(request) {
			continue
		}
		isUnrecorded := newKeySet(entry.keys)
		for _, key := range entry.noOpKeys {
			delete(isUnrecorded, string(key))
		}
		for _, key := range sharedKeys {
			if isUnrecorded[string(key)] {
				delete(isUnrecorded, string(key))
				entry.noOpKeys = append(entry.noOpKeys, bytes.Clone(key))
			}
		}
	}
}

// recordOutcome starts, renews or ends the reservation of the commit that sent request.
func (r *keyReservations) recordOutcome(request *protocol.WriteRequest, response *protocol.WriteResponse) {
	code, isPrepare := response.Failure.GetCode(), request.GetStep().GetAction() == protocol.TransactionStep_PREPARE
	isUnfinished := code == protocol.FailureCode_LOCKED || code == protocol.FailureCode_KEY_RESERVED || isPrepare && response.Failure == nil
	if request.BlockedSince == 0 || isUnfinished && len(request.Mutations) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deleteExpired()
	index, isFound := slices.BinarySearchFunc(r.entries, request.BlockedSince, func(entry reservation, blockedSince int64) int {
		return cmp.Compare(entry.blockedSince, blockedSince)
	})
	if !isUnfinished {
		if isFound {
			r.entries = slices.Delete(r.entries, index, index+1)
		}
		return
	}
	if !isFound {
		entry := reservation{blockedSince: request.BlockedSince}
		for _, encoded := range request.Mutations[:min(len(request.Mutations), maxReservedMutations)] {
			entry.keys = append(entry.keys, bytes.Clone(encoded.Key))
		}
		r.entries = slices.Insert(r.entries, index, entry)
	}
	entry := &r.entries[index]
	entry.expiry = time.Now().Add(reservationLease)
	for _, holder := range response.Detail.GetHolders() { // Its key may be an index entry, or belong to a later mutation.
		if len(entry.keys) < maxReservedKeys && !slices.ContainsFunc(entry.keys, func(key []byte) bool { return bytes.Equal(key, holder.Key) }) {
			entry.keys = append(entry.keys, bytes.Clone(holder.Key))
		}
	}
	r.entries = slices.Delete(r.entries, min(len(r.entries), maxReservationCount), len(r.entries))
}

// deleteExpired requires mu.
func (r *keyReservations) deleteExpired() {
	r.entries = slices.DeleteFunc(r.entries, func(entry reservation) bool { return time.Until(entry.expiry) <= 0 })
}
