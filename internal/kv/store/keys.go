package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// The store's own records have the keys
//
//	local group prefix | 'r' | partition id | kind
//
// The records of one partition are adjacent, so that the file that a snapshot
// ingests for them overlaps no record of another partition.
const (
	kindApplied   = 'a' // protocol.AppliedState
	kindState     = 's' // protocol.ReplicaState
	kindTombstone = 't' // protocol.Descriptor; see multiraft.Host.GetTombstone.
	// kindCheckpoint holds a checkpointNumber under storeRecordID, which is no partition's id.
	kindCheckpoint = 'c'
	storeRecordID  = 0
)

func getRecordPrefix() []byte {
	return append(hashvector.AppendGroupPrefix(make([]byte, 0, 14), hashvector.LocalGroupID), 'r')
}

func getRecordKey(partitionID uint64, kind byte) []byte {
	return append(binary.BigEndian.AppendUint64(getRecordPrefix(), partitionID), kind)
}

// getReplicatedSpans returns the spans that a copy of partition consists of,
// in key order: its metadata, its undo records, its change records and its rows.
func getReplicatedSpans(partition *protocol.Descriptor) []pebble.KeyRange {
	rows := getRowSpan(partition)
	return slices.Concat([]storage.Span{getMetadataSpan(partition)}, getUndoSpans(partition), []storage.Span{storage.GetChangeSpan(rows), rows})
}

func getMetadataSpan(partition *protocol.Descriptor) storage.Span {
	start, end := statemachine.GetMetadataSpan(partition.PartitionId)
	return storage.Span{Start: start, End: end}
}

func getUndoSpans(partition *protocol.Descriptor) (spans []storage.Span) {
	for generation := range storage.Generation(storage.GenerationCount) {
		spans = append(spans, storage.GetUndoSpan(generation, getRowSpan(partition)))
	}
	return spans
}

func getRowSpan(partition *protocol.Descriptor) pebble.KeyRange {
	return pebble.KeyRange{Start: partition.Start, End: partition.End}
}

// putRecord encodes message into batch under key.
func putRecord(batch *pebble.Batch, key []byte, message transport.Message) error {
	operation := batch.SetDeferred(len(key), message.SizeVT())
	copy(operation.Key, key)
	if _, err := message.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// getRecord decodes a record into message and reports whether it exists.
func getRecord(reader pebble.Reader, partitionID uint64, kind byte, message interface{ UnmarshalVT([]byte) error }) (bool, error) {
	value, closer, err := reader.Get(getRecordKey(partitionID, kind))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(message.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read record %c of partition %d: %w", kind, partitionID, err)
	}
	return true, nil
}

// visitRecords calls visit for each record of the store, until it fails.
func (e *engine) visitRecords(visit func(partitionID uint64, kind byte) error) error {
	prefix := getRecordPrefix()
	var visitErr error
	span := pebble.KeyRange{Start: prefix, End: hashvector.GetPrefixEnd(prefix)}
	scanErr := e.scanSpan(e.ctx, e.db, span, func(key, _ []byte) bool {
		visitErr = visit(binary.BigEndian.Uint64(key[len(prefix):]), key[len(key)-1])
		return visitErr == nil
	})
	return errors.Join(scanErr, visitErr)
}
