package statemachine

import (
	"encoding/binary"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// droppedVersion is newer than every version of a table.
const droppedVersion = math.MaxUint64

// table is a partition's copy of one table's schema.
type table struct {
	definition *protocol.Table
	schema     *rowcodec.Schema // Nil if the table is dropped.
}

func compileTable(definition *protocol.Table) (table, error) {
	if definition.Version == droppedVersion {
		return table{definition: definition}, nil
	}
	schema, err := rowcodec.NewSchema(definition)
	return table{definition: definition, schema: schema}, err
}

func (s *State) loadTable(value []byte) error {
	loaded, err := decodeTable(value)
	if err == nil {
		s.tables[loaded.definition.Id] = loaded
	}
	return err
}

// getSchema returns the schema of a table if the partition has exactly version.
func (s *State) getSchema(tableID uint32, version uint64) (*rowcodec.Schema, error) {
	current := s.tables[tableID]
	if current.schema != nil && current.definition.Version == version {
		return current.schema, nil
	}
	code := protocol.FailureCode_SCHEMA_STALE
	if current.definition.GetVersion() < version {
		code = protocol.FailureCode_SCHEMA_MISSING
	}
	refused := newRefusal(code, "request has version %d of table %d, partition has version %d; not applied",
		version, tableID, current.definition.GetVersion())
	refused.detail.TableId = tableID
	return nil, refused
}

// getSchemaForKey is getSchema for a request that names a key of the table or
// of one of its indexes. The schema of a raw key is nil.
func (s *State) getSchemaForKey(tableID uint32, version uint64, key []byte) (*rowcodec.Schema, error) {
	if len(key) < hashvector.GroupPrefixLength {
		return nil, newInvalidRequest("key %x has no table group id", key)
	}
	if tableID == 0 {
		if hashvector.GetGroupID(key) >= hashvector.FirstUserGroupID {
			return nil, newInvalidRequest("raw key %x is not in a reserved table group", key)
		}
		return nil, nil
	}
	schema, err := s.getSchema(tableID, version)
	if err != nil {
		return nil, err
	}
	if id, ok := rowcodec.GetIndexID(schema.Table.Layout, key); !ok || id != tableID && schema.FindIndex(id) == nil {
		return nil, newInvalidRequest("key %x does not belong to table %d", key, tableID)
	}
	return schema, nil
}

// FindSchema returns nil unless s has that version of the table.
func (s *State) FindSchema(tableID uint32, version uint64) *rowcodec.Schema {
	schema, _ := s.getSchema(tableID, version) // The error only says why it has none.
	return schema
}

func (a *Applier) setSchema(state *State, definition *protocol.Table) error {
	if definition.Id == 0 {
		return newInvalidRequest("schema has no table id")
	}
	if definition.Version <= state.tables[definition.Id].definition.GetVersion() {
		return nil
	}
	// CloneVT would share strings with the request's buffer, and keep it alive.
	compiled, err := decodeTable(encodeMessage(definition))
	if err != nil {
		return newInvalidRequest("compile schema of table %d: %v", definition.Id, err)
	}
	a.breakRenamedLocks(state, definition)
	a.applyRecordingStep(state, definition.RecordingEpoch, true)
	a.putTable(state, compiled)
	return nil
}

// dropTable also reports the transactions whose outcome is recorded under one of the table's keys.
func (a *Applier) dropTable(tableID uint32, response *protocol.WriteResponse) error {
	state, partition := a.current.state, a.current.partition
	response.ResumeKey = partition.End
	a.deleteCeiling(state, tableID)
	state.reportAbandoned(response, func(transaction *protocol.TransactionRef) bool {
		if partition.Layout == nil || !partition.ContainsKey(transaction.PrimaryKey) {
			return false
		}
		id, _ := rowcodec.GetIndexID(partition.Layout, transaction.PrimaryKey)
		return id == tableID
	})
	return a.setSchema(state, &protocol.Table{Id: tableID, Version: droppedVersion})
}

// putTable installs t unless the partition has that version or a newer one.
func (a *Applier) putTable(state *State, t table) {
	if t.definition.Version > state.tables[t.definition.Id].definition.GetVersion() {
		state.tables[t.definition.Id] = t
		state.schemaCount++
		a.metadata.set(state, kindTable, binary.BigEndian.AppendUint32(nil, t.definition.Id), encodeMessage(t.definition))
	}
}
