package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// With more than maxIntervalsPerRead confirmation intervals for each read, reads would hardly share a frame.
	maxIntervalsPerRead = 2
	// From a round trip of minIntervalsPerRoundTrip intervals, the next exchange leaves sooner than the next request of the readConfirmer.
	minIntervalsPerRoundTrip = 2
	// The interval grows to 1/roundTripDivisor of the round trip, up to maxGrownInterval. So queues in the network lower the rate of packets.
	roundTripDivisor = 3
	maxGrownInterval = 4 * time.Millisecond
	// maxSharedHedgeDelay bounds the measured timeout of a shared confirmation.
	maxSharedHedgeDelay = tickInterval
)

// sharedReads confirms reads in Raft batches: one request to each of a few peers in each exchange, without waiting for the
// last response. The reads of a late or refused request go to another follower. A batch can be lost, or wait behind
// large entries, so they finally go to the readConfirmer. The fields are guarded by Node.mu, except for the atomic ones.
//
// Invariant: a request has only reads that were queued before it was sent. Its id counts from the random boot id, and so is
// that of no other request of this process or an earlier one. A delayed or repeated response then confirms no later read.
type sharedReads struct {
	queued   []*Read
	requests []*sharedRequest // Unanswered, oldest first.
	lastID   uint64
	// The smoothed round trip of the requests that ended reads, and its mean deviation, as in RFC 6298.
	roundTrip, deviation time.Duration
	// interval is the least time between two exchanges with reads.
	interval time.Duration

	readCount atomic.Uint64 // In this heartbeat interval, by whomever they are confirmed.
	// isOffered is set while clients should send deferrable reads, and takesAllReads while others gain too.
	isOffered, takesAllReads atomic.Bool
}

type sharedRequest struct {
	id       uint64
	peer     *peer
	sendTime time.Time
	tickets  []readTicket
	isHedged bool // Its reads have been queued again.
}

// SharesConfirmations reports whether deferrable reads should leave their confirmation to this store. It does not lock.
func (n *Node) SharesConfirmations() bool { return n.sharedReads.isOffered.Load() }

// reviewSharedReads runs once in each heartbeat interval.
func (n *Node) reviewSharedReads(peers []*peer, now time.Time) {
	s, interval := &n.sharedReads, n.config.MinConfirmInterval
	nearCount, liveCount := 0, 0
	for _, p := range peers {
		if p.distance.endPeriod(p.performance.MinRoundTrip, p.performance.latestRoundTrip, n.config.MaxConfirmRoundTrip, now); p.live && p.groupCount > 0 {
			if liveCount++; p.distance.isNear() {
				nearCount++
			}
		}
	}
	isOffered := time.Duration(s.readCount.Swap(0))*maxIntervalsPerRead*interval >= heartbeatInterval && 2*nearCount >= max(liveCount, 1) &&
		!n.config.LeaseReads && n.config.GetClusterVersion != nil && n.config.GetClusterVersion() >= clusterversion.V5
	s.isOffered.Store(isOffered)
	s.takesAllReads.Store(isOffered && s.roundTrip >= minIntervalsPerRoundTrip*interval)
	if s.interval = interval; isOffered {
		s.interval = max(interval, min(s.roundTrip/roundTripDivisor, maxGrownInterval))
	}
}

// startConfirmation asks a quorum for read, in the next exchange if that suits it.
func (n *Node) startConfirmation(read *Read) {
	s := &n.sharedReads
	s.readCount.Add(1)
	if !read.IsDeferrable && !s.takesAllReads.Load() || read.IsUrgent || read.StoreIDs != nil || n.config.LeaseReads || read.hasAskedQuorum() {
		n.reads.askQuorum(read)
		return
	}
	n.mu.Lock()
	defer n.unlock()
	read.sharedMembers = 0
	if s.queued = append(s.queued, read); n.halted {
		n.rejectSharedReads()
	} else if len(s.queued) == 1 {
		n.requestExchange(time.Now())
	}
}

