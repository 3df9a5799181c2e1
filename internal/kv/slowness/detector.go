// Package slowness decides whether a store should give up its leaderships because it
// serves much worse than its peers would.
//
// A Detector is a pure state machine: its caller measures and supplies one Observation
// for each period. Every rule compares the store with its peers, so a cluster that is
// slow or busy everywhere moves no leadership. See journal/slow-stores.md.
package slowness

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"
)

// Period is the intended interval between observations.
const Period = 200 * time.Millisecond

// RedirectsPerRelayedRequest is what a request counts that a peer relays through a tunnel. It is also in
// Observation.RequestCount, so with this weight it counts as one redirect that no request has followed.
const RedirectsPerRelayedRequest = maxRedirectsPerRequest + 1

// SaturatedUtilization is the CPU utilization from which requests queue for the CPU.
const SaturatedUtilization = 0.85

const (
	// maxRedirectsPerRequest is the highest ratio for a store that the routers reach.
	maxRedirectsPerRequest = 2
	// A delay is an outlier if it exceeds outlierFactor times the peers' median by minDelay.
	minDelay      = 30 * time.Millisecond
	outlierFactor = 2
	// A symptom counts once it has appeared in minBadPeriods of the last 8 periods, so that
	// a flush, a garbage collection or an election moves nothing.
	minBadPeriods = 6
	// A statement of several round trips that are outliers by severeDelay soon takes 2 s.
	severeDelay      = 100 * time.Millisecond
	minSeverePeriods = 4
	// Redirects have no such noise, and the requests behind them fail after 1.9 s.
	minUnreachablePeriods = 4
	// A starved store observes late, so an observation counts for the periods that it covers.
	// The limit keeps a single pause from counting as a sustained symptom.
	maxPeriodsPerObservation = 2

	// A store stays slow for a hold time after its last symptom, which may have vanished only
	// with its load. The hold time doubles if it is slow again within relapseTimeout.
	minHoldTime    = 10 * time.Second
	maxHoldTime    = 10 * time.Minute
	relapseTimeout = 10 * time.Minute
	// While too many stores are slow, only one part in urgentHoldDivisor of the hold time applies, up to minHoldTime.
	urgentHoldDivisor = 5
)

// Report is what a store tells its peers about itself. A zero delay was not measured.
type Report struct {
	RoundTrip, LogWrite time.Duration
	CPUCores            float64
}

// Peer is a store's view of one live peer in one period.
type Peer struct {
	Report Report
	// RoundTrip is the longest one, including the waits for a CPU at both ends.
	RoundTrip    time.Duration
	MinRoundTrip time.Duration
	IsSlow       bool
}

// Observation holds the measurements of one period.
type Observation struct {
	Now   time.Time
	Peers []Peer
	// LogWrite is the longest write of the Raft log.
	LogWrite time.Duration
	// TimerDelay is the longest wait of an expired timer for a CPU.
	TimerDelay               time.Duration
	CPUCores, CPUUtilization float64
	// RequestCount counts the requests that reached this store or were still unanswered there,
	// and RedirectCount those that its followers refused by naming it as the leader.
	RequestCount, RedirectCount uint64
	// Verdict is the controller's result of JudgeStores.
	Verdict Verdict
}

// Detector follows one store. Its zero value is a store that is not slow.
type Detector struct {
	// One bit for each of the last periods is set if it had the symptom.
	roundTripHistory, severeHistory, logWriteHistory, redirectHistory uint8
	sharedRoundTrips                                                  [reliefTimeout / Period]time.Duration // Of the last periods, the newest first.

	current, previous    Report
	reason               string
	previousRequestCount uint64
	observationTime      time.Time
	symptomTime          time.Time
	ownSymptomTime       time.Time // Excludes the symptoms of a Verdict.
	holdTime             time.Duration
	awaitsRequest        bool // No router has reached the store since it was found unreachable.
}

// GetReason returns why the store is slow, or "".
func (d *Detector) GetReason() string { return d.reason }

// IsUnreachable reports whether the store serves no router at all.
func (d *Detector) IsUnreachable() bool { return d.awaitsRequest }

