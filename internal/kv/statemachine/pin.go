package statemachine

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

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

// ListTableVersions returns the version of each table by its id. That of a dropped table is above all others.
func (s *State) ListTableVersions() map[uint32]uint64 {
	versions := make(map[uint32]uint64, len(s.tables))
	for id, known := range s.tables {
		versions[id] = known.definition.Version
	}
	return versions
}
