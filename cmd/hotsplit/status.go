package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controller"
)

const (
	firstHeartbeatTimeout = 2 * time.Second
	statusPollInterval    = 250 * time.Millisecond
)

type statusView struct {
	ClusterID             string           `json:"cluster_id"`
	ClusterVersion        uint32           `json:"cluster_version"`
	UpgradeBlockers       []string         `json:"upgrade_blockers"`
	Settings              settingsView     `json:"settings"`
	PartitionCount        uint32           `json:"partitions"`
	UnderReplicatedCount  uint32           `json:"under_replicated"`
	UnavailableCount      uint32           `json:"unavailable"`
	StoreRiskCount        uint32           `json:"at_store_risk"`
	ZoneRiskCount         uint32           `json:"at_zone_risk"`
	LogVoterShortageCount uint32           `json:"without_log_voters"`
	Zones                 []zoneView       `json:"zones"`
	RouterCount           uint32           `json:"routers"`
	Controllers           []controllerView `json:"controllers"`
	Stores                []storeView      `json:"stores"`
	Operators             []operatorView   `json:"operators"`
	Jobs                  []string         `json:"jobs"`
	Feed                  *feedView        `json:"feed"`

	UnavailablePartitions []unavailableView `json:"unavailable_partitions"`
	DownNodes             []downNodeView    `json:"down_nodes"`
	Waits                 []waitView        `json:"missing_nodes"`
}

type unavailableView struct {
	ID              uint64   `json:"id"`
	LeaderStoreID   uint64   `json:"leader"`
	VoterStoreIDs   []uint64 `json:"voters"`
	WorkingStoreIDs []uint64 `json:"working_voters"`
}

type controllerView struct {
	Address string `json:"address"`
	Role    string `json:"role"`
	IsUp    bool   `json:"up"`
}

type storeView struct {
	ID                 uint64  `json:"id"`
	Address            string  `json:"address"`
	Zone               string  `json:"zone"`
	Machine            string  `json:"machine"`
	State              string  `json:"state"`
	ReplicaCount       uint32  `json:"replicas"`
	LeaderCount        uint32  `json:"leaders"`
	RecoveringCount    uint32  `json:"recovering"`
	HaltedCount        uint32  `json:"halted"`
	LaggingCount       uint32  `json:"catching_up"`
	SizeBytes          uint64  `json:"size_bytes"`
	DiskUsedBytes      uint64  `json:"disk_used_bytes"`
	DiskAvailableBytes uint64  `json:"disk_available_bytes"`
	IsDiskFull         bool    `json:"disk_full"`
	SlowReason         string  `json:"slow_reason"`
	Fault              string  `json:"fault"`
	CriticalCount      uint32  `json:"critical_partitions"`
	WritesPerSecond    float64 `json:"writes_per_second"`
	ReadsPerSecond     float64 `json:"reads_per_second"`
	CoresUsed          float64 `json:"cpu_cores_used"`
}

type operatorView struct {
	Kind        string    `json:"kind"`
	PartitionID uint64    `json:"partition"`
	Description string    `json:"description"`
	Reason      string    `json:"reason"`
	StartTime   time.Time `json:"started"`
	CopiedBytes uint64    `json:"copied_bytes"`
	TotalBytes  uint64    `json:"total_bytes"`
	LagEntries  uint64    `json:"lag_entries"`
}

func newStatusCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show the controllers, the stores and the moves in progress",
		Example: "  hotsplit status --dir data\n  hotsplit status --controllers db1:7000 --cert-dir certs/admin --json",
	}, func(ctx context.Context, session *adminSession, _ []string) error {
		status, err := session.getStatusOrWaits(ctx)
		if err != nil {
			return err
		}
		view := newStatusView(status)
		view.Waits = session.listStoreWaits(ctx, status)
		for index, member := range status.Controllers {
			view.Controllers[index].IsUp = session.isControllerUp(ctx, member)
		}
		view.DownNodes = listDownNodes(view, status.DownNodes)
		if session.isJSON {
			return session.printJSON(view)
		}
		fmt.Fprintf(session.output, "cluster %s: %s\n", view.ClusterID, controller.FormatSettings(status.Settings))
		if len(view.UpgradeBlockers) > 0 {
			fmt.Fprintf(session.output, "cluster version %d; not upgraded or not running: %s\n",
				view.ClusterVersion, strings.Join(view.UpgradeBlockers, ", "))
		}
		return view.printTables(session.output)
	})
}

// getSettledStatus gives the stores time to reach a controller that has just
// become the leader, which counts each of them as down until its first heartbeat.
func (s *adminSession) getSettledStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	return s.checkStop(ctx, nil, nil)
}

