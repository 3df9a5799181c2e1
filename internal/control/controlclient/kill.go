package controlclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Kill passes request to the router that has the connection, and returns that router's refusal, if any.
func (c *Client) Kill(ctx context.Context, request *protocol.KillRequest) error {
	request.RequestId = newRequestID()
	result, err := callLeader[protocol.KillResult](ctx, c, protocol.MethodKill, requestTimeout, request)
	if err == nil && result.ErrorCode != 0 {
		return sqlerror.New(sqlerror.Code(result.ErrorCode), "%s", result.ErrorMessage)
	}
	return err
}

// PollKills waits a few seconds for a KillRequest. It returns at once if it claims a new prefix.
func (c *Client) PollKills(ctx context.Context, poll *protocol.PollKillsRequest) (*protocol.PollKillsResponse, error) {
	return callLeader[protocol.PollKillsResponse](ctx, c, protocol.MethodPollKills, longPollTimeout, poll)
}

// CollectActivity returns the statements or the connections of all routers that answer.
func (c *Client) CollectActivity(ctx context.Context, request *protocol.ActivityRequest) (*protocol.Activity, error) {
	return callLeader[protocol.Activity](ctx, c, protocol.MethodCollectActivity, requestTimeout, request)
}

// ReportActivity answers the ActivityRequest of a PollKillsResponse.
func (c *Client) ReportActivity(ctx context.Context, activity *protocol.Activity) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	_, err := callLeader[protocol.ReportActivityResponse](ctx, c, protocol.MethodReportActivity, heartbeatTimeout, activity)
	return err
}

// ExchangeConnectionCounts reports a router's counts, and returns the sums of the other routers.
func (c *Client) ExchangeConnectionCounts(ctx context.Context, report *protocol.ConnectionCounts) (*protocol.ConnectionCounts, error) {
	return callLeader[protocol.ConnectionCounts](ctx, c, protocol.MethodExchangeConnectionCounts, requestTimeout, report)
}
