package statemachine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	modelSellerCount = 3
	modelOrderCount  = 3
	modelLineCount   = 12
	amountIndexID    = 22
)

type modelKey struct{ seller, id, line int64 }

// incrementedKey is the row of fixture.newCommutingUpdate.
var incrementedKey = modelKey{1, 1, 0}

// modelCommit changes the amounts of rows at a timestamp.
type modelCommit struct {
	timestamp hlc.Timestamp
	apply     func(amounts map[modelKey]int64)
}

// modelTransaction is prepared and not yet resolved. Its timestamp is zero until it commits.
type modelTransaction struct {
	modelCommit
	id               byte
	prepareTimestamp hlc.Timestamp
}

// historyModel runs partitions of one table group, and lists their commits.
type historyModel struct {
	*fixture
	random      *rand.Rand
	partitions  []*protocol.Descriptor
	states      []*State
	clock       hlc.Timestamp
	commits     []modelCommit
	prepared    []*modelTransaction
	lastID      byte
	retainedKey []byte        // The partition of this key has a reader, if retained is set.
	retained    hlc.Timestamp // The reader's timestamp.
}

func newHistoryModel(t *testing.T, seed uint64) *historyModel {
	f := newFixture(t, 1<<20, &protocol.Index{Id: amountIndexID, ColumnIds: []uint32{1, 4}, Public: true})
	f.state.UseRowCache(NewRowCache(1 << 20))
	return &historyModel{
		fixture: f, random: rand.New(rand.NewPCG(seed, 0)), partitions: []*protocol.Descriptor{f.partition}, states: []*State{f.state}, clock: 1,
	}
}

func (m *historyModel) getSellerPrefix(seller int64) []byte { return m.newSellerScan(seller, 0, 0).Key }

func (m *historyModel) selectPartition(key []byte) (index int) {
	index = slices.IndexFunc(m.partitions, func(partition *protocol.Descriptor) bool { return partition.ContainsKey(key) })
	m.partition, m.state = m.partitions[index], m.states[index]
	return index
}

func (m *historyModel) hasReader() bool {
	return m.retained != 0 && m.partition.ContainsKey(m.retainedKey)
}

// send applies request, and often leaves the run open.
func (m *historyModel) send(request *protocol.WriteRequest) (isApplied bool) {
	previousState := m.state
	if m.selectPartition(request.Key); m.state != previousState || m.random.IntN(2) == 0 {
		require.NoError(m, m.applier.Commit())
	}
	m.clock++
	m.applier.Timestamp, m.applier.RecordsHistory = m.clock, m.hasReader()
	response, _, err := m.applier.Apply(m.state, m.partition, m.timestamp, request)
	require.NoError(m, err)
	return response.Failure == nil
}

func (m *historyModel) drawWrite() (*protocol.WriteRequest, func(map[modelKey]int64)) {
	if m.random.IntN(3) == 0 {
		delta := 1 + m.random.Int64N(5)
		update := m.newCommutingUpdate(boundedIncrement{delta, 0, 1 << 30})
		update.TableId, update.Key = m.items.Table.Id, newInsert(m.items, 1, 1, 0).Key // That table has no index.
		return newRequest(update), func(amounts map[modelKey]int64) { amounts[counterKey] += delta }
	}
	var mutations []*protocol.Mutation
	seller, written := m.random.Int64N(modelSellerCount), map[modelKey]int64{}
	for range 1 + m.random.IntN(4) {
		key := modelKey{seller, m.random.Int64N(modelOrderCount), m.random.Int64N(1 + m.random.Int64N(modelLineCount))}
		written[key] = m.random.Int64N(4) // Zero deletes the row.
		mutation := newInsert(m.orders, key.seller, key.id, key.line)
		if mutation.Kind, mutation.Row = protocol.MutationKind_MUTATION_DELETE, nil; written[key] != 0 {
			mutation.Kind = protocol.MutationKind_MUTATION_REPLACE
			mutation.Row, _ = m.orders.AppendRow(nil, getModelValues(key, written[key]))
		}
		mutations = append(mutations, mutation)
	}
	return newRequest(mutations...), func(amounts map[modelKey]int64) { maps.Copy(amounts, written) }
}

