package cpushare

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// roundsLoad is the outcome of runRoundsLoad.
type roundsLoad struct {
	laneTimes    [laneCount]time.Duration
	requestTime  time.Duration
	maxRoundTime time.Duration
}

// runRoundsLoad runs workers that always have work on one processor, for pollCount polls that each take requestTime.
func runRoundsLoad(t *testing.T, workerCounts [laneCount]int, pollCount int, requestTime time.Duration) (load roundsLoad) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(*testing.T) {
		var mu sync.Mutex
		var roundTime time.Duration
		var startedPollCount atomic.Int64
		rounds := &NewScheduler(Config{HasOneCPU: true, YieldToNetwork: func() {
			mu.Lock()
			load.maxRoundTime, load.requestTime, roundTime = max(load.maxRoundTime, roundTime), load.requestTime+requestTime, 0
			mu.Unlock()
			startedPollCount.Add(1)
			time.Sleep(requestTime)
		}}).Rounds
		var workers sync.WaitGroup
		for lane, count := range workerCounts {
			for range count {
				workers.Go(func() {
					for startedPollCount.Load() < int64(pollCount) {
						cost := rounds.Wait(Lane(lane))
						rounds.Charge(Lane(lane), cost)
						mu.Lock()
						load.laneTimes[lane], roundTime = load.laneTimes[lane]+cost, roundTime+cost
						mu.Unlock()
					}
				})
			}
		}
		workers.Wait()
	})
	return load
}

func TestTasksShareOneBudgetBetweenPolls(t *testing.T) {
	load := runRoundsLoad(t, [laneCount]int{TaskLane: 20}, 1000, 100*time.Microsecond)
	require.LessOrEqual(t, load.maxRoundTime, 2*minRoundBudget)
	require.InEpsilon(t, 1020*minRoundBudget, load.laneTimes[TaskLane], 0.1)
}

func TestApplyGetsHalfBesideManyTasks(t *testing.T) {
	load := runRoundsLoad(t, [laneCount]int{ApplyLane: 1, TaskLane: 20}, 1000, time.Microsecond)
	require.InEpsilon(t, load.laneTimes[TaskLane], load.laneTimes[ApplyLane], 0.15)
}

func TestBudgetGrowsWithRequestTime(t *testing.T) {
	load := runRoundsLoad(t, [laneCount]int{TaskLane: 1}, 100, 10*time.Millisecond)
	require.InEpsilon(t, load.requestTime, load.laneTimes[TaskLane], 0.2)
}

func TestBudgetGrowsWithApplyBacklog(t *testing.T) {
	load := runRoundsLoad(t, [laneCount]int{ApplyLane: 1}, 200, time.Millisecond)
	require.GreaterOrEqual(t, load.maxRoundTime, maxBacklogBudget)
}

func TestBlockedTaskDoesNotDelayRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(Config{HasOneCPU: true})
		scheduler.Rounds.Charge(ApplyLane, minRoundBudget)
		require.True(t, scheduler.Rounds.MustWait())
		blocked, start := scheduler.NewTask(Interactive), time.Now()
		blocked.Checkpoint()
		for range 10 {
			scheduler.Rounds.Charge(ApplyLane, scheduler.Rounds.Wait(ApplyLane))
		}
		require.Zero(t, time.Since(start))
	})
}

func TestApplyPollsByItselfOnSeveralCPUs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTime = 5 * time.Millisecond
		rounds := &NewScheduler(Config{YieldToNetwork: func() { time.Sleep(requestTime) }}).Rounds
		rounds.Charge(TaskLane, minRoundBudget)
		require.Equal(t, minRoundBudget, rounds.Wait(ApplyLane))
		rounds.Charge(ApplyLane, minRoundBudget)
		require.False(t, rounds.MustWait())
		require.Equal(t, requestTime-freeRequestTime, rounds.Wait(ApplyLane))
	})
}
