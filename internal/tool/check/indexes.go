package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// checkGlobalIndexes compares each public global index of definition with its table.
func (c *checker) checkGlobalIndexes(ctx context.Context, definition *protocol.Catalog) error {
	rows := txn.NewClient(kvclient.Config{Pool: c.Pool, Directory: c.Controller})
	defer rows.Close()
	for _, table := range definition.Tables {
		for _, index := range table.Indexes {
			if index.Global == nil || !index.Public {
				continue
			}
			err := c.compareIndex(ctx, rows, table.Id, index.Id)
			// The catalog has changed, or will once a DROP, TRUNCATE or RENAME has fenced the table.
			for range c.SettleTimeout / retryInterval {
				if !errors.Is(err, kvclient.ErrStaleSchema) || wait.Sleep(ctx, retryInterval) != nil {
					break
				}
				err = c.compareIndex(ctx, rows, table.Id, index.Id)
			}
			c.report.GlobalIndexCount++
			c.addProblem(fmt.Sprintf("global index %s of %s", index.Name, table.FormatName()), err)
		}
	}
	return ctx.Err()
}

// compareIndex uses the current catalog. It accepts an index that has been dropped.
func (c *checker) compareIndex(ctx context.Context, rows *txn.Client, tableID, indexID uint32) error {
	definition, err := c.Controller.GetCatalog(ctx)
	if err != nil {
		return err
	}
	snapshot, err := catalog.NewSnapshot(definition, nil)
	if err != nil {
		return err
	}
	if schema := snapshot.GetTableByID(tableID); schema != nil {
		if index := schema.FindIndex(indexID); index != nil && index.Public {
			defer c.startWaitReports(func() string {
				return fmt.Sprintf("the comparison of global index %s with %s", index.Name, schema.Table.FormatName())
			})()
			return globalindex.NewBuilder(rows, nil).VerifyGlobalIndex(ctx, schema, index)
		}
	}
	return nil
}
