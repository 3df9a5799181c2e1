package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxEventsPerSecond events of one kind are printed for one second.
const maxEventsPerSecond = 3

func printTimelineHeader(output io.Writer) {
	fmt.Fprintf(output, "%4s %9s %9s %5s %17s %17s %8s %7s %7s\n", "", "", "", "", "write p99 ms", "read p99 ms", "", "", "")
	fmt.Fprintf(output, "%4s %9s %9s %5s %8s %8s %8s %8s %8s %7s %7s\n", "sec", "writes/s", "reads/s", "hot", "hot", "other", "hot", "other", "max ms", "retries", "failed")
}

func formatQuantile(histogram *Histogram, quantile float64) string {
	if histogram.CountSamples() == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", toMilliseconds(histogram.GetQuantile(quantile)))
}

func printSecond(output io.Writer, index int, second *Second, isWarmup bool) {
	total := second.SumTraffic()
	hotShare := float64(second.Hot.Writes.CountSamples()) / float64(total.Writes.CountSamples())
	if total.Writes.CountSamples() == 0 {
		hotShare = float64(second.Hot.CountRequests()) / float64(max(total.CountRequests(), 1))
	}
	remark := ""
	if isWarmup {
		remark = "  warm-up"
	}
	fmt.Fprintf(output, "%4d %9d %9d %4.0f%% %8s %8s %8s %8s %8.1f %7d %7d%s\n", index,
		total.AcknowledgedWrites.Load(), total.AcknowledgedReads.Load(), 100*hotShare,
		formatQuantile(&second.Hot.Writes, 0.99), formatQuantile(&second.Other.Writes, 0.99),
		formatQuantile(&second.Hot.PointReads, 0.99), formatQuantile(&second.Other.PointReads, 0.99),
		toMilliseconds(total.GetMaxLatency()), total.Retries.Load(), total.Failures.Load(), remark)
}

func printEvents(output io.Writer, events []Event) {
	counts := make(map[string]int)
	for _, event := range events {
		if counts[event.Kind]++; counts[event.Kind] > maxEventsPerSecond {
			continue
		}
		details := slices.DeleteFunc([]string{event.Reason, event.Duration.Round(time.Millisecond).String(), event.Error}, func(text string) bool { return text == "" })
		fmt.Fprintf(output, "     > %s: %s (%s)\n", event.Kind, event.Description, strings.Join(details, "; "))
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		if counts[kind] > maxEventsPerSecond {
			fmt.Fprintf(output, "     > %s: %d more\n", kind, counts[kind]-maxEventsPerSecond)
		}
	}
}

// PrintTimeline prints what a run prints as it goes.
func (r *Result) PrintTimeline(output io.Writer) {
	printTimelineHeader(output)
	for index, second := range r.Timeline {
		printSecond(output, index, second, index < r.getWarmupSeconds())
		printEvents(output, slices.DeleteFunc(slices.Clone(r.Events), func(event Event) bool { return event.Second != index }))
	}
}

// PrintSummary prints the gates, the totals and the verdict.
func (r *Result) PrintSummary(output io.Writer) {
	fmt.Fprintln(output)
	r.printGates(output)
	fmt.Fprintln(output)
	r.PrintTotals(output)
	for _, line := range r.Violations.FormatLines() {
		fmt.Fprintln(output, "VIOLATION "+line)
	}
	switch count := r.Violations.CountViolations(); {
	case count > 0:
		fmt.Fprintf(output, "verdict      FAILED: %d wrong answers\n", count)
	case r.Summary.Held:
		fmt.Fprintf(output, "verdict      no wrong answer; all gates held at %.0f writes/s\n", r.Summary.WritesPerSecond)
	default:
		fmt.Fprintln(output, "verdict      no wrong answer; gates missed at this rate")
	}
}

func (r *Result) printGates(output io.Writer) {
	fmt.Fprintf(output, "%-22s %10s %24s %24s\n", "worst 10 s window", "limit", "hot sellers", "other sellers")
	for gates := range slices.Chunk(r.Summary.Gates, 2) {
		fmt.Fprintf(output, "%-22s %10s", gates[0].Name, fmt.Sprintf("%g %s", gates[0].Limit, gates[0].Unit))
		for _, gate := range gates {
			status := "ok"
			if !gate.Passed {
				status = fmt.Sprintf("MISSED at %ds", gate.WindowStart)
			}
			fmt.Fprintf(output, " %24s", fmt.Sprintf("%.2f %s", gate.Worst, status))
		}
		fmt.Fprintln(output)
	}
}

