package statemachine

import (
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Only the first partition of a table group has ceilings; see package sequence.
// It is the first piece of a split and the left side of a merge, so neither copies them.

func (s *State) loadCeiling(identifier, value []byte) error {
	if len(identifier) != 4 || len(value) != 8 {
		return errMalformedMetadata
	}
	s.setCeiling(binary.BigEndian.Uint32(identifier), binary.BigEndian.Uint64(value))
	return nil
}

func (s *State) setCeiling(tableID uint32, ceiling uint64) {
	if s.sequenceCeilings == nil {
		s.sequenceCeilings = map[uint32]uint64{}
	}
	s.sequenceCeilings[tableID] = ceiling
}

// raiseCeiling returns the ceiling afterwards.
func (a *Applier) raiseCeiling(step *protocol.CeilingStep) (uint64, error) {
	state := a.current.state
	if _, err := state.getSchema(step.TableId, step.TableVersion); err != nil {
		return 0, err
	}
	if step.Ceiling > state.sequenceCeilings[step.TableId] {
		state.setCeiling(step.TableId, step.Ceiling)
		a.metadata.set(state, kindCeiling, binary.BigEndian.AppendUint32(nil, step.TableId), binary.BigEndian.AppendUint64(nil, step.Ceiling))
	}
	return state.sequenceCeilings[step.TableId], nil
}

func (a *Applier) deleteCeiling(state *State, tableID uint32) {
	if _, found := state.sequenceCeilings[tableID]; found {
		delete(state.sequenceCeilings, tableID)
		a.metadata.delete(state, kindCeiling, binary.BigEndian.AppendUint32(nil, tableID))
	}
}

// CheckTableVersion returns a failure unless the partition has exactly this version of a table.
func (s *State) CheckTableVersion(tableID uint32, version uint64) *protocol.Failure {
	if _, err := s.getSchema(tableID, version); err != nil {
		return toRefusal(err).failure
	}
	return nil
}
