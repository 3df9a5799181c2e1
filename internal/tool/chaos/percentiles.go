package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

const gateWindow = 10 * time.Second

// Percentiles describes a period of a fault in which the sale should be inside the benchmark's gates.
// Each p99 is the highest of the period's windows, for the hot seller or for the others.
type Percentiles struct {
	Start        time.Duration `json:"start_ns"`
	End          time.Duration `json:"end_ns"`
	PointReadP99 time.Duration `json:"point_read_p99_ns"`
	WriteP99     time.Duration `json:"write_p99_ns"`
}

// measurePercentiles starts the current fault's period at start, and waits for the end of a window.
func (i *injector) measurePercentiles(ctx context.Context, start time.Duration) {
	now := i.session.getElapsed()
	i.percentiles = &Percentiles{Start: start, End: start + (now - start).Truncate(gateWindow) + gateWindow}
	_ = wait.Sleep(ctx, i.percentiles.End-now)
}

// compute sets the percentiles from requests, whose times are from the start of the load.
func (p *Percentiles) compute(requests []bench.FinishedRequest) {
	type class struct {
		window         time.Duration
		isHot, isWrite bool
	}
	latencies := map[class][]time.Duration{}
	for _, r := range requests {
		if r.Scheduled >= p.Start && r.Scheduled < p.End && (r.IsWrite || r.IsPointRead) {
			key := class{(r.Scheduled - p.Start).Truncate(gateWindow), r.Key.SellerID == bench.FirstHotSeller, r.IsWrite}
			latencies[key] = append(latencies[key], r.End-r.Scheduled)
		}
	}
	for key, values := range latencies {
		slices.Sort(values)
		if p99 := values[len(values)*99/100]; key.isWrite {
			p.WriteP99 = max(p.WriteP99, p99)
		} else {
			p.PointReadP99 = max(p.PointReadP99, p99)
		}
	}
}
