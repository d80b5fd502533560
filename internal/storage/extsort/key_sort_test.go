package extsort

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortByKeyMatchesAStableComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		// Few distinct bytes, zero among them, give equal keys and keys that differ only in their length.
		common, byteLimit, lengthLimit := make([]byte, random.IntN(20)), 1<<random.IntN(9), 1+random.IntN(20)
		keys := make([][]byte, random.IntN(1<<random.IntN(12)))
		items := make([]Keyed[int], len(keys))
		for index := range keys {
			keys[index] = bytes.Clone(common)
			for range random.IntN(lengthLimit) {
				keys[index] = append(keys[index], byte(random.IntN(byteLimit)))
			}
			items[index] = Keyed[int]{GetSortPrefix(keys[index]), index}
		}
		expected := slices.Clone(items)
		slices.SortStableFunc(expected, func(left, right Keyed[int]) int { return bytes.Compare(keys[left.Item], keys[right.Item]) })
		SortByKey(items, func(index int) []byte { return keys[index] })
		require.Equal(t, expected, items)
	}
}
