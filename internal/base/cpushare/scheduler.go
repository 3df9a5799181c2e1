// Package cpushare keeps long computations from delaying the requests of their process.
//
// The Go scheduler has no priorities, and preempts a goroutine only after 10 ms. So long work runs as
// a Task, which computes in short slices and lets all other goroutines run after each. Tasks of
// other classes than Interactive also take turns: one runs on each CPU, and together they get only the
// CPU time that the requests leave, but never less than minShare. See journal/scheduling-classes.md.
//
// No result may depend on it. A Task that blocks or is abandoned delays the others by turnTimeout.
package cpushare

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// Class is the priority of a Task. Work that is no Task, such as a point read, has the highest.
// The classes that wait for a turn get equal CPU time.
type Class int

const (
	// Interactive tasks yield after each slice, but wait for no turn. The caller bounds their number.
	Interactive Class = iota
	// Bulk is work that a client waits for, such as a scan.
	Bulk
	// PreferredBulk is the part of that work that must not wait behind the rest. Its time counts as that of Bulk.
	PreferredBulk
	// Background is the process's own work, and gets at most maxBackgroundShare beside requests.
	Background
	classCount
)

const (
	// While requests arrive, turns fill the CPUs up to targetUtilization, and get at least minShare of them.
	targetUtilization = 0.8
	minShare          = 1.0 / 8
	// No client waits for Background turns, so they then get at most maxBackgroundShare.
	maxBackgroundShare = 1.0 / 8
	sharePeriod        = 50 * time.Millisecond
	// The process is idle after idlePeriod with fewer than minBusyCount requests in each sharePeriod.
	idlePeriod   = 250 * time.Millisecond
	minBusyCount = 8
	// maxRequestCount keeps a busy process from writing to shared memory for each request.
	maxRequestCount = 64
	// A task keeps its turn for slices of turnDuration in total, which saves wake-ups and cache misses.
	turnDuration = 3 * time.Millisecond
	// maxCreditPeriod limits the unused share that is kept. Timers are up to 1 ms late.
	maxCreditPeriod = 2 * time.Millisecond
	// turnTimeout is the time from the end of its slice until a task counts as blocked, and loses its turn.
	turnTimeout = 2 * time.Millisecond
	// minTurnCost stands for the messages around a very short task.
	minTurnCost = 50 * time.Microsecond
)

// Config configures a Scheduler. A zero value selects the default.
type Config struct {
	// CPULimit is the number of CPUs that the process may use, which a quota can make fractional.
	CPULimit   float64
	GetCPUTime func() time.Duration
	// Yield returns once the goroutines that wait for a CPU have run; see osutil.NewYield.
	Yield func()
	// YieldToNetwork is Yield for Rounds; see osutil.NewNetworkYield.
	YieldToNetwork func()
	// HasOneCPU makes the Interactive tasks share Rounds, instead of yielding each by itself.
	HasOneCPU bool
	// CountDiskReads returns the disk reads in progress. Each allows one more turn; see NotifyDiskRead.
	CountDiskReads func() int
}

// Scheduler shares the CPUs of one process. It has no goroutine, and is safe for concurrent use.
// Its times count from start.
type Scheduler struct {
	Rounds Rounds

	config       Config
	start        time.Time
	slices       sliceSizer
	requestCount atomic.Int32 // Since the last updateShare, up to about maxRequestCount.
	isBusy       atomic.Bool  // Was not idle at the last updateShare.
	waitingCount atomic.Int32
	usedTimes    [classCount]atomic.Int64

	mu      sync.Mutex // Guards the fields below.
	waiting [classCount][]*turn
	running []*turn
	// virtualTimes has the CPU time of each class. None lags by more than maxOverloadedSlice, so an idle class saves little.
	virtualTimes [classCount]time.Duration
	// Each turn needs budget. One of the class Background also needs backgroundBudget.
	budget, backgroundBudget budget
	maxTurnCount             int
	sample                   usageSample
	requestTime              time.Duration
	timer                    *time.Timer
	timerDeadline            time.Duration // Zero unless the timer is set.
}

