package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// PendingCall runs one point read or commit at a time, without a goroutine that waits
// for its first attempt. See journal/router-cpu.md.
//
// A Start method never blocks. It returns false, without any effect, unless it can send
// the whole request to one known, responsive leader. After true, notify runs once, when
// that leader has answered or the attempt has timed out. The caller must then call the
// matching Finish method, which retries like the blocking call, and must keep the memory
// of the arguments unchanged until then.
type PendingCall struct {
	client  *Client
	notify  func()
	onReply func([]byte, error)
	timer   *time.Timer

	mu sync.Mutex
	// Guarded by mu.
	isInFlight bool
	mustNotify bool
	startTime  time.Time
	timeout    time.Duration
	received   reply
	reportCall *reportCall // Nil unless a read asks a follower itself.
	// adoptionCount counts the attempts that an exchange took over while in flight.
	// lateReplies receives the reply to the last of them.
	adoptionCount uint64
	lateReplies   chan<- reply

	// The destination of the first attempt.
	entry      *partitionmap.Entry
	leader     *partitionmap.Store
	leaderTerm uint64
	attempt    transport.AsyncCall
	window     *admission.Window // Counts the attempt.

	// The arguments of a read.
	schema *rowcodec.Schema
	key    []byte
	// The state of a commit. slot holds its request id.
	buffers *commitBuffers
	slot    *slot
}

// Initialize prepares a zero PendingCall. notify must not block.
func (p *PendingCall) Initialize(client *Client, notify func()) {
	p.client, p.notify, p.onReply = client, notify, p.newCallback(0)
	p.timer = time.AfterFunc(time.Hour, p.reportTimeout)
	p.timer.Stop()
}

// StartGet starts Client.Get.
func (p *PendingCall) StartGet(schema *rowcodec.Schema, key []byte) bool {
	if !p.findLeader(key) || !p.tryWindow(&p.entry.Windows.Reads) {
		return false
	}
	buffers := p.client.acquireReadBuffers(schema, key)
	p.schema, p.key = schema, key
	buffers.request.FollowerStoreId = p.startReportCall()
	p.sendAttempt(protocol.MethodRead, &buffers.request)
	buffers.request.FollowerStoreId = 0
	p.client.releaseReadBuffers(buffers)
	return true
}

// FinishGet returns the result of StartGet.
func (p *PendingCall) FinishGet(ctx context.Context) ([]byte, error) {
	op, key := p.newOperation(ctx), p.key
	p.key = nil
	row, err := p.client.getRow(op, p.schema, key)
	if p.reportCall != nil {
		p.mu.Lock()
		p.reportCall = nil
		p.mu.Unlock()
	}
	return row, err
}

// StartMutate starts Client.Mutate. The caller may reuse the slice, but not the bytes, of mutations.
func (p *PendingCall) StartMutate(mutations []Mutation) bool {
	buffers, err := p.client.planMutations(mutations)
	if buffers == nil || err != nil {
		return false
	}
	isStarted := p.startCommit(buffers)
	if !isStarted {
		p.client.releaseCommitBuffers(buffers)
	}
	return isStarted
}

// FinishMutate returns the result of StartMutate.
func (p *PendingCall) FinishMutate(ctx context.Context) (Result, error) {
	buffers := p.buffers
	p.buffers = nil
	return p.client.commit(p.newOperation(ctx), buffers)
}

// StartCommit starts the commit of transaction, whose Commit method finishes it.
func (p *PendingCall) StartCommit(transaction *Transaction) bool {
	if len(transaction.undoneIncrements) > 0 || transaction.size.hasGroupedChecks { // Commit first waits for locks, or reads.
		return false
	}
	if isNeeded, err := transaction.planCommit(); !isNeeded || err != nil || !p.startCommit(transaction.commitBuffers) {
		return false
	}
	transaction.startedCommit = p
	return true
}

