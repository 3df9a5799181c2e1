package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const damageKeyCount = 30

// loadPartitions flushes incompressible values to three partitions of ten keys, and returns them.
func (c *testCluster) loadPartitions() (values []string) {
	c.split(makeKey(10), 2)
	c.split(makeKey(20), 3)
	for number := range damageKeyCount {
		value := make([]byte, storage.TableBlockBytes)
		_, _ = rand.Read(value) // Never fails.
		values = append(values, string(value))
		c.put(makeKey(number), values[number])
	}
	for number := 0; number < damageKeyCount; number += 10 {
		c.expectEqualReplicas(makeKey(number))
	}
	for _, s := range c.stores {
		c.waitForTruncation(s)
	}
	return values
}

func (c *testCluster) expectValues(values []string) {
	for number, value := range values {
		c.expectValue(makeKey(number), value)
	}
	for number := 0; number < len(values); number += 10 {
		c.expectEqualReplicas(makeKey(number))
	}
}

func (c *testCluster) listTableFiles(index int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getDirectory(index), tablesDirectoryName, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	return paths
}

func (c *testCluster) editFile(path string, edit func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, edit(data), 0o600))
}

// findValue returns the table file of a stopped store that holds value, and an offset in the value.
func (c *testCluster) findValue(index int, value string) (path string, offset int) {
	for _, path := range slices.Backward(c.listTableFiles(index, "*.sst")) {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if offset := bytes.Index(data, []byte(value[100:132])); offset >= 0 {
			return path, offset
		}
	}
	c.t.Fatalf("no table file of store %d holds the value", index+1)
	return "", 0
}

// corruptValue flips a bit of value on a stopped store, and marks the store as a read of it does.
func (c *testCluster) corruptValue(index int, value string) {
	path, offset := c.findValue(index, value)
	c.editFile(path, func(data []byte) []byte { data[offset] ^= 1; return data })
	require.NoError(c.t, os.WriteFile(filepath.Join(c.getDirectory(index), corruptionFileName), nil, 0o600))
}

func (c *testCluster) getManifestPath(index int) string {
	return slices.Max(c.listTableFiles(index, "MANIFEST-*"))
}

func getFirstRecordBytes(manifest []byte) int {
	return chunkHeaderBytes + int(binary.LittleEndian.Uint16(manifest[4:]))
}

// tableDamages holds faults of the tables of a stopped store that has value.
var tableDamages = map[string]func(c *testCluster, index int, value string){
	"flipped bit in a table file": (*testCluster).corruptValue,
	"truncated table file": func(c *testCluster, index int, value string) {
		path, offset := c.findValue(index, value)
		require.NoError(c.t, os.Truncate(path, int64(offset)))
	},
	"missing table file": func(c *testCluster, index int, value string) {
		path, _ := c.findValue(index, value)
		require.NoError(c.t, os.Remove(path))
	},
	"flipped bit in the manifest": func(c *testCluster, index int, _ string) {
		c.editFile(c.getManifestPath(index), func(data []byte) []byte {
			data[getFirstRecordBytes(data)+chunkHeaderBytes+1] ^= 1
			return data
		})
	},
	"truncated manifest": func(c *testCluster, index int, _ string) {
		c.editFile(c.getManifestPath(index), func(data []byte) []byte { return data[:getFirstRecordBytes(data)] })
	},
	"missing manifest":        removeTableFiles("MANIFEST-*"),
	"missing manifest marker": removeTableFiles("marker.manifest.*"),
	"missing format marker":   removeTableFiles("marker.format-version.*"),
	"missing tables":          removeTableFiles("*"),
}

func removeTableFiles(pattern string) func(*testCluster, int, string) {
	return func(c *testCluster, index int, _ string) {
		for _, path := range c.listTableFiles(index, pattern) {
			require.NoError(c.t, os.Remove(path))
		}
	}
}

// waitForTruncation returns once no log of s starts at the creation of its partition.
func (c *testCluster) waitForTruncation(s *Store) {
	c.waitUntil("the logs are truncated", func() bool {
		require.NoError(c.t, s.flush(c.t.Context()))
		wait.Notify(s.maintenanceWakeup)
		return !slices.ContainsFunc(s.replicas.list(), func(r *replica) bool {
			stored, _ := s.log.GetState(r.id)
			return stored.BaseIndex <= initialIndex
		})
	})
}

// restartJoined starts a store as the command does, which first loads the identity.
func (c *testCluster) restartJoined(index int) {
	config := Config{}.withDefaults()
	identity := &protocol.StoreIdentity{ClusterId: 7, StoreId: uint64(index + 1), Address: c.addresses[index]}
	require.NoError(c.t, SaveIdentity(config.FS, c.getDirectory(index), identity))
	loaded, err := LoadIdentity(config.FS, c.getDirectory(index))
	require.NoError(c.t, err)
	require.Equal(c.t, identity.StoreId, loaded.GetStoreId())
	c.start(index)
}

