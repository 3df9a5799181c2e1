package controller

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

const (
	// storeDownTimeout is a little over two idle heartbeat intervals.
	storeDownTimeout = 2500 * time.Millisecond
	maxStoreCount    = 10000
	// retainedRemovedStoreCount bounds a list that every heartbeat returns.
	retainedRemovedStoreCount = 64
)

// storeState is a store's record and what its heartbeats have told this service.
type storeState struct {
	record           *protocol.StoreRecord
	bootID           uint64
	version          clusterversion.Version // Of its binary. Zero before the first heartbeat.
	statistics       *protocol.StoreStatistics
	recoveringIDs    []uint64 // Sorted partition ids.
	inventory        startInventory
	registrationTime time.Time // Zero if that was before this term.
	heartbeatTime    time.Time // Zero before the first heartbeat.
	fullReportTime   time.Time // Zero while a full report is required.
	copyTime         time.Time // When a copy to the store last advanced.
	isDead           bool      // As last logged.
}

func (s *storeState) isRunning() bool {
	return !s.heartbeatTime.IsZero() && time.Since(s.heartbeatTime) < storeDownTimeout
}

// getRecord returns nil for a nil state, which is a removed store.
func (s *storeState) getRecord() *protocol.StoreRecord {
	if s == nil {
		return nil
	}
	return s.record
}

func isLost(record *protocol.StoreRecord) bool {
	return record.Superseded || record.Forgotten
}

// getLiveness returns the state of a store, ignoring a drain. The caller holds mu.
func (s *service) getLiveness(state *storeState) protocol.StoreState {
	switch {
	case state == nil || isLost(state.record):
		return protocol.StoreState_STORE_LOST
	case state.isRunning():
		return protocol.StoreState_STORE_UP
	case state.isDead || s.measureSilence(state) > time.Duration(s.cluster.Settings.StoreDeadTimeoutNanoseconds):
		return protocol.StoreState_STORE_DEAD
	default:
		return protocol.StoreState_STORE_DOWN
	}
}

// measureSilence returns for how long a store could have sent a heartbeat but has not.
func (s *service) measureSilence(state *storeState) time.Duration {
	return min(time.Since(state.heartbeatTime), time.Since(state.registrationTime), time.Since(s.observingSince))
}

// listStores returns the stores in id order. The caller holds mu.
func (s *service) listStores() []*storeState {
	states := make([]*storeState, 0, len(s.stores))
	for _, storeID := range slices.Sorted(maps.Keys(s.stores)) {
		states = append(states, s.stores[storeID])
	}
	return states
}

// findStore resolves a decimal id or an address. The caller holds mu.
func (s *service) findStore(name string) (*storeState, error) {
	var found *storeState
	for _, state := range s.listStores() {
		if name == strconv.FormatUint(state.record.StoreId, 10) || name == state.record.Address && (found == nil || !state.record.Superseded) {
			found = state
		}
	}
	if found == nil {
		return nil, sqlerror.New(sqlerror.WrongArguments, "unknown store %q: expected a store id or address from \"hotsplit status\"", name)
	}
	return found, nil
}

func (u *update) putStore(record *protocol.StoreRecord, outcome string) {
	s := u.service
	u.putRecord(newIDKey(storeTag, record.StoreId), record)
	if outcome != "" {
		u.addEvent(newStoreEvent(record, outcome))
	}
	u.afterCommit(func() {
		if s.stores[record.StoreId] == nil {
			s.stores[record.StoreId] = &storeState{registrationTime: time.Now()}
		}
		s.stores[record.StoreId].record = record
		s.updateForgottenStores()
	})
}

func newStoreEvent(record *protocol.StoreRecord, outcome string) *protocol.ClusterEvent {
	return &protocol.ClusterEvent{Kind: "store", Description: fmt.Sprintf("store %d at %s %s", record.StoreId, record.Address, outcome)}
}

// updateForgottenStores recomputes the list for heartbeat responses. The caller holds mu.
//
// Invariant: only the operator's forget or remove puts a store on the list. A
// superseded store may have been started on the wrong directory, and its own disk
// may hold the only copy of writes that a rolled-back peer has lost.
func (s *service) updateForgottenStores() {
	s.forgottenStoreIDs = slices.Clone(s.cluster.RemovedStoreIds)
	for storeID, state := range s.stores {
		if state.record.Forgotten {
			s.forgottenStoreIDs = append(s.forgottenStoreIDs, storeID)
		}
	}
	slices.Sort(s.forgottenStoreIDs)
}

