package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// standbyDelay lets an ordinary start or election finish without a survey of all stores.
	standbyDelay = 1500 * time.Millisecond
	// standbyRouteLifetime is how long the routes of one survey are served. They are only hints.
	standbyRouteLifetime = 2 * time.Second
)

var errNoReadQuorum = errors.New(
	"not the leader, and too few controllers or stores answer to read the catalog without one")

// standby lets routers start while the group has no leader because a member is
// missing. It reads the catalog from its copies, and the routes from the stores.
type standby struct {
	controller *Controller
	// leaderTime is when the controller started, or last knew of a leader.
	leaderTime atomic.Pointer[time.Time]
	lock       semaphore
	last       survey // Guarded by lock.
}

// survey is immutable once it is complete.
type survey struct {
	startTime time.Time
	newest    *protocol.CatalogCopy
	directory *directory
	err       error
}

func (s *standby) restartDelay() { s.leaderTime.Store(new(time.Now())) }

// answer returns errNotLeader for a request that needs the leader.
func (s *standby) answer(ctx context.Context, method protocol.Method, payload []byte) (marshaler, error) {
	route, _ := s.controller.getLeadership()
	if route == nil || route.LeaderStoreId != 0 || time.Since(*s.leaderTime.Load()) < standbyDelay {
		return nil, errNotLeader
	}
	var catalogRequest protocol.GetCatalogRequest
	var routesRequest protocol.ListRoutesRequest
	switch {
	case method == protocol.MethodGetCatalog && catalogRequest.UnmarshalVT(payload) == nil && catalogRequest.AcceptsCopy:
		return s.getCatalog(ctx, &catalogRequest)
	case method == protocol.MethodListRoutes && routesRequest.UnmarshalVT(payload) == nil:
		return s.listRoutes(ctx, &routesRequest)
	default:
		return nil, errNotLeader
	}
}

func (s *standby) getCatalog(ctx context.Context, request *protocol.GetCatalogRequest) (marshaler, error) {
	current := s.getSurvey(ctx, time.Now())
	if current.err != nil {
		return nil, current.err
	}
	definition := current.newest.Catalog
	version := clusterversion.Decode(definition.GetClusterVersion())
	if version < clusterversion.Oldest || clusterversion.Decode(request.BinaryVersion) < version {
		return nil, errNotLeader
	}
	return &protocol.GetCatalogResponse{Catalog: definition, ClusterId: s.controller.identity.Load().ClusterId}, nil
}

func (s *standby) listRoutes(ctx context.Context, request *protocol.ListRoutesRequest) (marshaler, error) {
	current := s.getSurvey(ctx, time.Now().Add(-standbyRouteLifetime))
	if current.err != nil {
		return nil, current.err
	}
	routes := current.directory.listRoutes(request.Start, request.End, clampLimit(request.Limit, maxPageSize))
	// A caller can conclude from an empty lookup that a table group is dropped.
	isWholeMap := len(request.End) >= hashvector.GroupPrefixLength && hashvector.GetGroupID(request.End) == math.MaxUint32
	if len(routes) == 0 && !isWholeMap {
		return nil, errNotLeader
	}
	return &protocol.ListRoutesResponse{Routes: routes}, nil
}

// getSurvey returns a survey that began after notBefore. Concurrent callers share one.
func (s *standby) getSurvey(ctx context.Context, notBefore time.Time) survey {
	if !s.lock.acquire(ctx) {
		return survey{err: ctx.Err()}
	}
	defer s.lock.release()
	if !s.last.startTime.After(notBefore) {
		s.last = survey{
			startTime: time.Now(), newest: s.last.newest, directory: newDirectory(func(*protocol.Route, bool) {}),
		}
		s.last.err = s.last.collectAnswers(context.WithoutCancel(ctx), s.controller)
	}
	return s.last
}

// collectAnswers asks the members of the group, and then every node that the newest copy names.
func (s *survey) collectAnswers(ctx context.Context, c *Controller) error {
	route, _ := c.getLeadership()
	isAsked, hasAnswered := map[uint64]bool{}, map[uint64]bool{}
	for {
		var nodes []*protocol.NodeAddress
		known := slices.Concat(route.GetPartition().ListNodes(), s.newest.GetControllers(), s.newest.GetStores())
		for _, node := range known {
			if !isAsked[node.StoreId] {
				nodes, isAsked[node.StoreId] = append(nodes, node), true
			}
		}
		if len(nodes) == 0 {
			break
		}
		request := &protocol.SurveyRequest{
			ClusterId: c.identity.Load().ClusterId, IncludeRoutes: true,
			KnownVersion: cmp.Or(s.newest.GetVersion(), &protocol.CatalogCopyVersion{}),
		}
		for storeID, response := range c.client.SurveyNodes(ctx, nodes, request) {
			if hasAnswered[storeID] = true; !s.addResponse(response) {
				return errNotLeader
			}
		}
	}
	for _, storeID := range slices.Sorted(maps.Keys(hasAnswered)) {
		markSaved(s.newest, storeID, hasAnswered)
	}
	if !hasReadQuorum(s.newest, hasAnswered) {
		return errNoReadQuorum
	}
	return nil
}

// addResponse returns false if the controllers have a leader after all.
func (s *survey) addResponse(response *protocol.SurveyResponse) bool {
	if response.Copy.GetVersion().Compare(s.newest.GetVersion()) > 0 {
		s.newest = response.Copy
	}
	for _, route := range response.Routes {
		if route.Partition.GetPartitionId() > protocol.ControllerPartitionID {
			s.directory.mergeRoute(route)
		} else if route.LeaderStoreId != 0 {
			return false
		}
	}
	return true
}
