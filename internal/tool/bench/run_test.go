package bench

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// The runs in this file use synctest's clock, so their latencies are exact.

func newTestConfig() Config {
	workload := NewSaleWorkload()
	workload.Rate, workload.SellerCount, workload.PreloadCount, workload.HotPreloadCount = 1000, 200, 2000, 100
	workload.Warmup, workload.Before, workload.Ramp, workload.Hold = time.Second, time.Second, 2*time.Second, 10*time.Second
	return Config{Workload: workload, ScanInterval: 4 * time.Second}
}

func executeRun(t *testing.T, driver Driver, config Config) *Result {
	run, err := NewRun(driver, config)
	if err != nil {
		t.Fatal(err)
	}
	defer run.Close()
	result, err := run.Execute(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func formatSummary(result *Result) string {
	var text strings.Builder
	result.PrintSummary(&text)
	return text.String()
}

func TestCorrectDatabasePasses(t *testing.T) {
	for name, modify := range map[string]func(*Workload){
		"sale":      func(*Workload) {},
		"no data":   func(w *Workload) { w.PreloadCount, w.HotPreloadCount = 0, 0 },
		"insert":    func(w *Workload) { w.Mix, w.WithoutItems = Mix{placeRequest: 1}, true },
		"read":      func(w *Workload) { w.Mix = Mix{readRequest: 1} },
		"hot row":   func(w *Workload) { w.Mix, w.SingleRow = Mix{updateRequest: 9, readRequest: 1}, true },
		"changing":  func(w *Workload) { w.HotSellerCount, w.ChangeEvery, w.ToggleEvery = 2, 3*time.Second, 4*time.Second },
		"wide rows": func(w *Workload) { w.NoteBytes = 8192 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				modify(&config.Workload)
				result := executeRun(t, newMemoryDriver(""), config)
				if result.Violations.CountViolations() > 0 || math.Abs(result.Summary.RequestsPerSecond-1000) > 30 || result.Checked.Operations < 14_000 {
					t.Errorf("expected no violation at 1000 requests/s, got:\n%s", formatSummary(result))
				}
			})
		})
	}
}

func TestDefectsAreFound(t *testing.T) {
	for defect, expected := range map[string]history.Category{
		"acknowledges without applying": history.Lost,
		"refuses an applied write":      history.RefusedButPresent,
		"applies an update twice":       history.Doubled,
		"corrupts a column":             history.WrongValue,
		"drops an item":                 history.IncompleteOrder,
		"reads an old version":          history.NotLinearizable,
		"cannot find a row by key":      history.StaleRead,
		"skips a row in a list":         history.StaleRead,
		"returns an empty list":         history.StaleRead,
		"reorders a list":               history.WrongValue,
		"skips a row in its first scan": history.StaleRead,
		"scans a row twice":             history.Doubled,
		"scans a row under another key": history.Misplaced,
	} {
		t.Run(defect, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				result := executeRun(t, newMemoryDriver(defect), newTestConfig())
				if result.Violations.Counts[expected] == 0 || result.Summary.Held {
					t.Errorf("expected a violation of category %q, got:\n%s", expected, formatSummary(result))
				}
			})
		})
	}
}

func TestHotShareFollowsThePhases(t *testing.T) {
	workload := newTestConfig().Workload
	workload.Rate, workload.ZipfExponent, workload.ToggleEvery = 50_000, 0, 6*time.Second
	g := newGenerator(&workload, Shard{Count: 1})
	var hotCounts, counts [14]float64
	for next, ok := g.generateRequest(); ok; next, ok = g.generateRequest() {
		if second := next.scheduled / time.Second; next.kind.isWrite() {
			if counts[second]++; next.isHot {
				hotCounts[second]++
			}
		}
		g.finishRequest(&next, true)
	}
	for second, expected := range map[int]float64{1: 0, 2: 0.0875, 3: 0.2625, 4: 0.35, 7: 0.35, 8: 0, 13: 0} {
		if share := hotCounts[second] / counts[second]; math.Abs(share-expected) > 0.015 {
			t.Errorf("second %d: the hot seller has %.3f of the writes, expected %.3f", second, share, expected)
		}
	}
}

func TestHotSellerOffsetMovesTheSaleAndItsPreload(t *testing.T) {
	workload := newTestConfig().Workload
	workload.SellerCount, workload.HotSellerOffset, workload.HotPreloadCount = 100, 5, 5000
	g := newGenerator(&workload, Shard{Count: 1})
	if count := g.preloadCounts[FirstHotSeller+5]; count < 5000 || g.preloadCounts[FirstHotSeller] >= 5000 {
		t.Errorf("seller 93 has %d preloaded orders and seller 88 has %d, expected 5000 only for the first", count, g.preloadCounts[FirstHotSeller])
	}
	for next, ok := g.generateRequest(); ok; next, ok = g.generateRequest() {
		if next.isHot != (next.key.Seller == FirstHotSeller+5) {
			t.Fatalf("a request of seller %d has isHot %v", next.key.Seller, next.isHot)
		}
	}
	if workload.HotSellerOffset = 20; workload.Validate() == nil {
		t.Error("Validate accepted hot seller 108 among 100 sellers")
	}
}

// stallingDriver blocks all point reads during one interval.
type stallingDriver struct {
	*memoryDriver
	from, until time.Time
}

