package kvclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// AttemptTimeout is how long a request waits for a store that sends nothing
	// before it also asks the others. Its reply is still accepted afterwards.
	AttemptTimeout = 200 * time.Millisecond
	// busyStoreTimeout replaces AttemptTimeout while the store answers other requests.
	// Such a store refuses its requests itself if it loses its quorum, and asking the
	// followers would multiply the load that made it slow. See journal/overload.md.
	busyStoreTimeout = 1200 * time.Millisecond
	// bulkAttemptTimeout replaces AttemptTimeout for a bulk read, which may well be the router's only request to
	// its store. It covers the transport's ping, whose answer shows that the store is responsive.
	bulkAttemptTimeout = 1100 * time.Millisecond
	// From largeWriteBytes, a write has a connection of its own, and goes to the followers only after bulkAttemptTimeout
	// without a byte from the leader. Its copies would fill the links over which the leader replicates it.
	largeWriteBytes = 256 << 10
	// minOverloadRetryTime keeps a last retry from being unanswered at the deadline, which is error 1180.
	minOverloadRetryTime = 3 * MaxBackoff
	// refreshDelay is how long replicas may answer "not leader", as they do
	// during an election, before the directory is asked too.
	refreshDelay = 1200 * time.Millisecond
	// minPacedRoundTrip is the round trip of a refusal from which a timeout makes the partition paced; see partitionmap.Entry.IsPaced.
	minPacedRoundTrip = 100 * time.Millisecond
	// From congestedRoundTrip, no failover would end within the timeout, so a refusal does that at once.
	congestedRoundTrip = 300 * time.Millisecond
	// A store counts as busy for lateAnswerPeriod after an answer that took AttemptTimeout. Its peers cannot have replaced it by then.
	lateAnswerPeriod = 600 * time.Millisecond
)

// response is a *protocol.ReadResponse or a *protocol.WriteResponse.
type response interface {
	transport.Decoder
	GetFailure() *protocol.Failure
	Reset()
}

// exchange delivers one request to the leader of its key. A round
// tries the presumed leader and then each other replica; rounds are separated
// by a backoff. A store that has not answered is not sent the request again.
type exchange struct {
	client   *Client
	slot     *slot
	method   protocol.Method
	key      []byte
	request  transport.Message
	response response

	// isAmbiguous is set if an attempt other than the answered one may have
	// reached a log, now or in the future.
	isAmbiguous bool
	// ambiguity describes the first such attempt. Later ones may have been refused, or sent just before the deadline.
	ambiguity string

	entry                *partitionmap.Entry
	leaderTerm           uint64
	elapsed              time.Duration // When the latest attempt or backoff began.
	firstStore           *partitionmap.Store
	pending              [maxPendingAttempts]*partitionmap.Store
	pendingCalls         [maxPendingAttempts]transport.AsyncCall
	sendTimes            [maxPendingAttempts]time.Time
	pendingCount         int
	tried                []*partitionmap.Store             // Have failed in this round.
	hasReplica           bool                              // A store answered as a replica in this round.
	isMisrouted          bool                              // A store disowned the key in this round.
	isLeaderLive         bool                              // The latest reply names a live leader that has not failed in this round.
	ownsRound            bool                              // This round is the one that a paced partition gets.
	refusalRoundTrip     time.Duration                     // That of the latest reply, unless the leader sent it.
	wasShed              bool                              // The leader has refused an attempt, and counted it as load.
	wasRedirected        bool                              // A replica has refused an attempt because it does not lead.
	hasWaited            bool                              // The latest reply has waited for a leader.
	leaderWaits          [maxPendingAttempts]time.Duration // How long each pending attempt may wait for one.
	isWaitingStoreActive bool                              // The store of the latest attempt has since answered another request.
	isLargeWrite         bool
	isBulkWrite          bool
	quorumRound          quorumRound
	isWaitingForQuorum   bool      // The request counts in quorumLosses.waitingCount.
	activityTime         time.Time // When the store of a large write was last seen to send.
	presumedLeaderID     uint64    // At the last call of chooseStore.
	refresh              *lookup
	window               *admission.Window // Counts the request until the exchange ends. May be nil.
	reason               string            // Why the last attempt failed.
}

