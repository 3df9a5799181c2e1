package kvclient

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// ListStores returns the stores of the known routes.
func (c *Client) ListStores() (nodes []*protocol.NodeAddress) {
	for _, store := range c.Routes.ListStores() {
		nodes = append(nodes, &protocol.NodeAddress{StoreId: store.ID, Address: store.Address})
	}
	return nodes
}
