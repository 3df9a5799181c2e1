package bench

import (
	"strconv"
	"sync/atomic"
	"time"
)

// Counter is an atomic integer that is a number in JSON.
type Counter struct{ atomic.Int64 }

// MarshalJSON implements json.Marshaler.
func (c *Counter) MarshalJSON() ([]byte, error) {
	return strconv.AppendInt(nil, c.Load(), 10), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Counter) UnmarshalJSON(data []byte) error {
	value, err := strconv.ParseInt(string(data), 10, 64)
	c.Store(value)
	return err
}

// Traffic measures the requests of the hot sellers, or of the others. The
// histograms include requests that failed.
type Traffic struct {
	Writes     Histogram `json:"writes"`
	PointReads Histogram `json:"point_reads"`
	// RangeReads are lists of newest orders and reads of an order's items.
	RangeReads Histogram `json:"range_reads"`
	// Refusals replaces the other histograms for the retryable errors of a run with SkipsRetries.
	Refusals Histogram `json:"refusals"`
	// AcknowledgedWrites excludes updates that matched no row.
	AcknowledgedWrites Counter `json:"acknowledged_writes"`
	AcknowledgedReads  Counter `json:"acknowledged_reads"`
	// Failures includes unknown outcomes.
	Failures Counter `json:"failures"`
	Unknown  Counter `json:"unknown"`
	Retries  Counter `json:"retries"`
}

func (t *Traffic) merge(other *Traffic) {
	t.Writes.merge(&other.Writes)
	t.PointReads.merge(&other.PointReads)
	t.RangeReads.merge(&other.RangeReads)
	t.Refusals.merge(&other.Refusals)
	t.AcknowledgedWrites.Add(other.AcknowledgedWrites.Load())
	t.AcknowledgedReads.Add(other.AcknowledgedReads.Load())
	t.Failures.Add(other.Failures.Load())
	t.Unknown.Add(other.Unknown.Load())
	t.Retries.Add(other.Retries.Load())
}

func (t *Traffic) selectHistogram(kind requestKind) *Histogram {
	switch {
	case kind.isWrite():
		return &t.Writes
	case kind == readRequest:
		return &t.PointReads
	}
	return &t.RangeReads
}

// CountRequests returns the number of finished requests.
func (t *Traffic) CountRequests() int {
	return t.Writes.CountSamples() + t.PointReads.CountSamples() + t.RangeReads.CountSamples() + t.Refusals.CountSamples()
}

// GetMaxLatency returns an upper bound on the latency of the slowest request.
func (t *Traffic) GetMaxLatency() time.Duration {
	return max(t.Writes.GetQuantile(1), t.PointReads.GetQuantile(1), t.RangeReads.GetQuantile(1), t.Refusals.GetQuantile(1))
}

// Second measures the requests that were scheduled in one second.
type Second struct {
	Hot   Traffic `json:"hot"`
	Other Traffic `json:"other"`
	// DispatchLag is the generator's own delay before it queued each request.
	DispatchLag Histogram `json:"dispatch_lag"`

	unfinishedCount atomic.Int64
}

func (s *Second) selectTraffic(isHot bool) *Traffic {
	if isHot {
		return &s.Hot
	}
	return &s.Other
}

func (s *Second) merge(other *Second) {
	s.Hot.merge(&other.Hot)
	s.Other.merge(&other.Other)
	s.DispatchLag.merge(&other.DispatchLag)
}

// SumTraffic returns the hot and the other traffic together.
func (s *Second) SumTraffic() *Traffic {
	total := &Traffic{}
	total.merge(&s.Hot)
	total.merge(&s.Other)
	return total
}

// SumSeconds returns the measurements of several seconds together.
func SumSeconds(seconds []*Second) *Second {
	total := &Second{}
	for _, second := range seconds {
		total.merge(second)
	}
	return total
}
