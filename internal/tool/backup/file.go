package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Every file of a backup is:
//
//	magic | format version (4 bytes, big-endian) | zstd stream of records | SHA-256 of all of the above
//
// A record is a tag and a length, both as uvarints, and that many bytes. In a
// data file the tag is a table id and the bytes are an encoded row. The manifest
// has one record, a BackupManifest, which lists the checksums of the data files.
//
// The manifest's format version is the cluster version of its catalog, so a release
// refuses the definitions and accounts that it would misread.
const (
	magic             = "hotsplit backup\n"
	headerBytes       = len(magic) + 4
	dataFormatVersion = clusterversion.V1
	manifestName      = "MANIFEST"
	maxManifestBytes  = 256 << 20
	windowBytes       = 1 << 20
)

// fileWriter writes one file. The caller must call close.
type fileWriter struct {
	file    *os.File
	hasher  hash.Hash
	encoder *zstd.Encoder
	record  []byte // Reused buffer.
}

// createFile refuses to overwrite. Only the owner may read a backup, which holds password hashes.
func createFile(path string, version clusterversion.Version) (*fileWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &fileWriter{file: file, hasher: sha256.New()}
	output := io.MultiWriter(file, w.hasher)
	if _, err = output.Write(binary.BigEndian.AppendUint32([]byte(magic), uint32(version))); err == nil {
		w.encoder, err = zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

func (w *fileWriter) writeRecord(tag uint32, data []byte) error {
	w.record = append(binary.AppendUvarint(binary.AppendUvarint(w.record[:0], uint64(tag)), uint64(len(data))), data...)
	_, err := w.encoder.Write(w.record)
	return err
}

// close completes and syncs the file, and returns its checksum.
func (w *fileWriter) close() ([]byte, error) {
	encodeErr := w.encoder.Close()
	checksum := w.hasher.Sum(nil)
	_, writeErr := w.file.Write(checksum)
	return checksum, errors.Join(encodeErr, writeErr, w.file.Sync(), w.file.Close())
}

// readFile verifies the file, and only then calls visit, if it is not nil, for
// each record. expectedChecksum may be nil. visit may keep the data.
func readFile(path string, expectedChecksum []byte, maxRecordBytes uint64, visit func(tag uint32, data []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	body, err := verifyFile(file, information.Size(), expectedChecksum)
	if err == nil && visit != nil {
		err = readRecords(body, maxRecordBytes, visit)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// verifyFile returns the compressed records.
func verifyFile(file io.ReaderAt, size int64, expectedChecksum []byte) (io.Reader, error) {
	header, stored := make([]byte, headerBytes), make([]byte, sha256.Size)
	contentBytes := size - sha256.Size
	if _, err := file.ReadAt(header, 0); err != nil || contentBytes < int64(headerBytes) || string(header[:len(magic)]) != magic {
		return nil, errors.New("not a hotsplit backup file, or truncated")
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); version == 0 || version > uint32(clusterversion.Latest) {
		return nil, fmt.Errorf("file has format version %d and this binary reads versions 1 to %d", version, clusterversion.Latest)
	}
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(file, 0, contentBytes)); err != nil {
		return nil, err
	}
	if _, err := file.ReadAt(stored, contentBytes); err != nil {
		return nil, err
	}
	if !bytes.Equal(hasher.Sum(nil), stored) {
		return nil, errors.New("checksum mismatch: the file is damaged or truncated")
	}
	if expectedChecksum != nil && !bytes.Equal(stored, expectedChecksum) {
		return nil, errors.New("checksum differs from the manifest's: the file belongs to another backup")
	}
	return io.NewSectionReader(file, int64(headerBytes), contentBytes-int64(headerBytes)), nil
}

func readRecords(compressed io.Reader, maxRecordBytes uint64, visit func(tag uint32, data []byte) error) error {
	decoder, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8*windowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	for reader := bufio.NewReader(decoder); ; {
		tag, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		length, lengthErr := binary.ReadUvarint(reader)
		if err = errors.Join(err, lengthErr); err != nil {
			return fmt.Errorf("decode record header: %w", err)
		}
		if length > maxRecordBytes || tag != uint64(uint32(tag)) {
			return fmt.Errorf("record with tag %d has %d bytes, the limit is %d", tag, length, maxRecordBytes)
		}
		data := make([]byte, length)
		if _, err := io.ReadFull(reader, data); err != nil {
			return fmt.Errorf("decode record: %w", err)
		}
		if err := visit(uint32(tag), data); err != nil {
			return err
		}
	}
}

// ReadDataFile verifies a file of the backup in directory, and then calls visit, unless it is nil, for each row.
func ReadDataFile(directory string, file *protocol.BackupFile, visit func(tableID uint32, row []byte) error) error {
	// Increments of cluster version 2 can together take a row past the limit.
	const maxRowBytes = rowcodec.MaxRowBytes + catalog.MaxColumnCount*rowcodec.MaxNumberBytes
	return readFile(filepath.Join(directory, file.Name), file.Sha256, maxRowBytes, visit)
}

// writeManifest completes a backup: a directory without a manifest is never restored.
func writeManifest(directory string, manifest *protocol.BackupManifest) error {
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	// The data files must be durable before the manifest can be.
	if err := osutil.SyncDirectory(vfs.Default, directory); err != nil {
		return err
	}
	w, err := createFile(filepath.Join(directory, manifestName), clusterversion.Decode(manifest.Catalog.ClusterVersion))
	if err != nil {
		return err
	}
	writeErr := w.writeRecord(0, encoded)
	_, closeErr := w.close()
	return errors.Join(writeErr, closeErr, osutil.SyncDirectory(vfs.Default, directory), osutil.SyncDirectory(vfs.Default, filepath.Dir(filepath.Clean(directory))))
}

// Verify checks the checksum of every file of the backup in directory, and returns its manifest.
func Verify(ctx context.Context, directory string) (*protocol.BackupManifest, error) {
	manifest := &protocol.BackupManifest{}
	err := readFile(filepath.Join(directory, manifestName), nil, maxManifestBytes, func(_ uint32, data []byte) error { return manifest.UnmarshalVT(data) })
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: it is not a backup, or the backup did not finish", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	if manifest.Catalog == nil {
		return nil, fmt.Errorf("the manifest in %s has no catalog", directory)
	}
	return manifest, parallel.ForEach(ctx, manifest.Files, runtime.GOMAXPROCS(0), func(_ context.Context, file *protocol.BackupFile) error {
		if !filepath.IsLocal(file.Name) {
			return fmt.Errorf("the manifest names the file %q outside %s", file.Name, directory)
		}
		return ReadDataFile(directory, file, nil)
	})
}
