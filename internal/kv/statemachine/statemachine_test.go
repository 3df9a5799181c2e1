package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const smallMemTable = 256 << 10

func TestSupersededRequestIsNeverApplied(t *testing.T) {
	f := newFixture(t, smallMemTable)
	send := func(sequence uint64, issuedAt int64) protocol.FailureCode {
		request := newRequest(newInsert(f.orders, 1, int64(sequence), 0))
		request.Session, request.Sequence, request.IssuedAt = 7, sequence, issuedAt
		return f.write(request).Failure.GetCode()
	}
	require.Zero(t, send(1, startTime+int64(time.Minute)))
	require.Zero(t, send(2, startTime)) // The router's clock stepped back.
	f.timestamp += int64(time.Minute)
	require.Equal(t, protocol.FailureCode_EXPIRED, send(1, startTime+int64(time.Minute)))
	require.Zero(t, send(2, startTime), "the recorded result")
	f.timestamp += int64(time.Minute)
	require.Equal(t, protocol.FailureCode_EXPIRED, send(2, startTime))
	require.Empty(t, f.state.outcomes)
}

func TestReadWaitsOnlyForLocksThatItFirstMet(t *testing.T) {
	f := newFixture(t, smallMemTable)
	first, request := newInsert(f.orders, 1, 1, 0), f.newSellerScan(1, protocol.ScanOrder_ORDER_DESCENDING, 10)
	f.prepare(1, first)
	require.Nil(t, f.read(f.newSellerScan(2, protocol.ScanOrder_ORDER_DESCENDING, 10)).Failure)
	request.Horizon = f.read(request).Detail.Horizon
	f.timestamp++
	f.prepare(2, newInsert(f.orders, 1, 2, 0))
	require.Len(t, f.read(request).Detail.Holders, 1)
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, first.Key)}})
	require.EqualValues(t, 1, f.read(request).RowCount)
	f.partition.Generation++
	require.Equal(t, protocol.FailureCode_LOCKED, f.read(request).Failure.GetCode(), "a merge may have brought older locks")
}

func (f *fixture) sendBarrier(backupID uint64, hold time.Duration) protocol.BarrierState_Phase {
	return f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_Barrier{Barrier: &protocol.BarrierStep{BackupId: backupID, HoldNanoseconds: int64(hold)}}}).Barrier.State.GetPhase()
}

func TestBarrierHoldsWritesUntilReleaseOrExpiry(t *testing.T) {
	f := newFixture(t, smallMemTable)
	for index, clockStep := range []time.Duration{0, time.Second, -time.Hour} {
		backupID, request := uint64(index+1), newRequest(newInsert(f.orders, 1, int64(index), 0))
		request.Session, request.Sequence, request.IssuedAt = 7, backupID, startTime
		require.Equal(t, protocol.BarrierState_HELD, f.sendBarrier(backupID, time.Second))
		var err error
		f.state, err = Load(f.db, f.partition)
		require.NoError(t, err)
		require.Equal(t, protocol.FailureCode_OVERLOADED, f.write(request).Failure.GetCode())
		expected := protocol.BarrierState_RELEASED
		if f.timestamp += int64(clockStep); clockStep != 0 {
			expected = protocol.BarrierState_BROKEN
			require.Nil(t, f.write(request).Failure)
		}
		require.Equal(t, expected, f.sendBarrier(backupID, 0))
		require.Equal(t, expected, f.sendBarrier(backupID, time.Second), "a late hold")
		require.Nil(t, f.write(request).Failure)
	}
}

func TestBarrierSurvivesSplitButNotMergeWithUnheldPartition(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.sendBarrier(1, time.Second)
	left, right := f.partition.CloneVT(), f.partition.CloneVT()
	left.End = []byte{0, 0, 0, 16, 0x80}
	right.Start, right.PartitionId = left.End, 3
	states, err := f.applier.Split(f.state, []*protocol.Descriptor{left, right})
	require.NoError(t, err)
	require.EqualValues(t, 1, states[1].GetHeldBackupID())
	f.state, err = f.applier.Merge(states[0], states[1], f.partition)
	require.NoError(t, err)
	require.EqualValues(t, 1, f.state.GetHeldBackupID())
	f.state, err = f.applier.Merge(f.state, newState(4), f.partition)
	require.NoError(t, err)
	require.Equal(t, protocol.BarrierState_BROKEN, f.sendBarrier(1, time.Second))
	require.Equal(t, protocol.BarrierState_BROKEN, f.sendBarrier(1, 0))
}

func TestExportIncludesOnlyCommittedPreparedWrites(t *testing.T) {
	f := newFixture(t, smallMemTable)
	expected := map[string]int{}
	for id := range int64(20000) {
		m := newInsert(f.orders, 1, id, 0)
		f.write(newRequest(m, newInsert(f.items, 1, id, 0)))
		expected[string(m.Key)] = 1
	}
	deleted, inserted := f.newIncrement(1, 5), newInsert(f.orders, 2, 0, 0)
	deleted.Kind = protocol.MutationKind_MUTATION_DELETE
	request := &protocol.ExportRequest{Start: f.partition.Start, End: f.partition.End, TableIds: []uint32{20}}
	for id, m := range []*protocol.Mutation{deleted, inserted, f.newIncrement(1, 6)} {
		f.prepare(byte(id), m)
		request.CommittedIds = append(request.CommittedIds, f.state.prepared[id].Transaction.Id)
	}
	f.prepare(9, newInsert(f.orders, 3, 0, 0))
	delete(expected, string(deleted.Key))
	expected[string(inserted.Key)] = 1
	actual := map[string]int{}
	for string(request.Start) != string(request.End) {
		response, err := f.state.PlanExport(f.partition).ReadPage(f.db, request, func() {})
		require.NoError(t, err)
		pairs, err := DecodeRawPairs(&protocol.ReadResponse{Rows: response.Rows})
		require.NoError(t, err)
		for _, pair := range pairs {
			actual[string(pair.Key)]++
		}
		request.Start = response.ResumeKey
	}
	require.Equal(t, expected, actual)
}

