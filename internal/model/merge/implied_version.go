package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
)

// An insert writes every column, and a group's write all of the group, but only those that the author's node had. Such a
// write implies the Fill of an added column. It competes with what a concurrent insert or group write stored there.

// mayHaveImpliedVersion is a fast test that findImpliedVersion can find one.
func (r *Row) mayHaveImpliedVersion(column *schema.Column) bool {
	return column.IsAdded && column.HasUpdateConflicts() && (column.IsAddedToGroup || len(r.Versions) > 1 && r.Versions[1].Column == commit.PresenceColumn)
}

// findImpliedVersion returns the version that competes with all stored ones of column, or nil. isShown is true if it outranks them.
func (r *Row) findImpliedVersion(column *schema.Column) (implied *Version, isShown bool) {
	if !column.IsAddedToGroup || !r.differsFromFill(column) {
		return r.findVersionImpliedByInsert(column)
	}
	writer, isShown := r.findOmittingGroupWrite(column)
	if writer == nil {
		return r.findVersionImpliedByInsert(column)
	}
	if split := r.findSplitWrite(column); split != nil {
		if isShown = r.isOmittedBy(column, split.GetID()); isShown {
			writer = split
		}
	}
	return writer.implyFill(column), isShown
}

// findVersionImpliedByInsert is findImpliedVersion without the writes of the group of column.
func (r *Row) findVersionImpliedByInsert(column *schema.Column) (implied *Version, isShown bool) {
	if !r.mayHaveImpliedVersion(column) || !r.differsFromFill(column) {
		return nil, false
	}
	insert, isShown := r.findOmittingInsert(column)
	if insert == nil {
		return nil, false
	}
	return insert.implyFill(column), isShown
}

func (r *Row) getCurrentRegister(column *schema.Column) []Version {
	return selectGeneration(r.GetRegister(column.ID), r.GetGeneration())
}

func (r *Row) differsFromFill(column *schema.Column) bool {
	return slices.ContainsFunc(r.getCurrentRegister(column), func(version Version) bool { return !HaveSameValue(column, version.Value, column.WrittenFill) })
}

// implyFill returns the version of column that the write of v implies.
func (v *Version) implyFill(column *schema.Column) *Version {
	return &Version{
		Stamp: v.Stamp, Column: column.ID, Ordinal: v.Ordinal, Priority: v.Priority, Value: column.WrittenFill,
		Annotation: commit.Annotation{Origin: v.Origin, Generation: v.Generation},
	}
}

// findOmittingGroupWrite returns a version of the highest write for which isOmittedBy is true, or nil. isHigher is true if that
// write outranks the highest version of column.
func (r *Row) findOmittingGroupWrite(column *schema.Column) (omitting *Version, isHigher bool) {
	register := r.getCurrentRegister(column)
	if !column.IsAddedToGroup || len(register) == 0 {
		return nil, false
	}
	for _, member := range column.GroupMembers {
		// The two writes are compared in one register, because the columns of a merge or revert can differ in priority.
		other := r.getCurrentRegister(member)
		storedIndex := findWrite(other, register[0].GetID())
		if member == column || storedIndex < 0 {
			continue
		}
		index := slices.IndexFunc(other, func(version Version) bool { return r.isOmittedBy(column, version.GetID()) })
		if index >= 0 && (omitting == nil || compareRanks(&other[index], omitting) < 0) {
			omitting, isHigher = &other[index], index < storedIndex
		}
	}
	return omitting, isHigher
}

// isOmittedBy reports whether the write id of the group of column lacks column, and shares a register with each write of column.
func (r *Row) isOmittedBy(column *schema.Column, id commit.VersionID) bool {
	register := r.getCurrentRegister(column)
	return column.IsAddedToGroup && findWrite(register, id) < 0 && !slices.ContainsFunc(register, func(version Version) bool {
		return !slices.ContainsFunc(column.GroupMembers, func(member *schema.Column) bool {
			other := r.getCurrentRegister(member)
			return findWrite(other, id) >= 0 && findWrite(other, version.GetID()) >= 0
		})
	})
}

// findOmittingInsert returns the presence of the highest insert of the row that lacks column and its group, if all versions of
// column belong to other inserts. isHighest is true if it outranks those and their updates.
func (r *Row) findOmittingInsert(column *schema.Column) (omitting *Version, isHighest bool) {
	inserts, register := r.listInserts(), r.getCurrentRegister(column)
	for _, version := range register {
		if version.Kind == commit.KindResolution || slices.Contains(version.getMarks(), resolvedMark) || !slices.ContainsFunc(inserts, version.belongsToInsert) {
			return nil, false
		}
	}
	for index, insert := range inserts {
		hasVersion := func(member *schema.Column) bool {
			return slices.ContainsFunc(r.GetRegister(member.ID), func(version Version) bool { return version.belongsToInsert(insert) })
		}
		if !hasVersion(column) && !slices.ContainsFunc(column.GroupMembers, hasVersion) {
			return &inserts[index], index == 0 && !slices.ContainsFunc(register, func(version Version) bool {
				return version.Priority > insert.Priority || version.Priority == insert.Priority && version.Clock > insert.Clock
			})
		}
	}
	return nil, false
}

