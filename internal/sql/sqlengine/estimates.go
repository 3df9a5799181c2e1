package sqlengine

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// estimateSizes implements metadata.View.EstimateSizes. A failure is only a warning, because tools that
// list tables must work while a partition or the controller is unavailable.
func (x *execution) estimateSizes(schema *rowcodec.Schema) (estimates map[uint32]scan.SizeEstimate) {
	if x.isCatalogUnconfirmed {
		return nil
	}
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	partitions, err := x.engine.controller.ListPartitions(ctx, schema.Table.GroupId)
	if err == nil {
		estimates, err = x.engine.kv.EstimateSizes(ctx, schema, partitions)
	}
	if err != nil {
		x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.Unknown, "table sizes are unavailable: %v", err))
		return nil
	}
	return estimates
}