// checkStop is getSettledStatus with a StopCheck for the given stores and zones.
func (s *adminSession) checkStop(ctx context.Context, stores, zones []string) (*protocol.ClusterStatus, error) {
	isAwaited := func(store *protocol.StoreStatus) bool {
		return store.State == protocol.StoreState_STORE_DOWN && store.HeartbeatAgeNanoseconds == 0
	}
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	for startTime := time.Now(); ; {
		status, err := s.controller.CheckStop(ctx, stores, zones)
		if err != nil {
			return nil, err
		}
		// isAwaited covers a store that has just registered.
		hasHeartbeats := !slices.ContainsFunc(status.Stores, isAwaited) || time.Since(startTime) > firstHeartbeatTimeout
		if hasHeartbeats && !status.IsCollectingReports {
			return status, nil
		}
		if err := wait.Sleep(ctx, statusPollInterval); err != nil {
			return nil, err
		}
	}
}

func (s *adminSession) isControllerUp(ctx context.Context, member *protocol.ControllerStatus) bool {
	probe, err := s.controller.ProbeController(ctx, member.Address, &protocol.ProbeControllerRequest{})
	return err == nil && probe.Identity.GetStoreId() == member.ControllerId
}

func newStatusView(status *protocol.ClusterStatus) *statusView {
	view := &statusView{
		ClusterID: fmt.Sprintf("%016x", status.ClusterId), Settings: newSettingsView(status.Settings), RouterCount: status.RouterCount,
		ClusterVersion: max(status.ClusterVersion, 1), UpgradeBlockers: append([]string{}, status.UpgradeBlockers...),
		PartitionCount: status.PartitionCount, UnderReplicatedCount: status.UnderReplicatedCount, UnavailableCount: status.UnavailableCount,
		LogVoterShortageCount: status.LogVoterShortageCount,
		StoreRiskCount:        status.StoreRiskCount, ZoneRiskCount: status.ZoneRiskCount, Zones: newZoneViews(status.Zones), Feed: newFeedView(status),
		Stores: []storeView{}, Operators: []operatorView{}, Jobs: append([]string{}, status.Jobs...), UnavailablePartitions: []unavailableView{},
	}
	for _, partition := range status.UnavailablePartitions {
		view.UnavailablePartitions = append(view.UnavailablePartitions, unavailableView{
			ID: partition.PartitionId, LeaderStoreID: partition.LeaderStoreId, VoterStoreIDs: partition.VoterStoreIds, WorkingStoreIDs: append([]uint64{}, partition.WorkingStoreIds...),
		})
	}
	for _, member := range status.Controllers {
		role := "learner"
		if member.Leader {
			role = "leader"
		} else if member.Voter {
			role = "follower"
		}
		view.Controllers = append(view.Controllers, controllerView{Address: member.Address, Role: role})
	}
	for _, store := range status.Stores {
		statistics := store.Statistics
		view.Stores = append(view.Stores, storeView{
			ID: store.StoreId, Address: store.Address, Zone: store.Zone, Machine: store.Machine, State: controller.FormatStoreState(store.State),
			ReplicaCount: store.ReplicaCount, LeaderCount: store.LeaderCount, RecoveringCount: statistics.GetRecoveringCount(), SizeBytes: store.SizeBytes,
			DiskUsedBytes: statistics.GetDiskUsedBytes(), DiskAvailableBytes: statistics.GetDiskAvailableBytes(), IsDiskFull: statistics.GetDiskFull(),
			WritesPerSecond: store.WritesPerSecond, ReadsPerSecond: store.ReadsPerSecond, CoresUsed: statistics.GetCpuCoresUsed(), LaggingCount: store.LaggingCount,
			SlowReason: statistics.GetSlowReason(), Fault: store.Fault, CriticalCount: store.CriticalCount, HaltedCount: statistics.GetHaltedCount(),
		})
		if added := &view.Stores[len(view.Stores)-1]; !added.isRunning() {
			added.LeaderCount, added.CoresUsed = 0, 0
		}
	}
	for _, operator := range status.Operators {
		running := operatorView{
			Kind: operator.Kind, PartitionID: operator.PartitionId, Description: operator.Description, Reason: operator.Reason,
			StartTime: time.Unix(0, operator.StartUnixNanoseconds),
		}
		for _, progress := range operator.Progress {
			running.CopiedBytes += progress.CopiedBytes
			running.TotalBytes += progress.TotalBytes
			running.LagEntries = max(running.LagEntries, progress.LagEntries)
		}
		view.Operators = append(view.Operators, running)
	}
	return view
}

