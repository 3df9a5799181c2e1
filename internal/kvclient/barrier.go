package kvclient

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// maxParallelBarrierSteps is high because writes wait until the last partition is held.
const maxParallelBarrierSteps = 4096

// BarrierPiece is one partition's answer to a barrier step, for the part of a span that it owns.
type BarrierPiece struct {
	Span *protocol.KeySpan
	*protocol.BarrierResult
}

// SendBarrierStep applies step to every partition that overlaps spans. The
// pieces cover spans exactly, in order. The spans are walked in parallel, so
// passing the spans of earlier pieces makes it take one round trip.
func (c *Client) SendBarrierStep(ctx context.Context, spans []*protocol.KeySpan, step *protocol.BarrierStep) ([]BarrierPiece, error) {
	pieces := make([][]BarrierPiece, len(spans))
	var group errgroup.Group // An error cancels nothing: a release must reach all the partitions that it can.
	group.SetLimit(maxParallelBarrierSteps)
	for index, span := range spans {
		group.Go(func() error {
			for key := span.Start; bytes.Compare(key, span.End) < 0; {
				request := &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_Barrier{Barrier: step}}
				response, err := c.writeIdempotent(new(c.newOperation(ctx)), request, nil)
				if err != nil {
					return err
				}
				partition := response.Barrier.GetPartition()
				if partition == nil || !partition.ContainsKey(key) {
					return sqlerror.New(sqlerror.Unknown, "store answered a barrier step at key %x for another partition", key)
				}
				end := slices.MinFunc([][]byte{partition.End, span.End}, bytes.Compare)
				pieces[index], key = append(pieces[index], BarrierPiece{&protocol.KeySpan{Start: key, End: end}, response.Barrier}), end
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(pieces...), err
}
