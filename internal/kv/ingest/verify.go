package ingest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// CountError reports an index with missing or excess keys.
type CountError struct {
	Table                      *protocol.Table
	IndexName                  string
	StoredCount, ExpectedCount uint64
}

func (e *CountError) Error() string {
	return fmt.Sprintf("index %s of %s has %d entries after the load, expected %d", e.IndexName, e.Table.FormatName(), e.StoredCount, e.ExpectedCount)
}

// Verify proves that tables and their indexes have exactly as many keys as the loads whose sum is counts.
// Duplicates overwrite each other, so if keys are missing it searches sources, which must be those of all loads.
func (l *Loader) Verify(ctx context.Context, tables []*rowcodec.Schema, counts Counts, sources []Source) error {
	stored, err := l.countKeys(ctx, tables)
	if err != nil {
		return err
	}
	for _, table := range tables {
		for _, index := range append([]*rowcodec.Index{table.Primary}, table.AllIndexes...) {
			if stored[index.ID] < counts[index.ID] {
				if err := l.findDuplicate(ctx, sources, table, index.ID); err != nil {
					return err
				}
			}
			if stored[index.ID] != counts[index.ID] {
				return &CountError{Table: table.Table, IndexName: index.Name, StoredCount: stored[index.ID], ExpectedCount: counts[index.ID]}
			}
		}
	}
	return nil
}

// countKeys counts the keys of all tables and indexes in the table groups of tables and of their global indexes.
func (l *Loader) countKeys(ctx context.Context, tables []*rowcodec.Schema) (Counts, error) {
	holders := map[uint32]*rowcodec.Schema{}
	for _, table := range tables {
		holders[table.Table.GroupId] = table
		for _, index := range table.GlobalIndexes {
			holders[index.Global.Entries.Table.GroupId] = index.Global.Entries
		}
	}
	var spans []*protocol.KeySpan
	for _, groupID := range slices.Sorted(maps.Keys(holders)) {
		err := l.retryWhileUnavailable(ctx, func() error {
			start, end := hashvector.GetGroupSpan(groupID)
			added, err := l.config.Client.DivideSpan(ctx, start, end)
			if err == nil {
				spans = append(spans, added...)
			}
			return err
		})
		if err != nil {
			return nil, describeFailure(holders[groupID].Table, err)
		}
	}
	counts := Counts{}
	var mu sync.Mutex
	return counts, kvclient.RunOnWorkers(len(spans), requestsPerWorker*l.config.Parallelism, func(index int) error {
		schema := holders[hashvector.GetGroupID(spans[index].Start)]
		for key, end := spans[index].Start, spans[index].End; bytes.Compare(key, end) < 0; {
			scan := &protocol.ScanRequest{Selection: kvclient.SelectRows(schema, key, end), IsSample: true, CountsKeys: true}
			request, response := &protocol.ReadRequest{Key: key, Scan: scan, IsBulk: true}, &protocol.ReadResponse{}
			err := l.retryWhileUnavailable(ctx, func() error {
				return l.config.Client.SendRead(kvclient.Operation{Ctx: ctx, Deadline: time.Now().Add(attemptTimeout)}, schema, request, response)
			})
			if err == nil {
				key, err = kvclient.GetResumeKey(key, response.ResumeKey)
			}
			if err != nil {
				return describeFailure(schema.Table, err)
			}
			mu.Lock()
			counts.Add(response.KeyCounts)
			mu.Unlock()
		}
		return nil
	})
}
