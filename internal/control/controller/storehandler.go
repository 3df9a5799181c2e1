package controller

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// storeHandler serves the requests of stores, and the operator's changes to them.
type storeHandler struct {
	state *clusterState
}

func (h *storeHandler) registerStore(ctx context.Context, request *protocol.RegisterStoreRequest) (*protocol.RegisterStoreResponse, error) {
	if _, _, err := net.SplitHostPort(request.Address); err != nil || request.Nonce == 0 {
		return nil, sqlerror.New(sqlerror.WrongArguments, "register store %q: expected a host:port address and a nonzero nonce", request.Address)
	}
	// An older binary cannot answer the survey of its address.
	if err := h.state.checkNodeVersion("store "+request.Address, request.BinaryVersion); err != nil {
		return nil, err
	}
	if err := h.checkAddressIsFree(ctx, request); err != nil {
		return nil, err
	}
	response := &protocol.RegisterStoreResponse{ClusterId: h.state.clusterID}
	return response, h.state.commitUpdate(ctx, func(u *update) error {
		if err := h.state.checkNodeVersion("store "+request.Address, request.BinaryVersion); err != nil {
			return err
		}
		response.ClusterVersion = h.state.catalog.Catalog.ClusterVersion
		for _, state := range h.state.stores.byID {
			if state.record.Nonce == request.Nonce && state.record.Address == request.Address {
				response.StoreId = state.record.StoreId
				return nil
			}
		}
		if len(h.state.stores.byID) >= maxStoreCount {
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

// checkAddressIsFree refuses a registration at another store's address, unless the sender has that address now.
func (h *storeHandler) checkAddressIsFree(ctx context.Context, request *protocol.RegisterStoreRequest) error {
	var predecessors []*protocol.NodeAddress
	h.state.mu.Lock()
	for _, state := range h.state.stores.listStores() {
		if record := state.record; record.Address == request.Address && record.Nonce != request.Nonce && !record.Superseded {
			predecessors = append(predecessors, &protocol.NodeAddress{StoreId: record.StoreId, Address: record.Address})
		}
	}
	h.state.mu.Unlock()
	client, survey := h.state.controller.client, &protocol.SurveyRequest{ClusterId: h.state.clusterID}
	if len(predecessors) == 0 || request.AnswersSurveys &&
		client.SurveyNode(ctx, &protocol.NodeAddress{Address: request.Address}, survey).GetBootId() == request.Nonce {
		return nil
	}
	for storeID := range client.SurveyNodes(ctx, predecessors, survey) {
		return sqlerror.New(sqlerror.WrongArguments,
			"register store %s: store %d is running at that address; set --advertise to this store's own address", request.Address, storeID)
	}
	if request.AnswersSurveys { // The sender retries, since the controller may only be cut off from it.
		return fmt.Errorf("store %d has the address %s, at which this store does not answer; check --advertise",
			predecessors[0].StoreId, request.Address)
	}
	return nil
}

// supersedeStoresAt makes the other stores at successor's address lost.
func (u *update) supersedeStoresAt(successor *protocol.StoreRecord) {
	for _, state := range u.state.stores.listStores() {
		if record := state.record; record.Address == successor.Address && record.StoreId != successor.StoreId && !record.Superseded {
			record = proto.CloneOf(record)
			record.Superseded = true
			u.putStore(record, fmt.Sprintf("is lost: store %d has its address", successor.StoreId))
		}
	}
}

func (h *storeHandler) changeStore(ctx context.Context, request *protocol.ChangeStoreRequest) (*protocol.ControllerAck, error) {
	return &protocol.ControllerAck{}, h.state.commitUpdate(ctx, func(u *update) error {
		state, err := h.state.stores.findStore(request.Store)
		if err != nil {
			return err
		}
		record := proto.CloneOf(state.record)
		var outcome string
		switch request.Action {
		case protocol.StoreAction_STORE_ACTION_DRAIN:
			record.Draining, outcome, err = true, "is draining", h.state.stores.checkSpareStores(state)
		case protocol.StoreAction_STORE_ACTION_UNDRAIN:
			record.Draining, outcome = false, "accepts replicas again"
		case protocol.StoreAction_STORE_ACTION_FORGET, protocol.StoreAction_STORE_ACTION_FORCE_FORGET:
			record.Forgotten, outcome, err = true, "was declared gone for good", h.state.stores.checkStoreStopped(state)
			if err == nil && request.Action == protocol.StoreAction_STORE_ACTION_FORGET && !state.record.Forgotten {
				err = h.state.checkQuorumsWithout(record.StoreId)
			}
		case protocol.StoreAction_STORE_ACTION_PARTIAL_FORGET:
			record.PartiallyForgotten, outcome, err = true, "was given up where a majority remains", h.state.stores.checkStoreStopped(state)
		case protocol.StoreAction_STORE_ACTION_REMOVE:
			return u.removeStore(state)
		default:
			err = sqlerror.New(sqlerror.WrongArguments, "change store %s: unknown action %d", request.Store, request.Action)
		}
		if err == nil && !proto.Equal(record, state.record) {
			u.putStore(record, outcome)
		}
		return err
	})
}

func (u *update) putStore(record *protocol.StoreRecord, outcome string) {
	s := u.state
	u.putRecord(newIDKey(storeTag, record.StoreId), record)
	if outcome != "" {
		u.addEvent(newStoreEvent(record, outcome))
	}
	u.afterCommit(func() {
		if s.stores.byID[record.StoreId] == nil {
			s.stores.byID[record.StoreId] = &storeState{registrationTime: time.Now()}
		}
		s.stores.byID[record.StoreId].record = record
		s.stores.updateForgottenStores()
	})
}

func (u *update) removeStore(state *storeState) error {
	s, storeID := u.state, state.record.StoreId
	if count := s.directory.replicaCounts[storeID]; count > 0 {
		return sqlerror.New(sqlerror.WrongArguments, "remove store %d: it still has %d replicas; run \"hotsplit store drain %d\" first", storeID, count, storeID)
	}
	if s.stores.getLiveness(state) == protocol.StoreState_STORE_UP && !state.record.Draining {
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
	u.deleteRecord(newIDKey(downtimeTag, storeID))
	u.addEvent(newStoreEvent(state.record, "was removed"))
	u.afterCommit(func() {
		delete(s.stores.byID, storeID)
		s.stores.updateForgottenStores()
	})
	return nil
}

func newStoreEvent(record *protocol.StoreRecord, outcome string) *protocol.ClusterEvent {
	return &protocol.ClusterEvent{Kind: "store", Description: fmt.Sprintf("store %d at %s %s", record.StoreId, record.Address, outcome)}
}
