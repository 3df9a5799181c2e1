package controller

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const maxManualPieceCount = 1024

// changePartitions turns a manual split, merge or move into a job. The job
// records the goal, not the steps, because partitions change while it runs.
func (r *jobRunner) changePartitions(ctx context.Context, request *protocol.ChangePartitionsRequest) (*protocol.JobResponse, error) {
	return r.submitJob(ctx, request.RequestId, func(u *update, record *protocol.JobRecord) error {
		group := r.state.catalog.GetGroupByID(request.GroupId)
		if group == nil {
			return sqlerror.New(sqlerror.DropUnknownTable, "Unknown table group with id %d", request.GroupId)
		}
		if group.Layout == nil {
			return sqlerror.New(sqlerror.WrongArguments, "Table group '%s' has no partitions until a table joins it", group.Name)
		}
		if r.state.groups[group.Id].Creating || r.state.stores.isAwaitingFirstReports() {
			return errBusy
		}
		for _, other := range r.state.jobs.running {
			if isManual(other.record) && other.record.GroupId == group.Id {
				return errBusy
			}
		}
		record.GroupId = group.Id
		switch operation := request.Operation.(type) {
		case *protocol.ChangePartitionsRequest_SplitHotValue:
			return u.beginHotValueSplit(record, group, operation.SplitHotValue)
		case *protocol.ChangePartitionsRequest_SplitPartitionId:
			return u.beginPartitionSplit(record, group, operation.SplitPartitionId)
		case *protocol.ChangePartitionsRequest_MergePartitions:
			return u.beginMerge(record, group, operation.MergePartitions.PartitionIds)
		case *protocol.ChangePartitionsRequest_MovePartitions:
			return u.beginMove(record, group, operation.MovePartitions)
		default:
			return sqlerror.New(sqlerror.NotSupported, "unknown partition change; upgrade the controllers first")
		}
	})
}

