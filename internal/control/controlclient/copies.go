package controlclient

import (
	"context"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// copyPollInterval applies while no controller answers the watch.
	copyPollInterval = time.Second
	// minCopyInterval spaces the reads that refusals and slow refreshes cause.
	minCopyInterval = 50 * time.Millisecond
	// slowRefreshDelay is how long a Refresh waits before the stores are asked too.
	slowRefreshDelay = 200 * time.Millisecond
)

// ReadCatalogCopies makes the Watcher ask stores for a newer catalog. It does not block.
func (w *Watcher) ReadCatalogCopies() { wait.Notify(w.copyPending) }

// followCopies keeps the catalog current on a router that is cut off from the controllers.
func (w *Watcher) followCopies(ctx context.Context) {
	ticker := time.NewTicker(copyPollInterval)
	defer ticker.Stop()
	for wait.Sleep(ctx, minCopyInterval) == nil {
		select {
		case <-w.copyPending:
			w.readCopies(ctx)
		case <-ticker.C:
			if time.Since(*w.watchTime.Load()) > longPollTimeout {
				w.readCopies(ctx)
			}
		case <-ctx.Done():
		}
	}
}

// readCopies returns at the first newer copy. It also learns of controllers that have replaced the known ones.
func (w *Watcher) readCopies(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	known := &protocol.CatalogCopyVersion{CatalogVersion: w.Get().GetVersion(), Term: math.MaxUint64}
	request := &protocol.SurveyRequest{ClusterId: w.clusterID, KnownVersion: known, IncludeControllers: true}
	for _, response := range w.client.surveyRandomStores(ctx, w.config.ListStores(), request) {
		w.client.addAddresses(response.ControllerAddresses)
		if response.Copy == nil || response.Copy.Catalog.GetClusterVersion() > binaryVersion {
			continue
		}
		w.copiedMinVersion.Store(max(w.copiedMinVersion.Load(), response.Copy.MinPrivilegesVersion))
		if err := w.installCatalog(w.clusterID, response.Copy.Catalog); err != nil {
			w.config.Logger.Warn("cannot install a store's copy of the catalog", "error", err)
		}
		return
	}
}
