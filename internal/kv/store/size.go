package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// maxRecountBytes is the largest partition whose pieces are scanned after a
	// split. Above it the memtable is a small share, so file sizes suffice.
	maxRecountBytes = 4 * maxMemTableBytes
	// The scan of more than maxImmediateRecountBytes waits for recountDelay. The stores of a
	// hot split have no CPU time for it, and most of its pieces have left by then.
	maxImmediateRecountBytes = 4 << 20
	recountDelay             = 10 * time.Second

	sizeScanPageBytes = 256 << 10
	// After maxPacedScanDuration a scan runs at full speed, so that a split keeps up with a bulk load.
	maxPacedScanDuration = time.Minute
)

// apportionSize divides totalBytes among pieces in proportion to their files.
func (e *engine) apportionSize(totalBytes int64, pieces []*protocol.Descriptor) ([]int64, error) {
	weights, totalWeight := make([]float64, len(pieces)), 0.0
	for index, piece := range pieces {
		diskBytes, err := e.db.EstimateDiskUsage(piece.Start, piece.End)
		if err != nil {
			return nil, err
		}
		weights[index] = float64(diskBytes + 1)
		totalWeight += weights[index]
	}
	sizes := make([]int64, len(pieces))
	for index, weight := range weights {
		sizes[index] = int64(float64(totalBytes) * weight / totalWeight)
	}
	return sizes, nil
}

func (s *Store) recountSizes(replicas []*replica, totalBytes int64) {
	if totalBytes > maxImmediateRecountBytes && wait.Sleep(s.ctx, recountDelay) != nil {
		return
	}
	for _, r := range replicas {
		_ = r.scanSizes(s.ctx, func([]byte, int) {}) // A piece that has left needs no size.
	}
}

// scanSizes calls visit with each row's key and size, and corrects the replica's size.
func (r *replica) scanSizes(ctx context.Context, visit func(key []byte, byteCount int)) error {
	view, err := r.openView()
	if err != nil {
		return err
	}
	var totalBytes, pacedBytes int64
	start, endPage := time.Now(), r.store.pacer.startPage()
	err = r.store.scanSpan(ctx, view.snapshot, getRowSpan(view.state.Partition), func(key, value []byte) bool {
		totalBytes += int64(len(key) + len(value))
		visit(key, len(key)+len(value))
		if totalBytes-pacedBytes >= sizeScanPageBytes {
			if time.Since(start) < maxPacedScanDuration {
				endPage(ctx)
			}
			pacedBytes, endPage = totalBytes, r.store.pacer.startPage()
		}
		return true
	})
	if err = errors.Join(err, view.snapshot.Close()); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if bytes.Equal(r.getPartition().End, view.state.Partition.End) && r.recountCount == view.recountCount {
		r.sizeBytes.Add(totalBytes - view.applied.SizeBytes)
		r.recountCount++
	}
	return nil
}

// computeSplitKeys implements protocol.ComputeSplitKeys.
func (r *replica) computeSplitKeys(ctx context.Context, pieceBytes uint64) ([][]byte, *protocol.Failure) {
	if pieceBytes == 0 {
		return nil, newInvalidFailure(errors.New("piece_bytes is 0"))
	}
	chooser := splitKeyChooser{layout: r.getPartition().Layout, pieceBytes: int64(pieceBytes)}
	if err := r.scanSizes(ctx, chooser.addRow); err != nil {
		return nil, newUnavailableFailure(fmt.Errorf("scan partition %d: %w", r.id, err))
	}
	return chooser.finish(), nil
}

// splitKeyChooser picks boundaries from rows in key order. It cuts between
// values of the earliest column possible, and isolates a value that it must cut.
type splitKeyChooser struct {
	layout     *protocol.KeyLayout
	pieceBytes int64

	keys       [][]byte
	vector     []byte // Of the previous row.
	totalBytes int64
	cutBytes   int64 // totalBytes at the last cut.
	// prefixBytes[i] is totalBytes at the first row that shares i+1 hashes with vector.
	prefixBytes [hashvector.MaxColumnCount]int64
}

func (c *splitKeyChooser) getPrefix(vector []byte, columnIndex int) []byte {
	return vector[:hashvector.GetPrefixLength(c.layout, columnIndex+1)]
}

func (c *splitKeyChooser) addRow(key []byte, byteCount int) {
	vectorLength := hashvector.GetVectorLength(c.layout)
	if len(key) >= vectorLength && !bytes.Equal(key[:vectorLength], c.vector) {
		c.startVector(key[:vectorLength])
	}
	c.totalBytes += int64(byteCount)
}

func (c *splitKeyChooser) startVector(vector []byte) {
	changed := 0 // The first column whose hash differs from the previous row's.
	if c.vector != nil {
		for bytes.Equal(c.getPrefix(vector, changed), c.getPrefix(c.vector, changed)) {
			changed++
		}
		if changed == 0 {
			c.cutAfterValue(vector, changed)
		} else if c.totalBytes-c.prefixBytes[changed-1] >= c.pieceBytes {
			c.cut(c.getPrefix(vector, changed-1), c.prefixBytes[changed-1])
			c.cutAfterValue(vector, changed)
		}
	}
	for index := changed; index < len(c.prefixBytes); index++ {
		c.prefixBytes[index] = c.totalBytes
	}
	c.vector = append(c.vector[:0], vector...)
}

// cutAfterValue cuts before vector if the piece is full, or if the value that
// ends here was itself cut.
func (c *splitKeyChooser) cutAfterValue(vector []byte, columnIndex int) {
	if c.totalBytes-c.cutBytes >= c.pieceBytes || c.cutBytes > c.prefixBytes[columnIndex] {
		c.cut(c.getPrefix(vector, columnIndex), c.totalBytes)
	}
}

func (c *splitKeyChooser) cut(prefix []byte, offset int64) {
	if offset > c.cutBytes && len(c.keys) < maxSplitKeyCount {
		c.keys, c.cutBytes = append(c.keys, hashvector.NormalizeBoundary(bytes.Clone(prefix))), offset
	}
}

// finish returns the boundaries, without one that would leave a tiny last piece.
func (c *splitKeyChooser) finish() [][]byte {
	if len(c.keys) > 1 && c.totalBytes-c.cutBytes < c.pieceBytes/4 {
		return c.keys[:len(c.keys)-1]
	}
	return c.keys
}
