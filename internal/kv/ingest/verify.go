package ingest

import (
	"context"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Verify proves that tables and their indexes have exactly the keys of the loads whose sum is counts.
// Duplicates overwrite each other, so if keys are missing it searches sources, which must be those of all loads.
func (l *Loader) Verify(ctx context.Context, tables []*rowcodec.Schema, counts Counts, sources []Source) error {
	for _, table := range tables {
		for _, index := range append([]*rowcodec.Index{table.Primary}, table.AllIndexes...) {
			schema, scanned := table, index
			if index.Global != nil {
				schema, scanned = index.Global.Entries, index.Global.Entries.Primary
			}
			var keyCount uint64
			err := retryWhileUnavailable(ctx, func() (err error) {
				keyCount, err = l.config.Client.Count(ctx, scan.Scan{Schema: schema, Range: schema.NewRange(scanned, nil, rowcodec.Bound{}, rowcodec.Bound{})})
				return err
			})
			if err != nil {
				return describeFailure(table.Table, err)
			}
			if keyCount < counts[index.ID] {
				if err := l.findDuplicate(ctx, sources, index.ID); err != nil {
					return err
				}
			}
			if keyCount != counts[index.ID] {
				return fmt.Errorf("index %s of %s has %d entries after the load, expected %d", index.Name, table.Table.FormatName(), keyCount, counts[index.ID])
			}
		}
	}
	return nil
}
