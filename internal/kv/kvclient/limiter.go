package kvclient

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

var errStoreOverloaded error = sqlerror.New(sqlerror.Retryable, "the store is overloaded; not applied, retry after a delay")

// limitedStore implements admission.LimitedStore.
type limitedStore struct {
	client *Client
	store  *partitionmap.Store
}

// admitsNewWork reports whether the leader of entry has the capacity for a request through window that starts
// a statement or a transaction. The requests of a silent leader wait for its successor instead.
func (c *Client) admitsNewWork(entry *partitionmap.Entry, window *admission.Window) bool {
	leader, _ := entry.GetLeader()
	if limiter := leader.Limiter; !limiter.IsShedding() && !limiter.IsSampleDue() || leader.IsSilent() {
		return true
	}
	return leader.Limiter.Admits(limitedStore{c, leader}, window)
}

// allowsAttempt reports whether the connection to store has room for a request that expires at deadline.
func (c *Client) allowsAttempt(store *partitionmap.Store, deadline time.Time) bool {
	if limiter := store.Limiter; !limiter.IsCongested() && !limiter.IsSampleDue() {
		return true
	}
	return store.Limiter.AllowsAttempt(limitedStore{c, store}, time.Until(deadline))
}

// hasAnsweredLate reports whether store has answered a request within period, after that request's first timeout or its end.
func (c *Client) hasAnsweredLate(store *partitionmap.Store, period time.Duration) bool {
	return store.HasAnsweredLate(period) || time.Since(c.Config.Pool.GetCallCounts(store.GetTarget()).AbandonedAnswerTime) < period
}

func (s limitedStore) GetCallCounts() transport.CallCounts {
	return s.client.Config.Pool.GetCallCounts(s.store.GetTarget())
}

func (s limitedStore) RequestLoad() {
	s.client.Config.Pool.CallAsync(s.store.GetTarget(), protocol.MethodGetLoad, transport.Bytes(nil), func(payload []byte, err error) {
		load := &protocol.CpuLoad{}
		if err != nil || load.UnmarshalVT(payload) != nil {
			load = nil
		} else if s.store.Limiter.IsCongested() {
			s.store.RecordLateAnswer()
		}
		s.store.Limiter.RecordLoad(load)
	})
}
