// Package compatibility opens the data directories and backups of released versions.
package compatibility

import (
	"archive/tar"
	"database/sql"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// A node keeps its address for the life of its data directory, so the fixtures
// need their original ports. A listener on reservationAddress reserves those.
const reservationAddress = "127.0.0.1:11899"

// isolateRestartMarkers hides the markers of earlier runs, which identify an archive as an old copy.
func isolateRestartMarkers(t *testing.T) map[cluster.Role][]string {
	if runtime.GOOS != "linux" {
		return nil
	}
	directory, err := os.MkdirTemp("/dev/shm", "hotsplit-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	arguments := []string{"--runtime-dir", directory}
	return map[cluster.Role][]string{cluster.RoleController: arguments, cluster.RoleStore: arguments}
}

func TestReleasedData(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory := extractArchive(t, archive)
			expected, err := os.ReadFile(filepath.Join(directory, "answers.txt"))
			require.NoError(t, err)

			t.Run("DataDirectories", func(t *testing.T) {
				reservePorts(t)
				c := clustertest.Start(t, cluster.Options{
					Directory:      filepath.Join(directory, "data"),
					ExtraArguments: isolateRestartMarkers(t),
				})
				require.Equal(t, string(expected), runQueries(t, c))
				// The first start may have converted the files.
				c.Restart(c.ListNodes()...)
				verifyCluster(t, c, string(expected))
			})
			t.Run("Backup", func(t *testing.T) {
				c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
				output, err := clustertest.RunCommand(t, "restore", "--dir", c.Directory, filepath.Join(directory, "backup"))
				require.NoError(t, err, output)
				verifyCluster(t, c, string(expected))
			})
		})
	}
}

// verifyCluster compares the answers, then writes, splits and checks all replicas and indexes.
func verifyCluster(t *testing.T, c *clustertest.Cluster, expected string) {
	require.Equal(t, expected, runQueries(t, c))
	reader, err := sql.Open("mysql", "reader:example@tcp("+c.Routers[0].Address+")/shop")
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.PingContext(t.Context()))

	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "INSERT INTO tickets VALUES (9, 10)", "INSERT INTO tickets (seller_id) VALUES (10)",
		"UPDATE orders SET status = 'paid'", "ALTER TABLEGROUP sales SPLIT INTO PARTITIONS 2 BY HOT VALUE (2)")
	require.Equal(t, "1\n", queryText(t, db, "SELECT seller_id = 10 FROM tickets ORDER BY id DESC LIMIT 1"))
	output, err := clustertest.RunCommand(t, "check", "--dir", c.Directory)
	require.NoError(t, err, output)
}

func reservePorts(t *testing.T) {
	clustertest.WaitUntil(t, 2*time.Minute, func() error {
		listener, err := net.Listen("tcp", reservationAddress)
		if err == nil {
			t.Cleanup(func() { listener.Close() })
		}
		return err
	})
}

func extractArchive(t *testing.T, path string) (directory string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decoder, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decoder.Close()
	directory = t.TempDir()
	for archive := tar.NewReader(decoder); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		target := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(target, 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(target, content, 0o600))
	}
}

func runQueries(t *testing.T, c *clustertest.Cluster) (answers string) {
	script, err := os.ReadFile("testdata/queries.sql")
	require.NoError(t, err)
	db := c.OpenDatabase(0, "")
	for query := range strings.Lines(string(script)) {
		answers += queryText(t, db, query)
	}
	return answers
}

// queryText formats rows as "mariadb --batch --raw" does. It waits for partitions that are still recovering.
func queryText(t *testing.T, db *sql.DB, query string) string {
	var text strings.Builder
	clustertest.WaitUntil(t, time.Minute, func() error {
		text.Reset()
		rows, err := db.QueryContext(t.Context(), query)
		if err != nil {
			return err
		}
		lines, err := testmysql.FormatRows(rows, "\t")
		for _, line := range lines {
			text.WriteString(line + "\n")
		}
		return err
	})
	return text.String()
}
