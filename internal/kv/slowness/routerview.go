package slowness

import (
	"fmt"
	"slices"
	"time"
)

const (
	// LateResponseDelay is the response time from which a router counts a short read as late.
	LateResponseDelay = 50 * time.Millisecond
	// ProbePeriod is the interval between the reports of a router that probes stores.
	ProbePeriod = 400 * time.Millisecond
	// ProbesPerPeriod is what all routers together send to one store. With 1% packet loss, two of them are late.
	ProbesPerPeriod = 100
	// Suspects share the probes of minProbedStoreCount stores, or of one in probedStoreDivisor if that is more.
	minProbedStoreCount = 12
	probedStoreDivisor  = 8

	windowPeriods = 8
	// A store is slow if probes were late in minLatePeriods of the window. One pause spans at most two.
	minLatePeriods = 3
	// A share of late responses is an outlier above minLateShare plus lateShareFactor times the baseline.
	minLateShare    = 0.004
	lateShareFactor = 3
	// minBaselineCount keeps a few timeouts of writes, whose timely responses are not counted, from raising the baseline.
	minBaselineCount = 1 / minLateShare
	// Requests queue for a store if over minQueuedShare are late, beyond the baseline, in minQueuedPeriods of the window.
	minQueuedShare   = 0.05
	minQueuedPeriods = windowPeriods / 2
	// suspicionDuration is how long routers probe a store after its last outlier.
	suspicionDuration = 5 * time.Second
	// The planner has reliefTimeout to relieve an overloaded store with late probes. After that the store is slow.
	reliefTimeout = 10 * time.Second
	// overloadDuration lets the backlog of an overload drain, and its late probes leave the window.
	overloadDuration = 5 * time.Second
)

// DivideProbes returns how many probes a router sends to each suspect in one period, and after which fraction of its reports.
// A stall can make all stores suspects, so the probes must grow neither with routerCount nor with probedCount. See journal/fleet-limits.md.
func DivideProbes(routerCount, probedCount, storeCount int) (probeCount uint32, reportShare float64) {
	routerCount = max(1, routerCount)
	totalCount := min(ProbesPerPeriod, ProbesPerPeriod*max(minProbedStoreCount, storeCount/probedStoreDivisor)/max(1, probedCount))
	if routerCount <= totalCount {
		return uint32((totalCount + routerCount - 1) / routerCount), 1
	}
	// A router probes for ProbePeriod after such a report, and waits for a second after any other.
	timeShare := float64(totalCount) / float64(routerCount)
	return 1, timeShare / (timeShare + (1-timeShare)*ProbePeriod.Seconds())
}

// ProbeBudget enforces twice ProbesPerPeriod even if DivideProbes has too low a routerCount, as after a failover of the controller.
// The zero value is full.
type ProbeBudget struct{ fullTime time.Time }

// Allows reports whether one more router may send probeCount probes to each suspect, and then counts them.
func (b *ProbeBudget) Allows(now time.Time, probeCount uint32) bool {
	debt := max(0, b.fullTime.Sub(now)) + time.Duration(probeCount)*ProbePeriod/(2*ProbesPerPeriod)
	if debt > ProbePeriod {
		return false
	}
	b.fullTime = now.Add(debt)
	return true
}

// Responses counts the responses of one store. Those that timed out are late.
type Responses struct{ Count, LateCount uint64 }

func (r *Responses) add(other Responses) {
	r.Count, r.LateCount = r.Count+other.Count, r.LateCount+other.LateCount
}

func (r Responses) getLateShare() float64 {
	return float64(r.LateCount) / float64(max(1, r.Count, r.LateCount))
}

func (r Responses) IsOutlier(baseline float64) bool {
	return r.getLateShare() > minLateShare+lateShareFactor*baseline
}

// responseWindow holds the responses of the last windowPeriods periods.
type responseWindow struct {
	periods [windowPeriods]Responses // The newest first.
	endTime time.Time                // Of periods[0].
}

func (w *responseWindow) advance(now time.Time) {
	if now.Sub(w.endTime) >= windowPeriods*ProbePeriod {
		*w = responseWindow{endTime: now}
	}
	for ; !now.Before(w.endTime); w.endTime = w.endTime.Add(ProbePeriod) {
		copy(w.periods[1:], w.periods[:])
		w.periods[0] = Responses{}
	}
}

func (w *responseWindow) sum(now time.Time) (total Responses, latePeriodCount int) {
	w.advance(now)
	for _, period := range w.periods {
		if total.add(period); period.LateCount > 0 {
			latePeriodCount++
		}
	}
	return total, latePeriodCount
}

// getSustainedShare returns the late share if it is an outlier that spans minLatePeriods, and otherwise 0.
func (w *responseWindow) getSustainedShare(now time.Time, baseline float64) float64 {
	if total, latePeriodCount := w.sum(now); latePeriodCount >= minLatePeriods && total.IsOutlier(baseline) {
		return total.getLateShare()
	}
	return 0
}