func TestRawKeys(t *testing.T) {
	f := newFixture(t, smallMemTable)
	require.Equal(t, protocol.FailureCode_INVALID_REQUEST, f.write(NewRawWrite([]RawPair{{Key: f.partition.Start, Value: []byte{1}}})).Failure.GetCode())
	f.partition = &protocol.Descriptor{Start: []byte{0, 0, 0, 1}, End: []byte{0, 0, 0, 2}}
	pairs := []RawPair{{[]byte("\x00\x00\x00\x01a"), []byte{}}, {[]byte("\x00\x00\x00\x01b"), []byte("b")}, {[]byte("\x00\x00\x00\x01c"), []byte("c")}}
	require.Nil(t, f.write(NewRawWrite(pairs)).Failure)
	require.Nil(t, f.write(NewRawWrite([]RawPair{{Key: pairs[2].Key}})).Failure)
	response := f.read(NewRawScan(f.partition.Start, f.partition.End))
	actual, err := DecodeRawPairs(response)
	require.NoError(t, err)
	require.Equal(t, pairs[:2], actual)
	require.Equal(t, f.partition.End, response.ResumeKey)
}

func newFuzzFixture(t testing.TB) *fixture {
	f := newFixture(t, smallMemTable, &protocol.Index{Id: 22, ColumnIds: []uint32{1, 2, 4}, Unique: true, Public: true})
	f.write(newRequest(newInsert(f.orders, 1, 1, 0), newInsert(f.orders, 1, 2, 0)))
	f.prepare(1, newInsert(f.orders, 2, 1, 0))
	return f
}

// A request that stopped one replica would stop them all, at every restart.
func FuzzApply(fuzzer *testing.F) {
	f := newFuzzFixture(fuzzer)
	m, selection := newInsert(f.orders, 1, 3, 0), f.newSellerScan(1, 0, 0).Scan.Selection
	step := &protocol.IndexStep{TableId: 20, TableVersion: 1, IndexId: 22}
	for _, request := range []*protocol.WriteRequest{
		{Mutations: []*protocol.Mutation{m, f.newIncrement(1, 1)}, Session: 1, Sequence: 1, IssuedAt: startTime},
		{Command: &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_PREPARE, 2, m.Key)}, RangeChecks: []*protocol.RangeCheck{{Selection: selection}}, Mutations: []*protocol.Mutation{m}},
		{Command: &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_COMMIT, 2, m.Key)}, RowChecks: []*protocol.RowCheck{{TableId: 20, TableVersion: 1, Key: m.Key}}},
		{Command: &protocol.WriteRequest_Step{Step: newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, m.Key)}},
		{Command: &protocol.WriteRequest_SetSchema{SetSchema: newSchema(fuzzer, 30).Table}}, {Command: &protocol.WriteRequest_DropTableId{DropTableId: 20}}, {Command: &protocol.WriteRequest_Backfill{Backfill: step}}, {Command: &protocol.WriteRequest_Purge{Purge: step}},
		{Command: &protocol.WriteRequest_Barrier{Barrier: &protocol.BarrierStep{BackupId: 1, HoldNanoseconds: 1}}},
	} {
		request.Key = selection.Start
		fuzzer.Add(encodeMessage(request))
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		request := &protocol.WriteRequest{}
		if request.UnmarshalVTUnsafe(payload) != nil || !f.partition.ContainsKey(request.Key) {
			return
		}
		f := newFuzzFixture(t)
		f.write(request)
		f.write(newRequest(f.newIncrement(1, 1)))
		_, err := Load(f.db, f.partition)
		require.NoError(t, err)
	})
}

func FuzzRead(fuzzer *testing.F) {
	f := newFuzzFixture(fuzzer)
	key := newInsert(f.orders, 1, 1, 0).Key
	fuzzer.Add(encodeMessage(&protocol.ReadRequest{Key: key, TableId: 20, TableVersion: 1, MoreKeys: [][]byte{key}}))
	for order := range protocol.ScanOrder(3) {
		fuzzer.Add(encodeMessage(f.newSellerScan(1, order, 1)))
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		// The payload also exercises the decoder of packed rows.
		_, _ = DecodeRawPairs(&protocol.ReadResponse{Rows: payload})
		request := &protocol.ReadRequest{}
		if request.UnmarshalVTUnsafe(payload) != nil || !f.partition.ContainsKey(request.Key) {
			return
		}
		reader := *f
		reader.TB = t
		_, err := DecodeRawPairs(reader.read(request))
		require.NoError(t, err)
	})
}

func TestRangeCheckIsSkippedOnlyIfItsFailureIsReported(t *testing.T) {
	f := newFixture(t, 4<<20)
	f.insertOrders(3)
	commit := func(id int64, lockOwner uint64) *protocol.Failure {
		request := newRequest(newInsert(f.orders, listedSeller+1, id, 0))
		selection := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_STORAGE, 0).Scan.Selection
		request.RangeChecks, request.LockOwner = []*protocol.RangeCheck{{Selection: selection}}, lockOwner
		return f.write(request).Failure
	}
	require.Equal(t, protocol.FailureCode_CONFLICT, commit(1, 1).GetCode())
	require.True(t, f.applier.HasFailedCheck)
	f.applier.SkipsChecks = true
	require.Equal(t, protocol.FailureCode_CONFLICT, commit(2, 0).GetCode(), "its leader may be of cluster version 1")
	require.Nil(t, commit(3, 1))
}
