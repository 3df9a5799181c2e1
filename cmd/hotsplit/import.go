package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/importer"
)

const maxImportParallelism = 256

// importFlags are the flags that need parsing.
type importFlags struct {
	partitionKeys, tableGroups []string
	share                      string
	parallelism                positiveCount
	checkpointBytes            byteSize
	isCheck                    bool
}

func newImportCommand() *cobra.Command {
	var config importer.Config
	var flags importFlags
	var following importer.FollowOptions
	command := &cobra.Command{
		Use:   "import --from SOURCE",
		Short: "Copy a MySQL or MariaDB database into the cluster",
		Long: `SOURCE is mysql://USER@HOST:PORT/DATABASE[?OPTION&...], or the directory of a mydumper dump.
Several sources with the same tables merge into one database. The tables stay hidden until
they are complete. After any interruption, the same command resumes.

A source's password is in $HOTSPLIT_SOURCE_PASSWORD. The options are:

  password-file=FILE            this source's password
  tls=verify-identity           the default, except on loopback
  tls=verify-ca                 check the certificate against tls-ca, but not its host name
  tls=required, tls=disabled    encrypt without a check; do not encrypt
  tls-ca=FILE                   trusted certificates (default: the system's)
  tls-cert=FILE&tls-key=FILE    a client certificate`,
		Example: `  hotsplit import --dir data --from mysql://import@db1:3306/shop --check
  hotsplit import --dir data --from mysql://import@db1/shop_1 --from mysql://import@db2/shop_2 --into shop \
    --partition-key order_items=seller_id,order_id --table-group orders=sales --table-group order_items=sales`,
	}
	set := command.Flags()
	set.StringArrayVar(&config.Locations, "from", nil, "`source` to import; repeatable")
	set.StringVar(&config.Database, "into", "", "`database` in the cluster (default: the source's name)")
	set.StringVar(&config.DumpDatabase, "dump-database", "", "the `database` to import from a dump that has several")
	set.BoolVar(&flags.isCheck, "check", false, "only list the problems, the partition keys and the table groups")
	set.StringArrayVar(&flags.partitionKeys, "partition-key", nil, "`TABLE=COLUMN,...`; repeatable (default: the primary key)")
	set.StringArrayVar(&flags.tableGroups, "table-group", nil, "`TABLE=GROUP`; repeatable (default: a group for each table)")
	set.StringArrayVar(&config.ExcludedNames, "exclude", nil, "`name` of a table, view, trigger, routine or event to leave out; repeatable")
	set.StringVar(&flags.share, "share", "1/1", "run as process `I/N` of N that divide the servers, and the files of a dump")
	set.Var(&flags.parallelism, "parallelism", "connections to a source, with up to about 250 MiB of memory each (default: the CPUs, at most 32)")
	set.Var(&flags.checkpointBytes, "checkpoint-size", "input that is sorted and saved together (default: 256 MiB for each connection)")
	set.StringVar(&config.SpillDirectory, "spill-dir", "", "`directory` for sorting, up to about five checkpoints (default $TMPDIR)")
	set.BoolVar(&config.Follows, "follow", false, "after the copy, apply the sources' binary logs until stopped")
	set.BoolVar(&following.CutsOver, "cutover", false, "follow until the sources are read-only and all is applied, then end the import for good")
	set.BoolVar(&following.Verifies, "verify", false, "compare the finished copy with the sources, and name the rows that differ")
	set.StringArrayVar(&following.SkippedTransactions, "skip-transaction", nil, "`id`, from an error, of a transaction that you have applied yourself; repeatable")
	set.StringArrayVar(&following.SplitTransactions, "split-transaction", nil, "`id`, from an error, of a transaction above the cluster's limits that may be applied in parts; repeatable")
	command.MarkFlagsMutuallyExclusive("verify", "check")
	command.MarkFlagsMutuallyExclusive("verify", "cutover")
	command.MarkFlagsMutuallyExclusive("share", "follow")
	command.MarkFlagsMutuallyExclusive("share", "cutover")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, _ []string) error {
		if err := flags.completeConfig(&config); err != nil {
			return err
		} else if _, err := session.getStatus(ctx); err != nil {
			return err
		}
		var mu sync.Mutex
		config.Pool, config.Controller, config.OnMessage = session.pool, session.controller, func(message string) {
			mu.Lock()
			defer mu.Unlock()
			fmt.Fprintln(command.ErrOrStderr(), escapeText(message))
		}
		if config.Follows = config.Follows || following.CutsOver; flags.isCheck {
			return checkImport(ctx, session, config)
		} else if following.Verifies && !config.Follows {
			return importer.Follow(ctx, config, following)
		}
		summary, err := importer.Run(ctx, config)
		if err == nil && (!config.Follows || !summary.WasPublished) {
			err = printImportSummary(session, summary)
		}
		if err != nil || !config.Follows {
			return err
		}
		return importer.Follow(ctx, config, following)
	})
}

