package controlclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ReportRouter sends a router's statement counts, which also prove that it runs.
func (c *Client) ReportRouter(ctx context.Context, report *protocol.RouterReport) (*protocol.RouterReportResponse, error) {
	return callLeader[protocol.RouterReportResponse](ctx, c, protocol.MethodReportRouter, heartbeatTimeout, report)
}

// GetOverview returns the leader's latest observation of the cluster.
func (c *Client) GetOverview(ctx context.Context) (*protocol.Overview, error) {
	request := &protocol.GetOverviewRequest{}
	return callLeader[protocol.Overview](ctx, c, protocol.MethodGetOverview, heartbeatTimeout, request)
}

// ListLoadSamples returns a part of the load history, oldest first.
func (c *Client) ListLoadSamples(
	ctx context.Context, request *protocol.ListLoadSamplesRequest,
) (*protocol.ListLoadSamplesResponse, error) {
	return callLeader[protocol.ListLoadSamplesResponse](ctx, c, protocol.MethodListLoadSamples, requestTimeout, request)
}
