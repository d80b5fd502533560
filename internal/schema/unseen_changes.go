package schema

import (
	"errors"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// A change to a table or column conflicts with a concurrent drop of it. The drop names the changes that its author had
// seen, so replay finds such a pair in either order.

// appliedChange is a change to a table that is no drop.
type appliedChange struct {
	*Change
	dot causal.Dot
}

// isLostWith reports whether a drop of column, or of the table if that is zero, makes the change void.
func (c appliedChange) isLostWith(column commit.ColumnID) bool {
	return column == 0 || c.Kind == KindModifyColumn && c.Column == column
}

// isLegacyDrop reports whether c is a drop of a database, table or column in format 1 or 2.
func (c *Change) isLegacyDrop() bool {
	return c.SeenChanges == nil && (c.Kind == KindDropDatabase || c.Kind == KindDropTable || c.Kind == KindDropColumn)
}

// recordSeenChanges completes a drop of table, or of its column p.change.Column.
func (p *planner) recordSeenChanges(table *tableState) {
	for _, applied := range table.changes {
		if applied.isLostWith(p.change.Column) {
			p.change.SeenChanges = append(p.change.SeenChanges, applied.ID)
		}
	}
}

// reportUnseenChanges precedes drop. It opens the Conflict of each change that the author had not seen, and closes those
// of the others, which a concurrent drop opened.
func (e *editor) reportUnseenChanges(table *tableState, drop *Change) {
	cause := errTableDropped
	if drop.Column != 0 {
		cause = errColumnDropped
	}
	for _, applied := range table.changes {
		switch id := getChangeConflictID(applied.ID); {
		case drop.isLegacyDrop() && !applied.FollowsUpgrade || !applied.isLostWith(drop.Column):
		case slices.Contains(drop.SeenChanges, applied.ID):
			e.conflicts = slices.DeleteFunc(e.conflicts, func(conflict Conflict) bool { return conflict.ID == id && errors.Is(conflict.cause, cause) })
		case table.getDropState(drop.Column).drop == nil:
			conflict := e.newChangeConflict(applied.Change, cause)
			conflict.Commit = applied.dot
			e.addConflict(conflict)
		}
	}
}
