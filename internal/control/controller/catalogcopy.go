package controller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

// catalogCopyInterval is how often the copies follow changes that no statement waits for.
const catalogCopyInterval = time.Second

// catalogCopyHoldTimeout is how long one attempt of a request waits for a copy. The answer must
// precede the client's attempt timeout, which looks like a missing leader.
const catalogCopyHoldTimeout = 2 * time.Second

// catalogCopyTimeout is how long copies may fail before statements stop waiting for them.
const catalogCopyTimeout = 20 * time.Second

var errCatalogCopyTimeout = sqlerror.New(sqlerror.OutcomeUnknown,
	`%v, so a router may start without it; start the nodes that "hotsplit status" shows as down, or remove those that will not return; `+
		`if all are up, check for full disks, first on the controllers`,
	controlclient.ErrCatalogNotCopied)

// catalogCopier writes the catalog copies from which a standby answers.
//
// Invariant: a change of the schema or the accounts is acknowledged only once hasWriteQuorum
// holds. Every set for which hasReadQuorum holds then has it on two nodes, so one old disk
// cannot bring back a revoked grant. See journal/catalog-copies.md.
type catalogCopier struct {
	state *clusterState

	lock        semaphore // Guards the next three fields.
	last        *protocol.CatalogCopy
	isCopied    bool // last has reached a write quorum.
	cancelCalls context.CancelFunc

	// failureTime is that of the first of the copies that have failed in a row, or nil. It is written under lock.
	failureTime atomic.Pointer[time.Time]

	// sharedStoreID is the highest store id in a copy that every controller has saved. A reader's
	// list of stores may end there, or at any later store. It is guarded by the state's mu.
	sharedStoreID uint64
	// minPrivilegesVersion is the accounts version that stores require of routers. Both fields are guarded by the state's mu.
	minPrivilegesVersion        uint64
	isMinPrivilegesVersionSaved bool
}

func countNodes(nodes []*protocol.NodeAddress, isCounted map[uint64]bool) (count int) {
	for _, node := range nodes {
		if isCounted[node.StoreId] {
			count++
		}
	}
	return count
}

func countVoters(stored *protocol.CatalogCopy, isCounted map[uint64]bool) (count int) {
	for _, storeID := range stored.GetVoterIds() {
		if isCounted[storeID] {
			count++
		}
	}
	return count
}

func isOnAllControllers(written *protocol.CatalogCopy, hasSaved map[uint64]bool) bool {
	return countNodes(written.Controllers, hasSaved) == len(written.Controllers)
}

// hasWriteQuorum requires all controllers, or a majority of their voters and half of every list of
// stores that a reader may have.
func hasWriteQuorum(written *protocol.CatalogCopy, sharedStoreID uint64, hasSaved map[uint64]bool) bool {
	if isOnAllControllers(written, hasSaved) {
		return true
	}
	savedCount := 0
	for index, node := range written.Stores {
		if hasSaved[node.StoreId] {
			savedCount++
		}
		canEndList := index+1 == len(written.Stores) || written.Stores[index+1].StoreId > sharedStoreID
		if canEndList && 2*savedCount < index+1 {
			return false
		}
	}
	return 2*countVoters(written, hasSaved) > len(written.VoterIds)
}

// markSaved records that a node has saved written, or answered its reader. A store also counts for the lost ones at its address.
// Only one of them can answer a reader, and a lost one that returns is an old disk of that address.
func markSaved(written *protocol.CatalogCopy, storeID uint64, hasSaved map[uint64]bool) {
	hasSaved[storeID] = true
	index := slices.IndexFunc(written.GetStores(), func(node *protocol.NodeAddress) bool { return node.StoreId == storeID })
	for _, node := range written.GetStores() {
		if index >= 0 && node.Address == written.Stores[index].Address {
			hasSaved[node.StoreId] = true
		}
	}
}

// hasReadQuorum requires two controllers, half of the voters and a majority of the stores in the newest copy.
func hasReadQuorum(newest *protocol.CatalogCopy, hasAnswered map[uint64]bool) bool {
	return countNodes(newest.GetControllers(), hasAnswered) >= 2 &&
		2*countVoters(newest, hasAnswered) >= len(newest.GetVoterIds()) &&
		2*countNodes(newest.GetStores(), hasAnswered) > len(newest.GetStores())
}

// withCatalogCopy makes handler succeed only once its change has been copied. The client repeats
// a request that fails here, and the job that it started is not run again.
func withCatalogCopy[Request, Response any](
	handler func(*service, context.Context, Request) (Response, error),
) func(*service, context.Context, Request) (Response, error) {
	return func(s *service, ctx context.Context, request Request) (Response, error) {
		response, err := handler(s, ctx, request)
		if err == nil {
			err = s.copier.copyCatalogForRequest(ctx)
		}
		return response, err
	}
}

