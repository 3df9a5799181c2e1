package statemachine

import (
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// planHistoricalRead is PlanRead for a request with a ReadTimestamp. The caller has applied every entry at or below it.
func (s *State) planHistoricalRead(partition *protocol.Descriptor, request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	if request.List != nil || request.Pin != nil || request.Watch != nil || request.ChangeCheck != nil || request.TracksChanges ||
		request.ChecksTableLocks || request.IgnoresIncrements || request.ProbedPrefix != nil {
		return refuseRead(newInvalidRequest("read_timestamp %d is valid only for a read of keys or a scan", request.ReadTimestamp))
	}
	// The caches hold only the newest rows.
	timestamp, view := hlc.Timestamp(request.ReadTimestamp), s
	if timestamp < s.newestTimestamp || len(request.ReadTable) > 0 {
		view = newUncachedState(s.tables)
		view.prepared, view.locks = s.prepared, s.locks
	}
	if len(request.ReadTable) > 0 {
		decoded, err := decodeTable(request.ReadTable)
		if err != nil {
			return refuseRead(newInvalidRequest("decode read_table: %v", err))
		}
		view.tables = map[uint32]table{decoded.definition.Id: decoded}
	}
	plan, response := view.planCurrentRead(partition, request)
	if response == nil && request.Scan.GetJoin() != nil {
		var err error
		if plan.joiner, err = s.planJoin(partition, request, plan.schema); err != nil {
			return refuseRead(err)
		}
	}
	if timestamp >= s.newestTimestamp || response.GetFailure() != nil {
		return plan, response
	}
	if horizon := s.getReadHorizon(&plan); timestamp < horizon {
		return refuseRead(newRefusal(protocol.FailureCode_BELOW_HORIZON,
			"read at timestamp %v: partition %d has no history before %v", timestamp, partition.PartitionId, horizon))
	}
	plan.generations = listGenerations(s.history)
	return plan, response
}

// getReadHorizon returns the highest horizon of the keys that plan may read.
func (s *State) getReadHorizon(plan *ReadPlan) hlc.Timestamp {
	if plan.joiner != nil {
		return s.getHorizon(getFirstVector(plan.selection), plan.selection.End)
	} else if plan.selection != nil {
		return s.getHorizon(plan.selection.Start, plan.selection.End)
	}
	horizon := s.getHorizon(plan.request.Key, protocol.GetNextKey(plan.request.Key))
	for _, key := range plan.request.MoreKeys {
		if plan.partition.ContainsKey(key) {
			horizon = max(horizon, s.getHorizon(key, protocol.GetNextKey(key)))
		}
	}
	return horizon
}
