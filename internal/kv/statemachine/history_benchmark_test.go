package statemachine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// BenchmarkScanAtTimestamp reads a seller's 10,000 rows as they were before some updates.
func BenchmarkScanAtTimestamp(b *testing.B) {
	const rowCount = 10_000
	for _, test := range []struct {
		name                         string
		updateCount, updatedRowCount int64
	}{{"unchanged", 0, 0}, {"every row updated", rowCount, rowCount}, {"one row with a million versions", 1_000_000, 1}} {
		b.Run(test.name, func(b *testing.B) {
			f := newFixture(b, benchmarkMemTable)
			for id := range int64(rowCount) {
				require.Nil(b, f.write(newRequest(newInsert(f.orders, 1, id, 0))).Failure)
			}
			for index := range test.updateCount {
				f.writeAt(hlc.Timestamp(2+index), newRequest(f.newIncrement(1, index%test.updatedRowCount)))
			}
			require.NoError(b, f.db.Flush())
			for b.Loop() {
				request, readCount := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0), uint64(0)
				for request.ReadTimestamp = 1; !bytes.Equal(request.Key, request.Scan.Selection.End); {
					response := f.read(request)
					require.Nil(b, response.Failure)
					request.Key, request.Scan.Selection.Start, readCount = response.ResumeKey, response.ResumeKey, readCount+response.RowCount
				}
				require.EqualValues(b, rowCount, readCount)
			}
		})
	}
}

// BenchmarkRecordHistory measures the cost of undo records for one order.
func BenchmarkRecordHistory(b *testing.B) {
	for _, recordsHistory := range []bool{false, true} {
		b.Run(fmt.Sprint(recordsHistory), func(b *testing.B) {
			f := newFixture(b, benchmarkMemTable)
			f.applier.Timestamp, f.applier.RecordsHistory = 1, recordsHistory
			payloads := encodeRequests(b.N, 1, func(index int64) *protocol.WriteRequest { return f.newOrder(index%1000, index) })
			b.ReportAllocs()
			b.ResetTimer()
			f.applyAll(payloads, 16)
		})
	}
}
