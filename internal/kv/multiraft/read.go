package multiraft

import (
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	// hedgeDelay is how long a confirmation may be outstanding before its reads
	// also ask the other voters.
	hedgeDelay = 2 * time.Millisecond
	// confirmTimeout ends a confirmation by resetting its connection.
	confirmTimeout = time.Second
)

// Read is a request to confirm that a replica still leads.
//
// Invariant: Owner.Confirm is called only if a quorum stated, after
// ConfirmLeadership was called, that it had seen no higher term. No later leader
// can have acknowledged a write before that. Each statement is the response to a
// request sent after the call, so a delayed or repeated message confirms nothing.
type Read struct {
	Owner ReadOwner
	// Timestamp, unless zero, makes the read index cover all commits at or below it. Requires cluster version 4.
	Timestamp hlc.Timestamp
	// StoreIDs, unless nil, are the only stores that may confirm, in ascending order.
	StoreIDs []uint64
	// IsUrgent exempts the confirmation from pacing.
	IsUrgent bool
	// IsDeferrable lets it wait for Config.MinConfirmInterval, unless StoreIDs or IsUrgent is set. Requires cluster version 5.
	IsDeferrable bool

	index         uint64    // That read index. Guarded by Node.mu.
	sharedMembers memberSet // Those that sharedReads has asked. Guarded by Node.mu.

	// Guarded by readConfirmer.mu.
	group  *Group
	status *Status
	start  time.Time
	confirmation
}

// ReadOwner waits for the outcome of a Read. Exactly one method is called.
type ReadOwner interface {
	// Confirm permits a read of the state machine once it has applied readIndex.
	Confirm(readIndex uint64)
	// Reject reports that leadership could not be confirmed.
	Reject()
}

// readConfirmer batches the confirmations of all groups for each peer. It asks
// only as many voters as a quorum needs, and shares no lock with the Raft state.
type readConfirmer struct {
	identity       *protocol.StoreIdentity
	processes      *processTable
	pacer          *pacer
	ticks          *tickTimer
	pool           *transport.Pool
	requestsLeases bool

	mu        sync.Mutex
	busyPeers []*peer // Have a request in flight.
}

// confirmQueue holds the reads that wait for one peer.
type confirmQueue struct {
	inflight []readTicket
	next     []readTicket
	sentAt   time.Time
	// avoidUntil keeps new reads away from a peer that was slow or refused.
	avoidUntil time.Time
	isHedged   bool
	// pacingTimer delays the request for next, or has fired.
	pacingTimer *time.Timer
	request     protocol.ConfirmRequest
}

type readTicket struct {
	read        *Read
	memberIndex int
}

// ConfirmLeadership starts read. It returns false, and does not call the owner,
// unless the replica is leading and read.StoreIDs allow a quorum.
func (g *Group) ConfirmLeadership(read *Read) bool {
	status := g.status.Load()
	if !status.Leading {
		return false
	}
	read.group, read.status, read.confirmation = g, status, confirmation{members: status.members}
	if read.StoreIDs != nil {
		for index, m := range status.members {
			if !containsStore(read.StoreIDs, m.StoreId) {
				read.answered |= 1 << index
			}
		}
		if !read.hasQuorum(^read.answered) {
			return false
		}
	}
	if read.Timestamp == 0 {
		g.node.startConfirmation(read)
		return true
	}
	g.node.awaitCeiling(read.Timestamp, func(isDurable bool) {
		// The replica's own statement must follow the rise of its clock.
		if isDurable && g.term.Load() == status.Term {
			g.node.startConfirmation(read)
		} else {
			read.Owner.Reject()
		}
	})
	return true
}

func (c *readConfirmer) askQuorum(read *Read) {
	status, now := read.status, time.Now()
	if read.Timestamp == 0 && read.group.lease.hasLease(status, now) || read.hasAskedQuorum() {
		read.finishConfirmation()
		return
	}
	read.start = now
	c.mu.Lock()
	defer c.mu.Unlock()
	for !read.hasAskedQuorum() {
		index := read.chooseMember(now)
		if c.ask(read, index, now); now.Before(status.members[index].peer.confirms.avoidUntil) {
			c.askAll(read, now) // All other voters are avoided too, and one of them may have recovered.
		}
	}
	c.hedgeSlowPeers(now)
}

