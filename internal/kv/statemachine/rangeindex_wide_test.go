package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// The ranges are of the written table and of another, and hold no write.
// Searching the fragment for each range would take longer than the test's timeout.
func TestWideRangesDoNotMultiplyWithWrites(t *testing.T) {
	const count = 200_000
	f := newFixture(t, smallMemTable)
	newWideCheck := func(schema *rowcodec.Schema, firstSeller int64) *protocol.RangeCheck {
		keys := schema.NewRange(schema.Primary, nil, rowcodec.Bound{Value: rowcodec.NewInt(firstSeller), Inclusive: true}, rowcodec.Bound{})
		return &protocol.RangeCheck{Digest: &protocol.Digest{}, Selection: &protocol.Selection{
			TableId: schema.Table.Id, TableVersion: 1, Start: f.partition.Start, End: f.partition.End,
			Lower: keys.Lower, Upper: keys.Upper, VectorLength: uint32(hashvector.GetVectorLength(f.partition.Layout)),
		}}
	}
	reader, writer := &protocol.WriteRequest{Key: f.partition.Start}, &protocol.WriteRequest{}
	for seller := range int64(count) {
		reader.RangeChecks = append(reader.RangeChecks, newWideCheck([]*rowcodec.Schema{f.items, f.orders}[seller%2], count))
		writer.Mutations = append(writer.Mutations, newInsert(f.orders, seller, 1, 0))
	}
	require.Zero(t, f.sendStep(protocol.TransactionStep_PREPARE, 1, writer))
	require.Nil(t, f.write(reader).Failure)
	reader.RangeChecks = append(reader.RangeChecks[:10], newWideCheck(f.orders, count-1))
	require.Equal(t, protocol.FailureCode_LOCKED, f.write(reader).Failure.GetCode())
}
