package chaos

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/bench"
	"github.com/hotsplit/hotsplit/internal/history"
)

func TestDelayIsAllowedOnlyDuringSomeFaults(t *testing.T) {
	// Bucket 1000 holds latencies of about 1.7 s, and bucket 1100 of about 5 s.
	const fast, slow, failed = `{"hot": {"writes": [[1000, 1]]}}`, `{"hot": {"writes": [[1100, 1]]}}`, `{"other": {"failures": 1}}`
	for _, test := range []struct {
		second        int
		measurements  string
		expectedCount int
	}{{2, fast, 0}, {2, slow, 1}, {2, failed, 1}, {11, slow, 0}, {11, failed, 0}, {21, slow, 1}} {
		s := newSession(Config{MaxDelay: bench.MaxDelay})
		s.report.Faults = []FaultRecord{
			{Name: "kill-all", Start: 10 * time.Second, Recovered: 13 * time.Second, isDelayAllowed: true},
			{Name: "kill-store", Start: 20 * time.Second, Recovered: 23 * time.Second},
		}
		result := &bench.Result{}
		for range 30 {
			result.Timeline = append(result.Timeline, &bench.Second{})
		}
		if err := json.Unmarshal([]byte(test.measurements), result.Timeline[test.second]); err != nil {
			t.Fatal(err)
		}
		var findings history.Report
		if s.checkDelays(result, &findings); findings.Counts[delayed] != test.expectedCount {
			t.Errorf("%+v: got %q", test, findings.FormatLines())
		}
	}
}

func TestInvariantsRejectDoctoredReads(t *testing.T) {
	accounts := make([]history.RowState, accountCount)
	for index := range accounts {
		accounts[index].Value = initialBalance
	}
	if err := checkTotalBalance(accounts); err != nil {
		t.Error(err)
	}
	if accounts[3].Value--; checkTotalBalance(accounts) == nil {
		t.Error("a wrong total passed")
	}
	if err := checkShiftsCovered([]history.RowState{{Row: 0, Value: 1}, {Row: 1}, {Row: 2}, {Row: 3, Value: 1}}); err != nil {
		t.Error(err)
	}
	if checkShiftsCovered([]history.RowState{{Row: 3}, {Row: 2}}) == nil {
		t.Error("a shift without a doctor passed")
	}
}
