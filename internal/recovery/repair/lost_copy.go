package repair

import (
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// A migration copies a table or column and then drops it. If the copy is lost, repeating the drop would hide the only data.

// isLostOrIncomplete takes the predecessor of the commit that is rewritten next.
func (r *rewriter) isLostOrIncomplete(dot causal.Dot) bool {
	if r.target.GetGraph().Covers(dot) || dot.Sequence <= r.evidence.GetLastHeldElsewhere(dot.Epoch) {
		return false
	}
	last := r.report.Rewritten[max(0, len(r.report.Rewritten)-1):]
	return r.replacements[dot].IsZero() || len(last) > 0 && last[0].Original == dot && !last[0].IsComplete
}

// droppedObject is a table, or its column unless that is zero.
type droppedObject struct {
	table  commit.TableID
	column commit.ColumnID
}

// protectSources keeps change from hiding what a lost commit can have copied, and reports whether change must be omitted for that. If a commit
// of later needs the name that a drop frees, it instead edits change.Seen, so that a schema conflict holds each row.
func (r *rewriter) protectSources(change schema.Change, later []*salvagedCommit) (isOmitted bool) {
	if slices.Contains([]schema.Kind{schema.KindAcceptDrop, schema.KindConfirmDrop, schema.KindEraseDropped}, change.Kind) {
		return r.isProtected(change.Table, change.Column)
	}
	var sources []droppedObject
	for table := range change.Seen {
		if source := (droppedObject{table, change.Column}); r.existedAtLoss(source) && !containsChange(later, source.isRestoredBy) {
			sources = append(sources, source)
		}
	}
	if len(sources) == 0 {
		return false
	}
	r.protected = append(r.protected, sources...)
	table := r.catalogAtLoss.Tables[sources[0].table]
	if !containsChange(later, func(next schema.Change) bool { return reusesName(next, change, table) }) {
		return true
	}
	for _, source := range sources {
		change.Seen[source.table] = causal.Coverage{}
	}
	return false
}

func (r *rewriter) isProtected(table commit.TableID, column commit.ColumnID) bool {
	return slices.Contains(r.protected, droppedObject{table, column}) || slices.Contains(r.protected, droppedObject{table: table})
}

func (r *rewriter) existedAtLoss(object droppedObject) bool {
	if r.catalogAtLoss == nil {
		return false
	}
	table := r.catalogAtLoss.Tables[object.table]
	return table != nil && (object.column == 0 || merge.FindColumn(table, object.column) != nil)
}

func (o droppedObject) isRestoredBy(change schema.Change) bool {
	return (change.Kind == schema.KindRestoreTable || change.Kind == schema.KindRestoreColumn) && o == droppedObject{change.Table, change.Column}
}

func containsChange(commits []*salvagedCommit, isMatch func(schema.Change) bool) bool {
	return slices.ContainsFunc(commits, func(salvaged *salvagedCommit) bool {
		changes, _ := schema.DecodeChanges(salvaged.Header.Schema) // rewriteCommit returns the error
		return slices.ContainsFunc(changes, isMatch)
	})
}

// reusesName reports whether change gives the name of what drop removes from table to something new. A column that
// existed at the loss can be the target of the lost copy, so its rename does not count.
func reusesName(change, drop schema.Change, table *schema.Table) bool {
	switch {
	case drop.Kind == schema.KindDropDatabase:
		return change.Kind == schema.KindCreateDatabase && strings.EqualFold(change.Name, drop.TargetName)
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