func TestEveryStoreWithAnotherDamagedReplicaLosesNothing(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	values := c.loadPartitions()
	for index := range c.stores {
		c.stop(index)
		c.corruptValue(index, values[10*index+5])
	}
	for index := range c.stores {
		c.restartJoined(index)
	}
	c.expectValues(values)
	for _, s := range c.stores {
		require.True(t, s.hasQuarantinedFiles())
		require.EqualValues(t, 1, s.metrics.snapshotCount.Load())
	}
}

func TestDamagedTablesOfAMajorityAreCopiedFromTheLastStore(t *testing.T) {
	for name, damage := range tableDamages {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3, 3, nil)
			values := c.loadPartitions()
			for index := range 2 {
				c.stop(index)
				damage(c, index, values[15])
			}
			for index := range 2 {
				c.restartJoined(index)
			}
			c.expectValues(values)
		})
	}
}

func (c *testCluster) readTableFiles(index int) map[string]string {
	contents := map[string]string{}
	paths, err := filepath.Glob(filepath.Join(c.getDirectory(index), tablesDirectoryName, "*[^K]")) // All but LOCK.
	require.NoError(c.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		contents[path] = string(data)
	}
	return contents
}

func TestDamagedSoleCopyKeepsItsFiles(t *testing.T) {
	for name, damage := range tableDamages {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 1, nil)
			values, config := c.loadPartitions(), c.stores[0].config
			c.stop(0)
			undamaged := c.readTableFiles(0)
			damage(c, 0, values[15])
			damaged := c.readTableFiles(0)
			for range 2 {
				config.Server = transport.NewServer(config.Logger)
				_, err := Open(config)
				require.ErrorIs(t, err, ErrSoleCopyDamaged)
				require.Equal(t, damaged, c.readTableFiles(0))
			}
			for path, content := range undamaged {
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			}
			c.restartJoined(0)
			c.expectValues(values)
		})
	}
}

func TestSoleCopySurvivesADamagedOptionsFile(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	values := c.loadPartitions()
	c.stop(0)
	c.editFile(slices.Max(c.listTableFiles(0, "OPTIONS-*")), func(data []byte) []byte { clear(data[512:1024]); return data })
	c.restartJoined(0)
	require.True(t, c.stores[0].hasQuarantinedFiles(), "Pebble has accepted the file")
	c.expectValues(values)
}

func TestInterruptedSalvageLosesNothing(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"full disk": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst")
		},
		"before the copy is complete": isRenameOf(salvagedDirectoryName + ".tmp"),
		"before the tables move":      isRenameOf(tablesDirectoryName),
		"before the mark moves":       isRenameOf(corruptionFileName),
		"without any tables":          isRenameOf(salvagedDirectoryName),
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 1, nil)
			values, config := c.loadPartitions(), c.stores[0].config
			c.stop(0)
			require.NoError(t, writeFile(config.FS, config.Directory, corruptionFileName, nil))
			config.Server = transport.NewServer(config.Logger)
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing(operation) {
					return syscall.ENOSPC
				}
				return nil
			}))
			_, err := Open(config)
			require.ErrorIs(t, err, syscall.ENOSPC)
			c.restartJoined(0)
			c.expectValues(values)
		})
	}
}

func isRenameOf(name string) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpRename && filepath.Base(operation.Path) == name
	}
}

func FuzzManifestIsDamagedUnlessTorn(f *testing.F) {
	var manifest bytes.Buffer
	writer, lastStart := record.NewWriter(&manifest), 0
	for _, size := range []int{10, 32740, 100, 70000, 1, 40000} { // With padding, and records of several chunks.
		lastStart = int(writer.Size())
		_, err := writer.WriteRecord([]byte(strings.Repeat("x", size)))
		require.NoError(f, err)
	}
	require.NoError(f, writer.Close())
	for _, offset := range []uint{0, 5, 6, 12, 21, 32770, 40000, 102905, 140000} {
		f.Add(offset)
	}
	f.Fuzz(func(t *testing.T, offset uint) {
		data := bytes.Clone(manifest.Bytes())
		offset %= uint(len(data))
		_, isDamaged := findDamagedRecord(data[:offset])
		require.False(t, isDamaged)
		isPadding := offset >= 32764 && offset < 32768
		data[offset] ^= 0xff
		_, isDamaged = findDamagedRecord(data)
		require.Equal(t, int(offset) < lastStart && !isPadding, isDamaged)
	})
}
