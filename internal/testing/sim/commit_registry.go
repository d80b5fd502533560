package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/reference"
)

// commitRegistry holds every commit that any node made, whatever the nodes have pruned or lost since.
type commitRegistry struct {
	t        testing.TB
	commits  []*commit.Commit // in causal order
	coverage causal.Coverage
	// ancestors holds the commits that each commit depends on, directly or not.
	ancestors map[causal.Dot]causal.Coverage
	// presenceWrites holds every write of the presence of each record.
	presenceWrites map[reference.RowID][]*presenceWrite

	catalogs map[string]*schema.Catalog  // by formatCoverage of the schema commits
	states   map[string]*reference.State // by formatCoverage
}

func newCommitRegistry(t testing.TB) *commitRegistry {
	return &commitRegistry{
		t: t, coverage: causal.Coverage{}, ancestors: map[causal.Dot]causal.Coverage{},
		presenceWrites: map[reference.RowID][]*presenceWrite{},
		catalogs:       map[string]*schema.Catalog{}, states: map[string]*reference.State{},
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
func (r *commitRegistry) recordCommits(source *store.Store) []*commit.Commit {
	view := source.AcquireView()
	defer view.Release()
	added, err := view.ReadCommits(context.Background(), getCoverage(source).ListMissing(r.coverage))
	require.NoError(r.t, err)
	for index := range added {
		r.addCommit(&added[index])
	}
	return r.commits[len(r.commits)-len(added):]
}

func (r *commitRegistry) addCommit(added *commit.Commit) {
	ancestors := causal.Coverage{}
	for _, dependency := range append(slices.Clip(added.Parents), added.GetPredecessor()) {
		require.True(r.t, r.coverage.Covers(dependency), "commit %s depends on %s, which no node made", added.Dot, dependency)
		addCoverage(ancestors, r.ancestors[dependency])
		ancestors.Add(dependency)
	}
	for operation, err := range commit.ReadOperations(added.Body) {
		require.NoError(r.t, err)
		id := reference.RowID{Table: operation.Table, Key: string(operation.Key)}
		r.recordPresence(id, operation, &added.Header)
	}
	r.commits, r.ancestors[added.Dot] = append(r.commits, added), ancestors
	r.coverage.Add(added.Dot)
}

func (r *commitRegistry) getCommit(dot causal.Dot) *commit.Commit {
	index := slices.IndexFunc(r.commits, func(held *commit.Commit) bool { return held.Dot == dot })
	require.NotEqual(r.t, -1, index, "commit %s is not in the log of the node that acknowledged it", dot)
	return r.commits[index]
}

// selectCommits returns the commits in coverage, in causal order.
func (r *commitRegistry) selectCommits(coverage causal.Coverage) []*commit.Commit {
	return slices.DeleteFunc(slices.Clone(r.commits), func(held *commit.Commit) bool { return !coverage.Covers(held.Dot) })
}

// getState returns the reference's state for the commits in coverage.
func (r *commitRegistry) getState(coverage causal.Coverage) *reference.State {
	key := formatCoverage(coverage)
	if r.states[key] == nil {
		r.states[key] = r.computeState(r.selectCommits(coverage))
	}
	return r.states[key]
}

// getStatesAround returns the states just before and just after a commit, on the node that made it.
func (r *commitRegistry) getStatesAround(dot causal.Dot) (before, after *reference.State) {
	coverage := maps.Clone(r.ancestors[dot])
	coverage.Add(dot)
	return r.getState(r.ancestors[dot]), r.getState(coverage)
}

func (r *commitRegistry) computeState(commits []*commit.Commit) *reference.State {
	schemaCommits := causal.Coverage{}
	for _, held := range commits {
		if len(held.Schema) > 0 {
			schemaCommits.Add(held.Dot)
		}
	}
	key := formatCoverage(schemaCommits)
	if r.catalogs[key] == nil {
		catalog, err := reference.ComputeCatalog(commits)
		require.NoError(r.t, err)
		r.catalogs[key] = catalog
	}
	state, err := reference.ComputeState(r.catalogs[key], commits)
	require.NoError(r.t, err)
	return state
}

// presenceWrite is a presence version, with the commits that superseded it.
type presenceWrite struct {
	reference.Version
	supersededBy []*commit.Header
}

func (r *commitRegistry) recordPresence(record reference.RowID, operation *commit.Operation, writer *commit.Header) {
	for _, earlier := range r.presenceWrites[record] {
		if slices.Contains(operation.Supersedes, commit.Reference{ID: earlier.ID}) {
			earlier.supersededBy = append(earlier.supersededBy, writer)
		}
	}
	for ordinal, write := range operation.Writes {
		if write.Column == commit.PresenceColumn && !write.IsLastValue() {
			version := reference.Version{Write: write, ID: commit.VersionID{Dot: writer.Dot, Ordinal: uint32(ordinal)}, Writer: writer}
			r.presenceWrites[record] = append(r.presenceWrites[record], &presenceWrite{Version: version})
		}
	}
}
