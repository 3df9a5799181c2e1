package store

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const metricPrefix = "hotsplit_store_"

// metrics holds plain counters, which Prometheus reads only when it scrapes.
type metrics struct {
	writeCount      atomic.Uint64
	readCount       atomic.Uint64
	linkedFileCount atomic.Uint64
	splitCount      atomic.Uint64
	mergeCount      atomic.Uint64
	snapshotCount   atomic.Uint64
	tableBytes      atomic.Uint64
	applyMissCount  atomic.Uint64
	engine          engineCounters
	failures        *prometheus.CounterVec
}

func (m *metrics) countFailure(code protocol.FailureCode) {
	m.failures.WithLabelValues(code.String()).Inc()
}

func (s *Store) registerMetrics() {
	factory, m := promauto.With(s.config.Metrics), &s.metrics
	m.failures = factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "failures_total", Help: "Reads and writes answered with a failure."}, []string{"code"})
	addCounter := func(name, help string, counter *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(counter.Load()) })
	}
	addGauge := func(name, help string, get func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(get()) })
	}
	countReplicas := func(isCounted func(*replica) bool) func() uint64 {
		return func() (count uint64) {
			for _, r := range s.replicas.list() {
				if isCounted(r) {
					count++
				}
			}
			return count
		}
	}
	addCounter("writes_total", "Write requests answered.", &m.writeCount)
	addCounter("reads_total", "Read requests answered.", &m.readCount)
	addCounter("lock_requests_total", "Row lock requests received.", &s.rowLocks.requestCount)
	addCounter("lock_waits_total", "Row lock requests that waited in a queue.", &s.rowLocks.waitCount)
	addCounter("expired_locks_total", "Row locks and waits that their router did not renew.", &s.rowLocks.expiredCount)
	addGauge("locked_rows", "Keys with a row lock.", s.rowLocks.countLocks)
	addCounter("splits_total", "Splits applied.", &m.splitCount)
	addCounter("merges_total", "Merges applied.", &m.mergeCount)
	addCounter("linked_files_total", "Table files of bulk loads that were added without a write of their keys.", &m.linkedFileCount)
	addCounter("snapshots_total", "Snapshots installed.", &m.snapshotCount)
	addCounter("apply_cache_misses_total", "Keys that were not prefetched by the time of their apply.", &m.applyMissCount)
	if s.config.Metrics != nil {
		s.config.Metrics.MustRegister(prometheus.CollectorFunc(s.collectEngineMetrics))
		s.cpu.RegisterMetrics(s.config.Metrics)
	}
	addGauge("table_bytes", "Disk space of the tables.", m.tableBytes.Load)
	addGauge("log_bytes", "Disk space of the Raft log.", func() uint64 { _, diskBytes := s.log.GetUsage(); return diskBytes })
	addGauge("requests_in_progress", "Admitted reads and writes.", func() uint64 { count, _ := s.gates.countRequests(); return count })
	addGauge("requests_waiting", "Reads and writes that wait for admission.", func() uint64 { _, count := s.gates.countRequests(); return count })
	addGauge("replicas", "Partition replicas.", countReplicas(func(*replica) bool { return true }))
	addGauge("leaders", "Replicas that lead.", countReplicas(func(r *replica) bool { return r.group.GetStatus().Leading }))
	addGauge("halted_replicas", "Replicas that have applied entries which their leader lacks.", countReplicas(func(r *replica) bool { return r.group.GetStatus().IsDiverged }))
	addGauge("recovering_replicas", "Replicas that wait for their peers' reports.", countReplicas(func(r *replica) bool { return r.group.GetStatus().Recovering }))
}
