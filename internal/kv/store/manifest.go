package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A MANIFEST consists of chunks: masked CRC-32C (4 bytes) | length (2 bytes) | type (1 byte) | payload.
// The checksum covers the type and the payload.
const (
	chunkHeaderBytes = 7
	fullChunkType    = 1
	firstChunkType   = 2
	checksumRotation = -15
	checksumOffset   = 0xa282ead8
)

// checkManifest fails if a record of the current MANIFEST is invalid and another one follows. Pebble
// would take it for the end of the file, and delete the table files that the later records name.
//
// It also fails if db, which may be nil, has table files and only the first record is valid. That one lists the files without
// their sequence numbers, so Pebble would reuse those, and old values would hide newer ones.
func checkManifest(db *pebble.DB, fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return err
	}
	data, err := readFile(fileSystem, description.ManifestFilename)
	if err != nil {
		return err
	}
	if offset, isDamaged := findDamagedRecord(data); isDamaged {
		return fmt.Errorf("%s has an invalid record at offset %d: %w", description.ManifestFilename, offset, pebble.ErrCorruption)
	}
	if db != nil && db.Metrics().Total().TablesCount > 0 && !hasSecondRecord(data) {
		return fmt.Errorf("%s has lost its second record: %w", description.ManifestFilename, pebble.ErrCorruption)
	}
	return nil
}

// hasSecondRecord is true of every MANIFEST but a new database's: Pebble syncs two records before it uses another.
func hasSecondRecord(data []byte) bool {
	reader := record.NewReader(bytes.NewReader(data), 0)
	return skipRecord(reader) == nil && skipRecord(reader) == nil //nolint:staticcheck // Each call reads another record.
}

// skipRecord reads the next record to verify its checksums.
func skipRecord(reader *record.Reader) error {
	payload, err := reader.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, payload)
	}
	return err
}

// findDamagedRecord accepts a torn last record. Pebble syncs each record before it writes the next.
func findDamagedRecord(data []byte) (offset int64, isDamaged bool) {
	reader := record.NewReader(bytes.NewReader(data), 0)
	for err := error(nil); err == nil; {
		offset = reader.Offset()
		if err = skipRecord(reader); errors.Is(err, io.EOF) {
			return 0, false
		}
	}
	// The padding before the invalid record's own first chunk is shorter than a header.
	for start := offset + chunkHeaderBytes; start < int64(len(data)); start++ {
		if isRecordStart(data[start:]) {
			return offset, true
		}
	}
	return 0, false
}

func isRecordStart(data []byte) bool {
	if len(data) < chunkHeaderBytes || (data[chunkHeaderBytes-1] != fullChunkType && data[chunkHeaderBytes-1] != firstChunkType) {
		return false
	}
	end := chunkHeaderBytes + int(binary.LittleEndian.Uint16(data[4:]))
	if end > len(data) {
		return false
	}
	checksum := crc32.Checksum(data[chunkHeaderBytes-1:end], crc32.MakeTable(crc32.Castagnoli))
	return binary.LittleEndian.Uint32(data) == bits.RotateLeft32(checksum, checksumRotation)+checksumOffset
}
