package txn

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// requireQuerySum runs a query of the total amount of rows. Before each read of its first attempt
// but the first one, it calls interleave with the index of that read.
func (f *shortcutFixture) requireQuerySum(rows []order, interleave func(index int)) {
	var expected, sum int64
	for _, row := range rows {
		expected += row[columnAmount]
	}
	attemptCount := 0
	require.NoError(f, f.client.RunQuery(f.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
		sum, attemptCount = 0, attemptCount+1
		for index, row := range rows {
			if attemptCount == 1 && index > 0 {
				interleave(index)
			}
			sum += f.readRow(ctx, f.client, row)[columnAmount]
		}
		return nil
	}))
	require.Equal(f, expected, sum)
}

func TestQueryShortcuts(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"TransferWithinPartition": func(f *shortcutFixture) {
			f.requireQuerySum([]order{firstRow, siblingRow}, func(int) { f.transferAmount(firstRow, siblingRow) })
		},
		"TransferBetweenPartitions": func(f *shortcutFixture) {
			f.requireQuerySum([]order{firstRow, secondRow}, func(int) { f.transferAmount(firstRow, secondRow) })
		},
		// The third read has a later cursor in the log of the first one.
		"TransferBeforeLaterReadOfPartition": func(f *shortcutFixture) {
			f.requireQuerySum([]order{firstRow, secondRow, siblingRow}, func(index int) {
				if index == 1 {
					f.transferAmount(firstRow, secondRow)
				}
			})
		},
		// The commit finds the first row as it was read, but only a second transfer has restored it.
		"TransferIsUndoneDuringValidation": func(f *shortcutFixture) {
			f.requireQuerySum([]order{firstRow, secondRow}, func(int) {
				f.transferAmount(firstRow, secondRow)
				f.store.setFaults(func(request *protocol.WriteRequest) writeFault {
					if len(request.RangeChecks) > 0 {
						f.store.chooseFault = nil
						f.store.mutateLocked(f.table.newMutation(kvclient.Put, firstRow))
						f.store.mutateLocked(f.table.newMutation(kvclient.Put, secondRow))
					}
					return faultNone
				})
			})
		},
		"RetainedReadChanges": func(f *shortcutFixture) {
			reads := f.client.NewReadSet()
			f.readRow(reads.Attach(f.Context()), f.client, firstRow)
			f.writeRows(kvclient.Update, siblingRow)
			require.True(f, must(reads.IsUnchanged(f.Context())))
			f.writeRows(kvclient.Update, firstRow)
			require.False(f, must(reads.IsUnchanged(f.Context())))
		},
	})
}

// A fakeStore reports no versions. This partition applies a write between the first two reads, and none later.
func TestVersionShortcuts(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var readCount atomic.Uint64
		p.leader.Handle(protocol.MethodRead, func(call transport.Call) {
			row := protocol.AppendPackedRow(nil, protocol.PackedRow{})
			call.Reply(&protocol.ReadResponse{PartitionId: 1, AppliedIndex: min(readCount.Add(1), 2), RowCount: 1, Rows: row})
		})
		p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
			response := &protocol.WriteResponse{}
			request := &protocol.WriteRequest{}
			if must(0, request.UnmarshalVT(call.Payload)); request.GetStep() == nil {
				response.Failure = protocol.NewFailure(protocol.FailureCode_CONFLICT, "a row has changed")
			}
			for range request.RangeChecks {
				response.RangeDigests = append(response.RangeDigests, &protocol.Digest{})
			}
			_, response.ResumeKey = hashvector.GetGroupSpan(testGroupID)
			call.Reply(response)
		})
		attemptCount := 0
		require.NoError(t, p.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
			attemptCount++
			for _, row := range []order{firstRow, siblingRow} {
				must(p.client.GetMany(ctx, plainTable.Schema, [][]byte{plainTable.getKey(row)}))
			}
			return nil
		}))
		require.Equal(t, 2, attemptCount)
	})
}
