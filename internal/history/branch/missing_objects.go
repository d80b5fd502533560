package branch

import (
	"context"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// A restored branch can have a live table or column that its node lacks: another copy of the branch has dropped it, so that copy's merge covered the
// creation without delivering it. The next merge that needs such an object delivers it with all its values.

// addMissingObjects returns the work on the objects that changes, the unmerged ones, or the rows of commits need and that target lacks, and changes with their creation.
func (w *unmergedWork) addMissingObjects(
	ctx context.Context, commits []commit.Commit, changes []schema.Change, target *schema.Catalog,
) (omitted []omittedWork, _ []schema.Change, _ error) {
	if len(w.state.ForeignMerges) == 0 {
		return nil, changes, nil
	}
	written, err := w.listMissingWrittenObjects(commits, target)
	if err != nil || len(written)+len(changes) == 0 {
		return nil, changes, err
	}
	merged, err := w.readMergedCommits(ctx)
	if err != nil {
		return nil, nil, err
	}
	mergedChanges, err := changeset.ListSchemaChanges(merged)
	changes = target.RecreateOmittedObjects(w.view.GetCatalog(), changes, omitAcceptances(mergedChanges), func(table commit.TableID, column commit.ColumnID) bool {
		return slices.Contains(written, droppedObject{table, column})
	})
	for _, change := range changes {
		if change.Table == 0 || !target.LacksCreatedObject(&change) {
			continue
		}
		work := w.newOmittedWork(change.Table, change.Column, nil)
		if slices.ContainsFunc(mergedChanges, func(earlier schema.Change) bool { return earlier.ID == change.ID }) {
			work = w.newOmittedWork(change.Table, change.Column, merged)
		}
		work.state.Carrier = causal.Dot{} // no merge has delivered any of the object's values that a refresh has carried
		omitted = append(omitted, work)
	}
	return omitted, changes, err
}

// listMissingWrittenObjects returns the live tables and columns of the branch that commits write, and that target lacks.
func (w *unmergedWork) listMissingWrittenObjects(commits []commit.Commit, target *schema.Catalog) (missing []droppedObject, _ error) {
	add := func(object droppedObject) {
		if !slices.Contains(missing, object) {
			missing = append(missing, object)
		}
	}
	branchTables := w.view.GetCatalog().Tables
	for index := range commits {
		for operation, err := range commit.ReadOperations(commits[index].Body) {
			if err != nil {
				return nil, err
			}
			table, targetTable := branchTables[operation.Table], target.Tables[operation.Table]
			if table == nil || table.Drop != nil {
				continue
			} else if targetTable == nil {
				add(droppedObject{Table: table.ID})
				continue
			}
			for _, write := range operation.Writes {
				column := merge.FindColumn(table, write.Column.GetOwner())
				if column != nil && column.Drop == nil && !write.Value.IsNull() && merge.FindColumn(targetTable, column.ID) == nil {
					add(droppedObject{table.ID, column.ID})
				}
			}
		}
	}
	return missing, nil
}

// checkWrittenObjectsExist refuses commits that write an object which addMissingObjects could not add to target, as in a store that a repair has rebuilt.
func (w *unmergedWork) checkWrittenObjectsExist(commits []commit.Commit, target *schema.Catalog) error {
	if len(w.state.ForeignMerges) == 0 {
		return nil
	}
	missing, err := w.listMissingWrittenObjects(commits, target)
	if len(missing) == 0 {
		return err
	}
	table := w.view.GetCatalog().Tables[missing[0].Table]
	object := "table " + table.Name
	if missing[0].Column != 0 {
		object = "column " + table.Name + "." + merge.FindColumn(table, missing[0].Column).Name
	}
	return history.NewError(history.ErrRefused, "the branch has unmerged writes to %s, which the node lacks because another copy of the branch "+
		"dropped it before a merge; export those values, drop it on the branch, and retry", object)
}
