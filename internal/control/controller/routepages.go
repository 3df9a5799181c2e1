package controller

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// routePageLifetime is how long a full page of routes is served without encoding
	// it again. A router that misses a change is redirected by a store.
	routePageLifetime = 500 * time.Millisecond
	maxRoutePageCount = 256
	// maxConcurrentLookups bounds the lookups that queue for the state's mu ahead of a heartbeat or an operator.
	maxConcurrentLookups = 16
)

// routePageCache holds the encoded full pages of routes, which all routers ask for when they start.
type routePageCache struct {
	state       *clusterState
	lookupSlots chan struct{} // Has capacity maxConcurrentLookups.

	mu        sync.Mutex // Guards the fields below.
	pages     map[routePageKey]encodedMessage
	resetTime time.Time // When pages was last emptied.
}

type routePageKey struct{ start, end string }

// encodedMessage is a message in its encoded form.
type encodedMessage []byte

// UnmarshalVT implements transport.Decoder.
func (m *encodedMessage) UnmarshalVT(payload []byte) error {
	*m = payload
	return nil
}

// MarshalVT implements marshaler.
func (m encodedMessage) MarshalVT() ([]byte, error) { return m, nil }

func (c *routePageCache) listRoutes(ctx context.Context, request *protocol.ListRoutesRequest) (marshaler, error) {
	key, limit := routePageKey{string(request.Start), string(request.End)}, clampLimit(request.Limit, maxPageSize)
	c.mu.Lock()
	if time.Since(c.resetTime) > routePageLifetime {
		c.pages, c.resetTime = map[routePageKey]encodedMessage{}, time.Now()
	}
	pages := c.pages
	encoded := pages[key]
	c.mu.Unlock()
	if encoded != nil && request.Compact && limit == maxPageSize {
		return encoded, nil
	}

	c.lookupSlots <- struct{}{}
	routes, err := c.state.ListRoutes(ctx, request.Start, request.End, limit)
	<-c.lookupSlots
	if err != nil || !request.Compact {
		return &protocol.ListRoutesResponse{Routes: routes}, err
	}
	encoded, err = (&protocol.ListRoutesResponse{Page: protocol.NewRoutePage(routes)}).MarshalVT()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && len(routes) == maxPageSize && len(pages) < maxRoutePageCount {
		pages[key] = encoded
	}
	return encoded, err
}
