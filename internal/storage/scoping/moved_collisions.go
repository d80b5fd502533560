package scoping

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// A reference whose author saw several inserts of a collision opens none. A move between two parents with the same root value opens nothing new, so its
// commit has one reference for each insert instead.

// CanMoveCollision reports whether row, a collision in the table of rule, stays in its scopes as a child of the row that view shows under parentKey.
func CanMoveCollision(view *store.View, rule *scope.Rule, row *merge.Row, parentKey []byte) (bool, error) {
	finder := newOwnerFinder(view)
	return finder.canMoveCollision(rule, row, parentKey), finder.err
}

func newOwnerFinder(view *store.View) ownerFinder {
	return ownerFinder{&Selector{state: view.GetState()}, map[derive.RowID][]scope.RootValue{}}
}

func (f ownerFinder) canMoveCollision(rule *scope.Rule, row *merge.Row, parentKey []byte) bool {
	references := rule.AppendReferences(nil, row)
	if rule.Kind != scope.KindOwned || len(rule.Positions) != 1 || rule.IsInPrimaryKey() || len(references) == 0 || !row.HasCollision(rule.Table) {
		return false
	}
	previous, next := f.loadShownRow(rule.Parent.Table, string(references[0].Key)), f.loadShownRow(rule.Parent.Table, string(parentKey))
	if previous == nil || next == nil || previous.HasUncertainChildren(rule.Parent.Table) || next.HasUncertainChildren(rule.Parent.Table) {
		return false
	}
	parent := newParent(previous, scope.FullAccess)
	if slices.ContainsFunc(references, func(reference scope.Reference) bool {
		return !bytes.Equal(reference.Key, references[0].Key) || rule.IsAmbiguous(row, reference, references) || !rule.IsChildOf(row, reference, parent)
	}) {
		return false
	}
	values := f.findRootValues(rule.Parent, string(references[0].Key))
	return len(values) == 1 && slices.EqualFunc(values, f.findRootValues(rule.Parent, string(parentKey)), slices.Equal)
}

// splitReference replaces each write of operation that moves a collision within its scopes by one for each insert.
func (f ownerFinder) splitReference(rule *scope.Rule, operation *commit.Operation) {
	if rule.Kind != scope.KindOwned || len(rule.Positions) != 1 {
		return
	}
	column := rule.Table.Columns[rule.Positions[0]]
	for _, write := range slices.Clone(operation.Writes) {
		if write.Column != column.ID || write.Priority != commit.Direct || !write.Origin.IsZero() || write.Value.IsNull() {
			continue
		}
		row := f.loadRow(rule.Table, merge.RowID{Key: string(operation.Key), Generation: write.Generation})
		if !row.IsShown() || !f.canMoveCollision(rule, row, column.Type.AppendKey(nil, write.Value)) {
			continue
		}
		var writes []commit.Write
		for _, tag := range row.GetTags() {
			write.Annotation = merge.Version{Annotation: write.Annotation}.WithTags(merge.Tags{tag}).Annotation
			writes = append(writes, write)
		}
		// The update has kept the replaced references as pending copies, by which the row would follow its former parent.
		isReplaced := func(other commit.Write) bool {
			return other.Column == column.ID && other.Generation == write.Generation
		}
		index := slices.IndexFunc(operation.Writes, isReplaced)
		operation.Writes = slices.Insert(slices.DeleteFunc(operation.Writes, isReplaced), index, writes...)
	}
}
