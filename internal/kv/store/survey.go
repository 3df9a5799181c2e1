package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// catalogCopyFileName holds a protocol.CatalogCopy and its big-endian CRC-32.
const catalogCopyFileName = "catalog"

// catalogCopyFile orders the accesses to the store's catalog copy.
type catalogCopyFile struct {
	config  *Config
	lock    chan struct{}                // A semaphore, since it is held across I/O.
	version *protocol.CatalogCopyVersion // Of the last write. Guarded by lock.
}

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

// loadCatalogCopy returns nil if the store has never saved one.
func (f *catalogCopyFile) loadCopy() (*protocol.CatalogCopy, error) {
	path := f.config.FS.PathJoin(f.config.Directory, catalogCopyFileName)
	data, err := readFile(f.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end <= 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s has a wrong checksum", path)
	}
	stored := &protocol.CatalogCopy{}
	return stored, stored.UnmarshalVT(data[:end])
}

func (f *catalogCopyFile) saveCopy(received *protocol.CatalogCopy) error {
	if f.version == nil {
		stored, _ := f.loadCopy() // A damaged copy is replaced.
		f.version = stored.GetVersion()
	}
	// An equal version is written again: the previous process may have died before its sync.
	if received.Version.Compare(f.version) < 0 {
		return nil
	}
	data, err := received.MarshalVT()
	if err != nil {
		return err
	}
	f.version, data = nil, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	if err = writeFile(f.config.FS, f.config.Directory, catalogCopyFileName, data); err == nil {
		f.version = received.Version
	}
	return err
}
