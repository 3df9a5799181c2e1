package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

const amountIndex = 2

// readCounter returns the AUTO_INCREMENT counter of d.t1 for the first of two shares.
func (m *archiveModel) readCounter() uint64 {
	s := &session{Config: Config{Parallelism: 2}}
	rows, err := s.openRows(m.t.Context(), ArchiveRequest{Bucket: m.bucket, ShareCount: 2}, 0, func(*pointRows) error { return nil })
	require.NoError(m.t, err)
	require.NoError(m.t, rows.changes.Close())
	return rows.point.NextAutoIncrements[1]
}

func TestCounterIgnoresRowsOfAnEarlierType(t *testing.T) {
	m := newArchiveModel(t, 0)
	m.addSegment(10, 1, 0)
	m.addBackup(m.position)
	m.addSegment(10, 1, 0)
	builder := &archive.SegmentBuilder{Catalog: m.catalog}
	for key, row := range m.states[len(m.states)-1] {
		builder.AddCommit(5, nil, []changefeed.Change{{Key: []byte(key), OldRow: row}})
	}
	m.states = append(m.states, nil)
	m.publishSegment(builder)
	m.addCatalogChange(func(table *protocol.Table) {
		table.Columns[amountIndex].Type.Unsigned, table.Columns[amountIndex].AutoIncrement = true, true
	})
	require.Zero(t, m.readCounter())
}

func TestCounterWithoutACheckpointExceedsTheRowsOfTheBackup(t *testing.T) {
	for seed := range uint64(4) {
		m := newArchiveModel(t, seed)
		m.addSegment(50, 2, 0)
		m.addBackup(m.position)
		m.addCatalogChange(func(table *protocol.Table) { table.Columns[amountIndex].AutoIncrement = true })
		var highest uint64
		for _, row := range m.selectRows(2, nil, 1) {
			value, err := m.catalog.GetTableByID(1).DecodeColumn(row, amountIndex)
			require.NoError(t, err)
			highest = max(highest, value.Uint())
		}
		require.Equal(t, highest+1, m.readCounter())
	}
}
