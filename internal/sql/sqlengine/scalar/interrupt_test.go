package scalar

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortIsStable(t *testing.T) {
	random, environment := rand.New(rand.NewPCG(1, 2)), &Environment{Context: t.Context()}
	compareKeys := func(left, right [2]int) int { return left[0] - right[0] }
	for length := 0; length < 2000; length += 1 + length/4 {
		items := make([][2]int, length)
		for index := range items {
			items[index] = [2]int{random.IntN(1 + length/3), index}
		}
		expected := slices.Clone(items)
		slices.SortStableFunc(expected, compareKeys)
		require.NoError(t, SortInterruptibly(environment, items, compareKeys))
		require.Equal(t, expected, items)
	}
}
