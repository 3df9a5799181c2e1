package controlclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// PauseCatalog asks the controller to start no schema change for duration, which it limits. known is any recent catalog.
// It does nothing below cluster version 5. A failure only makes a change more likely, so it is not reported.
func (c *Client) PauseCatalog(ctx context.Context, known *protocol.Catalog, duration time.Duration) {
	if clusterversion.Decode(known.ClusterVersion) < clusterversion.V5 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := &protocol.GetCatalogRequest{KnownVersion: known.Version, BinaryVersion: binaryVersion, PauseNanoseconds: int64(duration)}
	_, _ = callLeader[protocol.GetCatalogResponse](ctx, c, protocol.MethodGetCatalog, requestTimeout, request)
}
