package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

func newRestoreCommand() *cobra.Command {
	var config backup.Config
	var isDryRun bool
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into a cluster without tables, and verify every row",
		Long: `Verify the checksums of the backup in DIRECTORY, create its databases and tables in
a cluster that has no tables, load the rows and read each one back. Last, replace
the cluster's users and grants, root's password included, by those of the backup.`,
		Example: `  hotsplit restore --dir data backups/monday
  hotsplit restore --dry-run backups/monday`,
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only verify the checksums; needs no cluster")
	newBackupAdminCommand(command, &config, "restored and verified", func(ctx context.Context) (backup.Summary, error) { return backup.Restore(ctx, config) })
	restore := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !isDryRun {
			return restore(command, arguments)
		}
		manifest, err := backup.Verify(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		isJSON, _ := command.Flags().GetBool("json")
		return printBackupSummary(&adminSession{output: command.OutOrStdout(), isJSON: isJSON}, "the intact backup has", backup.Summarize(manifest))
	}
	return command
}
