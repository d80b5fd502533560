package peer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryServerIsTheFirstChoiceOfOneOtherOnEachRing(t *testing.T) {
	var names []string
	for index := range 100 {
		names = append(names, fmt.Sprint("server", index))
	}
	inboundCounts, links := map[string]int{}, map[[2]string]bool{}
	for index, name := range names {
		for _, order := range ListRingOrders(name, slices.Delete(slices.Clone(names), index, index+1)) {
			inboundCounts[order[0]]++
			links[[2]string{min(name, order[0]), max(name, order[0])}] = true
		}
	}
	for _, name := range names {
		require.Equal(t, RingCount, inboundCounts[name], name)
	}
	require.Greater(t, len(links), len(names)*RingCount*9/10, "the rings must differ")
}
