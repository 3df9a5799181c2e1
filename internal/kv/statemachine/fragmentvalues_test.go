package statemachine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// splitAndMerge splits the partition at the hash vector of key, and merges the pieces again.
func (f *fixture) splitAndMerge(key []byte, endRun func()) {
	left, right := f.partition.CloneVT(), f.partition.CloneVT()
	left.End, right.PartitionId = key[:hashvector.GetVectorLength(left.Layout)], left.PartitionId+1
	right.Start = left.End
	states, err := f.applier.Split(f.state, []*protocol.Descriptor{left, right})
	require.NoError(f, err)
	endRun()
	f.state, err = f.applier.Merge(states[0], states[1], f.partition)
	require.NoError(f, err)
}

func TestLargePreparedValuesLeaveMemoryAndAreCommitted(t *testing.T) {
	const rowCount, rowBytes = 40, 100_000
	for seed := range uint64(12) {
		f, random := newFixture(t, 32<<20), rand.New(rand.NewPCG(seed, 0))
		f.allowLargeNotes()
		var updates []*protocol.Mutation
		for id := range int64(rowCount) {
			f.insertLargeOrder(id, rowBytes)
			if updates = append(updates, f.newAddition(id, map[int]int64{amountColumn: 1})); id > 0 {
				updates[id].Increments = nil
			}
		}
		commitSometimes := func() {
			if random.IntN(2) == 0 {
				require.NoError(t, f.applier.Commit())
			}
		}
		applyStep := func(action protocol.TransactionStep_Action, mutations []*protocol.Mutation) {
			request := &protocol.WriteRequest{Mutations: mutations, Budget: ampleBudget}
			if action != protocol.TransactionStep_UNSPECIFIED {
				request.Command = &protocol.WriteRequest_Step{Step: newStep(action, 1, f.partition.Start)}
			}
			response, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, request)
			require.NoError(t, err)
			require.Nil(t, response.Failure)
			commitSometimes()
		}
		for part := range slices.Chunk(updates, rowCount/2) {
			applyStep(protocol.TransactionStep_PREPARE, part)
		}
		applyStep(protocol.TransactionStep_UNSPECIFIED, updates[:1]) // The fragment carries this increment.
		f.splitAndMerge(updates[random.IntN(rowCount)].Key, commitSometimes)
		var exported []byte
		if seed%2 == 0 {
			require.NoError(t, f.applier.Commit())
			var err error
			f.state, err = Load(f.db, f.partition)
			require.NoError(t, err)
			exported = f.exportCommittedRows(1)
			require.Less(t, slices.Max(f.listFragmentPartSizes()), fragmentPartBytes+3*rowBytes)
		}
		require.Less(t, f.state.prepared[0].SizeVT(), 3*rowBytes, "seed %d", seed)
		applyStep(protocol.TransactionStep_RESOLVE_COMMITTED, nil)
		require.NoError(t, f.applier.Commit())
		require.Empty(t, f.state.abridged)
		require.Empty(t, f.listFragmentPartSizes(), "seed %d", seed)
		require.True(t, exported == nil || bytes.Equal(exported, f.exportCommittedRows(1)), "seed %d", seed)
		for id := range int64(rowCount) {
			row, values := f.readOrder(id)
			require.Len(t, row, rowBytes)
			require.Equal(t, max(2-id, 1), values[amountColumn].Int(), "seed %d", seed)
		}
	}
}

// listFragmentPartSizes covers the partitions of splitAndMerge.
func (f *fixture) listFragmentPartSizes() (sizes []int) {
	_, end := GetMetadataSpan(f.partition.PartitionId + 1)
	iterator, err := f.db.NewIter(&pebble.IterOptions{LowerBound: f.state.prefix, UpperBound: end})
	require.NoError(f, err)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if iterator.Key()[len(f.state.prefix)] == kindPrepared {
			sizes = append(sizes, len(iterator.Value()))
		}
	}
	require.NoError(f, iterator.Close())
	return sizes
}

// Stores of cluster version 2 have one key for a fragment, and the checksums of replicas include it.
func TestFragmentWithoutBudgetIsOneValue(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	var updates []*protocol.Mutation
	for id := range int64(4) {
		f.insertLargeOrder(id, 900_000)
		updates = append(updates, f.newAddition(id, map[int]int64{amountColumn: 1}))
	}
	require.Zero(t, f.prepareWithBudget(1, nil, updates...))
	require.Len(t, f.listFragmentPartSizes(), 1)
}

func (f *fixture) exportCommittedRows(transactionID byte) (rows []byte) {
	request := &protocol.ExportRequest{
		Start: f.partition.Start, End: f.partition.End, TableIds: []uint32{20},
		CommittedIds: [][]byte{bytes.Repeat([]byte{transactionID}, TransactionIDLength)},
	}
	for !bytes.Equal(request.Start, request.End) {
		response, err := f.state.PlanExport(f.partition).ReadPage(f.db, request, func() {})
		require.NoError(f, err)
		rows, request.Start = append(rows, response.Rows...), response.ResumeKey
	}
	return rows
}
