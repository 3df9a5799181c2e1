package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	maxPinAttempts  = 8
	notifyTimeout   = 2 * time.Second
	describeTimeout = 15 * time.Second
)

var errCatalogChanged = errors.New("the catalog changed during the pause")

// snapshot is the cluster's state at one instant, pinned on the stores.
type snapshot struct {
	backupID uint64
	time     time.Time
	pause    time.Duration
	catalog  *protocol.Catalog
	stores   []*pinnedStore // Those that are reachable, by ascending id.
	pieces   []*piece       // In key order.
	// nextAutoIncrements is indexed by table id.
	nextAutoIncrements map[uint32]uint64
}

type pinnedStore struct {
	id       uint64
	address  string
	replicas []*protocol.PinnedReplica // In key order.
	// isUnverified has the partitions that an unreachable leader may have written during the pause.
	isUnverified map[uint64]bool
	// responseTime is the sum over the steps so far.
	responseTime time.Duration
}

func (s *pinnedStore) getTarget() transport.Target {
	return transport.Target{NodeID: s.id, Address: s.address}
}

// pinSnapshot repeats the steps until the pins prove the state of every partition.
func (s *session) pinSnapshot(ctx context.Context) (*snapshot, error) {
	deletedGroups := map[uint32]bool{}
	for attempt := 1; ; attempt++ {
		pinned := &snapshot{backupID: rand.Uint64() | 1}
		err := s.tryPin(ctx, pinned)
		if err == nil {
			err = s.checkPrimaryGroups(ctx, pinned, deletedGroups)
		}
		if err == nil {
			err = s.readAutoIncrements(ctx, pinned)
		}
		if err == nil {
			return pinned, nil
		}
		s.notifyStores(context.WithoutCancel(ctx), pinned, true)
		if attempt == maxPinAttempts {
			return nil, fmt.Errorf("no consistent snapshot after %d attempts: %w", attempt, err)
		}
		// The delayed writes get time to drain before the next pause.
		if err := wait.Sleep(ctx, 2*s.MaxPause); err != nil {
			return nil, err
		}
		if errors.Is(err, errCatalogChanged) {
			s.Controller.PauseCatalog(ctx, pinned.catalog, s.MaxPause)
		}
	}
}

// checkPrimaryGroups fails if pinned has a transaction whose commit record it may lack. A group is deleted only
// after its commits are resolved, so if that was before the pins, its transactions are aborted. deletedGroups
// holds the groups that earlier attempts found deleted, and receives those of this one.
func (s *session) checkPrimaryGroups(ctx context.Context, pinned *snapshot, deletedGroups map[uint32]bool) (result error) {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	for _, groupID := range pinned.listMissingPrimaryGroups() {
		if deletedGroups[groupID] {
			continue
		}
		start, end := hashvector.GetGroupSpan(groupID)
		routes, err := s.Controller.ListRoutes(ctx, start, end, 1)
		if err != nil {
			return err
		}
		deletedGroups[groupID] = len(routes) == 0
		result = fmt.Errorf("the outcome of a prepared transaction is in table group %d, which is being dropped", groupID)
	}
	return result
}

func (s *session) tryPin(ctx context.Context, pinned *snapshot) (err error) {
	if err := s.findStores(ctx, pinned); err != nil {
		return err
	}
	if pinned.catalog, err = s.getCatalog(ctx); err != nil {
		return err
	}
	pinned.catalog = catalog.GetPermanentPart(pinned.catalog)
	if err := s.pauseAndPin(ctx, pinned); err != nil {
		compareTimes := func(left, right *pinnedStore) int { return cmp.Compare(left.responseTime, right.responseTime) }
		s.isOmitted[slices.MaxFunc(pinned.stores, compareTimes).id] = true
		return err
	}
	if current, err := s.getCatalog(ctx); err != nil || catalog.GetPermanentVersion(current) != catalog.GetPermanentVersion(pinned.catalog) {
		return cmp.Or(err, errCatalogChanged)
	}
	responses, errs := s.sendStep(ctx, pinned, protocol.PinRequest_DESCRIBE, describeTimeout)
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for index, store := range pinned.stores {
		store.replicas = responses[index].Replicas
	}
	if err = pinned.choosePieces(); err != nil {
		clear(s.isOmitted) // A quorum may need them.
	}
	return err
}

