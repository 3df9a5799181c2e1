package statemachine

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const maxExportPageBytes = 1 << 20

// DescribeTransactions returns what a backup needs to decide the prepared transactions, or nil.
func (s *State) DescribeTransactions() *protocol.PartitionTransactions {
	if len(s.prepared)+len(s.records) == 0 {
		return nil
	}
	result := &protocol.PartitionTransactions{}
	for _, fragment := range s.prepared {
		if len(fragment.Writes) > 0 {
			result.PreparedIds = append(result.PreparedIds, fragment.Transaction.Id)
			result.PrimaryGroupIds = append(result.PrimaryGroupIds, hashvector.GetGroupID(fragment.Transaction.PrimaryKey))
		}
	}
	for _, record := range s.records {
		if record.Committed {
			result.CommittedIds = append(result.CommittedIds, record.Transaction.Id)
		}
	}
	slices.SortFunc(result.CommittedIds, bytes.Compare)
	return result
}

// ExportPlan is the part of a pinned partition's state that is not in its rows. It is immutable.
type ExportPlan struct {
	partition *protocol.Descriptor
	prepared  []*protocol.PreparedFragment
	abridged  abridgedFragments
	tables    map[uint32]table
}

// PlanExport returns the plan that goes with a snapshot of the current rows.
func (s *State) PlanExport(partition *protocol.Descriptor) ExportPlan {
	return ExportPlan{partition: partition, prepared: slices.Clone(s.prepared), abridged: maps.Clone(s.abridged), tables: maps.Clone(s.tables)}
}

// ReadsMetadata reports whether the snapshot must also hold the partition's metadata span.
func (p ExportPlan) ReadsMetadata() bool { return len(p.abridged) > 0 }

// ReadPage returns the next rows of the requested tables, as they are once the
// committed transactions are resolved. It calls onKey for each key that it visits.
func (p ExportPlan) ReadPage(
	snapshot storage.Reader, request *protocol.ExportRequest, onKey func(),
) (*protocol.ExportResponse, error) {
	if !p.partition.ContainsKey(request.Start) || p.partition.Layout == nil ||
		bytes.Compare(request.Start, request.End) >= 0 || bytes.Compare(request.End, p.partition.End) > 0 {
		return nil, newInvalidRequest("span [%x, %x) is not inside partition %d", request.Start, request.End, p.partition.PartitionId)
	}
	writes, err := p.listCommittedWrites(snapshot, request)
	if err != nil {
		return nil, err
	}
	iterator, err := storage.NewSpanIterator(snapshot, storage.Span{Start: request.Start, End: request.End})
	if err != nil {
		return nil, err
	}
	return readExportPage(iterator, p.partition.Layout, request, writes, onKey)
}

// exportPage answers a request with ReadRequest.Export.
func (p ReadPlan) exportPage(database *storage.Iterator) (*protocol.ReadResponse, error) {
	request := &protocol.ExportRequest{End: slices.MinFunc([][]byte{p.request.Export.End, p.partition.End}, bytes.Compare), TableIds: p.request.Export.TableIds}
	if p.partition.Layout == nil || bytes.Compare(p.request.Key, request.End) >= 0 {
		return toReadResponse(nil, newInvalidRequest("span [%x, %x) has no keys of a table", p.request.Key, request.End))
	}
	iterator, err := database.Clone(storage.Span{Start: p.request.Key, End: request.End})
	if err != nil {
		return nil, err
	}
	page, err := readExportPage(iterator, p.partition.Layout, request, nil, p.OnScannedKey)
	return &protocol.ReadResponse{Rows: page.Rows, ResumeKey: page.ResumeKey}, err
}

// readExportPage merges writes into the rows of iterator, which it closes.
func readExportPage(
	iterator *storage.Iterator, layout *protocol.KeyLayout, request *protocol.ExportRequest, writes []*protocol.PreparedWrite, onKey func(),
) (_ *protocol.ExportResponse, err error) {
	response := &protocol.ExportResponse{ResumeKey: request.End}
	for valid, byteCount := iterator.First(), 0; (valid || len(writes) > 0) && err == nil; {
		var row protocol.PackedRow
		if len(writes) > 0 && (!valid || bytes.Compare(writes[0].Key, iterator.Key()) <= 0) {
			if row.Key = writes[0].Key; !writes[0].Deleted {
				row.Value = writes[0].Value
			}
			writes = writes[1:]
		} else {
			row.Key = iterator.Key()
			row.Value, err = iterator.GetValue()
		}
		if byteCount >= maxExportPageBytes {
			response.ResumeKey = bytes.Clone(row.Key)
			break
		}
		onKey()
		byteCount += len(row.Key) + len(row.Value)
		if id, _ := rowcodec.GetIndexID(layout, row.Key); row.Value != nil && slices.Contains(request.TableIds, id) {
			if len(response.Rows) > maxExportPageBytes/32 { // Growing in steps would allocate five pages.
				response.Rows = slices.Grow(response.Rows, max(0, maxExportPageBytes*9/8-len(response.Rows)))
			}
			response.Rows = protocol.AppendPackedRow(response.Rows, row)
		}
		if valid && bytes.Equal(row.Key, iterator.Key()) {
			valid = iterator.Next()
		}
	}
	return response, errors.Join(err, iterator.Close())
}

// listCommittedWrites returns one write for each changed key inside the request's span, sorted by key.
func (p ExportPlan) listCommittedWrites(
	snapshot storage.Reader, request *protocol.ExportRequest,
) (writes []*protocol.PreparedWrite, err error) {
	var increments []*protocol.PreparedWrite
	incrementedRows := map[string][]byte{}
	for _, fragment := range p.prepared {
		isOwnID := func(id []byte) bool { return bytes.Equal(id, fragment.Transaction.Id) }
		isCommitted := slices.ContainsFunc(request.CommittedIds, isOwnID)
		first, _ := slices.BinarySearchFunc(fragment.Writes, request.Start, compareWriteKey)
		last, _ := slices.BinarySearchFunc(fragment.Writes, request.End, compareWriteKey)
		if isCommitted && first < last && p.abridged[fragment] > 0 {
			prefix, _ := GetMetadataSpan(p.partition.PartitionId)
			if fragment, err = readFragment(snapshot, prefix, fragment); err != nil {
				return nil, err
			}
		}
		for _, write := range fragment.Writes[first:last] {
			if row := write.Increment.GetCommittedRow(); len(row) > 0 {
				incrementedRows[string(write.Key)] = row
			}
			if isCommitted && write.Increment != nil {
				increments = append(increments, write)
			} else if isCommitted {
				writes = append(writes, write)
			}
		}
	}
	var evaluator expression.Evaluator
	for _, write := range increments {
		row, found := incrementedRows[string(write.Key)]
		if !found {
			row = write.Value
		}
		if incrementedRows[string(write.Key)], err = applyIncrement(&evaluator, p.tables, row, write, true); err != nil {
			return nil, err
		}
	}
	for key, row := range incrementedRows {
		writes = append(writes, &protocol.PreparedWrite{Key: []byte(key), Value: row})
	}
	slices.SortFunc(writes, compareWrites)
	return writes, nil
}
