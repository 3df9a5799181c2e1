package main

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

const (
	defaultHistoryRowCount = 60
	maxHistoryEventCount   = 50
)

type historyView struct {
	Samples []sampleView `json:"samples"`
	Events  []eventView  `json:"events"`
}

// sampleView has nil for what was not measured.
type sampleView struct {
	StartTime        time.Time          `json:"start"`
	EndTime          time.Time          `json:"end"`
	WritesPerSecond  *float32           `json:"writes_per_second"`
	ReadsPerSecond   *float32           `json:"reads_per_second"`
	ErrorsPerSecond  *float32           `json:"errors_per_second"`
	WriteP99         *float32           `json:"write_p99_ms"`
	ReadP99          *float32           `json:"read_p99_ms"`
	LoadRatio        *float32           `json:"busiest_store_ratio"`
	UnavailableCount uint32             `json:"unavailable"`
	DownNodeCount    uint32             `json:"down_nodes"`
	MoveCount        uint32             `json:"moves"`
	Values           []sampledValueView `json:"hot_values"`
}

type sampledValueView struct {
	Label          string  `json:"value"`
	Share          float32 `json:"share"`
	PartitionCount uint32  `json:"partitions"`
	StoreCount     uint32  `json:"stores"`
}

type historyFlags struct {
	since, until string
	step         time.Duration
}

func newHistoryCommand() *cobra.Command {
	var f historyFlags
	command := &cobra.Command{
		Use:   "history [DATABASE.TABLE | TABLEGROUP]",
		Short: "Show the load, latency, hot values and splits of the last 24 hours",
		Long: `Show the cluster's load, latency and hottest value over time, and then the most
important splits and node events. A row has the mean of each rate and the worst
second of each other figure. An argument restricts the hot values to one table group.`,
		Example: `  hotsplit history --dir data --since 24h
  hotsplit history --dir data --since "2027-01-08 09:59:50" --until "2027-01-08 10:00:30"`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&f.since, "since", "15m", "start, as an age or a `time`")
	command.Flags().StringVar(&f.until, "until", "", "end, as an age or a `time` (default: now)")
	command.Flags().DurationVar(&f.step, "step", 0, "duration of a row (default: 1/60 of the period)")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		request, err := f.newRequest(time.Now())
		if err != nil {
			return err
		}
		_, groupID, err := session.resolveGroup(ctx, arguments)
		if err != nil {
			return err
		}
		ctx, cancel := session.limitTime(ctx)
		defer cancel()
		response, err := session.controller.ListLoadSamples(ctx, request)
		if err != nil {
			return err
		}
		return session.printHistory(newHistoryView(response.Samples, groupID))
	})
}

func (f *historyFlags) newRequest(now time.Time) (*protocol.ListLoadSamplesRequest, error) {
	startTime, err := parseTimeFlag("since", f.since, now)
	if err != nil {
		return nil, err
	}
	request, endTime := &protocol.ListLoadSamplesRequest{StartTime: startTime.UnixMilli(), EndTime: math.MaxInt64}, now
	if f.until != "" {
		if endTime, err = parseTimeFlag("until", f.until, now); err != nil {
			return nil, err
		}
		request.EndTime = endTime.UnixMilli()
	}
	step := f.step
	switch {
	case !startTime.Before(endTime):
		return nil, fmt.Errorf("invalid --since %q: expected a time before %s", f.since, endTime.Format(time.DateTime))
	case step < 0:
		return nil, fmt.Errorf("invalid --step %v: expected a positive duration", step)
	case step == 0:
		step = (min(endTime.Sub(startTime), loadhistory.Retention) / defaultHistoryRowCount).Round(time.Second)
	}
	request.Step = step.Milliseconds()
	return request, nil
}

func parseTimeFlag(name, text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age), nil
	}
	for _, layout := range []string{time.DateTime, time.RFC3339} {
		if parsed, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return parsed, nil
		}
	}
	return now, fmt.Errorf("invalid --%s %q: expected an age such as 2h, or a time such as %q",
		name, text, now.Format(time.DateTime))
}

