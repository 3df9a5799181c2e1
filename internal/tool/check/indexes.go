package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// checkGlobalIndexes compares each public global index of definition with its table.
func (c *checker) checkGlobalIndexes(ctx context.Context, rows *txn.Client, definition *protocol.Catalog) {
	for _, table := range definition.Tables {
		for _, index := range table.Indexes {
			if index.Global == nil || !index.Public {
				continue
			}
			err := c.runWithCurrentCatalog(ctx, func(snapshot *catalog.Snapshot) error {
				return c.compareIndex(ctx, rows, snapshot.GetTableByID(table.Id), index.Id)
			})
			c.report.GlobalIndexCount++
			c.addProblem(fmt.Sprintf("global index %s of %s", index.Name, table.FormatName()), err)
		}
	}
}

// runWithCurrentCatalog repeats verify while the catalog has changed, or will once a DROP, TRUNCATE or RENAME has fenced a table.
func (c *checker) runWithCurrentCatalog(ctx context.Context, verify func(*catalog.Snapshot) error) error {
	for retryCount := c.SettleTimeout / retryInterval; ; retryCount-- {
		definition, err := c.Controller.GetCatalog(ctx)
		if err != nil {
			return err
		}
		snapshot, err := catalog.NewSnapshot(definition, nil)
		if err == nil {
			err = verify(snapshot)
		}
		if !errors.Is(err, kvclient.ErrStaleSchema) || retryCount == 0 || wait.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// compareIndex accepts an index that has been dropped, and so a nil schema.
func (c *checker) compareIndex(ctx context.Context, rows *txn.Client, schema *rowcodec.Schema, indexID uint32) error {
	if schema != nil {
		if index := schema.FindIndex(indexID); index != nil && index.Public {
			defer c.startWaitReports(func() string {
				return fmt.Sprintf("the comparison of global index %s with %s", index.Name, schema.Table.FormatName())
			})()
			return globalindex.NewBuilder(rows, nil).VerifyGlobalIndex(ctx, schema, index)
		}
	}
	return nil
}
