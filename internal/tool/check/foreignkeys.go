package check

import (
	"context"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/foreignkey"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// checkForeignKeys searches for a row without a parent under each finished foreign key of definition.
func (c *checker) checkForeignKeys(ctx context.Context, rows *txn.Client, definition *protocol.Catalog) {
	for _, table := range definition.Tables {
		for _, key := range table.ForeignKeys {
			if key.IsPending {
				continue
			}
			subject := fmt.Sprintf("foreign key %s of %s", key.Name, table.FormatName())
			stopReports := c.startWaitReports(func() string { return "the parents under " + subject })
			c.addProblem(subject, c.runWithCurrentCatalog(ctx, func(snapshot *catalog.Snapshot) error {
				return verifyForeignKey(ctx, rows, snapshot.IndexForeignKeys()[key.Id])
			}))
			stopReports()
			c.report.ForeignKeyCount++
		}
	}
}

// verifyForeignKey accepts a nil key, which has been dropped.
func verifyForeignKey(ctx context.Context, rows *txn.Client, key *rowcodec.ForeignKey) error {
	if key == nil {
		return nil
	}
	orphan, err := foreignkey.FindOrphan(ctx, rows, nil, key)
	if orphan == nil {
		return err
	}
	var values []string
	for _, columnIndex := range key.Columns {
		values = append(values, orphan[columnIndex].String())
	}
	return fmt.Errorf("a row references %q, which %s.%s lacks", values, key.Definition.ParentDatabase, key.Definition.ParentTable)
}