type usageSample struct{ time, cpuTime, turnTime time.Duration }

// budget is a token bucket of CPU time. Turns start only while its credit is not negative.
type budget struct {
	credit, refillTime time.Duration
	share              float64 // In CPUs.
}

// refill ends any debt unless isLimited.
func (b *budget) refill(now time.Duration, isLimited bool) {
	b.credit = min(b.credit+scale(now-b.refillTime, b.share), scale(maxCreditPeriod, b.share))
	if b.refillTime = now; !isLimited {
		b.credit = 0
	}
}

// getDelay returns the time until b is worth another refill.
func (b *budget) getDelay() time.Duration {
	return min(scale(-b.credit, 1/b.share)+time.Microsecond, sharePeriod)
}

// turn is a Task's entry in Scheduler.waiting or Scheduler.running.
type turn struct {
	granted chan struct{}
	cost    time.Duration // Since it was last at the end of the queue. Guarded by Scheduler.mu.
	// deadline is when the turn is lost. It is noDeadline while its task is runnable but not in a slice.
	deadline atomic.Int64
}

const noDeadline = math.MaxInt64

// NewScheduler returns a Scheduler of an idle process.
func NewScheduler(config Config) *Scheduler {
	config.CPULimit = cmp.Or(config.CPULimit, float64(runtime.GOMAXPROCS(0)))
	if config.GetCPUTime == nil {
		config.GetCPUTime = osutil.GetProcessCPUTime
	}
	if config.Yield == nil {
		config.Yield = runtime.Gosched
	}
	if config.YieldToNetwork == nil {
		config.YieldToNetwork = runtime.Gosched
	}
	if config.CountDiskReads == nil {
		config.CountDiskReads = func() int { return 0 }
	}
	return &Scheduler{
		config: config, start: time.Now(), sample: usageSample{time: -sharePeriod}, requestTime: -idlePeriod,
		Rounds: Rounds{yield: config.YieldToNetwork, isSerial: config.HasOneCPU, budget: minRoundBudget},
	}
}

// RecordRequest notes a request whose latency matters. With few of them, turns may use all CPU time.
func (s *Scheduler) RecordRequest() {
	if s.requestCount.Load() < maxRequestCount {
		s.requestCount.Add(1)
	}
}

// NotifyDiskRead follows a rise of Config.CountDiskReads.
func (s *Scheduler) NotifyDiskRead() {
	if s.waitingCount.Load() > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.grantTurns()
	}
}

// GetUsedTime returns the total duration of the slices of class, which is Bulk or Background.
func (s *Scheduler) GetUsedTime(class Class) time.Duration {
	return time.Duration(s.usedTimes[class].Load())
}

// RegisterMetrics exports the time that the classes have used, and the tasks that wait.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	for class, name := range map[Class]string{Bulk: "bulk", Background: "background"} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "hotsplit_cpu_class_seconds_total", Help: "Time in which tasks of a class had a turn.", ConstLabels: prometheus.Labels{"class": name},
		}, func() float64 { return s.GetUsedTime(class).Seconds() })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "hotsplit_cpu_waiting_tasks", Help: "Bulk and background tasks that wait for a turn."},
		func() float64 { return float64(s.waitingCount.Load()) })
}

func (s *Scheduler) getElapsed() time.Duration { return time.Since(s.start) }

