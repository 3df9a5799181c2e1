package store

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
)

// engineCounters holds what pebble.Metrics lacks.
type engineCounters struct {
	readCount, readBytes, readNanoseconds atomic.Int64
	stallCount, stallNanoseconds          atomic.Int64
	stallStart                            time.Time // Pebble reports stalls under its mutex.
}

func (c *engineCounters) beginStall(pebble.WriteStallBeginInfo) {
	c.stallCount.Add(1)
	c.stallStart = time.Now()
}

func (c *engineCounters) endStall() { c.stallNanoseconds.Add(int64(time.Since(c.stallStart))) }

// metricSink receives the metrics of one scrape.
type metricSink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s metricSink) addMetric(kind prometheus.ValueType, name, help string, value float64) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, s.labels), kind, value)
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.addMetric(prometheus.GaugeValue, name, help, value)
}

func (s metricSink) addCounter(name, help string, value float64) {
	s.addMetric(prometheus.CounterValue, name+"_total", help, value)
}

// collectEngineMetrics reports Pebble and the apply queue.
func (s *Store) collectEngineMetrics(output chan<- prometheus.Metric) {
	if !s.enter() {
		return
	}
	defer s.tasks.Done()
	sink, counters := metricSink{output: output}, &s.metrics.engine
	sink.addPebbleMetrics(s.db.Metrics())
	sink.addCounter("table_reads", "Random reads of table files that waited for the disk.",
		float64(counters.readCount.Load()))
	sink.addCounter("table_read_bytes", "Bytes of those reads.", float64(counters.readBytes.Load()))
	sink.addCounter("table_read_seconds", "Duration of those reads.",
		time.Duration(counters.readNanoseconds.Load()).Seconds())
	sink.addCounter("write_stalls", "Times that writes waited for a flush or compaction.",
		float64(counters.stallCount.Load()))
	sink.addCounter("write_stall_seconds", "Duration of the write stalls that have ended.",
		time.Duration(counters.stallNanoseconds.Load()).Seconds())

	queue := s.node.GetApplyStatistics()
	sink.addGauge("apply_queue_bytes", "Committed entries that are queued or being applied.", float64(queue.QueuedBytes))
	sink.addGauge("apply_queue_partitions", "Partitions that wait for an apply worker.", float64(queue.WaitingGroupCount))
	sink.addGauge("apply_workers", "Partitions that are applying entries.", float64(queue.RunningGroupCount))
}

func (s metricSink) addPebbleMetrics(m *pebble.Metrics) {
	for index := range m.Levels {
		level, sink := &m.Levels[index], metricSink{s.output, prometheus.Labels{"level": strconv.Itoa(index)}}
		sink.addGauge("level_files", "Table files in the level.", float64(level.TablesCount))
		sink.addGauge("level_bytes", "Size of the level.", float64(level.TablesSize))
		sink.addCounter("level_read_bytes", "Input of the compactions into the level.", float64(level.TableBytesRead))
		sink.addCounter("level_written_bytes", "Output of the flushes and compactions into the level.",
			float64(level.TableBytesFlushed+level.TableBytesCompacted))
	}
	s.addGauge("level0_sublevels", "Depth of level 0. Writes stall at 100.", float64(m.Levels[0].Sublevels))
	s.addGauge("memtable_bytes", "Memory of the memtables.", float64(m.MemTable.Size+m.MemTable.ZombieSize))
	s.addCounter("flushes", "Memtable flushes.", float64(m.Flush.Count))
	s.addCounter("compactions", "Compactions that have ended.", float64(m.Compact.Count))
	s.addCounter("compaction_seconds", "Time in compactions.", m.Compact.Duration.Seconds())
	s.addGauge("compactions_in_progress", "Running compactions.", float64(m.Compact.NumInProgress))
	s.addGauge("compaction_debt_bytes", "Estimated bytes left to compact.", float64(m.Compact.EstimatedDebt))
	s.addGauge("block_cache_bytes", "Size of the cached blocks.", float64(m.BlockCache.Size))
	s.addCounter("block_cache_hits", "Blocks found in the cache.", float64(m.BlockCache.Hits))
	s.addCounter("block_cache_misses", "Blocks not found in the cache.", float64(m.BlockCache.Misses))
}
