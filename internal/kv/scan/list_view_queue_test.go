package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// A follower has applied an update at timestamp 30, and then a two-phase commit whose primary's timestamp is 20.
func TestViewAppliesChangesOfOneRowInLogOrder(t *testing.T) {
	t.Parallel()
	key := []byte("key")
	newerRow := newViewRow(key, key, []byte("newer"))
	for name, test := range map[string]struct {
		committed *viewRow
		expected  []*viewRow
	}{"update": {newerRow, []*viewRow{newerRow}}, "delete": {newViewRow(key, nil, nil), nil}} {
		queue, rows := viewQueue{}, viewRows{byKey: map[string]*viewRow{}}
		queue.addChange(viewChange{row: newViewRow(key, key, []byte("older")), earliest: 10, latest: 30})
		queue.addChange(viewChange{row: test.committed, earliest: 15, latest: 20, isExact: true, writerID: 1})
		for _, timestamp := range []hlc.Timestamp{25, 35} {
			queue.applyChanges(&rows, timestamp)
			require.ElementsMatch(t, test.expected, rows.sorted, "%s, timestamp %d", name, timestamp)
		}
	}
}