func getModelValues(key modelKey, amount int64) []rowcodec.Value {
	return []rowcodec.Value{rowcodec.NewInt(key.seller), rowcodec.NewInt(key.id), rowcodec.NewInt(key.line), rowcodec.NewInt(amount), note}
}

func (m *historyModel) writeOrPrepare() {
	request, apply := m.drawWrite()
	if m.random.IntN(3) > 0 {
		if m.send(request) {
			m.commits = append(m.commits, modelCommit{m.clock, apply})
		}
		return
	}
	m.lastID++
	request.Command = &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_PREPARE, m.lastID, request.Key)}
	if m.send(request) {
		m.prepared = append(m.prepared, &modelTransaction{modelCommit{0, apply}, m.lastID, m.clock})
	}
}

// advanceTransaction commits a prepared transaction at its primary, or resolves it.
func (m *historyModel) advanceTransaction() {
	index := m.random.IntN(len(m.prepared))
	transaction, action := m.prepared[index], protocol.TransactionStep_RESOLVE_COMMITTED
	if transaction.timestamp == 0 && m.random.IntN(5) > 0 {
		m.clock++
		transaction.timestamp = m.clock
		m.commits = append(m.commits, transaction.modelCommit)
		return
	} else if transaction.timestamp == 0 {
		action = protocol.TransactionStep_RESOLVE_ABORTED
	}
	for _, partition := range m.partitions {
		step := newStep(action, transaction.id, partition.Start)
		step.CommitTimestamp = uint64(transaction.timestamp)
		require.True(m, m.send(&protocol.WriteRequest{Key: partition.Start, Command: &protocol.WriteRequest_Step{Step: step}}))
	}
	m.prepared = slices.Delete(m.prepared, index, index+1)
}

// toggleBoundary splits the partition of key at key, or merges it into its left neighbour if it starts there.
func (m *historyModel) toggleBoundary(key []byte) {
	require.NoError(m, m.applier.Commit())
	m.clock++
	if index := m.selectPartition(key); bytes.Equal(m.partition.Start, key) {
		m.partitions[index-1].End = m.partition.End
		_, err := m.applier.Merge(m.states[index-1], m.state, m.partitions[index-1])
		require.NoError(m, err)
		m.partitions, m.states = slices.Delete(m.partitions, index, index+1), slices.Delete(m.states, index, index+1)
	} else {
		child := m.partition.CloneVT()
		child.PartitionId, child.Start, m.partition.End = 10+uint64(m.clock), key, key
		states, err := m.applier.Split(m.state, []*protocol.Descriptor{m.partition, child})
		require.NoError(m, err)
		m.partitions, m.states = slices.Insert(m.partitions, index+1, child), slices.Insert(m.states, index+1, states[1])
	}
	require.NoError(m, m.applier.Commit())
}

func (m *historyModel) reloadState(key []byte) {
	require.NoError(m, m.applier.Commit())
	require.NoError(m, m.db.Flush())
	index := m.selectPartition(key)
	state, err := Load(m.db, m.partition)
	require.NoError(m, err)
	state.RestoreNewestTimestamp(m.state.GetNewestTimestamp())
	state.UseRowCache(m.state.rows.cache)
	m.states[index] = state
}

func (m *historyModel) collectHistory(key []byte, stops bool) {
	step := &protocol.HistoryStep{PartitionGeneration: 1, OldestTimestamp: uint64(m.clock), Stops: stops}
	if m.selectPartition(key); m.hasReader() {
		step.OldestTimestamp = uint64(m.retained)
	}
	require.True(m, m.send(&protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_History{History: step}}))
}

