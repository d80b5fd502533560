package sim

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/branch"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/intent"
)

// runAgainstFullHistory runs request on the node. If the node lacks a commit's history and accepts the request, a store
// that has all of that history must give the same result, apart from omitCollectionEffects if isRestore.
func (u *user) runAgainstFullHistory(isRestore bool, request func(*store.Store) error) {
	if u.skipsReference {
		u.node.isRefusal(request(u.node.Store))
		return
	}
	held := u.selectCommits(getCoverage(u.node.Store))
	hasPruned := slices.ContainsFunc(u.node.GetGraph().ListRecords(), func(record causal.EpochRecord) bool { return record.Pruned > 0 })
	if u.node.isRefusal(request(u.node.Store)) || !hasPruned {
		return
	}
	u.paths["request after collection"]++
	complete := storetest.NewNode(u.t, fmt.Sprint("complete", u.paths["request after collection"]), func(options *store.Options) {
		options.Now = u.node.GetOptions().Now
	})
	var batch commit.Batch
	for _, applied := range held {
		batch.Commits = append(batch.Commits, *applied)
	}
	_, err := complete.Apply(context.Background(), []commit.Batch{batch})
	require.NoError(u.t, err)
	require.Equal(u.t, len(held), len(u.selectCommits(getCoverage(complete.Store))))
	u.node.checkState()
	require.NoError(u.t, request(complete.Store), "node %s accepts a request that full history refuses", u.node.label)
	branches, err := branch.OpenManager(complete.Store, "branches")
	require.NoError(u.t, err)
	defer branches.Close()
	client := openClient(u.t, complete.Store, branches)
	defer client.close()
	expected, actual := *u.observeListing(readListing(u.t, client.reader, complete.Store)), *u.observeListing(u.listNode())
	if isRestore {
		omitCollectionEffects(u.observeListing(u.shown), &expected, &actual)
	}
	require.Equal(u.t, describeOutcome(&expected), describeOutcome(&actual), "node %s gives another result than full history", u.node.label)
}

// omitCollectionEffects removes the conflicts that the restore of a pruned node can lack, because it has collected their values. All those are shown, or
// were deleted before it.
func omitCollectionEffects(before, complete, pruned *intent.Observation) {
	hasConflict := func(shown *intent.Observation, open intent.Conflict) bool {
		return slices.ContainsFunc(shown.Conflicts, func(other intent.Conflict) bool { return reflect.DeepEqual(other, open) })
	}
	isOptional := func(open intent.Conflict) bool {
		return !hasConflict(before, open) && !slices.ContainsFunc(open.Values, func(held intent.Value) bool {
			return held.Number != 0 && !pruned.ShowsValue(held) && (before.ShowsValue(held) || before.HoldsValue(held))
		})
	}
	complete.Conflicts = slices.DeleteFunc(complete.Conflicts, func(open intent.Conflict) bool {
		return (open.Kind == "update" || open.Kind == "delete") && isOptional(open) && !hasConflict(pruned, open)
	})
}

// describeOutcome returns a sorted line for each cell, reference, conflict and value in a conflict.
func describeOutcome(shown *intent.Observation) (lines []string) {
	for _, cell := range shown.Cells {
		lines = append(lines, fmt.Sprintf("%s in row %d", cell.Value, cell.Key))
	}
	for _, reference := range shown.References {
		lines = append(lines, fmt.Sprintf("%s row %d refers to %s %d", reference.Child.Table, reference.Child.Key, reference.ParentTable, reference.ParentKey))
	}
	for _, open := range shown.Conflicts {
		name := fmt.Sprintf("%s conflict of %s row %d", open.Kind, open.Table, open.Key)
		lines = append(lines, name)
		for _, held := range open.Values {
			lines = append(lines, fmt.Sprintf("%s holds %s", name, held))
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
