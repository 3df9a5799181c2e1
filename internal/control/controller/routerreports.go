package controller

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

const (
	maxRouterAddressLength = 300
	// statementRateDecayTime is the time constant of the moving average of the routers' statements.
	statementRateDecayTime = 2 * time.Second
)

// routerReports collects the routers' reports between two samples.
type routerReports struct {
	mu         sync.Mutex
	routers    map[string]routerState    // Guarded by mu. By address.
	statements *protocol.StatementCounts // Guarded by mu.

	statementRate float64   // Per second, at rateTime. Guarded by mu.
	rateTime      time.Time // Guarded by mu.
}

type routerState struct {
	bootID, sequence      uint64
	reportTime            time.Time // Zero if only an earlier leader heard from the router.
	hasStopped            bool
	runningStatementCount uint32
}

func newRouterReports() *routerReports {
	return &routerReports{routers: map[string]routerState{}, statements: loadhistory.NewStatementCounts()}
}

func (m *monitor) reportRouter(_ context.Context, report *protocol.RouterReport) (*protocol.RouterReportResponse, error) {
	if err := m.routers.addReport(report); err != nil {
		return nil, err
	}
	return m.state.recordStoreLatencies(report.StoreLatencies), nil
}

func (r *routerReports) addReport(report *protocol.RouterReport) error {
	if report.Address == "" || len(report.Address) > maxRouterAddressLength {
		return sqlerror.New(sqlerror.WrongArguments,
			"router report: expected an address of 1 to %d bytes", maxRouterAddressLength)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	previous, isKnown := r.routers[report.Address]
	if !isKnown && len(r.routers) >= maxWatchCount {
		return sqlerror.New(sqlerror.CapacityExceeded, "router report: the limit is %d routers", maxWatchCount)
	}
	if previous.bootID != report.BootId || previous.sequence < report.Sequence {
		state := routerState{report.BootId, report.Sequence, time.Now(), report.IsStopping, report.RunningStatementCount}
		r.routers[strings.Clone(report.Address)] = state
		loadhistory.AddStatementCounts(r.statements, report.Statements)
		r.decayStatementRate(state.reportTime)
		for _, count := range slices.Concat(report.Statements.GetReads(), report.Statements.GetWrites()) {
			r.statementRate += float64(count) / statementRateDecayTime.Seconds()
		}
	}
	return nil
}

// decayStatementRate requires mu.
func (r *routerReports) decayStatementRate(now time.Time) {
	r.statementRate *= math.Exp(-now.Sub(r.rateTime).Seconds() / statementRateDecayTime.Seconds())
	r.rateTime = now
}

// getStatementRate returns the recent statements per second of all routers.
func (r *routerReports) getStatementRate() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.decayStatementRate(time.Now())
	return r.statementRate
}

// expectRouter adds a router that an earlier leader knew.
func (r *routerReports) expectRouter(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isKnown := r.routers[address]; !isKnown {
		r.routers[address] = routerState{}
	}
}

// removeRouter deletes a router, unless it has reported since it had state.
func (r *routerReports) removeRouter(address string, state routerState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.routers[address] == state {
		delete(r.routers, address)
	}
}

func (r *routerReports) listRouters() map[string]routerState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.routers)
}

// countRunningStatements omits the routers that are down.
func (r *routerReports) countRunningStatements() (count uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, state := range r.routers {
		if time.Since(state.reportTime) < routerDownTimeout {
			count += state.runningStatementCount
		}
	}
	return count
}

// takeStatements returns the counts that were reported since its previous call.
func (r *routerReports) takeStatements() *protocol.StatementCounts {
	r.mu.Lock()
	defer r.mu.Unlock()
	statements := r.statements
	r.statements = loadhistory.NewStatementCounts()
	return statements
}
