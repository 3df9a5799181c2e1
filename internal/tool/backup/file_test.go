package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func writeTestBackup(t *testing.T, row string) (directory string) {
	directory = t.TempDir()
	w, err := createFile(filepath.Join(directory, "000000.rows"), dataFormatVersion)
	require.NoError(t, err)
	require.NoError(t, w.writeRecord(20, []byte(row)))
	checksum, err := w.close()
	require.NoError(t, err)
	require.NoError(t, writeManifest(directory, &protocol.BackupManifest{Catalog: &protocol.Catalog{}, Files: []*protocol.BackupFile{{Name: "000000.rows", Sha256: checksum}}}))
	return directory
}

func TestVerifyDetectsEveryChangedByteAndTruncation(t *testing.T) {
	directory := writeTestBackup(t, "row")
	for _, name := range []string{manifestName, "000000.rows"} {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range original {
			changed := bytes.Clone(original)
			changed[offset] ^= 1
			for _, content := range [][]byte{changed, original[:offset]} {
				require.NoError(t, os.WriteFile(path, content, 0o600))
				_, err := Verify(t.Context(), directory)
				require.ErrorContains(t, err, name, "offset %d", offset)
			}
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	_, err := Verify(t.Context(), directory)
	require.NoError(t, err)
}

func TestVerifyRefusesForeignAndUnfinishedBackups(t *testing.T) {
	directory := writeTestBackup(t, "row")
	require.NoError(t, os.Rename(filepath.Join(writeTestBackup(t, "other"), "000000.rows"), filepath.Join(directory, "000000.rows")))
	_, err := Verify(t.Context(), directory)
	require.ErrorContains(t, err, "belongs to another backup")

	path := filepath.Join(directory, manifestName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[headerBytes-1] = 99
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = Verify(t.Context(), directory)
	require.ErrorContains(t, err, "format version 99")

	require.NoError(t, os.Remove(path))
	_, err = Verify(t.Context(), directory)
	require.ErrorContains(t, err, "did not finish")
}

func FuzzReadRecords(f *testing.F) {
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(windowBytes))
	require.NoError(f, err)
	f.Add([]byte("\x14\x03row\x15\x00"))
	f.Add([]byte("\x14\xff\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, records []byte) {
		byteCount := 0
		_ = readRecords(bytes.NewReader(encoder.EncodeAll(records, nil)), 1024, func(_ uint32, data []byte) error {
			byteCount += 2 + len(data)
			return nil
		})
		require.LessOrEqual(t, byteCount, len(records))
	})
}
