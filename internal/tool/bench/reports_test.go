package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

func runWithReports(t *testing.T, defect string, reports ReportConfig) (result *Result) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Workload.Hold, config.Workload.Mix[amendRequest], config.Reports = 2*time.Second, 5, reports
		result = executeRun(t, newMemoryDriver(defect), config)
	})
	return result
}

func TestReportsOfCorrectDatabasePass(t *testing.T) {
	result := runWithReports(t, "", ReportConfig{ScanSessionCount: 2, DumpSessionCount: 1, Interval: time.Second})
	for kind, minCount := range map[string]int{fullScanReport: 50, dumpReport: 25, sellerReport: 5} {
		if tally := result.Reports[kind]; tally.Latency.CountSamples() < minCount || tally.FailureCount > 0 || result.Violations.CountViolations() > 0 {
			t.Errorf("expected at least %d correct reports of kind %q, got:\n%s", minCount, kind, formatSummary(result))
		}
	}
}

func TestReportsFindDefects(t *testing.T) {
	for _, test := range []struct {
		defect   string
		reports  ReportConfig
		expected history.Category
	}{
		{"counts a partition twice", ReportConfig{ScanSessionCount: 4}, history.Doubled},
		{"counts too few partitions", ReportConfig{ScanSessionCount: 4}, history.StaleRead},
		{"has no snapshots", ReportConfig{DumpSessionCount: 1}, history.IncompleteOrder},
		{"has no snapshots", ReportConfig{Interval: time.Second}, history.IncompleteOrder},
	} {
		if result := runWithReports(t, test.defect, test.reports); result.Violations.Counts[test.expected] == 0 {
			t.Errorf("%s, %+v: expected a violation of category %q, got:\n%s", test.defect, test.reports, test.expected, formatSummary(result))
		}
	}
}

func TestFailedReportDoesNotHold(t *testing.T) {
	result := runWithReports(t, "refuses snapshots", ReportConfig{Interval: time.Second})
	if result.Summary.Held || result.Reports[sellerReport].FailureCount < 5 {
		t.Errorf("expected 5 or more failed reports and no held rate, got:\n%s", formatSummary(result))
	}
}
