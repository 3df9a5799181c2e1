package raftlog

// firstReservedGroupID plus a store id is the group whose replica id holds a process number. No store id has a bit of the top byte.
const firstReservedGroupID = 1 << 63

// GetProcessNumbers returns the last written SetProcessNumber of each store id.
func (l *Log) GetProcessNumbers() map[uint64]uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	numbers := map[uint64]uint64{}
	for groupID, g := range l.groups {
		if groupID >= firstReservedGroupID && groupID < ceilingGroupID {
			numbers[groupID-firstReservedGroupID] = g.ReplicaID
		}
	}
	return numbers
}

// SetProcessNumber stores the highest known process number of storeID. It requires cluster version 5.
func (b *Batch) SetProcessNumber(storeID, number uint64) {
	b.Reset(firstReservedGroupID+storeID, number, HardState{}, 0, 0)
}
