package causal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVectorHasOneTipPerNodeAndFork(t *testing.T) {
	graph := NewMemoryGraph()
	update := func(record EpochRecord) { graph.Update(slices.Values([]EpochRecord{record})) }
	require.Empty(t, graph.GetVector())

	update(EpochRecord{Epoch: 1, Last: 5})
	update(EpochRecord{Epoch: 2, Continues: Dot{1, 5}, Last: 2})
	require.Equal(t, Vector{{2, 2}}, graph.GetVector(), "a restart adds no tip")

	update(EpochRecord{Epoch: 3, Continues: Dot{1, 3}, Last: 1})
	require.Equal(t, Vector{{2, 2}, {3, 1}}, graph.GetVector(), "a restore adds a tip")
	require.Equal(t, Coverage{1: 3, 3: 1}, graph.Expand(Vector{{3, 1}}).ToCoverage())

	update(EpochRecord{Epoch: 1, Last: 6})
	require.Equal(t, Vector{{1, 6}, {2, 2}, {3, 1}}, graph.GetVector(), "a cloned disk's original kept writing")
	require.True(t, graph.Covers(Dot{1, 6}))
	require.False(t, graph.Covers(Dot{1, 7}))
	require.False(t, graph.Covers(Dot{4, 1}))
}

func TestExpandStopsAtUnknownEpoch(t *testing.T) {
	coverage := NewMemoryGraph().Expand(Vector{{9, 4}})
	require.Equal(t, Coverage{9: 4}, coverage.ToCoverage())
	require.True(t, coverage.Covers(Dot{}))
	require.False(t, coverage.Covers(Dot{9, 5}))
}

func TestExpandEndsOnCyclicRecords(t *testing.T) {
	graph := Records{1: {Epoch: 1, Continues: Dot{2, 1}, Last: 1}, 2: {Epoch: 2, Continues: Dot{1, 1}, Last: 1}}
	require.Equal(t, Coverage{1: 1, 2: 1}, graph.Expand(Vector{{1, 1}}))
}

func TestListMissing(t *testing.T) {
	missing := Coverage{3: 5, 1: 2, 2: 4}.ListMissing(Coverage{2: 9, 3: 1})
	require.Equal(t, []Range{{1, 1, 2}, {3, 2, 5}}, missing)
	require.Equal(t, int64(6), CountCommits(missing))
}
