package controller

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// SaveTable commits what edit does to a table without any check, as an earlier release could.
func (c *Controller) SaveTable(ctx context.Context, tableID uint32, edit func(*protocol.Table)) error {
	return c.service.Load().state.commitUpdate(ctx, func(u *update) error {
		edit(u.editTable(tableID))
		return nil
	})
}