func (s *service) registerStore(ctx context.Context, request *protocol.RegisterStoreRequest) (*protocol.RegisterStoreResponse, error) {
	if _, _, err := net.SplitHostPort(request.Address); err != nil || request.Nonce == 0 {
		return nil, sqlerror.New(sqlerror.WrongArguments, "register store %q: expected a host:port address and a nonzero nonce", request.Address)
	}
	response := &protocol.RegisterStoreResponse{ClusterId: s.clusterID}
	return response, s.commitUpdate(ctx, func(u *update) error {
		if err := s.checkNodeVersion("store "+request.Address, request.BinaryVersion); err != nil {
			return err
		}
		response.ClusterVersion = s.catalog.Catalog.ClusterVersion
		for _, state := range s.stores {
			if state.record.Nonce == request.Nonce && state.record.Address == request.Address {
				response.StoreId = state.record.StoreId
				return nil
			}
		}
		if len(s.stores) >= maxStoreCount {
			return sqlerror.New(sqlerror.CapacityExceeded, "register store %s: the cluster has %d stores, which is the limit", request.Address, maxStoreCount)
		}
		cluster := u.editCluster()
		response.StoreId = cluster.NextStoreId
		cluster.NextStoreId++
		record := &protocol.StoreRecord{StoreId: response.StoreId, Nonce: request.Nonce, Address: request.Address}
		u.supersedeStoresAt(record)
		u.putStore(record, "registered")
		return nil
	})
}

// supersedeStoresAt makes the other stores at successor's address lost.
func (u *update) supersedeStoresAt(successor *protocol.StoreRecord) {
	for _, state := range u.service.listStores() {
		if record := state.record; record.Address == successor.Address && record.StoreId != successor.StoreId && !record.Superseded {
			record = record.CloneVT()
			record.Superseded = true
			u.putStore(record, fmt.Sprintf("is lost: store %d has its address", successor.StoreId))
		}
	}
}

func (s *service) changeStore(ctx context.Context, request *protocol.ChangeStoreRequest) (*protocol.ControllerAck, error) {
	return &protocol.ControllerAck{}, s.commitUpdate(ctx, func(u *update) error {
		state, err := s.findStore(request.Store)
		if err != nil {
			return err
		}
		record := state.record.CloneVT()
		var outcome string
		switch request.Action {
		case protocol.StoreAction_STORE_ACTION_DRAIN:
			record.Draining, outcome, err = true, "is draining", s.checkSpareStores(state)
		case protocol.StoreAction_STORE_ACTION_UNDRAIN:
			record.Draining, outcome = false, "accepts replicas again"
		case protocol.StoreAction_STORE_ACTION_FORGET:
			record.Forgotten, outcome, err = true, "was declared gone for good", s.checkStoreStopped(state)
		case protocol.StoreAction_STORE_ACTION_REMOVE:
			return u.removeStore(state)
		default:
			err = sqlerror.New(sqlerror.WrongArguments, "change store %s: unknown action %d", request.Store, request.Action)
		}
		if err == nil && !record.EqualVT(state.record) {
			u.putStore(record, outcome)
		}
		return err
	})
}

// checkSpareStores refuses a drain that could never finish.
func (s *service) checkSpareStores(drained *storeState) error {
	spareCount := 0
	for _, state := range s.stores {
		if state != drained && !state.record.Draining && !isLost(state.record) {
			spareCount++
		}
	}
	if factor := int(s.cluster.Settings.ReplicationFactor); spareCount < factor {
		return sqlerror.New(sqlerror.WrongArguments, "drain store %d: %d stores would remain, fewer than the replication factor %d; add a store first", drained.record.StoreId, spareCount, factor)
	}
	return nil
}

func (s *service) checkStoreStopped(state *storeState) error {
	if state.isRunning() && !isLost(state.record) {
		return sqlerror.New(sqlerror.WrongArguments, "store %d sent a heartbeat %v ago; stop it first, or drain it", state.record.StoreId, time.Since(state.heartbeatTime).Round(time.Millisecond))
	}
	if time.Since(s.startTime) < storeDownTimeout {
		return fmt.Errorf("waiting to see whether store %d is running", state.record.StoreId)
	}
	return nil
}

func (s *service) countRunningStores() (count int) {
	for _, state := range s.stores {
		if state.isRunning() {
			count++
		}
	}
	return count
}

func (u *update) removeStore(state *storeState) error {
	s, storeID := u.service, state.record.StoreId
	if count := s.directory.replicaCounts[storeID]; count > 0 {
		return sqlerror.New(sqlerror.WrongArguments, "remove store %d: it still has %d replicas; run \"hotsplit store drain %d\" first", storeID, count, storeID)
	}
	if s.getLiveness(state) == protocol.StoreState_STORE_UP && !state.record.Draining {
		return sqlerror.New(sqlerror.WrongArguments, "remove store %d: it is running and may receive replicas; run \"hotsplit store drain %d\" first", storeID, storeID)
	}
	for _, running := range s.operators {
		if slices.Contains(running.record.Voters, storeID) || slices.Contains(running.record.Learners, storeID) {
			return fmt.Errorf("waiting for a move that involves store %d", storeID)
		}
	}
	cluster := u.editCluster()
	cluster.RemovedStoreIds = append(cluster.RemovedStoreIds[max(0, len(cluster.RemovedStoreIds)-retainedRemovedStoreCount+1):], storeID)
	u.deleteRecord(newIDKey(storeTag, storeID))
	u.addEvent(newStoreEvent(state.record, "was removed"))
	u.afterCommit(func() {
		delete(s.stores, storeID)
		s.updateForgottenStores()
	})
	return nil
}
