package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The stored row changes only with the last member of a batch, which is aborted here.
func TestListStepNamesCommittedMembersOfBatch(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.write(newRequest(newInsert(f.orders, 1, 1, 0)))
	request := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	request.List = &protocol.ListStep{ReportsWriters: true}
	cursor := f.read(request).ChangeCursor
	for id := byte(1); id <= 2; id++ {
		update := f.newCommutingUpdate(boundedIncrement{1, -1000, 1000})
		require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, id, newRequest(update)))
	}
	require.Zero(t, f.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, 1, &protocol.WriteRequest{}))
	require.Zero(t, f.sendStep(protocol.TransactionStep_RESOLVE_ABORTED, 2, &protocol.WriteRequest{}))
	request.List.LogId, request.List.Position = cursor.LogId, cursor.Position
	var writers []protocol.WriterID
	require.NoError(t, protocol.VisitPackedRows(f.read(request).List.SharedWrites, func(row protocol.PackedRow) {
		writer, _ := protocol.ReadWriterID(row.Value)
		writers = append(writers, writer)
	}))
	committed := newStep(protocol.TransactionStep_PREPARE, 1, f.partition.Start).Transaction
	require.Contains(t, writers, protocol.NewTwoPhaseWriterID(committed.Id))
}
