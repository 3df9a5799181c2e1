package osutil

import "github.com/cockroachdb/pebble/v2/vfs"

// SyncingWriter is a file for which one call is cheaper than WriteAt and SyncData. Calls must not overlap.
type SyncingWriter interface {
	WriteAtAndSync(data []byte, offset int64) error
}

// WriteAtAndSync makes data durable at offset of file.
func WriteAtAndSync(file vfs.File, data []byte, offset int64) error {
	if writer, isWriter := file.(SyncingWriter); isWriter {
		return writer.WriteAtAndSync(data, offset)
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
