package sqlengine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

const (
	// loginReportTimeout is how long the login of an account with MAX_USER_CONNECTIONS waits for the controller.
	loginReportTimeout = 500 * time.Millisecond
	// minReportInterval limits the reports that closed connections cause.
	minReportInterval = 20 * time.Millisecond
)

// connectionCounter enforces MAX_USER_CONNECTIONS. A login counts itself, reports the router's counts to the
// controller, and learns those of the other routers. Without an answer only the local count applies.
// See journal/account-limits.md.
type connectionCounter struct {
	nonce uint64
	// releases is notified when a connection of a limited account ends.
	releases chan struct{}
	// isControllerUnavailable says that the latest report failed. Logins then do not wait for one.
	isControllerUnavailable atomic.Bool

	mu       sync.Mutex
	counts   map[accounts.Identity]uint32 // Guarded by mu. Of all accounts, because any may get a limit.
	sequence uint64                       // Guarded by mu.
	// emptySequence is the sequence of the latest confirmed report without counts.
	emptySequence uint64 // Guarded by mu.
}

func (c *connectionCounter) initialize() {
	c.nonce, c.releases, c.counts = rand.Uint64(), make(chan struct{}, 1), map[accounts.Identity]uint32{}
}

func formatAccountKey(account accounts.Identity) string {
	return fmt.Sprintf("%q@%q/%x", account.User, account.Host, account.ID)
}

// admitConnection counts a connection of account, or returns error 1226. A limit of zero is none.
func (e *Engine) admitConnection(account accounts.Identity, limit uint32) error {
	c := &e.connections
	c.mu.Lock()
	c.counts[account]++
	count := c.counts[account]
	c.mu.Unlock()
	if count <= limit && !c.isControllerUnavailable.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), loginReportTimeout)
		defer cancel()
		count += e.exchangeConnectionCounts(ctx, account)
	}
	if limit == 0 || count <= limit {
		return nil
	}
	c.release(account, true)
	return sqlerror.New(sqlerror.AccountLimitReached,
		"User '%s' has exceeded the 'max_user_connections' resource (current value: %d)", account.User, limit)
}

func (c *connectionCounter) release(account accounts.Identity, isLimited bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts[account]--; c.counts[account] == 0 {
		delete(c.counts, account)
	}
	if isLimited {
		wait.Notify(c.releases)
	}
}

func (s *Session) releaseConnection() {
	if !s.limits.isReleased {
		s.limits.isReleased = true
		s.engine.connections.release(s.account, s.limits.GetMaxConnectionCount() > 0)
	}
}

// newReport returns nil if there is no count to report, and the controller has none of this router.
func (c *connectionCounter) newReport(current *accountsVersion) *protocol.ConnectionCounts {
	c.mu.Lock()
	defer c.mu.Unlock()
	report := &protocol.ConnectionCounts{RouterNonce: c.nonce, Sequence: c.sequence + 1}
	for account, count := range c.counts {
		if limits, _ := current.GetLimits(account); limits.GetMaxConnectionCount() > 0 {
			report.AccountKeys, report.Counts = append(report.AccountKeys, formatAccountKey(account)), append(report.Counts, count)
		}
	}
	if len(report.Counts) == 0 && c.emptySequence == c.sequence {
		return nil
	}
	c.sequence++
	return report
}

// exchangeConnectionCounts returns the connections of account on the other routers, or zero if they are unknown.
func (e *Engine) exchangeConnectionCounts(ctx context.Context, account accounts.Identity) (otherCount uint32) {
	c := &e.connections
	report := c.newReport(e.getAccounts())
	if report == nil {
		c.isControllerUnavailable.Store(false)
		return 0
	}
	response, err := e.controller.ExchangeConnectionCounts(ctx, report)
	if c.isControllerUnavailable.Store(err != nil); err != nil {
		e.logger.Debug("cannot report the connection counts", "error", err)
		return 0
	}
	if index := slices.Index(report.AccountKeys, formatAccountKey(account)); index >= 0 && index < len(response.Counts) {
		return response.Counts[index]
	} else if len(report.Counts) == 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.emptySequence = max(c.emptySequence, report.Sequence)
	}
	return 0
}

// ReportConnections keeps the controller's counts of the limited accounts current, until ctx ends.
func (e *Engine) ReportConnections(ctx context.Context) {
	for wait.Sleep(ctx, minReportInterval) == nil {
		select {
		case <-e.connections.releases:
		case <-time.After(protocol.ConnectionReportInterval):
		case <-ctx.Done():
			return
		}
		e.exchangeConnectionCounts(ctx, accounts.Identity{})
	}
}