// findStores leaves out slow stores like unreachable ones. It also opens the connections, so that the pause does not include that.
func (s *session) findStores(ctx context.Context, pinned *snapshot) error {
	statusContext, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	status, err := s.Controller.GetStatus(statusContext)
	if err != nil {
		return err
	}
	if s.isOmitted == nil {
		s.isOmitted = map[uint64]bool{}
		for _, store := range status.Stores {
			s.isOmitted[store.StoreId] = store.Statistics.GetSlowReason() != ""
		}
	}
	for _, store := range status.Stores {
		if store.State != protocol.StoreState_STORE_LOST && !s.isOmitted[store.StoreId] {
			pinned.stores = append(pinned.stores, &pinnedStore{id: store.StoreId, address: store.Address})
		}
	}
	_, errs := s.sendStep(ctx, pinned, protocol.PinRequest_PROBE, notifyTimeout)
	for index, probeErr := range slices.Backward(errs) {
		if probeErr != nil {
			pinned.stores = slices.Delete(pinned.stores, index, index+1)
		}
	}
	slices.SortFunc(pinned.stores, func(left, right *pinnedStore) int { return cmp.Compare(left.id, right.id) })
	return nil
}

// pauseAndPin starts each step once all stores have finished the previous one.
//
// Invariant: every store was paused before the first one pinned, and still was after the last one
// had. So no pinned write was sent after the answer to a write that is not pinned. A store's
// clock decides only whether its pause ends early, which VERIFY reports.
func (s *session) pauseAndPin(ctx context.Context, pinned *snapshot) error {
	start := time.Now()
	defer func() {
		s.sendStep(context.WithoutCancel(ctx), pinned, protocol.PinRequest_RESUME, s.MaxPause)
		pinned.pause = min(time.Since(start), s.MaxPause)
	}()
	var responses []*protocol.PinResponse
	steps := []protocol.PinRequest_Step{protocol.PinRequest_PAUSE, protocol.PinRequest_PIN, protocol.PinRequest_VERIFY}
	for _, step := range steps {
		var errs []error
		if responses, errs = s.sendStep(ctx, pinned, step, s.MaxPause-time.Since(start)); cmp.Or(errs...) != nil {
			return fmt.Errorf("pin all stores within %v: %w", s.MaxPause, cmp.Or(errs...))
		}
	}
	pinned.time = time.Now()
	for index, store := range pinned.stores {
		store.isUnverified = map[uint64]bool{}
		for _, partitionID := range responses[index].UnverifiedPartitionIds {
			store.isUnverified[partitionID] = true
		}
	}
	return nil
}

// sendStep sends step to all stores at once, and returns each one's response and error.
func (s *session) sendStep(
	ctx context.Context, pinned *snapshot, step protocol.PinRequest_Step, timeout time.Duration,
) ([]*protocol.PinResponse, []error) {
	var storeIDs []uint64
	for _, store := range pinned.stores {
		storeIDs = append(storeIDs, store.id)
	}
	responses, errs := make([]*protocol.PinResponse, len(storeIDs)), make([]error, len(storeIDs))
	pinned.callStores(ctx, timeout, func(ctx context.Context, index int) {
		request := &protocol.PinRequest{
			BackupId: pinned.backupID, StoreId: storeIDs[index], Step: step,
			MaxPauseNanoseconds: int64(s.MaxPause), PausedStoreIds: storeIDs,
		}
		responses[index] = &protocol.PinResponse{}
		defer func(start time.Time) { pinned.stores[index].responseTime += time.Since(start) }(time.Now())
		errs[index] = s.Pool.Call(ctx, pinned.stores[index].getTarget(), protocol.MethodPin, request, responses[index])
	})
	return responses, errs
}

// notifyStores keeps the pins alive, or drops them. A store that misses this
// drops its pin after a timeout.
func (s *session) notifyStores(ctx context.Context, pinned *snapshot, isFinished bool) {
	request := &protocol.ExportRequest{BackupId: pinned.backupID, IsFinished: isFinished}
	pinned.callStores(ctx, notifyTimeout, func(ctx context.Context, index int) {
		_ = s.Pool.Call(ctx, pinned.stores[index].getTarget(), protocol.MethodExport, request, &protocol.ExportResponse{})
	})
}

func (p *snapshot) callStores(ctx context.Context, timeout time.Duration, call func(ctx context.Context, index int)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for index := range p.stores {
		calls.Go(func() { call(ctx, index) })
	}
	calls.Wait()
}