// chooseMember prefers a responsive voter whose next request already has reads,
// and then the next higher store id, so that the groups of a store share requests.
func (r *Read) chooseMember(now time.Time) int {
	best, bestCost := -1, uint64(0)
	for index, m := range r.status.members {
		if !r.canAsk(index) {
			continue
		}
		cost := (m.StoreId - r.group.node.config.Identity.StoreId) % (1 << 32)
		if len(m.peer.confirms.next) == 0 {
			cost += 1 << 32
		}
		if m.peer.confirms.isHedged {
			cost += 1 << 33
		}
		if now.Before(m.peer.confirms.avoidUntil) {
			cost += 1 << 34
		}
		if best < 0 || cost < bestCost {
			best, bestCost = index, cost
		}
	}
	return best
}

func (c *readConfirmer) ask(read *Read, memberIndex int, now time.Time) {
	read.recordRequest(memberIndex)
	p := read.status.members[memberIndex].peer
	p.confirms.next = append(p.confirms.next, readTicket{read: read, memberIndex: memberIndex})
	if p.confirms.inflight == nil {
		c.busyPeers = append(c.busyPeers, p)
		c.ticks.requestTick()
		c.send(p, now)
	} else if timer := p.confirms.pacingTimer; read.IsUrgent && timer != nil && timer.Stop() {
		c.send(p, now)
	}
}

func (c *readConfirmer) askAll(read *Read, now time.Time) {
	for index := range read.status.members {
		if read.canAsk(index) {
			c.ask(read, index, now)
		}
	}
}

func (c *readConfirmer) encodeRequest(request *protocol.ConfirmRequest, p *peer, tickets []readTicket) {
	request.ClusterId, request.ToStoreId, request.Lease = c.identity.ClusterId, p.storeID, c.requestsLeases
	request.PartitionIds, request.ReplicaIds, request.Terms = request.PartitionIds[:0], request.ReplicaIds[:0], request.Terms[:0]
	request.FromStoreId, request.FromProcessNumber, request.ToProcessNumber = c.identity.StoreId, c.processes.ownNumber, c.processes.getNumber(p.storeID)
	request.Timestamp = 0
	for _, ticket := range tickets {
		request.Timestamp = max(request.Timestamp, uint64(ticket.read.Timestamp))
		request.PartitionIds = append(request.PartitionIds, ticket.read.group.id)
		request.ReplicaIds = append(request.ReplicaIds, ticket.read.status.members[ticket.memberIndex].ReplicaId)
		request.Terms = append(request.Terms, ticket.read.status.Term)
	}
}

func (c *readConfirmer) send(p *peer, now time.Time) {
	queue := &p.confirms
	queue.inflight, queue.next, queue.sentAt, queue.isHedged = queue.next, nil, now, false
	c.encodeRequest(&queue.request, p, queue.inflight)
	c.pool.CallAsync(p.getTarget(), protocol.MethodConfirm, &queue.request, func(payload []byte, err error) {
		var response protocol.ConfirmResponse
		if err != nil || response.UnmarshalVTUnsafe(payload) != nil {
			response.Confirmed = nil
		}
		for _, ticket := range c.receive(p, response.Confirmed) {
			if read := ticket.read; read.outcome == outcomeConfirmed {
				if c.requestsLeases {
					read.group.lease.acquire(read.status, read.start)
				}
				read.finishConfirmation()
			} else {
				read.Owner.Reject()
			}
		}
	})
}

// receive records a response and returns the tickets whose reads it ended.
func (c *readConfirmer) receive(p *peer, confirmed []bool) []readTicket {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	queue := &p.confirms
	tickets := queue.inflight
	ended := tickets[:0]
	for index, ticket := range tickets {
		read := ticket.read
		if read.isDone() {
			continue
		}
		hasAgreed := index < len(confirmed) && confirmed[index]
		if read.recordAnswer(ticket.memberIndex, hasAgreed) {
			ended = append(ended, ticket)
		}
		if !hasAgreed {
			queue.avoidUntil = now.Add(heartbeatInterval)
			c.askAll(read, now)
		}
	}
	queue.next = slices.DeleteFunc(queue.next, func(ticket readTicket) bool { return ticket.read.isDone() })
	queue.inflight = []readTicket{}
	// More than one read at a time means that waiting will collect further ones.
	if delay := c.pacer.scale(maxConfirmInterval) - now.Sub(queue.sentAt); delay > 0 && len(tickets)+len(queue.next) > 1 &&
		!slices.ContainsFunc(queue.next, func(ticket readTicket) bool { return ticket.read.IsUrgent }) {
		queue.sentAt = now.Add(delay)
		queue.pacingTimer = time.AfterFunc(delay, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.sendNext(p, time.Now())
		})
	} else {
		c.sendNext(p, now)
	}
	return ended
}

