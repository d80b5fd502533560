package schema

import (
	"errors"
	"slices"

	"meshdb/internal/model/commit"
)

// A confirmation, which is ConfirmDrop or EraseDropped, contradicts a concurrent restore of its table or column. The
// restore names the confirmations that its author had seen, so replay finds such a pair in either order.

var concurrentRestoreErrors = map[Kind]error{
	KindConfirmDrop: newError(ErrConcurrentChange, "the drop was undone while this commit accepted it"),
	KindEraseDropped: newError(ErrConcurrentChange,
		"the drop was undone while this commit erased its data; revert this commit to bring the data back"),
}

// NeedsHistory reports whether only a revert of c.Commit returns the data that the conflict is about.
func (c *Conflict) NeedsHistory() bool {
	return errors.Is(c.cause, concurrentRestoreErrors[KindEraseDropped])
}

// IsErased reports whether table is dropped, and an EraseDropped of that drop is in effect.
func (c *Catalog) IsErased(table *Table) bool {
	return table.Drop != nil && slices.ContainsFunc(c.state.tables[table.ID].confirmations, func(confirmation Conflict) bool {
		return confirmation.column == 0 && confirmation.NeedsHistory() && table.Drop.Accepted.Covers(confirmation.Commit)
	})
}

// confirmDrop remembers the Conflict that a concurrent restore opens, and returns its cause if one came first.
func (e *editor) confirmDrop(table *tableState, change *Change) error {
	table.getDropState(change.Column).acceptDrop(change, e.dot)
	cause := concurrentRestoreErrors[change.Kind]
	table.confirmations = append(slices.Clip(table.confirmations), e.newChangeConflict(change, cause))
	if table.getDropState(change.Column).drop == nil {
		return cause
	}
	return nil
}

// undoConfirmation forgets the confirmation with the given Change.ID, and closes its Conflict.
func (e *editor) undoConfirmation(table *tableState, change ID) {
	isUndone := func(conflict Conflict) bool { return conflict.ID == getChangeConflictID(change) }
	table.confirmations, e.conflicts = slices.DeleteFunc(slices.Clone(table.confirmations), isUndone), slices.DeleteFunc(e.conflicts, isUndone)
}

// reportUnseenConfirmations opens the Conflict of each confirmation that the author of restore had not seen.
func (e *editor) reportUnseenConfirmations(table *tableState, restore *Change) {
	for _, confirmation := range table.confirmations {
		if confirmation.column == restore.Column && !slices.Contains(restore.Dependents, confirmation.ID) {
			e.addConflict(confirmation)
		}
	}
}

// listConfirmations returns the Dependents of a restore of column, or of the table if column is zero.
func (t *tableState) listConfirmations(column commit.ColumnID) (ids []ID) {
	for _, confirmation := range t.confirmations {
		if confirmation.column == column {
			ids = append(ids, confirmation.ID)
		}
	}
	return ids
}
