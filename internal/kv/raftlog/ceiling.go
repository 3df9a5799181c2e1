package raftlog

import "github.com/hotsplit/hotsplit/internal/base/hlc"

// ceilingGroupID is reserved. Its replica id holds the clock ceiling, and its HardState the clock jumps.
const ceilingGroupID = incarnationGroupID - 1

// GetClockCeiling returns the values of the last written SetClockCeiling, or zeros.
func (l *Log) GetClockCeiling() (ceiling hlc.Timestamp, jumps hlc.ClockJumps) {
	state, _ := l.GetState(ceilingGroupID)
	return hlc.Timestamp(state.ReplicaID), hlc.ClockJumps{
		End: hlc.Timestamp(state.HardState.Term), RepeatedStart: hlc.Timestamp(state.HardState.Vote), RepeatedEnd: hlc.Timestamp(state.HardState.Commit),
	}
}

// SetClockCeiling stores the timestamp at which the store's clock restarts, and the clock jumps.
func (b *Batch) SetClockCeiling(ceiling hlc.Timestamp, jumps hlc.ClockJumps) {
	var state HardState
	state.Term, state.Vote, state.Commit = jumps.Encode()
	b.Reset(ceilingGroupID, uint64(ceiling), state, 0, 0)
}
