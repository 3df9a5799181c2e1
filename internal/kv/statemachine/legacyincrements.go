package statemachine

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// CheckLegacyIncrements returns the refusal with which a leader keeps definition out of its log, or nil.
//
// A legacy increment was prepared at cluster version 2, before an upgrade. Below version 4, its resolution is
// skipped if the schema refuses the result; see applyIncrement. So its table must not change until it is resolved.
func (s *State) CheckLegacyIncrements(definition *protocol.Table) *protocol.WriteResponse {
	if current := s.tables[definition.Id].schema; current == nil || current.Table.Version >= definition.Version {
		return nil
	}
	var holders []*protocol.LockHolder
	for _, batch := range s.locks.batches {
		for _, member := range batch {
			if !member.Increment.IsAppliedInPlace && member.Increment.Update.TableId == definition.Id {
				holders = append(holders, newLockHolder(member.fragment, member.Key))
			}
		}
	}
	if holders == nil {
		return nil
	}
	refused := newLocked(holders...)
	return &protocol.WriteResponse{Failure: refused.failure, Detail: refused.detail}
}
