package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

// commitTimestampPattern matches hlc.Timestamp.String.
var commitTimestampPattern = regexp.MustCompile(`^\d+\.\d{9}$`)

// archiveFlags are the flags that only a restore from an archive has.
type archiveFlags struct {
	set                           *pflag.FlagSet
	request                       backup.ArchiveRequest
	asOf, value, share, clusterID string
}

func (f *archiveFlags) addFlags(command *cobra.Command) {
	f.set = command.Flags()
	f.set.StringVar(&f.asOf, "as-of", "", "`time` to restore, in RFC 3339 or as a commit timestamp (default: the end of the archive)")
	f.set.StringVar(&f.request.Table, "table", "", "restore only this `DATABASE.TABLE`, into a cluster that may have other tables")
	f.set.StringVar(&f.value, "value", "", "restore only the rows with this `value` in the table's first partition column")
	f.set.StringVar(&f.request.Into, "into", "", "new name of the table, as `[DATABASE.]TABLE`")
	f.set.StringVar(&f.share, "share", "1/1", "run as process `I/N` of N that divide the rows; 1/N ends last")
	f.set.StringVar(&f.clusterID, "cluster-id", "", "the cluster to restore, if several use the archive")
}

// parseRequest returns nil for the directory of one backup.
func (f *archiveFlags) parseRequest(location string) (_ *backup.ArchiveRequest, err error) {
	names, request := []string{"as-of", "table", "value", "into", "share", "cluster-id"}, f.request
	if index := slices.IndexFunc(names, f.set.Changed); !backup.IsArchive(location) && index >= 0 {
		return nil, fmt.Errorf(`--%s needs the location of an archive, as in "hotsplit settings --archive"; %s is none`, names[index], location)
	} else if !backup.IsArchive(location) {
		return nil, nil
	}
	for _, name := range names { // An unset shell variable must not select everything, or the newest time.
		if name != "value" && f.set.Changed(name) && f.set.Lookup(name).Value.String() == "" {
			return nil, fmt.Errorf("--%s is empty", name)
		}
	}
	if f.set.Changed("value") {
		request.Value = &f.value
	}
	switch {
	case request.Table == "" && (request.Into != "" || request.Value != nil):
		return nil, errors.New("--into and --value need --table")
	case request.Value != nil && request.Into == "":
		return nil, errors.New("--value needs --into, so that a part of the rows does not get the table's name")
	}
	if request.Target, err = parseTarget(f.asOf); err != nil {
		return nil, err
	}
	if request.ShareIndex, request.ShareCount, err = parseShare(f.share); err != nil {
		return nil, err
	} else if request.ShareCount > 1 && f.asOf == "" {
		return nil, errors.New("--share needs --as-of, so that all processes restore the same time")
	}
	if f.clusterID != "" {
		if request.ClusterID, err = strconv.ParseUint(f.clusterID, 16, 64); err != nil {
			return nil, fmt.Errorf("invalid --cluster-id %q: expected 16 hexadecimal digits", f.clusterID)
		}
	}
	if location, err = resolveArchiveLocation(location); err == nil {
		request.Bucket, err = archive.OpenBucket(location)
	}
	return &request, err
}

// resolveArchiveLocation makes a directory absolute.
func resolveArchiveLocation(location string) (string, error) {
	if location == "" || strings.Contains(location, "://") {
		return location, nil
	}
	return filepath.Abs(location)
}

func parseTarget(text string) (target archive.Target, err error) {
	if commitTimestampPattern.MatchString(text) {
		var timestamp uint64
		timestamp, err = strconv.ParseUint(strings.Replace(text, ".", "", 1), 10, 63)
		target.Timestamp = hlc.Timestamp(timestamp)
	} else if text != "" {
		target.Time, err = time.Parse(time.RFC3339, text)
	}
	if err != nil || text != "" && target.Time.IsZero() && target.Timestamp == 0 {
		return target, fmt.Errorf("invalid --as-of %q: expected a time with its zone in RFC 3339, such as 2026-11-11T09:30:00Z", text)
	}
	return target, nil
}

func parseShare(text string) (shareIndex, shareCount int, _ error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > backup.MaxShareCount {
		return 0, 0, fmt.Errorf("invalid --share %q: expected I/N with 1 <= I <= N <= %d", text, backup.MaxShareCount)
	}
	return number - 1, count, nil
}

func newRestoreCommand() *cobra.Command {
	var config backup.Config
	var flags archiveFlags
	var request *backup.ArchiveRequest
	var isDryRun bool
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Restore a backup, or any time of an archive, or one table of that time",
		Long: `LOCATION is an archive or the directory of one backup. Verify its checksums, create
its databases and tables in a cluster that has no tables, and load the rows. Last, replace
the cluster's users and grants, root's password included, by those of the backup, if it has any.

With --table, add only that table of an archive to a running cluster.`,
		Example: `  hotsplit restore --dir data backups/monday
  hotsplit restore --dir data --as-of 2026-11-11T09:30:00Z s3://backups/shop
  hotsplit restore --dir data --as-of 2026-11-11T09:30:00Z --table shop.orders --value 42 --into orders_before s3://backups/shop`,
		Args: cobra.ExactArgs(1),
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only verify the files; needs no cluster")
	verb := "restored and verified"
	newBackupAdminCommand(command, &config, &verb, func(ctx context.Context) (backup.Summary, error) {
		if request == nil {
			return backup.Restore(ctx, config)
		} else if request.ShareCount > 1 {
			verb = fmt.Sprintf("share %s has restored", flags.share)
		}
		return backup.RestoreFromArchive(ctx, config, *request)
	})
	restore := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request, err = flags.parseRequest(arguments[0]); err != nil {
			return err
		} else if !isDryRun {
			return restore(command, arguments)
		}
		summary, err := verifyBackup(command, config, request, arguments[0])
		if err != nil {
			return err
		}
		isJSON, _ := command.Flags().GetBool("json")
		return printBackupSummary(&adminSession{output: command.OutOrStdout(), isJSON: isJSON}, "the intact backup has", summary)
	}
	return command
}

func verifyBackup(command *cobra.Command, config backup.Config, request *backup.ArchiveRequest, location string) (backup.Summary, error) {
	if err := completeBackupConfig(command, &config); err != nil {
		return backup.Summary{}, err
	} else if request != nil {
		return backup.VerifyArchive(command.Context(), config, *request)
	}
	manifest, err := backup.Verify(command.Context(), location)
	if err != nil {
		return backup.Summary{}, err
	}
	return backup.Summarize(manifest), nil
}
