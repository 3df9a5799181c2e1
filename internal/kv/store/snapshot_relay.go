package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

var errRelayAborted = errors.New("the copy that was being relayed has failed")

// relay serves the table files of a snapshot to the move's later learners while the first
// learner writes them. All learners then finish together, the overloaded voters send each row
// once, and only one store pays for building the files. See journal/stop-and-stream.md.
type relay struct {
	state   *protocol.ReplicaState
	applied *protocol.AppliedState

	mu         sync.Mutex // Guards the fields below, and those of each file.
	files      []*relayFile
	isComplete bool
	isAborted  bool
	rowBytes   int64
	changed    chan struct{} // Closed at the next change; nil while nobody waits.
	// referenceCount counts the pull and the sessions. The last one closes the files.
	referenceCount int
}

// relayFile is a table file whose writes become visible to the relay's sessions.
type relayFile struct {
	vfs.File
	relay  *relay
	reader vfs.File // Stays readable after an ingest has taken the file.
	// checksum is computed from memory, so that a faulty disk cannot damage every replica.
	checksum  uint32
	byteCount uint64
}

func newRelay(header *protocol.SnapshotResponse) *relay {
	return &relay{state: header.State, applied: header.Applied, referenceCount: 1}
}

func (r *relay) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if change(); r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

// addFile ends the previous file. It takes two handles of the next, and returns the one to write to.
func (r *relay) addFile(writer, reader vfs.File) vfs.File {
	file := &relayFile{File: writer, relay: r, reader: reader}
	r.update(func() { r.files = append(r.files, file) })
	return file
}

func (f *relayFile) Write(data []byte) (int, error) {
	checksum := crc32.Update(f.checksum, crc32.IEEETable, data) // Write may modify data.
	byteCount, err := f.File.Write(data)
	if err == nil {
		f.relay.update(func() { f.checksum, f.byteCount = checksum, f.byteCount+uint64(byteCount) })
	}
	return byteCount, err
}

// complete ends the last file.
func (r *relay) complete(rowBytes int64) {
	r.update(func() { r.isComplete, r.rowBytes = true, rowBytes })
}

// endPull fails the sessions of an incomplete relay, and drops the pull's reference.
func (r *relay) endPull() {
	r.update(func() { r.isAborted = !r.isComplete })
	r.close()
}

// addReference returns false if the files are closed.
func (r *relay) addReference() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.referenceCount > 0 {
		r.referenceCount++
	}
	return r.referenceCount > 0
}

// close implements snapshotReader.
func (r *relay) close() {
	r.mu.Lock()
	r.referenceCount--
	isLast := r.referenceCount == 0
	r.mu.Unlock()
	if isLast {
		for _, file := range r.files {
			_ = file.reader.Close() // It was only read.
		}
	}
}

// readChunk implements snapshotReader. It waits until the requested file has more bytes or ends.
func (r *relay) readChunk(ctx context.Context, request *protocol.SnapshotRequest, reply *snapshotReply) error {
	for {
		r.mu.Lock()
		index, offset := int(request.FileIndex), request.FileOffset
		if r.isAborted {
			r.mu.Unlock()
			return errRelayAborted
		}
		var file relayFile
		if index < len(r.files) {
			file = *r.files[index]
		}
		isLastFile, rowBytes := index+1 >= len(r.files), r.rowBytes
		isWritten := r.isComplete || !isLastFile
		if r.changed == nil {
			r.changed = make(chan struct{})
		}
		changed := r.changed
		r.mu.Unlock()

		if offset > file.byteCount || file.reader == nil && (index > 0 || isWritten) {
			return fmt.Errorf("the snapshot has no offset %d in file %d", offset, index)
		}
		if offset < file.byteCount || isWritten {
			byteCount := min(file.byteCount-offset, uint64(request.ChunkBytes))
			reply.encoded = slices.Grow(reply.encoded[:0], int(byteCount))[:byteCount]
			reply.File = &protocol.FileChunk{Data: reply.encoded}
			if isWritten && offset+byteCount == file.byteCount {
				reply.File.End = &protocol.FileEnd{Checksum: file.checksum, IsLastFile: isLastFile, RowBytes: rowBytes}
			}
			if readCount, err := file.reader.ReadAt(reply.encoded, int64(offset)); readCount < len(reply.encoded) {
				return err
			}
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
