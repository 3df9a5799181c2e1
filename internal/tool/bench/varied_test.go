package bench

import (
	"math"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

func newVariedConfig() Config {
	config := newTestConfig()
	w := &config.Workload
	w.Mix, w.MaxNoteBytes, w.MaxListLimit, w.NewestShare = Mix{30, 10, 30, 10, 10, 5, 5}, 1024, 60, 0.3
	w.ListFilterShare, w.ListIndexShare, w.ListPageShare, w.Hold = 0.3, 0.3, 0.5, 4*time.Second
	return config
}

func TestVariedRunsOnLoadedData(t *testing.T) {
	for _, test := range []struct {
		shardCount int
		isRandom   bool
	}{{1, false}, {1, true}, {3, false}, {3, true}} {
		directory := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			driver := newMemoryDriver("")
			for seed := range uint64(3) {
				var group sync.WaitGroup
				for index := range test.shardCount {
					group.Go(func() {
						config := newVariedConfig()
						config.Workload.Seed, config.Workload.RandomIDs = seed, test.isRandom
						config.Workload.UniformKeys, config.SkipsFullScan = seed == 1, seed == 1
						config.Shard, config.StatePath = Shard{
							index,
							test.shardCount,
						}, filepath.Join(
							directory,
							string(rune('a'+index)),
						)
						if result := executeRun(t, driver, config); result.Violations.CountViolations() > 0 {
							t.Errorf("%+v, run %d: expected no violation, got:\n%s", test, seed, formatSummary(result))
						}
					})
				}
				group.Wait()
			}
		})
	}
}

func TestVariedDefectsAreFound(t *testing.T) {
	for defect, expected := range map[string]history.Category{
		"amends only the order":  history.Lost,
		"ignores a delete":       history.StaleRead,
		"deletes only the order": history.IncompleteOrder,
		"ignores a filter":       history.WrongValue,
		"narrows a filter":       history.StaleRead,
		"skips too many rows":    history.StaleRead,
		"skips too few rows":     history.StaleRead,
		"skips a row in a list":  history.StaleRead,
	} {
		t.Run(defect, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if result := executeRun(t, newMemoryDriver(defect), newVariedConfig()); result.Violations.Counts[expected] == 0 {
					t.Errorf("expected a violation of category %q, got:\n%s", expected, formatSummary(result))
				}
			})
		})
	}
}

func TestRateClimbsWithTheSale(t *testing.T) {
	workload := newTestConfig().Workload
	workload.Rate, workload.Surge = 20_000, 4
	g := newGenerator(&workload, Shard{Count: 1})
	var counts [14]float64
	for next, ok := g.generateRequest(); ok; next, ok = g.generateRequest() {
		counts[next.scheduled/time.Second]++
	}
	for second, expected := range map[int]float64{1: 5000, 2: 8750, 3: 16_250, 5: 20_000} {
		if math.Abs(counts[second]/expected-1) > 0.05 {
			t.Errorf("second %d has %v requests, expected %v", second, counts[second], expected)
		}
	}
}
