package branch

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// A merge omits the branch's writes to a table or column that the branch has dropped. If the branch undoes that drop
// later, the next merge delivers them.

// omittedWork is the branch's commits that the merge of a drop covered.
type omittedWork struct {
	table  commit.TableID
	column commit.ColumnID // zero for the drop of a table
	// state is the branch's as of the merge before them.
	state   merge.BranchState
	commits []commit.Commit
}

// findOmittedWork returns the work under each merged drop that one of changes undoes.
func (s source) findOmittedWork(ctx context.Context, work *unmergedWork, changes []schema.Change) (omitted []omittedWork, _ error) {
	restores := slices.DeleteFunc(slices.Clone(changes), func(change schema.Change) bool {
		return change.Kind != schema.KindRestoreTable && change.Kind != schema.KindRestoreColumn
	})
	if len(restores) == 0 {
		return nil, nil
	}
	var ranges []causal.Range
	for epoch, last := range work.state.Merged {
		if work.state.Base[epoch] < last {
			ranges = append(ranges, causal.Range{Epoch: epoch, First: work.state.Base[epoch] + 1, Last: last})
		}
	}
	merged, err := work.view.ReadCommits(ctx, ranges)
	if err != nil {
		return nil, err
	}
	for _, restore := range restores {
		dropIndex, err := findLastDrop(merged, &restore)
		if err != nil {
			return nil, err
		}
		isRepeated := slices.ContainsFunc(omitted, func(other omittedWork) bool { return other.table == restore.Table && other.column == restore.Column })
		if dropIndex < 0 || isRepeated {
			continue
		}
		first := dropIndex
		for first > 0 && !slices.Contains(work.mergedPositions, merged[first-1].Dot) {
			first--
		}
		state := work.state
		state.Merged = maps.Clone(state.Merged)
		for _, later := range merged[first:] {
			state.Merged[later.Dot.Epoch] = min(state.Merged[later.Dot.Epoch], later.Dot.Sequence-1)
		}
		omitted = append(omitted, omittedWork{restore.Table, restore.Column, state, merged[first:dropIndex]})
	}
	return omitted, nil
}

// findLastDrop returns the index of the commit whose drop restore undoes, or -1 if commits leave the object live.
func findLastDrop(commits []commit.Commit, restore *schema.Change) (dropIndex int, _ error) {
	dropIndex = -1
	for index := range commits {
		changes, err := changeset.ListSchemaChanges(commits[index : index+1])
		if err != nil {
			return -1, err
		}
		for _, change := range changes {
			if _, isDrop := change.Seen[restore.Table]; isDrop && change.Column == restore.Column {
				dropIndex = index
			} else if change.Kind == restore.Kind && change.Table == restore.Table && change.Column == restore.Column {
				dropIndex = -1
			}
		}
	}
	return dropIndex, nil
}

// groupChangedRows returns the rows that commits, the unmerged ones, or omitted wrote.
func groupChangedRows(commits []commit.Commit, omitted []omittedWork) []changeset.Chunk {
	var earlier []commit.Commit
	for _, work := range omitted {
		earlier = append(earlier, work.commits...)
	}
	return changeset.GroupByRow(append(earlier, commits...))
}

// mergeOmittedValues adds a step that delivers the values of omitted.column that the row had at the last merge, when
// it was e.change.Before.
func (e *mergeEditor) mergeOmittedValues(draft *merge.Draft, timeline *merge.Timeline, omitted *omittedWork) error {
	var earlier merge.Row
	if err := timeline.Rewind(&earlier, omitted.state.IsUnmerged); err != nil || !e.change.Before.IsShown() || !draft.GetRow().IsShown() {
		return err
	}
	change := e.change
	change.State, change.After, change.Before = &omitted.state, e.change.Before, new(merge.Row)
	for _, version := range change.After.Versions {
		if version.Column != omitted.column {
			change.Before.AddVersion(version)
		}
	}
	for _, version := range earlier.GetRegister(omitted.column) {
		change.Before.AddVersion(version)
	}
	draft.MergeColumn(&change, omitted.column)
	return nil
}
