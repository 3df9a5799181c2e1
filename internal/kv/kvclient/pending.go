package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

// minDeferrableWriteGap is the time since the start of a connection's previous write from which a write is deferrable.
// A client that sends each write as soon as the previous one has ended stays below it, and so loses no throughput.
const minDeferrableWriteGap = 25 * time.Millisecond

// minOpenLoopReadGap is the same for protocol.ClientLoop. Point reads are shorter than writes.
const minOpenLoopReadGap = 10 * time.Millisecond

// PendingCall sends the first attempt of one request at a time, without a goroutine that waits for it.
// After a Start method has sent it, notify runs once, when the leader has answered or the attempt has
// timed out. The caller must then repeat the request under the result of NewOperation, which adopts the attempt.
type PendingCall struct {
	client  *Client
	notify  func()
	onReply func([]byte, error)
	timer   *time.Timer
	// lastWriteTime is the startTime of the latest write, or zero.
	lastWriteTime time.Time
	lastReadTime  time.Time // Likewise.

	mu sync.Mutex
	// Guarded by mu.
	isInFlight bool
	mustNotify bool
	startTime  time.Time
	replyTime  time.Time
	timeout    time.Duration
	received   reply
	timedStore *partitionmap.Store // The destination of a read, or nil.
	reportCall *reportCall         // Nil unless a read asks a follower itself.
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
	slot       *slot             // Holds the request id of a write.
}

// Initialize prepares a zero PendingCall. notify must not block.
func (p *PendingCall) Initialize(client *Client, notify func()) {
	p.client, p.notify, p.onReply = client, notify, p.newCallback(0)
	p.timer = time.AfterFunc(time.Hour, p.reportTimeout)
	p.timer.Stop()
}

// StartRead sends a point read, or returns false without any effect. FinishRead must follow the read's operation.
func (p *PendingCall) StartRead(request *protocol.ReadRequest) bool {
	if p.FindLeader(request.Key) == nil || !p.TryWindow(&p.entry.Windows.Reads, true) {
		return false
	}
	p.chooseConfirmation(request)
	if request.ClientLoop = protocol.ClientLoop_LOOP_OPEN; time.Since(p.lastReadTime) < minOpenLoopReadGap {
		request.ClientLoop = protocol.ClientLoop_LOOP_CLOSED
	}
	coalesce.RecordRequest(request.ClientLoop == protocol.ClientLoop_LOOP_OPEN)
	p.sendAttempt(protocol.MethodRead, request)
	p.lastReadTime = p.startTime
	return true
}

// FinishRead discards the follower's report of the last read.
func (p *PendingCall) FinishRead() {
	if p.reportCall != nil {
		p.mu.Lock()
		p.reportCall = nil
		p.mu.Unlock()
	}
}

// StartWrite sends request, after FindLeader and TryWindow have succeeded. mayBlockOthers
// says that its transaction has locks for which others may be waiting, so it is not deferrable.
func (p *PendingCall) StartWrite(request *protocol.WriteRequest, mayBlockOthers bool) {
	p.slot = p.client.acquireWriteSlot(request.Key)
	p.client.assignRequestID(request, p.slot, p.entry)
	request.IsDeferrable = !mayBlockOthers && !p.lastWriteTime.IsZero() && time.Since(p.lastWriteTime) >= minDeferrableWriteGap &&
		p.client.GetClusterVersion() >= clusterversion.V5
	coalesce.RecordRequest(request.IsDeferrable)
	p.sendAttempt(protocol.MethodWrite, request)
	p.lastWriteTime = p.startTime
}

// StartLock sends request, after FindLeader has succeeded.
func (p *PendingCall) StartLock(request *protocol.LockRequest) {
	p.window = nil
	p.sendAttempt(protocol.MethodLock, request)
}

// FindLeader sets the destination for key. It returns key's route, or nil if no attempt may be sent there.
func (p *PendingCall) FindLeader(key []byte) *partitionmap.Entry {
	if p.entry = p.client.Routes.Find(key); p.entry == nil {
		return nil
	}
	if p.leader, p.leaderTerm = p.entry.GetLeader(); p.leader.IsSilent() || p.leader.Limiter.IsCongested() || p.client.isPaced(p.entry) {
		return nil
	}
	return p.entry
}

// TryWindow counts the next attempt in window, and reports whether that had room. New work must also be admitted by the leader's limiter.
func (p *PendingCall) TryWindow(window *admission.Window, isNewWork bool) bool {
	p.window = window
	return (!isNewWork || p.client.admitsNewWork(p.entry, window)) && window.TryEnter()
}

func (p *PendingCall) sendAttempt(method protocol.Method, request transport.Message) {
	p.mu.Lock()
	p.isInFlight, p.mustNotify, p.startTime = true, true, time.Now()
	if p.timedStore = nil; method == protocol.MethodRead {
		p.timedStore = p.leader
	}
	p.timeout = min(AttemptTimeout, p.client.Config.Timeout)
	p.timer.Reset(p.timeout)
	p.mu.Unlock()
	p.attempt = p.client.Config.Pool.CallSmall(p.leader.GetTarget(), method, request, p.onReply)
}

func (p *PendingCall) newCallback(adoptionCount uint64) func([]byte, error) {
	return func(payload []byte, err error) {
		received := reply{payload: payload, err: err}
		p.mu.Lock()
		if adoptionCount == p.adoptionCount {
			if p.received, p.isInFlight, p.replyTime = received, false, time.Now(); p.timedStore != nil {
				p.timedStore.RecordResponse(p.replyTime.Sub(p.startTime) >= slowness.LateResponseDelay)
			}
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

// NewOperation returns an operation that has already sent its first attempt.
func (p *PendingCall) NewOperation(ctx context.Context) Operation {
	p.timer.Stop()
	return Operation{Ctx: ctx, Deadline: p.startTime.Add(p.client.Config.Timeout), Started: p}
}

// TakeSuccess decodes the reply into response and reports true if it has arrived and is no failure.
func (p *PendingCall) TakeSuccess(response *protocol.ReadResponse) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isInFlight || p.received.err != nil || response.UnmarshalVTUnsafe(p.received.payload) != nil ||
		response.Failure != nil || !p.isConfirmed(response) {
		return false
	}
	p.received = reply{}
	p.leader.SetBusy(response.IsStoreBusy)
	p.leader.SetSharesConfirmations(response.SharesConfirmations)
	p.window.Leave(admission.Answered)
	p.client.repeatedReads.recordSuccess()
	p.client.slowRetries.recordSuccess()
	return true
}

// adoptAttempt makes the attempt of p the first one of e. If its reply has not arrived,
// it will go to the slot of e.
func (e *exchange) adoptAttempt(p *PendingCall) (received reply, hasArrived bool) {
	e.entry, e.leaderTerm, e.firstStore, e.window = p.entry, p.leaderTerm, p.leader, p.window
	e.pending[0], e.pendingCalls[0], e.sendTimes[0], e.pendingCount = p.leader, p.attempt, p.startTime, 1
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isInFlight {
		p.adoptionCount++
		p.lateReplies, p.onReply = e.slot.replies, p.newCallback(p.adoptionCount)
	}
	received, p.received = p.received, reply{}
	return received, !p.isInFlight
}
