package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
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
	maxNoOpKeys          = 4 * maxReservedKeys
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
	// noOpKeys are the keys on which a later commit's mutations have since taken shared locks,
	// and the unique index entries that led them there. noOpSchemas are the tables of those entries.
	noOpKeys    [][]byte
	noOpSchemas []*rowcodec.Schema
	expiry      time.Time
}

func (r *reservation) precedesRequest(request *protocol.WriteRequest) bool {
	return request.BlockedSince == 0 || r.blockedSince < request.BlockedSince
}

// mayBeNoOp reports whether encoded can succeed without a write. Its prepare then takes shared locks.
func mayBeNoOp(encoded *protocol.Mutation) bool {
	return !encoded.MustChange && encoded.Kind != protocol.MutationKind_MUTATION_INSERT
}

// mayShareAnyKey reports whether a mutation in request can take a shared lock on one of keys:
// that of its row or, in a table of schemas, one of its unique index entries.
func mayShareAnyKey(request *protocol.WriteRequest, keys [][]byte, schemas []*rowcodec.Schema) bool {
	isListed := newKeySet(keys)
	return slices.ContainsFunc(request.Mutations, func(encoded *protocol.Mutation) bool {
		if !mayBeNoOp(encoded) {
			return false
		}
		index := slices.IndexFunc(schemas, func(schema *rowcodec.Schema) bool { return isSchemaOf(schema, encoded) })
		return isListed[string(encoded.Key)] ||
			index >= 0 && slices.ContainsFunc(listUniqueKeys(schemas[index], encoded), func(key []byte) bool { return isListed[string(key)] })
	})
}

func isSchemaOf(schema *rowcodec.Schema, encoded *protocol.Mutation) bool {
	return schema.Table.Id == encoded.TableId && schema.Table.Version == encoded.TableVersion
}

// listUniqueKeys returns the unique index entries through which encoded can find a row that it then leaves unchanged.
func listUniqueKeys(schema *rowcodec.Schema, encoded *protocol.Mutation) [][]byte {
	if encoded.Kind != protocol.MutationKind_MUTATION_INSERT_IGNORE && encoded.Kind != protocol.MutationKind_MUTATION_UPSERT {
		return nil
	}
	return new(mutation.Evaluator).AppendUniqueKeys(nil, &mutation.Mutation{Schema: schema, Row: encoded.Row})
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
	var noOpSchemas []*rowcodec.Schema
	r.mu.Lock()
	r.deleteExpired()
	for _, entry := range r.entries {
		if entry.precedesRequest(request) {
			keys, noOpKeys = append(keys, entry.keys...), append(noOpKeys, entry.noOpKeys...)
			noOpSchemas = append(noOpSchemas, entry.noOpSchemas...)
		}
	}
	r.mu.Unlock()
	return len(noOpKeys) > 0 && mayShareAnyKey(request, noOpKeys, noOpSchemas) ||
		len(keys) > 0 && len(request.RowChecks)+len(request.RangeChecks) > 0 && statemachine.ReadsAnyKey(request, keys)
}

// recordSharedLocks extends noOpKeys by the sharedKeys of an applied request. Only evaluation shows whether
// a mutation writes, so a reservation admits all mutations until one has taken a shared lock on its keys.
func (r *keyReservations) recordSharedLocks(request *protocol.WriteRequest, sharedKeys [][]byte, schemas schemaSource) {
	if len(sharedKeys) == 0 || !isRefusablePrepare(request) || !slices.ContainsFunc(request.Mutations, mayBeNoOp) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for index := range r.entries {
		if entry := &r.entries[index]; entry.precedesRequest(request) {
			entry.addNoOpKeys(request, sharedKeys, schemas)
		}
	}
}

// schemaSource is implemented by statemachine.State.
type schemaSource interface {
	// FindSchema returns nil unless the partition has that version of the table.
	FindSchema(tableID uint32, version uint64) *rowcodec.Schema
}

func (r *reservation) addNoOpKeys(request *protocol.WriteRequest, sharedKeys [][]byte, schemas schemaSource) {
	isRecorded, isShared, hasSharedKey := newKeySet(r.noOpKeys), newKeySet(sharedKeys), false
	addKey := func(key []byte) {
		if !isRecorded[string(key)] && len(r.noOpKeys) < maxNoOpKeys {
			isRecorded[string(key)], r.noOpKeys = true, append(r.noOpKeys, bytes.Clone(key))
		}
	}
	for _, key := range r.keys {
		if isShared[string(key)] {
			addKey(key)
			hasSharedKey = true
		}
	}
	if !hasSharedKey {
		return
	}
	for _, encoded := range request.Mutations {
		schema := schemas.FindSchema(encoded.TableId, encoded.TableVersion)
		if schema == nil || !isShared[string(encoded.Key)] { // It has written its row.
			continue
		}
		for _, key := range listUniqueKeys(schema, encoded) {
			if !isShared[string(key)] {
				continue
			}
			if addKey(key); !slices.Contains(r.noOpSchemas, schema) {
				r.noOpSchemas = append(r.noOpSchemas, schema)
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
