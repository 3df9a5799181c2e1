package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestPreparedQueryNamesEachWrittenRow(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.allowLargeNotes()
	f.alterOrders(func(table *protocol.Table) { table.Database, table.Name = "shop", "orders" })
	var mutations []*protocol.Mutation
	for id := range int64(5) {
		f.insertLargeOrder(id, rowcodec.MaxRowBytes/2) // Three of them make the State abridge the fragment.
		mutations = append(mutations, f.newAddition(id, map[int]int64{amountColumn: -1}))
		if id > 0 {
			mutations[id].Increments = nil
		}
	}
	mutations[1].Kind, mutations[1].Assignments = protocol.MutationKind_MUTATION_DELETE, nil
	require.Zero(t, f.prepareWithBudget(1, ampleBudget, mutations...))
	require.NotEmpty(t, f.state.abridged)

	request := &protocol.ReadRequest{Key: f.partition.Start, Scan: &protocol.ScanRequest{}, Prepared: &protocol.PreparedQuery{}}
	transactions := f.read(request).PreparedTransactions
	require.Len(t, transactions, 1)
	request.Prepared.TransactionId = transactions[0].Id
	require.ElementsMatch(t, []string{
		"increment row of shop.orders (seller=1, id=0, line=0)", "delete row of shop.orders (seller=1, id=1, line=0)",
		"write row of shop.orders (seller=1, id=2, line=0)", "write row of shop.orders (seller=1, id=3, line=0)",
		"write row of shop.orders (seller=1, id=4, line=0)",
	}, f.read(request).PreparedWrites)

	abortSpan := func(start, end []byte) protocol.FailureCode {
		step := &protocol.TransactionStep{
			Action: protocol.TransactionStep_RESOLVE_ABORTED, Transaction: transactions[0], PreparedSpans: []*protocol.KeySpan{{Start: start, End: end}},
		}
		return f.write(&protocol.WriteRequest{Key: start, Command: &protocol.WriteRequest_Step{Step: step}}).Failure.GetCode()
	}
	require.Equal(t, protocol.FailureCode_CONFLICT, abortSpan(f.partition.Start, f.getOrderKey(1)), "an abort has discarded rows that were not named")
	require.Len(t, f.state.prepared, 1)
	require.Zero(t, abortSpan(f.partition.Start, f.partition.End))
	require.Empty(t, f.state.prepared)
}
