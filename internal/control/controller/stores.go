package controller

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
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
	checkedBootID    uint64                 // Of the last call of checkBootHistory, which precedes the update of bootID.
	version          clusterversion.Version // Of its binary. Zero before the first heartbeat.
	statistics       *protocol.StoreStatistics
	recoveringIDs    []uint64 // Sorted partition ids.
	inventory        startInventory
	registrationTime time.Time // Zero if that was before this term.
	heartbeatTime    time.Time // Zero before the first heartbeat.
	reportTime       time.Time // Of the last heartbeat that was not refused.
	fullReportTime   time.Time // Zero while a full report is required.
	copyTime         time.Time // When a copy to the store last advanced.
	cutOffTime       time.Time // Since when isCutOff holds, or zero.
	fault            string    // Why the planner drains it, or "". See updateFaults.

	downtime, savedDowntime downtime
	routerView              slowness.RouterView
	slownessVerdict         slowness.Verdict // See judgeStoreLatencies.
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

// storeTable holds the stores and judges their liveness. The state's mu guards it.
type storeTable struct {
	byID         map[uint64]*storeState
	forgottenIDs []uint64
	getCluster   func() *protocol.ClusterRecord
	startTime    time.Time // Of the term.
	// observingSince is when this service last began to receive heartbeats
	// without interruption. Earlier silence does not count against a store.
	observingSince    time.Time
	lastHeartbeatTime time.Time             // Of any store.
	lastReturnTime    time.Time             // Of the last heartbeat, refused or not, from a store that was down.
	zoneOutages       map[string]zoneOutage // By zone.
	// See judgeStoreLatencies.
	lateBaseline  float64
	lacksCapacity bool
	probeRequest  *protocol.RouterReportResponse
	probeShare    float64 // The fraction of the routers' reports that receive probeRequest.
	probeBudget   slowness.ProbeBudget
}

// getLiveness returns the state of a store, ignoring a drain.
func (t *storeTable) getLiveness(state *storeState) protocol.StoreState {
	switch {
	case state == nil || isLost(state.record):
		return protocol.StoreState_STORE_LOST
	case state.isRunning():
		return protocol.StoreState_STORE_UP
	case state.downtime.isDead:
		return protocol.StoreState_STORE_DEAD
	default:
		return protocol.StoreState_STORE_DOWN
	}
}

// listStores returns the stores in id order.
func (t *storeTable) listStores() []*storeState {
	states := make([]*storeState, 0, len(t.byID))
	for _, storeID := range slices.Sorted(maps.Keys(t.byID)) {
		states = append(states, t.byID[storeID])
	}
	return states
}

// findStore resolves a decimal id or an address.
func (t *storeTable) findStore(name string) (*storeState, error) {
	var found *storeState
	for _, state := range t.listStores() {
		if name == strconv.FormatUint(state.record.StoreId, 10) || name == state.record.Address && (found == nil || !state.record.Superseded) {
			found = state
		}
	}
	if found == nil {
		return nil, sqlerror.New(sqlerror.WrongArguments, "unknown store %q: expected a store id or address from \"hotsplit status\"", name)
	}
	return found, nil
}

// updateForgottenStores recomputes the list for heartbeat responses.
//
// Invariant: only the operator's forget or remove puts a store on the list. A
// superseded store may have been started on the wrong directory, and its own disk
// may hold the only copy of writes that a rolled-back peer has lost.
func (t *storeTable) updateForgottenStores() {
	t.forgottenIDs = slices.Clone(t.getCluster().RemovedStoreIds)
	for storeID, state := range t.byID {
		if state.record.Forgotten {
			t.forgottenIDs = append(t.forgottenIDs, storeID)
		}
	}
	slices.Sort(t.forgottenIDs)
}

// countUsableStores counts the stores other than excluded, which may be nil, that can receive replicas.
// One that is down may only be restarting.
func (t *storeTable) countUsableStores(excluded *storeState) (count int) {
	for _, state := range t.byID {
		liveness := t.getLiveness(state)
		isGone := liveness == protocol.StoreState_STORE_DEAD || liveness == protocol.StoreState_STORE_LOST
		if state != excluded && !state.record.Draining && !isGone {
			count++
		}
	}
	return count
}

// checkSpareStores refuses a drain that could never finish.
func (t *storeTable) checkSpareStores(drained *storeState) error {
	if spareCount, factor := t.countUsableStores(drained), int(t.getCluster().Settings.ReplicationFactor); spareCount < factor {
		return sqlerror.New(sqlerror.WrongArguments, "drain store %d: %d stores would remain, fewer than the replication factor %d; add a store first", drained.record.StoreId, spareCount, factor)
	}
	return nil
}

func (t *storeTable) checkStoreStopped(state *storeState) error {
	if state.isRunning() && !isLost(state.record) {
		return sqlerror.New(sqlerror.WrongArguments, "store %d sent a heartbeat %v ago; stop it first, or drain it", state.record.StoreId, time.Since(state.heartbeatTime).Round(time.Millisecond))
	}
	if time.Since(t.startTime) < storeDownTimeout {
		return fmt.Errorf("waiting to see whether store %d is running", state.record.StoreId)
	}
	return nil
}

func (t *storeTable) countRunningStores() (count int) {
	for _, state := range t.byID {
		if state.isRunning() {
			count++
		}
	}
	return count
}

// authorizeStore returns the state of a store that may still report.
func (t *storeTable) authorizeStore(identity *protocol.StoreIdentity) (*storeState, error) {
	state := t.byID[identity.StoreId]
	switch {
	case state == nil && identity.StoreId >= t.getCluster().NextStoreId:
		// Only a deposed leader can be unaware of a store.
		return nil, errNotLeader
	case state == nil || state.record.Forgotten:
		return nil, sqlerror.New(sqlerror.WrongArguments, "store %d was removed from the cluster; to add it again, start it with an empty data directory", identity.StoreId)
	case state.record.Address != identity.Address:
		return nil, sqlerror.New(sqlerror.WrongArguments, "store %d is registered at %s, not %s; a store keeps its address", identity.StoreId, state.record.Address, identity.Address)
	}
	return state, nil
}
