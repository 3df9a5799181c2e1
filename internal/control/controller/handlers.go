package controller

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// A handler's sqlerror is a final refusal. Any other error, such as these,
// makes the client repeat the request.
var (
	errNotLeader  = errors.New("not the leader")
	errForming    = errors.New("waiting for the initial controllers to join")
	errOverloaded = errors.New("too many large requests are in progress")
)

// Each method handles at most maxLargeRequests above largeRequestBytes at a time.
const (
	largeRequestBytes = 32 << 10
	maxLargeRequests  = 16
)

func (c *Controller) registerHandlers() {
	getStoreHandler := func(s *service) *storeHandler { return s.storeHandler }
	getState := func(s *service) *clusterState { return s.state }
	getJobs := func(s *service) *jobRunner { return s.jobs }
	getRoutePages := func(s *service) *routePageCache { return s.routePages }
	getKills := func(s *service) *killRelay { return s.kills }
	getMonitor := func(s *service) *monitor { return s.monitor }
	getHotValues := func(s *service) *hotValueTable { return s.hotValues }
	getMembers := func(s *service) *membership { return s.members }

	handleOnLeader(c, protocol.MethodRegisterStore, bindPart(getStoreHandler, (*storeHandler).registerStore))
	handleOnLeader(c, protocol.MethodStoreHeartbeat, bindPart(getStoreHandler, (*storeHandler).handleHeartbeat))
	handleOnLeader(c, protocol.MethodGetWitnesses, bindPart(getState, (*clusterState).getWitnesses))
	handleOnLeader(c, protocol.MethodListRoutes, bindPart(getRoutePages, (*routePageCache).listRoutes))
	handleOnLeader(c, protocol.MethodGetCatalog, (*service).getCatalog)
	handleOnLeader(c, protocol.MethodSetPrivileges, (*service).setPrivileges)
	handleOnLeader(c, protocol.MethodChangeNamedLock, (*service).changeNamedLock)
	handleOnLeader(c, protocol.MethodKill, (*service).relayKill)
	handleOnLeader(c, protocol.MethodPollKills, bindPart(getKills, (*killRelay).waitForRequest))
	handleOnLeader(c, protocol.MethodCollectActivity, bindPart(getKills, (*killRelay).collectActivity))
	handleOnLeader(c, protocol.MethodReportActivity, bindPart(getKills, (*killRelay).receiveActivity))
	handleOnLeader(c, protocol.MethodExchangeConnectionCounts, bindPart(getKills, (*killRelay).exchangeConnectionCounts))
	handleOnLeader(c, protocol.MethodAllocateAutoIncrement, (*service).allocateAutoIncrement)
	handleOnLeader(c, protocol.MethodChangeSchema, withCatalogCopy(bindPart(getJobs, (*jobRunner).changeSchema)))
	handleOnLeader(c, protocol.MethodChangePartitions, bindPart(getJobs, (*jobRunner).changePartitions))
	handleOnLeader(c, protocol.MethodChangeStore, bindPart(getStoreHandler, (*storeHandler).changeStore))
	handleOnLeader(c, protocol.MethodResolveInDoubt, bindPart(getState, (*clusterState).serveResolveInDoubt))
	handleOnLeader(c, protocol.MethodGetStatus, bindPart(getMonitor, (*monitor).getStatus))
	handleOnLeader(c, protocol.MethodListPartitions, bindPart(getState, (*clusterState).listPartitions))
	handleOnLeader(c, protocol.MethodListHotValues, bindPart(getHotValues, (*hotValueTable).listHotValues))
	handleOnLeader(c, protocol.MethodListEvents, bindPart(getState, (*clusterState).listEvents))
	handleOnLeader(c, protocol.MethodReportRouter, bindPart(getMonitor, (*monitor).reportRouter))
	handleOnLeader(c, protocol.MethodGetOverview, bindPart(getMonitor, (*monitor).serveOverview))
	handleOnLeader(c, protocol.MethodListLoadSamples, bindPart(getMonitor, (*monitor).listLoadSamples))
	handleOnLeader(c, protocol.MethodSetSettings, bindPart(getState, (*clusterState).setSettings))
	handleOnLeader(c, protocol.MethodSyncFeed, bindPart(getState, (*clusterState).syncFeed))
	handleOnLeader(c, protocol.MethodReadCounters, bindPart(getState, (*clusterState).readCounters))
	handleOnLeader(c, protocol.MethodJoinController, bindPart(getMembers, (*membership).joinController))
	handleOnLeader(c, protocol.MethodRemoveController, bindPart(getMembers, (*membership).removeController))
	c.config.Server.Handle(protocol.MethodWatch, c.handleWatch)
	transport.HandleUnary(c.config.Server, protocol.MethodProbeController,
		func(ctx context.Context, request *protocol.ProbeControllerRequest) (*protocol.ControllerReply, error) {
			c.learnClusterVersion(request)
			response := c.answerProbe(request)
			response.ReachableStoreCount = c.surveyStoresForLeader(ctx, request)
			return c.newReply(response, nil), nil
		})
}