// run returns nil once e.response holds a result, or a failure that another
// attempt would not change.
func (e *exchange) run(op *Operation) error {
	e.reason = "no store answered"
	cpushare.FindStatement(op.Ctx).Pause()
	if err := e.enterWindow(op); err != nil {
		return err
	}
	write, _ := e.request.(*protocol.WriteRequest)
	e.isBulkWrite = op.Started == nil && write.IsBulk()
	e.isLargeWrite = e.method == protocol.MethodWrite && op.Started == nil && e.request.SizeVT() >= largeWriteBytes
	err := e.sendUntilAnswered(op)
	e.slot.timer.Stop()
	e.leaveWindow(err)
	if e.isWaitingForQuorum {
		e.client.quorumLosses.waitingCount.Add(-1)
	}
	if e.entry != nil && sqlerror.HasCode(err, sqlerror.Retryable) {
		e.logTimeout()
		if _, term := e.entry.GetLeader(); e.refusalRoundTrip >= minPacedRoundTrip && term == e.leaderTerm && !e.entry.IsPaced() {
			e.entry.DelayNextRound(e.refusalRoundTrip)
		}
	}
	if e.pendingCount > 0 {
		for index := range e.pendingCount {
			e.countBulkAttempt(e.pending[index], -1)
			if sqlerror.HasCode(err, sqlerror.Retryable) {
				e.pending[index].Limiter.RecordTimeout()
			}
			if e.pendingCalls[index].Cancel() {
				e.markAmbiguous(fmt.Sprintf("store %s did not answer", e.pending[index].Address))
			}
		}
		e.slot.discardReplies()
	}
	return err
}

// logTimeout names the partition and its stores, since clients retry error 1213 without recording it.
func (e *exchange) logTimeout() {
	logger, entry, reason := e.client.Config.Logger, e.entry, e.reason
	e.client.timeoutWarnings.Do(func() {
		storeIDs := make([]uint64, len(entry.Stores))
		for index, store := range entry.Stores {
			storeIDs[index] = store.ID
		}
		leader, term := entry.GetLeader()
		logger.Warn("request timed out", "partition", entry.PartitionID, "stores", protocol.FormatIDs(storeIDs), "leader", leader.ID, "term", term, "reason", reason)
	})
}

func (e *exchange) sendUntilAnswered(op *Operation) error {
	initialRemaining := time.Until(op.Deadline)
	var busyStore *partitionmap.Store // Has the latest attempt, and gets another AttemptTimeout.
	if started := op.Started; started != nil {
		op.Started, initialRemaining = nil, op.Deadline.Sub(started.startTime)
		received, hasArrived := e.adoptAttempt(started)
		if hasArrived && e.handleReply(op, received) {
			return nil
		}
		if !hasArrived && e.handleTimeout(e.firstStore, AttemptTimeout) {
			busyStore = e.firstStore
		}
	}
	for {
		entry, err := e.client.FindRoute(op, e.key)
		if err != nil {
			return err
		}
		// The send time of an attempt derives from remaining, so nothing may block between the two.
		remaining := time.Until(op.Deadline)
		if remaining <= 0 || op.Ctx.Err() != nil {
			return op.CheckDeadline(e.reason)
		}
		e.elapsed = initialRemaining - remaining
		store, delay := busyStore, e.getAttemptTimeout()
		if store != nil {
			busyStore = nil
		} else if store = e.chooseStore(op, entry); store != nil {
			e.sendAttempt(op, store, op.Deadline.Add(-remaining), remaining)
			delay = max(delay, op.pollTimeout+AttemptTimeout/2)
		} else {
			isLeaderLive := e.isLeaderLive && !e.hasWaited
			if e.endRound() {
				return ErrStaleSchema
			}
			if !e.tryWaitForQuorum(op) {
				return sqlerror.New(sqlerror.Retryable, "partition %d has no quorum; not applied, retry after a delay", entry.PartitionID)
			}
			if e.pendingCount > 0 {
				op.Backoff = MaxBackoff // Replacing a silent leader takes far longer than the first backoffs.
			}
			if delay = AttemptTimeout; !isLeaderLive {
				delay = op.IncreaseBackoff()
			}
			if e.wasShed && e.pendingCount == 0 {
				delay += e.client.chargeRetry(op)
			}
		}
		e.slot.timer.Reset(min(delay, remaining))
		select {
		case received := <-e.slot.replies:
			if e.handleReply(op, received) {
				return nil
			}
		case <-e.slot.timer.C:
			if store != nil && e.handleTimeout(store, e.elapsed+delay) {
				busyStore = store
				op.deductQueueTime(delay)
			}
		case <-op.Ctx.Done():
		}
	}
}

func (e *exchange) getAttemptTimeout() time.Duration {
	if read, _ := e.request.(*protocol.ReadRequest); read.GetIsBulk() {
		return bulkAttemptTimeout
	}
	return AttemptTimeout
}

