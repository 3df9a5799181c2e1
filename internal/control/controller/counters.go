package controller

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const maxConcurrentCounterReads = 32

// readCounters adds the next AUTO_INCREMENT value of every table to checkpoint. It writes no log entry.
func (s *clusterState) readCounters(ctx context.Context, checkpoint *protocol.FeedCheckpoint) (*protocol.FeedCheckpoint, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	s.mu.Lock()
	tables := s.catalog.Catalog.Tables
	s.mu.Unlock()
	checkpoint.NextAutoIncrements = map[uint32]uint64{}
	return checkpoint, kvclient.RunOnWorkers(len(tables), maxConcurrentCounterReads, func(index int) error {
		table := tables[index]
		if !slices.ContainsFunc(table.Columns, (*protocol.Column).GetAutoIncrement) {
			return nil
		}
		_, next, err := s.readPartitionCounter(ctx, table.Id)
		if sqlerror.HasCode(err, sqlerror.UnknownTable) {
			return nil
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		checkpoint.NextAutoIncrements[table.Id] = max(next, s.autoIncrements[table.Id].GetNextValue())
		return err
	})
}
