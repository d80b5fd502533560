package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// An insert writes every column, and a group's write all of the group, but only those that the author's node had. Such a
// write implies the Fill of an added column. It competes with what a concurrent insert or group write stored there.

// mayHaveImpliedVersion is a fast test that findImpliedVersion can find one.
func (r *Row) mayHaveImpliedVersion(column *schema.Column) bool {
	return column.IsAdded && !column.MergesByMax && (column.IsAddedToGroup || len(r.Versions) > 1 && r.Versions[1].Column == commit.PresenceColumn)
}

// findImpliedVersion returns the version that competes with all stored ones of column, or nil. isShown is true if it outranks them.
func (r *Row) findImpliedVersion(table *schema.Table, column *schema.Column) (implied *Version, isShown bool) {
	if !r.mayHaveImpliedVersion(column) {
		return nil, false
	}
	register := selectGeneration(r.GetRegister(column.ID), r.GetGeneration())
	if !slices.ContainsFunc(register, func(version Version) bool { return !HaveSameValue(column, version.Value, column.WrittenFill) }) {
		return nil, false
	}
	writer, isShown := r.findOmittingGroupWrite(table, column, register), true
	if writer == nil {
		writer, isShown = r.findOmittingInsert(table, column, register)
	}
	if writer == nil {
		return nil, false
	}
	return &Version{
		Stamp: writer.Stamp, Column: column.ID, Ordinal: writer.Ordinal, Priority: writer.Priority, Value: column.WrittenFill,
		Annotation: commit.Annotation{Origin: writer.Origin, Generation: writer.Generation},
	}, isShown
}

// findOmittingGroupWrite returns a version of the write that the group of column shows whole, if that lacks column and is
// concurrent with each write in register.
func (r *Row) findOmittingGroupWrite(table *schema.Table, column *schema.Column, register []Version) *Version {
	if !column.IsAddedToGroup {
		return nil
	}
	split := r.findSplitWrite(table, column.Group)
	if split == nil || findWrite(register, split.GetID()) >= 0 {
		return nil
	}
	for _, version := range register {
		if !slices.ContainsFunc(table.Columns, func(member *schema.Column) bool {
			other := r.GetRegister(member.ID)
			return isInGroupOf(member, column) && findWrite(other, split.GetID()) >= 0 && findWrite(other, version.GetID()) >= 0
		}) {
			return nil
		}
	}
	return split
}

// findOmittingInsert returns the presence of the latest insert of the row that lacks column and its group, if all of
// register belongs to other inserts. isLatest is true if it is later than those and their updates.
func (r *Row) findOmittingInsert(table *schema.Table, column *schema.Column, register []Version) (omitting *Version, isLatest bool) {
	inserts := slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), r.GetGeneration())), func(presence Version) bool { return !presence.isInsert() })
	for _, version := range register {
		if version.Kind == commit.KindResolution || !slices.ContainsFunc(inserts, version.belongsToInsert) {
			return nil, false
		}
	}
	slices.SortStableFunc(inserts, func(left, right Version) int { return cmp.Compare(right.Clock, left.Clock) })
	for index, insert := range inserts {
		if !slices.ContainsFunc(r.Versions, func(version Version) bool {
			position := table.GetPosition(version.Column)
			return position >= 0 && isInGroupOf(table.Columns[position], column) && version.belongsToInsert(insert)
		}) {
			return &inserts[index], index == 0 && !slices.ContainsFunc(register, func(version Version) bool {
				return version.Priority == commit.Direct && version.Clock > insert.Clock
			})
		}
	}
	return nil, false
}

func (v *Version) isInsert() bool {
	return v.Priority == commit.Direct && v.Kind == commit.KindWrite && !v.IsDeletion() && !v.isRespelling()
}

// getInsertMark returns the mark of an update whose author had seen no insert of the row but v. A column's version has no
// other use for sourceSubject.
func (v *Version) getInsertMark() commit.Mark {
	return commit.Mark{Subject: sourceSubject, Identity: hashNonzero(causal.AppendDot(make([]byte, 0, 32), v.Dot))}
}

// belongsToInsert reports whether v, a column's version, has the value of insert, or replaces that without having seen another insert.
func (v *Version) belongsToInsert(insert Version) bool {
	return insert.Dot == v.Dot || insert.Dot == v.Origin || !v.Marks.IsEmpty() && slices.Contains(v.getMarks(), insert.getInsertMark())
}

// markSeenInsert applies to the last write, an update of column. If that replaces what the row's only insert wrote, it must
// compete with the same implied versions.
func (b *writeBuilder) markSeenInsert(column *schema.Column) {
	if !column.IsAdded || column.MergesByMax {
		return
	}
	arrivals, shown := b.row.listArrivals(), b.row.FindShown(b.table, column)
	if len(arrivals) == 1 && arrivals[0].isInsert() && shown != nil && shown.belongsToInsert(arrivals[0]) {
		b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks([]commit.Mark{arrivals[0].getInsertMark()})
	}
}

// ListCompetingVersions returns the versions of the update conflict of column: its register with any implied version, or
// the spellings of a primary key column.
func (r *Row) ListCompetingVersions(table *schema.Table, column *schema.Column) []Version {
	if !column.IsStored {
		return r.listSpellings(table, column)
	}
	switch implied, isShown := r.findImpliedVersion(table, column); {
	case implied == nil:
		return r.GetRegister(column.ID)
	case isShown:
		return append([]Version{*implied}, r.GetRegister(column.ID)...)
	default:
		return append(slices.Clone(r.GetRegister(column.ID)), *implied)
	}
}

// repeatImpliedLosers ends the operation that takes the row away from its key. It stores the implied versions that had lost, which
// would end with the inserts' presence. They then stay in a conflict at the old key, as other losing versions do.
func (b *writeBuilder) repeatImpliedLosers() {
	for _, column := range b.table.Columns {
		if implied, isShown := b.row.findImpliedVersion(b.table, column); implied != nil && !isShown {
			write := b.repeatVersion(implied, implied.GetOrigin())
			write.Priority, write.Generation = commit.Pending, implied.Generation
		}
	}
}

// reopenImpliedConflicts follows the restore of the row that target removed. It stores the implied versions that had lost.
func (d *Draft) reopenImpliedConflicts(target *Effect) {
	if len(target.Superseded.GetPresence()) < 2 {
		return
	}
	removed := Row{Versions: slices.Clone(target.Superseded.Versions)}
	for _, version := range d.previous.Versions {
		if isColumn(version.Column) && version.Dot != target.Dot && version.Generation == target.Superseded.GetGeneration() {
			removed.AddVersion(version)
		}
	}
	for _, column := range d.table.Columns {
		if implied, isShown := removed.findImpliedVersion(d.table, column); implied != nil && !isShown {
			implied.Generation = d.generation
			d.rewrite(*implied, commit.Pending)
		}
	}
}
