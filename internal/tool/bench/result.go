package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// maxStartSkew limits the difference between the start times of merged shards.
const maxStartSkew = time.Second

// CheckedCounts says how much the checker examined.
type CheckedCounts struct {
	Operations    int `json:"operations"`
	Orders        int `json:"orders"`
	Items         int `json:"items"`
	ContendedRows int `json:"contended_rows"`
}

// Summary is derived from the rest of a Result and excludes the warm-up.
type Summary struct {
	// Held is set if the run was complete, passed all gates, and had no wrong answer or failed report.
	Held              bool    `json:"held"`
	WritesPerSecond   float64 `json:"writes_per_second"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	// CPUMicrosPerRequest is over all server processes; zero if not measured.
	CPUMicrosPerRequest float64 `json:"server_cpu_us_per_request,omitempty"`
	Gates               []Gate  `json:"gates"`
}

// Result is the outcome of a run, or of several shards of one run.
type Result struct {
	Summary         Summary   `json:"summary"`
	Workload        Workload  `json:"workload"`
	Shards          []int     `json:"shards"`
	ShardCount      int       `json:"shard_count"`
	ConnectionCount int       `json:"connections"`
	StartTime       time.Time `json:"start_time"`
	// Overrun is the time from the end of the schedule to the last answer.
	Overrun    time.Duration  `json:"overrun_ns"`
	Violations history.Report `json:"violations"`
	Checked    CheckedCounts  `json:"checked"`
	Errors     ErrorTally     `json:"errors,omitempty"`
	// Reports has an entry for each kind of report that ran beside the load.
	Reports map[string]*ReportTally `json:"reports,omitempty"`
	// CPUSeconds holds the CPU time of each group of processes after the warm-up.
	CPUSeconds map[string]float64 `json:"cpu_seconds,omitempty"`
	// IsCPUIncomplete is set if a measured process did not last the whole run.
	IsCPUIncomplete bool `json:"cpu_incomplete,omitempty"`
	// The spread of the first hot seller before and after the load.
	SpreadBefore *Spread   `json:"spread_before,omitempty"`
	SpreadAfter  *Spread   `json:"spread_after,omitempty"`
	Events       []Event   `json:"events,omitempty"`
	Timeline     []*Second `json:"timeline"`
}

func (r *Result) getWarmupSeconds() int {
	return min(int(r.Workload.Warmup/time.Second), len(r.Timeline))
}

// SumMeasuredSeconds returns the measurements of all seconds after the warm-up.
func (r *Result) SumMeasuredSeconds() *Second {
	return SumSeconds(r.Timeline[r.getWarmupSeconds():])
}

func (r *Result) isComplete() bool {
	return len(r.Timeline) == int(r.Workload.GetDuration()/time.Second)
}

func (r *Result) summarize() {
	total := r.SumMeasuredSeconds().SumTraffic()
	seconds := float64(max(len(r.Timeline)-r.getWarmupSeconds(), 1)) + r.Overrun.Seconds()
	requestCount := float64(total.AcknowledgedWrites.Load() + total.AcknowledgedReads.Load())
	r.Summary = Summary{
		WritesPerSecond:   float64(total.AcknowledgedWrites.Load()) / seconds,
		RequestsPerSecond: requestCount / seconds,
		Gates:             evaluateGates(r.Timeline, r.getWarmupSeconds()),
	}
	r.Summary.Held = r.isComplete() && areGatesPassed(r.Summary.Gates) && r.Violations.CountViolations() == 0
	for _, tally := range r.Reports {
		r.Summary.Held = r.Summary.Held && tally.FailureCount == 0
	}
	for name, cpuSeconds := range r.CPUSeconds {
		if name != generatorGroup && requestCount > 0 && !r.IsCPUIncomplete {
			r.Summary.CPUMicrosPerRequest += cpuSeconds * 1e6 / requestCount
		}
	}
}

// WriteFile writes the result as JSON.
func (r *Result) WriteFile(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// MergeResultFiles combines the results of all shards of one run.
func MergeResultFiles(paths []string) (*Result, error) {
	var merged *Result
	for _, path := range paths {
		result, err := readResultFile(path)
		if err == nil && merged != nil {
			err = merged.merge(result)
		} else {
			merged = result
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(merged.Shards) != merged.ShardCount {
		return nil, fmt.Errorf("got shards %v, expected all %d", merged.Shards, merged.ShardCount)
	}
	merged.summarize()
	return merged, nil
}

func readResultFile(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := &Result{}
	if err := json.Unmarshal(data, result); err != nil {
		return nil, fmt.Errorf("not a result file: %w", err)
	}
	if result.Workload.Validate() != nil || len(result.Shards) == 0 || slices.Contains(result.Timeline, nil) ||
		slices.Contains(slices.Collect(maps.Values(result.Reports)), nil) {
		return nil, errors.New("not a result file: it has no valid workload, shard and timeline")
	}
	return result, nil
}

func (r *Result) merge(other *Result) error {
	switch {
	case other.Workload != r.Workload || other.ShardCount != r.ShardCount || len(other.Timeline) != len(r.Timeline):
		return errors.New("its workload, shard count or length differs from that of the first file")
	case other.StartTime.Sub(r.StartTime).Abs() > maxStartSkew:
		return fmt.Errorf("it started %s from the first file; give all shards the same --start-at", other.StartTime.Sub(r.StartTime).Abs())
	case slices.ContainsFunc(other.Shards, func(shard int) bool { return slices.Contains(r.Shards, shard) }):
		return fmt.Errorf("shard %v was given twice", other.Shards)
	}
	r.Shards = append(r.Shards, other.Shards...)
	r.ConnectionCount += other.ConnectionCount
	r.Overrun = max(r.Overrun, other.Overrun)
	r.Violations.Merge(other.Violations)
	r.Errors.Merge(other.Errors)
	r.Checked.Operations += other.Checked.Operations
	r.Checked.Orders += other.Checked.Orders
	r.Checked.Items += other.Checked.Items
	r.Checked.ContendedRows += other.Checked.ContendedRows
	if r.Reports == nil {
		r.Reports = make(map[string]*ReportTally)
	}
	for kind, tally := range other.Reports {
		if own := r.Reports[kind]; own != nil {
			tally.Latency.merge(&own.Latency)
			tally.FailureCount += own.FailureCount
		}
		r.Reports[kind] = tally
	}
	if r.CPUSeconds == nil {
		r.CPUSeconds = make(map[string]float64)
	}
	for name, seconds := range other.CPUSeconds {
		r.CPUSeconds[name] += seconds
	}
	r.IsCPUIncomplete = r.IsCPUIncomplete || other.IsCPUIncomplete
	r.SpreadBefore, r.SpreadAfter = cmp.Or(r.SpreadBefore, other.SpreadBefore), cmp.Or(r.SpreadAfter, other.SpreadAfter)
	r.Events = append(r.Events, other.Events...)
	for index, second := range other.Timeline {
		r.Timeline[index].merge(second)
	}
	return nil
}
