package causal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVectorHasOneTipPerNodeAndFork(t *testing.T) {
	graph := NewGraph()
	update := func(record EpochRecord) { graph.Update(slices.Values([]EpochRecord{record})) }
	require.Empty(t, graph.GetVector())

	update(EpochRecord{Epoch: 1, Last: 5})
	update(EpochRecord{Epoch: 2, Continues: Dot{1, 5}, Last: 2})
	require.Equal(t, Vector{{2, 2}}, graph.GetVector(), "a restart adds no tip")

	update(EpochRecord{Epoch: 3, Continues: Dot{1, 3}, Last: 1})
	require.Equal(t, Vector{{2, 2}, {3, 1}}, graph.GetVector(), "a restore adds a tip")
	require.Equal(t, Coverage{1: 3, 3: 1}, graph.Expand(Vector{{3, 1}}))

	update(EpochRecord{Epoch: 1, Last: 6})
	require.Equal(t, Vector{{1, 6}, {2, 2}, {3, 1}}, graph.GetVector(), "a cloned disk's original kept writing")
	require.True(t, graph.Covers(Dot{1, 6}))
	require.False(t, graph.Covers(Dot{1, 7}))
	require.False(t, graph.Covers(Dot{4, 1}))
}

func TestExpandStopsAtUnknownEpoch(t *testing.T) {
	coverage := NewGraph().Expand(Vector{{9, 4}})
	require.Equal(t, Coverage{9: 4}, coverage)
	require.True(t, coverage.Covers(Dot{}))
	require.False(t, coverage.Covers(Dot{9, 5}))
}

func TestExpandEndsOnCyclicRecords(t *testing.T) {
	graph := NewGraph()
	graph.Update(slices.Values([]EpochRecord{{Epoch: 1, Continues: Dot{2, 1}, Last: 1}, {Epoch: 2, Continues: Dot{1, 1}, Last: 1}}))
	require.Equal(t, Coverage{1: 1, 2: 1}, graph.Expand(Vector{{1, 1}}))
}

func TestVectorExpandsToWholeSetInAnyUpdateOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records []EpochRecord
		expectedCoverage, continued := Coverage{}, map[Dot]bool{}
		for epoch := Epoch(1); epoch <= 12; epoch++ {
			record := EpochRecord{Epoch: epoch, Last: 1 + random.Uint64N(3)}
			if index := random.IntN(len(records) + 1); index < len(records) {
				record.Continues = Dot{records[index].Epoch, 1 + random.Uint64N(records[index].Last)}
			}
			records, expectedCoverage[epoch], continued[record.Continues] = append(records, record), record.Last, true
		}
		var expectedVector Vector
		for _, record := range records {
			if !continued[record.GetTip()] {
				expectedVector = append(expectedVector, record.GetTip())
			}
		}

		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		graph := NewGraph()
		graph.Update(slices.Values(records))
		require.ElementsMatch(t, records, graph.ListRecords(), "seed %d", seed)
		require.Equal(t, expectedVector, graph.GetVector(), "seed %d", seed)
		require.Equal(t, expectedCoverage, graph.Expand(expectedVector), "seed %d", seed)
	}
}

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
