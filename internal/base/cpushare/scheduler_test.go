package cpushare

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = 50 * time.Microsecond

// simulatedProcess has one CPU on synctest's clock, where a computation is a sleep.
type simulatedProcess struct {
	*Scheduler
	cpuTime, diskReadCount        atomic.Int64
	runningCount, maxRunningCount atomic.Int64
	tasks                         sync.WaitGroup
	ctx                           context.Context
}

// runProcess runs the tasks that start adds for 2 s, beside requests that take requestShare of the CPU.
func runProcess(t *testing.T, requestShare float64, start func(*simulatedProcess)) *simulatedProcess {
	return runProcessFor(t, 2*time.Second, requestShare, start)
}

func runProcessFor(t *testing.T, duration time.Duration, requestShare float64, start func(*simulatedProcess)) *simulatedProcess {
	p := &simulatedProcess{}
	synctest.Test(t, func(t *testing.T) {
		p.Scheduler = NewScheduler(Config{
			CPULimit: 1, GetCPUTime: func() time.Duration { return time.Duration(p.cpuTime.Load()) },
			CountDiskReads: func() int { return int(p.diskReadCount.Load()) },
		})
		var cancel context.CancelFunc
		p.ctx, cancel = context.WithTimeout(t.Context(), duration)
		defer cancel()
		start(p)
		for ; requestShare > 0 && p.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			p.RecordRequest()
			p.cpuTime.Add(int64(scale(time.Millisecond, requestShare)))
		}
		p.tasks.Wait()
	})
	return p
}

func (p *simulatedProcess) compute() {
	if count := p.runningCount.Add(1); count > p.maxRunningCount.Load() {
		p.maxRunningCount.Store(count)
	}
	time.Sleep(stepDuration)
	p.cpuTime.Add(int64(stepDuration))
	p.runningCount.Add(-1)
}

// startTasks returns the steps of each task, which are valid once runProcess has returned.
func (p *simulatedProcess) startTasks(class Class, count int, step func()) []int {
	stepCounts := make([]int, count)
	for index := range stepCounts {
		p.tasks.Go(func() {
			task := p.NewTask(class)
			defer task.Pause()
			for task.Checkpoint(); p.ctx.Err() == nil; task.Checkpoint() {
				step()
				stepCounts[index]++
			}
		})
	}
	return stepCounts
}

func getShare(stepCounts ...int) (share float64) {
	for _, count := range stepCounts {
		share += float64(count) * stepDuration.Seconds() / 2
	}
	return share
}

func TestShareFollowsTheRequests(t *testing.T) {
	for requestShare, expected := range map[float64]float64{0: 1, 0.01: 0.79, 0.5: 0.3, 0.95: minShare} {
		var stepCounts []int
		p := runProcess(t, requestShare, func(p *simulatedProcess) { stepCounts = p.startTasks(Bulk, 16, p.compute) })
		require.InDelta(t, expected, getShare(stepCounts...), 0.04, "request share %v", requestShare)
		require.EqualValues(t, 1, p.maxRunningCount.Load())
		// The run ends inside a round, and a turn ends inside a slice.
		require.LessOrEqual(t, slices.Max(stepCounts)-slices.Min(stepCounts), int(turnDuration/stepDuration)*3/2, stepCounts)

		// At minShare, 10% of a task's steps exceed 1.5 turns only from 6 s on.
		runProcessFor(t, 8*time.Second, requestShare, func(p *simulatedProcess) { stepCounts = p.startTasks(Bulk, 16, p.compute) })
		require.InEpsilon(t, slices.Max(stepCounts), slices.Min(stepCounts), 0.1, stepCounts)
	}
}

func TestClassesShareEqually(t *testing.T) {
	for _, counts := range [][2]int{{16, 1}, {1, 16}} {
		var bulkSteps, backgroundSteps []int
		runProcess(t, 0.6, func(p *simulatedProcess) {
			bulkSteps, backgroundSteps = p.startTasks(Bulk, counts[0], p.compute), p.startTasks(Background, counts[1], p.compute)
		})
		require.InDelta(t, 0.1, getShare(bulkSteps...), 0.015)
		require.InDelta(t, 0.1, getShare(backgroundSteps...), 0.015)
	}
}

