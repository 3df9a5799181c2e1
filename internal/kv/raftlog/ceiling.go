package raftlog

import "github.com/hotsplit/hotsplit/internal/base/hlc"

// ceilingGroupID is the lowest reserved group id. Its replica id holds the clock ceiling, and its term the end of the last clock jump.
const ceilingGroupID = incarnationGroupID - 1

// GetClockCeiling returns the values of the last written SetClockCeiling, or zeros.
func (l *Log) GetClockCeiling() (ceiling, jumpEnd hlc.Timestamp) {
	state, _ := l.GetState(ceilingGroupID)
	return hlc.Timestamp(state.ReplicaID), hlc.Timestamp(state.HardState.Term)
}

// SetClockCeiling stores the timestamp at which the store's clock restarts, and that at which the last clock jump ends.
func (b *Batch) SetClockCeiling(ceiling, jumpEnd hlc.Timestamp) {
	b.Reset(ceilingGroupID, uint64(ceiling), HardState{Term: uint64(jumpEnd)}, 0, 0)
}