// findPartitions returns distinct partitions of group in key order. The caller holds mu.
func (s *clusterState) findPartitions(group *protocol.TableGroup, partitionIDs ...uint64) ([]*directoryEntry, error) {
	var entries []*directoryEntry
	for _, partitionID := range partitionIDs {
		entry := s.directory.byID[partitionID]
		if entry == nil || hashvector.GetGroupID(entry.start) != group.Id {
			return nil, sqlerror.New(sqlerror.UnknownPartition, "Unknown partition 'p%d' in table group '%s'", partitionID, group.Name)
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		return nil, sqlerror.New(sqlerror.WrongArguments, "expected at least one partition")
	}
	slices.SortFunc(entries, func(left, right *directoryEntry) int { return bytes.Compare(left.start, right.start) })
	return slices.Compact(entries), nil
}

func (u *update) beginHotValueSplit(record *protocol.JobRecord, group *protocol.TableGroup, request *protocol.SplitHotValue) error {
	layout, prefix, columnCount, pieceCount := group.Layout, request.Prefix, int(request.ColumnCount), int(request.PieceCount)
	if columnCount < 1 || columnCount > int(layout.ColumnCount) || len(prefix) != hashvector.GetPrefixLength(layout, columnCount) || hashvector.GetGroupID(prefix) != group.Id {
		return sqlerror.New(sqlerror.WrongArguments, "invalid hot value: expected 1 to %d partition column values of table group '%s'", layout.ColumnCount, group.Name)
	}
	pieceLimit := 1
	if columnCount < int(layout.ColumnCount) {
		pieceLimit = min(maxManualPieceCount, 1<<min(30, hashvector.GetHashBits(layout, columnCount)))
	}
	if pieceCount > 1 && columnCount == int(layout.ColumnCount) {
		return sqlerror.New(sqlerror.WrongArguments, "cannot split a value of all %d partition columns of table group '%s' into %d partitions: a hot value is split on the next column of PARTITION BY KEY; use EXTRACT TO PARTITION to isolate it", columnCount, group.Name, pieceCount)
	}
	if pieceCount < 1 || pieceCount > pieceLimit {
		return sqlerror.New(sqlerror.WrongArguments, "invalid partition count %d: a value of %d of the %d partition columns can have 1 to %d partitions", pieceCount, columnCount, layout.ColumnCount, pieceLimit)
	}
	start, end := hashvector.NormalizeBoundary(prefix), hashvector.NormalizeBoundary(hashvector.GetPrefixEnd(prefix))
	record.SplitKeys = slices.Concat([][]byte{start}, hashvector.DividePrefix(layout, prefix, columnCount, pieceCount), [][]byte{end})
	label := cmp.Or(loadhistory.TruncateLabel(request.Label), hashvector.FormatBoundary(group.Id, prefix))
	record.Description = fmt.Sprintf("split hot value %s of %s into %d", label, u.state.getDisplayName(group), pieceCount)
	u.addPin(&protocol.KeySpan{Start: start, End: end})
	return nil
}

func (u *update) beginPartitionSplit(record *protocol.JobRecord, group *protocol.TableGroup, partitionID uint64) error {
	entries, err := u.state.findPartitions(group, partitionID)
	if err != nil {
		return err
	}
	key := findMidpoint(entries[0].route.Partition)
	if key == nil {
		return sqlerror.New(sqlerror.WrongArguments, "Can't split partition 'p%d': it holds a single hash vector", partitionID)
	}
	record.SplitKeys = [][]byte{key}
	record.Description = fmt.Sprintf("split p%d of %s", partitionID, u.state.getDisplayName(group))
	u.addPin(&protocol.KeySpan{Start: key, End: key})
	return nil
}

// findMidpoint returns a boundary that halves the partition on the first column
// in which its keys can differ, or nil if they cannot.
func findMidpoint(partition *protocol.Descriptor) []byte {
	layout := partition.Layout
	prefix := slices.Clone(partition.Start[:hashvector.GroupPrefixLength])
	// first and last are the partition's smallest and largest hash vectors.
	first, last := make([]byte, len(prefix)+8*int(layout.ColumnCount)), make([]byte, len(prefix)+8*int(layout.ColumnCount))
	copy(first, partition.Start)
	copy(last, partition.End)
	for index := len(last) - 1; index >= 0; index-- {
		if last[index]--; last[index] != 0xff {
			break
		}
	}
	for column := range int(layout.ColumnCount) {
		shift := 64 - hashvector.GetHashBits(layout, column)
		low, high := binary.BigEndian.Uint64(first[len(prefix):]), binary.BigEndian.Uint64(last[len(prefix):])>>shift
		// A boundary may lie between two stored values of a truncated hash.
		if low > math.MaxUint64<<shift {
			return nil
		}
		low = (low + (1<<shift - 1)) >> shift
		if low < high {
			return hashvector.NormalizeBoundary(hashvector.AppendHash(prefix, layout, column, (low+(high-low)/2+1)<<shift))
		}
		prefix = hashvector.AppendHash(prefix, layout, column, low<<shift)
	}
	return nil
}

func (u *update) beginMerge(record *protocol.JobRecord, group *protocol.TableGroup, partitionIDs []uint64) error {
	s := u.state
	entries, err := s.findPartitions(group, partitionIDs...)
	if err != nil {
		return err
	}
	if len(entries) < 2 {
		return sqlerror.New(sqlerror.WrongArguments, "Can't merge: expected at least two different partitions")
	}
	span, sizeBytes := &protocol.KeySpan{Start: entries[0].start, End: entries[0].start}, uint64(0)
	for index, entry := range entries {
		if !bytes.Equal(span.End, entry.start) {
			return sqlerror.New(sqlerror.WrongArguments, "Can't merge: partitions 'p%d' and 'p%d' are not adjacent", entries[index-1].route.Partition.PartitionId, entry.route.Partition.PartitionId)
		}
		span.End, sizeBytes = entry.route.Partition.End, sizeBytes+entry.sizeBytes
	}
	if limit := s.cluster.Settings.MaxPartitionBytes; sizeBytes > limit {
		return sqlerror.New(sqlerror.WrongArguments, "Can't merge: the result would have %s, above the maximum partition size %s", humanize.IBytes(sizeBytes), humanize.IBytes(limit))
	}
	record.MergeSpan = span
	record.Description = fmt.Sprintf("merge %d partitions of %s", len(entries), s.getDisplayName(group))
	// A pin with boundaries outside the span still protects those.
	u.deletePins(func(pin *protocol.KeySpan) bool {
		return bytes.Compare(span.Start, pin.Start) <= 0 && bytes.Compare(pin.End, span.End) <= 0 &&
			bytes.Compare(span.Start, pin.End) < 0 && bytes.Compare(pin.Start, span.End) < 0
	})
	return nil
}

func (u *update) beginMove(record *protocol.JobRecord, group *protocol.TableGroup, request *protocol.MovePartitions) error {
	s := u.state
	entries, err := s.findPartitions(group, request.PartitionIds...)
	if err != nil {
		return err
	}
	target, err := s.stores.findStore(request.Store)
	if err != nil {
		return err
	}
	if s.stores.getLiveness(target) != protocol.StoreState_STORE_UP || target.record.Draining {
		return sqlerror.New(sqlerror.WrongArguments, "Can't move partitions to store %d: it is not up, or is draining", target.record.StoreId)
	}
	for _, entry := range entries {
		record.MovedPartitions = append(record.MovedPartitions, entry.route.Partition)
	}
	record.TargetStoreId = target.record.StoreId
	record.Description = fmt.Sprintf("move %d partitions of %s to store %d", len(entries), s.getDisplayName(group), target.record.StoreId)
	return nil
}
