package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A reader may know only an earlier list of stores, and one of the nodes that answer it may have an old disk.
func TestCatalogQuorumsShareTwoNodes(t *testing.T) {
	const controllerCount, storeCount, sharedStoreID = 3, 5, 2
	written := &protocol.CatalogCopy{}
	for id := uint64(1); id <= storeCount+controllerCount; id++ {
		if id <= storeCount {
			written.Stores = append(written.Stores, &protocol.NodeAddress{StoreId: id})
		} else {
			written.VoterIds = append(written.VoterIds, id)
			written.Controllers = append(written.Controllers, &protocol.NodeAddress{StoreId: id})
		}
	}
	sets := make([]map[uint64]bool, 1<<(storeCount+controllerCount))
	for bits := range sets {
		sets[bits] = map[uint64]bool{}
		for id := range uint64(storeCount + controllerCount) {
			if bits&(1<<id) != 0 {
				sets[bits][id+1] = true
			}
		}
	}
	pairCount := 0
	for knownCount := sharedStoreID; knownCount <= storeCount; knownCount++ {
		known := &protocol.CatalogCopy{Controllers: written.Controllers, Stores: written.Stores[:knownCount]}
		for savedBits, hasSaved := range sets {
			for answeredBits, hasAnswered := range sets {
				if hasWriteQuorum(written, sharedStoreID, hasSaved) && hasReadQuorum(known, hasAnswered) {
					require.GreaterOrEqual(t, len(sets[savedBits&answeredBits]), 2, "saved on %v, read from %v",
						hasSaved, hasAnswered)
					pairCount++
				}
			}
		}
	}
	require.Positive(t, pairCount)
}
