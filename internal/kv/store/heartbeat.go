package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
)

const (
	busyHeartbeatInterval = 250 * time.Millisecond
	// surgeHeartbeatInterval is the least time between reports while the load of any partition surges.
	surgeHeartbeatInterval = hotspot.MinInterval
	idleHeartbeatInterval  = time.Second
	fullReportInterval     = 30 * time.Second
	heartbeatTimeout       = 3 * time.Second
	// A partition with less than lightLoad is reported in one of lightReportPeriod
	// heartbeats, which keeps the controller under a core. See journal/controller.md.
	lightLoad         = 50
	lightReportPeriod = 8
)

// reportSummary is what the controller was last told about a partition.
type reportSummary struct {
	generation   uint64
	term         uint64
	sizeBytes    uint64
	load         float64
	clusterLoad  float64
	laggingCount int
	valueSurvey  *valueSurvey
}

// controllerLookupInterval is how long heartbeats fail before the store asks its peers for the controllers.
const controllerLookupInterval = 10 * time.Second

// heartbeater is the state of the heartbeat goroutine.
type heartbeater struct {
	*Store
	lastSent       time.Time
	lastCPUTime    time.Duration
	nextFullReport time.Time
	requestCount   uint64
	// hasFailed postpones the full report until a controller answers again, so that
	// the retries of all stores do not overwhelm a new leader.
	hasFailed bool
	// lookupTime is the last answered heartbeat, or call of learnControllers.
	lookupTime time.Time
	// surgeAlarm is notified by the load trackers.
	surgeAlarm chan struct{}
}

func (s *Store) runHeartbeats() {
	if s.config.Controller == nil {
		return
	}
	h := heartbeater{Store: s, lastSent: time.Now(), lookupTime: time.Now(), lastCPUTime: s.config.GetCPUTime()}
	h.surgeAlarm = make(chan struct{}, 1)
	for s.ctx.Err() == nil {
		startTime := time.Now()
		request := h.buildRequest()
		if request.Full || len(request.Partitions)+len(request.Followers) > 0 || time.Since(h.lastSent) > idleHeartbeatInterval-busyHeartbeatInterval/2 {
			h.send(request)
		}
		select {
		case <-h.surgeAlarm:
			_ = wait.Sleep(s.ctx, surgeHeartbeatInterval-time.Since(startTime))
		case <-time.After(busyHeartbeatInterval - time.Since(startTime)):
		case <-s.ctx.Done():
		}
	}
}

func (h *heartbeater) buildRequest() *protocol.StoreHeartbeatRequest {
	now := time.Now()
	h.requestCount++
	statistics := &protocol.StoreStatistics{}
	request := &protocol.StoreHeartbeatRequest{
		Identity: h.config.Identity, BootId: h.node.GetBootID(), Zone: h.config.Zone, Machine: h.config.Machine,
		Statistics: statistics, Full: !h.hasFailed && !now.Before(h.nextFullReport),
	}
	if request.Full || h.hasFailed {
		request.BootHistory = &h.changeRecords.boots.history
	}
	for _, r := range h.replicas.list() {
		statistics.ReplicaCount++
		status, partition := r.group.GetStatus(), r.getPartition()
		if status.Recovering {
			statistics.RecoveringCount++
		} else if status.IsDiverged {
			statistics.HaltedCount++
		}
		if status.Recovering || status.IsDiverged {
			request.RecoveringPartitionIds = append(request.RecoveringPartitionIds, r.id)
		}
		if !status.Leading {
			r.tracker.Store(nil)
			if request.Full || r.lastReport != (reportSummary{}) {
				request.Followers = append(request.Followers, partition)
			}
			r.lastReport = reportSummary{}
			continue
		}
		statistics.LeaderCount++
		var load *protocol.PartitionLoad
		var lastClusterLoad float64
		replicaCount := len(partition.ListDataReplicas())
		if tracker := r.tracker.Load(); tracker != nil {
			load = tracker.Report(now)
			lastClusterLoad = tracker.GetLastClusterLoad(replicaCount)
			tracker.NotifyOnSurge(h.surgeAlarm)
		}
		laggingStoreIDs := r.group.GetLaggingStoreIDs()
		summary := reportSummary{
			generation: partition.Generation, term: status.Term, sizeBytes: uint64(max(r.sizeBytes.Load(), 0)),
			load: hotspot.GetLoad(load), laggingCount: len(laggingStoreIDs), valueSurvey: h.valueSurveys.find(partition),
			clusterLoad: hotspot.GetClusterLoad(load, replicaCount),
		}
		isUrgent := summary.generation != r.lastReport.generation || summary.term != r.lastReport.term ||
			summary.laggingCount != r.lastReport.laggingCount || max(summary.load, r.lastReport.load) >= lightLoad
		isDue := (h.requestCount+r.id)%lightReportPeriod == 0
		if request.Full || isUrgent || isDue && (load != nil || summary != r.lastReport) {
			r.lastReport = summary
			route := &protocol.Route{Partition: partition, LeaderStoreId: status.LeaderStoreID, LeaderTerm: status.Term}
			request.Partitions = append(request.Partitions, &protocol.PartitionReport{
				Route: route, SizeBytes: summary.sizeBytes, Load: load, LaggingStoreIds: laggingStoreIDs,
				LargeValues: summary.valueSurvey.getValues(),
			})
		}
		if summary.load < lightLoad {
			statistics.UnreportedLoad += lastClusterLoad - r.lastReport.clusterLoad
		}
	}
	return request
}

