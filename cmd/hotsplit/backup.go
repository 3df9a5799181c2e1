package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

const maxBackupParallelism = 1024

func newBackupCommand() *cobra.Command {
	var config backup.Config
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy all tables and users, as of one instant, to a new directory",
		Long: `Copy the catalog, the users and all rows, as of one instant, to DIRECTORY, which
must be empty or absent. The cluster keeps serving. Writes wait for about two Raft
rounds while the stores pin a snapshot, and never longer than --max-pause.`,
		Example: "  hotsplit backup --dir data backups/monday",
	}
	command.Flags().DurationVar(&config.MaxPause, "max-pause", backup.DefaultMaxPause, "longest time for which a store pauses its writes")
	return newBackupAdminCommand(command, &config, "backed up", func(ctx context.Context) (backup.Summary, error) {
		if config.MaxPause <= 0 || config.MaxPause > protocol.MaxBackupPause {
			return backup.Summary{}, fmt.Errorf("invalid --max-pause %v: expected a positive duration of at most %v", config.MaxPause, protocol.MaxBackupPause)
		}
		return backup.Create(ctx, config)
	})
}

// newBackupAdminCommand completes the backup or the restore command. It fills
// config before it calls run.
func newBackupAdminCommand(command *cobra.Command, config *backup.Config, verb string, run func(context.Context) (backup.Summary, error)) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.Flags().IntVar(&config.Parallelism, "parallelism", backup.DefaultParallelism, "number of files that are processed at once")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if config.Parallelism < 1 || config.Parallelism > maxBackupParallelism {
			return fmt.Errorf("invalid --parallelism %d: expected 1 to %d", config.Parallelism, maxBackupParallelism)
		}
		if _, err := session.getStatus(ctx); err != nil {
			return err
		}
		config.Pool, config.Controller, config.Directory = session.pool, session.controller, arguments[0]
		config.OnProgress = func(progress backup.Progress) {
			fmt.Fprintf(command.ErrOrStderr(), "%s: %d of %d files, %d rows\n", progress.Phase, progress.DoneFiles, progress.FileCount, progress.RowCount)
		}
		config.OnWait = func(message string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(message)) }
		summary, err := run(ctx)
		if err != nil {
			return err
		}
		return printBackupSummary(session, verb, summary)
	})
}

func printBackupSummary(session *adminSession, verb string, summary backup.Summary) error {
	if session.isJSON {
		return session.printJSON(summary)
	}
	pause := ""
	if summary.Pause > 0 {
		pause = fmt.Sprintf("; writes paused for at most %v", summary.Pause.Round(time.Millisecond))
	}
	return session.printMessage("%s %s and %s (%s) as of %s%s",
		verb, formatCount(summary.TableCount, "table"), formatCount(summary.RowCount, "row"), humanize.IBytes(summary.SizeBytes), summary.Time.Format(time.RFC3339), pause)
}
