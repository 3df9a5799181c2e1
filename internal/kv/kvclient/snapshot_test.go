package kvclient

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A pin may lack committed writes outside the snapshot's spans.
func TestSnapshotCoversOnlyReadsWithinItsSpans(t *testing.T) {
	t.Parallel()
	s := &snapshot{spans: []keySpan{{"c", "e"}, {"g", "p"}}}
	partition := &protocol.Descriptor{Start: []byte("a"), End: []byte("k")}
	for span, isCovered := range map[keySpan]bool{
		{"c", "e"}: true, {"d", "dd"}: true, {"h", "z"}: true, {"b", "d"}: false, {"c", "ee"}: false, {"c", "h"}: false, {"e", "g"}: false,
	} {
		scan := &protocol.ScanRequest{Selection: &protocol.Selection{Start: []byte(span.start), End: []byte(span.end)}}
		assert.Equal(t, isCovered, s.coversRead(&protocol.ReadRequest{Key: []byte(span.start), Scan: scan}, partition), span)
	}
	assert.Equal(t, [][]byte{[]byte("c"), []byte("e"), []byte("g"), []byte("p")}, s.listSpanBounds(keySpan{"d", "k"}))
	assert.Equal(t, [][]byte{[]byte("g"), []byte("p")}, s.listSpanBounds(keySpan{"k", "p"}))
	for key, isCovered := range map[string]bool{"b": false, "c": true, "dz": true, "e": false, "g": true, "z": true} {
		assert.Equal(t, isCovered, s.coversRead(&protocol.ReadRequest{Key: []byte(key)}, partition), key)
		assert.Equal(t, isCovered, s.coversRead(&protocol.ReadRequest{Key: []byte("c"), MoreKeys: [][]byte{[]byte(key)}}, partition), key)
	}
}
