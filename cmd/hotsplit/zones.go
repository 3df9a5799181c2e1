package main

import (
	"fmt"
	"io"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

type zoneView struct {
	Name          string `json:"name"`
	StoreCount    uint32 `json:"stores"`
	RunningCount  uint32 `json:"running"`
	CriticalCount uint32 `json:"critical_partitions"`
	IsDown        bool   `json:"down"`
	// RebuildDelaySeconds is zero unless the zone is down and its replicas are still kept.
	RebuildDelaySeconds int64 `json:"rebuild_in_seconds"`
}

func newZoneViews(zones []*protocol.ZoneStatus) []zoneView {
	views := []zoneView{}
	for _, zone := range zones {
		views = append(views, zoneView{
			zone.Name, zone.StoreCount, zone.RunningCount, zone.CriticalCount, zone.IsDown, zone.RebuildDelayNanoseconds / int64(time.Second),
		})
	}
	return views
}

func (v zoneView) formatState() string {
	switch {
	case v.RebuildDelaySeconds > 0:
		return fmt.Sprint("down; rebuilt in the other zones in ", time.Duration(v.RebuildDelaySeconds)*time.Second)
	case v.IsDown || v.RunningCount == 0:
		return "down"
	}
	return "up"
}

func printZones(output io.Writer, zones []zoneView) error {
	if len(zones) < 2 {
		return nil
	}
	fmt.Fprintln(output)
	return printTable(output, "ZONE STORES RUNNING CRITICAL STATE", zones, func(zone zoneView) []any {
		return []any{zone.Name, zone.StoreCount, zone.RunningCount, zone.CriticalCount, zone.formatState()}
	})
}

func (v *statusView) printRisks(output io.Writer) {
	if v.LogVoterShortageCount > 0 {
		fmt.Fprintf(output, "without two working log-only voters: %d\n", v.LogVoterShortageCount)
	}
	if len(v.Zones) == 0 { // There is no store, or the leading controller is too old to count.
		return
	}
	fmt.Fprintf(output, "would not survive the loss of one more store: %d", v.StoreRiskCount)
	if len(v.Zones) > 1 {
		fmt.Fprintf(output, ", of one more zone: %d", v.ZoneRiskCount)
	}
	fmt.Fprintln(output)
}
