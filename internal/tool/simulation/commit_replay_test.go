package simulation

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// commitMonitor collects the commits that any store applies. All replicas must agree on them, a
// transaction has one timestamp, and a replay in timestamp order must give the rows that reads return.
type commitMonitor struct {
	versions     map[string]map[hlc.Timestamp]appliedChange // By key.
	transactions map[string]hlc.Timestamp                   // By transaction id.
}

type appliedChange struct {
	statemachine.Change
	commitID string // As in changefeed.Commit.
}

func newCommitMonitor() *commitMonitor {
	return &commitMonitor{versions: map[string]map[hlc.Timestamp]appliedChange{}, transactions: map[string]hlc.Timestamp{}}
}

// recordChanges implements store.Config.OnChanges.
func (m *commitMonitor) recordChanges(set *statemachine.ChangeSet) {
	commitID := string(binary.BigEndian.AppendUint64(nil, set.PartitionID))
	if len(set.TransactionID) > 0 {
		commitID = string(set.TransactionID)
		recordOnce(m.transactions, string(set.TransactionID), set.Timestamp, "a transaction has the timestamps")
	}
	netChanges := map[string]statemachine.Change{}
	for _, changed := range set.Changes {
		net, isRepeated := netChanges[string(changed.Key)]
		if !isRepeated {
			net = statemachine.Change{OldValue: bytes.Clone(changed.OldValue), LacksOldValue: changed.LacksOldValue}
		}
		net.NewValue = bytes.Clone(changed.NewValue)
		netChanges[string(changed.Key)] = net
	}
	for key, net := range netChanges {
		if m.versions[key] == nil {
			m.versions[key] = map[hlc.Timestamp]appliedChange{}
		}
		if earlier, isKnown := m.versions[key][set.Timestamp]; isKnown && !bytes.Equal(earlier.NewValue, net.NewValue) {
			failf("key %x has both %x and %x at timestamp %v", key, earlier.NewValue, net.NewValue, set.Timestamp)
		}
		m.versions[key][set.Timestamp] = appliedChange{net, commitID}
	}
}

// replayCommits returns, by key, the rows of schema's table that the commits up to limit leave.
func (m *commitMonitor) replayCommits(schema *rowcodec.Schema, limit hlc.Timestamp) map[string][]byte {
	rows := map[string][]byte{}
	for key, versions := range m.versions {
		if id, _ := rowcodec.GetIndexID(schema.Table.Layout, []byte(key)); id != schema.Table.Id || hashvector.GetGroupID([]byte(key)) != schema.Table.GroupId {
			continue
		}
		var row []byte
		for _, timestamp := range slices.Sorted(maps.Keys(versions)) {
			if timestamp > limit {
				break
			}
			version := versions[timestamp]
			if !version.LacksOldValue && !bytes.Equal(version.OldValue, row) {
				failf("the commit at %v replaced %x in key %x, but the earlier commits leave %x", timestamp, version.OldValue, key, row)
			}
			row = version.NewValue
		}
		if row != nil {
			rows[key] = row
		}
	}
	return rows
}

// verifyReplay requires that no client is running.
func (m *commitMonitor) verifyReplay(r *router) {
	for _, table := range tableNames {
		if r.getSchema(table) == nil {
			continue
		}
		stored, replayed := r.scanAll(table), map[rowID]int64{}
		for _, row := range m.replayCommits(r.getSchema(table), math.MaxUint64) {
			id, value := r.decodeRow(table, row)
			replayed[id] = value
		}
		if !maps.Equal(stored, replayed) {
			failf("table %s has the rows %v, but its commits in timestamp order give %v", table, stored, replayed)
		}
		r.cluster.counts["replayed-rows"] += len(replayed)
	}
}
