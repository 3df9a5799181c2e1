// Package dashboard serves a page that shows a cluster's load, splits and moves.
//
// The page polls one JSON endpoint and keeps the history itself, so a node whose
// dashboard is not open does no work for it. The controller is asked at most
// once per poll interval, however many pages are open. The page inserts every
// string from the cluster as text. The caller provides authentication.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

//go:embed static
var staticFiles embed.FS

const (
	minPollInterval = 250 * time.Millisecond
	// pollIntervalFactor times the duration of a fetch passes before the next one,
	// which bounds the controller's work for a large partition map.
	pollIntervalFactor = 5
	fetchTimeout       = 5 * time.Second
	hotValueCount      = 6
	eventCount         = 40
)

// Controller is the part of controlclient.Client that the dashboard reads.
type Controller interface {
	GetStatus(ctx context.Context) (*protocol.ClusterStatus, error)
	GetCatalog(ctx context.Context) (*protocol.Catalog, error)
	ListPartitions(ctx context.Context, groupID uint32) ([]*protocol.PartitionStatus, error)
	ListHotValues(ctx context.Context, groupID uint32, limit int) ([]*protocol.HotValue, error)
	ListEvents(ctx context.Context, request *protocol.ListEventsRequest) ([]*protocol.ClusterEvent, error)
}

// Latency describes the statements of one router in the last second.
type Latency struct {
	ReadP99Milliseconds  float64 `json:"readP99"`
	WriteP99Milliseconds float64 `json:"writeP99"`
}

// clusterState is one reading of the controller. It is immutable.
type clusterState struct {
	status     *protocol.ClusterStatus
	catalog    *protocol.Catalog
	partitions []*protocol.PartitionStatus
	hotValues  []*protocol.HotValue
	events     []*protocol.ClusterEvent

	fetchTime    time.Time
	pollInterval time.Duration
}

type server struct {
	controller Controller
	getLatency func() Latency
	fetches    singleflight.Group
	// state is accessed only inside fetches.
	state *clusterState
}

// Register serves the dashboard under /dashboard/ on mux and redirects / to it.
// getLatency is nil on a node that is not a router.
func Register(mux *http.ServeMux, controller Controller, getLatency func() Latency) {
	s := &server{controller: controller, getLatency: getLatency}
	files, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid name.
	mux.Handle("GET /{$}", http.RedirectHandler("/dashboard/", http.StatusFound))
	mux.Handle("GET /dashboard/", addSecurityHeaders(http.StripPrefix("/dashboard/", http.FileServerFS(files))))
	mux.Handle("GET /dashboard/snapshot", addSecurityHeaders(http.HandlerFunc(s.serveSnapshot)))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func (s *server) serveSnapshot(writer http.ResponseWriter, request *http.Request) {
	var groupID uint64
	if text := request.URL.Query().Get("group"); text != "" {
		var err error
		if groupID, err = strconv.ParseUint(text, 10, 32); err != nil {
			http.Error(writer, "invalid group: expected a table group id in decimal", http.StatusBadRequest)
			return
		}
	}
	state, err, _ := s.fetches.Do("", func() (any, error) { return s.getState() })
	if err != nil {
		http.Error(writer, "cannot read the controller: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	result := buildSnapshot(state.(*clusterState), uint32(groupID))
	if s.getLatency != nil {
		result.Latency = new(s.getLatency())
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result) // Fails only if the client has gone.
}

// getState returns the last reading if it is recent, and otherwise a new one.
func (s *server) getState() (*clusterState, error) {
	if s.state != nil && time.Since(s.state.fetchTime) < s.state.pollInterval {
		return s.state, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	state := &clusterState{fetchTime: time.Now()}
	var group errgroup.Group
	group.Go(func() (err error) { state.status, err = s.controller.GetStatus(ctx); return err })
	group.Go(func() (err error) { state.partitions, err = s.controller.ListPartitions(ctx, 0); return err })
	group.Go(func() (err error) {
		state.hotValues, err = s.controller.ListHotValues(ctx, 0, hotValueCount)
		return err
	})
	group.Go(func() (err error) {
		state.events, err = s.controller.ListEvents(ctx, &protocol.ListEventsRequest{Latest: true, Limit: eventCount})
		return err
	})
	err := group.Wait()
	if s.state != nil && s.state.catalog.GetVersion() == state.status.GetCatalogVersion() {
		state.catalog = s.state.catalog
	} else if err == nil {
		state.catalog, err = s.controller.GetCatalog(ctx)
	}
	if err != nil {
		return nil, err
	}
	state.pollInterval = max(minPollInterval, pollIntervalFactor*time.Since(state.fetchTime))
	s.state = state
	return state, nil
}
