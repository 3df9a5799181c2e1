package router

import (
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// statementKind is an index into statementKindNames.
type statementKind int

// A statement's kind is its first keyword, or "other".
var statementKindNames = [...]string{"other", "select", "insert", "update", "delete", "commit"}

const kindOther, kindSelect, kindCommit statementKind = 0, 1, 5

func (k statementKind) accessesRows() bool { return k != kindOther && k != kindCommit }

// statementKeywords are in the order of their frequency. REPLACE counts as INSERT.
var statementKeywords = [...]struct {
	text string
	kind statementKind
}{{"SELECT", kindSelect}, {"INSERT", 2}, {"UPDATE", 3}, {"COMMIT", kindCommit}, {"DELETE", 4}, {"REPLACE", 2}}

// classifyStatement skips comments, opening parentheses and a WITH clause. It does not retain text.
func classifyStatement(text []byte) statementKind {
	tokens := lexer.Lexer{Text: unsafe.String(unsafe.SliceData(text), len(text))}
	for tokens.ScanToken(); tokens.Kind == lexer.Hint || tokens.Is("("); {
		tokens.ScanToken()
	}
	isWith := tokens.Is("WITH")
	for depth := 0; tokens.Kind != lexer.End && tokens.Kind != lexer.Unterminated; tokens.ScanToken() {
		for _, keyword := range statementKeywords {
			if depth <= 0 && tokens.Is(keyword.text) {
				return keyword.kind
			}
		}
		switch {
		case !isWith:
			return 0
		case tokens.Is("("):
			depth++
		case tokens.Is(")"):
			depth--
		}
	}
	if isWith { // Only a query can be in parentheses.
		return statementKeywords[0].kind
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
		m.recordError(err)
	}
}

func (m *metrics) recordError(err error) {
	m.errorCount.Add(1)
	m.errors.WithLabelValues(strconv.Itoa(int(sqlerror.From(err).Code))).Inc()
}
