package controlclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ChangeNamedLock returns the lock that holds the name after action, or an empty one.
func (c *Client) ChangeNamedLock(
	ctx context.Context, action protocol.NamedLockRequest_Action, lock *protocol.NamedLock, heldLocks ...*protocol.NamedLock,
) (*protocol.NamedLock, error) {
	request := &protocol.NamedLockRequest{Action: action, Lock: lock, HeldLocks: heldLocks}
	return callLeader[protocol.NamedLock](ctx, c, protocol.MethodChangeNamedLock, requestTimeout, request)
}