// chooseStore returns the next store of this round, or nil. News of the
// partition starts a new round at once.
func (e *exchange) chooseStore(op *Operation, entry *partitionmap.Entry) *partitionmap.Store {
	leader, term := entry.GetLeader()
	e.presumedLeaderID = leader.ID
	isFirstRound := e.entry == nil
	if entry != e.entry || term != e.leaderTerm {
		if !isFirstRound {
			e.quorumRound = fullRound
		}
		e.entry, e.leaderTerm, e.tried, e.refusalRoundTrip = entry, term, e.tried[:0], 0
	}
	if e.quorumRound == noRound {
		if e.quorumRound = e.client.quorumLosses.beginRound(entry, isFirstRound); e.quorumRound == noRound {
			e.hasReplica, e.reason = true, "the partition has no quorum"
			return nil
		}
	}
	if entry.IsPaced() && !e.ownsRound {
		if e.ownsRound = e.pendingCount == 0 && entry.TryBeginRound(); !e.ownsRound {
			return nil
		}
	}
	isUntried := func(store *partitionmap.Store) bool {
		return e.pendingCount < maxPendingAttempts && !slices.Contains(e.tried, store) && !slices.Contains(e.pending[:e.pendingCount], store) &&
			(e.quorumRound != probeRound || !store.IsSilent())
	}
	// The other operations release locks, or have finished work to lose.
	mayWait := op.IsSheddable || e.method == protocol.MethodRead
	isEligible := func(store *partitionmap.Store) bool {
		return isUntried(store) && (!mayWait || e.client.allowsAttempt(store, op.Deadline))
	}
	// A follower knows the new leader sooner than a silent store times out.
	if isUntried(leader) && !leader.IsSilent() {
		if isEligible(leader) {
			return leader
		}
		e.hasReplica, e.reason = true, "the connection to the leader is congested"
		return nil
	}
	if successor := findSuccessor(entry, leader, isEligible); successor != nil {
		return successor
	}
	if isEligible(leader) {
		return leader
	}
	if index := slices.IndexFunc(entry.Stores, isEligible); index >= 0 {
		return entry.Stores[index]
	}
	return nil
}

func (e *exchange) sendAttempt(op *Operation, store *partitionmap.Store, now time.Time, remaining time.Duration) {
	e.markAttempt(op, remaining)
	callback := e.slot.onFirstReply
	if e.firstStore == nil {
		e.firstStore = store
	} else {
		callback = e.slot.newCallback(store)
	}
	e.pending[e.pendingCount], e.sendTimes[e.pendingCount] = store, now
	target := store.GetTarget()
	target.IsBulk, e.activityTime = e.isLargeWrite && !store.HasTunnel.Load(), now
	e.leaderWaits[e.pendingCount], e.isWaitingStoreActive = 0, false
	if wait := e.newLeaderWait(store, remaining); wait != nil && e.setLeaderWait(wait) {
		defer e.setLeaderWait(nil) // The caller may send the request again by other means.
		e.leaderWaits[e.pendingCount] = time.Duration(wait.TimeoutMs) * time.Millisecond
	}
	// A datagram that waits at its store would count as lost.
	if read, isRead := e.request.(*protocol.ReadRequest); e.isLargeWrite || isRead && !isPointRead(read) || e.leaderWaits[e.pendingCount] > 0 {
		e.pendingCalls[e.pendingCount] = e.client.Config.Pool.CallAsync(target, e.method, e.request, callback)
	} else {
		e.pendingCalls[e.pendingCount] = e.client.Config.Pool.CallSmall(target, e.method, e.request, callback)
	}
	e.pendingCount++
	e.countBulkAttempt(store, 1)
}

func (e *exchange) countBulkAttempt(store *partitionmap.Store, count int32) {
	if e.isBulkWrite {
		store.Limiter.AddBulkWrites(count)
	}
}

// markAttempt tells the store how long the request may wait, and whether it has already counted as load.
func (e *exchange) markAttempt(op *Operation, remaining time.Duration) {
	isRetry := (e.wasShed || !op.LockedSince.IsZero()) && e.client.GetClusterVersion() >= clusterversion.V5
	switch request := e.request.(type) {
	case *protocol.WriteRequest:
		// A write that is still in the store's queue at the deadline would end in error 1180.
		if request.IsRetry = isRetry; remaining < admission.MaxDelay*3/2 {
			request.QueueTimeoutMs = uint32(remaining.Milliseconds()/2) + 1
		}
	case *protocol.ReadRequest:
		request.IsRetry, request.TimeoutMs = isRetry, uint32((remaining+op.QueueAllowance).Milliseconds())+1
	}
}

