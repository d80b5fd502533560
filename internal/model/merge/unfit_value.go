package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the rules for values that do not fit their column's type. The row shows a placeholder, so nobody
// has seen such a value: only a resolution replaces it.

func isUnfit(column *schema.Column, stored value.Value) bool {
	if !column.MayHoldOtherTypes {
		return false
	}
	_, fits := column.Type.Coerce(stored)
	return !fits
}

// wasUnfitAtDrop reports whether an author of drop saw column under a type that the value to show of register does not fit.
func wasUnfitAtDrop(drop *schema.Drop, column *schema.Column, register []Version) bool {
	if column.Policy != schema.PolicyMax {
		register = register[:min(1, len(register))]
	}
	return slices.ContainsFunc(drop.SeenTypes, func(seen schema.SeenType) bool {
		return seen.Column == column.ID && slices.ContainsFunc(register, func(version Version) bool {
			_, fits := seen.Type.Coerce(version.Value)
			return !fits
		})
	})
}

// IsUnfitKey reports whether column is in the primary key, and shown, its value in a row's projection, is outside the range of its type.
// Concurrent changes to a signed and an unsigned BIGINT cause that, and so does a repair that has lost a retype. Text of any length is shown.
func IsUnfitKey(column *schema.Column, shown value.Value) bool {
	return column.MayHoldOtherTypes && !column.IsStored && !column.Generated.IsSet() &&
		(!column.Type.IsString() || shown[0] == value.TagBytes) && isUnfit(column, shown)
}

// ListUnfitVersions returns the versions of column that the row could show if they fitted its type.
func (r *Row) ListUnfitVersions(table *schema.Table, column *schema.Column) []Version {
	if column.Policy == schema.PolicyMax {
		return slices.DeleteFunc(slices.Clone(selectGeneration(r.GetRegister(column.ID), r.GetGeneration())), func(version Version) bool {
			return !r.isUnfitBase(column, &version)
		})
	} else if shown := r.FindShown(table, column); shown != nil && r.isUnfitBase(column, shown) {
		return []Version{*shown}
	}
	return nil
}

func (r *Row) hasUnfitValue(table *schema.Table, column *schema.Column) bool {
	return (column.HasFillConflict || column.MayHaveTerms && r.isUnfitBase(column, &Version{Value: column.WrittenFill})) && r.FindShown(table, column) == nil ||
		len(r.ListUnfitVersions(table, column)) > 0
}

// repeatUnfitValue applies if written is the placeholder that the row shows in column. It writes the value behind
// that, if there is one, and returns true.
func (b *writeBuilder) repeatUnfitValue(column *schema.Column, written value.Value) bool {
	if !column.MayHoldOtherTypes && !column.HasFillConflict {
		return false
	}
	shown := b.row.FindShown(b.table, column)
	if shown == nil {
		return column.HasFillConflict && bytes.Equal(written, column.Fill)
	} else if !isUnfit(column, shown.Value) || !bytes.Equal(written, coerce(column, shown.Value)) {
		return false
	}
	b.repeatVersion(shown)
	return true
}

// supersedeSeen is supersedeShown for an assignment, or the removal of the row. An unfit value stays.
func (b *writeBuilder) supersedeSeen(column *schema.Column) {
	b.supersedeShownIf(column, func(version *Version) bool { return !b.row.isUnfitBase(column, version) })
}
