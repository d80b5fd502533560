package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/reference"
)

// The promises, as failure messages name them.
const (
	promiseDurability  = "promise 1 (no acknowledged edit is lost)"
	promiseConvergence = "promise 2 (equal commit sets show equal tables and conflicts)"
	promiseCausality   = "promise 3 (commits show whole, and after their dependencies)"
	promiseDeletion    = "promise 4 (a deleted row returns only on request)"
	promiseConflicts   = "promise 5 (every overlap and constraint break is a conflict)"
)

// checker compares what stores show with the commit registry.
type checker struct {
	*commitRegistry
	// digests holds the first digest that any store had for each commit set, by formatCoverage.
	digests map[string]string
}

func newChecker(t testing.TB) *checker { return &checker{newCommitRegistry(t), map[string]string{}} }

// checkStore fails the test if source breaks a promise, and returns its commit set. durable holds the commits
// that its disk has shown or acknowledged before.
func (c *checker) checkStore(source *store.Store, durable causal.Coverage) causal.Coverage {
	coverage, actual := getCoverage(source), readSnapshot(c.t, source)
	expected, graph := c.getState(coverage), source.GetGraph()
	require.Equal(c.t, coverage, graph.Expand(graph.GetVector()).ToCoverage(), "the paths differ from the epoch records")
	failures := slices.Concat(
		labelFailures(promiseDurability, findLostCommits(durable, coverage)),
		labelFailures(promiseConvergence, c.findDivergence(coverage, computeDigest(c.t, source))),
		labelFailures(promiseCausality, append(c.findMissingDependencies(coverage), expected.DiffRows(actual)...)),
		labelFailures(promiseDeletion, c.findResurrectedRows(coverage, source, actual)),
		labelFailures(promiseConflicts, expected.DiffConflicts(actual)),
	)
	if len(failures) > 0 {
		c.t.Fatalf("node %s breaks:\n%s", source.GetOptions().Node, strings.Join(failures, "\n"))
	}
	return coverage
}

func labelFailures(promise string, failures []string) []string {
	for index, failure := range failures {
		failures[index] = promise + ": " + failure
	}
	return failures
}

func findLostCommits(durable, coverage causal.Coverage) (failures []string) {
	for _, lost := range durable.ListMissing(coverage) {
		failures = append(failures,
			fmt.Sprintf("commits %s through %d are missing", causal.Dot{Epoch: lost.Epoch, Sequence: lost.First}, lost.Last))
	}
	return failures
}

// findDivergence compares a store with every other, and with its own past, that held the same commits.
func (c *checker) findDivergence(coverage causal.Coverage, digest string) []string {
	key := formatCoverage(coverage)
	if earlier, found := c.digests[key]; found && earlier != digest {
		return []string{fmt.Sprintf("the digest is\n%s\nand for the same commits was\n%s", digest, earlier)}
	}
	c.digests[key] = digest
	return nil
}

func (c *checker) findMissingDependencies(coverage causal.Coverage) (failures []string) {
	for epoch, last := range coverage {
		tip := causal.Dot{Epoch: epoch, Sequence: last}
		if !c.coverage.Covers(tip) {
			failures = append(failures, fmt.Sprintf("no node made commit %s", tip))
		}
		if missing := c.ancestors[tip].ListMissing(coverage); len(missing) > 0 {
			failures = append(failures, fmt.Sprintf("commit %s is applied without its ancestors %v", tip, missing))
		}
	}
	return failures
}

// findResurrectedRows checks each row of actual, the snapshot of source, against the commit graph alone.
func (c *checker) findResurrectedRows(coverage causal.Coverage, source *store.Store, actual reference.Snapshot) (failures []string) {
	view := source.AcquireView()
	defer view.Release()
	for key := range actual.Rows {
		holders, err := view.ListKeyHolders(key.Table, []byte(key.Key))
		require.NoError(c.t, err)
		for _, id := range holders {
			writes := c.presenceWrites[reference.RowID{Table: key.Table, Key: id.Key}]
			for _, deletion := range writes {
				if coverage.Covers(deletion.ID.Dot) && reference.Covers(deletion.Write, id.Generation) && !c.isUndone(coverage, deletion, id.Generation, writes) &&
					!c.repeatsClosedDeletion(coverage, deletion, id.Generation, writes) {
					failures = append(failures, fmt.Sprintf("row %s is shown after its deletion by commit %s", actual.DescribeRow(key), deletion.ID.Dot))
				}
			}
		}
	}
	return failures
}

// isUndone reports whether a commit has superseded deletion, which covers the row of the given generation, and was entitled to: a revert,
// a merge, a resolution, or a transaction that wrote another such deletion, or that inserted a later row than the deleted one, up to that generation.
func (c *checker) isUndone(coverage causal.Coverage, deletion *presenceWrite, generation uint32, writes []*presenceWrite) bool {
	return slices.ContainsFunc(deletion.supersededBy, func(later *commit.Header) bool {
		return coverage.Covers(later.Dot) && (later.Kind != commit.KindWrite || slices.ContainsFunc(writes, func(write *presenceWrite) bool {
			isInsert := !reference.IsDeletion(write.Write) && write.Priority == commit.Direct && write.Generation > deletion.Generation && write.Generation <= generation
			return write.ID.Dot == later.Dot && (isInsert || reference.Covers(write.Write, generation))
		}))
	})
}

