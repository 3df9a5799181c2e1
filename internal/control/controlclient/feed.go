package controlclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// SyncFeed is a collector's call; see protocol.SyncFeedRequest.
func (c *Client) SyncFeed(ctx context.Context, request *protocol.SyncFeedRequest) (*protocol.SyncFeedResponse, error) {
	return callLeader[protocol.SyncFeedResponse](ctx, c, protocol.MethodSyncFeed, requestTimeout, request)
}

// GetFeedStatus is a linearizable read. It returns nil while the feed is off.
func (c *Client) GetFeedStatus(ctx context.Context) (*protocol.FeedStatus, error) {
	response, err := c.SyncFeed(ctx, &protocol.SyncFeedRequest{})
	return response.GetStatus(), err
}

// TriggerCollection is GetFeedStatus that also makes the collector archive at once what the caller has seen.
func (c *Client) TriggerCollection(ctx context.Context) (*protocol.FeedStatus, error) {
	response, err := c.SyncFeed(ctx, &protocol.SyncFeedRequest{IsUrgent: true})
	return response.GetStatus(), err
}

// ReadCheckpoint returns position with the AUTO_INCREMENT counters of all tables as they are now.
func (c *Client) ReadCheckpoint(ctx context.Context, position *protocol.FeedPosition) (*protocol.FeedCheckpoint, error) {
	return callLeader[protocol.FeedCheckpoint](ctx, c, protocol.MethodReadCounters, requestTimeout, &protocol.FeedCheckpoint{Position: position})
}