func (c *catalogCopier) runCatalogCopies() {
	for wait.Sleep(c.state.ctx, catalogCopyInterval) == nil {
		_ = c.copyCatalog(c.state.ctx) // The next round repeats it.
	}
}

// copyCatalogForRequest is copyCatalog within catalogCopyHoldTimeout. runCatalogCopies completes a slower copy.
func (c *catalogCopier) copyCatalogForRequest(ctx context.Context) error {
	holdContext, cancel := context.WithTimeout(ctx, catalogCopyHoldTimeout)
	defer cancel()
	err := c.copyCatalog(holdContext)
	if err != nil && ctx.Err() != nil {
		return ctx.Err() // The term may have ended.
	}
	return err
}

// copyCatalog returns once the current catalog is on a write quorum.
func (c *catalogCopier) copyCatalog(ctx context.Context) error {
	if !c.lock.acquire(ctx) {
		return c.getCopyError()
	}
	defer c.lock.release()
	next := c.buildCatalogCopy(c.last.GetVersion().GetSequence())
	// A sole controller has no standby, but its copies supersede those of a larger group.
	if c.isCopied && proto.Equal(next, c.last) {
		return nil
	}
	next.Version.Sequence++
	if c.last, c.isCopied = next, false; c.cancelCalls != nil {
		c.cancelCalls()
	}
	callContext, cancel := context.WithCancel(c.state.ctx)
	outcomes := make(chan bool, 1)
	c.cancelCalls = cancel
	c.state.mu.Lock()
	sharedStoreID := c.sharedStoreID
	c.state.startGoroutine(func() { c.sendCatalogCopy(callContext, next, sharedStoreID, outcomes) })
	c.state.mu.Unlock()
	select {
	case c.isCopied = <-outcomes:
	case <-ctx.Done():
	}
	if c.isCopied {
		c.failureTime.Store(nil)
		return nil
	}
	now := time.Now()
	c.failureTime.CompareAndSwap(nil, &now)
	return c.getCopyError()
}

// getCopyError returns the error of a change that is not known to be on a write quorum.
func (c *catalogCopier) getCopyError() error {
	if failureTime := c.failureTime.Load(); failureTime != nil && time.Since(*failureTime) > catalogCopyTimeout {
		return errCatalogCopyTimeout
	}
	return controlclient.ErrCatalogNotCopied
}

// sendCatalogCopy tells outcomes whether written has reached a write quorum as soon as that is
// known, and goes on to the slower nodes.
func (c *catalogCopier) sendCatalogCopy(
	ctx context.Context, written *protocol.CatalogCopy, sharedStoreID uint64, outcomes chan<- bool,
) {
	defer close(outcomes)
	reportQuorum := sync.OnceFunc(func() { outcomes <- true })
	hasSaved, request := map[uint64]bool{}, &protocol.SurveyRequest{ClusterId: c.state.clusterID, NewCopy: written}
	nodes := slices.Concat(written.Controllers, written.Stores)
	for storeID := range c.state.controller.client.SurveyNodes(ctx, nodes, request) {
		if markSaved(written, storeID, hasSaved); hasWriteQuorum(written, sharedStoreID, hasSaved) {
			reportQuorum()
		}
	}
	if len(written.Stores) > 0 && isOnAllControllers(written, hasSaved) {
		c.raiseSharedStore(written.Stores[len(written.Stores)-1])
	}
}

func (c *catalogCopier) buildCatalogCopy(sequence uint64) *protocol.CatalogCopy {
	route, _ := c.state.controller.getLeadership()
	c.state.mu.Lock()
	defer c.state.mu.Unlock()
	next := &protocol.CatalogCopy{
		Version: &protocol.CatalogCopyVersion{CatalogVersion: c.state.catalog.GetVersion(), Term: c.state.term, Sequence: sequence},
		Catalog: c.state.catalog.Catalog, Controllers: route.GetPartition().ListNodes(),
		VoterIds: route.GetPartition().ListVoterStoreIDs(), MinPrivilegesVersion: c.minPrivilegesVersion,
	}
	for _, state := range c.state.stores.listStores() {
		if record := state.record; !record.Forgotten {
			next.Stores = append(next.Stores, &protocol.NodeAddress{StoreId: record.StoreId, Address: record.Address})
		}
	}
	return next
}

func (c *catalogCopier) raiseSharedStore(node *protocol.NodeAddress) {
	// A failed commit ends the service, and the next one copies the catalog again.
	_ = c.state.commitUpdate(c.state.ctx, func(u *update) error {
		if node.StoreId > c.sharedStoreID {
			u.putRecord(newKey(sharedStoreTag), node)
			u.afterCommit(func() { c.sharedStoreID = node.StoreId })
		}
		return nil
	})
}