// HasOwnSymptom reports whether the store's own measurements keep it slow, whatever the limit on slow stores.
func (d *Detector) HasOwnSymptom() bool {
	return d.reason != "" && (d.awaitsRequest || d.observationTime.Sub(d.ownSymptomTime) <= min(d.holdTime/urgentHoldDivisor, minHoldTime))
}

// HasRecovered reports whether the store would not be slow but for earlier relapses. It then
// takes the leaderships for which a store with current symptoms has no other voter.
func (d *Detector) HasRecovered() bool {
	return !d.awaitsRequest && d.observationTime.Sub(d.symptomTime) > minHoldTime
}

// GetReport covers two periods, so that a delay that hits all stores is in every report
// with which it is compared.
func (d *Detector) GetReport() Report {
	return Report{
		RoundTrip: max(d.current.RoundTrip, d.previous.RoundTrip),
		LogWrite:  max(d.current.LogWrite, d.previous.LogWrite),
		CPUCores:  (d.current.CPUCores + d.previous.CPUCores) / 2,
	}
}

// Observe ends a period.
func (d *Detector) Observe(o Observation) {
	// A slow peer lengthens one round trip of this store, and a fault of its own all of them.
	roundTrip, _ := findMedians(o.Peers, func(p Peer) time.Duration { return p.RoundTrip })
	roundTrip = max(roundTrip, o.TimerDelay) // Sparse messages can miss the pauses of a CPU quota.
	d.previous, d.current = d.current, Report{RoundTrip: roundTrip, LogWrite: o.LogWrite, CPUCores: o.CPUCores}
	leadingPeers := slices.DeleteFunc(slices.Clone(o.Peers), func(p Peer) bool { return p.IsSlow })
	peerRoundTrip := findPeerDelay(o.Peers, leadingPeers, func(p Peer) time.Duration { return p.Report.RoundTrip })
	if peerRoundTrip > 0 {
		commonRoundTrip, _ := findMedians(o.Peers, func(p Peer) time.Duration { return p.Report.RoundTrip })
		peerRoundTrip = max(peerRoundTrip, d.recordSharedRoundTrip(min(roundTrip, commonRoundTrip)))
	}
	peerLogWrite := findPeerDelay(o.Peers, leadingPeers, func(p Peer) time.Duration { return p.Report.LogWrite })
	_, peerCores := findMedians(o.Peers, func(p Peer) float64 { return p.Report.CPUCores })
	// A saturated store that gets more CPU time than its peers is hot, not starved. Its load
	// would saturate the next leader too; only the planner's splits and moves help.
	isHot := o.CPUUtilization >= SaturatedUtilization && d.GetReport().CPUCores > peerCores
	// Load cannot explain that every round trip is long while timers are not late.
	minRoundTrip, _ := findMedians(o.Peers, func(p Peer) time.Duration { return p.MinRoundTrip })
	isOwnFault := !isHot || IsOutlier(minRoundTrip-severeDelay, max(peerRoundTrip, o.TimerDelay/outlierFactor))
	isLate, isSevere := IsOutlier(roundTrip, peerRoundTrip), IsOutlier(roundTrip-severeDelay, peerRoundTrip)

	for range d.countPeriods(o.Now) {
		isSustained := recordSymptom(&d.roundTripHistory, minBadPeriods, isOwnFault && isLate)
		if recordSymptom(&d.severeHistory, minSeverePeriods, isOwnFault && isSevere) || isSustained {
			d.recordOwnSymptom(o.Now, describeDelay("round trips", roundTrip, peerRoundTrip))
		}
	}
	// A write that spans a wait for the CPU says nothing about the disk.
	isDiskSlow := IsOutlier(o.LogWrite, peerLogWrite) && (o.TimerDelay <= 0 || IsOutlier(o.LogWrite, o.TimerDelay))
	if recordSymptom(&d.logWriteHistory, minBadPeriods, !isHot && isDiskSlow) {
		d.recordOwnSymptom(o.Now, describeDelay("log writes", o.LogWrite, peerLogWrite))
	}
	// A router with a stale route follows each redirect with a request to the leader. One that
	// waits for the leader's answer causes a redirect in each period.
	// A follower reports its redirects up to a period after the leader has counted their requests.
	isBypassed := o.RedirectCount > maxRedirectsPerRequest*max(o.RequestCount, d.previousRequestCount)
	d.previousRequestCount = o.RequestCount
	if recordSymptom(&d.redirectHistory, minUnreachablePeriods, isBypassed) {
		d.recordOwnSymptom(o.Now, "routers cannot reach it")
		d.awaitsRequest = o.RequestCount == 0
	} else if o.RequestCount > 0 {
		d.awaitsRequest = false
	}
	// The peers' reports enforce the limit while no controller judges.
	hasManySlowPeers := len(o.Peers) > 0 && (len(o.Peers)-len(leadingPeers))*slowStoreDivisor >= len(o.Peers)
	if o.Verdict.Reason != "" {
		d.markSlow(o.Now, o.Verdict.Reason)
	} else if (o.Verdict.IsOverLimit || hasManySlowPeers && o.Now.Sub(d.symptomTime) > minHoldTime/urgentHoldDivisor) && !d.HasOwnSymptom() {
		d.reason = ""
	}
	if quietTime := o.Now.Sub(d.symptomTime); quietTime > d.holdTime && (!d.awaitsRequest || quietTime > maxHoldTime) {
		d.reason, d.awaitsRequest = "", false
	}
}

