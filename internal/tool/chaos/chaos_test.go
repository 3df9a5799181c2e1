package chaos

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

func TestHistoryIsSavedWhenRecoveryFails(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{})
	path := filepath.Join(t.TempDir(), "history.json.gz")
	s := newSession(Config{Duration: time.Minute, Rate: 100, HistoryPath: path, Output: io.Discard})
	s.driver = &mysqlclient.Driver{Addresses: c.ListAddresses(cluster.RoleRouter), User: "root", Database: mysqlclient.DefaultDatabase}
	errNotRecovered := errors.New("not recovered")
	require.ErrorIs(t, s.run(t.Context(), func(context.Context) error {
		time.Sleep(2 * time.Second)
		return errNotRecovered
	}), errNotRecovered)

	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	var saved struct{ Orders history.Orders }
	require.NoError(t, json.NewDecoder(decompressor).Decode(&saved))
	require.NotEmpty(t, saved.Orders.Operations)
}
