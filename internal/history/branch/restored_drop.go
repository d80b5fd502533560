package branch

import (
	"context"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// A merge omits the branch's writes to a scratch table or column, and one of format 1 or 2 those to any that the branch had dropped.
// If the branch undoes that drop later, the next merge delivers them.

// omittedWork is the branch's commits that the merge of a drop covered.
type omittedWork struct {
	table  commit.TableID
	column commit.ColumnID // zero for the drop of a table
	// state is the branch's as of the merge before them.
	state   merge.BranchState
	commits []commit.Commit
}

// addOmittedWork returns the work under each merged drop that one of changes undoes, and changes with the creation of each such
// object that target lacks.
func (w *unmergedWork) addOmittedWork(
	ctx context.Context, changes []schema.Change, target *schema.Catalog,
) (omitted []omittedWork, _ []schema.Change, _ error) {
	restores := slices.DeleteFunc(slices.Clone(changes), func(change schema.Change) bool {
		return change.Kind != schema.KindRestoreTable && change.Kind != schema.KindRestoreColumn
	})
	if len(restores) == 0 {
		return nil, changes, nil
	}
	merged, err := w.readMergedCommits(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, restore := range restores {
		first, err := w.findFirstOmittedCommit(merged, &restore)
		if err != nil {
			return nil, nil, err
		}
		isRepeated := slices.ContainsFunc(omitted, func(other omittedWork) bool { return other.table == restore.Table && other.column == restore.Column })
		if first == len(merged) || isRepeated {
			continue
		}
		omitted = append(omitted, w.newOmittedWork(restore.Table, restore.Column, merged[first:]))
	}
	mergedChanges, err := changeset.ListSchemaChanges(merged)
	return omitted, target.RecreateScratchObjects(w.view.GetCatalog(), changes, omitAcceptances(mergedChanges)), err
}

// readMergedCommits returns the branch's own commits that a merge covers. A rebuilt store lacks them; its repair has added their omitted work.
func (w *unmergedWork) readMergedCommits(ctx context.Context) ([]commit.Commit, error) {
	return w.view.ReadCommits(ctx, slices.DeleteFunc(w.merged.ListMissing(w.base), func(own causal.Range) bool {
		return !w.view.Store.GetGraph().Covers(causal.Dot{Epoch: own.Epoch, Sequence: own.Last})
	}))
}

// newOmittedWork returns the writes of commits, the last of the merged ones, to table or, unless that is zero, to its column.
func (w *unmergedWork) newOmittedWork(table commit.TableID, column commit.ColumnID, commits []commit.Commit) omittedWork {
	state, earlier := w.state, w.merged.Clone()
	for _, later := range commits {
		earlier.SetLast(later.Dot.Epoch, min(earlier.GetLast(later.Dot.Epoch), later.Dot.Sequence-1))
	}
	state.Merged = earlier
	return omittedWork{table, column, state, commits}
}

// findFirstOmittedCommit returns the index of the first commit whose writes to the object of restore no merge has delivered, or else
// the length of merged.
func (w *unmergedWork) findFirstOmittedCommit(merged []commit.Commit, restore *schema.Change) (first int, _ error) {
	isDropped, hasDrop, isOmitted := false, false, false
	for index := range merged {
		changes, err := changeset.ListSchemaChanges(merged[index : index+1])
		if err != nil {
			return 0, err
		}
		for _, change := range changes {
			if change.Drops(restore.Table, restore.Column) {
				isDropped, hasDrop = true, true
			} else if change.Kind == restore.Kind && change.Table == restore.Table && change.Column == restore.Column {
				isDropped = false
			}
		}
		record, isLast := w.mergesByPosition[merged[index].Dot]
		if !isLast && index < len(merged)-1 {
			continue
		}
		if hasDrop || !isDropped {
			isOmitted = isDropped && !slices.Contains(record.DeliveredDrops, droppedObject{restore.Table, restore.Column})
		}
		if hasDrop = false; !isOmitted {
			first = index + 1
		}
	}
	return first, nil
}

// groupChangedRows returns the rows that commits, the unmerged ones, or omitted wrote.
func groupChangedRows(commits []commit.Commit, omitted []omittedWork) []changeset.Chunk {
	var earlier []commit.Commit
	for _, work := range omitted {
		earlier = append(earlier, work.commits...)
	}
	return changeset.GroupByRow(append(earlier, commits...))
}