func TestPreferredBulkGetsHalfOfTheBulkTime(t *testing.T) {
	var bulkSteps, preferredSteps []int
	p := runProcess(t, 0.4, func(p *simulatedProcess) {
		bulkSteps, preferredSteps = p.startTasks(Bulk, 16, p.compute), p.startTasks(PreferredBulk, 1, p.compute)
	})
	require.InDelta(t, 0.2, getShare(bulkSteps...), 0.03)
	require.InDelta(t, 0.2, getShare(preferredSteps...), 0.03)
	require.InDelta(t, 0.8, p.GetUsedTime(Bulk).Seconds(), 0.1)
}

func TestBackgroundIsLimitedOnlyBesideRequests(t *testing.T) {
	for _, test := range []struct {
		requestShare, expectedBulk, expectedBackground float64
		bulkCount                                      int
	}{
		{expectedBackground: 1},
		{requestShare: 0.2, expectedBackground: maxBackgroundShare},
		{requestShare: 0.4, bulkCount: 1, expectedBulk: 0.4 - maxBackgroundShare, expectedBackground: maxBackgroundShare},
		{requestShare: 0.4, bulkCount: 16, expectedBulk: 0.4 - maxBackgroundShare, expectedBackground: maxBackgroundShare},
		{requestShare: 0.2, bulkCount: 2, expectedBulk: 0.6 - maxBackgroundShare, expectedBackground: maxBackgroundShare},
	} {
		var bulkSteps, backgroundSteps []int
		runProcess(t, test.requestShare, func(p *simulatedProcess) {
			bulkSteps, backgroundSteps = p.startTasks(Bulk, test.bulkCount, p.compute), p.startTasks(Background, 2, p.compute)
		})
		require.InDelta(t, test.expectedBulk, getShare(bulkSteps...), 0.03, "%+v", test)
		require.InDelta(t, test.expectedBackground, getShare(backgroundSteps...), 0.03, "%+v", test)
	}
}

func TestShortTurnsAreCharged(t *testing.T) {
	turnCount := 0
	runProcess(t, 0.2, func(p *simulatedProcess) {
		p.tasks.Go(func() {
			for ; p.ctx.Err() == nil; turnCount++ {
				p.WaitForShortTurn(Background)
				p.compute()
			}
		})
	})
	require.InDelta(t, maxBackgroundShare, getShare(turnCount), 0.03)
}

func TestInteractiveTaskWaitsForNoTurn(t *testing.T) {
	var stepCounts []int
	runProcess(t, 0.95, func(p *simulatedProcess) {
		p.startTasks(Bulk, 16, p.compute)
		stepCounts = p.startTasks(Interactive, 1, p.compute)
	})
	require.InDelta(t, 1, getShare(stepCounts...), 0.01)
}

func TestBlockedTaskLosesItsTurn(t *testing.T) {
	var stepCounts []int
	runProcess(t, 0, func(p *simulatedProcess) {
		p.startTasks(Bulk, 2, func() { time.Sleep(500 * time.Millisecond) })
		abandoned := p.NewTask(Bulk)
		abandoned.Checkpoint()
		stepCounts = p.startTasks(Bulk, 1, p.compute)
	})
	require.InDelta(t, 1, getShare(stepCounts...), 0.03)
}

func TestDiskReadsOverlap(t *testing.T) {
	var stepCounts []int
	runProcess(t, 0.2, func(p *simulatedProcess) {
		stepCounts = p.startTasks(Bulk, 8, func() {
			p.diskReadCount.Add(1)
			p.NotifyDiskRead()
			time.Sleep(time.Millisecond)
			p.diskReadCount.Add(-1)
			p.compute()
		})
	})
	require.Greater(t, getShare(stepCounts...), 0.25, "one task at a time would have a share of 0.05")
}

func TestStatementBecomesBulkByItsSteps(t *testing.T) {
	s := NewScheduler(Config{})
	statement := FindStatement(WithStatement(t.Context(), s.NewStatement()))
	statement.CountSteps(BulkStepCount - 1)
	require.False(t, statement.IsBulk())
	statement.CountSteps(1)
	require.True(t, statement.IsBulk())
	statement.End()
	require.False(t, statement.IsBulk())
	require.Zero(t, s.requestCount.Load())
	require.Positive(t, s.GetUsedTime(Bulk))
	require.Empty(t, s.running)

	statement.End()
	require.EqualValues(t, 1, s.requestCount.Load())

	absent := FindStatement(t.Context())
	absent.CountSteps(BulkStepCount)
	require.False(t, absent.IsBulk())
}