func (d *stallingDriver) Connect(int) (Client, error) { return d, nil }

func (d *stallingDriver) ReadOrder(key OrderKey, visit func(*Order)) error {
	if time.Now().After(d.from) {
		time.Sleep(time.Until(d.until))
	}
	return d.memoryDriver.ReadOrder(key, visit)
}

// A closed loop would record only one slow request for each connection.
func TestStallCountsForEveryScheduledRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.StartAt = time.Now().Add(time.Minute)
		driver := &stallingDriver{newMemoryDriver(""), config.StartAt.Add(5 * time.Second), config.StartAt.Add(7500 * time.Millisecond)}
		result := executeRun(t, driver, config)
		if median := result.Timeline[5].Other.PointReads.GetQuantile(0.5); median < 1900*time.Millisecond || median > 2200*time.Millisecond {
			t.Errorf("the median read of second 5 took %s, expected about 2s", median)
		}
		for _, gate := range result.Summary.Gates {
			if expected := gate.Name != "point-read p99" && gate.Name != "longest request"; gate.Passed != expected {
				t.Errorf("gate %+v: expected passed=%t", gate, expected)
			}
		}
	})
}

func TestShardsMerge(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		driver, paths := newMemoryDriver(""), make([]string, 3)
		var group sync.WaitGroup
		startAt := time.Now().Add(time.Minute)
		for index := range paths {
			paths[index] = filepath.Join(directory, fmt.Sprintf("%d.json", index))
			group.Go(func() {
				config := newTestConfig()
				config.Workload.Mix[listRequest] = 10
				config.Shard, config.StartAt = Shard{index, len(paths)}, startAt
				if err := executeRun(t, driver, config).WriteFile(paths[index]); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		merged, err := MergeResultFiles(paths)
		if err != nil {
			t.Fatal(err)
		}
		orderCount := 0
		for _, orders := range driver.orders {
			orderCount += len(orders)
		}
		if merged.Violations.CountViolations() > 0 || math.Abs(merged.Summary.RequestsPerSecond-1000) > 30 || merged.Checked.Orders != orderCount {
			t.Errorf("expected no violation, 1000 requests/s and %d orders, got:\n%s", orderCount, formatSummary(merged))
		}
		for _, invalid := range [][]string{paths[:2], {paths[0], paths[1], paths[1]}} {
			if _, err := MergeResultFiles(invalid); err == nil {
				t.Errorf("merging %v succeeded, expected an error", invalid)
			}
		}
	})
}

func TestShardWeightScalesTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Shard, config.ShardWeight = Shard{0, 2}, 1.5
		if rate := executeRun(t, newMemoryDriver(""), config).Summary.RequestsPerSecond; math.Abs(rate-750) > 30 {
			t.Errorf("got %.0f requests/s, expected 750", rate)
		}
		for _, config.ShardWeight = range []float64{-1, 2.5, math.NaN()} {
			if _, err := NewRun(newMemoryDriver(""), config); err == nil {
				t.Errorf("weight %g was accepted, expected an error", config.ShardWeight)
			}
		}
	})
}

func TestSearchHeldRate(t *testing.T) {
	for _, capacity := range []int{37, 1000, 12_345} {
		result, err := SearchHeldRate(t.Context(), 1000, 0.05, func(_ context.Context, rate int) (*Result, error) {
			return &Result{Workload: Workload{Rate: rate}, Summary: Summary{Held: rate <= capacity}}, nil
		})
		if err != nil || result.Workload.Rate > capacity || float64(result.Workload.Rate)*1.05 < float64(capacity) {
			t.Errorf("capacity %d: got %+v, %v", capacity, result, err)
		}
	}
	if _, err := SearchHeldRate(t.Context(), 1000, 0.05, func(context.Context, int) (*Result, error) { return &Result{}, nil }); err == nil {
		t.Error("a search in which no rate holds succeeded")
	}
}

func TestHistogramBoundsEachLatency(t *testing.T) {
	for latency := time.Microsecond; latency < 2*time.Minute; latency += latency/50 + 1 {
		var histogram Histogram
		histogram.record(latency)
		if bound := histogram.GetQuantile(0.99); bound < latency || bound > latency+latency/64+time.Microsecond {
			t.Fatalf("latency %s is reported as %s", latency, bound)
		}
	}
}

func TestGatesJudgeHotSellersSeparately(t *testing.T) {
	timeline := make([]*Second, 30)
	for index := range timeline {
		timeline[index] = &Second{}
		for range 200 {
			timeline[index].Hot.Writes.record(time.Millisecond)
		}
		for range 10_000 {
			timeline[index].Other.Writes.record(time.Millisecond)
		}
	}
	for range 30 {
		timeline[25].Hot.Writes.record(60 * time.Millisecond)
		timeline[0].Other.Writes.record(time.Minute) // In the warm-up.
	}
	failed := slices.DeleteFunc(evaluateGates(timeline, 1), func(gate Gate) bool { return gate.Passed })
	if len(failed) != 1 || failed[0].Name != "write p99" || failed[0].Sellers != "hot" || failed[0].WindowStart != 16 {
		t.Errorf("got the failed gates %+v, expected the hot sellers' write p99 from second 16", failed)
	}
}
