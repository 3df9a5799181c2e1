package kvclient

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// The interval between the rounds of a replica set without a quorum is a quarter of the time since the loss, within these bounds.
	minQuorumRoundInterval, maxQuorumRoundInterval = MaxBackoff, 500 * time.Millisecond
	// One of requestsPerQuorumRound new requests gets a round regardless, so a busy router sees the quorum return at once.
	requestsPerQuorumRound = 16
	// A loss is sustained after sustainedLossDuration, when the requests that met its beginning are about to time out.
	sustainedLossDuration = time.Second
	// maxQuorumWaitCount requests may wait for sustained losses. The others are refused after minQuorumWait,
	// which paces a client that retries at once.
	maxQuorumWaitCount = 8
	minQuorumWait      = 20 * time.Millisecond
	// quorumLossLifetime is how long a loss is remembered without a further refusal.
	quorumLossLifetime = 5 * time.Second
)

// quorumRound is what quorumLosses allows an exchange until its round ends.
type quorumRound uint8

const (
	noRound quorumRound = iota
	fullRound
	// A probeRound asks no silent store and waits for no election, so its request can still be refused as not applied.
	probeRound
)

// quorumLosses paces the requests for replica sets in which the stores that neither are silent nor have
// reported protocol.Failure.LacksQuorum are no majority. The failure of one store of three never meets that condition.
// No result depends on it. The zero value is ready for use. See journal/quorum-loss.md.
type quorumLosses struct {
	setCount     atomic.Int32 // The length of sets.
	waitingCount atomic.Int32

	mu        sync.Mutex // Guards the fields below.
	sets      map[partitionmap.ReplicaSet]*quorumLoss
	sweepTime time.Time
}

type quorumLoss struct {
	refusingStores                        []*partitionmap.Store
	startTime, refusalTime, nextRoundTime time.Time
	requestCount                          int
}

// isCurrent reports whether the loss applies to entry, which has its replica set.
func (l *quorumLoss) isCurrent(entry *partitionmap.Entry) bool {
	return l != nil && time.Since(l.refusalTime) < quorumLossLifetime &&
		slices.ContainsFunc(l.refusingStores, func(store *partitionmap.Store) bool { return !store.IsSilent() }) &&
		!entry.HasMajority(func(store *partitionmap.Store) bool {
			return !store.IsSilent() && !slices.Contains(l.refusingStores, store)
		})
}

// visitLoss calls visit under q.mu if the replica set of entry has no quorum.
func (q *quorumLosses) visitLoss(entry *partitionmap.Entry, visit func(*quorumLoss)) {
	if q.setCount.Load() == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.sweepTime) > quorumLossLifetime {
		maps.DeleteFunc(q.sets, func(_ partitionmap.ReplicaSet, loss *quorumLoss) bool {
			return time.Since(loss.refusalTime) >= quorumLossLifetime
		})
		q.sweepTime = time.Now()
		q.setCount.Store(int32(len(q.sets)))
	}
	if loss := q.sets[entry.GetReplicaSet()]; loss.isCurrent(entry) {
		visit(loss)
	}
}

// recordReply takes the failure, which may be nil, with which store has answered a request for entry.
func (q *quorumLosses) recordReply(entry *partitionmap.Entry, store *partitionmap.Store, failure *protocol.Failure) {
	if q.setCount.Load() == 0 && !failure.GetLacksQuorum() {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	set := entry.GetReplicaSet()
	switch loss, code := q.sets[set], failure.GetCode(); {
	case failure.GetLacksQuorum():
		q.recordRefusal(set, entry, store)
	case loss == nil || code == protocol.FailureCode_NOT_OWNER || code == protocol.FailureCode_UNAVAILABLE || code == protocol.FailureCode_OUTCOME_UNKNOWN:
	case code == protocol.FailureCode_NOT_LEADER && !loss.hasOtherLeader(failure):
		loss.refusingStores = slices.DeleteFunc(loss.refusingStores, func(other *partitionmap.Store) bool { return other == store })
	default:
		delete(q.sets, set)
	}
	q.setCount.Store(int32(len(q.sets)))
}

// hasOtherLeader reports whether failure names a leader that has not refused.
func (l *quorumLoss) hasOtherLeader(failure *protocol.Failure) bool {
	return len(failure.Routes) > 0 && failure.Routes[0].LeaderStoreId != 0 &&
		!slices.ContainsFunc(l.refusingStores, func(store *partitionmap.Store) bool { return store.ID == failure.Routes[0].LeaderStoreId })
}

func (q *quorumLosses) recordRefusal(set partitionmap.ReplicaSet, entry *partitionmap.Entry, store *partitionmap.Store) {
	if q.sets == nil {
		q.sets = map[partitionmap.ReplicaSet]*quorumLoss{}
	}
	loss, now := q.sets[set], time.Now()
	if loss == nil || now.Sub(loss.refusalTime) >= quorumLossLifetime {
		loss = &quorumLoss{}
		q.sets[set] = loss
	}
	if !loss.isCurrent(entry) {
		loss.startTime, loss.nextRoundTime = now, now.Add(minQuorumRoundInterval)
	}
	if loss.refusalTime = now; !slices.Contains(loss.refusingStores, store) {
		loss.refusingStores = append(loss.refusingStores, store)
	}
}

// beginRound returns noRound if the request must wait for the result of another one's round.
func (q *quorumLosses) beginRound(entry *partitionmap.Entry, isFirstRound bool) quorumRound {
	round := fullRound
	q.visitLoss(entry, func(loss *quorumLoss) {
		if isFirstRound {
			loss.requestCount++
		}
		if time.Until(loss.nextRoundTime) > 0 && loss.requestCount < requestsPerQuorumRound {
			round = noRound
			return
		}
		duration := time.Since(loss.startTime)
		if duration >= sustainedLossDuration {
			round = probeRound
		}
		interval := min(max(duration/4, minQuorumRoundInterval), maxQuorumRoundInterval)
		loss.requestCount, loss.nextRoundTime = 0, time.Now().Add(interval*3/4+rand.N(interval/2))
	})
	return round
}

// isPaced reports whether only an exchange may send requests for entry.
func (c *Client) isPaced(entry *partitionmap.Entry) bool {
	isPaced := entry.IsPaced()
	c.quorumLosses.visitLoss(entry, func(*quorumLoss) { isPaced = true })
	return isPaced
}

// tryWaitForQuorum follows a round. It returns false if the request must be refused, because its
// client's connection would otherwise be unavailable to the other partitions until the timeout.
func (e *exchange) tryWaitForQuorum(op *Operation) bool {
	isInDoubt := e.method != protocol.MethodRead && (e.isAmbiguous || e.pendingCount > 0)
	if e.isWaitingForQuorum || !op.IsSheddable || isInDoubt || e.elapsed < minQuorumWait {
		return true
	}
	q, isSustained := &e.client.quorumLosses, false
	q.visitLoss(e.entry, func(loss *quorumLoss) {
		isSustained = loss.refusalTime.Sub(loss.startTime) >= sustainedLossDuration && time.Since(loss.refusalTime) < 2*maxQuorumRoundInterval
	})
	if !isSustained {
		return true
	}
	if e.isWaitingForQuorum = q.waitingCount.Add(1) <= maxQuorumWaitCount; !e.isWaitingForQuorum {
		q.waitingCount.Add(-1)
		e.client.shedRequests.Inc()
	}
	return e.isWaitingForQuorum
}
