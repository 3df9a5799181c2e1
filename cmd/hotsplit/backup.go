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
		Use:   "backup [DIRECTORY]",
		Short: "Copy all tables and users to the archive or to a new directory",
		Long: `Without DIRECTORY, the stores upload their rows to the cluster's archive, at background
priority and without a pause. An incomplete backup is continued. The collector does this
by itself; a further backup shortens the next restores.

With DIRECTORY, which must be empty or absent, this command copies the catalog, the users
and all rows there, as of one instant. Writes wait for about two Raft rounds while the
stores pin a snapshot, and never longer than --max-pause.`,
		Example: `  hotsplit backup --dir data
  hotsplit backup --dir data backups/monday`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Flags().DurationVar(&config.MaxPause, "max-pause", backup.DefaultMaxPause, "longest time for which a store pauses its writes")
	return newBackupAdminCommand(command, &config, new("backed up"), func(ctx context.Context) (backup.Summary, error) {
		if config.MaxPause <= 0 || config.MaxPause > protocol.MaxBackupPause {
			return backup.Summary{}, fmt.Errorf("invalid --max-pause %v: expected a positive duration of at most %v", config.MaxPause, protocol.MaxBackupPause)
		}
		if len(command.Flags().Args()) == 0 {
			return backup.CreateInArchive(ctx, config)
		}
		return backup.Create(ctx, config)
	})
}

// newBackupAdminCommand completes the backup or the restore command. It fills
// config before it calls run, which may change verb.
func newBackupAdminCommand(command *cobra.Command, config *backup.Config, verb *string, run func(context.Context) (backup.Summary, error)) *cobra.Command {
	command.Flags().IntVar(&config.Parallelism, "parallelism", backup.DefaultParallelism, "number of files that are processed at once; in a backup to the archive, by each store")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if err := completeBackupConfig(command, config); err != nil {
			return err
		}
		if _, err := session.getStatus(ctx); err != nil {
			return err
		}
		if config.Pool, config.Controller = session.pool, session.controller; len(arguments) > 0 {
			config.Directory = arguments[0]
		}
		summary, err := run(ctx)
		if err != nil {
			return err
		}
		return printBackupSummary(session, *verb, summary)
	})
}

func completeBackupConfig(command *cobra.Command, config *backup.Config) error {
	if config.Parallelism < 1 || config.Parallelism > maxBackupParallelism {
		return fmt.Errorf("invalid --parallelism %d: expected 1 to %d", config.Parallelism, maxBackupParallelism)
	}
	config.OnProgress = func(progress backup.Progress) {
		fmt.Fprintf(command.ErrOrStderr(), "%s: %d of %d %s, %d rows\n", progress.Phase, progress.DoneFiles, progress.FileCount, progress.Unit, progress.RowCount)
	}
	config.OnWait = func(message string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(message)) }
	return nil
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
