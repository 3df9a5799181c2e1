package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

type statementView struct {
	Account          string  `json:"account"`
	Database         string  `json:"database"`
	Shape            string  `json:"shape"`
	Count            uint64  `json:"count"`
	ErrorCount       uint64  `json:"errors"`
	TotalSeconds     float64 `json:"total_seconds"`
	ScannedKeyCount  uint64  `json:"scanned_keys"`
	AffectedRowCount uint64  `json:"affected_rows"`
}

type runningStatementView struct {
	ConnectionID    uint32 `json:"connection"`
	Router          string `json:"router"`
	Client          string `json:"client"`
	Database        string `json:"database"`
	Shape           string `json:"shape"`
	Seconds         int64  `json:"seconds"`
	ScannedKeyCount uint64 `json:"scanned_keys"`
}

// statementSortKeys holds the values of --sort.
var statementSortKeys = map[string]func(*protocol.StatementSummary) uint64{
	"time":   (*protocol.StatementSummary).GetTotalMicroseconds,
	"keys":   (*protocol.StatementSummary).GetScannedKeyCount,
	"count":  (*protocol.StatementSummary).GetCount,
	"errors": (*protocol.StatementSummary).GetErrorCount,
}

func newStatementsCommand() *cobra.Command {
	limit := positiveCount(20)
	command := &cobra.Command{
		Use:   "statements",
		Short: "List the heaviest statement shapes of all routers",
		Long: `List the statement shapes that took the most time in the last 30 to 60 s, summed
over all routers. A shape has no literal values.`,
		Example: "  hotsplit statements --dir data\n  hotsplit statements --dir data --running",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Var(&limit, "limit", "number of rows")
	sortName := flags.String("sort", "time", "order of the shapes: time, keys, count or errors")
	isTotal := flags.Bool("total", false, "sum since the start of each router")
	isRunning := flags.Bool("running", false, "list the statements in progress instead, with the connection ids for KILL")
	command.MarkFlagsMutuallyExclusive("total", "running")
	command.MarkFlagsMutuallyExclusive("sort", "running")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, _ []string) error {
		getSortKey, kind := statementSortKeys[*sortName], protocol.ActivityKind_ACTIVITY_RECENT_STATEMENTS
		switch {
		case getSortKey == nil:
			return fmt.Errorf("invalid --sort %q: expected time, keys, count or errors", *sortName)
		case *isTotal:
			kind = protocol.ActivityKind_ACTIVITY_TOTAL_STATEMENTS
		case *isRunning:
			kind = protocol.ActivityKind_ACTIVITY_PROCESSES
		}
		ctx, cancel := session.limitTime(ctx)
		defer cancel()
		activity, err := session.controller.CollectActivity(ctx, &protocol.ActivityRequest{Kind: kind})
		if err != nil {
			return err
		}
		if gaps := activity.DescribeGaps(); gaps != "" {
			command.PrintErrln("warning:", gaps)
		}
		if *isRunning {
			return printRunningStatements(session, activity.Processes[:min(len(activity.Processes), int(limit))])
		}
		summaries := activity.Statements
		slices.SortStableFunc(summaries, func(left, right *protocol.StatementSummary) int {
			return cmp.Compare(getSortKey(right), getSortKey(left))
		})
		return printStatementSummaries(session, summaries[:min(len(summaries), int(limit))])
	})
}

func printStatementSummaries(session *adminSession, summaries []*protocol.StatementSummary) error {
	views := make([]statementView, len(summaries))
	for index, s := range summaries {
		views[index] = statementView{
			Account: s.Account.GetUser() + "@" + s.Account.GetHost(), Database: s.Database, Shape: cmp.Or(s.Shape, "(other shapes)"),
			Count: s.Count, ErrorCount: s.ErrorCount, TotalSeconds: float64(s.TotalMicroseconds) / 1e6,
			ScannedKeyCount: s.ScannedKeyCount, AffectedRowCount: s.AffectedRowCount,
		}
	}
	if session.isJSON {
		return session.printJSON(views)
	}
	return printTable(session.output, "ACCOUNT DATABASE COUNT TIME MEAN KEYS ERRORS SHAPE", views, func(view statementView) []any {
		total := time.Duration(view.TotalSeconds * float64(time.Second))
		return []any{
			view.Account, view.Database, view.Count, total.Round(time.Millisecond),
			(total / time.Duration(view.Count)).Round(10 * time.Microsecond), view.ScannedKeyCount, view.ErrorCount, view.Shape,
		}
	})
}

func printRunningStatements(session *adminSession, processes []*protocol.Process) error {
	views := []runningStatementView{}
	for _, p := range processes {
		if p.Shape != "" {
			views = append(views, runningStatementView{
				ConnectionID: p.ConnectionId, Router: p.RouterAddress, Client: p.User + "@" + p.ClientHost, Database: p.Database,
				Shape: p.Shape, Seconds: p.Seconds, ScannedKeyCount: p.ScannedKeyCount,
			})
		}
	}
	if session.isJSON {
		return session.printJSON(views)
	}
	return printTable(session.output, "CONNECTION ROUTER CLIENT DATABASE SECONDS KEYS SHAPE", views, func(view runningStatementView) []any {
		return []any{
			view.ConnectionID, view.Router, view.Client, view.Database,
			view.Seconds, view.ScannedKeyCount, view.Shape,
		}
	})
}
