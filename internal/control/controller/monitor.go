package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	sampleInterval = time.Second
	// A sample that is later than maxSampleDelay shows that this process may have missed heartbeats.
	maxSampleDelay = 400 * time.Millisecond
	// maxSampleDuration separates a late sample from a pause of this process, which leaves a gap.
	maxSampleDuration = 2500 * time.Millisecond
	// idleSaveInterval spares an idle cluster a replicated write each second.
	idleSaveInterval = 30 * time.Second
	// maxSavedRecordCount keeps one write far below protocol.MaxWriteRequestBytes.
	maxSavedRecordCount = 256
)

var errNoOverview = errors.New("the leader has no current measurement yet")

// monitor samples the cluster each second, for the load history, the dashboard and the events
// about nodes that are down. No decision depends on its records, so it loads them after the
// service has started and writes them outside commitUpdate: it delays no failover and no split.
type monitor struct {
	state     *clusterState
	members   *membership
	upgrader  *upgrader
	hotValues *hotValueTable
	routers   *routerReports
	startTime time.Time // When the service began to serve. Guarded by state.mu.
	latest    atomic.Pointer[observation]

	// Used only by run.
	liveness       *livenessTable
	series         loadhistory.Series
	partitions     []loadhistory.Partition // A reused buffer.
	unsaved        map[string]recordWrite  // By key.
	saveTime       time.Time
	listeningSince time.Time // The start of the service, or the end of its last pause.
	lastEventID    uint64
	hadReports     bool // The stores' reports were complete at the previous sample.
	availability   availabilityLog
	groupRates     map[uint32]loadhistory.Rates // At the previous sample with a load.
	isFeedDelayed  bool                         // As in the last event about that.
}

// observation is immutable.
type observation struct {
	time     time.Time
	overview *protocol.Overview
	series   loadhistory.Series
}

func newMonitor(state *clusterState, members *membership, upgrader *upgrader, hotValues *hotValueTable) *monitor {
	return &monitor{
		state: state, members: members, upgrader: upgrader, hotValues: hotValues,
		routers: state.routers, liveness: newLivenessTable(), unsaved: map[string]recordWrite{},
	}
}

// start begins to sample. The caller holds state.mu.
func (m *monitor) start() {
	m.startTime, m.listeningSince, m.saveTime, m.lastEventID = time.Now(), time.Now(), time.Now(), m.state.events.getLastID()
	m.state.startGoroutine(func() {
		if err := m.run(); m.state.ctx.Err() == nil {
			m.state.cancel(err)
		}
	})
}

func (m *monitor) run() error {
	_, end := hashvector.GetGroupSpan(hashvector.ControllerGroupID)
	if err := m.state.scanRecords(newKey(livenessTag), end, m.loadRecord); err != nil {
		return err
	}
	m.recordLeaderChange()
	m.isFeedDelayed = m.state.isFeedDelayRecorded()
	sampleTime := time.Now()
	for wait.Sleep(m.state.ctx, sampleInterval-time.Since(sampleTime)) == nil {
		sample := m.beginSample(time.Since(sampleTime))
		sampleTime = time.Now()
		overview := m.observeCluster(sample)
		var change loadhistory.Change
		m.series, change = m.series.Append(sample)
		overview.MajorEvents = m.series.ListMajorEvents(majorEventCount)
		m.latest.Store(&observation{sampleTime, overview, m.series})
		for _, deleted := range change.Deleted {
			m.queueWrite(recordWrite{key: newSampleKey(deleted)})
		}
		for _, saved := range change.Saved {
			m.queueWrite(recordWrite{newSampleKey(saved), saved})
		}
		isIdle := sample.WritesPerSecond+sample.ReadsPerSecond+sample.ErrorsPerSecond == 0 && len(sample.Events) == 0
		if !isIdle || time.Since(m.saveTime) >= idleSaveInterval {
			if err := m.saveRecords(); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadRecord skips a record that it cannot decode, which must not stop the controller.
func (m *monitor) loadRecord(tag byte, value []byte) (err error) {
	switch tag {
	case livenessTag:
		err = decodeRecord(value, func(node *protocol.NodeLiveness) {
			if m.liveness.nodes[node.Name] = node; node.Kind == "router" {
				m.routers.expectRouter(node.Address)
			}
		})
	case sampleTag:
		err = decodeRecord(value, func(sample *protocol.LoadSample) {
			if len(m.series) > 0 && sample.StartTime < m.series[len(m.series)-1].EndTime {
				m.queueWrite(recordWrite{key: newSampleKey(sample)})
			} else {
				m.series = append(m.series, sample)
			}
		})
	}
	if err != nil {
		m.state.logger.Warn("skipping a record of the load history", "error", err)
	}
	return nil
}

// beginSample returns an empty sample that ends now. elapsed is the time since the previous one.
func (m *monitor) beginSample(elapsed time.Duration) *protocol.LoadSample {
	endTime := m.state.controller.config.Now().UnixMilli()
	sample := &protocol.LoadSample{StartTime: endTime - sampleInterval.Milliseconds(), EndTime: endTime}
	if elapsed > sampleInterval+maxSampleDelay {
		m.listeningSince = time.Now()
	}
	if elapsed > maxSampleDuration {
		m.hadReports = false
	} else if latest := m.latest.Load(); latest != nil {
		previousEnd := latest.overview.Sample.EndTime
		if previousEnd < endTime && endTime-previousEnd <= maxSampleDuration.Milliseconds() {
			sample.StartTime = previousEnd
		}
	}
	return sample
}

func newSampleKey(sample *protocol.LoadSample) []byte {
	return newIDKey(sampleTag, uint64(sample.StartTime))
}

func (m *monitor) queueWrite(write recordWrite) { m.unsaved[string(write.key)] = write }

// saveRecords writes in key order. A failure between two batches can leave samples that a merged
// one covers; loadRecord deletes them.
func (m *monitor) saveRecords() error {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(m.unsaved)), maxSavedRecordCount) {
		writes := make([]recordWrite, len(keys))
		for index, key := range keys {
			writes[index] = m.unsaved[key]
		}
		if err := m.state.writeRecords(writes); err != nil {
			return err
		}
	}
	clear(m.unsaved)
	m.saveTime = time.Now()
	return nil
}

// getOverview returns nil if the latest observation is stale.
func (m *monitor) getOverview() *protocol.Overview {
	if latest := m.latest.Load(); latest != nil && time.Since(latest.time) <= maxSampleDuration {
		return latest.overview
	}
	return nil
}

func (m *monitor) serveOverview(context.Context, *protocol.GetOverviewRequest) (*protocol.Overview, error) {
	if overview := m.getOverview(); overview != nil {
		return overview, nil
	}
	return nil, errNoOverview
}

func (m *monitor) listLoadSamples(
	_ context.Context, request *protocol.ListLoadSamplesRequest,
) (*protocol.ListLoadSamplesResponse, error) {
	latest := m.latest.Load()
	if latest == nil {
		return nil, errNoOverview
	}
	return &protocol.ListLoadSamplesResponse{Samples: latest.series.List(request)}, nil
}
