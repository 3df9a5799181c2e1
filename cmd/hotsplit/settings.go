package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controller"
)

type settingsView struct {
	ReplicationFactor       uint32  `json:"replication_factor"`
	MaxPartitionBytes       uint64  `json:"max_partition_bytes"`
	SpreadValueBytes        uint64  `json:"spread_value_bytes"`
	IsAutoSplit             bool    `json:"auto_split"`
	StoreDeadTimeoutSeconds float64 `json:"store_dead_timeout_seconds"`
	ZoneDeadTimeoutSeconds  float64 `json:"zone_dead_timeout_seconds"`
	HistoryRetentionSeconds float64 `json:"history_retention_seconds"`
	Archive                 string  `json:"archive"`
	ArchiveRetentionSeconds float64 `json:"archive_retention_seconds"`
	ArchiveStreamCount      uint32  `json:"archive_stream_count"`
	LogVoters               string  `json:"log_voters"`
}

func newSettingsView(settings *protocol.ClusterSettings) settingsView {
	return settingsView{
		settings.ReplicationFactor, settings.MaxPartitionBytes, controller.GetSpreadValueBytes(settings),
		!settings.AutoSplitDisabled, time.Duration(settings.StoreDeadTimeoutNanoseconds).Seconds(),
		controller.GetZoneDeadTimeout(settings).Seconds(), time.Duration(settings.HistoryRetentionNanoseconds).Seconds(),
		settings.ArchiveLocation, controller.GetArchiveRetention(settings).Seconds(), controller.GetArchiveStreamCount(settings), controller.FormatLogVoterMode(settings.LogVoterMode),
	}
}

// settingsFlags are the cluster settings, as flags of "controller" and "settings".
type settingsFlags struct {
	replicationFactor uint32
	maxPartitionBytes int64
	spreadValueBytes  *uint64
	disableAutoSplit  *bool
	storeDeadTimeout  time.Duration
	zoneDeadTimeout   time.Duration
	historyRetention  time.Duration
	// Only "settings" has these flags.
	archive            *string
	archiveRetention   time.Duration
	archiveStreamCount uint32
	logVoterMode       *protocol.LogVoterMode
}

func (f *settingsFlags) addSettingsFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Uint32Var(&f.replicationFactor, "replication-factor", controller.DefaultReplicationFactor, "replicas of each partition: 3 or 5, or 1 for development")
	addSplitFlags(command, &f.maxPartitionBytes, &f.disableAutoSplit)
	addSpreadFlag(command, &f.spreadValueBytes)
	flags.DurationVar(&f.storeDeadTimeout, "store-dead-timeout", controller.DefaultStoreDeadTimeout, "replace a store's replicas after this long without a heartbeat")
	flags.DurationVar(&f.zoneDeadTimeout, "zone-dead-timeout", controller.DefaultZoneDeadTimeout, "rebuild the replicas of a zone that is down in the other zones after this long")
	flags.DurationVar(&f.historyRetention, "history-retention", 0, "keep the past readable with AS OF TIMESTAMP for this long; above 0, every write also saves the old row")
}

// addSplitFlags leaves *disableAutoSplit nil unless its flag is given.
func addSplitFlags(command *cobra.Command, maxPartitionBytes *int64, disableAutoSplit **bool) {
	flags := command.Flags()
	flags.Var((*byteSize)(maxPartitionBytes), "max-partition-size", "split partitions above this size (default 1GiB)")
	flags.BoolFunc("auto-split", "split hot partitions automatically (default true)", func(text string) error {
		isEnabled, err := strconv.ParseBool(text)
		if err != nil {
			return errors.New("expected true or false")
		}
		*disableAutoSplit = new(!isEnabled)
		return nil
	})
}

// addSpreadFlag leaves *spreadValueBytes nil unless the flag is given.
func addSpreadFlag(command *cobra.Command, spreadValueBytes **uint64) {
	const usage = "spread a first-column value of this `size` before it is hot; 0 turns it off (default 16MiB)"
	command.Flags().Func("spread-size", usage, func(text string) error {
		byteCount, err := humanize.ParseBytes(text)
		if err != nil {
			return errors.New("expected a size, such as 64MiB, or 0")
		}
		*spreadValueBytes = &byteCount
		return nil
	})
}

// addLogVotersFlag leaves *mode nil unless the flag is given.
func addLogVotersFlag(command *cobra.Command, mode **protocol.LogVoterMode) {
	const usage = "give each partition two voters without rows, so that a power loss with one missing store needs no operator: `off`, lazy or eager"
	command.Flags().Func("log-voters", usage, func(text string) error {
		for number := range protocol.LogVoterMode_name {
			if candidate := protocol.LogVoterMode(number); controller.FormatLogVoterMode(candidate) == text {
				*mode = &candidate
				return nil
			}
		}
		return errors.New("expected off, lazy or eager")
	})
}

// applyTo overwrites the settings whose flags were given.
func (f *settingsFlags) applyTo(command *cobra.Command, settings *protocol.ClusterSettings) *protocol.ClusterSettings {
	flags := command.Flags()
	if flags.Changed("replication-factor") {
		settings.ReplicationFactor = f.replicationFactor
	}
	if flags.Changed("max-partition-size") {
		settings.MaxPartitionBytes = uint64(f.maxPartitionBytes)
	}
	if f.spreadValueBytes != nil {
		settings.SpreadValueBytes = f.spreadValueBytes
	}
	if f.disableAutoSplit != nil {
		settings.AutoSplitDisabled = *f.disableAutoSplit
	}
	if flags.Changed("store-dead-timeout") {
		settings.StoreDeadTimeoutNanoseconds = int64(f.storeDeadTimeout)
	}
	if flags.Changed("history-retention") {
		settings.HistoryRetentionNanoseconds = int64(f.historyRetention)
	}
	if flags.Changed("zone-dead-timeout") {
		settings.ZoneDeadTimeoutNanoseconds = int64(f.zoneDeadTimeout)
	}
	if f.logVoterMode != nil {
		settings.LogVoterMode = *f.logVoterMode
	}
	if f.archive != nil {
		settings.ArchiveLocation = *f.archive
	}
	if f.archiveStreamCount != 0 {
		settings.ArchiveStreamCount = f.archiveStreamCount
	}
	if flags.Changed("archive-retention") {
		settings.ArchiveRetentionNanoseconds = int64(f.archiveRetention)
	}
	return settings
}

func newSettingsCommand() *cobra.Command {
	var f settingsFlags
	command := &cobra.Command{
		Use:     "settings",
		Short:   "Show the cluster settings, after changing those given as flags",
		Example: "  hotsplit settings --dir data --store-dead-timeout 10m",
	}
	f.addSettingsFlags(command)
	addArchiveFlags(command, &f.archive, &f.archiveStreamCount)
	addLogVotersFlag(command, &f.logVoterMode)
	command.Flags().DurationVar(&f.archiveRetention, "archive-retention", controller.DefaultArchiveRetention, "keep changes in the archive for this long")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, _ []string) error {
		ctx, cancel := session.limitTime(ctx)
		defer cancel()
		status, err := session.getStatus(ctx)
		if err != nil {
			return err
		}
		if settings := f.applyTo(command, proto.CloneOf(status.Settings)); !proto.Equal(settings, status.Settings) {
			if err := session.controller.SetSettings(ctx, settings); err != nil {
				return err
			}
			if status, err = session.getStatus(ctx); err != nil {
				return err
			}
		}
		if session.isJSON {
			return session.printJSON(newSettingsView(status.Settings))
		}
		return session.printMessage("%s", controller.FormatSettings(status.Settings))
	})
}
