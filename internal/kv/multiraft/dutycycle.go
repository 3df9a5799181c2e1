package multiraft

import "time"

const (
	// Reading takes at most 1/dutyDivisor of the time, and so of one CPU and of the disk.
	dutyDivisor = 12
	// The backlog is read at least minCatchUpFactor times as fast as the log grows, so it always shrinks.
	minCatchUpFactor = 2
	maxCreditBytes   = sendWindowBytes
	// timerSlack is how much of a pause that was too long shortens the next ones.
	timerSlack = 2 * time.Millisecond
)

// dutyCycle paces the reads of a backlog for which no request waits. It is a pure state machine.
type dutyCycle struct {
	isReading  bool
	startTime  time.Time
	resumeTime time.Time
	// creditBytes may be read without a pause.
	creditBytes int
}

func (d *dutyCycle) canRead(now time.Time) bool { return !d.isReading && !now.Before(d.resumeTime) }

func (d *dutyCycle) recordLogGrowth(byteCount int) {
	d.creditBytes = min(d.creditBytes+minCatchUpFactor*byteCount, maxCreditBytes)
}

func (d *dutyCycle) startRead(now time.Time) { d.isReading, d.startTime = true, now }

// finishRead returns the pause before the next read.
func (d *dutyCycle) finishRead(now time.Time, byteCount int) time.Duration {
	if d.isReading = false; byteCount <= d.creditBytes {
		d.creditBytes -= byteCount
		return 0
	}
	lateness := min(d.startTime.Sub(d.resumeTime), timerSlack)
	d.resumeTime = d.startTime.Add(dutyDivisor*now.Sub(d.startTime) - lateness)
	return max(d.resumeTime.Sub(now), 0)
}