func (p *PendingCall) startCommit(buffers *commitBuffers) bool {
	if !p.findLeader(buffers.work.getFirstKey()) || !buffers.work.isInside(p.entry) ||
		!p.tryWindow(&p.entry.Windows.Writes) {
		return false
	}
	p.buffers, p.slot = buffers, p.client.acquireWriteSlot(buffers.work.getFirstKey())
	request := buffers.locks.markRequest(buffers.work.fillRequest(&buffers.request, nil))
	request.Budget = maxCost
	p.client.assignRequestID(request, p.slot, p.entry)
	p.sendAttempt(protocol.MethodWrite, request)
	return true
}

// findLeader sets the destination for key and reports whether an attempt may be sent there.
func (p *PendingCall) findLeader(key []byte) bool {
	if p.entry = p.client.routes.Find(key); p.entry == nil {
		return false
	}
	p.leader, p.leaderTerm = p.entry.GetLeader()
	return !p.leader.IsSilent()
}

func (p *PendingCall) tryWindow(window *admission.Window) bool {
	p.window = window
	return window.TryEnter()
}

func (p *PendingCall) sendAttempt(method protocol.Method, request transport.Message) {
	p.mu.Lock()
	p.isInFlight, p.mustNotify, p.startTime = true, true, time.Now()
	p.timeout = min(attemptTimeout, p.client.config.Timeout)
	p.timer.Reset(p.timeout)
	p.mu.Unlock()
	p.attempt = p.client.config.Pool.CallAsync(p.leader.GetTarget(), method, request, p.onReply)
}

func (p *PendingCall) newCallback(adoptionCount uint64) func([]byte, error) {
	return func(payload []byte, err error) {
		received := reply{payload: payload, err: err}
		p.mu.Lock()
		if adoptionCount == p.adoptionCount {
			p.received, p.isInFlight = received, false
			if p.waitForReport() {
				p.mu.Unlock()
			} else {
				p.unlockAndNotify()
			}
			return
		}
		if adoptionCount+1 == p.adoptionCount {
			p.lateReplies <- received
		}
		p.mu.Unlock()
	}
}

func (p *PendingCall) reportTimeout() {
	p.mu.Lock()
	if time.Since(p.startTime) < p.timeout {
		p.mu.Unlock() // The timer fired for an earlier call.
		return
	}
	p.unlockAndNotify()
}

func (p *PendingCall) unlockAndNotify() {
	mustNotify := p.mustNotify
	p.mustNotify = false
	p.mu.Unlock()
	if mustNotify {
		p.notify()
	}
}

// newOperation returns an operation that has already sent its first attempt.
func (p *PendingCall) newOperation(ctx context.Context) operation {
	p.timer.Stop()
	return operation{ctx: ctx, deadline: p.startTime.Add(p.client.config.Timeout), started: p}
}

// takeSuccess decodes the reply into response and reports true if it has arrived and is no failure.
func (p *PendingCall) takeSuccess(response *protocol.ReadResponse) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isInFlight || p.received.err != nil || response.UnmarshalVTUnsafe(p.received.payload) != nil ||
		response.Failure != nil || !p.isConfirmed(response) {
		return false
	}
	p.received = reply{}
	p.window.Leave(admission.Answered)
	return true
}

// adoptAttempt makes the attempt of p the first one of e. If its reply has not arrived,
// it will go to the slot of e.
func (e *exchange) adoptAttempt(p *PendingCall) (received reply, hasArrived bool) {
	e.entry, e.leaderTerm, e.firstStore, e.window = p.entry, p.leaderTerm, p.leader, p.window
	e.pending[0], e.pendingCalls[0], e.pendingCount = p.leader, p.attempt, 1
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isInFlight {
		p.adoptionCount++
		p.lateReplies, p.onReply = e.slot.replies, p.newCallback(p.adoptionCount)
	}
	received, p.received = p.received, reply{}
	return received, !p.isInFlight
}
