package router

import (
	"context"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const summaryInterval = time.Second

// Summary describes a router's statements over one second.
type Summary struct {
	// Reads covers SELECT.
	Reads LatencySummary `json:"reads"`
	// Writes covers INSERT, UPDATE, DELETE and COMMIT.
	Writes          LatencySummary `json:"writes"`
	ErrorsPerSecond float64        `json:"errors_per_second"`
	ConnectionCount int            `json:"connection_count"`
}

// LatencySummary holds quantiles that are interpolated within histogram buckets.
type LatencySummary struct {
	StatementsPerSecond float64 `json:"statements_per_second"`
	P50Milliseconds     float64 `json:"p50_ms"`
	P99Milliseconds     float64 `json:"p99_ms"`
}

// statementTotals holds the counters of a router at one instant. reads and
// writes have a cumulative count for each of latencyBounds, then the total.
type statementTotals struct {
	time          time.Time
	reads, writes []uint64
	errorCount    uint64
}

func (m *metrics) updateSummaries(ctx context.Context) {
	ticker := time.NewTicker(summaryInterval)
	defer ticker.Stop()
	previous := m.readTotals()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current := m.readTotals()
		seconds := current.time.Sub(previous.time).Seconds()
		m.summary.Store(&Summary{
			Reads:           summarizeLatency(previous.reads, current.reads, seconds),
			Writes:          summarizeLatency(previous.writes, current.writes, seconds),
			ErrorsPerSecond: float64(current.errorCount-previous.errorCount) / seconds,
		})
		previous = current
	}
}

func (m *metrics) readTotals() statementTotals {
	return statementTotals{
		time:       time.Now(),
		reads:      m.sumHistograms("select"),
		writes:     m.sumHistograms("insert", "update", "delete", "commit"),
		errorCount: m.errorCount.Load(),
	}
}

func (m *metrics) sumHistograms(kindNames ...string) []uint64 {
	counts := make([]uint64, len(latencyBounds)+1)
	for _, kindName := range kindNames {
		for _, histogram := range m.histograms[classifyStatement([]byte(kindName))] {
			var metric dto.Metric
			_ = histogram.Write(&metric) // A histogram's Write cannot fail.
			for index, bucket := range metric.Histogram.Bucket {
				counts[index] += bucket.GetCumulativeCount()
			}
			counts[len(latencyBounds)] += metric.Histogram.GetSampleCount()
		}
	}
	return counts
}

func summarizeLatency(previous, current []uint64, seconds float64) LatencySummary {
	total := float64(current[len(latencyBounds)] - previous[len(latencyBounds)])
	if total == 0 {
		return LatencySummary{}
	}
	getQuantile := func(quantile float64) (milliseconds float64) {
		var lowerBound, lowerCount float64
		for index, bound := range latencyBounds {
			count := float64(current[index] - previous[index])
			if rank := quantile * total; count >= rank {
				return 1000 * (lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
			}
			lowerBound, lowerCount = bound, count
		}
		return 1000 * lowerBound
	}
	return LatencySummary{StatementsPerSecond: total / seconds, P50Milliseconds: getQuantile(0.5), P99Milliseconds: getQuantile(0.99)}
}
