package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

func TestDelayIsAllowedOnlyDuringSomeFaults(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		scheduled, end time.Duration
		isFailed       bool
		expectedCount  int
	}{
		{2000 * millisecond, 3900 * millisecond, false, 0},
		{2000 * millisecond, 4100 * millisecond, false, 1},
		{2000 * millisecond, 2001 * millisecond, true, 1},
		{9900 * millisecond, 9999 * millisecond, true, 1},   // It failed just before the fault.
		{7900 * millisecond, 12000 * millisecond, false, 1}, // It was overdue before the fault.
		{9900 * millisecond, 12000 * millisecond, true, 0},
		{13900 * millisecond, 19000 * millisecond, false, 0},
		{14100 * millisecond, 19000 * millisecond, false, 1},
		{21000 * millisecond, 23100 * millisecond, false, 1},
	} {
		s := newSession(Config{MaxDelay: bench.MaxDelay})
		s.report.Faults = []FaultRecord{
			{Name: "kill-all", Start: 10 * time.Second, Recovered: 13 * time.Second, isDelayAllowed: true},
			{Name: "kill-store", Start: 20 * time.Second, Recovered: 23 * time.Second},
		}
		s.recordRequest(bench.FinishedRequest{Scheduled: test.scheduled - time.Second, End: test.end - time.Second, IsFailed: test.isFailed})
		var findings history.Report
		if s.checkDelays(time.Second, &findings); findings.Counts[delayed] != test.expectedCount {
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

func TestPercentilesAreThoseOfTheWorstWindowAndSeller(t *testing.T) {
	var requests []bench.FinishedRequest
	addRequests := func(count int, scheduled, latency time.Duration, sellerID int64, isWrite bool) {
		requests = append(requests, slices.Repeat([]bench.FinishedRequest{{
			Key: bench.OrderKey{SellerID: sellerID}, Scheduled: scheduled, End: scheduled + latency,
			IsWrite: isWrite, IsPointRead: !isWrite,
		}}, count)...)
	}
	addRequests(100, 4*time.Second, time.Second, 1, true)
	addRequests(100, 25*time.Second, time.Second, 1, false)
	addRequests(1000, 5*time.Second, 1, 1, true)
	addRequests(5, 5*time.Second, 9, 1, true)
	addRequests(5, 5*time.Second, 3, bench.FirstHotSeller, true)
	addRequests(1000, 14*time.Second, 1, 1, false)
	addRequests(5, 15*time.Second, 2, 1, false)
	p := Percentiles{Start: 5 * time.Second, End: 25 * time.Second}
	if p.compute(requests); p.WriteP99 != 3 || p.PointReadP99 != 2 {
		t.Errorf("got %+v, expected a WriteP99 of 3ns and a PointReadP99 of 2ns", p)
	}
}