func (v *statusView) printTables(output io.Writer) error {
	fmt.Fprintf(output, "partitions: %d, under-replicated: %d, unavailable: %d, routers: %d\n",
		v.PartitionCount, v.UnderReplicatedCount, v.UnavailableCount, v.RouterCount)
	v.printRisks(output)
	printFeed(output, v.Feed)
	printDownNodes(output, v.DownNodes)
	fmt.Fprintln(output)
	err := printTable(output, "CONTROLLER ROLE STATE", v.Controllers, func(member controllerView) []any {
		return []any{member.Address, member.Role, map[bool]string{true: "up", false: "down"}[member.IsUp]}
	})
	err = errors.Join(err, printZones(output, v.Zones))
	fmt.Fprintln(output)
	err = errors.Join(err, printTable(output, "STORE ADDRESS ZONE STATE REPLICAS LEADERS SIZE FREE WRITES/S READS/S CPU", v.Stores, func(store storeView) []any {
		if !store.isRunning() { // Its last statistics are stale.
			return []any{
				store.ID, store.Address, store.Zone, store.State, store.ReplicaCount, "",
				humanize.IBytes(store.SizeBytes), "", "", "", "",
			}
		}
		return []any{
			store.ID, store.Address, store.Zone, store.formatState(), store.ReplicaCount, store.LeaderCount, humanize.IBytes(store.SizeBytes),
			humanize.IBytes(store.DiskAvailableBytes), formatRate(store.WritesPerSecond), formatRate(store.ReadsPerSecond), fmt.Sprintf("%.2f", store.CoresUsed),
		}
	}))
	for _, store := range v.Stores {
		if store.SlowReason != "" && store.State == "up" {
			fmt.Fprintf(output, "store %d gives up its leaderships: %s\n", store.ID, store.SlowReason)
		}
		if store.HaltedCount > 0 && store.isRunning() {
			fmt.Fprintf(output, "store %d has applied writes that its peers have lost; keep its directory if you need them, and start it with an empty one\n", store.ID)
		}
		if store.Fault != "" {
			fmt.Fprintf(output, "store %d %s, so its replicas are replaced\n", store.ID, store.Fault)
		}
	}
	if len(v.UnavailablePartitions) > 0 {
		fmt.Fprintln(output)
		err = errors.Join(err, printTable(output, "UNAVAILABLE VOTERS WORKING REASON", v.UnavailablePartitions, func(partition unavailableView) []any {
			reason := "no majority"
			if partition.LeaderStoreID == 0 {
				reason = "no leader reports to the controllers"
			}
			return []any{fmt.Sprint("p", partition.ID), protocol.FormatIDs(partition.VoterStoreIDs), protocol.FormatIDs(partition.WorkingStoreIDs), reason}
		}))
		if omittedCount := int(v.UnavailableCount) - len(v.UnavailablePartitions); omittedCount > 0 {
			fmt.Fprintf(output, "and %d more\n", omittedCount)
		}
	}
	printWaits(output, v.Waits)
	if len(v.Operators) > 0 {
		fmt.Fprintln(output)
		err = errors.Join(err, printTable(output, "OPERATOR ELAPSED PROGRESS REASON", v.Operators, func(operator operatorView) []any {
			return []any{operator.Description, time.Since(operator.StartTime).Round(100 * time.Millisecond), operator.formatProgress(), operator.Reason}
		}))
	}
	if len(v.Jobs) > 0 {
		fmt.Fprintln(output)
		err = errors.Join(err, printTable(output, "JOB", v.Jobs, func(job string) []any { return []any{job} }))
	}
	return err
}

func (v storeView) isRunning() bool { return v.State == "up" || v.State == "draining" }

func (v storeView) formatState() string {
	switch {
	case v.State != "up":
		return v.State
	case v.HaltedCount > 0:
		return fmt.Sprintf("up, %d halted", v.HaltedCount)
	case v.IsDiskFull:
		return "up, disk full"
	case v.SlowReason != "":
		return "up, slow"
	case v.RecoveringCount > 0:
		return fmt.Sprintf("up, %d recovering", v.RecoveringCount)
	case v.LaggingCount > 0:
		return fmt.Sprintf("up, %d catching up", v.LaggingCount)
	}
	return v.State
}

func (v operatorView) formatProgress() string {
	switch {
	case v.CopiedBytes < v.TotalBytes:
		return fmt.Sprintf("%s of %s (%d%%)", humanize.IBytes(v.CopiedBytes), humanize.IBytes(v.TotalBytes), 100*v.CopiedBytes/v.TotalBytes)
	case v.LagEntries > 0:
		return fmt.Sprintf("%d log entries behind", v.LagEntries)
	}
	return ""
}
