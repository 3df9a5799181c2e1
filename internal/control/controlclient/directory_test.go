package controlclient_test

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	storeCount        = 4
	pageCount         = 6
	partitionCount    = pageCount*protocol.MaxRoutePageSize - 1
	controllerAddress = "controller:1"
)

// routeFixture is a controller that serves only routes, and stores that only relay them.
type routeFixture struct {
	t           *testing.T
	network     *simnet.Network
	routes      []*protocol.Route
	lookupCount atomic.Int64
	// The controller sends one response at a time, at routeDelay for each route.
	routeDelay time.Duration
	link       chan struct{}
}

// runRouteFixture runs body in virtual time. With isLegacy, the controller ignores
// ListRoutesRequest.Compact and the stores have no relay, as in the first release.
func runRouteFixture(t *testing.T, isLegacy bool, body func(*routeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &routeFixture{t: t, network: simnet.New(), link: make(chan struct{}, 1)}
		start, groupEnd := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
		for index, end := range append(hashvector.DividePrefix(hashvector.NewLayout(2), start, 0, partitionCount), groupEnd) {
			replica := &protocol.Replica{StoreId: uint64(index%storeCount + 1), Address: fmt.Sprintf("store%d:1", index%storeCount)}
			partition := &protocol.Descriptor{PartitionId: uint64(index + 2), Generation: 1, Start: start, End: end, Replicas: []*protocol.Replica{replica}}
			f.routes, start = append(f.routes, &protocol.Route{Partition: partition}), end
		}
		controller, _ := f.startHost("controller")
		transport.HandleUnary(controller, protocol.MethodListRoutes, func(_ context.Context, request *protocol.ListRoutesRequest) (*protocol.ControllerReply, error) {
			request.Compact = request.Compact && !isLegacy
			payload, err := f.listRoutes(request).MarshalVT()
			return &protocol.ControllerReply{Payload: payload}, err
		})
		for index := range storeCount {
			if server, pool := f.startHost(fmt.Sprint("store", index)); !isLegacy {
				controlclient.New(pool, []string{controllerAddress}).RelayRoutes(server)
			}
		}
		body(f)
	})
}

func (f *routeFixture) listRoutes(request *protocol.ListRoutesRequest) *protocol.ListRoutesResponse {
	f.lookupCount.Add(1)
	first := sort.Search(len(f.routes), func(index int) bool { return bytes.Compare(f.routes[index].Partition.End, request.Start) > 0 })
	end := sort.Search(len(f.routes), func(index int) bool { return bytes.Compare(f.routes[index].Partition.Start, request.End) >= 0 })
	routes := f.routes[first:min(end, first+int(request.Limit))]
	f.link <- struct{}{}
	time.Sleep(time.Duration(len(routes)) * f.routeDelay)
	<-f.link
	if request.Compact {
		return &protocol.ListRoutesResponse{Page: protocol.NewRoutePage(routes)}
	}
	return &protocol.ListRoutesResponse{Routes: routes}
}

func (f *routeFixture) startHost(name string) (*transport.Server, *transport.Pool) {
	host := f.network.NewHost(name)
	listener, err := host.Listen(name + ":1")
	require.NoError(f.t, err)
	server, pool := transport.NewServer(nil), transport.NewClusterPool(host, transport.Cluster{ID: 1})
	server.Serve(listener)
	f.t.Cleanup(func() {
		pool.Close()
		server.Close()
	})
	return server, pool
}

func (f *routeFixture) startRouter(name string) (*kvclient.Client, *controlclient.Directory) {
	_, pool := f.startHost(name)
	directory := controlclient.NewDirectory(controlclient.New(pool, []string{controllerAddress}))
	client := kvclient.New(kvclient.Config{Pool: pool, Directory: directory})
	f.t.Cleanup(client.Close)
	return client, directory
}

// assertAllRoutes asserts that client resolves every partition, from its cache or by lookups.
func (f *routeFixture) assertAllRoutes(client *kvclient.Client) {
	start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	spans, err := client.DivideSpan(f.t.Context(), start, end)
	assert.NoError(f.t, err)
	assert.Equal(f.t, partitionCount, len(spans))
}

func TestRoutersThatStartTogetherSharePages(t *testing.T) {
	const routerCount = 24
	for name, loadRoutes := range map[string]func(*routeFixture, *kvclient.Client){
		"at start":  func(f *routeFixture, client *kvclient.Client) { assert.NoError(f.t, client.LoadRoutes(f.t.Context())) },
		"on demand": (*routeFixture).assertAllRoutes,
	} {
		t.Run(name, func(t *testing.T) {
			runRouteFixture(t, false, func(f *routeFixture) {
				var starts sync.WaitGroup
				for index := range routerCount {
					client, _ := f.startRouter(fmt.Sprint("router", index))
					starts.Go(func() {
						loadRoutes(f, client)
						f.assertAllRoutes(client)
					})
				}
				starts.Wait()
				// Each router asks for the first routes, and each store for the pages.
				require.LessOrEqual(f.t, f.lookupCount.Load(), int64(routerCount+storeCount*pageCount))
			})
		})
	}
}

// Repeating a lookup that has timed out would keep the controller's queue longer than the timeout.
func TestRoutersLoadNewGroupFromSlowController(t *testing.T) {
	runRouteFixture(t, false, func(f *routeFixture) {
		f.routeDelay = 250 * time.Millisecond / protocol.MaxRoutePageSize
		start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
		var routers sync.WaitGroup
		for index := range 40 {
			client, _ := f.startRouter(fmt.Sprint("router", index))
			routers.Go(func() {
				assert.NoError(f.t, wait.Retry(f.t.Context(), 20*time.Second, 0, func() error {
					_, err := client.DivideSpan(f.t.Context(), start, end)
					return err
				}))
			})
		}
		routers.Wait()
	})
}

func TestLoadedRouterNeedsNoController(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		runRouteFixture(t, isLegacy, func(f *routeFixture) {
			client, _ := f.startRouter("router")
			require.NoError(f.t, client.LoadRoutes(f.t.Context()))
			f.network.Cut([]string{"controller"}, []string{"router", "store0", "store1", "store2", "store3"})
			f.assertAllRoutes(client)
			require.EqualValues(f.t, 1+pageCount, f.lookupCount.Load())
		})
	}
}

func TestRouterWithoutControllerLooksUpThroughStores(t *testing.T) {
	runRouteFixture(t, false, func(f *routeFixture) {
		client, directory := f.startRouter("router")
		require.NoError(f.t, client.LoadRoutes(f.t.Context()))
		f.network.Cut([]string{"router"}, []string{"controller", "store0"})
		for _, expected := range f.routes[:20] {
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			routes, err := directory.ListRoutes(ctx, expected.Partition.Start, expected.Partition.End, 1)
			cancel()
			require.NoError(f.t, err)
			require.Equal(f.t, expected.Partition.PartitionId, routes[0].Partition.PartitionId)
		}

		// A store's word that a span has no routes is not accepted.
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
		defer cancel()
		start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID + 1)
		_, err := directory.ListRoutes(ctx, start, end, 1)
		require.ErrorIs(f.t, err, controlclient.ErrUnavailable)
	})
}
