package statemachine

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// FrozenState plans the reads of a snapshot of a partition's rows. It uses no cache, and is immutable.
type FrozenState struct {
	partition *protocol.Descriptor
	tables    map[uint32]table
}

// AddPreparedWriters adds to result the transactions with prepared writes in spanBounds, which is as
// in PinStep. Without any, the current rows of those spans lack no committed transaction.
func (s *State) AddPreparedWriters(spanBounds [][]byte, result *protocol.PinResult) {
	for _, fragment := range s.prepared {
		index := slices.IndexFunc(fragment.Writes, func(write *protocol.PreparedWrite) bool {
			boundCount := sort.Search(len(spanBounds), func(index int) bool { return bytes.Compare(spanBounds[index], write.Key) > 0 })
			return boundCount%2 == 1 || len(spanBounds) == 0
		})
		if index < 0 {
			continue
		}
		result.LastStartedAt = max(result.LastStartedAt, fragment.Transaction.StartedAt)
		if len(result.Holders) < maxReportedTransactions {
			result.Holders = append(result.Holders, newLockHolder(fragment, fragment.Writes[index].Key))
		}
	}
}

// GetChangeCursor returns the position of the current rows in the log of changes.
func (s *State) GetChangeCursor() *protocol.ChangeCursor { return s.changes.getCursor() }

// Freeze returns the state that goes with a snapshot of the current rows.
func (s *State) Freeze(partition *protocol.Descriptor) *FrozenState {
	return &FrozenState{partition: partition, tables: maps.Clone(s.tables)}
}

// PlanRead is State.PlanRead for a read of keys or a scan.
func (f *FrozenState) PlanRead(request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	tables, err := f.addMissingTable(request.Pin.GetTable())
	if err == nil && (!f.partition.ContainsKey(request.Key) || request.List != nil || request.ChangeCheck != nil) {
		err = newInvalidRequest("the request at key %x is no read of pinned partition %d", request.Key, f.partition.PartitionId)
	}
	if err != nil {
		return refuseRead(err)
	}
	return newUncachedState(tables).PlanRead(f.partition, request)
}

// addMissingTable returns the tables as they would be had the partition received encoded, which may be empty.
// That changes no row.
func (f *FrozenState) addMissingTable(encoded []byte) (map[uint32]table, error) {
	if len(encoded) == 0 {
		return f.tables, nil
	}
	definition := &protocol.Table{}
	if err := definition.UnmarshalVT(encoded); err != nil {
		return nil, newInvalidRequest("decode table: %v", err)
	}
	if f.tables[definition.Id].definition.GetVersion() >= definition.Version {
		return f.tables, nil
	}
	schema, err := rowcodec.NewSchema(definition)
	if err != nil {
		return nil, newInvalidRequest("compile table %d: %v", definition.Id, err)
	}
	return map[uint32]table{definition.Id: {definition: definition, schema: schema}}, nil
}

// ListTableVersions returns the version of each table by its id. That of a dropped table is above all others.
func (s *State) ListTableVersions() map[uint32]uint64 {
	versions := make(map[uint32]uint64, len(s.tables))
	for id, known := range s.tables {
		versions[id] = known.definition.Version
	}
	return versions
}
