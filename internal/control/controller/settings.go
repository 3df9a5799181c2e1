package controller

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

// Defaults of protocol.ClusterSettings.
const (
	DefaultReplicationFactor = 3
	DefaultSpreadValueBytes  = 16 << 20
	DefaultStoreDeadTimeout  = 30 * time.Second
	DefaultZoneDeadTimeout   = 6 * time.Hour
	DefaultArchiveRetention  = 7 * 24 * time.Hour
)

const minPartitionBytes = 16 << 10

// completeSettings returns a validated copy of settings, which may be nil, with
// defaults in place of zeros.
func completeSettings(settings *protocol.ClusterSettings) (*protocol.ClusterSettings, error) {
	spreadValueBytes := GetSpreadValueBytes(settings)
	settings = &protocol.ClusterSettings{
		SpreadValueBytes:            &spreadValueBytes,
		ReplicationFactor:           cmp.Or(settings.GetReplicationFactor(), DefaultReplicationFactor),
		MaxPartitionBytes:           cmp.Or(settings.GetMaxPartitionBytes(), placement.DefaultMaxPartitionBytes),
		AutoSplitDisabled:           settings.GetAutoSplitDisabled(),
		StoreDeadTimeoutNanoseconds: cmp.Or(settings.GetStoreDeadTimeoutNanoseconds(), int64(DefaultStoreDeadTimeout)),
		ZoneDeadTimeoutNanoseconds:  int64(GetZoneDeadTimeout(settings)),
		HistoryRetentionNanoseconds: settings.GetHistoryRetentionNanoseconds(),
		ArchiveLocation:             settings.GetArchiveLocation(),
		ArchiveRetentionNanoseconds: settings.GetArchiveRetentionNanoseconds(),
		ArchiveStreamCount:          settings.GetArchiveStreamCount(),
		LogVoterMode:                settings.GetLogVoterMode(),
	}
	if err := archive.CheckLocation(settings.ArchiveLocation); err != nil && settings.ArchiveLocation != "" {
		return nil, sqlerror.New(sqlerror.WrongArguments, "%v", err)
	}
	switch factor := settings.ReplicationFactor; {
	case factor != 1 && factor != 3 && factor != 5:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid replication factor %d: expected 3 or 5, or 1 for development", factor)
	case FormatLogVoterMode(settings.LogVoterMode) == "":
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid log voter mode %d: expected off, lazy or eager", settings.LogVoterMode)
	case settings.LogVoterMode != protocol.LogVoterMode_LOG_VOTER_NONE && factor != protocol.LogVoterDataCount:
		return nil, sqlerror.New(sqlerror.WrongArguments, "log-only voters require replication factor 3, not %d; set --log-voters off", factor)
	case settings.MaxPartitionBytes < minPartitionBytes:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid maximum partition size %d: expected at least %d bytes", settings.MaxPartitionBytes, minPartitionBytes)
	case spreadValueBytes != 0 && spreadValueBytes < minPartitionBytes:
		return nil, sqlerror.New(sqlerror.WrongArguments,
			"invalid spread size %d: expected 0 or at least %d bytes", spreadValueBytes, minPartitionBytes)
	case time.Duration(settings.StoreDeadTimeoutNanoseconds) < storeDownTimeout:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid store dead timeout %v: expected at least %v", time.Duration(settings.StoreDeadTimeoutNanoseconds), storeDownTimeout)
	case settings.HistoryRetentionNanoseconds < 0:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid history retention %v: expected 0 or more", time.Duration(settings.HistoryRetentionNanoseconds))
	case GetArchiveRetention(settings) < time.Second:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid archive retention %v: expected at least 1s", GetArchiveRetention(settings))
	case settings.ArchiveStreamCount > archive.MaxStreamCount:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid archive stream count %d: expected 1 to %d", settings.ArchiveStreamCount, archive.MaxStreamCount)
	case GetZoneDeadTimeout(settings) < storeDownTimeout:
		return nil, sqlerror.New(sqlerror.WrongArguments, "invalid zone dead timeout %v: expected at least %v", GetZoneDeadTimeout(settings), storeDownTimeout)
	}
	return settings, nil
}

// GetZoneDeadTimeout returns the setting, or its default if settings has none.
func GetZoneDeadTimeout(settings *protocol.ClusterSettings) time.Duration {
	return cmp.Or(time.Duration(settings.GetZoneDeadTimeoutNanoseconds()), DefaultZoneDeadTimeout)
}

// GetSpreadValueBytes returns the setting, or its default if settings has none.
func GetSpreadValueBytes(settings *protocol.ClusterSettings) uint64 {
	if settings == nil || settings.SpreadValueBytes == nil {
		return DefaultSpreadValueBytes
	}
	return *settings.SpreadValueBytes
}

func newPlacementConfig(settings *protocol.ClusterSettings) placement.Config {
	return placement.Config{
		MaxPartitionBytes: settings.MaxPartitionBytes,
		SpreadValueBytes:  GetSpreadValueBytes(settings),
		DisableLoadSplits: settings.AutoSplitDisabled,
		LogVoterMode:      settings.LogVoterMode,
	}
}

// FormatLogVoterMode returns the value of the flag --log-voters, or "" for an unknown mode.
func FormatLogVoterMode(mode protocol.LogVoterMode) string {
	return map[protocol.LogVoterMode]string{
		protocol.LogVoterMode_LOG_VOTER_NONE: "off", protocol.LogVoterMode_LOG_VOTER_LAZY: "lazy", protocol.LogVoterMode_LOG_VOTER_EAGER: "eager",
	}[mode]
}

// FormatSettings describes settings in one line.
func FormatSettings(settings *protocol.ClusterSettings) string {
	text := fmt.Sprintf("replication factor %d, max partition size %s, spread size %s, auto-split %t, store dead timeout %v, zone dead timeout %v, history retention %v",
		settings.GetReplicationFactor(), humanize.IBytes(settings.GetMaxPartitionBytes()),
		humanize.IBytes(GetSpreadValueBytes(settings)),
		!settings.GetAutoSplitDisabled(), time.Duration(settings.GetStoreDeadTimeoutNanoseconds()), GetZoneDeadTimeout(settings),
		time.Duration(settings.GetHistoryRetentionNanoseconds()))
	if mode := settings.GetLogVoterMode(); mode != protocol.LogVoterMode_LOG_VOTER_NONE {
		text += ", log voters " + FormatLogVoterMode(mode)
	}
	if location := settings.GetArchiveLocation(); location != "" {
		text += fmt.Sprintf(", archive %s, archive retention %v, archive streams %d", location, GetArchiveRetention(settings), GetArchiveStreamCount(settings))
	}
	return text
}

func (s *clusterState) setSettings(ctx context.Context, request *protocol.ClusterSettings) (*protocol.ControllerAck, error) {
	settings, err := completeSettings(request)
	if err != nil {
		return nil, err
	}
	return &protocol.ControllerAck{}, s.commitUpdate(ctx, func(u *update) error {
		if proto.Equal(settings, s.cluster.Settings) {
			return nil
		}
		storeCount := s.stores.countUsableStores(nil)
		if factor := int(settings.ReplicationFactor); factor > int(s.cluster.Settings.ReplicationFactor) && factor > storeCount {
			return sqlerror.New(sqlerror.WrongArguments, "replication factor %d exceeds the store count %d; add stores first", factor, storeCount)
		}
		u.editCluster().Settings = settings
		u.addEvent(&protocol.ClusterEvent{Kind: "settings", Description: FormatSettings(settings)})
		return nil
	})
}