// drawRead returns a read of seller, and the row values that it returns from amounts.
func (m *historyModel) drawRead(seller int64, amounts map[modelKey]int64) (request *protocol.ReadRequest, expected [][]byte) {
	encodeRow := func(schema *rowcodec.Schema, key modelKey, amount int64) []byte {
		row, _ := schema.AppendRow(nil, getModelValues(key, amount))
		return row
	}
	if seller == incrementedKey.seller && m.random.IntN(2) == 0 {
		request = &protocol.ReadRequest{Key: newInsert(m.items, 1, 1, 0).Key, TableId: m.items.Table.Id, TableVersion: 1}
		return request, [][]byte{encodeRow(m.items, incrementedKey, amounts[counterKey])}
	}
	order := protocol.ScanOrder(m.random.IntN(3))
	request = m.newSellerScan(seller, order, uint32(1+m.random.IntN(30)))
	index, selection := m.orders.Primary, request.Scan.Selection
	if m.random.IntN(2) == 0 {
		index = m.orders.FindIndex(amountIndexID)
		keys := m.orders.NewRange(index, []rowcodec.Value{rowcodec.NewInt(seller)}, rowcodec.Bound{}, rowcodec.Bound{})
		selection.Lower, selection.Upper = keys.Lower, keys.Upper
	}
	rows := map[string][]byte{}
	for key, amount := range amounts {
		if key.seller != seller || amount == 0 {
			continue
		}
		sortKey := m.orders.AppendKey(nil, getModelValues(key, amount))
		if index != m.orders.Primary {
			sortKey, _ = m.orders.AppendIndexKey(nil, index, getModelValues(key, amount))
		}
		if order != protocol.ScanOrder_ORDER_STORAGE {
			sortKey = sortKey[selection.VectorLength:]
		}
		rows[string(sortKey)] = encodeRow(m.orders, key, amount)
	}
	for _, sortKey := range slices.Sorted(maps.Keys(rows)) {
		expected = append(expected, rows[sortKey])
	}
	if order == protocol.ScanOrder_ORDER_DESCENDING {
		slices.Reverse(expected)
	}
	return request, expected[:min(len(expected), int(request.Scan.RowLimit))]
}

// checkRead compares a read of seller at timestamp with the replay of the commits up to it.
func (m *historyModel) checkRead(seller int64, timestamp hlc.Timestamp) protocol.FailureCode {
	amounts := map[modelKey]int64{}
	for _, commit := range m.commits {
		if commit.timestamp <= timestamp {
			commit.apply(amounts)
		}
	}
	request, expected := m.drawRead(seller, amounts)
	request.ReadTimestamp = uint64(timestamp)
	require.NoError(m, m.applier.Commit())
	m.selectPartition(request.Key)
	response := m.read(request)
	switch response.Failure.GetCode() {
	case protocol.FailureCode_BELOW_HORIZON:
		require.False(m, m.retained != 0 && timestamp >= m.retained && bytes.HasPrefix(request.Key, m.retainedKey), "the history is retained")
	case protocol.FailureCode_LOCKED:
		// The member of a batch counts as prepared at the start of the batch.
		require.True(m, request.Scan == nil || m.prepared[0].prepareTimestamp <= timestamp, "a later prepare blocks the read")
	default:
		require.Nil(m, response.Failure)
		var actual [][]byte
		pairs, err := DecodeRawPairs(response)
		require.NoError(m, err)
		for _, pair := range pairs {
			actual = append(actual, pair.Value)
		}
		require.Equal(m, expected, actual, "request %v", request)
	}
	return response.Failure.GetCode()
}

// counterKey stands for incrementedKey in the table of items.
var counterKey = modelKey{seller: -1}