func (f *importFlags) completeConfig(config *importer.Config) (err error) {
	if len(config.Locations) == 0 || slices.Contains(config.Locations, "") {
		return errors.New("--from is missing or empty")
	} else if f.parallelism > maxImportParallelism {
		return fmt.Errorf("invalid --parallelism %d: expected 1 to %d", f.parallelism, maxImportParallelism)
	}
	config.Parallelism, config.CheckpointBytes = int(f.parallelism), uint64(f.checkpointBytes)
	partitionKeys, err := parseTableAssignments("partition-key", f.partitionKeys)
	if err != nil {
		return err
	}
	config.PartitionKeys = map[string][]string{}
	for table, columns := range partitionKeys {
		for column := range strings.SplitSeq(columns, ",") {
			config.PartitionKeys[table] = append(config.PartitionKeys[table], strings.TrimSpace(column))
		}
	}
	if config.TableGroups, err = parseTableAssignments("table-group", f.tableGroups); err == nil {
		config.ShareIndex, config.ShareCount, err = parseShare(f.share)
	}
	return err
}

func parseTableAssignments(flagName string, assignments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		table, value, _ := strings.Cut(assignment, "=")
		if previous := values[table]; table == "" || value == "" || previous != "" && previous != value {
			return nil, fmt.Errorf("invalid --%s %q: expected TABLE=VALUE, with one value for each table", flagName, assignment)
		}
		values[table] = value
	}
	return values, nil
}

func checkImport(ctx context.Context, session *adminSession, config importer.Config) error {
	plan, err := importer.Check(ctx, config)
	if err != nil {
		return err
	} else if session.isJSON {
		err = session.printJSON(plan)
	} else {
		err = printTable(session.output, "TABLE SIZE PARTITION_KEY TABLE_GROUP GLOBAL_INDEXES", plan.Tables, func(table *importer.PlannedTable) []any {
			return []any{table.Name, humanize.IBytes(table.SizeBytes), strings.Join(table.PartitionKey, ","), table.TableGroup, strings.Join(table.GlobalIndexes, ",")}
		})
		for _, note := range plan.Notes {
			err = errors.Join(err, session.printMessage("note: %s", note))
		}
		for _, problem := range plan.Problems {
			err = errors.Join(err, session.printMessage("problem: %s", problem))
		}
	}
	if err == nil && len(plan.Problems) > 0 {
		return fmt.Errorf("found %s; nothing was changed", formatCount(len(plan.Problems), "problem"))
	}
	return err
}

func printImportSummary(session *adminSession, summary importer.Summary) error {
	switch {
	case session.isJSON:
		return session.printJSON(summary)
	case summary.WasPublished:
		return session.printMessage("the copy into %s had finished before; to copy again, drop its tables", summary.Database)
	case !summary.IsPublished:
		return session.printMessage("this share is copied; the last share to end publishes the tables of %s", summary.Database)
	}
	return session.printMessage("imported %s and %s into %s", formatCount(summary.TableCount, "table"), formatCount(summary.RowCount, "row"), summary.Database)
}
