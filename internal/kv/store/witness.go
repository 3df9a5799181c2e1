package store

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// witnessTimeout ends a request, so that the next one starts without its backoff.
const witnessTimeout = time.Second

// WitnessFunc answers a WitnessRequest. It may leave out a partition, which is then requested again.
type WitnessFunc func(context.Context, *protocol.WitnessRequest) (*protocol.WitnessResponse, error)

// trustDescriptors is the WitnessFunc of a store that belongs to no cluster.
func trustDescriptors(_ context.Context, request *protocol.WitnessRequest) (*protocol.WitnessResponse, error) {
	response := &protocol.WitnessResponse{}
	for _, query := range request.Queries {
		response.Witnesses = append(response.Witnesses,
			&protocol.MembershipWitness{PartitionId: query.Partition.PartitionId})
	}
	return response, nil
}

// witnessQueue collects the queries of the next WitnessRequest.
type witnessQueue struct {
	wakeup   chan struct{}
	mu       sync.Mutex
	queries  []*protocol.WitnessQuery // Guarded by mu.
	isQueued map[uint64]bool          // By partition id. Guarded by mu.
}

func newWitnessQueue() *witnessQueue {
	return &witnessQueue{wakeup: make(chan struct{}, 1), isQueued: map[uint64]bool{}}
}

func (q *witnessQueue) addQuery(query *protocol.WitnessQuery) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if partitionID := query.Partition.PartitionId; !q.isQueued[partitionID] {
		q.queries, q.isQueued[partitionID] = append(q.queries, query), true
		wait.Notify(q.wakeup)
	}
}

func (q *witnessQueue) takeQueries() (queries []*protocol.WitnessQuery) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queries, q.queries = q.queries, nil
	clear(q.isQueued)
	return queries
}

func (h *raftHost) RequestWitness(query *protocol.WitnessQuery) {
	h.witnesses.addQuery(query)
}

// callWitness adds the store's identity to request, and sends it.
func (s *Store) callWitness(request *protocol.WitnessRequest) (*protocol.WitnessResponse, error) {
	identity := s.config.Identity
	request.ClusterId, request.BootId, request.ProcessNumber = identity.ClusterId, s.node.GetBootID(), s.node.GetProcessNumber()
	request.Node = &protocol.NodeAddress{StoreId: identity.StoreId, Address: identity.Address}
	ctx, cancel := context.WithTimeout(s.ctx, witnessTimeout)
	defer cancel()
	response, err := s.config.GetWitnesses(ctx, request)
	if err == nil && response.SupersedingProcessNumber != 0 {
		s.node.ReceiveSupersedingNumber(response.SupersedingProcessNumber)
		return nil, multiraft.ErrSuperseded
	}
	return response, err
}

// runWitnessRequests repeats its first request, even without a query, until it has learned the next partition id.
func (s *Store) runWitnessRequests() {
	wait.Notify(s.witnesses.wakeup)
	for firstRequestDue := time.After(witnessTimeout / 4); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-firstRequestDue:
			firstRequestDue = time.After(witnessTimeout / 4)
		case <-s.witnesses.wakeup:
		}
		forgottenCount := s.node.CountForgottenStores()
		response, err := s.callWitness(&protocol.WitnessRequest{Queries: s.witnesses.takeQueries()})
		if err != nil {
			s.logger.Debug("cannot confirm the membership of restarted replicas", "error", err)
			continue
		}
		if firstRequestDue != nil {
			firstRequestDue = nil
			s.installer.firstNewPartitionID.Store(response.NextPartitionId)
		}
		s.node.ReceiveWitnesses(forgottenCount, response.Witnesses)
	}
}