// RouterView judges one store by the response times that all routers report. They include packet loss and
// queues in the network, which the store cannot measure. The zero value is a store that is not slow.
//
// Late requests only make the store a suspect, because they may have waited for a lock or the disk. Probes, which
// the store answers at once, decide. They continue while it leads nothing, so its leaderships do not oscillate.
// See journal/gray-failures.md.
type RouterView struct {
	requests, probes responseWindow
	loss             lossView
	// requestBaseline is the median store's share of late requests. On noisy hosts it exceeds that of the probes, which wait for no follower.
	requestBaseline float64
	outlierTime     time.Time
	slowTime        time.Time
	overloadTime    time.Time
	referenceTime   time.Time // See selectProbedStores.
	// See reviewCapacity.
	takeoverTime, strainTime time.Time
	wasSlow                  bool
	// The probes have been late from lateStartTime to lateEndTime, without a gap of a whole window.
	lateStartTime, lateEndTime time.Time
	lateShare                  float64 // Of the symptom at lateEndTime.
	// When admitStores last admitted the store, and its highest lateShare since it became slow.
	admissionTime time.Time
	admittedShare float64
}

// Record adds one router's report. baseline is a recent result of JudgeStores.
func (v *RouterView) Record(now time.Time, requests, probes Responses, baseline float64) {
	v.recordResponses(now, &v.requests, requests, max(baseline, v.requestBaseline))
	v.recordResponses(now, &v.probes, probes, baseline)
}

func (v *RouterView) recordResponses(now time.Time, window *responseWindow, added Responses, baseline float64) {
	window.advance(now)
	if window.periods[0].add(added); added.LateCount == 0 {
		return
	}
	if total, _ := window.sum(now); total.IsOutlier(baseline) {
		v.outlierTime = now
	}
}

// NeedsProbes reports whether routers should probe the store.
func (v *RouterView) NeedsProbes(now time.Time) bool {
	return now.Sub(v.outlierTime) < suspicionDuration || now.Sub(v.slowTime) < minHoldTime+suspicionDuration
}

// RecordOverload notes that the store has excess load that the planner can divide. That load can saturate its network, and
// would saturate that of its successors too, until all stores are slow. See journal/router-queues.md.
func (v *RouterView) RecordOverload(now time.Time) { v.overloadTime = now }

// findSymptom returns why the store should be slow, or "".
func (v *RouterView) findSymptom(now time.Time, baseline float64) string {
	var reason string
	lateShare := v.probes.getSustainedShare(now, baseline)
	lostShare := v.loss.probed.getSustainedShare(now, v.loss.baseline)
	if lostShare > 0 {
		reason = fmt.Sprintf("%.1f%% of the routers' packets to it are lost", 100*lostShare)
	} else if lateShare > 0 {
		reason = fmt.Sprintf("%.1f%% of the routers' probes take over %v", 100*lateShare, LateResponseDelay)
	} else {
		return ""
	}
	if now.Sub(v.lateEndTime) > windowPeriods*ProbePeriod {
		v.lateStartTime = now
	}
	v.lateEndTime, v.lateShare = now, max(lateShare, lostShare)
	hasLoss := lostShare > 0 && lateShare < maxFaultyLateShare
	if !hasLoss && v.awaitsCapacity(now) || now.Sub(v.overloadTime) < overloadDuration && now.Sub(v.lateStartTime) < reliefTimeout {
		return ""
	}
	v.slowTime = now
	return reason
}

// HasQueue reports whether the routers' requests wait, in the store or on the way to it.
func (v *RouterView) HasQueue(now time.Time, baseline float64) bool {
	awaitsRelief := now.Sub(v.lateEndTime) < ProbePeriod && v.slowTime.Before(v.lateEndTime)
	return awaitsRelief || v.hasLateRequests(now, max(baseline, min(v.requestBaseline, minQueuedShare)))
}

func (v *RouterView) hasLateRequests(now time.Time, baseline float64) bool {
	total, latePeriodCount := v.requests.sum(now)
	return latePeriodCount >= minQueuedPeriods && total.getLateShare() > minQueuedShare+lateShareFactor*baseline
}

// getBaseline returns the median store's share of late responses. Routers that are slow themselves
// raise it, and a minority of lossy stores does not.
func getBaseline(now time.Time, views []*RouterView) float64 {
	return getMedianShare(now, views, func(v *RouterView) (_, _ *responseWindow) { return &v.requests, &v.probes })
}

// getRequestBaseline returns the lower median of the stores' shares of late requests.
func getRequestBaseline(now time.Time, views []*RouterView) float64 {
	if len(views) == 0 {
		return 0
	}
	shares := make([]float64, len(views))
	for index, view := range views {
		requests, _ := view.requests.sum(now)
		shares[index] = float64(requests.LateCount) / max(minBaselineCount, float64(requests.Count))
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/2]
}

type windowSelector func(*RouterView) (requests, probes *responseWindow)

// getMedianShare takes a store's share from the second of its windows, unless that is empty. The requests
// that a store lacks for minBaselineCount count with the result of getReferenceShare.
func getMedianShare(now time.Time, views []*RouterView, getWindows windowSelector) float64 {
	if len(views) == 0 {
		return 0
	}
	shares, referenceShare := make([]float64, len(views)), getReferenceShare(now, views, getWindows)
	for index, view := range views {
		requestWindow, probeWindow := getWindows(view)
		requests, _ := requestWindow.sum(now)
		probes, _ := probeWindow.sum(now)
		measuredFraction := min(1, float64(requests.Count)/minBaselineCount)
		if shares[index] = measuredFraction*requests.getLateShare() + (1-measuredFraction)*referenceShare; probes.Count > 0 {
			shares[index] = probes.getLateShare()
		}
	}
	slices.Sort(shares)
	return shares[max(0, min(len(shares)/2, len(shares)-2))] // The worse of two stores is not its own baseline.
}
