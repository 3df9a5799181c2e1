package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No log is truncated, so nothing but the MANIFEST shows the damage.
func TestManifestWithoutItsSecondRecordIsDamage(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"flipped bit": func(data []byte) []byte {
			end := getFirstRecordBytes(data) + getFirstRecordBytes(data[getFirstRecordBytes(data):])
			data[end-1] ^= 1
			return data[:end]
		},
		"truncation": func(data []byte) []byte { return data[:getFirstRecordBytes(data)] },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3, 3, nil)
			c.put(makeKey(1), "old")
			c.expectEqualReplicas(makeKey(1))
			require.NoError(t, c.stores[0].flush(t.Context()))
			c.stop(0)
			c.restartJoined(0) // Starts a MANIFEST whose first record lists a table file.
			s := c.stores[0]
			c.stop(0)
			c.editFile(c.getManifestPath(0), damage)
			s.db = nil
			require.ErrorContains(t, s.openTablesReadOnly(), "has lost its second record")

			c.restartJoined(0)
			c.put(makeKey(1), "new")
			c.expectEqualReplicas(makeKey(1))
		})
	}
}
