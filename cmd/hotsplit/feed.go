package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/collector"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/binlog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

func newFeedCommand() *cobra.Command {
	f := &nodeFlags{}
	command := &cobra.Command{
		Use:   "feed",
		Short: "Run a collector, which copies the changes to the archive",
		Long: `Run a collector for the archive that "hotsplit settings --archive" names. It has no
data of its own. Run two or more: one works, and the others stand by. An s3:// archive
needs $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, here and on the routers and stores.`,
		Example: "  hotsplit feed --cert-dir /etc/hotsplit/certs --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runCollector(command.Context(), f) },
	}
	f.addFlags(command, "")
	return command
}

func runCollector(ctx context.Context, f *nodeFlags) error {
	n, err := f.startNode("")
	if err != nil {
		return err
	}
	pool := transport.NewPool(n.network)
	defer pool.Close()
	control := controlclient.New(pool, f.joinAddresses)
	for err := control.DiscoverCluster(ctx); err != nil; err = control.DiscoverCluster(ctx) {
		if n.logger.Warn("waiting for the controllers", "error", err); wait.Sleep(ctx, time.Second) != nil {
			return ignoreCancellation(ctx, err)
		}
	}
	stores := kvclient.New(kvclient.Config{Pool: pool, Directory: controlclient.NewDirectory(control), Logger: n.logger})
	defer stores.Close()
	hostname, _ := os.Hostname() // It is empty after an error.
	name := fmt.Sprintf("pid %d on %s", os.Getpid(), hostname)
	running := collector.New(collector.Config{
		Name: name, Controller: control, Stores: stores, OpenBucket: archive.OpenBucket,
		FormatChange: func(previous, next *catalog.Snapshot) []*protocol.SchemaStatement {
			return ddl.FormatCatalogChange(previous, next, query.HasCollationConflict)
		},
		NewZoneFinder: query.NewZoneFinder, FormatRuleRemoval: ddl.FormatZoneRuleRemoval, MaxSegmentBytes: collector.DefaultSegmentBytes, Logger: n.logger,
	})
	n.metrics.MustRegister(
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "hotsplit_feed_transactions_total", Help: "Transactions that this collector has archived, once for each stream with rows of them."},
			func() float64 { return float64(running.CommitCount.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "hotsplit_feed_bytes_total", Help: "Their compressed bytes."},
			func() float64 { return float64(running.ByteCount.Load()) }))
	n.markStarted(name, func() bool { return true })
	running.Run(ctx)
	return nil
}

// addArchiveFlags makes a directory absolute. The command validates the rest, because a flag's error would repeat any credentials.
func addArchiveFlags(command *cobra.Command, location **string, streamCount *uint32) {
	const usage = "turn the change feed on, with its archive at this `location`: a directory or s3://BUCKET/PREFIX; \"\" turns it off"
	command.Flags().Func("archive", usage, func(text string) (err error) {
		text, err = resolveArchiveLocation(text)
		*location = &text
		return err
	})
	command.Flags().Func("archive-streams", "divide the change feed into this `number` of streams; a change is a gap (default 1)", func(text string) error {
		count, err := strconv.ParseUint(text, 10, 32)
		if *streamCount = uint32(count); err != nil || count == 0 || count > archive.MaxStreamCount {
			return fmt.Errorf("expected 1 to %d", archive.MaxStreamCount)
		}
		return nil
	})
}

type feedView struct {
	UUID           string  `json:"uuid"`
	ExecutedGTIDs  string  `json:"executed_gtids"`
	LagSeconds     float64 `json:"lag_seconds"`
	BacklogBytes   uint64  `json:"backlog_bytes"`
	Collector      string  `json:"collector"`
	CollectorError string  `json:"collector_error"`
	// The times of the oldest and the newest full backup.
	RestorableSince  time.Time `json:"restorable_since,omitzero"`
	LastBackupTime   time.Time `json:"last_backup_time,omitzero"`
	BackupDoneCount  uint32    `json:"backup_done_partition_count"`
	BackupTotalCount uint32    `json:"backup_partition_count"`
	BackupError      string    `json:"backup_error"`
}

// newFeedView returns nil while the feed is off.
func newFeedView(status *protocol.ClusterStatus) *feedView {
	feed := status.Feed
	if feed == nil {
		return nil
	}
	identity := binlog.Identity{ClusterID: status.ClusterId, Epoch: feed.Record.Epoch}
	return &feedView{
		UUID: identity.GetUUID().String(), ExecutedGTIDs: identity.FormatGTIDSets(feed.Record.Position.TransactionCounts),
		LagSeconds: time.Duration(max(feed.LagNanoseconds, 0)).Seconds(), BacklogBytes: feed.BacklogBytes,
		Collector: feed.Collector, CollectorError: feed.CollectorError,
		RestorableSince: backup.GetRestorableTime(feed.Backups.GetFirstUnixNanoseconds()), LastBackupTime: backup.GetRestorableTime(feed.Backups.GetLastUnixNanoseconds()),
		BackupDoneCount: feed.Backups.GetDoneSpanCount(), BackupTotalCount: feed.Backups.GetSpanCount(), BackupError: feed.Backups.GetError(),
	}
}

func printFeed(output io.Writer, view *feedView) {
	if view == nil {
		return
	} else if view.ExecutedGTIDs == "" {
		fmt.Fprint(output, "change feed: not started")
	} else {
		fmt.Fprintf(output, "change feed: %s, lag %.1fs, %s on the stores", view.ExecutedGTIDs, view.LagSeconds, humanize.IBytes(view.BacklogBytes))
	}
	switch {
	case view.Collector == "":
		fmt.Fprintln(output, `; no collector is running, so start "hotsplit feed"`)
	case view.CollectorError != "":
		fmt.Fprintf(output, "; the collector (%s) reports: %s\n", view.Collector, view.CollectorError)
	default:
		fmt.Fprintf(output, ", collector %s\n", view.Collector)
	}
	if view.Collector != "" {
		printBackups(output, view)
	}
}

func printBackups(output io.Writer, view *feedView) {
	text := "nothing is restorable yet"
	if !view.RestorableSince.IsZero() {
		text = fmt.Sprintf("restorable from %s on, last full backup at %s", view.RestorableSince.Format(time.RFC3339), view.LastBackupTime.Format(time.RFC3339))
	}
	if view.BackupTotalCount > 0 {
		text += fmt.Sprintf("; uploading, %d of %d partitions done", view.BackupDoneCount, view.BackupTotalCount)
	}
	if view.BackupError != "" {
		text += "; error: " + escapeText(view.BackupError)
	}
	fmt.Fprintln(output, "continuous backup:", text)
}
