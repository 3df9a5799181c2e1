package router

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

func TestClassifyStatement(t *testing.T) {
	for text, expected := range map[string]string{"\n SELECT 1": "select", "commit": "commit", "Insert into t": "insert", "BEGIN": "other", "": "other"} {
		if actual := statementKindNames[classifyStatement([]byte(text))]; actual != expected {
			t.Errorf("%q has kind %q, expected %q", text, actual, expected)
		}
	}
}

func TestSummaryCoversTheLastSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMetrics()
		defer m.close()
		synctest.Wait()
		for range 98 {
			m.recordStatement(classifyStatement([]byte("SELECT")), pathCached, 1500*time.Microsecond, nil)
		}
		for range 2 {
			m.recordStatement(classifyStatement([]byte("SELECT")), pathEngine, 40*time.Millisecond, nil)
		}
		m.recordStatement(classifyStatement([]byte("COMMIT")), pathCached, time.Minute, sqlerror.New(sqlerror.Retryable, "conflict"))
		time.Sleep(summaryInterval + time.Millisecond)
		summary := m.summary.Load()
		if reads := summary.Reads; reads.StatementsPerSecond != 100 || math.Abs(reads.P50Milliseconds-1.51) > 0.01 || math.Abs(reads.P99Milliseconds-37.5) > 0.01 {
			t.Errorf("reads: %+v", reads)
		}
		if summary.Writes != (LatencySummary{1, 10_000, 10_000}) || summary.ErrorsPerSecond != 1 {
			t.Errorf("writes and errors: %+v", summary)
		}
		time.Sleep(summaryInterval)
		if summary := m.summary.Load(); *summary != (Summary{}) {
			t.Errorf("idle second: %+v", summary)
		}
	})
}
