package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// fenceSurveyTimeout bounds each of the two surveys of fenceAccess. The client repeats its request.
const fenceSurveyTimeout = 900 * time.Millisecond

// routerReconnectTimeout exceeds the longest backoff of a router that looks for the leader.
const routerReconnectTimeout = 2 * time.Second

// setPrivileges changes the accounts. A revocation also returns the stores that may still serve
// a router without it. See journal/bugs/revoked_access_continues.md.
func (s *service) setPrivileges(
	ctx context.Context, request *protocol.SetPrivilegesRequest,
) (*protocol.SetPrivilegesResponse, error) {
	// A router that this leader does not count yet would learn of the change late, and close connections.
	if delay := routerReconnectTimeout - time.Since(s.state.startTime); request.RevokesAccess && s.hasPredecessor && delay > 0 {
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
	// Without a saved minimum, a successor would take this change to be fenced.
	if err := s.copier.saveMinPrivilegesVersion(ctx, 0); err != nil {
		return nil, err
	}
	routerCount := s.state.watchers.getRouterCount()
	response, err := s.jobs.swapPrivileges(ctx, request)
	if err != nil {
		return nil, err
	}
	s.state.mu.Lock()
	version := s.state.catalog.Catalog.PrivilegesVersion
	isFenced := s.copier.minPrivilegesVersion >= version
	needsFence := response.Swapped && request.RevokesAccess
	s.state.mu.Unlock()
	if response.Swapped && (!needsFence || !isFenced) {
		// Routers that follow the catalog are thereby never refused by a store.
		s.state.watchers.waitForRouters(ctx, routerCount)
	}
	if needsFence {
		if err := s.copier.saveMinPrivilegesVersion(ctx, version); err != nil {
			return nil, err
		}
	}
	if err := s.copier.copyCatalogForRequest(ctx); err != nil || !needsFence {
		return response, err
	}
	response.UnconfirmedStoreIds, err = s.copier.fenceAccess(ctx)
	return response, err
}

// saveMinPrivilegesVersion commits a minimum of at least version.
//
// Invariant: a revocation returns only once the saved minimum covers it, so every later leader can
// prove to a router that a revocation above the minimum has not returned.
func (c *catalogCopier) saveMinPrivilegesVersion(ctx context.Context, version uint64) error {
	return c.state.commitUpdate(ctx, func(u *update) error {
		c.putMinPrivilegesVersion(u, version)
		return ctx.Err() // It may have ended the wait for the routers.
	})
}

func (c *catalogCopier) putMinPrivilegesVersion(u *update, version uint64) {
	if c.isMinPrivilegesVersionSaved && version <= c.minPrivilegesVersion {
		return
	}
	record := &protocol.CatalogCopy{MinPrivilegesVersion: max(c.minPrivilegesVersion, version)}
	u.putRecord(newKey(accessFenceTag), record)
	u.afterCommit(func() { c.installMinPrivilegesVersion(record) })
}

func (c *catalogCopier) installMinPrivilegesVersion(record *protocol.CatalogCopy) {
	c.minPrivilegesVersion, c.isMinPrivilegesVersionSaved = record.MinPrivilegesVersion, true
}

// checkCallerAccounts refuses a router that lacks a revocation, as the stores do. The router repeats the
// request, and reports the new version once it has ended the statements that the revocation forbids.
//
// It guards the changes for which a router does not first refresh its catalog.
func (s *service) checkCallerAccounts(ctx context.Context) error {
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	return transport.CheckCallerAccounts(ctx, s.copier.minPrivilegesVersion)
}

// allocateAutoIncrement lets any router read the counter.
func (s *service) allocateAutoIncrement(
	ctx context.Context, request *protocol.AllocateAutoIncrementRequest,
) (*protocol.AllocateAutoIncrementResponse, error) {
	if request.Count > 0 || request.Minimum > 0 {
		if err := s.checkCallerAccounts(ctx); err != nil {
			return nil, err
		}
	}
	return s.state.allocateAutoIncrement(ctx, request)
}

// changeNamedLock lets any router renew and release, since a revoked session waits for its release before it ends.
func (s *service) changeNamedLock(ctx context.Context, request *protocol.NamedLockRequest) (*protocol.NamedLock, error) {
	if request.Action == protocol.NamedLockRequest_ACQUIRE {
		if err := s.checkCallerAccounts(ctx); err != nil {
			return nil, err
		}
	}
	return s.namedLocks.changeNamedLock(ctx, request)
}

func (s *service) relayKill(ctx context.Context, request *protocol.KillRequest) (*protocol.KillResult, error) {
	if err := s.checkCallerAccounts(ctx); err != nil {
		return nil, err
	}
	// A deposed leader lacks the revocations of its successor.
	if err := s.state.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return s.kills.deliverRequest(ctx, request)
}

// fenceAccess gives the latest copy to all stores. It returns those that have not
// saved it and may be able to serve a partition.
func (c *catalogCopier) fenceAccess(ctx context.Context) (unconfirmedIDs []uint64, err error) {
	if !c.lock.acquire(ctx) {
		return nil, ctx.Err()
	}
	written := c.last
	c.lock.release()
	survey := func(includesRoutes bool) map[uint64]*protocol.SurveyResponse {
		ctx, cancel := context.WithTimeout(ctx, fenceSurveyTimeout)
		defer cancel()
		request := &protocol.SurveyRequest{ClusterId: c.state.clusterID, NewCopy: written, IncludeRoutes: includesRoutes}
		return maps.Collect(c.state.controller.client.SurveyNodes(ctx, written.Stores, request))
	}
	if len(survey(false)) == len(written.Stores) {
		return nil, nil
	}
	responses := survey(true)
	var routes []*protocol.Route
	c.state.mu.Lock()
	for _, entry := range c.state.directory.byID {
		routes = append(routes, entry.route.CloneVT())
	}
	c.state.mu.Unlock()
	return listUnconfirmedStores(routes, responses), nil
}

// listUnconfirmedStores returns the stores without a response that may lead a partition of routes.
//
// A store reads the routes of its response after it has raised its minimum. If a majority of a
// partition's voters then follow one store that has responded, no other leads it, or can be elected
// without a vote that carries the minimum.
func listUnconfirmedStores(routes []*protocol.Route, responses map[uint64]*protocol.SurveyResponse) []uint64 {
	type replicaKey struct{ partitionID, storeID uint64 }
	newest, reports := newDirectory(func(*protocol.Route, bool) {}), map[replicaKey]*protocol.Route{}
	for _, route := range routes {
		newest.mergeRoute(route)
	}
	for storeID, response := range responses {
		for _, route := range response.Routes {
			// The replicas of a dropped table group have no owner.
			if route.Partition != nil && newest.findOwner(route.Partition.Start) != nil {
				newest.mergeRoute(route)
				reports[replicaKey{route.Partition.PartitionId, storeID}] = route
			}
		}
	}
	unconfirmed := map[uint64]bool{}
	for partitionID, entry := range newest.byID {
		route := entry.route
		isFollower := func(storeID uint64) bool {
			report := reports[replicaKey{partitionID, storeID}]
			return report != nil && report.LeaderStoreId == route.LeaderStoreId && report.LeaderTerm == route.LeaderTerm
		}
		if isFollower(route.LeaderStoreId) && route.Partition.HasDataQuorum(isFollower) {
			continue
		}
		for _, replica := range route.Partition.Replicas {
			if responses[replica.StoreId] == nil {
				unconfirmed[replica.StoreId] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(unconfirmed))
}
