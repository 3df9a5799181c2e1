package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	keepAliveInterval = 10 * time.Second
	pageTimeout       = 10 * time.Second
	// maxPageRounds is how often each replica is asked for one page.
	maxPageRounds = 5
)

// pieceCopy copies one piece of a snapshot to one file.
type pieceCopy struct {
	piece        *piece
	request      *protocol.ExportRequest
	file         *protocol.BackupFile
	rowCounts    map[uint32]uint64
	replicaIndex int // The replica to ask first.
	source       *catalog.Snapshot
}

// copyRows writes the data files and adds them to manifest.
func (s *session) copyRows(ctx context.Context, pinned *snapshot, manifest *protocol.BackupManifest) error {
	defer repeatUntilStopped(ctx, keepAliveInterval, func(ctx context.Context) { s.notifyStores(ctx, pinned, false) })()
	source, err := catalog.NewSnapshot(pinned.catalog, nil)
	if err != nil {
		return fmt.Errorf("compile the catalog: %w", err)
	}
	copies := planCopies(pinned, source)
	err = s.runPhase(ctx, "copying", "files", len(copies), func(counter *progressCounter) error {
		return parallel.ForEach(ctx, copies, s.Parallelism, func(ctx context.Context, c *pieceCopy) error { return s.copyPiece(ctx, c, counter) })
	})
	manifest.RowCounts = map[uint32]uint64{}
	for _, c := range copies {
		manifest.Files = append(manifest.Files, c.file)
		for tableID, rowCount := range c.rowCounts {
			manifest.RowCounts[tableID] += rowCount
		}
	}
	return err
}

// planCopies decides each prepared transaction as the cluster will: it is in
// the backup if, and only if, some partition had its commit record.
func planCopies(pinned *snapshot, source *catalog.Snapshot) (copies []*pieceCopy) {
	isCommitted, tableIDs := map[string]bool{}, map[uint32][]uint32{}
	for _, piece := range pinned.pieces {
		for _, id := range piece.Transactions.GetCommittedIds() {
			isCommitted[string(id)] = true
		}
	}
	for _, table := range pinned.catalog.Tables {
		tableIDs[table.GroupId] = append(tableIDs[table.GroupId], table.Id)
	}
	for index, piece := range pinned.pieces {
		groupID := hashvector.GetGroupID(piece.Partition.Start)
		request := &protocol.ExportRequest{
			BackupId: pinned.backupID, PartitionId: piece.Partition.PartitionId,
			Start: piece.Partition.Start, End: piece.Partition.End, TableIds: tableIDs[groupID],
		}
		for _, id := range piece.Transactions.GetPreparedIds() {
			if isCommitted[string(id)] {
				request.CommittedIds = append(request.CommittedIds, id)
			}
		}
		copies = append(copies, &pieceCopy{
			piece: piece, request: request, file: &protocol.BackupFile{Name: fmt.Sprintf("%06d.rows", index), GroupId: groupID},
			rowCounts: map[uint32]uint64{}, replicaIndex: rand.IntN(len(piece.stores)), source: source,
		})
	}
	return copies
}

func (s *session) copyPiece(ctx context.Context, c *pieceCopy, counter *progressCounter) error {
	w, err := createFile(filepath.Join(s.Directory, c.file.Name), dataFormatVersion)
	if err != nil {
		return err
	}
	for err == nil && bytes.Compare(c.request.Start, c.request.End) < 0 {
		var response *protocol.ExportResponse
		if response, err = s.readPage(ctx, c); err == nil {
			err = c.writePage(w, response, counter)
		}
	}
	var closeErr error
	c.file.Sha256, closeErr = w.close()
	counter.doneFiles.Add(1)
	return errors.Join(err, closeErr)
}

func (c *pieceCopy) writePage(w *fileWriter, response *protocol.ExportResponse, counter *progressCounter) error {
	if bytes.Compare(response.ResumeKey, c.request.Start) <= 0 {
		return fmt.Errorf("partition %d returned resume key %x for a page at %x", c.request.PartitionId, response.ResumeKey, c.request.Start)
	}
	c.request.Start = bytes.Clone(response.ResumeKey) // It aliases the page, and c lasts until the backup ends.
	for packed := response.Rows; len(packed) > 0; {
		row, rest, err := protocol.ReadPackedRow(packed)
		if err != nil {
			return err
		}
		tableID, _ := rowcodec.GetIndexID(c.piece.Partition.Layout, row.Key)
		if row.Value, err = c.source.GetTableByID(tableID).EraseDroppedColumns(row.Value); err != nil {
			return err
		}
		if err := w.writeRecord(tableID, row.Value); err != nil {
			return err
		}
		c.rowCounts[tableID]++
		c.file.SizeBytes += uint64(len(row.Key) + len(row.Value))
		counter.rowCount.Add(1)
		packed = rest
	}
	return nil
}

// readPage asks the replicas in turn. Their pins hold the same rows, so any of them can continue.
func (s *session) readPage(ctx context.Context, c *pieceCopy) (*protocol.ExportResponse, error) {
	replicas := c.piece.stores
	errs := make([]error, len(replicas))
	for range maxPageRounds {
		for range replicas {
			response := &protocol.ExportResponse{}
			callContext, cancel := context.WithTimeout(ctx, pageTimeout)
			err := s.Pool.Call(callContext, replicas[c.replicaIndex], protocol.MethodExport, c.request, response)
			if cancel(); err == nil {
				return response, nil
			}
			errs[c.replicaIndex] = err
			c.replicaIndex = (c.replicaIndex + 1) % len(replicas)
		}
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("no replica of partition %d has the snapshot; start a new backup: %w", c.request.PartitionId, errors.Join(errs...))
}
