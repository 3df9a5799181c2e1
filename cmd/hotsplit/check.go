package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/check"
)

func newCheckCommand() *cobra.Command {
	var settleTimeout time.Duration
	command := &cobra.Command{
		Use:   "check",
		Short: "Verify the partition ranges, the replicas' checksums and each store's keys",
		Long: `Verify that the partitions cover each table group exactly once, that the voters
of each partition have equal checksums, that no store holds keys that it does
not own, and that each global index has exactly the entries of its table's rows.
The check runs online and reads all data on every replica. It exits with
status 1 if it finds a problem or cannot reach a store.`,
		Example: "  hotsplit check --dir data",
	}
	command.Flags().DurationVar(&settleTimeout, "settle-timeout", check.DefaultSettleTimeout, "how long a split or move may explain a discrepancy")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, _ []string) error {
		if _, err := session.getStatus(ctx); err != nil {
			return err
		}
		report, err := check.CheckCluster(ctx, check.Config{
			Pool: session.pool, Controller: session.controller, SettleTimeout: settleTimeout,
			OnWait: func(message string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(message)) },
		})
		if err != nil {
			return err
		}
		if session.isJSON {
			err = session.printJSON(report)
		} else {
			for _, problem := range report.Problems {
				fmt.Fprintln(session.output, escapeText(problem))
			}
			err = session.printMessage("checked %s, %s, %s, %s and %s: %s",
				formatCount(report.GroupCount, "table group"), formatCount(report.PartitionCount, "partition"), formatCount(report.ReplicaCount, "replica"),
				formatCount(report.StoreCount, "store"), formatCount(report.KeyCount, "key"), formatCount(len(report.Problems), "problem"))
		}
		if len(report.Problems) > 0 {
			return fmt.Errorf("found %s", formatCount(len(report.Problems), "problem"))
		}
		return err
	})
}
