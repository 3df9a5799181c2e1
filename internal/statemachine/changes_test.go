package statemachine

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

func TestChangeLogListsAllKeysOrNone(t *testing.T) {
	var log changeLog
	var keys [][]byte
	var cursors []*protocol.ChangeCursor
	for index := range uint64(20000) {
		keys, cursors = append(keys, binary.BigEndian.AppendUint64(nil, index)), append(cursors, log.getCursor())
		log.addKey(keys[index], 0)
	}
	for index := 0; index < len(keys); index += 97 {
		listed, isKnown := log.listKeys(cursors[index])
		if isRecent := (len(keys)-index)*9 <= maxChangeSegmentBytes; isKnown || isRecent {
			require.Equal(t, keys[index:], listed)
		}
	}
	for _, cursor := range []*protocol.ChangeCursor{nil, cursors[0], new(changeLog).getCursor(), {LogId: cursors[0].LogId, Position: 1 << 40}} {
		_, isKnown := log.listKeys(cursor)
		require.False(t, isKnown, "cursor %v", cursor)
	}
}

func FuzzChangeCursor(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 3}, uint64(1))
	f.Fuzz(func(t *testing.T, key []byte, position uint64) {
		var log changeLog
		cursor := log.getCursor()
		log.addKey(key, 0)
		cursor.Position = position
		if listed, _ := log.listKeys(cursor); position == 0 {
			require.Equal(t, string(key), string(listed[0]))
		}
	})
}
