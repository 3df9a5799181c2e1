package store

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// coverTimeout is how long a COVER round waits for confirmations. The coordinator asks again for the rest.
const coverTimeout = 500 * time.Millisecond

func (s *Store) serveBarriers(server *transport.Server) {
	pool := transport.NewClusterPool(s.config.Network, s.getCluster()) // No other traffic may prolong a pause.
	coordinator := barrier.NewCoordinator(barrier.NewPoolSender(pool))
	context.AfterFunc(s.ctx, pool.Close)
	s.spawn(func() { coordinator.Run(s.ctx) })
	handleTask(s, server, protocol.MethodTakeBarrier, coordinator.ServeRequest)
	server.Handle(protocol.MethodBarrierRound, s.handleBarrierRound)
}

func (s *Store) handleBarrierRound(call transport.Call) {
	request := &protocol.BarrierRoundRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	timestamp := hlc.Timestamp(request.Timestamp)
	switch request.Round {
	case protocol.BarrierRoundRequest_PROBE:
		s.retainHistory(0)
		call.Reply(s.node.ProbeForBarrier(request.StoreIds))
	case protocol.BarrierRoundRequest_PAUSE:
		call.Reply(s.node.PauseProposals(request))
	case protocol.BarrierRoundRequest_RESUME, protocol.BarrierRoundRequest_CHECK:
		isUnbroken := request.Round == protocol.BarrierRoundRequest_CHECK || s.node.ResumeProposals(request.PauseId, timestamp)
		s.node.CheckWatch(request.WatchId, timestamp, func(isIntact bool) {
			call.Reply(&protocol.BarrierRoundResponse{IsIntact: isUnbroken && isIntact})
		})
	case protocol.BarrierRoundRequest_COVER:
		if !s.spawn(func() { s.coverSpans(call, request) }) {
			call.Fail(multiraft.ErrStopped)
		}
	default:
		call.Fail(fmt.Errorf("barrier round %d is unknown", request.Round))
	}
}

// coverRound collects the spans of a COVER round.
type coverRound struct {
	request *protocol.BarrierRoundRequest
	reply   func() // Only its first call has an effect.

	mu           sync.Mutex
	pendingCount int                 // Guarded by mu.
	spans        []*protocol.KeySpan // Guarded by mu.
}

// coverRead is the confirmation of one replica in a coverRound.
type coverRead struct {
	round        *coverRound
	replica      *replica
	confirmation multiraft.Read
}

func (s *Store) coverSpans(call transport.Call, request *protocol.BarrierRoundRequest) {
	round := &coverRound{request: request}
	round.reply = sync.OnceFunc(func() {
		round.mu.Lock()
		defer round.mu.Unlock()
		call.Reply(&protocol.BarrierRoundResponse{Spans: round.spans})
	})
	var reads []*coverRead
	for _, r := range s.replicas.list() {
		partition, spans := r.getPartition(), request.Spans
		index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].End, partition.Start) > 0 })
		if r.group.GetStatus().Leading && index < len(spans) && bytes.Compare(spans[index].Start, partition.End) < 0 {
			reads = append(reads, &coverRead{round: round, replica: r})
		}
	}
	round.pendingCount = len(reads) + 1
	for _, read := range reads {
		read.confirmation = multiraft.Read{Owner: read, Timestamp: hlc.Timestamp(request.Timestamp), StoreIDs: request.StoreIds}
		if !read.replica.group.ConfirmLeadership(&read.confirmation) {
			read.Reject()
		}
	}
	time.AfterFunc(coverTimeout, round.reply)
	round.finishRead()
}

func (c *coverRound) finishRead(spans ...*protocol.KeySpan) {
	c.mu.Lock()
	c.spans, c.pendingCount = append(c.spans, spans...), c.pendingCount-1
	isComplete := c.pendingCount == 0
	c.mu.Unlock()
	if isComplete {
		c.reply()
	}
}

// Confirm implements multiraft.ReadOwner. Of the entries up to readIndex, only the control commands need to be applied.
func (c *coverRead) Confirm(readIndex uint64) {
	r := c.replica
	isApplied := r.appliedIndex.Load() >= min(readIndex, r.group.GetStatus().ControlIndex)
	if partition := r.getPartition(); isApplied && r.group.GetStatus().Leading && multiraft.IsQuorum(c.round.request.StoreIds, partition) {
		c.round.finishRead(&protocol.KeySpan{Start: partition.Start, End: partition.End})
	} else {
		c.Reject()
	}
}

// Reject implements multiraft.ReadOwner.
func (c *coverRead) Reject() { c.round.finishRead() }
