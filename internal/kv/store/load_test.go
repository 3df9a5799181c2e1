package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

func TestListOnAPieceOfOneHashIsNoDivisibleLoad(t *testing.T) {
	layout, r := hashvector.NewLayout(2), &replica{}
	start := make([]byte, hashvector.GetVectorLength(layout))
	selection := &protocol.Selection{Start: start, End: hashvector.GetPrefixEnd(start)}
	r.state.Store(&protocol.ReplicaState{Partition: &protocol.Descriptor{Layout: layout, Start: start, End: selection.End}})
	r.recordRead(&protocol.ReadRequest{Key: start, Scan: &protocol.ScanRequest{Selection: selection}, List: &protocol.ListStep{}}, 0, 0)
	load := r.getTracker().Report(time.Now().Add(time.Second))
	require.Positive(t, load.GetScanLoad())
	require.Zero(t, hotspot.GetReadLoad(load))
}
