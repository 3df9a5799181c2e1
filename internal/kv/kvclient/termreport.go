package kvclient

import (
	"cmp"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// After the leader's answer, a read waits for the follower for reportWaitFactor round trips, and in all for at
	// least minReportTimeout. It is then repeated, and the leader asks both followers.
	reportWaitFactor = 3
	minReportTimeout = 5 * time.Millisecond
	// minReportWait covers two replies that a pause of the router has delayed together.
	minReportWait = 2 * time.Millisecond
)

// reportCall asks a follower for its term while the leader reads. A linearizable read then takes one
// round trip instead of two in sequence; see multiraft.Group.DelegateConfirmation and journal/reads.md.
// Each read has its own, so a late report confirms no later read.
type reportCall struct {
	follower  *partitionmap.Store
	startTime time.Time

	// Guarded by PendingCall.mu.
	hasEnded bool
	report   protocol.TermReport
}

// chooseConfirmation decides who asks a follower for request. The leader's confirmation takes a further round trip, so the
// connection's pause counts from its last reply: a closed-loop client has none, however slow the network. See journal/shared-frames.md.
func (p *PendingCall) chooseConfirmation(request *protocol.ReadRequest) {
	now := time.Now()
	p.mu.Lock()
	hasPaused := !p.isInFlight && !p.replyTime.IsZero() && now.Sub(p.replyTime) >= minOpenLoopReadGap
	p.mu.Unlock()
	request.IsDeferrable = p.leader.RecordRead(now) && hasPaused // Only a store of cluster version 5 gives the hint.
	request.FollowerStoreId = 0
	if !request.IsDeferrable {
		request.FollowerStoreId = p.startReportCall(now)
	}
}

// startReportCall returns the id of the follower that it asks, or zero if the leader must ask.
func (p *PendingCall) startReportCall(now time.Time) uint64 {
	if !p.client.repeatedReads.allowsRetry() {
		return 0
	}
	follower := p.entry.ChooseFollower(p.leader, now)
	if follower == nil {
		return 0
	}
	call := &reportCall{follower: follower, startTime: now}
	p.mu.Lock()
	p.reportCall = call
	p.mu.Unlock()
	request := &protocol.TermReport{PartitionId: p.entry.PartitionID, LeaderStoreId: p.leader.ID}
	p.client.Config.Pool.CallSmall(follower.GetTarget(), protocol.MethodReportTerm, request, func(payload []byte, err error) {
		follower.EndReport()
		p.mu.Lock()
		if err != nil || call.report.UnmarshalVTUnsafe(payload) != nil {
			call.report.Reset()
		} else {
			follower.RecordRoundTrip(time.Since(call.startTime))
		}
		if call.hasEnded = true; p.reportCall == call && !p.isInFlight {
			p.unlockAndNotify()
		} else {
			p.mu.Unlock()
		}
	})
	return follower.ID
}

// waitForReport runs under mu when the leader has answered. It returns false if no report is outstanding.
func (p *PendingCall) waitForReport() bool {
	if p.reportCall == nil || p.reportCall.hasEnded {
		return false
	}
	elapsed := time.Since(p.startTime)
	// The leader's time may include a wait for a write, which the repetition would not have.
	roundTrip := min(elapsed, cmp.Or(p.entry.GetOtherRoundTrip(p.leader, p.reportCall.follower), elapsed))
	p.timeout = min(p.timeout, max(elapsed+max(reportWaitFactor*roundTrip, minReportWait), minReportTimeout))
	p.timer.Reset(p.timeout - elapsed)
	return true
}

// isConfirmed reports whether response may be used. The caller holds mu.
func (p *PendingCall) isConfirmed(response *protocol.ReadResponse) bool {
	required, call := response.RequiredReport, p.reportCall
	if required != nil && call != nil && call.report.Satisfies(required) {
		return true
	}
	if call != nil { // The follower is slow or behind, or the leader has asked another because it does not vote.
		call.follower.RecordRoundTrip(AttemptTimeout)
	}
	return required == nil
}