// endRound asks the directory, without waiting, if the stores gave no guidance.
// It reports whether an earlier lookup found that the table group is dropped.
func (e *exchange) endRound() (isDropped bool) {
	if e.refresh != nil {
		select {
		case <-e.refresh.done:
			isDropped = errors.Is(e.refresh.err, errGroupDropped)
		default:
		}
	}
	if !e.hasReplica || e.isMisrouted || e.elapsed > refreshDelay {
		e.refresh = e.client.startRefresh(e.key, e.isMisrouted)
	}
	e.tried, e.hasReplica, e.isMisrouted, e.isLeaderLive, e.ownsRound = e.tried[:0], false, false, false, false
	e.quorumRound = noRound
	return isDropped
}

// handleReply reports whether the reply is final.
func (e *exchange) handleReply(op *Operation, received reply) bool {
	store := received.store
	if store == nil {
		store = e.firstStore
	}
	e.pendingCount--
	e.countBulkAttempt(store, -1)
	e.isLeaderLive, e.hasWaited = false, false
	index := slices.Index(e.pending[:], store)
	roundTrip, waitDuration := time.Since(e.sendTimes[index]), e.leaderWaits[index]
	e.leaderWaits[index] = e.leaderWaits[e.pendingCount]
	e.pending[index], e.pendingCalls[index], e.sendTimes[index] = e.pending[e.pendingCount], e.pendingCalls[e.pendingCount], e.sendTimes[e.pendingCount]
	err := received.err
	if store.SetSilent(err != nil); err == nil {
		err = transport.Decode(e.response, received.payload)
	}
	if err != nil {
		if !errors.Is(err, transport.ErrNotSent) {
			e.markAmbiguous(err.Error())
		}
		e.client.probeStore(store)
		e.client.retries.WithLabelValues("TRANSPORT").Inc()
		e.recordFailure(store, err.Error())
		return false
	}
	failure := e.response.GetFailure()
	if failure.GetCode() == protocol.FailureCode_NOT_LEADER {
		waitDuration = time.Duration(failure.WaitedMs) * time.Millisecond
		e.wasRedirected, e.hasWaited = true, waitDuration >= AttemptTimeout
		e.elapsed += waitDuration
	}
	// A request may have waited for a lock or an election, which says nothing of the network.
	if roundTrip = max(0, roundTrip-op.pollTimeout-waitDuration); roundTrip >= AttemptTimeout {
		store.RecordLateAnswer()
	}
	e.updatePacing(failure, roundTrip)
	e.client.quorumLosses.recordReply(e.entry, store, failure)
	if failure == nil {
		e.entry.ConfirmLeader(store)
		e.client.slowRetries.recordSuccess()
		return true
	}
	if len(failure.Routes) > 0 {
		e.client.Routes.Insert(failure.Routes)
	}
	e.client.retries.WithLabelValues(failure.Code.String()).Inc()
	switch failure.Code {
	case protocol.FailureCode_NOT_OWNER:
		e.isMisrouted = true
	case protocol.FailureCode_NOT_LEADER, protocol.FailureCode_UNAVAILABLE:
		e.hasReplica = true
		e.skipFollowers(store, failure)
	case protocol.FailureCode_OUTCOME_UNKNOWN:
		e.hasReplica = true
		e.markAmbiguous(fmt.Sprintf("store %s: %s", store.Address, failure.Message))
	case protocol.FailureCode_OVERLOADED, protocol.FailureCode_DISK_FULL:
		if failure.Code == protocol.FailureCode_OVERLOADED && !failure.IsSustained {
			op.deductQueueTime(admission.MaxDelay)
		}
		isFinal := failure.Code == protocol.FailureCode_DISK_FULL || failure.IsSustained && op.IsSheddable || time.Until(op.Deadline) < minOverloadRetryTime
		if isFinal && !e.isAmbiguous && e.pendingCount == 0 {
			return true
		}
		// The followers cannot help, so the round ends here.
		e.hasReplica, e.wasShed, e.tried = true, true, append(e.tried, e.entry.Stores...)
	case protocol.FailureCode_ROW_LOCKED, protocol.FailureCode_KEY_RESERVED, protocol.FailureCode_EXPIRED:
		// These are not recorded, so an unanswered copy would make the write ambiguous, and its repetition ignore the lock.
		if e.isAmbiguous || !e.expectsFollowerRefusals() || time.Until(op.Deadline) < minOverloadRetryTime {
			return true
		}
		e.hasReplica, e.tried = true, append(e.tried, e.entry.Stores...)
	default:
		return true
	}
	e.recordFailure(store, failure.Message)
	return false
}