func newHistoryView(samples loadhistory.Series, groupID uint32) historyView {
	view := historyView{Samples: []sampleView{}, Events: []eventView{}}
	for _, sample := range samples {
		view.Samples = append(view.Samples, newSampleView(sample, groupID))
	}
	for _, event := range samples.ListMajorEvents(maxHistoryEventCount) {
		view.Events = append(view.Events, newEventView(event))
	}
	return view
}

func newSampleView(sample *protocol.LoadSample, groupID uint32) sampleView {
	omitZero := func(value float32) *float32 {
		if value == 0 {
			return nil
		}
		return &value
	}
	view := sampleView{
		StartTime: time.UnixMilli(sample.StartTime), EndTime: time.UnixMilli(sample.EndTime),
		WriteP99: omitZero(sample.WriteP99), ReadP99: omitZero(sample.ReadP99), LoadRatio: omitZero(sample.LoadRatio),
		ErrorsPerSecond: &sample.ErrorsPerSecond, UnavailableCount: sample.UnavailableCount,
		DownNodeCount: sample.DownNodeCount, MoveCount: sample.MoveCount, Values: []sampledValueView{},
	}
	if sample.HasLoad {
		view.WritesPerSecond, view.ReadsPerSecond = &sample.WritesPerSecond, &sample.ReadsPerSecond
	}
	for _, value := range sample.Values {
		if groupID == 0 || value.GroupId == groupID {
			view.Values = append(view.Values,
				sampledValueView{value.Label, value.Share, value.PartitionCount, value.StoreCount})
		}
	}
	return view
}

func (s *adminSession) printHistory(view historyView) error {
	if s.isJSON {
		return s.printJSON(view)
	}
	var rows []sampleView
	for index, sample := range view.Samples {
		if index > 0 && view.Samples[index-1].EndTime.Before(sample.StartTime) {
			rows = append(rows, sampleView{StartTime: view.Samples[index-1].EndTime, EndTime: sample.StartTime})
		}
		rows = append(rows, sample)
	}
	const headings = "TIME WRITES/S READS/S ERRORS/S WRITE-P99 READ-P99 BUSIEST HOTTEST NOTE"
	if err := printTable(s.output, headings, rows, sampleView.listCells); err != nil || len(view.Events) == 0 {
		return err
	}
	fmt.Fprintf(s.output, "\n"+eventLineFormat, "TIME", "KIND", "DURATION", "EVENT")
	for _, event := range view.Events {
		if err := s.printEvent(event); err != nil {
			return err
		}
	}
	return nil
}

func (v sampleView) listCells() []any {
	formatCell := func(format string, value *float32) string {
		if value == nil {
			return ""
		}
		return fmt.Sprintf(format, *value)
	}
	var hottest string
	if len(v.Values) > 0 {
		value := v.Values[0]
		hottest = fmt.Sprintf("%s: %.1f%% in %s",
			value.Label, 100*value.Share, formatCount(int(value.PartitionCount), "partition"))
	}
	return []any{
		v.StartTime.Format(time.DateTime), formatCell("%.0f", v.WritesPerSecond), formatCell("%.0f", v.ReadsPerSecond),
		formatCell("%.1f", v.ErrorsPerSecond), formatCell("%.1f ms", v.WriteP99), formatCell("%.1f ms", v.ReadP99),
		formatCell("%.2fx", v.LoadRatio), hottest, v.formatNotes(),
	}
}

func (v sampleView) formatNotes() string {
	var notes []string
	if v.WritesPerSecond == nil {
		notes = append(notes, fmt.Sprint("no data for ", v.EndTime.Sub(v.StartTime).Round(100*time.Millisecond)))
	}
	if v.DownNodeCount > 0 {
		notes = append(notes, formatCount(int(v.DownNodeCount), "node")+" down")
	}
	if v.UnavailableCount > 0 {
		notes = append(notes, formatCount(int(v.UnavailableCount), "partition")+" unavailable")
	}
	if v.MoveCount > 0 {
		notes = append(notes, formatCount(int(v.MoveCount), "move"))
	}
	return strings.Join(notes, ", ")
}