// sendSharedReads adds the queued reads to the output of their followers.
func (n *Node) sendSharedReads(now time.Time) {
	s := &n.sharedReads
	firstIndex := len(s.requests)
	n.reads.mu.Lock()
	defer n.reads.mu.Unlock()
	for _, read := range s.queued {
		if read.isDone() {
			continue
		}
		memberIndex := n.chooseFollower(read.status.members, read.sharedMembers, true)
		if memberIndex < 0 {
			n.reads.askAll(read, now)
			continue
		}
		read.sharedMembers |= 1 << memberIndex
		p := read.status.members[memberIndex].peer
		index := slices.IndexFunc(s.requests[firstIndex:], func(request *sharedRequest) bool { return request.peer == p })
		if index < 0 {
			s.lastID++
			index, s.requests = len(s.requests)-firstIndex, append(s.requests, &sharedRequest{id: s.lastID, peer: p, sendTime: now})
			n.markPeerDirty(p)
		}
		request := s.requests[firstIndex+index]
		request.tickets = append(request.tickets, readTicket{read: read, memberIndex: memberIndex})
	}
	s.queued = resetSlice(s.queued)
	for _, request := range s.requests[firstIndex:] {
		p := request.peer
		n.reads.encodeRequest(&p.sharedRequest, p, request.tickets)
		p.output.ConfirmRequest, p.output.ConfirmRequestId = &p.sharedRequest, request.id
	}
}

// getDeadline returns when request is late.
func (s *sharedReads) getDeadline(request *sharedRequest) time.Time {
	return request.sendTime.Add(min(s.roundTrip+max(2*s.deviation, hedgeDelay), maxSharedHedgeDelay))
}

// hedgeLateRequests also forgets them after confirmTimeout.
func (s *sharedReads) hedgeLateRequests(now time.Time) {
	s.requests = slices.DeleteFunc(s.requests, func(request *sharedRequest) bool {
		if !now.Before(s.getDeadline(request)) {
			s.hedgeRequest(request, now)
		}
		return now.Sub(request.sendTime) > confirmTimeout
	})
}

func (s *sharedReads) hedgeRequest(request *sharedRequest, now time.Time) {
	if !request.isHedged {
		request.isHedged, request.peer.distance.lateTime = true, now
		for _, ticket := range request.tickets {
			s.queued = append(s.queued, ticket.read)
		}
	}
}

// answerSharedRequest refuses a timestamp that needs a log write. The readConfirmer's request then waits for one.
func (n *Node) answerSharedRequest(p *peer, id uint64, request *protocol.ConfirmRequest) {
	response := &protocol.ConfirmResponse{}
	if n.clock.Raise(hlc.Timestamp(request.Timestamp)); !request.Lease && request.Timestamp <= n.clock.ceiling.Load() {
		response.Confirmed = n.checkTerms(request)
	}
	p.output.ConfirmResponse, p.output.ConfirmResponseId, p.held.lastConfirmTime = response, id, p.lastHeard
	n.markPeerDirty(p)
}

func (n *Node) receiveSharedResponse(p *peer, id uint64, response *protocol.ConfirmResponse) {
	s, now := &n.sharedReads, p.lastHeard
	index := slices.IndexFunc(s.requests, func(request *sharedRequest) bool { return request.id == id && request.peer == p })
	if index < 0 {
		return
	}
	request := s.requests[index]
	s.requests = slices.Delete(s.requests, index, index+1)
	confirmed, hasPendingRead := n.reads.recordAgreements(request.tickets, response.Confirmed)
	if hasPendingRead {
		s.hedgeRequest(request, now)
		n.scheduleExchange(now)
	}
	if len(confirmed) > 0 {
		difference := now.Sub(request.sendTime) - s.roundTrip
		s.roundTrip, s.deviation = s.roundTrip+difference/8, s.deviation+(difference.Abs()-s.deviation)/4
		n.callbacks = append(n.callbacks, func() {
			for _, read := range confirmed {
				read.finishConfirmation()
			}
		})
	}
}

// recordAgreements returns the reads that a response to a shared request has ended.
func (c *readConfirmer) recordAgreements(tickets []readTicket, haveAgreed []bool) (confirmed []*Read, hasPendingRead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	confirmed = make([]*Read, 0, len(tickets))
	for index, ticket := range tickets {
		if index < len(haveAgreed) && haveAgreed[index] && ticket.read.recordAgreement(ticket.memberIndex) {
			confirmed = append(confirmed, ticket.read)
		}
		hasPendingRead = hasPendingRead || !ticket.read.isDone()
	}
	return confirmed, hasPendingRead
}

// rejectSharedReads ends the reads of a halted Node.
func (n *Node) rejectSharedReads() {
	s := &n.sharedReads
	for _, request := range s.requests {
		s.hedgeRequest(request, n.lastTick)
	}
	n.reads.mu.Lock()
	defer n.reads.mu.Unlock()
	for _, read := range s.queued {
		if !read.isDone() {
			read.outcome, n.callbacks = outcomeRejected, append(n.callbacks, read.Owner.Reject)
		}
	}
	s.queued, s.requests = nil, nil
}
