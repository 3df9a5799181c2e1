package fullbackup

import (
	"bytes"
	"context"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A span costs three requests to the archive, and each file one. So small partitions share a
// span, and the Runner reads the smallest itself, and writes them as one file. See journal/small-partition-backups.md.
const (
	// DefaultSharedSpanBytes is the default of Runner.SharedSpanBytes.
	DefaultSharedSpanBytes = 16 << 20
	maxSpanPartitions      = 128
	maxSmallPartitionBytes = 256 << 10
	// Each partition of a shared span takes at least minPartitionBytes of maxSharedBytes while that is written.
	minPartitionBytes, maxSharedBytes = 32 << 10, 32 << 20
	// readsPerUpload reads of small partitions count as one upload of their store.
	readsPerUpload = 4
)

// partitionSizes has the partitions that the controller knows a leader of, by their start.
type partitionSizes map[string]*protocol.PartitionStatus

// loadPartitions also replaces the cached routes, which may be as old as the previous backup.
func (r *Runner) loadPartitions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	start, _ := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	partitions, err := r.Controller.ListPartitionsInSpan(ctx, start, hashvector.AppendGroupPrefix(nil, math.MaxUint32))
	if err != nil {
		return err
	}
	r.sizes = partitionSizes{}
	var routes []*protocol.Route
	for _, status := range partitions {
		if routes = append(routes, status.Route); status.Route.LeaderStoreId != 0 {
			r.sizes[string(status.Route.Partition.Start)] = status
		}
	}
	r.Stores.Routes.Insert(routes)
	return nil
}

// getSize returns math.MaxInt32 unless span is a known partition.
func (s partitionSizes) getSize(span *protocol.KeySpan) int64 {
	if status := s[string(span.Start)]; status != nil && bytes.Equal(status.Route.Partition.End, span.End) {
		return int64(status.SizeBytes)
	}
	return math.MaxInt32
}

// joinPartitions unites adjacent partitions of one table group into spans of less than maxBytes.
func (s partitionSizes) joinPartitions(partitions []*protocol.KeySpan, maxBytes int64) (spans []*protocol.KeySpan) {
	var byteCount, partitionCount int64
	for _, partition := range partitions {
		size := s.getSize(partition)
		if byteCount, partitionCount = byteCount+size, partitionCount+1; len(spans) > 0 && byteCount < maxBytes && partitionCount <= maxSpanPartitions {
			spans[len(spans)-1].End = partition.End
		} else {
			spans, byteCount, partitionCount = append(spans, partition.CloneVT()), size, 1
		}
	}
	return spans
}

// getReservation returns the part of maxSharedBytes for piece, and whether the Runner reads it.
func (s partitionSizes) getReservation(piece *protocol.KeySpan) (byteCount int64, isSmall bool) {
	if size := s.getSize(piece); size <= maxSmallPartitionBytes {
		return max(size, minPartitionBytes), true
	}
	return minPartitionBytes, false
}

func (s partitionSizes) getSpanReservation(pieces []*protocol.KeySpan) (byteCount int64) {
	for _, piece := range pieces {
		reservedBytes, _ := s.getReservation(piece)
		byteCount += reservedBytes
	}
	return min(byteCount, maxSharedBytes)
}

// pieceRows is the rows of a piece of a span, or the files that its store has written.
type pieceRows struct {
	rows  []byte
	files []*protocol.RowFile
}

// uploadPieces returns the files of the pieces of a span, in key order.
func (w *backupWork) uploadPieces(ctx context.Context, request *protocol.UploadRequest, pieces []*protocol.KeySpan) (files []*protocol.RowFile, _ error) {
	results := make([]pieceRows, len(pieces))
	if err := kvclient.RunOnWorkers(len(pieces), maxSpanPartitions, func(index int) (err error) {
		var isRead bool
		if results[index].rows, isRead = w.readSmallPiece(ctx, request, pieces[index]); !isRead {
			results[index].files, err = w.uploadRange(ctx, request, pieces[index])
		}
		return err
	}); err != nil {
		return nil, err
	}
	builder := &archive.RowFileBuilder{}
	for index, result := range results {
		files = append(files, result.files...)
		if err := builder.AddPage(pieces[index], request.Layout, result.rows, func() {}); err != nil {
			return nil, err
		}
		if size := builder.GetSize(); size == 0 || size < archive.MaxRowFileBytes && index+1 < len(results) && results[index+1].files == nil {
			continue
		}
		var file *protocol.RowFile
		if err := w.retry(ctx, func() error {
			return w.window.runUpload(func() (err error) {
				file, err = w.backup.CreateRowFile(ctx, int(request.SpanIndex), builder, func() {})
				return err
			})
		}); err != nil {
			return nil, err
		}
		files, builder = append(files, file), &archive.RowFileBuilder{} // A failed request may still be reading the buffer.
	}
	return files, nil
}

// readSmallPiece returns all rows of piece. After any failure, and if the piece has grown, its store must upload it.
func (w *backupWork) readSmallPiece(ctx context.Context, upload *protocol.UploadRequest, piece *protocol.KeySpan) (rows []byte, isRead bool) {
	reservedBytes, isSmall := w.sizes.getReservation(piece)
	if !isSmall {
		return nil, false
	}
	request := &protocol.ReadRequest{Key: piece.Start, IsBulk: true, Export: &protocol.ExportRequest{End: piece.End, TableIds: upload.TableIds}}
	response := &protocol.ReadResponse{}
	err := w.runAtLeader(ctx, piece.Start, 1, func() error { return w.Stores.SendRead(w.Stores.NewOperation(ctx), nil, request, response) })
	if err != nil || !bytes.Equal(response.ResumeKey, piece.End) || int64(len(response.Rows)) > 2*reservedBytes {
		return nil, false
	}
	return response.Rows, true
}

// runAtLeader calls action once the cached leader of key has room for readCount more reads.
func (w *backupWork) runAtLeader(ctx context.Context, key []byte, readCount int64, action func() error) error {
	var storeID uint64
	if entry := w.Stores.Routes.Find(key); entry != nil {
		leader, _ := entry.GetLeader()
		storeID = leader.ID
	}
	value, _ := w.storeSlots.LoadOrStore(storeID, semaphore.NewWeighted(int64(w.Parallelism)*readsPerUpload))
	slots := value.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, readCount); err != nil {
		return err
	}
	defer slots.Release(readCount)
	return action()
}