func TestReadsAtTimestampsMatchReplayedCommits(t *testing.T) {
	outcomeCounts := map[protocol.FailureCode]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := newHistoryModel(t, seed)
			require.Nil(t, m.write(newRequest(newInsert(m.items, 1, 1, 0))).Failure)
			for range 1200 {
				seller := m.random.Int64N(modelSellerCount)
				switch key, choice := m.getSellerPrefix(seller), m.random.IntN(200); {
				case choice < 1:
					m.retainedKey, m.retained = key, m.clock*hlc.Timestamp(min(1, m.random.IntN(5)))
				case choice < 3 && m.retained != 0:
					m.retained += hlc.Timestamp(m.random.Uint64N(uint64(m.clock-m.retained) + 1))
				case choice < 5:
					m.reloadState(key)
				case choice < 11:
					m.toggleBoundary(key)
				case choice < 17:
					m.collectHistory(key, m.random.IntN(4) == 0)
				case choice < 60 && len(m.prepared) > 0:
					m.advanceTransaction()
				case choice < 130:
					m.writeOrPrepare()
				case choice < 150 && m.retained != 0:
					outcomeCounts[m.checkRead(seller, m.retained)]++
				default:
					outcomeCounts[m.checkRead(seller, m.clock-hlc.Timestamp(m.random.Uint64N(min(uint64(m.clock), 100))))]++
				}
			}
			m.retained = 0
			for _, partition := range m.partitions {
				m.collectHistory(partition.Start, true)
			}
			require.NoError(t, m.applier.Commit())
			m.requireNoUndoRecords()
		})
	}
	for _, code := range []protocol.FailureCode{0, protocol.FailureCode_LOCKED, protocol.FailureCode_BELOW_HORIZON} {
		require.Greater(t, outcomeCounts[code], 100, "reads with failure code %v", code)
	}
}

func (f *fixture) requireNoUndoRecords() {
	for generation := range storage.Generation(storage.GenerationCount) {
		iterator, err := storage.NewSpanIterator(f.db, storage.GetUndoSpan(generation, storage.Span{End: []byte{0xff}}))
		require.NoError(f, err)
		require.False(f, iterator.First())
		require.NoError(f, iterator.Close())
	}
}

// writeAt applies request at timestamp, in an entry that records history.
func (f *fixture) writeAt(timestamp hlc.Timestamp, request *protocol.WriteRequest) {
	f.applier.Timestamp, f.applier.RecordsHistory = timestamp, true
	require.Nil(f, f.write(request).Failure)
}

func TestPurgedTableIsReadableWithItsOldSchema(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.writeAt(10, newRequest(newInsert(f.orders, 1, 1, 0), newInsert(f.orders, 1, 2, 0)))
	request := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	expected := f.read(request)
	f.writeAt(20, &protocol.WriteRequest{Command: &protocol.WriteRequest_DropTableId{DropTableId: 20}})
	f.writeAt(30, &protocol.WriteRequest{Key: f.partition.Start, Command: &protocol.WriteRequest_Purge{Purge: &protocol.IndexStep{TableId: 20, IndexId: 20}}})

	request.ReadTimestamp = 15
	require.Equal(t, protocol.FailureCode_SCHEMA_STALE, f.read(request).Failure.GetCode())
	request.ReadTable = encodeMessage(f.orders.Table)
	require.EqualValues(t, 2, expected.RowCount)
	require.Equal(t, expected.Rows, f.read(request).Rows)
}

func TestResolutionReportsItsCommitInChangeSet(t *testing.T) {
	for _, recordsHistory := range []bool{false, true} {
		f := newFixture(t, 1<<20)
		row := newInsert(f.orders, 1, 1, 0)
		require.Nil(t, f.write(newRequest(row)).Failure)
		f.prepare(1, &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_DELETE, TableId: 20, TableVersion: 1, Key: row.Key})
		step := newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, row.Key)
		step.CommitTimestamp, f.applier.Timestamp, f.applier.RecordsHistory = 7, 9, recordsHistory
		_, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, &protocol.WriteRequest{Key: row.Key, Command: &protocol.WriteRequest_Step{Step: step}})
		require.NoError(t, err)
		expected := Change{Key: row.Key, LacksOldValue: true}
		if recordsHistory {
			expected = Change{Key: row.Key, OldValue: row.Row}
		}
		require.Equal(t, []ChangeSet{{7, step.Transaction.Id, 0, []Change{expected}}}, f.applier.GetChangeSets())
		require.NoError(t, f.applier.Commit())
	}
}
