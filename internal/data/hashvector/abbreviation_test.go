package hashvector

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchBoundariesEqualsBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() []byte {
		key := bytes.Repeat([]byte{[]byte{0, 0xff}[random.IntN(2)]}, random.IntN(12))
		for index := random.IntN(12); index < len(key); index++ {
			key[index] = []byte{0, 1, 0xff}[random.IntN(3)]
		}
		return key
	}
	for count := range 300 {
		boundaries, abbreviations := make([][]byte, count), make([]uint64, count)
		for index := range boundaries {
			boundaries[index] = drawKey()
		}
		slices.SortFunc(boundaries, bytes.Compare)
		for index, boundary := range boundaries {
			abbreviations[index] = Abbreviate(boundary)
		}
		for range 100 {
			key, minOrder := drawKey(), random.IntN(2)
			isAfter := func(index int) bool { return bytes.Compare(boundaries[index], key) >= minOrder }
			require.Equal(t, sort.Search(count, isAfter), SearchBoundaries(abbreviations, key, isAfter), "key %x of %d boundaries", key, count)
		}
	}
}
