package main

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

// No seed answers, and the only client is of release Oldest, which also runs in a cluster of version 3.
func TestControllerWithoutSeedsChecksItsClients(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		formatVersion, savedVersion clusterversion.Version
		expected                    error
	}{
		"old directory":      {clusterversion.V3, 0, clusterversion.ErrUnsupported},
		"unfinished upgrade": {clusterversion.Oldest, clusterversion.V3, clusterversion.ErrUnsupported},
		"no saved version":   {clusterversion.Oldest, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, address := t.TempDir(), "127.0.0.1:"+testenv.ReservePort(t)
			require.NoError(t, store.SaveIdentity(vfs.Default, directory, &protocol.StoreIdentity{StoreId: math.MaxUint64, ClusterVersion: uint32(test.savedVersion)}))
			path := filepath.Join(directory, "identity.json")
			identity, err := os.ReadFile(path)
			require.NoError(t, err)
			identity = regexp.MustCompile(`"formatVersion":\s*\d+`).ReplaceAll(identity, fmt.Append(nil, `"formatVersion":`, test.formatVersion))
			require.NoError(t, os.WriteFile(path, identity, 0o600))

			result := make(chan error, 1)
			go func() {
				result <- releaseCheck{transport.TCP{}, slog.Default(), nil}.checkDirectory(t.Context(), directory, address)
			}()
			greetAsOldestRelease(t, address)
			require.ErrorIs(t, <-result, test.expected)
		})
	}
}

// greetAsOldestRelease returns the server's handshake to it, with the binary version clusterversion.Oldest.
func greetAsOldestRelease(t *testing.T, address string) {
	var socket net.Conn
	require.Eventually(t, func() bool {
		socket, _ = net.Dial("tcp", address)
		return socket != nil
	}, time.Minute, 10*time.Millisecond)
	defer socket.Close()
	handshake := make([]byte, transport.HandshakeBytes+2*transport.HeaderBytes)
	_, err := io.ReadFull(socket, handshake)
	require.NoError(t, err)
	handshake[bytes.LastIndexByte(handshake, byte(clusterversion.Latest))] = byte(clusterversion.Oldest)
	_, err = socket.Write(handshake)
	require.NoError(t, err)
}
