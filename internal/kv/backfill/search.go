package backfill

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxParallelSearches limits the partitions that one call of VisitMatchingRows reads at once.
const maxParallelSearches = 16

// VisitMatchingRows calls visit, concurrently, with each encoded row from resumeKey on that satisfies condition.
// The stores evaluate condition. It reads no snapshot, and may visit a row twice.
func (c *Runner) VisitMatchingRows(
	ctx context.Context, schema *rowcodec.Schema, condition *expression.Node, resumeKey []byte, progress Progress, visit func(row []byte) error,
) error {
	filter, err := expression.CompileFilter(nil, schema, condition, nil)
	if err != nil {
		return err
	}
	return c.walkGroup(ctx, schema.Table.GroupId, resumeKey, progress, maxParallelSearches, func(ctx context.Context, start, end []byte) ([]byte, error) {
		selection := kvclient.SelectRows(schema, start, end)
		selection.Filter = filter
		var response *protocol.ReadResponse
		err := c.RunScan(ctx, func(ctx context.Context) error {
			response = &protocol.ReadResponse{}
			err := c.SendRead(c.NewOperation(ctx), schema, &protocol.ReadRequest{Key: start, Scan: &protocol.ScanRequest{Selection: selection}}, response)
			for packed := response.Rows; len(packed) > 0 && err == nil; {
				var row protocol.PackedRow
				if row, packed, err = protocol.ReadPackedRow(packed); err == nil {
					err = visit(row.Value)
				}
			}
			return err
		})
		return response.GetResumeKey(), err
	})
}