// exchangeTurn ends t, if it runs, and charges cost to class. If isRequeued, t then waits for its next turn.
func (s *Scheduler) exchangeTurn(t *turn, class Class, cost time.Duration, isRequeued bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = slices.DeleteFunc(s.running, func(other *turn) bool { return other == t })
	s.budget.credit, t.cost = s.budget.credit-cost, t.cost+cost
	if class == Background {
		s.backgroundBudget.credit -= cost
		s.usedTimes[Background].Add(int64(cost))
	} else {
		s.usedTimes[Bulk].Add(int64(cost))
	}
	s.virtualTimes[class] += cost
	for other := range s.virtualTimes {
		s.virtualTimes[other] = max(s.virtualTimes[other], s.virtualTimes[class]-maxOverloadedSlice)
	}
	if isRequeued {
		position := 0
		if cost == 0 || t.cost >= turnDuration {
			position, t.cost = len(s.waiting[class]), 0
		}
		s.waiting[class] = slices.Insert(s.waiting[class], position, t)
		s.waitingCount.Add(1)
	}
	s.grantTurns()
}

// grantTurns starts the turns that the limits allow, and sets the timer for the others.
func (s *Scheduler) grantTurns() {
	if s.waitingCount.Load() == 0 {
		return
	}
	now := s.getElapsed()
	s.updateShare(now)
	s.budget.refill(now, s.isBusy.Load())
	s.backgroundBudget.refill(now, s.isBusy.Load())
	s.running = slices.DeleteFunc(s.running, func(t *turn) bool { return t.deadline.Load() <= int64(now) })
	for limit := s.maxTurnCount + s.config.CountDiskReads(); len(s.running) < limit && s.budget.credit >= 0; {
		queue := s.selectQueue()
		if queue == nil {
			break
		}
		next := (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		s.waitingCount.Add(-1)
		next.deadline.Store(noDeadline)
		s.running = append(s.running, next)
		next.granted <- struct{}{}
	}
	switch {
	case s.waitingCount.Load() == 0:
	case s.budget.credit < 0:
		s.setTimer(now, s.budget.getDelay())
	case s.selectQueue() == nil:
		s.setTimer(now, s.backgroundBudget.getDelay())
	default:
		s.setTimer(now, turnTimeout)
	}
}

// selectQueue returns the queue of the class that is next, or nil if none may start.
func (s *Scheduler) selectQueue() (queue *[]*turn) {
	minTime := time.Duration(math.MaxInt64)
	for class := Bulk; class < classCount; class++ {
		if len(s.waiting[class]) > 0 && s.virtualTimes[class] < minTime && (class != Background || s.backgroundBudget.credit >= 0) {
			queue, minTime = &s.waiting[class], s.virtualTimes[class]
		}
	}
	return queue
}

func (s *Scheduler) setTimer(now, delay time.Duration) {
	if s.timerDeadline != 0 && s.timerDeadline <= now+delay {
		return
	}
	if s.timerDeadline = now + delay; s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.timerDeadline = 0
		s.grantTurns()
	})
}

// updateShare gives the turns what they used in the last period, plus the CPU time that was left below
// the target. So their waits for the disk, and the garbage collections that they cause, need no estimate.
func (s *Scheduler) updateShare(now time.Duration) {
	last := s.sample
	if now-last.time < sharePeriod {
		return
	}
	s.sample = usageSample{time: now, cpuTime: s.config.GetCPUTime(), turnTime: s.GetUsedTime(Bulk) + s.GetUsedTime(Background)}
	// After a period without turns, the requests may be as old as that period.
	if count := time.Duration(s.requestCount.Swap(0)); count >= maxRequestCount || count*sharePeriod >= minBusyCount*(now-last.time) {
		s.requestTime = max(last.time, now-idlePeriod+sharePeriod)
	}
	s.isBusy.Store(now-s.requestTime < idlePeriod)
	otherCPUs := float64(s.sample.cpuTime-last.cpuTime-(s.sample.turnTime-last.turnTime)) / float64(now-last.time)
	s.budget.share = max(targetUtilization*s.config.CPULimit-otherCPUs, minShare*s.config.CPULimit)
	s.backgroundBudget.share = maxBackgroundShare * s.config.CPULimit
	s.maxTurnCount = min(int(math.Ceil(s.config.CPULimit)), runtime.GOMAXPROCS(0))
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
