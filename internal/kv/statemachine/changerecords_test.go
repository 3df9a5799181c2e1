package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

func (f *fixture) setRecording(timestamp hlc.Timestamp, epoch uint64, isRecording bool) {
	step := &protocol.RecordingStep{Epoch: epoch, IsRecording: isRecording}
	f.writeAt(timestamp, &protocol.WriteRequest{Key: f.partition.Start, Command: &protocol.WriteRequest_Recording{Recording: step}})
}

func (f *fixture) readChanges(after, until hlc.Timestamp) *protocol.ReadResponse {
	query := &protocol.ChangeQuery{AfterTimestamp: uint64(after), End: f.partition.End}
	return f.read(&protocol.ReadRequest{Key: f.partition.Start, ReadTimestamp: uint64(until), ChangeQuery: query})
}

// listChangeKinds returns the kinds of the changes of each commit in (after, until].
func (f *fixture) listChangeKinds(after, until hlc.Timestamp) (commits [][]changefeed.Kind) {
	response := f.readChanges(after, until)
	require.Nil(f, response.Failure)
	batches, err := changefeed.DivideParts([][]byte{response.ChangePage.Commits}, until, 1)
	require.NoError(f, err)
	require.NoError(f, changefeed.JoinParts(slices.Concat(batches...), func(_ hlc.Timestamp, _ []byte, changes []changefeed.Change) error {
		var kinds []changefeed.Kind
		for _, change := range changes {
			kinds = append(kinds, change.GetKind())
		}
		commits = append(commits, kinds)
		return nil
	}))
	return commits
}

func TestCommitThatJoinsIncrementBatchIsRecordedWhole(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.writeAt(1, newRequest(newInsert(f.orders, 1, 1, 0)))
	f.setRecording(2, 1, true)
	increment := boundedIncrement{delta: 1, lower: -9, upper: 9}
	f.applier.Timestamp = 3
	f.prepare(1, f.newCommutingUpdate(increment))
	f.writeAt(5, newRequest(newInsert(f.orders, 1, 2, 0), f.newCommutingUpdate(increment)))
	require.Empty(t, f.listChangeKinds(1, 2))
	require.Equal(t, protocol.FailureCode_LOCKED, f.readChanges(1, 5).Failure.GetCode())

	step := newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, f.partition.Start)
	step.CommitTimestamp = 4
	f.writeAt(6, &protocol.WriteRequest{Key: f.partition.Start, Command: &protocol.WriteRequest_Step{Step: step}})
	require.Equal(t, [][]changefeed.Kind{{changefeed.Update}}, f.listChangeKinds(1, 4))
	commits := f.listChangeKinds(4, 6)
	require.Len(t, commits, 1)
	require.ElementsMatch(t, []changefeed.Kind{changefeed.Insert, changefeed.Update}, commits[0])
}

func TestRecordHasNetChangesOfRowsOnly(t *testing.T) {
	f := newFixture(t, 1<<20, &protocol.Index{Id: 30, Name: "by_amount", ColumnIds: []uint32{1, amountColumn + 1}})
	f.setRecording(1, 1, true)
	discarded := newInsert(f.orders, 1, 2, 0)
	deletion := &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_DELETE, TableId: 20, TableVersion: 1, Key: discarded.Key}
	f.writeAt(2, newRequest(newInsert(f.orders, 1, 1, 0), discarded, f.newIncrement(1, 1), deletion, f.newIncrement(1, 1)))
	require.Equal(t, [][]changefeed.Kind{{changefeed.Insert}}, f.listChangeKinds(1, 2))
}

func TestUnrecordedWriteFailsChangeQuery(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.setRecording(1, 5, true)
	f.setRecording(2, 4, false) // From a store that has missed the later epoch.
	f.writeAt(3, newRequest(newInsert(f.orders, 1, 1, 0)))
	require.Len(t, f.listChangeKinds(1, 3), 1)
	f.setRecording(4, 6, false)
	f.writeAt(5, newRequest(newInsert(f.orders, 1, 2, 0)))
	require.Equal(t, protocol.FailureCode_BELOW_HORIZON, f.readChanges(3, 5).Failure.GetCode())
	f.setRecording(6, 7, true)
	require.Equal(t, protocol.FailureCode_BELOW_HORIZON, f.readChanges(3, 6).Failure.GetCode())
	require.Empty(t, f.listChangeKinds(5, 6))
}
