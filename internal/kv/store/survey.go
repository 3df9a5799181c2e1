package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

func (s *Store) serveSurvey(ctx context.Context, request *protocol.SurveyRequest) (*protocol.SurveyResponse, error) {
	if identity := s.config.Identity; request.ClusterId != identity.ClusterId || request.StoreId != identity.StoreId {
		return nil, fmt.Errorf("this is store %d of cluster %016x", identity.StoreId, identity.ClusterId)
	}
	response := &protocol.SurveyResponse{BootId: s.node.GetBootID()}
	if request.IncludeWaits {
		response.Waits = s.node.ListWaits()
	}
	if request.IncludeControllers && s.config.Controller != nil {
		response.ControllerAddresses = s.config.Controller.GetMembers()
	}
	// The controller relies on the routes being read after this.
	s.config.Server.RaiseMinAccountsVersion(request.NewCopy.GetMinPrivilegesVersion())
	if request.IncludeRoutes {
		for _, r := range s.replicas.list() {
			response.Routes = append(response.Routes, r.getRoute())
		}
	}
	if request.NewCopy == nil && request.KnownVersion == nil {
		return response, nil
	}
	select {
	case s.catalogCopy.lock <- struct{}{}:
		defer func() { <-s.catalogCopy.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if request.NewCopy != nil {
		return response, s.catalogCopy.saveCopy(request.NewCopy)
	}
	if saved := s.catalogCopy.version; saved != nil && saved.Compare(request.KnownVersion) <= 0 {
		return response, nil
	}
	stored, err := s.catalogCopy.loadCopy()
	if stored.GetVersion().Compare(request.KnownVersion) > 0 {
		response.Copy = stored
	}
	return response, err
}

// learnControllers asks the store's peers for the controllers.
func (s *Store) learnControllers() {
	peers := map[uint64]*protocol.NodeAddress{}
	for _, r := range s.replicas.list() {
		for _, node := range r.getPartition().ListNodes() {
			peers[node.StoreId] = node
		}
	}
	delete(peers, s.config.Identity.StoreId)
	s.config.Controller.LearnMembers(s.ctx, s.config.Identity.ClusterId, slices.Collect(maps.Values(peers)))
}

// restoreAccountsFence must precede the service of requests.
func (s *Store) restoreAccountsFence() {
	server := s.config.Server
	stored, err := s.catalogCopy.loadCopy()
	if err != nil {
		s.logger.Warn("cannot read the catalog copy; the minimum accounts version will come from peers", "error", err)
	}
	server.RaiseMinAccountsVersion(stored.GetMinPrivilegesVersion())
	// A store that has missed a revocation must not relay the lists of a router that has too.
	s.pool.ReportAccounts(transport.AccountsReport{GetVersion: func() uint64 { return max(1, server.GetMinAccountsVersion()) }})
}
