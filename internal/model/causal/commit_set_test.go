package causal

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meshdb/internal/base/wire"

	"github.com/stretchr/testify/require"
)

// forkedHistory grows a graph and its reference, which is Records, by the same random steps.
type forkedHistory struct {
	random    *rand.Rand
	graph     *MemoryGraph
	reference Records
	epochs    []Epoch
}

func newForkedHistory(seed uint64) *forkedHistory {
	return &forkedHistory{random: rand.New(rand.NewPCG(seed, 0)), graph: NewMemoryGraph(), reference: Records{}}
}

func (h *forkedHistory) chooseDot() Dot {
	record := h.reference[h.epochs[h.random.IntN(len(h.epochs))]]
	return Dot{record.Epoch, 1 + h.random.Uint64N(record.Last)}
}

func getTestHash(dot Dot) Hash {
	digest := sha256.Sum256(AppendDot(nil, dot))
	return Hash(digest[:])
}

// addBatch adds restarts, restored disks, clones whose original writes on, branches, and changes of what has expired.
func (h *forkedHistory) addBatch() {
	changed := Records{}
	for range 1 + h.random.IntN(8) {
		record := EpochRecord{Epoch: Epoch(h.random.Uint64() | 1), Node: fmt.Sprint("node", h.random.IntN(3)), Last: 1 + h.random.Uint64N(3)}
		switch choice := h.random.IntN(12); {
		case choice == 0 || len(h.epochs) == 0:
		case choice <= 5:
			vector := h.reference.GetVector()
			if record.Continues = vector[h.random.IntN(len(vector))]; choice > 1 {
				record.Node = h.reference[record.Continues.Epoch].Node
			}
		case choice == 6:
			record.Continues = h.chooseDot()
			record.Node = h.reference[record.Continues.Epoch].Node
		case choice <= 8:
			record = h.reference[h.chooseDot().Epoch]
			record.Last += 1 + h.random.Uint64N(2)
		default:
			record = h.reference[h.chooseDot().Epoch]
			record.Pruned = min(record.Last, h.random.Uint64N(4*record.Last))
		}
		if _, isKnown := h.reference[record.Epoch]; !isKnown {
			h.epochs = append(h.epochs, record.Epoch)
		}
		record.Hash = getTestHash(record.GetTip())
		h.reference[record.Epoch], changed[record.Epoch] = record, record
	}
	h.graph.Update(maps.Values(changed))
}

// setPair is a set and what it must equal.
type setPair struct {
	actual   *CommitSet
	expected Coverage
}

func (h *forkedHistory) chooseClosedSet() setPair {
	vector := Vector{h.chooseDot(), h.chooseDot(), h.chooseDot()}
	return setPair{h.graph.Expand(vector), h.reference.Expand(vector)}
}

// chooseSet returns a set with commits that the graph lacks, and without some predecessors.
func (h *forkedHistory) chooseSet() setPair {
	later, removed, added := h.chooseDot(), h.chooseDot(), h.chooseDot()
	later.Sequence += 2
	vector := Vector{h.chooseDot(), later, {2, 1 + h.random.Uint64N(3)}, h.chooseDot()}
	pair, ranges := setPair{h.graph.Expand(vector), h.reference.Expand(vector)}, []Range{{removed.Epoch, removed.Sequence, removed.Sequence}}
	pair.actual.Truncate(ranges)
	pair.expected.Truncate(ranges)
	pair.actual.Add(added)
	pair.expected.Add(added)
	return pair
}

func TestCommitSetsEqualExpandedVectorsWhileGraphGrows(t *testing.T) {
	for seed := range uint64(200) {
		history := newForkedHistory(seed)
		var pairs []setPair
		for range 15 {
			history.addBatch()
			all := history.reference.Expand(history.reference.GetVector())
			require.Equal(t, history.reference.GetVector(), history.graph.GetVector(), "seed %d", seed)
			require.NoError(t, history.graph.VerifyPaths(func(EpochRecord) {}), "seed %d", seed)
			var tipDigest Hash
			for _, tip := range history.reference.GetVector() {
				tipDigest = tipDigest.Xor(getTestHash(tip))
			}
			require.Equal(t, tipDigest.Xor(tipDigest.Abbreviate()), history.graph.GetPaths().GetTipDigest(), "seed %d", seed)

			pairs = append(pairs, history.chooseSet(), history.chooseClosedSet(), setPair{history.graph.SelectAll(), all})
			for _, pair := range pairs {
				other, index := pairs[history.random.IntN(len(pairs))], pair.actual.IndexWithin(history.graph.SelectAll())
				reader := wire.NewReader(pair.actual.Append(nil))
				require.Equal(t, pair.expected, history.graph.ReadSet(&reader).ToCoverage(), "seed %d", seed)
				require.Equal(t, CountCommits(pair.expected.ListMissing(nil)), pair.actual.CountCommits(), "seed %d", seed)
				missing, dot := pair.expected.ListMissing(other.expected), history.chooseDot()
				require.Equal(t, missing, pair.actual.ListMissing(other.actual), "seed %d", seed)
				require.Equal(t, missing, pair.actual.ListMissing(other.expected), "seed %d", seed)
				require.Equal(t, CountCommits(missing), pair.actual.CountMissing(other.actual), "seed %d", seed)
				require.Equal(t, pair.expected.Covers(dot), pair.actual.Covers(dot), "seed %d", seed)
				require.Equal(t, pair.expected.Covers(dot), index.Covers(dot), "seed %d", seed)

				union, expectedUnion := other.actual.Clone(), maps.Clone(other.expected)
				union.Unite(pair.actual)
				for _, added := range missing {
					expectedUnion[added.Epoch] = added.Last
				}
				require.Equal(t, expectedUnion, union.ToCoverage(), "seed %d", seed)
			}
		}
	}
}

