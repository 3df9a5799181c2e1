package sqlengine

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// buildCollidingValues returns two values for the second column of row 1 whose rows have the same XXH3 digest.
// XXH3 multiplies bytes 16 to 23 by the next eight, and also adds them. Each value zeroes one factor, and the sums are equal.
func buildCollidingValues(t *testing.T, schema *rowcodec.Schema) (values [2][]byte) {
	const valueLength, leftSecret, rightSecret = 100, 0x78e5c0cc4ee679cb, 0x2172ffcc7dd05a82
	var digests [2]protocol.Digest
	for index := range values {
		values[index] = bytes.Repeat([]byte{'x'}, valueLength)
		row := []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewBytes(values[index])}
		encoded, err := schema.AppendRow(nil, row)
		require.NoError(t, err)
		key, start := schema.AppendKey(nil, row), bytes.Index(encoded, values[index])
		seed := xxh3.Hash(key)
		binary.LittleEndian.PutUint64(encoded[16:], leftSecret+seed+uint64(index))
		binary.LittleEndian.PutUint64(encoded[24:], rightSecret-seed+uint64(1-index))
		values[index] = encoded[start : start+valueLength]
		digests[index].AddRow(key, encoded)
	}
	require.True(t, digests[0].Equals(&digests[1]), "the values do not collide")
	return values
}

func testConstructedCollision(t *testing.T, f *fixture, reader *client) {
	reader.mustRun("CREATE TABLE notes (id INT PRIMARY KEY, note VARBINARY(100))")
	reader.mustRun("CREATE TABLE copies (id INT PRIMARY KEY)")
	snapshot, _ := f.engines[0].tryRefresh(t.Context())
	values := buildCollidingValues(t, snapshot.GetTable("collision", "notes"))
	writer := f.connect(t, 1, "root")
	for _, query := range []string{
		"SELECT * FROM notes WHERE id = 1", "SELECT * FROM notes", "SELECT * FROM notes ORDER BY id LIMIT 1", "SELECT COUNT(*) FROM notes WHERE note > ''",
	} {
		writer.mustRun("REPLACE INTO collision.notes VALUES (1, ?)", rowcodec.NewBytes(values[0]))
		reader.mustRun("BEGIN")
		reader.mustRun(query)
		writer.mustRun("UPDATE collision.notes SET note = ? WHERE id = 1", rowcodec.NewBytes(values[1]))
		reader.mustRun("REPLACE INTO copies VALUES (1)")
		output, _ := reader.run("COMMIT")
		require.Contains(t, output, "1213", query)
	}
}
