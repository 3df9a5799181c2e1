package controlclient

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// controllerHedgeDelay is how long a lookup waits for the controller alone.
	controllerHedgeDelay = 150 * time.Millisecond
	// maxRelayAttempts limits the stores that one lookup asks, one at a time.
	maxRelayAttempts = 3
	relayTimeout     = 750 * time.Millisecond
	// pageTimeout replaces the other timeouts for a full page once its request is sent.
	// The controller sends an abandoned page anyway, so an early retry lengthens its queue.
	pageTimeout = 7 * time.Second
	// directRouteCount is how many routes of a full page a router requests from the controller.
	directRouteCount = 256
	// The stores of a page's last relayRouteCount routes serve the next page.
	relayRouteCount = 8
	// maxKnownStores bounds the addresses that a Directory remembers.
	maxKnownStores = 64
)

// Directory looks up routes for a router, at the controller or through a store
// that relays the request. See journal/route-distribution.md.
//
// A lookup goes to the controller, and to stores too if it gets no answer, so a
// router that is cut off from the controllers still finds every partition. A
// lookup that continues a full page goes first to a store named at the end of
// that page, and a first page to a store named in its first routes. Routers that
// start together thus ask the same few stores for each page, and the controller
// sends it only to those.
type Directory struct {
	*Client

	mu             sync.Mutex
	storeAddresses []string // Guarded by mu. The most recently seen are last.
	nextPageStart  []byte   // Guarded by mu.
	nextPageRelays []string // Guarded by mu.
}

// NewDirectory returns a Directory that uses client. It is safe for concurrent use.
func NewDirectory(client *Client) *Directory { return &Directory{Client: client} }

type lookupResult struct {
	routes []*protocol.Route
	err    error
}

// ListRoutes is Client.ListRoutes, except that the routes may be up to a
// second old and have only the fields of a protocol.RoutePage.
func (d *Directory) ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	request := &protocol.ListRoutesRequest{Start: start, End: end, Limit: uint32(limit), Compact: true}
	if limit < protocol.MaxRoutePageSize {
		return d.askController(ctx, request)
	}
	relays := d.takePageRelays(start)
	if relays == nil {
		routes, err := d.ListRoutes(ctx, start, end, directRouteCount)
		if len(routes) < directRouteCount {
			return routes, err
		}
		relays = listPageRelays(routes)
	}
	if routes := d.askRelays(ctx, sampleAddresses(relays, 2), request); routes != nil {
		d.recordStores(routes)
		return routes, nil
	}
	return d.askController(ctx, request)
}

// getLookupTimeout returns pageTimeout if limit is that of a full page, and otherwise timeout.
func getLookupTimeout(limit uint32, timeout time.Duration) time.Duration {
	if limit >= protocol.MaxRoutePageSize {
		return pageTimeout
	}
	return timeout
}

// askController also asks the known stores while the controller has not answered.
func (d *Directory) askController(ctx context.Context, request *protocol.ListRoutesRequest) ([]*protocol.Route, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan lookupResult, 2)
	attempts.Go(func() {
		routes, err := decodeRoutes(callLeader[protocol.ListRoutesResponse](ctx, d.Client, protocol.MethodListRoutes, getLookupTimeout(request.Limit, requestTimeout), request))
		results <- lookupResult{routes, err}
	})
	attempts.Go(func() {
		for delay := controllerHedgeDelay; wait.Sleep(ctx, delay) == nil; delay = relayTimeout {
			if routes := d.askRelays(ctx, d.chooseRelays(), request); routes != nil {
				results <- lookupResult{routes: routes}
				return
			}
		}
	})
	result := <-results
	d.recordStores(result.routes)
	return result.routes, result.err
}

// askRelays returns the first answer that has routes, or nil. Only the controller
// may say that there are none, because a caller can conclude that a group is dropped.
func (d *Directory) askRelays(ctx context.Context, addresses []string, request *protocol.ListRoutesRequest) []*protocol.Route {
	for _, address := range addresses {
		routes, err := decodeRoutes(d.askRelay(ctx, address, request))
		if err == nil && len(routes) > 0 {
			return routes
		} else if err == nil {
			break
		}
	}
	return nil
}

func (d *Directory) askRelay(ctx context.Context, address string, request *protocol.ListRoutesRequest) (*protocol.ListRoutesResponse, error) {
	reply, err := d.callAddress(ctx, address, protocol.MethodListRoutes, relayTimeout, request)
	if request.Limit >= protocol.MaxRoutePageSize && errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, transport.ErrNotSent) {
		// The store accepted the connection, and this call joins the lookup that it has started.
		reply, err = d.callAddress(ctx, address, protocol.MethodListRoutes, pageTimeout, request)
	}
	if err != nil {
		return nil, err
	}
	if reply.RetryReason != "" {
		return nil, errors.New(reply.RetryReason)
	}
	response := &protocol.ListRoutesResponse{}
	return response, response.UnmarshalVT(reply.Payload)
}

func decodeRoutes(response *protocol.ListRoutesResponse, err error) ([]*protocol.Route, error) {
	if err != nil || response.Page == nil {
		return response.GetRoutes(), err
	}
	return response.Page.DecodeRoutes()
}

func (d *Directory) chooseRelays() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return sampleAddresses(d.storeAddresses, maxRelayAttempts)
}

// takePageRelays returns nil unless start is the end of the last full page.
func (d *Directory) takePageRelays(start []byte) (addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes.Equal(start, d.nextPageStart) {
		addresses, d.nextPageRelays = d.nextPageRelays, nil
	}
	return addresses
}

func listPageRelays(routes []*protocol.Route) []string {
	return appendAddresses(nil, routes[len(routes)-relayRouteCount:])
}

// sampleAddresses returns up to count candidates in random order.
func sampleAddresses(candidates []string, count int) (addresses []string) {
	for _, index := range rand.Perm(len(candidates))[:min(len(candidates), count)] {
		addresses = append(addresses, candidates[index])
	}
	return addresses
}

func (d *Directory) recordStores(routes []*protocol.Route) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.storeAddresses = appendAddresses(d.storeAddresses, routes[max(0, len(routes)-maxKnownStores):])
	d.storeAddresses = d.storeAddresses[max(0, len(d.storeAddresses)-maxKnownStores):]
	if len(routes) == protocol.MaxRoutePageSize {
		d.nextPageStart = bytes.Clone(routes[len(routes)-1].Partition.End)
		d.nextPageRelays = listPageRelays(routes)
	}
}

// appendAddresses moves or adds the stores of routes to the end of addresses.
func appendAddresses(addresses []string, routes []*protocol.Route) []string {
	for _, route := range routes {
		for _, replica := range route.GetPartition().GetReplicas() {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == replica.Address })
			addresses = append(addresses, strings.Clone(replica.Address))
		}
	}
	return addresses
}
