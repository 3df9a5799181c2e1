package controlclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	// relayCacheDuration is how long a store reuses the controller's answer.
	relayCacheDuration = 500 * time.Millisecond
	// maxRelayedLookups bounds a store's distinct lookups, in flight or cached, and
	// with that the rate at which it can ask the controller.
	maxRelayedLookups = 64
)

// relay answers the route lookups of routers on a store.
type relay struct {
	client *Client

	mu      sync.Mutex
	lookups map[relayKey]*relayedLookup // Guarded by mu.
}

type relayKey struct {
	start, end string
	limit      uint32
}

type relayedLookup struct {
	done  chan struct{}
	reply *protocol.ControllerReply // Set before done is closed.
}

// RelayRoutes makes server answer the lookups of a Directory by asking the
// controller. Equal requests share one call.
func (c *Client) RelayRoutes(server *transport.Server) {
	r := &relay{client: c, lookups: map[relayKey]*relayedLookup{}}
	transport.HandleUnary(server, protocol.MethodListRoutes, r.listRoutes)
}

func (r *relay) listRoutes(ctx context.Context, request *protocol.ListRoutesRequest) (*protocol.ControllerReply, error) {
	key := relayKey{string(request.Start), string(request.End), request.Limit}
	r.mu.Lock()
	lookup, isShared := r.lookups[key]
	if !isShared && len(r.lookups) < maxRelayedLookups {
		lookup = &relayedLookup{done: make(chan struct{})}
		r.lookups[key] = lookup
	}
	r.mu.Unlock()
	switch {
	case lookup == nil:
		return &protocol.ControllerReply{RetryReason: fmt.Sprintf("the store is relaying %d lookups", maxRelayedLookups)}, nil
	case !isShared:
		lookup.reply = r.askController(ctx, key)
		close(lookup.done)
		time.AfterFunc(relayCacheDuration, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.lookups, key)
		})
	}
	<-lookup.done
	return lookup.reply, nil
}

// askController outlives the connection of the router that asked first.
func (r *relay) askController(ctx context.Context, key relayKey) *protocol.ControllerReply {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), getLookupTimeout(key.limit, relayTimeout))
	defer cancel()
	request := &protocol.ListRoutesRequest{Start: []byte(key.start), End: []byte(key.end), Limit: key.limit, Compact: true}
	payload, err := callLeader[encodedResponse](ctx, r.client, protocol.MethodListRoutes, pageTimeout, request)
	if err != nil {
		return &protocol.ControllerReply{RetryReason: err.Error()}
	}
	return &protocol.ControllerReply{Payload: *payload}
}

// encodedResponse takes a response without decoding it.
type encodedResponse []byte

// UnmarshalVT keeps payload.
func (e *encodedResponse) UnmarshalVT(payload []byte) error {
	*e = payload
	return nil
}