// PrintTotals prints what was measured and checked after the warm-up.
func (r *Result) PrintTotals(output io.Writer) {
	measured := r.SumMeasuredSeconds()
	total := measured.SumTraffic()
	fmt.Fprintf(output, "throughput   %.0f writes/s, %.0f requests/s; %d retries, %d failed, of which %d unknown\n",
		r.Summary.WritesPerSecond, r.Summary.RequestsPerSecond, total.Retries.Load(), total.Failures.Load(), total.Unknown.Load())
	formatLatency := func(histogram *Histogram) string {
		return formatQuantile(histogram, 0.5) + "/" + formatQuantile(histogram, 0.99)
	}
	fmt.Fprintf(output, "p50/p99 ms   write %s, point read %s, range read %s; of these, generator lag %s\n",
		formatLatency(&total.Writes), formatLatency(&total.PointReads), formatLatency(&total.RangeReads), formatLatency(&measured.DispatchLag))
	if total.Refusals.CountSamples() > 0 {
		for index, traffic := range []*Traffic{&measured.Hot, &measured.Other} {
			fmt.Fprintf(output, "%-12s write %s, point read %s, range read %s; %.1f%% refused in %s\n", []string{"  hot", "  other"}[index],
				formatLatency(&traffic.Writes), formatLatency(&traffic.PointReads), formatLatency(&traffic.RangeReads),
				100*float64(traffic.Refusals.CountSamples())/float64(max(traffic.CountRequests(), 1)), formatLatency(&traffic.Refusals))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Reports)) {
		tally := r.Reports[kind]
		fmt.Fprintf(output, "reports      %s: %d finished in %s ms, %d failed\n", kind, tally.Latency.CountSamples(), formatLatency(&tally.Latency), tally.FailureCount)
	}
	r.printCPU(output, total.AcknowledgedWrites.Load()+total.AcknowledgedReads.Load())
	r.printPartitioning(output)
	for _, group := range r.Errors.ListGroups() {
		fmt.Fprintf(output, "error        %d x %s\n", group.Count, group.Example)
	}
	fmt.Fprintf(output, "checked      %d operations, %d contended rows with Porcupine, a scan of %d orders and %d items\n",
		r.Checked.Operations, r.Checked.ContendedRows, r.Checked.Orders, r.Checked.Items)
}

func (r *Result) printCPU(output io.Writer, requestCount int64) {
	var parts []string
	if r.Summary.CPUMicrosPerRequest > 0 && len(r.CPUSeconds) > 2 {
		parts = append(parts, fmt.Sprintf("all servers %.1f", r.Summary.CPUMicrosPerRequest))
	}
	for _, name := range slices.Sorted(maps.Keys(r.CPUSeconds)) {
		parts = append(parts, fmt.Sprintf("%s %.1f", name, r.CPUSeconds[name]*1e6/float64(max(requestCount, 1))))
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "CPU µs/req   %s\n", strings.Join(parts, ", "))
	}
}

func (r *Result) printPartitioning(output io.Writer) {
	if r.SpreadBefore != nil && r.SpreadAfter != nil {
		fmt.Fprintf(output, "seller %-5d partitions %d -> %d, stores %d -> %d\n", r.Workload.getFirstHotSeller(),
			r.SpreadBefore.PartitionCount, r.SpreadAfter.PartitionCount, r.SpreadBefore.StoreCount, r.SpreadAfter.StoreCount)
	}
	var parts []string
	counts := r.CountEvents()
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", kind, counts[kind]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "events       %s\n", strings.Join(parts, ", "))
	}
}

// CountEvents returns the number of successful events of each kind.
func (r *Result) CountEvents() map[string]int {
	counts := make(map[string]int)
	for _, event := range r.Events {
		if event.Error == "" {
			counts[event.Kind]++
		}
	}
	return counts
}
