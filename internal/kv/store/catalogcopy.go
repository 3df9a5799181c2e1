package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A catalog record is a protocol.CatalogCopy and its big-endian CRC-32.
const (
	// The primary and the secondary file each hold the big-endian length of a record, the record, and padding.
	primaryCatalogFileName   = "catalog-1"
	secondaryCatalogFileName = "catalog-2"
	// legacyCatalogFileName holds only a record. Older releases wrote it.
	legacyCatalogFileName = "catalog"

	catalogLengthBytes = 4
	// minCatalogPaddingBytes is how much a record can always grow on a full disk.
	minCatalogPaddingBytes = 16 << 10
)

// catalogCopyFile orders the accesses to the store's catalog copy.
//
// A save overwrites both files in place, one after the other, so it needs no free space. Every valid
// file is thus at least as new as the last acknowledged save, and a crash tears only one of them.
type catalogCopyFile struct {
	config  *Config
	lock    chan struct{}                // A semaphore, since it is held across I/O.
	version *protocol.CatalogCopyVersion // Of the last write, or nil unless it succeeded. Guarded by lock.
}

// loadCopy returns nil if the store has never saved a copy.
func (f *catalogCopyFile) loadCopy() (*protocol.CatalogCopy, error) {
	primary, primaryErr := f.readCopy(primaryCatalogFileName)
	secondary, secondaryErr := f.readCopy(secondaryCatalogFileName)
	switch hasPrimary, hasSecondary := primaryErr == nil, secondaryErr == nil; {
	case hasPrimary && hasSecondary && secondary.Version.Compare(primary.Version) > 0:
		return secondary, nil
	case hasPrimary:
		return primary, nil
	case hasSecondary:
		return secondary, nil //nolint:nilerr // One valid file is enough.
	case !errors.Is(secondaryErr, fs.ErrNotExist):
		return nil, errors.Join(primaryErr, secondaryErr)
	}
	// No save has reached the secondary file, so this release has acknowledged none.
	legacy, err := f.readCopy(legacyCatalogFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return legacy, err
}

func (f *catalogCopyFile) readCopy(name string) (*protocol.CatalogCopy, error) {
	data, err := readFile(f.config.FS, f.getPath(name))
	if err != nil {
		return nil, err
	}
	if name != legacyCatalogFileName {
		if len(data) < catalogLengthBytes || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-catalogLengthBytes) {
			return nil, fmt.Errorf("%s is shorter than its record", f.getPath(name))
		}
		data = data[catalogLengthBytes:][:binary.BigEndian.Uint32(data)]
	}
	end := len(data) - crc32.Size
	if end <= 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s has a wrong checksum", f.getPath(name))
	}
	stored := &protocol.CatalogCopy{}
	return stored, stored.UnmarshalVT(data[:end])
}

func (f *catalogCopyFile) saveCopy(received *protocol.CatalogCopy) error {
	isSynced, names := f.version != nil, []string{primaryCatalogFileName, secondaryCatalogFileName}
	if isSynced && received.Version.Compare(f.version) < 0 {
		return nil
	}
	if !isSynced {
		// A damaged copy is replaced. A newer one is written again, since its save may have been interrupted.
		if stored, err := f.loadCopy(); err == nil && stored.GetVersion().Compare(received.Version) > 0 {
			received = stored
		}
		if _, err := f.readCopy(secondaryCatalogFileName); err != nil {
			if _, err := f.readCopy(primaryCatalogFileName); err == nil {
				names[0], names[1] = names[1], names[0] // The only valid file is overwritten last.
			}
		}
		// The last file has to survive a torn write of the first.
		if err := f.syncIfPresent(names[1]); err != nil {
			return err
		}
	}
	record, err := received.MarshalVT()
	if err != nil {
		return err
	}
	record = binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	data := append(binary.BigEndian.AppendUint32(nil, uint32(len(record))), record...)
	f.version = nil
	for _, name := range names {
		if err = f.overwriteFile(name, data); err == nil && !isSynced {
			err = osutil.SyncDirectory(f.config.FS, f.config.Directory)
		}
		if err != nil {
			return err
		}
	}
	if err := f.config.FS.Remove(f.getPath(legacyCatalogFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.version = received.Version
	return nil
}

func (f *catalogCopyFile) syncIfPresent(name string) error {
	file, err := f.config.FS.Open(f.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// overwriteFile writes data at the start of a file and syncs it. It extends the padding if the disk has space.
func (f *catalogCopyFile) overwriteFile(name string, data []byte) (err error) {
	file, err := f.config.FS.OpenReadWrite(f.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if paddingBytes := max(minCatalogPaddingBytes, len(data)/4); info.Size() < int64(len(data)+paddingBytes) {
		if _, err := file.WriteAt(make([]byte, paddingBytes), info.Size()); err != nil && !isDiskFullError(err) {
			return err
		}
	}
	return file.Sync()
}

func (f *catalogCopyFile) getPath(name string) string {
	return f.config.FS.PathJoin(f.config.Directory, name)
}
