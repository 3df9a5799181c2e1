package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// An undo record holds the value that a commit has replaced:
//
//	local group prefix | 'u' | generation | escaped key | 0x00 0x01 | commit timestamp
//
// Its value is empty if the key was absent, and otherwise presentTag followed by the old value.
// Escaping turns 0x00 into 0x00 0xff, so records sort by key even if one key is a prefix of another.
const (
	generationPrefixLength = hashvector.GroupPrefixLength + 2
	keyTerminator          = "\x00\x01"
	timestampLength        = 8
	presentTag             = 1
)

// Generation selects one of the GenerationCount spans of undo records. A partition
// writes to one of them, and deletes the other as a whole.
type Generation uint8

// GenerationCount is the number of generations.
const GenerationCount = 2

// GetUndoSpan returns the span of a generation's undo records for the keys in span.
func GetUndoSpan(generation Generation, span Span) Span {
	return Span{Start: appendUndoBound(nil, generation, span.Start), End: appendUndoBound(nil, generation, span.End)}
}

// appendUndoBound appends the position between the undo records of key and those of all lower keys.
func appendUndoBound(buffer []byte, generation Generation, key []byte) []byte {
	buffer = append(hashvector.AppendGroupPrefix(buffer, hashvector.LocalGroupID), 'u', byte(generation))
	for _, keyByte := range key {
		if buffer = append(buffer, keyByte); keyByte == 0 {
			buffer = append(buffer, 0xff)
		}
	}
	return buffer
}

func appendUndoKey(buffer []byte, generation Generation, key []byte, timestamp hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(append(appendUndoBound(buffer, generation, key), keyTerminator...), uint64(timestamp))
}

// appendRecordedKey appends the key whose old value is saved at undoKey.
func appendRecordedKey(buffer, undoKey []byte) []byte {
	escaped := undoKey[generationPrefixLength : len(undoKey)-len(keyTerminator)-timestampLength]
	for index := 0; index < len(escaped); index++ {
		if buffer = append(buffer, escaped[index]); escaped[index] == 0 {
			index++
		}
	}
	return buffer
}

func getUndoTimestamp(undoKey []byte) hlc.Timestamp {
	return hlc.Timestamp(binary.BigEndian.Uint64(undoKey[len(undoKey)-timestampLength:]))
}

func haveEqualRecordedKeys(leftUndoKey, rightUndoKey []byte) bool {
	return bytes.Equal(leftUndoKey[:len(leftUndoKey)-timestampLength], rightUndoKey[:len(rightUndoKey)-timestampLength])
}

// UndoWriter adds undo records to batches. The zero value is ready for use by one goroutine.
type UndoWriter struct{ undoKey []byte }

// AddRecord saves that key had oldValue, which is nil for an absent key, before the commit at timestamp.
// The caller adds at most one record for each key and timestamp.
func (w *UndoWriter) AddRecord(batch *Batch, generation Generation, key []byte, timestamp hlc.Timestamp, oldValue []byte) error {
	w.undoKey = appendUndoKey(w.undoKey[:0], generation, key, timestamp)
	if oldValue == nil {
		return batch.Set(w.undoKey, nil, nil)
	}
	operation := batch.SetDeferred(len(w.undoKey), 1+len(oldValue))
	copy(operation.Key, w.undoKey)
	operation.Value[0] = presentTag
	copy(operation.Value[1:], oldValue)
	return operation.Finish()
}
