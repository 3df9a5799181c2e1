package statemachine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// largeRowFixture has large rows at timestamp 2, and records history and changes.
type largeRowFixture struct {
	*fixture
	rows          []*protocol.Mutation
	maxBatchBytes int
}

func newLargeRowFixture(t *testing.T) *largeRowFixture {
	const rowCount, noteBytes = 200, 200_000
	f := &largeRowFixture{fixture: newFixture(t, 16<<20)}
	f.setRecording(1, 1, true)
	for id := range int64(rowCount) {
		row := newInsert(f.orders, 1, id, 0)
		note := rowcodec.NewBytes(bytes.Repeat([]byte{byte(id)}, noteBytes))
		row.Row, _ = f.orders.AppendRow(nil, []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(id), rowcodec.NewInt(0), rowcodec.NewInt(0), note})
		f.writeAt(2, newRequest(row))
		f.rows = append(f.rows, row)
	}
	f.restartApplier()
	return f
}

// restartApplier discards the run, as a crash does.
func (f *largeRowFixture) restartApplier() {
	require.NoError(f, f.applier.writeSet.reader.Close())
	database := storage.NewDatabase(f.db)
	database.OnCommit = func(byteCount int) { f.maxBatchBytes = max(f.maxBatchBytes, byteCount) }
	f.applier = NewApplier(database)
}

// applyAt leaves the run open.
func (f *largeRowFixture) applyAt(timestamp hlc.Timestamp, request *protocol.WriteRequest) {
	if f.applier.IsRunFull() {
		require.NoError(f, f.applier.Commit())
	}
	f.applier.Timestamp, f.applier.RecordsHistory = timestamp, true
	response, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, request)
	require.NoError(f, err)
	require.Nil(f, response.Failure)
	retainedBytes := 0
	for _, set := range f.applier.GetChangeSets() {
		for _, change := range set.Changes {
			retainedBytes += len(change.OldValue)
		}
	}
	require.Less(f, retainedBytes, maxRetainedOldBytes+1<<20)
}

// newReplacement writes each row twice, and ends with a small one.
func (f *largeRowFixture) newReplacement() *protocol.WriteRequest {
	var mutations []*protocol.Mutation
	for id := range int64(len(f.rows)) {
		replacement := newInsert(f.orders, 1, id, 0)
		replacement.Kind = protocol.MutationKind_MUTATION_REPLACE
		mutations = append(mutations, replacement, f.newIncrement(1, id))
	}
	return newRequest(mutations...)
}

func (f *largeRowFixture) requireOriginalRowsAt(timestamp hlc.Timestamp) {
	for index, row := range f.rows {
		iterator, err := storage.NewIterator(f.db)
		require.NoError(f, err)
		iterator.SetTimestamp(timestamp, listGenerations(f.state.history))
		value, err := iterator.SeekValue(row.Key)
		require.NoError(f, err)
		require.True(f, bytes.Equal(row.Row, value), "row %d", index)
		require.NoError(f, iterator.Close())
	}
}

// requireReplacementAt checks the history, the change records and the sizes of the batches.
func (f *largeRowFixture) requireReplacementAt(timestamp hlc.Timestamp) {
	require.NoError(f, f.applier.Commit())
	require.Less(f, f.maxBatchBytes, 2*maxRetainedOldBytes+fullRunBytes)
	f.requireOriginalRowsAt(timestamp - 1)
	var pages [][]byte
	for query := (&protocol.ChangeQuery{AfterTimestamp: uint64(timestamp - 1), End: f.partition.End}); pages == nil || query.Cursor != nil; {
		response := f.read(&protocol.ReadRequest{Key: f.partition.Start, ReadTimestamp: uint64(timestamp), ChangeQuery: query})
		require.Nil(f, response.Failure)
		pages, query.Cursor = append(pages, response.ChangePage.Commits), response.ChangePage.Cursor
	}
	batches, err := changefeed.DivideParts(pages, timestamp, 1)
	require.NoError(f, err)
	oldRows := map[string][]byte{}
	require.NoError(f, changefeed.JoinParts(slices.Concat(batches...), func(_ hlc.Timestamp, _ []byte, changes []changefeed.Change) error {
		for _, change := range changes {
			oldRows[string(change.Key)] = change.OldRow
		}
		return nil
	}))
	require.Len(f, oldRows, len(f.rows))
	for index, row := range f.rows {
		require.True(f, bytes.Equal(row.Row, oldRows[string(row.Key)]), "row %d", index)
	}
}

func TestReplacementOfLargeRowsHoldsBoundedMemory(t *testing.T) {
	t.Run("OnePhase", func(t *testing.T) {
		f := newLargeRowFixture(t)
		f.applyAt(5, f.newReplacement())
		f.requireReplacementAt(5)
	})
	t.Run("TwoPhase", func(t *testing.T) {
		f := newLargeRowFixture(t)
		request := f.newReplacement()
		request.Command = &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_PREPARE, 1, request.Key)}
		f.applyAt(4, request)
		step := newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, request.Key)
		step.CommitTimestamp = 5
		f.applyAt(6, &protocol.WriteRequest{Key: request.Key, Command: &protocol.WriteRequest_Step{Step: step}})
		f.requireReplacementAt(5)
	})
	t.Run("CrashBeforeTheRun", func(t *testing.T) {
		f := newLargeRowFixture(t)
		f.applyAt(5, f.newReplacement())
		f.restartApplier()
		f.requireOriginalRowsAt(4)
		f.applyAt(5, f.newReplacement())
		f.requireReplacementAt(5)
	})
	t.Run("AfterDeletionOfItsGeneration", func(t *testing.T) {
		f := newLargeRowFixture(t)
		for timestamp := range hlc.Timestamp(2) {
			f.writeAt(3+timestamp, newRequest(newInsert(f.items, 1, int64(timestamp), 0)))
			step := &protocol.HistoryStep{PartitionGeneration: f.partition.Generation, OldestTimestamp: 3}
			f.applyAt(3+timestamp, &protocol.WriteRequest{Key: f.partition.Start, Command: &protocol.WriteRequest_History{History: step}})
		}
		f.applyAt(5, f.newReplacement())
		f.requireReplacementAt(5)
	})
}
