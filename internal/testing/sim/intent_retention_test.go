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
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/intent"
)

// runAgainstFullHistory runs request on the node. If the node lacks a commit's history and accepts the request, a store
// that has all of that history must give the same result, apart from omitCollectionEffects if isRestore.
func (u *user) runAgainstFullHistory(isRestore bool, request func(*store.Store) error) {
	if u.skipsReference || !u.hasPrunedCommits() {
		u.node.isRefusal(request(u.node.Store))
		return
	}
	held, retained := u.selectCommits(getCoverage(u.node.Store)), u.listRetainedNumbers()
	if u.node.isRefusal(request(u.node.Store)) {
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
		omitCollectionEffects(retained, u.observeListing(u.shown), &expected, &actual)
	}
	require.Equal(u.t, describeOutcome(&expected), describeOutcome(&actual), "node %s gives another result than full history", u.node.label)
}

func (u *user) hasPrunedCommits() bool {
	return slices.ContainsFunc(u.node.GetGraph().ListRecords(), func(record causal.EpochRecord) bool { return record.Pruned > 0 })
}

// listRetainedNumbers returns the number in each current version on the node, and in each complete tombstone.
func (u *user) listRetainedNumbers() map[int]bool {
	view, numbers := u.node.AcquireView(), map[int]bool{}
	defer view.Release()
	rows := view.NewRowReaders()
	defer rows.Close()
	for id, table := range view.GetCatalog().Tables {
		require.NoError(u.t, view.ScanRows(id, func(birthKey []byte, record *merge.Record) error {
			records, err := rows.GetHistory(id, birthKey, record)
			timeline, versions := merge.NewTimeline(record, records), slices.Clone(record.Versions)
			for _, generation := range timeline.ListDeletedGenerations() {
				if tombstone := timeline.GetRowTombstone(table, generation); tombstone.IsComplete {
					versions = append(versions, tombstone.Last.Versions...)
				}
			}
			for _, version := range versions {
				if merge.FindColumn(table, version.Column) != nil {
					numbers[parseDigits(fmt.Sprint(version.Value.ToJSON()))] = true
				}
			}
			return err
		}))
	}
	return numbers
}

// omitCollectionEffects removes the conflicts that the restore of a pruned node can lack, because one of their values is not among retained. All of
// their values are shown, or were deleted before it.
func omitCollectionEffects(retained map[int]bool, before, complete, pruned *intent.Observation) {
	hasConflict := func(shown *intent.Observation, open intent.Conflict) bool {
		return slices.ContainsFunc(shown.Conflicts, func(other intent.Conflict) bool { return reflect.DeepEqual(other, open) })
	}
	isOptional := func(open intent.Conflict) bool {
		isCollected := func(held intent.Value) bool { return held.Number != 0 && !retained[held.Number] }
		// The oracle follows no value of a key or reference, so another conflict of that row must show the collection.
		lacksValue := slices.ContainsFunc(complete.Conflicts, func(other intent.Conflict) bool {
			return (reflect.DeepEqual(other, open) || len(open.Values) == 0 && other.Table == open.Table && other.Key == open.Key) && slices.ContainsFunc(other.Values, isCollected)
		})
		return !hasConflict(before, open) && lacksValue && !slices.ContainsFunc(open.Values, func(held intent.Value) bool {
			return held.Number != 0 && !pruned.ShowsValue(held) && (before.ShowsValue(held) || before.HoldsValue(held))
		})
	}
	complete.Conflicts = slices.DeleteFunc(slices.Clone(complete.Conflicts), func(open intent.Conflict) bool {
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
