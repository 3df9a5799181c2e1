package binlog

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsPast4GiBReportTheHighestPosition(t *testing.T) {
	var positions []uint32
	w := eventWriter{offset: math.MaxUint32 - 30, send: func(event []byte) error {
		positions = append(positions, binary.LittleEndian.Uint32(event[13:]))
		return nil
	}}
	for range 3 {
		require.NoError(t, w.endEvent(xidEvent, 0, w.beginEvent()))
	}
	require.Equal(t, []uint32{math.MaxUint32 - 7, math.MaxUint32, math.MaxUint32}, positions)
}
