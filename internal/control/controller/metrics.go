package controller

import (
	"context"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// metrics is a prometheus.Collector. Only the leader exports the cluster's gauges.
type metrics struct {
	controller      *Controller
	planSeconds     prometheus.Histogram
	operatorSeconds *prometheus.HistogramVec

	leader, stores, partitions, routers, operators *prometheus.Desc
	faultyStores, zoneStores, zonePartitions       *prometheus.Desc
	feedLag, feedBacklog, feedEpoch, lastBackup    *prometheus.Desc
}

func newMetrics(registerer prometheus.Registerer, c *Controller) *metrics {
	const prefix = "hotsplit_controller_"
	m := &metrics{
		controller: c,
		planSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "plan_seconds", Help: "Duration of a planning round.", Buckets: prometheus.ExponentialBuckets(0.0001, 4, 8),
		}),
		operatorSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "operator_seconds", Help: "Duration of a split, merge, move or leader transfer.", Buckets: prometheus.ExponentialBuckets(0.004, 4, 10),
		}, []string{"kind", "outcome"}),
		leader:       prometheus.NewDesc(prefix+"leader", "1 on the leading controller, otherwise 0.", nil, nil),
		stores:       prometheus.NewDesc(prefix+"stores", "Stores in each state.", []string{"state"}, nil),
		partitions:   prometheus.NewDesc(prefix+"partitions", "Partitions: all, under_replicated, unavailable, at_store_risk, at_zone_risk or without_log_voters.", []string{"state"}, nil),
		routers:      prometheus.NewDesc(prefix+"routers", "Routers that watch the catalog.", nil, nil),
		operators:    prometheus.NewDesc(prefix+"operators", "Splits, merges and moves in progress.", nil, nil),
		faultyStores: prometheus.NewDesc(prefix+"faulty_stores", "Stores that are slow, keep failing or cannot reach their peers.", nil, nil),
		zoneStores:   prometheus.NewDesc(prefix+"zone_stores", "Stores of a zone: all or running.", []string{"zone", "state"}, nil),
		feedLag:      prometheus.NewDesc(prefix+"feed_lag_seconds", "Age of the end of the change feed's archive.", nil, nil),
		feedBacklog:  prometheus.NewDesc(prefix+"feed_backlog_bytes", "Disk space of the changes that the stores keep for the archive.", nil, nil),
		feedEpoch:    prometheus.NewDesc(prefix+"feed_epoch", "Rises when the change feed starts again after a gap. It is 0 while the feed is off.", nil, nil),
		lastBackup:   prometheus.NewDesc(prefix+"last_backup_timestamp_seconds", "Unix time of the newest full backup in the archive, or 0.", nil, nil),
		zonePartitions: prometheus.NewDesc(prefix+"zone_critical_partitions",
			"Partitions that would become unavailable without a zone.", []string{"zone"}, nil),
	}
	if registerer != nil {
		registerer.MustRegister(m, m.planSeconds, m.operatorSeconds)
	}
	return m
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		m.leader, m.stores, m.partitions, m.routers, m.operators, m.faultyStores, m.zoneStores, m.zonePartitions, m.feedLag, m.feedBacklog, m.feedEpoch, m.lastBackup,
	} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value uint32, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	var status *protocol.ClusterStatus
	s, err := m.controller.getService(protocol.MethodGetStatus)
	if err == nil {
		status, err = s.monitor.getStatus(context.Background(), nil)
	}
	if err != nil {
		sendGauge(m.leader, 0)
		return
	}
	sendGauge(m.leader, 1)
	samples <- prometheus.MustNewConstMetric(m.feedLag, prometheus.GaugeValue, time.Duration(status.Feed.GetLagNanoseconds()).Seconds())
	samples <- prometheus.MustNewConstMetric(m.feedBacklog, prometheus.GaugeValue, float64(status.Feed.GetBacklogBytes()))
	samples <- prometheus.MustNewConstMetric(m.feedEpoch, prometheus.GaugeValue, float64(status.Feed.GetRecord().GetEpoch()))
	samples <- prometheus.MustNewConstMetric(m.lastBackup, prometheus.GaugeValue, time.Duration(status.Feed.GetBackups().GetLastUnixNanoseconds()).Seconds())
	if status.IsCollectingReports { // The counts would raise false alerts.
		return
	}
	storeCounts := map[protocol.StoreState]uint32{}
	var faultyCount uint32
	for _, storeStatus := range status.Stores {
		storeCounts[storeStatus.State]++
		if storeStatus.Fault != "" || isStoreRunning(storeStatus) && storeStatus.Statistics.GetSlowReason() != "" {
			faultyCount++
		}
	}
	sendGauge(m.faultyStores, faultyCount)
	for _, zone := range status.Zones {
		if utf8.ValidString(zone.Name) { // Prometheus refuses other labels.
			sendGauge(m.zoneStores, zone.StoreCount, zone.Name, "all")
			sendGauge(m.zoneStores, zone.RunningCount, zone.Name, "running")
			sendGauge(m.zonePartitions, zone.CriticalCount, zone.Name)
		}
	}
	for state := range protocol.StoreState_name {
		sendGauge(m.stores, storeCounts[protocol.StoreState(state)], FormatStoreState(protocol.StoreState(state)))
	}
	sendGauge(m.partitions, status.PartitionCount, "all")
	sendGauge(m.partitions, status.UnderReplicatedCount, "under_replicated")
	sendGauge(m.partitions, status.UnavailableCount, "unavailable")
	sendGauge(m.partitions, status.StoreRiskCount, "at_store_risk")
	sendGauge(m.partitions, status.ZoneRiskCount, "at_zone_risk")
	sendGauge(m.partitions, status.LogVoterShortageCount, "without_log_voters")
	sendGauge(m.routers, status.RouterCount)
	sendGauge(m.operators, uint32(len(status.Operators)))
}

// FormatStoreState returns "up", "down", "dead", "draining" or "lost".
func FormatStoreState(state protocol.StoreState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "STORE_"))
}
