package controller

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// connectionReportExpiry is how long the connections of a silent router count.
const connectionReportExpiry = 5 * protocol.ConnectionReportInterval

// connectionTotals sums the routers' connections for MAX_USER_CONNECTIONS. It is not replicated, because
// the routers repeat their reports. The zero value is ready.
type connectionTotals struct {
	mu        sync.Mutex                  // Guards all fields.
	reports   map[uint64]connectionReport // By router nonce.
	totals    map[string]uint32           // By account key.
	sweepTime time.Time
}

type connectionReport struct {
	*protocol.ConnectionCounts
	receiveTime time.Time
}

func (r *killRelay) exchangeConnectionCounts(_ context.Context, report *protocol.ConnectionCounts) (*protocol.ConnectionCounts, error) {
	return &protocol.ConnectionCounts{Counts: r.connections.replaceReport(proto.CloneOf(report), time.Now())}, nil
}

// replaceReport keeps report, unless a later one has passed it. It returns the other routers' counts of its accounts.
func (t *connectionTotals) replaceReport(report *protocol.ConnectionCounts, now time.Time) (otherCounts []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reports == nil {
		t.reports, t.totals = map[uint64]connectionReport{}, map[string]uint32{}
	}
	if now.Sub(t.sweepTime) >= protocol.ConnectionReportInterval {
		t.sweepTime = now
		for nonce, other := range t.reports {
			if now.Sub(other.receiveTime) > connectionReportExpiry {
				t.removeReport(nonce)
			}
		}
	}
	previous := t.removeReport(report.RouterNonce)
	report.AccountKeys = report.AccountKeys[:min(len(report.AccountKeys), len(report.Counts))]
	for _, key := range report.AccountKeys {
		otherCounts = append(otherCounts, t.totals[key])
	}
	if previous.GetSequence() > report.Sequence {
		report = previous
	}
	t.reports[report.RouterNonce] = connectionReport{report, now}
	for index, key := range report.AccountKeys {
		t.totals[key] += report.Counts[index]
	}
	return otherCounts
}

// removeReport returns the removed report, or nil.
func (t *connectionTotals) removeReport(nonce uint64) *protocol.ConnectionCounts {
	report := t.reports[nonce].ConnectionCounts
	delete(t.reports, nonce)
	for index, key := range report.GetAccountKeys() {
		if t.totals[key] -= report.Counts[index]; t.totals[key] == 0 {
			delete(t.totals, key)
		}
	}
	return report
}
