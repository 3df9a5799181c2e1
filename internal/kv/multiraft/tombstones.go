package multiraft

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// lockWithTombstones locks mu and sets n.tombstones for the partitions in batch that have no
// group. It reads them first, because that can wait for the disk.
//
// Invariant: a partition whose log was dropped has its tombstone in n.tombstones, or it would
// be reported as one that never ran here. DropLog follows the write of the tombstone, so the
// reads are repeated if it was called meanwhile.
func (n *Node) lockWithTombstones(batch *protocol.RaftBatch) {
	for {
		dropCount := n.dropCount.Load()
		tombstones := n.loadTombstones(batch)
		n.mu.Lock()
		if n.tombstones = tombstones; n.dropCount.Load() == dropCount {
			return
		}
		n.mu.Unlock()
	}
}

func (n *Node) loadTombstones(batch *protocol.RaftBatch) map[uint64]*protocol.Descriptor {
	var partitionIDs []uint64
	n.groupsMu.RLock()
	for _, message := range batch.Messages {
		if n.groups[message.PartitionId] == nil {
			partitionIDs = append(partitionIDs, message.PartitionId)
		}
	}
	for _, notice := range batch.Notices {
		if n.groups[notice.PartitionId] == nil {
			partitionIDs = append(partitionIDs, notice.PartitionId)
		}
	}
	n.groupsMu.RUnlock()
	if len(partitionIDs) == 0 {
		return nil
	}
	tombstones := make(map[uint64]*protocol.Descriptor, len(partitionIDs))
	for _, partitionID := range partitionIDs {
		tombstones[partitionID] = n.config.Host.GetTombstone(partitionID)
	}
	return tombstones
}
