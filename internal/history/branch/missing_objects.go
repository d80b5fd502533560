package branch

import (
	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// checkWrittenObjectsExist refuses commits that write a live table or column of the branch that target lacks. Another copy of the
// branch has dropped such an object, so its merge covered the creation without delivering it.
func (w *unmergedWork) checkWrittenObjectsExist(commits []commit.Commit, target *schema.Catalog) error {
	if len(w.state.ForeignMerges) == 0 {
		return nil
	}
	branchTables := w.view.GetCatalog().Tables
	for index := range commits {
		for operation, err := range commit.ReadOperations(commits[index].Body) {
			if err != nil {
				return err
			}
			table, targetTable := branchTables[operation.Table], target.Tables[operation.Table]
			if table == nil || table.Drop != nil {
				continue
			} else if targetTable == nil {
				return newMissingObjectError("table " + table.Name)
			}
			for _, write := range operation.Writes {
				column := merge.FindColumn(table, write.Column.GetOwner())
				if column != nil && column.Drop == nil && !write.Value.IsNull() && merge.FindColumn(targetTable, column.ID) == nil {
					return newMissingObjectError("column " + table.Name + "." + column.Name)
				}
			}
		}
	}
	return nil
}

func newMissingObjectError(object string) error {
	return history.NewError(history.ErrRefused, "the branch has unmerged writes to %s, which the node lacks because another copy of the branch "+
		"dropped it before a merge; export those values, drop it on the branch, and retry", object)
}
