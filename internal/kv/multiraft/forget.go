package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ForgetStores stops waiting for reports from stores that are gone for good.
func (n *Node) ForgetStores(storeIDs []uint64) {
	n.mu.Lock()
	defer n.unlock()
	for _, storeID := range storeIDs {
		if n.forgotten[storeID] {
			continue
		}
		n.forgotten[storeID] = true
		for _, g := range n.listGroups() {
			g.recovery.discardWitness()
			for _, m := range g.members {
				if m.StoreId == storeID && m.IsLogOnly() {
					m.isAssumed = true
				}
			}
			if g.proxy.check != nil || g.partition.FindReplicaOnStore(storeID) != nil {
				g.proxy.check = nil // Its answers precede the loss of that store.
				g.tickProxy(time.Now())
				g.wake()
			}
		}
	}
}

// CountForgottenStores returns the first argument of a later call of ReceiveWitnesses.
func (n *Node) CountForgottenStores() int {
	n.mu.Lock()
	defer n.unlock()
	return len(n.forgotten)
}

// ListForgottenStores returns the ids of the forgotten stores, in any order.
func (n *Node) ListForgottenStores() []uint64 {
	n.mu.Lock()
	defer n.unlock()
	return slices.Collect(maps.Keys(n.forgotten))
}

func (n *Node) isForgotten(storeID uint64) bool { return n.forgotten[storeID] }

// admitForgottenStore reports whether a batch from a forgotten store may be read.
//
// Invariant: no replica both answers for a store and listens to it. The controller has saved the
// decision to forget a store, so that is final. The decision to forget a controller is only in the memory
// of its peers, and ends when it is heard. What bars its return is the removal that should have followed.
func (n *Node) admitForgottenStore(storeID uint64) bool {
	g := n.groups[protocol.ControllerPartitionID]
	if g == nil {
		return false
	}
	delete(n.forgotten, storeID)
	g.stopProxying(storeID)
	n.callbacks = append(n.callbacks, func() {
		n.config.Logger.Warn("a forgotten controller has returned, and counts again", "controller", storeID)
	})
	return true
}
