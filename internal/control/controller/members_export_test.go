package controller

import "context"

// SaveOwnRemoval runs only the first step of the leader's removal.
func (c *Controller) SaveOwnRemoval(ctx context.Context) error {
	return c.service.Load().members.saveRemoval(ctx, c.identity.Load().StoreId)
}
