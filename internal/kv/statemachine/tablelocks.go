package statemachine

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// checkTableLocks answers a request with ChecksTableLocks. Shared locks count too: a transaction
// that has read a table must not commit after the table's name has passed to another one.
func (s *State) checkTableLocks(
	partition *protocol.Descriptor, schema *rowcodec.Schema, horizon *protocol.LockHorizon,
) (*protocol.ReadResponse, error) {
	if schema == nil {
		return nil, newInvalidRequest("a check of table locks requires a table")
	}
	err := s.checkLocksUpTo(partition, horizon, func(fragment *protocol.PreparedFragment) []byte {
		return findTableLock(fragment, schema)
	})
	return &protocol.ReadResponse{ResumeKey: partition.End}, err
}

// findTableLock returns a key that fragment locks in the table or in one of its local indexes, or nil.
func findTableLock(fragment *protocol.PreparedFragment, schema *rowcodec.Schema) []byte {
	isInTable := func(key []byte) bool {
		id, ok := rowcodec.GetIndexID(schema.Table.Layout, key)
		return ok && schema.FindIndex(id) != nil
	}
	for _, prepared := range fragment.Writes {
		if isInTable(prepared.Key) {
			return prepared.Key
		}
	}
	for _, key := range fragment.ReadKeys {
		if isInTable(key) {
			return key
		}
	}
	for _, selection := range fragment.ReadRanges {
		if selection.TableId == schema.Table.Id {
			return selection.Start
		}
	}
	return nil
}
