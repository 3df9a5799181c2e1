package placement

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// requestTolerance is the fraction by which a store's request load may exceed the mean.
	requestTolerance = 0.1
	// maxChainLength is the largest number of transfers that relieve a store together.
	maxChainLength = 4
	// Up to maxSmallStoreCount stores, a hot value has about one piece for each store.
	maxSmallStoreCount = 20
)

// getRequestWeight returns the weight of requestLoadDimension in the objectives. A
// busy store receives replicated writes in large batches, so it is limited by the
// requests that it serves as a leader. See journal/hot-split.md.
func (r *round) getRequestWeight() float64 {
	if r.now < r.saleEndTime && r.meanUtilization > busyUtilization && len(r.activeStores) > maxSmallStoreCount {
		return 1
	}
	return 0
}

// balanceRequests evens out the request load of busy stores during a sale. It copies
// nothing, so it does not wait for urgent moves.
func (r *round) balanceRequests() {
	if r.getRequestWeight() == 0 {
		return
	}
	o, mean := r.newRoutineObjective(), max(minBalancedLoad, r.meanUsage[requestLoadDimension])
	sources := slices.SortedStableFunc(slices.Values(r.activeStores), func(a, b *store) int {
		return cmp.Compare(b.usage[requestLoadDimension], a.usage[requestLoadDimension])
	})
	for _, source := range sources[:min(len(sources), maxSourceCount)] {
		for range maxOperatorsPerStore {
			ratio := source.usage[requestLoadDimension] / mean
			if ratio < 1+requestTolerance || r.isAtOperatorLimit() {
				break
			}
			chain := r.findTransferChain(o, source)
			if chain == nil {
				break
			}
			for ; chain.previous != nil; chain = chain.previous {
				chain.partition.history.startCooldown(r.now)
				r.addMove(chain.partition, placement{chain.partition.voters, chain.receiver},
					Operator{Reason: fmt.Sprintf("store %d serves %.2f times the mean request load", source.ID, ratio)})
			}
		}
	}
}

// transferChain is a list of leadership transfers, last first, in which each receiver
// but the last passes on another leadership. The list ends with a node for the source.
type transferChain struct {
	previous  *transferChain
	length    int
	partition *partition
	receiver  *store
	moved     usage
	// gain is the net gain of all transfers.
	gain float64
}

// findTransferChain searches breadth first for the chain from source with the largest
// gain, and returns nil if none has any. A store has few peers, and all of them may
// be too loaded for a single transfer.
func (r *round) findTransferChain(o *objective, source *store) *transferChain {
	r.indexReplicas()
	var best *transferChain
	chains := map[*store]*transferChain{source: {receiver: source}}
	for queue := []*store{source}; len(queue) > 0; queue = queue[1:] {
		sender, chain := queue[0], chains[queue[0]]
		if chain.gain > 0 && (best == nil || chain.gain > best.gain) {
			best = chain
		}
		if chain.length == maxChainLength {
			continue
		}
		for _, p := range sender.partitions {
			// A transfer would delay the urgent move that a piece is waiting for.
			if p.leader != sender || p.history.needsSpreading || p.isCrowded || !r.canBalance(p) {
				continue
			}
			moved, remaining := getLeadershipUsage(r.getReplicaUsage(p)), sender.usage
			remaining.add(chain.moved, 1)
			remaining.add(moved, -1)
			relief := chain.gain + o.getCost(&remaining, &moved) - o.getMarginCost(&moved)
			for _, receiver := range p.voters {
				known, gain := chains[receiver], relief-o.getCost(&receiver.usage, &moved)
				if receiver.refusesLeadership() || (known != nil && (known.length <= chain.length || known.gain >= gain)) {
					continue
				}
				if known == nil {
					queue = append(queue, receiver)
				}
				chains[receiver] = &transferChain{chain, chain.length + 1, p, receiver, moved, gain}
			}
		}
	}
	return best
}