func TestClosedSetsAreComparedByPath(t *testing.T) {
	omittedCount := 0
	for seed := range uint64(500) {
		history := newForkedHistory(seed)
		for range 15 {
			history.addBatch()
		}
		left, right := history.chooseClosedSet(), history.chooseClosedSet()
		history.addBatch()
		missing, common := left.expected.ListMissing(right.expected), maps.Clone(left.expected)
		common.Truncate(missing)
		require.Equal(t, common, history.reference.Expand(left.actual.ListCommonTips(right.actual)), "seed %d", seed)
		require.Equal(t, missing, history.reference.Expand(left.actual.ListMissingTips(right.actual)).ListMissing(right.expected), "seed %d", seed)

		summary, expired := left.actual.SummarizeMissing(right.actual, "node0")
		require.Equal(t, missing, history.reference.Expand(summary.ListTips()).ListMissing(right.expected), "seed %d", seed)
		for _, commits := range missing {
			if summary[commits.Epoch] != commits.Last {
				require.True(t, history.reference.Expand(expired).Covers(Dot{commits.Epoch, commits.Last}), "seed %d", seed)
				require.NotEqual(t, "node0", history.reference[commits.Epoch].Node, "seed %d", seed)
				omittedCount++
			}
		}
	}
	require.Positive(t, omittedCount)
}

func TestRunsExtendGraphAsTheirRecordsDo(t *testing.T) {
	for seed := range uint64(100) {
		history := newForkedHistory(seed)
		history.addBatch()
		var runs []Run
		var records []LocatedRecord
		for range 4 {
			run := Run{Continues: history.chooseDot()}
			run.Node = history.reference[run.Continues.Epoch].Node
			record := EpochRecord{Epoch: run.Continues.Epoch, Last: run.Continues.Sequence}
			for index := range 2 + history.random.IntN(200) {
				if index > 0 {
					run.Epochs = run.Epochs.Append(record.GetTip(), record.Hash)
				}
				record = EpochRecord{Epoch: Epoch(history.random.Uint64()), Node: run.Node, Continues: record.GetTip(), Last: 1 + history.random.Uint64N(300)}
				record.Hash, record.Pruned = getTestHash(record.GetTip()).Abbreviate(), record.Last
				history.reference[record.Epoch], history.epochs = record, append(history.epochs, record.Epoch)
			}
			runs, records = append([]Run{run}, runs...), append(records, LocatedRecord{EpochRecord: record})
		}
		extension, err := history.graph.GetPaths().Extend(history.graph.FindRecord, records, runs)
		require.NoError(t, err, "seed %d", seed)
		extended, actual := extension.NewGraph(&history.graph.memory), Records{}
		require.NoError(t, extended.VerifyPaths(func(record EpochRecord) { actual[record.Epoch] = record }), "seed %d", seed)
		require.Equal(t, history.reference, actual, "seed %d", seed)
		require.Equal(t, history.reference.GetVector(), extended.GetVector(), "seed %d", seed)
		vector := Vector{history.chooseDot()}
		require.Equal(t, history.reference.Expand(vector), extended.Expand(vector).ToCoverage(), "seed %d", seed)
	}
}

func TestExtendRefusesInvalidAncestry(t *testing.T) {
	newRun := func(continues, last Dot) Run {
		return Run{Continues: continues, Epochs: EpochList{}.Append(last, Hash{})}
	}
	for name, runs := range map[string][]Run{
		"cycle":          {newRun(Dot{2, 1}, Dot{1, 1}), newRun(Dot{1, 1}, Dot{2, 1})},
		"unknown epoch":  {newRun(Dot{2, 1}, Dot{1, 1})},
		"unknown commit": {newRun(Dot{}, Dot{1, 1}), newRun(Dot{1, 2}, Dot{2, 1})},
		"repeated epoch": {newRun(Dot{}, Dot{1, 1}), newRun(Dot{}, Dot{1, 2})},
	} {
		_, err := NewPaths(nil).Extend(NewMemoryGraph().FindRecord, nil, runs)
		require.ErrorIs(t, err, ErrInvalidAncestry, name)
	}
}

func TestExtensionAppliesOnlyOverChangesOfOtherPaths(t *testing.T) {
	for concurrent, isApplicable := range map[EpochRecord]bool{
		{Epoch: 1, Last: 2}: false, {Epoch: 2, Last: 2}: true, {Epoch: 5, Continues: Dot{2, 1}, Last: 1}: true, {Epoch: 5, Last: 1}: false,
	} {
		graph := NewMemoryGraph()
		graph.Update(slices.Values([]EpochRecord{{Epoch: 1, Last: 1}, {Epoch: 2, Last: 1}}))
		added := []LocatedRecord{{EpochRecord: EpochRecord{Epoch: 3, Continues: Dot{1, 1}, Last: 1}}, {EpochRecord: EpochRecord{Epoch: 4, Last: 1}}}
		extension, err := graph.GetPaths().Extend(graph.FindRecord, added, nil)
		require.NoError(t, err)
		graph.Update(slices.Values([]EpochRecord{concurrent}))
		require.Equal(t, isApplicable, extension.ApplyTo(graph.GetPaths()) != nil, "%+v", concurrent)
	}
}