// sendNext sends the reads that are queued for p, or marks it idle.
func (c *readConfirmer) sendNext(p *peer, now time.Time) {
	if queue := &p.confirms; len(queue.next) > 0 {
		c.send(p, now)
	} else {
		queue.inflight, queue.isHedged = nil, false
		c.busyPeers = slices.DeleteFunc(c.busyPeers, func(busy *peer) bool { return busy == p })
	}
}

// hedgeSlowPeers sends the reads that wait for a slow peer to the other voters.
// New reads and ticks call it, so that a confirmation needs no timer.
func (c *readConfirmer) hedgeSlowPeers(now time.Time) {
	for index := 0; index < len(c.busyPeers); index++ {
		queue := &c.busyPeers[index].confirms
		if !queue.isHedged && now.Sub(queue.sentAt) > hedgeDelay {
			queue.isHedged = true
			for _, ticket := range slices.Concat(queue.inflight, queue.next) {
				c.askAll(ticket.read, now)
			}
		}
	}
}

func (c *readConfirmer) tick() {
	now := time.Now()
	var overdue []transport.Target
	var deposed []*Read
	c.mu.Lock()
	for _, p := range c.busyPeers {
		c.ticks.requestTick()
		deposed = rejectDeposedReads(rejectDeposedReads(deposed, p.confirms.inflight), p.confirms.next)
		p.confirms.isHedged = false // Covers the reads queued since the last hedge.
		if now.Sub(p.confirms.sentAt) > confirmTimeout {
			overdue = append(overdue, p.getTarget())
		}
	}
	c.hedgeSlowPeers(now)
	c.mu.Unlock()
	for _, target := range overdue {
		c.pool.Reset(target)
	}
	for _, read := range deposed {
		read.Owner.Reject()
	}
}

// rejectDeposedReads ends the reads whose replicas are in a later term, and appends them to rejected. After one
// voter's refusal they would otherwise wait for confirmTimeout if the other voter is silent.
func rejectDeposedReads(rejected []*Read, tickets []readTicket) []*Read {
	for _, ticket := range tickets {
		if read := ticket.read; !read.isDone() && read.group.status.Load().Term != read.status.Term {
			read.outcome, rejected = outcomeRejected, append(rejected, read)
		}
	}
	return rejected
}

// checkTerms returns ConfirmResponse.Confirmed, or nil for an invalid request. It takes Node.mu only if request.Lease is set.
func (n *Node) checkTerms(request *protocol.ConfirmRequest) []bool {
	if request.ClusterId != n.config.Identity.ClusterId || request.ToStoreId != n.config.Identity.StoreId ||
		len(request.ReplicaIds) != len(request.Terms) || len(request.PartitionIds) != len(request.Terms) ||
		n.processes.isSuperseded(request.FromStoreId, request.FromProcessNumber) || protocol.IsSuperseded(n.processes.ownNumber, request.ToProcessNumber) {
		return nil
	}
	confirmed := make([]bool, len(request.Terms))
	for index, term := range request.Terms {
		n.groupsMu.RLock()
		g := n.groups[request.PartitionIds[index]]
		n.groupsMu.RUnlock()
		confirmed[index] = g != nil && g.replicaID == request.ReplicaIds[index] && g.term.Load() <= term && (!request.Lease || g.grantLease(term))
	}
	return confirmed
}

func (n *Node) handleConfirm(call transport.Call) {
	var request protocol.ConfirmRequest
	var response protocol.ConfirmResponse
	if request.UnmarshalVTUnsafe(call.Payload) == nil {
		response.Confirmed = n.checkTerms(&request)
	}
	// The frame has raised the clock before the terms were read.
	n.awaitCeiling(hlc.Timestamp(request.Timestamp), func(isDurable bool) {
		if !isDurable {
			response.Confirmed = nil
		}
		call.Reply(&response)
	})
}