// bindPart makes a handler from a method of the part of a service that getPart returns.
func bindPart[Part, Request, Response any](
	getPart func(*service) Part, method func(Part, context.Context, Request) (Response, error),
) func(*service, context.Context, Request) (Response, error) {
	return func(s *service, ctx context.Context, request Request) (Response, error) {
		return method(getPart(s), ctx, request)
	}
}

type marshaler interface {
	MarshalVT() ([]byte, error)
}

// handleOnLeader serves method with the service of the current term. The
// handler's context also ends with that term.
func handleOnLeader[Request any, P interface {
	*Request
	transport.Decoder
}, Response marshaler](c *Controller, method protocol.Method, handler func(*service, context.Context, P) (Response, error)) {
	var largeCount atomic.Int64
	transport.HandleUnary(c.config.Server, method, func(ctx context.Context, encoded *encodedMessage) (*protocol.ControllerReply, error) {
		c.requests.addRequest(method)
		// Refusals precede decoding: after a failover every store repeats a full report,
		// and decoding those kept the new leader from loading its state.
		s, err := c.getService(method)
		if errors.Is(err, errNotLeader) {
			return c.newReply(c.standby.answer(ctx, method, *encoded)), nil
		} else if err != nil {
			return c.newReply(nil, err), nil
		}
		if len(*encoded) > largeRequestBytes {
			defer largeCount.Add(-1)
			if largeCount.Add(1) > maxLargeRequests {
				if method == protocol.MethodStoreHeartbeat {
					s.storeHandler.recordRefusedHeartbeat(*encoded)
				}
				return c.newReply(nil, errOverloaded), nil
			}
		}
		request := P(new(Request))
		if err := transport.Decode(request, *encoded); err != nil {
			return nil, fmt.Errorf("decode request of method %d: %w", method, err)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.state.ctx, cancel)()
		return c.newReply(handler(s, ctx, request)), nil
	})
}

// handleWatch parks the call without a goroutine: every router has one open.
func (c *Controller) handleWatch(call transport.Call) {
	c.requests.addRequest(protocol.MethodWatch)
	request := &protocol.WatchRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	s, err := c.getService(protocol.MethodWatch)
	if err == nil {
		err = s.upgrader.checkRouterVersion(request.BinaryVersion)
	}
	if err == nil {
		err = s.state.watchers.addWatch(call, request)
	}
	if err != nil {
		call.Reply(c.newReply(nil, err))
	}
}

func (c *Controller) getService(method protocol.Method) (*service, error) {
	s := c.service.Load()
	if s == nil {
		return nil, errNotLeader
	}
	if !s.isServing.Load() && method != protocol.MethodJoinController {
		return nil, errForming
	}
	return s, nil
}

func (c *Controller) newReply(response marshaler, err error) *protocol.ControllerReply {
	reply := &protocol.ControllerReply{}
	if err == nil {
		reply.Payload, err = response.MarshalVT()
	}
	if refusal, ok := errors.AsType[*sqlerror.Error](err); ok {
		reply.ErrorCode, reply.ErrorMessage = uint32(refusal.Code), refusal.Message
	} else if err != nil {
		reply.RetryReason = err.Error()
		namesLeader := errors.Is(err, errNotLeader) || errors.Is(err, errOverloaded) || errors.Is(err, transport.ErrStaleAccounts)
		if route, isLeader := c.getLeadership(); route != nil && (!isLeader || namesLeader) {
			reply.ControllerAddresses = listAddresses(route.Partition)
			reply.LeaderAddress = route.Partition.FindReplicaOnStore(route.LeaderStoreId).GetAddress()
		}
	}
	return reply
}