// recordSharedRoundTrip returns the longest round trip that the store and most of its peers have sustained within reliefTimeout.
// After their overload, the last store with a backlog is not faulty, and its handover would overload the others again.
func (d *Detector) recordSharedRoundTrip(roundTrip time.Duration) (longest time.Duration) {
	copy(d.sharedRoundTrips[1:], d.sharedRoundTrips[:])
	d.sharedRoundTrips[0] = roundTrip
	for start := range len(d.sharedRoundTrips) - minBadPeriods + 1 {
		longest = max(longest, slices.Min(d.sharedRoundTrips[start:start+minBadPeriods]))
	}
	return longest
}

// countPeriods returns how many periods the observation at now covers.
func (d *Detector) countPeriods(now time.Time) int {
	elapsed := now.Sub(cmp.Or(d.observationTime, now))
	d.observationTime = now
	return min(max(int(elapsed.Round(Period)/Period), 1), maxPeriodsPerObservation)
}

func (d *Detector) recordOwnSymptom(now time.Time, reason string) {
	d.ownSymptomTime = now
	d.markSlow(now, reason)
}

func (d *Detector) markSlow(now time.Time, reason string) {
	if d.reason == "" {
		if now.Sub(d.symptomTime) > d.holdTime+relapseTimeout {
			d.holdTime = 0
		}
		d.reason, d.holdTime = reason, min(max(2*d.holdTime, minHoldTime), maxHoldTime)
	}
	d.symptomTime = now
}

// recordSymptom adds a period to history, and reports whether the symptom is present and sustained.
func recordSymptom(history *uint8, minCount int, isPresent bool) bool {
	if *history <<= 1; isPresent {
		*history |= 1
	}
	return isPresent && bits.OnesCount8(*history) >= minCount
}

// IsOutlier reports whether delay is a symptom beside peerDelay, which is zero if it was not measured.
func IsOutlier(delay, peerDelay time.Duration) bool {
	return peerDelay > 0 && delay > minDelay+outlierFactor*peerDelay
}

func describeDelay(operations string, delay, peerDelay time.Duration) string {
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("its %s take %v, and its peers' %v", operations, delay.Round(precision), peerDelay.Round(precision))
}

// findPeerDelay returns the upper median delay of peers, or that of leadingPeers if it is higher. Those that lead nothing answer at once.
func findPeerDelay(peers, leadingPeers []Peer, getDelay func(Peer) time.Duration) time.Duration {
	_, delay := findMedians(peers, getDelay)
	_, leadingDelay := findMedians(leadingPeers, getDelay)
	return max(delay, leadingDelay)
}

// findMedians returns the lower and the upper median of the nonzero values, or zeros.
func findMedians[T time.Duration | float64](peers []Peer, getValue func(Peer) T) (lower, upper T) {
	values := make([]T, 0, len(peers))
	for _, p := range peers {
		if value := getValue(p); value > 0 {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return 0, 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}
