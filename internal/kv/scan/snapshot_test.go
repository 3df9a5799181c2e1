package scan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A pin may lack committed writes outside the snapshot's spans.
func TestSnapshotCoversOnlyReadsWithinItsSpans(t *testing.T) {
	t.Parallel()
	s := spanSet{{Start: "c", End: "e"}, {Start: "g", End: "p"}}
	for span, isCovered := range map[kvclient.KeySpan]bool{
		{Start: "c", End: "e"}: true, {Start: "d", End: "dd"}: true, {Start: "h", End: "p"}: true, {Start: "h", End: "z"}: false, {Start: "b", End: "d"}: false, {Start: "c", End: "ee"}: false, {Start: "c", End: "h"}: false, {Start: "e", End: "g"}: false,
	} {
		scan := &protocol.ScanRequest{Selection: &protocol.Selection{Start: []byte(span.Start), End: []byte(span.End)}}
		assert.Equal(t, isCovered, s.findMissingKey(&protocol.ReadRequest{Key: []byte(span.Start), Scan: scan}) == nil, span)
	}
	assert.Equal(t, [][]byte{[]byte("c"), []byte("e"), []byte("g"), []byte("p")}, s.listSpanBounds(kvclient.KeySpan{Start: "d", End: "k"}))
	assert.Equal(t, [][]byte{[]byte("g"), []byte("p")}, s.listSpanBounds(kvclient.KeySpan{Start: "k", End: "p"}))
	for key, isCovered := range map[string]bool{"b": false, "c": true, "dz": true, "e": false, "g": true, "z": false} {
		assert.Equal(t, isCovered, s.findMissingKey(&protocol.ReadRequest{Key: []byte(key)}) == nil, key)
		assert.Equal(t, isCovered, s.findMissingKey(&protocol.ReadRequest{Key: []byte("c"), MoreKeys: [][]byte{[]byte(key)}}) == nil, key)
	}
}
