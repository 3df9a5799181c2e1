package raftlog

import "github.com/hotsplit/hotsplit/internal/base/hlc"

// ceilingGroupID is the lowest reserved group id. Its replica id holds the clock ceiling.
const ceilingGroupID = incarnationGroupID - 1

// GetClockCeiling returns the value of the last written SetClockCeiling, or 0.
func (l *Log) GetClockCeiling() hlc.Timestamp {
	state, _ := l.GetState(ceilingGroupID)
	return hlc.Timestamp(state.ReplicaID)
}

// SetClockCeiling stores the timestamp at which the store's clock restarts.
func (b *Batch) SetClockCeiling(ceiling hlc.Timestamp) {
	b.Reset(ceilingGroupID, uint64(ceiling), HardState{}, 0, 0)
}
