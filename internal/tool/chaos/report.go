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

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/history"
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
	// These describe the sale's requests that were in progress from Start to Recovered.
	MaxLatency  time.Duration `json:"max_latency_ns"`
	FailedCount int64         `json:"failed"`
	// Percentiles covers the time after a slow store's handover, or after an absent one's return.
	Percentiles *Percentiles `json:"percentiles,omitempty"`

	isDelayAllowed bool
}

// covers reports whether the fault can explain the outcome of a request, whose times
// are from the start of the load. It cannot if the request was already overdue.
func (f *FaultRecord) covers(request bench.FinishedRequest) bool {
	return min(request.End, request.Scheduled+bench.MaxDelay) >= f.Start && request.Scheduled <= f.Recovered+backlogAllowance
}

func (s *session) recordRequest(request bench.FinishedRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isLoadStopped.Load() { // The sale counts the requests that it abandons as failed.
		return
	}
	const chunkLength = 4096
	if count := len(s.requests); count == 0 || len(s.requests[count-1]) == chunkLength {
		s.requests = append(s.requests, make([]bench.FinishedRequest, 0, chunkLength))
	}
	chunk := &s.requests[len(s.requests)-1]
	*chunk = append(*chunk, request)
}

// checkDelays completes the fault records and applies Config.MaxDelay to each
// request. The sale began saleOffset after the load.
func (s *session) checkDelays(saleOffset time.Duration, findings *history.Report) {
	const noFault = "no fault"
	requests := slices.Concat(s.requests...)
	for requestIndex, request := range requests {
		request.Scheduled, request.Sent, request.End = request.Scheduled+saleOffset, request.Sent+saleOffset, request.End+saleOffset
		requests[requestIndex] = request
		latency, isDelayAllowed, cause := request.End-request.Scheduled, s.config.MaxDelay == 0, noFault
		for index := range s.report.Faults {
			fault := &s.report.Faults[index]
			if !fault.covers(request) {
				continue
			}
			if cause == noFault { // A request that spans two faults counts for the first.
				fault.MaxLatency, cause = max(fault.MaxLatency, latency), fault.Name
				if request.IsFailed {
					fault.FailedCount++
				}
			}
			isDelayAllowed = isDelayAllowed || fault.isDelayAllowed
		}
		if !isDelayAllowed && (latency > s.config.MaxDelay || request.IsFailed) {
			findings.Addf(delayed, "the request of %.3fs (%s) waited %s for a connection and then took %s; failed = %t",
				request.Scheduled.Seconds(), cause, request.Sent-request.Scheduled, request.End-request.Sent, request.IsFailed)
		}
	}
	for _, fault := range s.report.Faults {
		if fault.Percentiles != nil {
			fault.Percentiles.compute(requests)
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
		fmt.Fprintf(output, "\n%7s  %-28s %9s %11s %7s  %s\n", "start", "fault", "recovery", "max latency", "failed", "target")
	}
	for _, fault := range r.Faults {
		if p := fault.Percentiles; p != nil && p.WriteP99 > 0 {
			fault.Details += fmt.Sprintf("; then p99 %.1f ms for point reads, %.1f ms for writes",
				1000*p.PointReadP99.Seconds(), 1000*p.WriteP99.Seconds())
		}
		fmt.Fprintf(output, "%6.1fs  %-28s %8.1fs %10.2fs %7d  %s\n", fault.Start.Seconds(), fault.Name,
			(fault.Recovered - fault.Healed).Seconds(), fault.MaxLatency.Seconds(), fault.FailedCount, fault.Details)
	}
	fmt.Fprintln(output)
	if r.Sale != nil {
		r.Sale.PrintTotals(output)
	}
	for _, group := range []map[string]OutcomeCounts{r.Transactions, r.Repartitions} {
		for _, name := range slices.Sorted(maps.Keys(group)) {
			counts := group[name]
			fmt.Fprintf(output, "%-13s %d done, %d refused, %d unknown\n", name, counts[history.Acknowledged], counts[history.Refused], counts[history.Unknown])
		}
	}
	for _, line := range r.Violations.FormatLines() {
		fmt.Fprintln(output, "VIOLATION "+line)
	}
}
