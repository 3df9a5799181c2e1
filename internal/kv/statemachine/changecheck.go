package statemachine

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// maxChangeComparisons limits the keys times the selections of one check.
	maxChangeComparisons = 1 << 20
	// maxInlineComparisons is that limit for a check under the replica's lock.
	maxInlineComparisons = 16384
)

// changePlan is a ChangeCheck and the keys that it must examine.
type changePlan struct {
	isKnown    bool
	keys       [][]byte
	selections []*protocol.Selection
	schemas    []*rowcodec.Schema // For each selection.
}

// planChangeCheck counts prepared writes as changes: their transactions may be
// committed and visible in other partitions.
func (s *State) planChangeCheck(check *protocol.ChangeCheck) *changePlan {
	plan := &changePlan{selections: check.Selections}
	for _, selection := range check.Selections {
		schema, _ := s.getSchemaForSelection(selection)
		if schema == nil {
			return &changePlan{}
		}
		plan.schemas = append(plan.schemas, schema)
	}
	position, tables := check.Cursor.GetPosition(), plan.listRowTables()
	if len(tables) > 0 {
		positions := make([]uint64, len(tables))
		for index, table := range tables {
			positions[index] = s.skipDiscardedChanges(table, position)
		}
		position = slices.Min(positions)
	}
	addKey := func(changed change) {
		if tables == nil || slices.ContainsFunc(tables, func(table *protocol.Table) bool { return isRowKey(table, changed.key) }) {
			plan.keys = append(plan.keys, changed.key)
		}
	}
	plan.isKnown = s.changes.visitChanges(check.Cursor.GetLogId(), position, addKey)
	s.visitPreparedWrites(addKey)
	return plan
}

// listRowTables returns the tables whose rows are all that the selections contain, or nil if one selects an index.
func (p *changePlan) listRowTables() (tables []*protocol.Table) {
	for index, selection := range p.selections {
		if getScannedID(selection) != selection.TableId {
			return nil
		} else if table := p.schemas[index].Table; !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	return tables
}

// answerFromMemory returns nil if the check is large or may have to read rows.
func (p *changePlan) answerFromMemory() *protocol.ReadResponse {
	isIndex := func(selection *protocol.Selection) bool { return getScannedID(selection) != selection.TableId }
	if len(p.keys)*len(p.selections) > maxInlineComparisons || slices.ContainsFunc(p.selections, isIndex) {
		return nil
	}
	isChanged, _ := p.findChange(nil)
	return &protocol.ReadResponse{IsUnchanged: !isChanged}
}

// findChange reports whether a key may have changed the rows of a selection.
func (p *changePlan) findChange(iterator *storage.Iterator) (isChanged bool, err error) {
	if !p.isKnown || len(p.keys)*len(p.selections) > maxChangeComparisons {
		return true, nil
	}
	for index, selection := range p.selections {
		if slices.ContainsFunc(p.keys, selection.ContainsKey) {
			return true, nil
		}
		// No entry of a secondary index has changed, so a changed row matters only
		// if its entry is in the selection now.
		for _, key := range p.keys {
			if affectsSelection(key, selection) {
				if isChanged, err := isRowSelected(iterator, p.schemas[index], selection, key); isChanged || err != nil {
					return true, err
				}
			}
		}
	}
	return false, nil
}

func isRowSelected(iterator *storage.Iterator, schema *rowcodec.Schema, selection *protocol.Selection, key []byte) (bool, error) {
	value, err := iterator.SeekValue(key)
	if value == nil {
		return false, err
	}
	row, err := schema.DecodeRow(nil, bytes.Clone(value))
	if err != nil {
		return true, nil //nolint:nilerr // The query meets the malformed row when it reads again.
	}
	entryKey, _ := schema.AppendIndexKey(nil, schema.FindIndex(getScannedID(selection)), row)
	return selection.ContainsKey(entryKey), nil
}

// chooseCursor returns request.EarlierCursor if no later or prepared write affects the
// read, and no table has been replaced since. Otherwise it returns the current cursor.
func (s *State) chooseCursor(request *protocol.ReadRequest) *protocol.ChangeCursor {
	if earlier := request.EarlierCursor; earlier != nil && earlier.SchemaCount == s.schemaCount &&
		slices.IsSortedFunc(request.MoreKeys, bytes.Compare) {
		isChanged := false
		checkChange := func(changed change) { isChanged = isChanged || affectsRead(changed.key, request) }
		s.visitPreparedWrites(checkChange)
		if s.changes.visitChanges(earlier.LogId, earlier.Position, checkChange) && !isChanged {
			return earlier
		}
	}
	current := s.changes.getCursor()
	current.SchemaCount = s.schemaCount
	return current
}

// affectsRead requires sorted request.MoreKeys.
func affectsRead(key []byte, request *protocol.ReadRequest) bool {
	if request.Scan != nil {
		return request.Scan.Selection == nil || affectsSelection(key, request.Scan.Selection)
	}
	_, found := slices.BinarySearchFunc(request.MoreKeys, key, bytes.Compare)
	return found || bytes.Equal(key, request.Key)
}
