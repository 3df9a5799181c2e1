package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Writer 1 inserts x and y. Writer 2 replaces x by a key that the list watches. Writer 3 is unrelated or later.
func TestListShowsWriterOfKeyThatAShownWriterReplaced(t *testing.T) {
	t.Parallel()
	watched := &watchedRow{Row: Row{Key: []byte("moved x")}}
	table := &rowTable{rows: map[string]*watchedRow{"moved x": watched}, writes: map[string][]rowWrite{
		"moved x": {{writer: 2}}, "x": {{writer: 1}, {writer: 2}, {writer: 3}}, "y": {{writer: 1}}, "z": {{writer: 3}},
	}}
	tracker := writerTracker{checks: []*phantomCheck{{byWriter: map[protocol.WriterID][]phantom{
		1: {{key: []byte("y")}}, 3: {{key: []byte("z")}},
	}}}}
	require.Equal(t, []phantom{{key: []byte("y")}}, tracker.findMissingRows(table, []listEntry{{row: watched}}, nil))
}
