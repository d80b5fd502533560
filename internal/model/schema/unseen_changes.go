package schema

import (
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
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

// collectSeenTypes returns the Drop.SeenTypes of drop. A column whose type differs from the author's may hold other types afterwards.
func (t *tableState) collectSeenTypes(drop *Change) (seenTypes []SeenType) {
	for index := range t.columns {
		column := &t.columns[index]
		if drop.isLegacyDrop() || drop.Column != 0 && drop.Column != column.id {
			continue
		}
		seenType := t.findSeenType(column, drop)
		if column.mayHoldOtherTypes = column.mayHoldOtherTypes || !seenType.Contains(column.Type); column.mayHoldOtherTypes {
			seenTypes = append(seenTypes, SeenType{column.id, seenType})
		}
	}
	return seenTypes
}

// findSeenType returns the type that column has without the changes that the author of drop had not seen. A foreign key widens a
// column for generated keys without such a change, so that column counts with its current type.
func (t *tableState) findSeenType(column *columnState, drop *Change) *value.Type {
	if column.keyWidth != widthNone || t.isKeyColumn(column.id) {
		return column.Type
	}
	seenType, hasUnseenChange := column.created.Type, false
	for _, applied := range t.changes {
		switch {
		case !applied.isLostWith(column.id):
		case slices.Contains(drop.SeenChanges, applied.ID):
			seenType = mergeType(new(attributeMerge), seenType, applied.Expected.Column.Type, applied.NewColumn.Type)
		default:
			hasUnseenChange = true
		}
	}
	if !hasUnseenChange {
		return column.Type
	}
	return seenType
}
