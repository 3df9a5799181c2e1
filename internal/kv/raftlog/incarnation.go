package raftlog

import "math"

// incarnationGroupID is reserved. Its replica id holds the incarnation.
const incarnationGroupID = math.MaxUint64

// GetRecoveredRecordNumber returns the number of the last record that Open found.
func (l *Log) GetRecoveredRecordNumber() uint64 { return l.recoveredRecordNumber }

// GetSyncedRecordNumber returns the number of the last record that this process has synced, or zero. It does not block.
func (l *Log) GetSyncedRecordNumber() uint64 { return l.syncedRecordNumber.Load() }

// GetIncarnation returns the value of the last SaveIncarnation, or 0.
func (l *Log) GetIncarnation() uint64 {
	state, _ := l.GetState(incarnationGroupID)
	return state.ReplicaID
}

// SaveIncarnation durably stores a number that tells this copy of the log from others.
func (l *Log) SaveIncarnation(incarnation uint64) error {
	var batch Batch
	batch.Reset(incarnationGroupID, incarnation, HardState{}, 0, 0)
	return l.Write(&batch)
}
