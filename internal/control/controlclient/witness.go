package controlclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// GetWitnesses returns what the controller knows of the memberships of a store's
// restarted replicas. The read is linearizable.
func (c *Client) GetWitnesses(
	ctx context.Context, request *protocol.WitnessRequest,
) (*protocol.WitnessResponse, error) {
	return callLeader[protocol.WitnessResponse](ctx, c, protocol.MethodGetWitnesses, heartbeatTimeout, request)
}
