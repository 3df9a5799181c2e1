package ingest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Verify proves that tables and their indexes have exactly as many keys as the loads whose sum is counts.
// Duplicates overwrite each other, so if keys are missing it searches sources, which must be those of all loads.
func (l *Loader) Verify(ctx context.Context, tables []*rowcodec.Schema, counts Counts, sources []Source) error {
	groupCounts := map[uint32]Counts{}
	for _, table := range tables {
		for _, index := range append([]*rowcodec.Index{table.Primary}, table.AllIndexes...) {
			holder := table
			if index.Global != nil {
				holder = index.Global.Entries
			}
			stored := groupCounts[holder.Table.GroupId]
			if stored == nil {
				stored = Counts{}
				if err := l.countGroupKeys(ctx, holder, stored); err != nil {
					return describeFailure(table.Table, err)
				}
				groupCounts[holder.Table.GroupId] = stored
			}
			if stored[index.ID] < counts[index.ID] {
				if err := l.findDuplicate(ctx, sources, index.ID); err != nil {
					return err
				}
			}
			if stored[index.ID] != counts[index.ID] {
				return fmt.Errorf("index %s of %s has %d entries after the load, expected %d", index.Name, table.Table.FormatName(), stored[index.ID], counts[index.ID])
			}
		}
	}
	return nil
}

// countGroupKeys adds the keys of all tables and indexes in the table group of schema to counts.
func (l *Loader) countGroupKeys(ctx context.Context, schema *rowcodec.Schema, counts Counts) error {
	var spans []*protocol.KeySpan
	err := retryWhileUnavailable(ctx, func() (err error) {
		start, end := hashvector.GetGroupSpan(schema.Table.GroupId)
		spans, err = l.config.Client.DivideSpan(ctx, start, end)
		return err
	})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return kvclient.RunOnWorkers(len(spans), requestsPerWorker*l.config.Parallelism, func(index int) error {
		for key, end := spans[index].Start, spans[index].End; bytes.Compare(key, end) < 0; {
			scan := &protocol.ScanRequest{Selection: kvclient.SelectRows(schema, key, end), IsSample: true, CountsKeys: true}
			request, response := &protocol.ReadRequest{Key: key, Scan: scan, IsBulk: true}, &protocol.ReadResponse{}
			err := retryWhileUnavailable(ctx, func() error {
				return l.config.Client.SendRead(kvclient.Operation{Ctx: ctx, Deadline: time.Now().Add(attemptTimeout)}, schema, request, response)
			})
			if err == nil {
				key, err = kvclient.GetResumeKey(key, response.ResumeKey)
			}
			if err != nil {
				return err
			}
			mu.Lock()
			counts.Add(response.KeyCounts)
			mu.Unlock()
		}
		return nil
	})
}
