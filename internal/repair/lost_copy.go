package repair

import (
	"slices"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// A migration copies a table or column and then drops it. If the copy is lost, repeating the drop would hide the only data.

// isLostOrIncomplete takes the predecessor of the commit that is rewritten next.
func (r *storeRepair) isLostOrIncomplete(dot causal.Dot) bool {
	if r.target.GetGraph().Covers(dot) || dot.Sequence <= r.getLastHeldElsewhere(dot.Epoch) {
		return false
	}
	last := r.report.Rewritten[max(0, len(r.report.Rewritten)-1):]
	return r.replacements[dot].IsZero() || len(last) > 0 && last[0].Original == dot && !last[0].IsComplete
}

// omitChange reports whether change must not be repeated: it is such a drop, or makes an omitted one final.
func (r *storeRepair) omitChange(change schema.Change, later []*salvagedCommit) bool {
	if r.dropsSourceOfLostCopy(change, later) {
		r.omittedDrops = append(r.omittedDrops, change)
		return true
	}
	return slices.Contains([]schema.Kind{schema.KindAcceptDrop, schema.KindConfirmDrop, schema.KindEraseDropped}, change.Kind) &&
		r.hasOmittedDrop(change.Table, change.Column)
}

func (r *storeRepair) hasOmittedDrop(table commit.TableID, column commit.ColumnID) bool {
	return slices.ContainsFunc(r.omittedDrops, func(drop schema.Change) bool {
		return drop.Table == table && (drop.Kind == schema.KindDropTable || drop.Column == column)
	})
}

// dropsSourceOfLostCopy reports whether drop removes a table or column that a lost commit can have copied. That excludes one
// which a commit of later restores, or whose name it gives to another: its writes need the drop.
func (r *storeRepair) dropsSourceOfLostCopy(drop schema.Change, later []*salvagedCommit) bool {
	if r.catalogAtLoss == nil || drop.Kind != schema.KindDropTable && drop.Kind != schema.KindDropColumn {
		return false
	}
	table := r.catalogAtLoss.Tables[drop.Table]
	if table == nil || drop.Kind == schema.KindDropColumn && merge.FindColumn(table, drop.Column) == nil {
		return false
	}
	return !slices.ContainsFunc(later, func(salvaged *salvagedCommit) bool {
		changes, _ := schema.DecodeChanges(salvaged.header.Schema) // rewriteCommit returns the error
		return slices.ContainsFunc(changes, func(change schema.Change) bool {
			if change.Kind == schema.KindRestoreTable || change.Kind == schema.KindRestoreColumn {
				return change.Table == drop.Table && change.Column == drop.Column
			}
			return reusesName(change, drop, table)
		})
	})
}

// reusesName reports whether change gives the name of what drop removes from table to something new. A column that
// existed at the loss can be the target of the lost copy, so its rename does not count.
func reusesName(change, drop schema.Change, table *schema.Table) bool {
	switch {
	case drop.Kind == schema.KindDropColumn:
		return change.Table == drop.Table && change.NewColumn != nil && strings.EqualFold(change.NewColumn.Name, drop.TargetName) &&
			(change.Kind == schema.KindAddColumn || merge.FindColumn(table, change.Column) == nil)
	case change.Database != table.DatabaseID:
		return false
	case change.NewTable != nil:
		return strings.EqualFold(change.NewTable.Name, drop.TableName)
	default:
		return change.NewObject != nil && change.NewObject.Kind == schema.ObjectView && strings.EqualFold(change.NewObject.Name, drop.TableName)
	}
}
