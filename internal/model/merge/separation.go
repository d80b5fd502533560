package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A separation moves the versions of one insert to a row of their own, and leaves a marker with its tag. A version that arrives later,
// and whose author saw only separated inserts, is a stray: it is never shown, and is an update conflict of its column. If its author
// also saw a remaining insert, it is a shared edit: it can be shown, and is such a conflict too, unless the marker names it.

// GetSeparatedRowID returns the ID of the row that the insert with tag becomes when it leaves the row id. Its birth key starts with
// NULL, as no primary key does.
func GetSeparatedRowID(id RowID, tag Tag) RowID {
	var key []byte
	for _, component := range []value.Value{value.Null, value.FromInteger(int64(tag)), value.FromInteger(int64(id.Generation))} {
		key = value.AppendReversibleKey(key, component)
	}
	return RowID{Key: string(key) + id.Key}
}

func (r *Row) hasSeparationMarker() bool {
	return r.hasReservedColumns() && len(r.GetRegister(commit.SeparationColumn)) > 0
}

// IsVacated reports whether the row is not deleted, and all of its inserts have been separated. It is not shown, and a delete conflict holds
// its strays and pending deletions.
func (r *Row) IsVacated() bool {
	return r.hasSeparationMarker() && len(r.GetTags()) == 0 && !r.IsDeleted()
}

// isSeparatedInsert reports whether version is a concurrent copy of an insert that has left the row, beside one that remains. Like a stray, it
// says nothing of the row's key or parents.
func (r *Row) isSeparatedInsert(version *Version) bool {
	return r.hasSeparationMarker() && version.isKeyWrite() && slices.Contains(r.GetSeparatedTags(), version.GetInsertTag()) && len(r.GetTags()) > 0
}

// isReserveCopy reports whether a separation wrote v for a value that stayed. It competes only with the outcome of a resolution, and is no stray.
func (v *Version) isReserveCopy() bool {
	return v.Priority == commit.Pending && v.hasSubject(reserveSubject)
}

// OmitReserveCopies returns register without the reserve copies that are beside their original, or that are hidden and do not compete.
func OmitReserveCopies(column *schema.Column, register []Version) []Version {
	return slices.DeleteFunc(slices.Clone(register), func(version Version) bool {
		return version.isReserveCopy() && (version.GetID() != register[0].GetID() && !version.competesWith(column, &register[0]) ||
			slices.ContainsFunc(register, func(other Version) bool { return !other.isReserveCopy() && other.isCopyOf(&version) }))
	})
}

// splitStrays removes the strays from versions, which are those of one row.
func splitStrays(versions []Version) (kept, strays []Version) {
	row := Row{Versions: versions}
	if !row.hasSeparationMarker() {
		return versions, nil
	}
	whole, separated := row, row.GetSeparatedTags()
	strays = row.removeVersions(func(version *Version) bool { return whole.isStray(version, separated) })
	return row.Versions, strays
}

// isStray reports whether the author of version saw only inserts in separated, the result of GetSeparatedTags.
func (r *Row) isStray(version *Version, separated Tags) bool {
	if len(separated) == 0 || !isColumn(version.Column) || version.Column == commit.SeparationColumn {
		return false
	}
	tags := r.ListTagsOf(version)
	return len(tags) > 0 && separated.Includes(tags)
}

// WithStrays returns the row with its strays among its versions, as the conflicts of a drop need it.
func (r *Row) WithStrays() *Row {
	if len(r.Strays) == 0 {
		return r
	}
	whole := &Row{Versions: slices.Concat(r.Versions, r.Strays), BirthKey: r.BirthKey, IsSuppressed: r.IsSuppressed}
	sortVersions(whole.Versions)
	return whole
}

// ListStraysOf returns the strays of column. For a primary key column, they are the values of the stray key versions.
func (r *Row) ListStraysOf(table *schema.Table, column *schema.Column) []Version {
	strays := Row{Versions: r.Strays, BirthKey: r.BirthKey}
	if column.IsStored || !strays.HasKeyVersion() {
		return append(slices.Clip(strays.GetRegister(column.ID)), r.ListResults(column, strays.GetTerms(column))...)
	}
	return strays.listKeyColumnVersions(table, column)
}

// ListInserts returns the highest live version of each of the row's tags.
func (r *Row) ListInserts() (inserts []Version) {
	remaining := r.GetTags()
	for _, version := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		if index := slices.Index(remaining, version.GetInsertTag()); index >= 0 && version.isKeyWrite() {
			inserts, remaining = append(inserts, version), slices.Delete(remaining, index, index+1)
		}
	}
	return inserts
}

func (v *Version) isSeparable() bool {
	return v.isKeyWrite() || isColumn(v.Column) && v.Column != commit.SeparationColumn
}

