package controller

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// routePageLifetime is how long a full page of routes is served without encoding
	// it again. A router that misses a change is redirected by a store.
	routePageLifetime = 500 * time.Millisecond
	maxRoutePageCount = 256
)

type routePageKey struct{ start, end string }

// encodedMessage is a message in its encoded form.
type encodedMessage []byte

// UnmarshalVTUnsafe implements transport.Decoder.
func (m *encodedMessage) UnmarshalVTUnsafe(payload []byte) error {
	*m = payload
	return nil
}

// MarshalVT implements marshaler.
func (m encodedMessage) MarshalVT() ([]byte, error) { return m, nil }

// listRoutes caches the full pages, which all routers ask for when they start.
func (s *service) listRoutes(ctx context.Context, request *protocol.ListRoutesRequest) (marshaler, error) {
	key, limit := routePageKey{string(request.Start), string(request.End)}, clampLimit(request.Limit, maxPageSize)
	s.mu.Lock()
	if time.Since(s.routePageTime) > routePageLifetime {
		s.routePages, s.routePageTime = map[routePageKey]encodedMessage{}, time.Now()
	}
	pages := s.routePages
	encoded := pages[key]
	s.mu.Unlock()
	if encoded != nil && request.Compact && limit == maxPageSize {
		return encoded, nil
	}

	routes, err := s.ListRoutes(ctx, request.Start, request.End, limit)
	if err != nil || !request.Compact {
		return &protocol.ListRoutesResponse{Routes: routes}, err
	}
	encoded, err = (&protocol.ListRoutesResponse{Page: protocol.NewRoutePage(routes)}).MarshalVT()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && len(routes) == maxPageSize && len(pages) < maxRoutePageCount {
		pages[key] = encoded
	}
	return encoded, err
}
