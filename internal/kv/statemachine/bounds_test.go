package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestReadsCountAgainstBudget(t *testing.T) {
	const rowCount, rowBytes = 10, 100_000
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	var deletions []*protocol.Mutation
	for id := range int64(rowCount) {
		f.insertLargeOrder(id, rowBytes)
		deletions = append(deletions, &protocol.Mutation{
			Kind: protocol.MutationKind_MUTATION_DELETE, TableId: 20, TableVersion: 2, Key: f.getOrderKey(id), MustChange: true,
		})
	}
	scan := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0).Scan
	scan.Selection.TableVersion, scan.CountOnly, scan.ComputeDigest = 2, true, true
	digest := f.read(&protocol.ReadRequest{Key: scan.Selection.Start, Scan: scan}).Digest
	validation := &protocol.WriteRequest{RangeChecks: []*protocol.RangeCheck{{Selection: scan.Selection, Digest: digest}}}
	for _, request := range []*protocol.WriteRequest{validation, newRequest(deletions...)} {
		f.applier.HasFailedCheck, request.Budget = false, ampleBudget.CloneVT()
		request.Budget.ReadBytes = rowCount*rowBytes - 1
		require.True(t, f.write(request).Detail.GetExceedsBudget())
		require.True(t, f.applier.HasFailedCheck, "a follower could skip the reads that caused the refusal")
		request.Budget.ReadBytes++
		require.Nil(t, f.write(request).Failure)
	}
}

func TestSplitHoldsMetadataOfFewPieces(t *testing.T) {
	const pieceCount, definitionBytes = 64, 256 << 10
	f := newFixture(t, smallMemTable)
	f.alterOrders(func(table *protocol.Table) { table.Columns[0].Comment = strings.Repeat("x", definitionBytes) })
	pieces := []*protocol.Descriptor{f.partition.CloneVT()}
	for index := 1; index < pieceCount; index++ {
		piece := f.partition.CloneVT()
		piece.PartitionId, piece.Start = uint64(10+index), append(bytes.Clone(f.partition.Start), byte(index))
		pieces[index-1].End, pieces = piece.Start, append(pieces, piece)
	}
	insert := newRequest(newInsert(f.items, 1, 1, 0))
	insert.Session, insert.Sequence, insert.IssuedAt = 1, 1, f.timestamp
	require.Nil(t, f.write(insert).Failure)
	states, err := f.applier.Split(f.state, pieces)
	require.NoError(t, err)
	require.Same(t, states[1].outcomes[getSlotID(insert)], states[2].outcomes[getSlotID(insert)])
	require.Less(t, f.applier.Batch().Len(), fullRunBytes+2*definitionBytes)
	require.NoError(t, f.applier.Commit())
	for _, piece := range pieces {
		loaded, err := Load(f.db, piece)
		require.NoError(t, err)
		require.Same(t, f.state.tables[20].schema, loaded.tables[20].schema, "each partition has its own copy of a schema")
	}
	// The slot's next request in one piece leaves the outcome of the others.
	require.Nil(t, f.write(&protocol.WriteRequest{Session: 1, Sequence: 2, IssuedAt: f.timestamp}).Failure)
	f.state = states[1]
	require.EqualValues(t, 1, f.write(insert).AffectedRows)
}

func TestLargeRequestsExceedMemoryGateOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewMemoryGate(gateStepBytes, workerpool.NewScheduler(1))
		applied := make(chan *fixture, 3)
		startInserts := func(rowCount int64) {
			f := newFixture(t, smallMemTable)
			f.applier.UseMemoryGate(gate)
			var inserts []*protocol.Mutation
			for id := range rowCount {
				inserts = append(inserts, newInsert(f.orders, 1, id, 0))
			}
			go func() {
				if _, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, newRequest(inserts...)); err != nil {
					t.Error(err)
				}
				applied <- f
			}()
			synctest.Wait()
		}
		const largeRowCount = 3 * gateStepBytes / writeMemoryBytes
		startInserts(largeRowCount)
		first := <-applied
		require.True(t, first.applier.IsRunFull())
		startInserts(largeRowCount)
		require.Empty(t, applied, "two large requests are in memory")
		startInserts(100)
		require.Len(t, applied, 1, "a small request waits")
		require.NoError(t, (<-applied).applier.Commit())
		require.NoError(t, first.applier.Commit())
		require.NoError(t, (<-applied).applier.Commit())
	})
}

func newRandomSelection(random *rand.Rand, newKey func() []byte) *protocol.Selection {
	const vectorLength = hashvector.GroupPrefixLength + 1
	first, second := newKey(), newKey()
	selection := &protocol.Selection{
		TableId: 20, VectorLength: vectorLength, Start: first[:vectorLength-1+random.IntN(len(first)-vectorLength+2)], End: second,
		Lower: first[vectorLength:], Upper: slices.Concat(first[vectorLength:vectorLength+4], second[vectorLength+4:]),
	}
	return selection
}

func TestRangeSearchesMatchDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	// Id 20 is the table, and 21 and 19 are its indexes.
	newKey := func() []byte {
		return []byte{0, 0, 0, 16, byte(253 + random.IntN(3)), 0, 0, 0, byte(19 + random.IntN(3)), byte(random.IntN(8))}
	}
	for range 3000 {
		fragment := &protocol.PreparedFragment{}
		for range random.IntN(12) {
			fragment.ReadRanges = append(fragment.ReadRanges, newRandomSelection(random, newKey))
			fragment.Writes = append(fragment.Writes, &protocol.PreparedWrite{Key: newKey()})
		}
		slices.SortFunc(fragment.Writes, compareWrites)
		key, selection := newKey(), newRandomSelection(random, newKey)
		isAffected := slices.ContainsFunc(fragment.ReadRanges, func(read *protocol.Selection) bool { return affectsSelection(key, read) })
		require.Equal(t, isAffected, newRangeIndex(fragment.ReadRanges).isAffectedBy(key))
		var expected []byte
		for _, write := range slices.Backward(fragment.Writes) {
			if affectsSelection(write.Key, selection) {
				expected = write.Key
			}
		}
		require.Equal(t, expected, findWriteInSelection(fragment, selection))
	}
}

// Comparing each key with each range takes many minutes here, so the test then ends by its timeout.
func TestManyRangesAndManyWritesDoNotMultiply(t *testing.T) {
	const count = 100_000
	for _, isReaderFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isReaderFirst=", isReaderFirst), func(t *testing.T) {
			f := newFixture(t, smallMemTable)
			reader, writer := &protocol.WriteRequest{}, &protocol.WriteRequest{}
			for line := range int64(count) {
				read, vectorLength := newInsert(f.orders, 1, 1, 2*line).Key, hashvector.GetVectorLength(f.partition.Layout)
				reader.RangeChecks = append(reader.RangeChecks, &protocol.RangeCheck{Selection: &protocol.Selection{
					TableId: 20, TableVersion: 1, Start: read[:vectorLength], End: hashvector.GetPrefixEnd(read[:vectorLength]),
					Lower: read[vectorLength:], Upper: protocol.GetNextKey(read[vectorLength:]), VectorLength: uint32(vectorLength),
				}})
				writer.Mutations = append(writer.Mutations, newInsert(f.orders, 1, 1, 2*line+1))
			}
			requests := []*protocol.WriteRequest{writer, reader}
			if isReaderFirst {
				slices.Reverse(requests)
			}
			for id, request := range requests {
				require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, byte(id), request))
			}
			require.Equal(t, protocol.FailureCode_LOCKED, f.write(newRequest(newInsert(f.orders, 1, 1, count))).Failure.GetCode())
		})
	}
}

func TestExpressionsCountAgainstBudget(t *testing.T) {
	const rowCount, listLength = 100, 2000
	f := newFixture(t, smallMemTable)
	operands := []*expression.Node{expression.NewColumn(amountColumn)}
	for number := range int64(listLength) {
		operands = append(operands, expression.NewConstant(rowcodec.NewInt(1+number)))
	}
	filter, err := expression.CompileFilter(nil, f.orders, expression.NewCall(expression.In, operands...), nil)
	require.NoError(t, err)
	var updates []*protocol.Mutation
	for id := range int64(rowCount) {
		require.Nil(t, f.write(newRequest(newInsert(f.orders, 1, id, 0))).Failure)
		update := f.newIncrement(1, id)
		update.Filter = filter
		updates = append(updates, update)
	}
	selection := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0).Scan.Selection
	selection.Filter = filter
	validation := &protocol.WriteRequest{RangeChecks: []*protocol.RangeCheck{{Selection: selection}}}
	for _, request := range []*protocol.WriteRequest{validation, newRequest(updates...)} {
		request.Budget = &protocol.WriteCost{ReadBytes: rowCount * listLength}
		require.True(t, f.write(request).Detail.GetExceedsBudget())
		request.Budget.ReadBytes *= 5
		require.Nil(t, f.write(request).Failure)
	}
}

func TestShortConstantsCountWithoutTheirText(t *testing.T) {
	const listLength = 500
	f := newFixture(t, smallMemTable)
	operands := []*expression.Node{expression.NewColumn(noteColumn)}
	for range listLength {
		operands = append(operands, expression.NewConstant(rowcodec.NewText([]byte("123e4567-e89b-12d3-a456-426614174000"))))
	}
	filter, err := expression.CompileFilter(nil, f.orders, expression.NewCall(expression.In, operands...), nil)
	require.NoError(t, err)
	require.Nil(t, f.write(newRequest(newInsert(f.orders, 1, 1, 0))).Failure)
	request := newRequest(f.newIncrement(1, 1))
	request.Mutations[0].Filter = filter
	request.Budget = &protocol.WriteCost{ReadBytes: listLength * (expression.MeteredValueBytes + 1)}
	require.Nil(t, f.write(request).Failure)
}

func TestProbedIndexEntriesCountAgainstBudget(t *testing.T) {
	const rowCount = 100
	f := newFixture(t, smallMemTable, &protocol.Index{Id: 30, Name: "by_amount", ColumnIds: []uint32{1, 2, 4}, Unique: true, Public: true})
	require.Nil(t, f.write(newRequest(newInsert(f.orders, 1, 1, 0))).Failure)
	request := &protocol.WriteRequest{Budget: ampleBudget.CloneVT()}
	for line := range int64(rowCount) {
		duplicate := newInsert(f.orders, 1, 1, 1+line)
		duplicate.Kind = protocol.MutationKind_MUTATION_INSERT_IGNORE
		request.Mutations = append(request.Mutations, duplicate)
	}
	request.Budget.IndexBytes = rowCount * protocol.KeyOverheadBytes
	require.True(t, f.write(request).Detail.GetExceedsBudget())
	request.Budget.IndexBytes *= 2
	require.Nil(t, f.write(request).Failure)
}
