package store

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func openCatalogCopyFile(disk *simdisk.Disk) *catalogCopyFile {
	return &catalogCopyFile{config: &Config{FS: disk, Directory: "/"}}
}

// newCatalogCopy returns a copy of about sizeBytes in which every sector depends on sequence.
func newCatalogCopy(sequence uint64, sizeBytes int) *protocol.CatalogCopy {
	return &protocol.CatalogCopy{
		Version: &protocol.CatalogCopyVersion{Sequence: sequence},
		Stores:  []*protocol.NodeAddress{{Address: strings.Repeat(string(rune('a'+sequence%26)), sizeBytes)}},
	}
}

func loadCopySequence(t *testing.T, disk *simdisk.Disk) uint64 {
	stored, err := openCatalogCopyFile(disk).loadCopy()
	require.NoError(t, err)
	return stored.GetVersion().GetSequence()
}

func TestCatalogCopySurvivesRepeatedPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 50 {
			disk, acknowledged := simdisk.New(), uint64(0)
			disk.SetFaults(simdisk.Faults{SyncDelay: time.Millisecond})
			for sequence := uint64(1); sequence < 20; sequence++ {
				result, file := make(chan error, 1), openCatalogCopyFile(disk)
				go func() { result <- file.saveCopy(newCatalogCopy(sequence, 10_000)) }()
				if time.Sleep(rand.N(10 * time.Millisecond)); len(result) > 0 {
					acknowledged = sequence
				}
				disk = disk.CloneAfterPowerLoss(0.5)
				require.NoError(t, <-result)
				require.GreaterOrEqual(t, loadCopySequence(t, disk), acknowledged)
			}
		}
	})
}

func TestDamagedCatalogFileNeverYieldsAnOlderCopy(t *testing.T) {
	names := []string{primaryCatalogFileName, secondaryCatalogFileName}
	for index, name := range names {
		disk := simdisk.New()
		for _, sequence := range []uint64{1, 3, 2} {
			require.NoError(t, openCatalogCopyFile(disk).saveCopy(newCatalogCopy(sequence, 100)))
		}
		require.NoError(t, writeFile(disk, "/", name, make([]byte, 100)))
		require.EqualValues(t, 3, loadCopySequence(t, disk))
		require.NoError(t, writeFile(disk, "/", names[1-index], nil))
		_, err := openCatalogCopyFile(disk).loadCopy()
		require.Error(t, err)
	}
}

func TestCatalogCopyOnFullDisk(t *testing.T) {
	disk := simdisk.New()
	file := openCatalogCopyFile(disk)
	record, err := newCatalogCopy(1, 100).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, writeFile(disk, "/", legacyCatalogFileName, binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))))
	disk.SetFaults(simdisk.Faults{IsFull: true})
	require.True(t, isDiskFullError(file.saveCopy(newCatalogCopy(2, 100))))
	require.EqualValues(t, 1, loadCopySequence(t, disk))

	disk.SetFaults(simdisk.Faults{})
	require.NoError(t, file.saveCopy(newCatalogCopy(3, 100)))
	disk.SetFaults(simdisk.Faults{IsFull: true})
	require.NoError(t, file.saveCopy(newCatalogCopy(4, minCatalogPaddingBytes)))
	require.True(t, isDiskFullError(file.saveCopy(newCatalogCopy(5, 4*minCatalogPaddingBytes))))
	require.EqualValues(t, 4, loadCopySequence(t, disk))
	require.NoError(t, file.saveCopy(newCatalogCopy(6, 100)))
	require.EqualValues(t, 6, loadCopySequence(t, disk.CloneAfterPowerLoss(0)))
}

func FuzzReadCatalogCopy(f *testing.F) {
	f.Add([]byte{0, 0, 0, 5, 1, 2, 3, 4, 5})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := simdisk.New()
		require.NoError(t, openCatalogCopyFile(disk).saveCopy(newCatalogCopy(1, 100)))
		require.NoError(t, writeFile(disk, "/", primaryCatalogFileName, data))
		require.EqualValues(t, 1, loadCopySequence(t, disk))
	})
}
