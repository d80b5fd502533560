package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/sim/reference"
	"meshdb/internal/store"
)

// ledger holds every commit that any node made, whatever the nodes have pruned or lost since.
type ledger struct {
	t        testing.TB
	commits  []*commit.Commit // in causal order
	coverage causal.Coverage
	// ancestors holds the commits that each commit depends on, directly or not.
	ancestors map[causal.Dot]causal.Coverage
	// deletions and creations list the commits that wrote an effective `deleted` or a `live` to each row.
	deletions, creations map[reference.RowID][]causal.Dot

	catalogs map[string]*schema.Catalog  // by formatCoverage of the schema commits
	states   map[string]*reference.State // by formatCoverage
}

func newLedger(t testing.TB) *ledger {
	return &ledger{
		t: t, coverage: causal.Coverage{}, ancestors: map[causal.Dot]causal.Coverage{},
		deletions: map[reference.RowID][]causal.Dot{}, creations: map[reference.RowID][]causal.Dot{},
		catalogs: map[string]*schema.Catalog{}, states: map[string]*reference.State{},
	}
}

func getCoverage(source *store.Store) causal.Coverage {
	coverage := causal.Coverage{}
	for _, record := range source.GetGraph().ListRecords() {
		coverage.Add(record.GetTip())
	}
	return coverage
}

func addCoverage(coverage, added causal.Coverage) {
	for epoch, last := range added {
		coverage.Add(causal.Dot{Epoch: epoch, Sequence: last})
	}
}

func formatCoverage(coverage causal.Coverage) string {
	var text strings.Builder
	for _, epoch := range slices.Sorted(maps.Keys(coverage)) {
		fmt.Fprint(&text, uint64(epoch), "-", coverage[epoch], " ")
	}
	return text.String()
}

// recordCommits adds the commits that source has made since the last call, and returns them.
func (l *ledger) recordCommits(source *store.Store) []*commit.Commit {
	view := source.AcquireView()
	defer view.Release()
	added, err := view.ReadCommits(context.Background(), getCoverage(source).ListMissing(l.coverage))
	require.NoError(l.t, err)
	for index := range added {
		l.addCommit(&added[index])
	}
	return l.commits[len(l.commits)-len(added):]
}

func (l *ledger) addCommit(added *commit.Commit) {
	ancestors := causal.Coverage{}
	for _, dependency := range append(slices.Clip(added.Parents), added.GetPredecessor()) {
		require.True(l.t, l.coverage.Covers(dependency), "commit %s depends on %s, which no node made", added.Dot, dependency)
		addCoverage(ancestors, l.ancestors[dependency])
		ancestors.Add(dependency)
	}
	for operation, err := range commit.ReadOperations(added.Body) {
		require.NoError(l.t, err)
		id := reference.RowID{Table: operation.Table, Key: string(operation.Key)}
		for _, write := range operation.Writes {
			if reference.IsEffectiveDeletion(write) {
				l.deletions[id] = append(l.deletions[id], added.Dot)
			} else if write.Column == commit.PresenceColumn && write.Priority != commit.Pending {
				l.creations[id] = append(l.creations[id], added.Dot)
			}
		}
	}
	l.commits, l.ancestors[added.Dot] = append(l.commits, added), ancestors
	l.coverage.Add(added.Dot)
}

func (l *ledger) getCommit(dot causal.Dot) *commit.Commit {
	index := slices.IndexFunc(l.commits, func(held *commit.Commit) bool { return held.Dot == dot })
	require.NotEqual(l.t, -1, index, "commit %s is not in the log of the node that acknowledged it", dot)
	return l.commits[index]
}

// selectCommits returns the commits in coverage, in causal order.
func (l *ledger) selectCommits(coverage causal.Coverage) []*commit.Commit {
	return slices.DeleteFunc(slices.Clone(l.commits), func(held *commit.Commit) bool { return !coverage.Covers(held.Dot) })
}

// getState returns the reference's state for the commits in coverage.
func (l *ledger) getState(coverage causal.Coverage) *reference.State {
	key := formatCoverage(coverage)
	if l.states[key] == nil {
		l.states[key] = l.computeState(l.selectCommits(coverage))
	}
	return l.states[key]
}

// getStatesAround returns the states just before and just after a commit, on the node that made it.
func (l *ledger) getStatesAround(dot causal.Dot) (before, after *reference.State) {
	coverage := maps.Clone(l.ancestors[dot])
	coverage.Add(dot)
	return l.getState(l.ancestors[dot]), l.getState(coverage)
}

func (l *ledger) computeState(commits []*commit.Commit) *reference.State {
	schemaCommits := causal.Coverage{}
	for _, held := range commits {
		if len(held.Schema) > 0 {
			schemaCommits.Add(held.Dot)
		}
	}
	key := formatCoverage(schemaCommits)
	if l.catalogs[key] == nil {
		catalog, err := reference.ComputeCatalog(commits)
		require.NoError(l.t, err)
		l.catalogs[key] = catalog
	}
	state, err := reference.ComputeState(l.catalogs[key], commits)
	require.NoError(l.t, err)
	return state
}