// repeatsClosedDeletion reports whether a resolution wrote deletion again, while another commit closed its range before the given generation.
func (c *checker) repeatsClosedDeletion(coverage causal.Coverage, deletion *presenceWrite, generation uint32, writes []*presenceWrite) bool {
	return deletion.Writer.Kind == commit.KindResolution && slices.ContainsFunc(writes, func(closed *presenceWrite) bool {
		return coverage.Covers(closed.ID.Dot) && reference.ClosesRange(closed.Write, deletion.Write) && !reference.Covers(closed.Write, generation)
	})
}

// checkNewCommit fails the test unless a commit depends on all that its node held, and supersedes only
// versions of its ancestors.
func (c *checker) checkNewCommit(made *commit.Commit, held causal.Coverage) {
	require.Empty(c.t, held.ListMissing(c.ancestors[made.Dot]), "%s: commit %s omits dependencies", promiseCausality, made.Dot)
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(c.t, err)
		for _, superseded := range operation.Supersedes {
			require.True(c.t, c.ancestors[made.Dot].Covers(superseded.ID.Dot), "%s: commit %s supersedes %v, which is no ancestor",
				promiseCausality, made.Dot, superseded)
		}
	}
}

// readSnapshot returns what source shows.
func readSnapshot(t testing.TB, source *store.Store) reference.Snapshot {
	snapshot, err := tryReadSnapshot(source)
	require.NoError(t, err)
	return snapshot
}

func tryReadSnapshot(source *store.Store) (reference.Snapshot, error) {
	transaction := source.Begin()
	defer transaction.Rollback()
	snapshot := reference.NewSnapshot(transaction.GetCatalog())
	for _, table := range derive.ListTables(snapshot.Catalog) {
		err := transaction.GetView().ScanConflicts(table, func(open store.Conflict) error {
			id := reference.RowID{Table: table.ID, Key: string(open.RowKey), Generation: open.Generation}
			if open.Kind == merge.ConflictDelete {
				open.ConstraintValue = nil // it only indexes the conflict
			}
			snapshot.Conflicts[reference.Conflict{
				Kind: open.Kind.String(), Row: id, Subject: open.Subject, Value: string(open.ConstraintValue),
			}] = true
			return nil
		})
		if err != nil {
			return snapshot, err
		}
		rows, err := transaction.Scan(table, table.Primary, store.KeyRange{})
		if err != nil {
			return snapshot, err
		}
		for table.Drop == nil && rows.Next() {
			var values []value.Value
			for _, shown := range rows.GetValues() {
				values = append(values, slices.Clone(shown))
			}
			snapshot.Rows[reference.RowID{Table: table.ID, Key: string(rows.GetKey())}] = values
		}
		if err := rows.Close(); err != nil {
			return snapshot, err
		}
	}
	return snapshot, nil
}

// computeDigest describes all that must be a function of the commit set, with each conflict's detail.
func computeDigest(t testing.TB, source *store.Store) string {
	view := source.AcquireView()
	defer view.Release()
	tables, err := view.DigestTables(context.Background())
	require.NoError(t, err)
	var digest strings.Builder
	fmt.Fprintf(&digest, "%d commits %x, vector %v, heads %v, tables %x",
		view.GetCommitCount(), view.GetCommitSet(), source.GetGraph().GetVector(), view.GetHeads(), tables)
	settings, err := view.ListSettingCommits("")
	require.NoError(t, err)
	fmt.Fprintf(&digest, ", settings %v", slices.SortedFunc(maps.Values(settings), causal.Dot.Compare))
	for open, err := range conflict.Read(context.Background(), view, conflict.Filter{}) {
		require.NoError(t, err)
		fmt.Fprintf(&digest, "\n%s %s %s %s %s %s", open.ID, open.Kind, open.Table, open.Key, open.Column, open.Detail)
	}
	return digest.String()
}

// verifyStore requires that the indexes, conflicts, counts and log of source match its rows and hash chains.
func verifyStore(t testing.TB, source *store.Store) {
	view := source.AcquireView()
	defer view.Release()
	report, err := view.Verify(context.Background(), nil)
	require.NoError(t, err)
	require.Empty(t, report.Problems, "node %s", source.GetOptions().Node)
}

// listOpenedBreaks returns the constraint breaks of after that before does not have.
func listOpenedBreaks(before, after *reference.State) []reference.Conflict {
	return slices.DeleteFunc(slices.Collect(maps.Keys(after.Conflicts)), func(open reference.Conflict) bool {
		return before.Conflicts[open] || after.UncertainChildren[open] || !open.IsConstraintBreak()
	})
}
