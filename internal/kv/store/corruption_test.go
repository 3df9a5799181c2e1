package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

func TestIntactTablesOfAnotherBuildStopTheStoreUnchanged(t *testing.T) {
	comparer, merger := *pebble.DefaultComparer, *pebble.DefaultMerger
	comparer.Name, merger.Name = "renamed", "renamed"
	for name, options := range map[string]*pebble.Options{"comparer": {Comparer: &comparer}, "merger": {Merger: &merger}, "format": {}} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{t: t, directory: t.TempDir()}
			directory := filepath.Join(c.getDirectory(0), tablesDirectoryName)
			db, err := pebble.Open(directory, options)
			require.NoError(t, err)
			require.NoError(t, errors.Join(db.Set(makeKey(1), nil, nil), db.Flush(), db.Close()))
			if name == "format" {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "marker.format-version.000099.999"), nil, 0o600))
			}
			expectedFiles := c.readTableFiles(0)

			logger := slog.New(slog.DiscardHandler)
			_, err = Open(Config{
				Directory: c.getDirectory(0), Network: transport.TCP{}, Server: transport.NewServer(logger), Logger: logger,
				MemoryBytes: 32 << 20, Identity: &protocol.StoreIdentity{ClusterId: 7, StoreId: 1},
			})
			require.ErrorContains(t, err, "show no corruption and are unchanged")
			require.Equal(t, expectedFiles, c.readTableFiles(0))
			entries, err := os.ReadDir(c.getDirectory(0))
			require.NoError(t, err)
			require.Len(t, entries, 1)
		})
	}
}
