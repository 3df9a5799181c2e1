package kvclient

import (
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// A refreshBudget allows refreshBurst refreshes that change no route, and then one each refreshBudgetInterval.
const (
	refreshBurst          = 8
	refreshBudgetInterval = 500 * time.Millisecond
	// A route that no refresh has confirmed may borrow further tokens. The requests of one
	// unavailable partition would otherwise keep the others from finding their new stores.
	unconfirmedRefreshBurst = refreshBurst + 4
)

// refreshBudget limits the refreshes that change no route. Requests to overloaded stores time out in all routers
// at once, and their refreshes would overload the controller too. See journal/controller-overload.md.
// It is a token bucket with refunds, which rate.Limiter lacks. Client.mu guards it.
type refreshBudget struct {
	fullTime time.Time // When the bucket has refreshBurst tokens again.
}

func (b *refreshBudget) takeToken(burst int) bool {
	debt := max(0, time.Until(b.fullTime)) + refreshBudgetInterval
	if debt > time.Duration(burst)*refreshBudgetInterval {
		return false
	}
	b.fullTime = time.Now().Add(debt)
	return true
}

func (b *refreshBudget) returnToken() { b.fullTime = b.fullTime.Add(-refreshBudgetInterval) }

// routeVersion changes with the span, the members or the elected leader of a cached route.
type routeVersion struct{ partitionID, generation, term uint64 }

func (c *Client) getRouteVersion(key []byte) routeVersion {
	entry := c.Routes.Find(key)
	if entry == nil {
		return routeVersion{}
	}
	_, term := entry.GetLeader()
	return routeVersion{entry.PartitionID, entry.Generation, term}
}

// startRefresh returns the refresh in flight near key, or starts one, or returns nil if the budget is exhausted.
// isMisrouted says that a store has disowned key. Such refreshes have their own budget, which timeouts cannot exhaust.
func (c *Client) startRefresh(key []byte, isMisrouted bool) *lookup {
	id := lookupKey{position: string(key[:min(len(key), hashvector.GroupPrefixLength+1)]), isRefresh: true}
	budget := &c.timeoutRefreshes
	if isMisrouted {
		budget = &c.misrouteRefreshes
	}
	entry, burst := c.Routes.Find(key), refreshBurst
	if entry != nil && !entry.IsConfirmed() {
		burst = unconfirmedRefreshBurst
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if pending := c.lookups[id]; pending != nil || !budget.takeToken(burst) {
		return pending
	}
	_, end := hashvector.GetGroupSpan(hashvector.GetGroupID(key))
	return c.launchLookupLocked(id, key, end, func(pending *lookup) (mustWait bool) {
		previous := c.getRouteVersion(pending.start)
		_, pending.err = c.fetchRoutes(pending, true)
		isDropped := errors.Is(pending.err, errGroupDropped)
		if isDropped || c.getRouteVersion(pending.start) != previous {
			c.mu.Lock()
			defer c.mu.Unlock()
			budget.returnToken()
		} else if entry != nil && pending.err == nil {
			entry.Confirm()
		}
		return !isDropped
	})
}
