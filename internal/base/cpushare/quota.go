package cpushare

import (
	"maps"
	"math"
	"strings"
	"sync"
	"time"
)

const (
	// maxQuotaCreditPeriod limits the unused share that a quota keeps.
	maxQuotaCreditPeriod = 20 * time.Millisecond
	// quotaSweepInterval is how often the unused quotas are deleted.
	quotaSweepInterval = time.Minute
)

// Share is the part of a process's CPUs that the bulk work of one account may use.
type Share struct {
	AccountKey string
	// Percent is from 1 to 100.
	Percent uint32
}

// Quotas holds each account's work to its Share. The zero value is ready, and safe for concurrent use.
type Quotas struct {
	mu        sync.Mutex
	byAccount map[string]*Quota // Guarded by mu.
	sweepTime time.Time         // Guarded by mu.
}

// Quota starts one account's jobs in order. A job starts once the cost of the earlier ones is within the share.
type Quota struct {
	mu       *sync.Mutex // That of Quotas. It guards the fields below.
	cpuCount float64
	// startTime is the earliest start of the next job.
	startTime    time.Time
	runningCount int
	waiting      []func(*Quota)
	hasTimer     bool
}

// Submit calls start, on a new goroutine, when the share of cpuLimit CPUs allows. The job must then call Release once.
func (s *Quotas) Submit(share Share, cpuLimit float64, start func(*Quota)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.Sub(s.sweepTime) > quotaSweepInterval {
		s.sweepTime = now
		maps.DeleteFunc(s.byAccount, func(_ string, q *Quota) bool {
			return q.runningCount == 0 && len(q.waiting) == 0 && q.startTime.Before(now)
		})
	}
	q := s.byAccount[share.AccountKey]
	if q == nil {
		if q = (&Quota{mu: &s.mu}); s.byAccount == nil {
			s.byAccount = map[string]*Quota{}
		}
		s.byAccount[strings.Clone(share.AccountKey)] = q
	}
	q.cpuCount, q.waiting = cpuLimit*float64(share.Percent)/100, append(q.waiting, start)
	q.startJobs()
}

// Charge delays the next jobs for cost, which a job has spent on one CPU.
func (q *Quota) Charge(cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if earliest := time.Now().Add(-cost - maxQuotaCreditPeriod); q.startTime.Before(earliest) {
		q.startTime = earliest
	}
	q.startTime = q.startTime.Add(scale(cost, 1/q.cpuCount))
}

// Release ends a job.
func (q *Quota) Release() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.runningCount--
	q.startJobs()
}

// startJobs allows one more job than the share has CPUs, because a job also waits.
func (q *Quota) startJobs() {
	for len(q.waiting) > 0 && q.runningCount <= int(math.Ceil(q.cpuCount)) && !q.hasTimer {
		if delay := time.Until(q.startTime); delay > 0 {
			q.hasTimer = true
			time.AfterFunc(delay, func() {
				q.mu.Lock()
				defer q.mu.Unlock()
				q.hasTimer = false
				q.startJobs()
			})
			return
		}
		q.runningCount++
		go q.waiting[0](q)
		q.waiting[0], q.waiting = nil, q.waiting[1:]
	}
}
