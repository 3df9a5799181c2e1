package router

import (
	"bytes"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

// statementKind is an index into statementKindNames.
type statementKind int

// A statement's kind is its first keyword, or "other".
var statementKindNames = [...]string{"other", "select", "insert", "update", "delete", "commit"}

func classifyStatement(text []byte) statementKind {
	const keywordLength = 6
	text = bytes.TrimLeft(text, " \t\r\n")
	if len(text) >= keywordLength {
		var keyword [keywordLength]byte
		for index := range keyword {
			keyword[index] = text[index] | 0x20 // ASCII lower case.
		}
		for kind, name := range statementKindNames {
			if string(keyword[:]) == name {
				return statementKind(kind)
			}
		}
	}
	return 0
}

// executionPath is an index into executionPathNames.
type executionPath int

const (
	pathCached executionPath = iota
	pathEngine
)

var executionPathNames = [...]string{"cached", "engine"}

// metrics records every statement.
type metrics struct {
	durations *prometheus.HistogramVec
	// histograms holds the children of durations, so that recording needs no lookup.
	histograms [len(statementKindNames)][len(executionPathNames)]prometheus.Histogram
	errors     *prometheus.CounterVec
	errorCount atomic.Uint64
}

func newMetrics() *metrics {
	m := &metrics{
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "hotsplit_router_statement_duration_seconds",
			Help:    "Time to run a statement, by first keyword and by whether a cached template or the SQL engine ran it.",
			Buckets: loadhistory.LatencyBounds,
		}, []string{"kind", "path"}),
		errors: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "hotsplit_router_statement_errors_total",
			Help: "Failed statements, by MySQL error code.",
		}, []string{"code"}),
	}
	for kind, kindName := range statementKindNames {
		for path, pathName := range executionPathNames {
			m.histograms[kind][path] = m.durations.WithLabelValues(kindName, pathName).(prometheus.Histogram)
		}
	}
	return m
}

func (m *metrics) register(
	registerer prometheus.Registerer, getConnectionCount, getPlanCount func() int, getPlanReuseCount func() uint64,
	memory *memorybudget.Budget, spillQuota *spill.Quota,
) {
	newGauge := func(name, help string, getCount func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getCount()) })
	}
	registerer.MustRegister(m.durations, m.errors,
		newGauge("hotsplit_router_connections", "Open SQL connections.", getConnectionCount),
		newGauge("hotsplit_router_reserved_memory_bytes", "Memory of large statements, results and transactions.",
			func() int { return int(memory.GetReservedBytes()) }),
		newGauge("hotsplit_router_spilled_bytes", "Temporary files of large sorts, groups and joins.", func() int { return int(spillQuota.GetUsedBytes()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "hotsplit_router_plan_reuses_total", Help: "Statements that the SQL engine ran without compiling them.",
		}, func() float64 { return float64(getPlanReuseCount()) }),
		newGauge("hotsplit_router_cached_plans", "Statement shapes in the plan cache.", getPlanCount))
}

func (m *metrics) recordStatement(kind statementKind, path executionPath, duration time.Duration, err error) {
	m.histograms[kind][path].Observe(duration.Seconds())
	if err != nil {
		m.errorCount.Add(1)
		m.errors.WithLabelValues(strconv.Itoa(int(sqlerror.From(err).Code))).Inc()
	}
}
