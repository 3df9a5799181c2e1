package controller

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// propagationTimeout bounds the wait for a router that has stopped or is cut off.
	propagationTimeout      = time.Second
	propagationPollInterval = 2 * time.Millisecond
)

// waitForRouters returns once routerCount routers have installed the current catalog, which
// each proves with its next watch, or after a timeout.
func (h *watchHub) waitForRouters(ctx context.Context, routerCount int) {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout+time.Duration(routerCount)*watchIntervalPerRouter)
	defer cancel()
	h.mu.Lock()
	version := h.catalog.GetVersion()
	h.mu.Unlock()
	for h.countRoutersAtVersion(version) < routerCount {
		if wait.Sleep(ctx, propagationPollInterval) != nil {
			return
		}
	}
}

func (h *watchHub) countRoutersAtVersion(catalogVersion uint64) (routerCount int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, watch := range h.watches {
		if watch.cursor.catalogVersion >= catalogVersion {
			routerCount++
		}
	}
	return routerCount
}