// listInserts returns the presence versions of the row's concurrent inserts, highest first.
func (r *Row) listInserts() []Version {
	generation := r.GetGeneration()
	inserts := slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), generation)), func(presence Version) bool { return !presence.isInsert() })
	// A merge also writes the presence of an existing row, which has a value that is older than each such version.
	if slices.ContainsFunc(r.Versions, func(version Version) bool {
		return isColumn(version.Column) && version.Generation == generation && !slices.ContainsFunc(inserts, func(insert Version) bool { return insert.Clock <= version.Clock })
	}) {
		inserts = slices.DeleteFunc(inserts, func(insert Version) bool { return insert.Kind == commit.KindMerge })
	}
	slices.SortStableFunc(inserts, func(left, right Version) int {
		return cmp.Or(cmp.Compare(right.Priority, left.Priority), cmp.Compare(right.Clock, left.Clock))
	})
	return inserts
}

// isInsert reports whether v, a presence version, can be that of an insert by SQL or by a branch merge.
func (v *Version) isInsert() bool {
	return (v.Priority == commit.Direct && v.Kind == commit.KindWrite || v.Priority == commit.Derived && v.Kind == commit.KindMerge) &&
		!v.IsDeletion() && !v.isRespelling()
}

// resolvedMark is on a version that repeats the outcome of a resolution, with which no insert competes any more. No insert has this mark.
var resolvedMark = commit.Mark{Subject: legacymove.SourceSubject}

// markResolvedValue gives resolvedMark to version, which the step writes again, if it needs it.
func (d *Draft) markResolvedValue(version *Version) {
	if version.Kind == commit.KindResolution && version.Priority == commit.Direct && !version.isDrafted() && len(d.row.GetPresence()) > 1 {
		if column := FindColumn(d.table, version.Column); column != nil && column.IsAdded {
			version.Marks = commit.NewMarks(version.getMarks().addMarks(resolvedMark))
		}
	}
}

// getInsertMark returns the mark of an update whose author had seen no insert of the row but v. A column's version has no
// other use for legacymove.SourceSubject.
func (v *Version) getInsertMark() commit.Mark { return getCommitMark(v.Dot) }

func getCommitMark(dot causal.Dot) commit.Mark {
	return commit.Mark{Subject: legacymove.SourceSubject, Identity: hashNonzero(causal.AppendDot(make([]byte, 0, 32), dot))}
}

// belongsToInsert reports whether v, a column's version, has the value of insert, or replaces that without having seen another insert.
func (v *Version) belongsToInsert(insert Version) bool {
	return insert.Dot == v.Dot || insert.Dot == v.Origin || !v.Marks.IsEmpty() && slices.Contains(v.getMarks(), insert.getInsertMark())
}

// markSeenInsert applies to the last write, an update of column. If that replaces what the row's only insert wrote, it must
// compete with the same implied versions.
func (b *writeBuilder) markSeenInsert(column *schema.Column) {
	if !column.IsAdded || !column.HasUpdateConflicts() {
		return
	}
	inserts := slices.DeleteFunc(slices.Clone(selectGeneration(b.row.GetPresence(), b.row.GetGeneration())), func(version Version) bool {
		return version.Priority == commit.Pending
	})
	if shown := b.row.FindShown(b.table, column); len(inserts) == 1 && inserts[0].isInsert() && shown != nil && shown.belongsToInsert(inserts[0]) {
		b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks([]commit.Mark{inserts[0].getInsertMark()})
	}
}

// ListCompetingVersions returns the versions of the update conflict of column: its register with any implied version, or
// the spellings of a primary key column.
func (r *Row) ListCompetingVersions(table *schema.Table, column *schema.Column) []Version {
	if !column.IsStored {
		return r.listKeyColumnVersions(table, column)
	}
	switch implied, isShown := r.findImpliedVersion(column); {
	case implied == nil:
		return append(OmitReserveCopies(column, r.GetRegister(column.ID)), r.listDoubtedResults(table, column)...)
	case isShown:
		return append([]Version{*implied}, r.GetRegister(column.ID)...)
	default:
		return append(slices.Clone(r.GetRegister(column.ID)), *implied)
	}
}
