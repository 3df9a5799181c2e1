package statemachine

import (
	"slices"
	"unicode/utf8"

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
)

// NeedsScreening reports whether a leader must pass request to State.ScreenProposal.
func NeedsScreening(request *protocol.WriteRequest) bool {
	return request.GetSetSchema() != nil ||
		request.Budget == nil && slices.ContainsFunc(request.Mutations, func(m *protocol.Mutation) bool { return len(m.Increments) > 0 })
}

// ScreenProposal turns the legacy increments of request into ordinary updates, unless their rows must stay small.
// It returns a response instead if request has to wait for prepared ones. It only reads the State.
func (s *State) ScreenProposal(request *protocol.WriteRequest) (isChanged bool, response *protocol.WriteResponse) {
	if definition := request.GetSetSchema(); definition != nil {
		if holders := s.listEndangeredIncrements(definition); holders != nil {
			refused := newLocked(holders...)
			return false, &protocol.WriteResponse{Failure: refused.failure, Detail: refused.detail}
		}
	}
	for _, m := range request.Mutations {
		if len(m.Increments) == 0 {
			continue
		}
		if schema, err := s.getSchema(m.TableId, m.TableVersion); err != nil || mayHaveLargeRows(schema) {
			m.Increments, m.ReadColumns, isChanged = nil, 0, true
		}
	}
	return isChanged, nil
}

// listEndangeredIncrements returns the prepared legacy increments that could be skipped under definition.
// No more of them arrive: ScreenProposal unmarks those of large rows, and a type change needs cluster version 3.
func (s *State) listEndangeredIncrements(definition *protocol.Table) (holders []*protocol.LockHolder) {
	current := s.tables[definition.Id].schema
	if current == nil || current.Table.Version >= definition.Version ||
		!mayHaveLargeRows(current) && !slices.ContainsFunc(definition.Columns, (*protocol.Column).GetRejectsNewValues) {
		return nil
	}
	for _, batch := range s.locks.batches {
		for _, member := range batch {
			if !member.Increment.IsAppliedInPlace && member.Increment.Update.TableId == definition.Id {
				holders = append(holders, newLockHolder(member.fragment, member.Key))
			}
		}
	}
	return holders
}

// mayHaveLargeRows reports whether the column types of schema allow a row above maxSmallRowBytes.
func mayHaveLargeRows(schema *rowcodec.Schema) bool {
	var byteCount uint64
	for _, column := range schema.Columns {
		byteCount += columnOverheadBytes
		switch {
		case column.Kind == protocol.TypeKind_TYPE_JSON:
			return true
		case column.ValueKind == rowcodec.KindString && (!column.IsLargeObject() || column.Collation.MaxCharacterBytes == 1):
			byteCount += column.Length * utf8.UTFMax // Length counts characters.
		case column.ValueKind.IsString():
			byteCount += column.Length
		}
	}
	return byteCount > maxSmallRowBytes
}
