package schema

import (
	"bytes"
	"maps"
	"slices"
)

// NeedsRebuild reports whether any existing row of a table can have different index entries or
// conflicts under after than under before, so that the store must scan it. A change to the parent side
// of one of the table's foreign keys counts. A rename or a plain ADD COLUMN does not. before is nil for
// a new table, which has no rows.
func NeedsRebuild(before, after *Table) bool {
	if before == nil || before == after {
		return false
	}
	// The conflicts that a dropped table took over depend on its columns too.
	return !isSameDrop(before.Drop, after.Drop) || !maps.Equal(before.getConstraintSet(), after.getConstraintSet()) ||
		!hasSameDroppedColumns(before, after) ||
		slices.ContainsFunc(after.Columns, func(column *Column) bool { return needsColumnRebuild(before, column) })
}

func isSameDrop(a, b *Drop) bool {
	return a == b || a != nil && b != nil && maps.Equal(a.Seen, b.Seen) && maps.Equal(a.Accepted, b.Accepted) && slices.Equal(a.Successors, b.Successors) &&
		slices.EqualFunc(a.SeenTypes, b.SeenTypes, func(left, right SeenType) bool { return left.Column == right.Column && left.Type.Equals(right.Type) })
}

func hasSameDroppedColumns(before, after *Table) bool {
	return slices.EqualFunc(before.DroppedColumns, after.DroppedColumns, func(a, b *Column) bool {
		return a.ID == b.ID && isSameDrop(a.Drop, b.Drop) && a.Type.Equals(b.Type) && a.Policy == b.Policy &&
			slices.EqualFunc(a.GroupMembers, b.GroupMembers, func(left, right *Column) bool { return left.ID == right.ID })
	})
}

// getConstraintSet identifies each index, foreign key and enforced check by all that its effect depends on.
func (t *Table) getConstraintSet() map[[3]uint64]bool {
	set := make(map[[3]uint64]bool, len(t.Indexes)+len(t.ForeignKeys)+len(t.Checks))
	for _, index := range t.Indexes {
		set[[3]uint64{index.StorageID}] = true
	}
	for _, foreignKey := range t.ForeignKeys {
		identity := [3]uint64{uint64(foreignKey.ID) ^ foreignKey.hashOtherTargets(), foreignKey.ChildIndex.StorageID}
		if foreignKey.Parent != nil {
			identity[2] = foreignKey.ParentIndex.StorageID
		}
		if foreignKey.MayHaveOtherMarks {
			identity[0] = ^identity[0]
		}
		set[identity] = true
	}
	for _, check := range t.Checks {
		if !check.NotEnforced {
			set[[3]uint64{uint64(check.condition.fingerprint)}] = true
		}
	}
	return set
}

func needsColumnRebuild(before *Table, column *Column) bool {
	position := before.GetPosition(column.ID)
	if position < 0 {
		return column.NotNull && column.Fill.IsNull() || column.HasFillConflict || column.Generated.IsSet()
	}
	old := before.Columns[position]
	// Widening changes nothing, unless some value did not fit before.
	isRetyped := !column.Type.Equals(old.Type) && (old.MayHoldOtherTypes || !column.Type.Contains(old.Type))
	return isRetyped || !hasSameLocalRetypes(column, old) || column.NotNull != old.NotNull || column.Group != old.Group || column.Policy != old.Policy ||
		!column.HasUpdateConflicts() && column.OnUpdate.IsSet() != old.OnUpdate.IsSet() ||
		!bytes.Equal(column.WrittenFill, old.WrittenFill) || column.HasFillConflict != old.HasFillConflict || column.IsAddedToGroup != old.IsAddedToGroup ||
		column.Generated.IsSet() && (column.generator.fingerprint != old.generator.fingerprint || !column.Type.Equals(old.Type))
}
