package causal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListUpdatesReturnsEveryChange(t *testing.T) {
	graph, mirror, cursor := NewGraph(), Coverage{}, uint64(0)
	sequence := uint64(0)
	for _, updateCount := range []int{0, 1, 700, 700, len(graph.updates), len(graph.updates) + 1, 3} {
		for range updateCount {
			sequence++
			graph.Update(slices.Values([]EpochRecord{{Epoch: Epoch(1 + sequence%1500), Last: sequence}}))
		}
		var records []EpochRecord
		records, cursor = graph.ListUpdates(cursor)
		for _, record := range records {
			mirror.Add(record.GetTip())
		}
		require.Equal(t, graph.Expand(graph.GetVector()), mirror)
		require.True(t, len(records) == updateCount || updateCount > len(graph.updates))
	}
}

func TestListMissing(t *testing.T) {
	missing := Coverage{3: 5, 1: 2, 2: 4}.ListMissing(Coverage{2: 9, 3: 1})
	require.Equal(t, []Range{{1, 1, 2}, {3, 2, 5}}, missing)
	require.Equal(t, int64(6), CountCommits(missing))
}