// SelectTag returns the versions, strays included, whose authors saw only the insert with tag. A deletion is never among them.
func (r *Row) SelectTag(tag Tag) *Row {
	selected, generation, listTags := &Row{BirthKey: r.BirthKey}, r.GetGeneration(), r.newTagLister()
	for _, version := range slices.Concat(r.Versions, r.Strays) {
		if version.isSeparable() && version.Generation == generation && slices.Equal(listTags(&version), Tags{tag}) {
			selected.AddVersion(version)
		}
	}
	return selected
}

// HasReferenceToTag reports whether an author of the reference by key that the row shows saw only the insert of parent with tag.
func (r *Row) HasReferenceToTag(key *schema.ForeignKey, parent *Row, tag Tag) bool {
	return len(r.ListReferencesToTag(key, parent, tag)) > 0
}

// ListReferencesToTag returns those of ListReferenceVersions that mean only the insert of parent with tag. One that concurrent
// acceptances gave to different inserts means all of those.
func (r *Row) ListReferencesToTag(key *schema.ForeignKey, parent *Row, tag Tag) []Version {
	return slices.DeleteFunc(slices.Clone(r.ListReferenceVersions(key)), func(version Version) bool {
		return !slices.Equal(r.ListParentTagsOf(&version, key, parent), Tags{tag})
	})
}

// ListUndeletedTags returns the separated inserts that a deletion of the row, pending or not, meant. Their rows are not deleted.
func (r *Row) ListUndeletedTags() (undeleted Tags) {
	for _, tag := range r.GetSeparatedTags() {
		if slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return slices.Contains(r.listTagsDeletedBy(&version), tag) }) {
			undeleted = append(undeleted, tag)
		}
	}
	return undeleted
}

// listTagsDeletedBy returns the inserts that version deletes, or would delete if it were not pending. A pending deletion has no default tags.
func (r *Row) listTagsDeletedBy(version *Version) Tags {
	switch {
	case isColumn(version.Column) || !version.IsDeletion() || version.HasFlag(FlagRowless):
		return nil
	case version.Priority != commit.Pending:
		return r.ListTagsOf(version)
	case version.HasFlag(FlagRepeated): // see Draft.repeatState
		return nil
	}
	return version.ListStoredTags()
}

// isPendingDeletionOfSeparatedRow reports whether version is a pending deletion that meant an insert which has left the row.
func (r *Row) isPendingDeletionOfSeparatedRow(version *Version) bool {
	return version.Priority == commit.Pending && r.listTagsDeletedBy(version).Intersects(r.GetSeparatedTags())
}

// HasOnlyDeletionsOfSeparatedRows reports whether the row has deletions, all of which are pending and meant only inserts that have left it.
func (r *Row) HasOnlyDeletionsOfSeparatedRows() bool {
	return len(r.ListUndeletedTags()) > 0 && !slices.ContainsFunc(selectGeneration(r.GetPresence(), r.GetGeneration()), func(version Version) bool {
		return version.IsDeletion() && (!r.isPendingDeletionOfSeparatedRow(&version) ||
			slices.ContainsFunc(version.ListStoredTags(), func(tag Tag) bool { return !slices.Contains(r.GetSeparatedTags(), tag) }))
	})
}

// ListLateSharedTags returns the separated inserts for which version is a late shared edit.
func (r *Row) ListLateSharedTags(version *Version) Tags {
	return slices.DeleteFunc(r.GetSeparatedTags(), func(tag Tag) bool {
		return !slices.Contains(version.getMarks().toTags(tagSubject), tag) || slices.ContainsFunc(r.GetRegister(commit.SeparationColumn), func(marker Version) bool {
			return Tag(marker.Value.GetInteger()) == tag && slices.Contains(marker.getMarks(), getCommitMark(version.GetOrigin()))
		})
	})
}

// newSeparationMarker returns the unstamped marker of tag. It names each version of the row with that tag for which isDecided is true.
func (r *Row) newSeparationMarker(tag Tag, isDecided func(*Version) bool) Version {
	var marks ReferenceMarks
	for _, version := range r.Versions[len(r.GetPresence()):] {
		if slices.Contains(version.getMarks().toTags(tagSubject), tag) && isDecided(&version) {
			marks = marks.addMarks(getCommitMark(version.GetOrigin()))
		}
	}
	return Version{Column: commit.SeparationColumn, Value: value.FromInteger(int64(tag)), Annotation: commit.Annotation{Marks: commit.NewMarks(marks)}}
}

// appendSeparationConflicts appends the update conflicts of the strays and the late shared edits, unless conflicts has them.
func (r *Row) appendSeparationConflicts(conflicts []Conflict, table *schema.Table) []Conflict {
	if !r.hasSeparationMarker() {
		return conflicts
	}
	isLate := func(version Version) bool { return len(r.ListLateSharedTags(&version)) > 0 }
	for _, column := range table.Columns {
		conflict := Conflict{ConflictUpdate, uint64(column.ID)}
		if !slices.Contains(conflicts, conflict) && (len(r.ListStraysOf(table, column)) > 0 || slices.ContainsFunc(r.ListCompetingVersions(table, column), isLate)) {
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}