func (h *heartbeater) send(request *protocol.StoreHeartbeatRequest) {
	h.measureResources(request.Statistics)
	ctx, cancel := context.WithTimeout(h.ctx, heartbeatTimeout)
	defer cancel()
	response, err := h.config.Controller.SendHeartbeat(ctx, request)
	if h.hasFailed = err != nil; err != nil || response.FullReportRequired {
		h.nextFullReport = time.Time{}
	} else if request.Full {
		h.nextFullReport = time.Now().Add(fullReportInterval/2 + rand.N(fullReportInterval))
	}
	if err != nil {
		h.logger.Debug("heartbeat failed", "error", err)
		if time.Since(h.lookupTime) > controllerLookupInterval {
			h.learnControllers()
			h.lookupTime = time.Now()
		}
		return
	}
	h.lookupTime = time.Now()
	h.heartbeatAnswerTime.Store(int64(time.Since(h.start)))
	for _, newer := range response.NewerDescriptors {
		newer = newer.CloneVT()
		h.destroyer.learnDescriptor(newer.PartitionId, newer, false)
		for _, r := range h.replicas.listOverlapping(newer) {
			h.destroyer.learnDescriptor(r.id, newer, false)
		}
	}
	if len(response.DroppedGroupIds) > 0 {
		h.destroyer.dropGroups(response.DroppedGroupIds)
	}
	h.RaiseClusterVersion(clusterversion.Decode(response.ClusterVersion))
	h.setHistoryRetention(time.Duration(response.HistoryRetentionNanoseconds))
	h.setRecordingOrder(response.Recording)
	if response.SlowReason != "" || response.IsOverSlowLimit {
		h.node.SetSlownessVerdict(slowness.Verdict{Reason: response.SlowReason, IsOverLimit: response.IsOverSlowLimit})
	}
	h.valueSurveys.minBytes.Store(response.LargeValueBytes)
	knownIDs := h.node.ListForgottenStores()
	if slices.ContainsFunc(response.ForgottenStoreIds, func(storeID uint64) bool { return !slices.Contains(knownIDs, storeID) }) {
		h.ForgetStores(response.ForgottenStoreIds)
	}
}

func (h *heartbeater) measureResources(statistics *protocol.StoreStatistics) {
	now, cpuTime := time.Now(), h.getRequestCPUTime()
	if elapsed := now.Sub(h.lastSent); elapsed > 0 {
		statistics.CpuCoresUsed = float64(max(cpuTime-h.lastCPUTime, 0)) / float64(elapsed)
	}
	h.lastSent, h.lastCPUTime = now, cpuTime
	statistics.Congested = h.gates.writes.IsCongested() || h.gates.reads.IsCongested()
	statistics.CpuCount = uint32(h.config.CPUCount)
	if usage, err := h.config.FS.GetDiskUsage(h.config.Directory); err == nil {
		statistics.DiskCapacityBytes, statistics.DiskAvailableBytes = usage.TotalBytes, usage.AvailBytes
	}
	_, statistics.LogBytes = h.log.GetUsage()
	statistics.DiskUsedBytes = statistics.LogBytes + h.metrics.tableBytes.Load()
	statistics.SlowReason, statistics.HasOwnSlowSymptom = h.node.GetSlowReason()
	statistics.IsCatchingUp = h.node.IsCatchingUp()
	unreachableIDs, liveCount := h.node.ListUnreachableStores()
	statistics.UnreachableStoreIds, statistics.LivePeerCount = unreachableIDs, uint32(liveCount)
	statistics.ChangeRecordBytes = h.changeRecords.sizeBytes.Load()
	statistics.DiskFull, statistics.Stopping = h.diskFull.Load(), h.stopping.Load()
}

// newWorkloadReader returns multiraft.Config.GetWorkload. A controller's store has none: it
// is off the data path, and a change of its leader makes every store report all partitions.
func (s *Store) newWorkloadReader() func() multiraft.Workload {
	if s.config.Controller == nil {
		return nil
	}
	return func() multiraft.Workload {
		runningCount, waitingCount := s.gates.countRequests()
		return multiraft.Workload{
			RequestCount: s.requestCount.Load(), UnansweredCount: runningCount + waitingCount,
			CPUTime: s.config.GetCPUTime(),
		}
	}
}
