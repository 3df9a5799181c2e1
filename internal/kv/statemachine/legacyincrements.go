package statemachine

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// A legacy increment is one without a budget, from a router of cluster version 2. Every release skips its resolution
// if the schema refuses the result; see applyIncrement. So a leader keeps the entries that could cause that out of the log.

const (
	// maxSmallRowBytes leaves room for the defaults of added columns, which catalog.MaxDefinitionBytes bounds.
	maxSmallRowBytes = rowcodec.MaxRowBytes / 2
	// columnOverheadBytes covers a column's tags, any number, and the padding of a widened BINARY.
	columnOverheadBytes = 300
	// maxSmallValueBytes keeps columns such as a VARCHAR(255) out of a size check, so that an increment may assign them.
	maxSmallValueBytes = 4096
)

// NeedsScreening reports whether a leader must pass request to State.ScreenProposal.
func NeedsScreening(request *protocol.WriteRequest) bool {
	return request.GetSetSchema() != nil ||
		request.Budget == nil && slices.ContainsFunc(request.Mutations, func(m *protocol.Mutation) bool { return len(m.Increments) > 0 })
}

// Screening is the result of State.ScreenProposal.
type Screening struct {
	// Response, if set, refuses the request until some prepared increments are resolved.
	Response *protocol.WriteResponse
	// HasUnmarked says that legacy increments of the request have become ordinary updates.
	HasUnmarked bool
	// HasLargeRows says that a row's size caused that, and not only a table version that the State lacks.
	HasLargeRows bool
	// SizeChecks were added to the request. Its sender has not read what they compare, so it may retry if one fails.
	SizeChecks []*protocol.RowCheck
}

// ScreenProposal turns the legacy increments of request into ordinary updates, unless their rows are small.
// It only reads the State and reader, which may both be behind the log.
//
// Invariant: a legacy increment is prepared only on a small row. The row may grow before request is applied,
// so request gets a check of its large columns. Those then cannot change until the increment is resolved.
func (s *State) ScreenProposal(reader pebble.Reader, request *protocol.WriteRequest) (screening Screening) {
	if definition := request.GetSetSchema(); definition != nil {
		if holders := s.listEndangeredIncrements(definition); holders != nil {
			refused := newLocked(holders...)
			return Screening{Response: &protocol.WriteResponse{Failure: refused.failure, Detail: refused.detail}}
		}
	}
	requestBytes := request.SizeVT()
	for _, m := range request.Mutations {
		if len(m.Increments) == 0 {
			continue
		}
		schema, err := s.getSchema(m.TableId, m.TableVersion)
		if err == nil && !mayHaveLargeRows(schema) {
			continue
		}
		var check *protocol.RowCheck
		if err == nil {
			check = s.newSizeCheck(reader, schema, m)
		}
		if checkBytes := check.SizeVT() + binary.MaxVarintLen64; check != nil && requestBytes+checkBytes <= protocol.MaxWriteRequestBytes {
			requestBytes, screening.SizeChecks = requestBytes+checkBytes, append(screening.SizeChecks, check)
		} else {
			m.Increments, m.ReadColumns, screening.HasUnmarked = nil, 0, true
			screening.HasLargeRows = screening.HasLargeRows || err == nil
		}
	}
	request.RowChecks = append(request.RowChecks, screening.SizeChecks...)
	return screening
}

// newSizeCheck returns a check that passes only while the row of update is small, or nil if it is not known to be.
func (s *State) newSizeCheck(reader pebble.Reader, schema *rowcodec.Schema, update *protocol.Mutation) *protocol.RowCheck {
	var row []byte
	if batch := s.locks.findBatch(update.Key); len(batch) > 0 {
		row = batch.getCommittedRow()
	} else {
		stored, closer, err := reader.Get(update.Key)
		if err != nil {
			return nil // The evaluation of an ordinary update reports it.
		}
		defer closer.Close()
		row = stored
	}
	if !isRowKeptSmall(schema, row, update) {
		return nil
	}
	large, _ := findLargeColumns(schema)
	check := &protocol.RowCheck{
		TableId: update.TableId, TableVersion: update.TableVersion, Key: update.Key, Digest: &protocol.Digest{}, UnusedColumns: uint64(^large),
	}
	check.Digest.AddRow(update.Key, schema.ProjectRow(row, large))
	return check
}

// GetFailedRowCheck returns the check for which the last call of Apply refused its request, or nil.
func (a *Applier) GetFailedRowCheck() *protocol.RowCheck { return a.current.failedRowCheck }

// listEndangeredIncrements returns the prepared legacy increments that could be skipped under definition.
// No more of them arrive: ScreenProposal unmarks those of large rows, and a type change needs cluster version 3.
func (s *State) listEndangeredIncrements(definition *protocol.Table) (holders []*protocol.LockHolder) {
	current := s.tables[definition.Id].schema
	if current == nil || current.Table.Version >= definition.Version {
		return nil
	}
	hasGuard := slices.ContainsFunc(definition.Columns, (*protocol.Column).GetRejectsNewValues)
	if !hasGuard && !mayHaveLargeRows(current) {
		return nil
	}
	for _, batch := range s.locks.batches {
		row := batch.getCommittedRow()
		for _, member := range batch {
			if update := member.Increment.Update; !member.Increment.IsAppliedInPlace && update.TableId == definition.Id &&
				(hasGuard || !isRowKeptSmall(current, row, update)) {
				holders = append(holders, newLockHolder(member.fragment, member.Key))
			}
		}
	}
	return holders
}

// isRowKeptSmall reports whether row stays within maxSmallRowBytes under update and the other members of its batch.
func isRowKeptSmall(schema *rowcodec.Schema, row []byte, update *protocol.Mutation) bool {
	large, otherBytes := findLargeColumns(schema)
	return !changesColumns(schema, update, large) && otherBytes+uint64(len(schema.ProjectRow(row, large))) <= maxSmallRowBytes
}

// findLargeColumns returns the columns whose type allows a value above maxSmallValueBytes, and a bound on the rest of a row.
func findLargeColumns(schema *rowcodec.Schema) (large rowcodec.ColumnSet, otherBytes uint64) {
	for index, column := range schema.Columns {
		otherBytes += columnOverheadBytes
		if byteCount := getMaxStringBytes(column); byteCount > maxSmallValueBytes {
			large = large.With(index)
		} else {
			otherBytes += byteCount
		}
	}
	return large, otherBytes
}

// mayHaveLargeRows reports whether the column types of schema allow a row above maxSmallRowBytes.
func mayHaveLargeRows(schema *rowcodec.Schema) bool {
	var byteCount uint64
	for _, column := range schema.Columns {
		byteCount += columnOverheadBytes + getMaxStringBytes(column)
	}
	return byteCount > maxSmallRowBytes
}

// getMaxStringBytes bounds a string or JSON value of column. It is zero for other types.
func getMaxStringBytes(column *rowcodec.Column) uint64 {
	switch {
	case column.Kind == protocol.TypeKind_TYPE_JSON:
		return rowcodec.MaxRowBytes
	case column.ValueKind == rowcodec.KindString && (!column.IsLargeObject() || column.Collation.MaxCharacterBytes == 1):
		return column.Length * utf8.UTFMax // Length counts characters.
	case column.ValueKind.IsString():
		return column.Length
	}
	return 0
}
