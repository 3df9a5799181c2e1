package chaos

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/bench"
	"github.com/hotsplit/hotsplit/internal/history"
)

// backlogAllowance is the time after a recovery in which the sale's queued
// requests are still attributed to the fault.
const backlogAllowance = time.Second

// FaultRecord is one injected fault. Times are from the start of the load.
type FaultRecord struct {
	Name    string        `json:"name"`
	Details string        `json:"details"`
	Start   time.Duration `json:"start_ns"`
	// Healed is the end of the fault, and Recovered the time at which all replicas were back.
	Healed    time.Duration `json:"healed_ns"`
	Recovered time.Duration `json:"recovered_ns"`
	// These describe the sale's requests from Start to Recovered.
	MaxLatency  time.Duration `json:"max_latency_ns"`
	FailedCount int64         `json:"failed"`

	isDelayAllowed bool
}

// coversSecond reports whether a request of the second that begins at start can
// have been in flight during the fault, if it took at most latency.
func (f *FaultRecord) coversSecond(start, latency time.Duration) bool {
	return start+time.Second+min(latency, bench.MaxDelay) >= f.Start && start <= f.Recovered+backlogAllowance
}

// checkDelays completes the fault records and applies Config.MaxDelay.
func (s *session) checkDelays(result *bench.Result, findings *history.Report) {
	const noFault = "no fault"
	for index, second := range result.Timeline {
		traffic := second.SumTraffic()
		latency, failedCount := traffic.GetMaxLatency(), traffic.Failures.Load()
		start := result.StartTime.Sub(s.start) + time.Duration(index)*time.Second
		isDelayAllowed, cause := s.config.MaxDelay == 0, noFault
		for faultIndex := range s.report.Faults {
			fault := &s.report.Faults[faultIndex]
			if !fault.coversSecond(start, latency) {
				continue
			}
			if cause == noFault { // A second between two faults counts for the first.
				fault.MaxLatency, fault.FailedCount, cause = max(fault.MaxLatency, latency), fault.FailedCount+failedCount, fault.Name
			}
			isDelayAllowed = isDelayAllowed || fault.isDelayAllowed
		}
		if !isDelayAllowed && (latency > s.config.MaxDelay || failedCount > 0) {
			findings.Addf(delayed, "second %d (%s): the longest request took %s and %d failed", index, cause, latency, failedCount)
		}
	}
}

func (s *session) writeHistory(orders *history.Orders, workloads *transactionWorkloads) error {
	if s.config.HistoryPath == "" {
		return nil
	}
	file, err := os.Create(s.config.HistoryPath)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	err = json.NewEncoder(compressor).Encode(map[string]any{
		"start": s.start, "faults": s.report.Faults, "orders": orders,
		"accounts": workloads.accounts.history, "doctors": workloads.doctors.history, "bookings": workloads.bookings,
		"tickets": workloads.catalog.tickets, "tables": workloads.catalog.tables,
	})
	return errors.Join(err, compressor.Close(), file.Close())
}

// Print writes the faults, the totals and the violations.
func (r *Report) Print(output io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintf(output, "\n%7s  %-22s %9s %11s %7s  %s\n", "start", "fault", "recovery", "max latency", "failed", "target")
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "%6.1fs  %-22s %8.1fs %10.2fs %7d  %s\n", fault.Start.Seconds(), fault.Name,
			(fault.Recovered - fault.Healed).Seconds(), fault.MaxLatency.Seconds(), fault.FailedCount, fault.Details)
	}
	fmt.Fprintln(output)
	if r.Sale != nil {
		r.Sale.PrintTotals(output)
	}
	for _, group := range []map[string]OutcomeCounts{r.Transactions, r.Repartitions} {
		for _, name := range slices.Sorted(maps.Keys(group)) {
			counts := group[name]
			fmt.Fprintf(output, "%-12s %d done, %d refused, %d unknown\n", name, counts[history.Acknowledged], counts[history.Refused], counts[history.Unknown])
		}
	}
	for _, line := range r.Violations.FormatLines() {
		fmt.Fprintln(output, "VIOLATION "+line)
	}
}