// updatePacing takes the failure of a reply, which may be nil. A route in it may end the pacing afterwards.
func (e *exchange) updatePacing(failure *protocol.Failure, roundTrip time.Duration) {
	switch failure.GetCode() {
	case protocol.FailureCode_NOT_LEADER, protocol.FailureCode_UNAVAILABLE:
		isPaced := e.entry.IsPaced()
		if e.refusalRoundTrip = roundTrip; isPaced && e.ownsRound || !isPaced && roundTrip >= congestedRoundTrip {
			e.ownsRound = true
			e.entry.DelayNextRound(roundTrip)
		}
	case protocol.FailureCode_NOT_OWNER, protocol.FailureCode_OUTCOME_UNKNOWN:
	default:
		e.refusalRoundTrip = 0
		e.entry.EndPacing()
	}
}

// handleTimeout reports whether store, which has the latest attempt, is only busy.
func (e *exchange) handleTimeout(store *partitionmap.Store, elapsed time.Duration) (isBusy bool) {
	// An attempt that may be waiting for a leader says nothing of its store. Without another sign of life, the next store is asked too.
	if last := e.pendingCount - 1; e.leaderWaits[last] > 0 && time.Since(e.sendTimes[last]) < e.leaderWaits[last]+AttemptTimeout/2 {
		e.isWaitingStoreActive = e.isWaitingStoreActive || e.pendingCalls[last].CheckPeerActivity()
		return e.isWaitingStoreActive
	}
	if e.isLargeWrite {
		if e.hasNewLeader(store) {
			return false
		}
		if e.pendingCalls[e.pendingCount-1].CheckPeerActivity() {
			e.activityTime = time.Now()
		}
		if time.Since(e.activityTime) < bulkAttemptTimeout {
			if elapsed >= refreshDelay { // No follower is asked, so only the directory may name a new leader.
				e.refresh = e.client.startRefresh(e.key, false)
			}
			return true
		}
	}
	store.RecordResponse(true)
	isActive := e.pendingCalls[e.pendingCount-1].CheckPeerActivity() || e.client.hasAnsweredLate(store, lateAnswerPeriod)
	// The reply may be in the queue of a congested connection, and the followers' redirects would make the store seem unreachable.
	if isActive && (elapsed < busyStoreTimeout || store.Limiter.IsCongested()) {
		return true
	}
	if !isActive {
		store.SetSilent(true)
		e.client.probeStore(store)
	}
	e.reason = fmt.Sprintf("store %s did not answer", store.Address)
	e.client.retries.WithLabelValues("TIMEOUT").Inc()
	return false
}

// hasNewLeader reports whether a leader other than store has become known since store was chosen.
// A leader that counts on a late voter answers pings for seconds after it is deposed.
func (e *exchange) hasNewLeader(store *partitionmap.Store) bool {
	entry := e.client.Routes.Find(e.key)
	if entry == nil {
		return false
	}
	leader, _ := entry.GetLeader() // Another request's answer can change the leader without the term.
	return leader.ID != e.presumedLeaderID && leader.ID != store.ID
}

// skipFollowers leaves only the presumed leader in this round if the follower that sent
// failure still hears from it. The next round then waits for AttemptTimeout. After
// busyStoreTimeout without an answer of the leader all are asked, because that follower may be cut off with its leader.
func (e *exchange) skipFollowers(follower *partitionmap.Store, failure *protocol.Failure) {
	leader, _ := e.entry.GetLeader()
	hearsLeader := len(failure.Routes) > 0 && failure.Routes[0].LeaderStoreId == leader.ID
	isOverdue := e.elapsed >= busyStoreTimeout && !e.client.hasAnsweredLate(leader, busyStoreTimeout)
	if hearsLeader && isOverdue && leader.IsSilent() && follower != leader {
		e.client.startTunnel(leader, follower)
	}
	e.isLeaderLive = !isOverdue && hearsLeader && !slices.Contains(e.tried, leader)
	for _, store := range e.entry.Stores {
		if e.isLeaderLive && store != leader {
			e.tried = append(e.tried, store)
		}
	}
}

func (e *exchange) markAmbiguous(cause string) {
	e.isAmbiguous, e.ambiguity = true, cmp.Or(e.ambiguity, cause)
}

func (e *exchange) recordFailure(store *partitionmap.Store, message string) {
	e.tried = append(e.tried, store)
	e.reason = fmt.Sprintf("store %s: %s", store.Address, message)
	e.response.Reset()
}
