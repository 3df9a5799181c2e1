package transport

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ErrStaleAccounts reports that a node refuses the caller, which lacks a revocation of access.
var ErrStaleAccounts = errors.New("the router's accounts are out of date")

// AccountsReport makes a Pool tell the version of its accounts, before the requests to which it applies.
// A Server refuses the row requests of a connection whose version is below its minimum.
type AccountsReport struct {
	// GetVersion never decreases. A connection that has reported only zero is not checked.
	GetVersion func() uint64
	// OnRefusal, unless nil, receives each node that gives ErrStaleAccounts. It must not block.
	OnRefusal func(Target)
}

// ReportAccounts must precede the requests that are to be checked.
func (p *Pool) ReportAccounts(report AccountsReport) { p.accounts.Store(&report) }

// GetMinAccountsVersion returns the version below which the Server refuses row requests.
func (s *Server) GetMinAccountsVersion() uint64 { return s.minAccountsVersion.Load() }

// RaiseMinAccountsVersion applies to every request that arrives after the call.
func (s *Server) RaiseMinAccountsVersion(version uint64) {
	raiseVersion(&s.minAccountsVersion, version)
}

func raiseVersion(variable *atomic.Uint64, version uint64) {
	for current := variable.Load(); current < version && !variable.CompareAndSwap(current, version); {
		current = variable.Load()
	}
}

// reportAccountsLocked precedes each request.
func (c *clientConnection) reportAccountsLocked() error {
	report := c.accounts.Load()
	if report == nil {
		return nil
	}
	if version := report.GetVersion(); version > c.accountsVersion {
		if err := c.enqueueLocked(Header{Kind: KindAccountsVersion, CallID: version}, Bytes(nil)); err != nil {
			return err
		}
		c.accountsVersion = version
	}
	return nil
}

// hasNewAccountsLocked reports whether the next request needs a KindAccountsVersion frame.
func (c *clientConnection) hasNewAccountsLocked() bool {
	report := c.accounts.Load()
	return report != nil && report.GetVersion() > c.accountsVersion
}

func (c *clientConnection) newStaleAccountsError() error {
	if report := c.accounts.Load(); report != nil && report.OnRefusal != nil {
		report.OnRefusal(c.target)
	}
	return newCallError(c.target.Address, ErrStaleAccounts, false)
}

// admitByAccounts reports whether a frame of method may be handled.
//
// Invariant: a store adopts a peer's minimum before it handles that peer's Raft messages. So a store
// that missed a revocation cannot win an election without learning of it from a voter.
func (c *serverConnection) admitByAccounts(method protocol.Method) bool {
	switch method {
	case protocol.MethodRaft:
		c.server.RaiseMinAccountsVersion(c.accountsVersion)
	case protocol.MethodRead, protocol.MethodWrite, protocol.MethodLock, protocol.MethodRelayList, protocol.MethodAdvanceSequence:
		return c.getAccountsVersion() >= c.server.GetMinAccountsVersion()
	}
	return true
}

// HasStaleAccounts reports whether the Server would refuse the call's row request if it arrived now.
func (c Call) HasStaleAccounts() bool {
	return c.connection != nil && c.accountsVersion < c.connection.server.GetMinAccountsVersion()
}

// getAccountsVersion returns the highest minimum under which the current frame is admitted.
func (c *serverConnection) getAccountsVersion() uint64 {
	switch {
	case c.greeting == nil:
		// A router of an earlier release sends no greeting and no version. Any store reports 1 to its peers, but a higher
		// minimum exists only from cluster version 3, of which this node may not have heard.
		return 1
	case c.accountsVersion == 0:
		return math.MaxUint64
	}
	return c.accountsVersion
}

// accountsVersionKey is the context key of the getAccountsVersion of a unary request.
type accountsVersionKey struct{}

// CheckCallerAccounts returns ErrStaleAccounts if a request was sent under an accounts version
// below minVersion. ctx must derive from the one that HandleUnary passed to its handler.
func CheckCallerAccounts(ctx context.Context, minVersion uint64) error {
	if version, _ := ctx.Value(accountsVersionKey{}).(uint64); version < minVersion {
		return ErrStaleAccounts
	}
	return nil
}
