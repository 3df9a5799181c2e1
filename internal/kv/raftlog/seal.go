package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// The seal file is one block that starts with: record number (8) | CRC32C of it (4).
const (
	sealFileName = "seal"
	sealBytes    = 12
)

// seal holds the number of a synced record, outside the segments. The segments alone cannot
// distinguish damage to their end from a write that a crash interrupted.
//
// Invariant: a number is written only after its record is synced, so a log that ends
// before it is damaged.
type seal struct {
	file         vfs.File // Nil while the disk has no space for it.
	recordNumber uint64
	// idleRecordNumber is the last record at the previous SealIfIdle.
	idleRecordNumber uint64
}

func (d *segmentDirectory) getSealPath() string {
	return d.options.FS.PathJoin(d.options.Directory, sealFileName)
}

// verifySeal fails if a record above lastRecordNumber was sealed. A missing or damaged seal
// is ignored, since it holds no data. One on a bad sector is removed, and openSeal replaces it.
func (d *segmentDirectory) verifySeal(lastRecordNumber uint64) error {
	file, err := d.options.FS.Open(d.getSealPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, sealBytes))
	if errors.Is(err, syscall.EIO) {
		return d.options.FS.Remove(d.getSealPath())
	} else if len(content) < sealBytes || binary.LittleEndian.Uint32(content[8:]) != computeChecksum(content[:8]) {
		return err
	}
	if sealedNumber := binary.LittleEndian.Uint64(content); sealedNumber > lastRecordNumber {
		return fmt.Errorf("%w: it ends at record %d, and %s shows that record %d was synced",
			ErrCorrupt, lastRecordNumber, d.getSealPath(), sealedNumber)
	}
	return nil
}

// openSeal allocates the file if needed, so that a later write needs no disk space.
// It returns ErrDiskFull if there is none.
func (l *Log) openSeal() (err error) {
	d, s := l.directory, &l.writer.seal
	if s.file != nil {
		return nil
	}
	if info, err := d.options.FS.Stat(d.getSealPath()); err != nil || info.Size() < blockBytes {
		if err := d.writeZeros(d.getSealPath(), 0, blockBytes); err != nil {
			return err
		}
		if err := osutil.SyncDirectory(d.options.FS, d.options.Directory); err != nil {
			return err
		}
	}
	s.file, err = d.options.FS.OpenReadWrite(d.getSealPath(), writeCategory)
	return err
}

// SealIfIdle seals the log if nothing was written since its previous call.
func (l *Log) SealIfIdle() error {
	select {
	case l.writeLock <- struct{}{}:
		defer l.unlockWriter()
	default:
		return nil
	}
	if w := &l.writer; w.seal.idleRecordNumber != w.lastRecordNumber {
		w.seal.idleRecordNumber = w.lastRecordNumber
		return nil
	}
	return l.writeSeal()
}

// writeSeal seals all records. The caller holds writeLock.
func (l *Log) writeSeal() error {
	w := &l.writer
	if w.failure != nil || w.seal.file == nil || w.seal.recordNumber == w.lastRecordNumber {
		return nil //nolint:nilerr // Write reports the failure.
	}
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, sealBytes), w.lastRecordNumber)
	_, err := w.seal.file.WriteAt(binary.LittleEndian.AppendUint32(content, computeChecksum(content)), 0)
	if err == nil {
		err = w.seal.file.SyncData()
	}
	if err != nil {
		return l.failWriter(err)
	}
	w.seal.recordNumber = w.lastRecordNumber
	return nil
}
