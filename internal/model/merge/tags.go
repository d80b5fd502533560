package merge

import (
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Concurrent inserts of one key are one row. Each has a tag, and every other version records the tags of the inserts that its author saw,
// of its own row and of each parent, so that a resolution can separate the inserts.
//
// A version stores no tags if they are the default: the tag of the insert from the version's own epoch, or else tag zero.

// Tag identifies one of the concurrent inserts of a row. It is a hash of the epoch of the insert's origin, or zero without FlagTagged.
type Tag = uint32

// Tags is a sorted set.
type Tags []Tag

// GetEpochTag returns the tag of the inserts that an epoch makes with FlagTagged.
func GetEpochTag(epoch causal.Epoch) Tag { return max(1, uint32(epoch>>32)^uint32(epoch)) }

// GetInsertTag returns the tag of v, a live version.
func (v *Version) GetInsertTag() Tag {
	if !v.HasFlag(FlagTagged) {
		return 0
	}
	return GetEpochTag(v.GetOrigin().Epoch)
}

// Add returns the union of t and tags.
func (t Tags) Add(tags ...Tag) Tags {
	for _, tag := range tags {
		if index, isFound := slices.BinarySearch(t, tag); !isFound {
			t = slices.Insert(slices.Clip(t), index, tag)
		}
	}
	return t
}

// Intersects reports whether t and other have a common tag.
func (t Tags) Intersects(other Tags) bool {
	return slices.ContainsFunc(other, func(tag Tag) bool { return slices.Contains(t, tag) })
}

// Includes reports whether t has every tag of other.
func (t Tags) Includes(other Tags) bool {
	return !slices.ContainsFunc(other, func(tag Tag) bool { return !slices.Contains(t, tag) })
}

// noInsertTag stands for the empty set, since no marks stand for the default.
const noInsertTag Tag = math.MaxUint32

func (t Tags) toMarks(subject uint32) (marks ReferenceMarks) {
	if len(t) == 0 && subject == tagSubject {
		t = Tags{noInsertTag}
	}
	for _, tag := range t {
		marks = append(marks, commit.Mark{Subject: subject, Identity: tag})
	}
	return marks
}

func (m ReferenceMarks) toTags(subject uint32) (tags Tags) {
	for _, mark := range m {
		if mark.Subject == subject {
			tags = append(tags, mark.Identity)
		}
	}
	return sortTags(tags)
}

// sortTags turns list into a set, in place.
func sortTags(list []Tag) Tags {
	slices.Sort(list)
	return slices.Compact(list)
}

// HasTags reports whether the row, or any row of a record, has an insert with a tag other than zero, or has lost one by a separation.
func (r *Row) HasTags() bool {
	for index := 0; index < len(r.Versions) && r.Versions[index].Column == commit.PresenceColumn; index++ {
		if r.Versions[index].HasFlag(FlagTagged) {
			return true
		}
	}
	return len(r.GetSeparatedTags()) > 0
}

// GetSeparatedTags returns the tags of the inserts that have become rows of their own.
func (r *Row) GetSeparatedTags() (tags Tags) {
	if r.hasReservedColumns() {
		for _, marker := range r.GetRegister(commit.SeparationColumn) {
			tags = tags.Add(Tag(marker.Value.GetInteger()))
		}
	}
	return tags
}

// GetTags returns the tags of the row's inserts.
func (r *Row) GetTags() (tags Tags) {
	separated := r.GetSeparatedTags()
	for _, version := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		if version.isKeyWrite() && !slices.Contains(separated, version.GetInsertTag()) {
			tags = append(tags, version.GetInsertTag())
		}
	}
	return sortTags(tags)
}

// getDefaultTags returns the inserts of the row that a version from epoch means if it stores no tags.
func (r *Row) getDefaultTags(epoch causal.Epoch) Tags {
	return selectDefaultTags(epoch, r.GetTags(), r.GetSeparatedTags())
}

// selectDefaultTags is getDefaultTags for the results of GetTags and GetSeparatedTags.
func selectDefaultTags(epoch causal.Epoch, tags, separated Tags) Tags {
	for _, tag := range [...]Tag{GetEpochTag(epoch), 0} {
		if _, isFound := slices.BinarySearch(tags, tag); isFound || slices.Contains(separated, tag) {
			return Tags{tag}
		}
	}
	return tags
}

// ListTagsOf returns the inserts of the row that the author of version saw.
func (r *Row) ListTagsOf(version *Version) Tags {
	if tags := version.ListStoredTags(); tags != nil {
		return tags
	}
	return r.getDefaultTags(version.GetOrigin().Epoch)
}

// newTagLister returns ListTagsOf for many versions of the row, which must not change meanwhile. It counts former among the row's inserts.
func (r *Row) newTagLister(former ...Tag) func(*Version) Tags {
	tags, separated := r.GetTags().Add(former...), r.GetSeparatedTags()
	return func(version *Version) Tags {
		if stored := version.ListStoredTags(); stored != nil {
			return stored
		}
		return selectDefaultTags(version.GetOrigin().Epoch, tags, separated)
	}
}

// listDeletedTags returns the inserts that the row's deletions have removed.
func (r *Row) listDeletedTags() (tags Tags) {
	for _, version := range r.GetPresence() {
		if version.isEffectiveDeletion() && !version.HasFlag(FlagRowless) {
			tags = tags.Add(version.ListStoredTags()...)
		}
	}
	return slices.DeleteFunc(tags, func(tag Tag) bool { return tag == noInsertTag })
}

// ListStoredTags is Row.ListTagsOf, but nil if the tags are the default.
func (v *Version) ListStoredTags() Tags {
	if v.isKeyWrite() {
		return Tags{v.GetInsertTag()}
	}
	return v.getMarks().toTags(tagSubject)
}

// markSeenTags returns the marks by which a version from epoch, which can be zero if it is unknown, means all of the row's inserts.
func (r *Row) markSeenTags(subject uint32, epoch causal.Epoch) ReferenceMarks {
	if !r.HasTags() {
		return nil
	} else if tags := r.GetTags(); epoch == 0 || !slices.Equal(tags, Tags{GetEpochTag(epoch)}) {
		return tags.toMarks(subject)
	}
	return nil
}

// WithTags returns v, which is no insert, with the given tags.
func (v Version) WithTags(tags Tags) Version {
	v.Marks = commit.NewMarks(v.getMarks().ReplaceSubject(tagSubject, tags.toMarks(tagSubject)...))
	return v
}

// HasCollision reports whether a cell of the row is in an update conflict between versions without a common tag, or in the schema conflict that
// the drop of its column has made of that.
func (r *Row) HasCollision(table *schema.Table) bool {
	return len(r.GetPresence()) > 1 && len(r.GetTags()) > 1 && (r.hasRepeatedGeneratedKey() || r.hasCollisionInRegister(table))
}

func (r *Row) hasCollisionInRegister(table *schema.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return column.IsStored && r.HasCollisionIn(column) }) ||
		slices.ContainsFunc(table.DroppedColumns, func(column *schema.Column) bool {
			isAccepted := func(version Version) bool { return column.Drop.Accepted.Covers(version.Dot) }
			return column.IsStored && r.HasCollisionIn(column) && !slices.ContainsFunc(r.GetRegister(column.ID), isAccepted)
		})
}

// hasRepeatedGeneratedKey reports whether the row has an insert with FlagGeneratedKey beside another, and no outcome of a resolution has all tags.
func (r *Row) hasRepeatedGeneratedKey() bool {
	if !slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.HasGeneratedKey() }) {
		return false
	}
	tags := r.GetTags()
	return len(tags) > 1 && !slices.ContainsFunc(r.Versions, func(version Version) bool {
		return isColumn(version.Column) && !version.Origin.IsZero() && version.getMarks().toTags(tagSubject).Includes(tags)
	})
}

// HasCollisionIn is HasCollision for one column.
func (r *Row) HasCollisionIn(column *schema.Column) bool {
	if !column.IsStored {
		return column.AutoIncrement && r.hasRepeatedGeneratedKey()
	}
	register := r.getCurrentRegister(column)
	for index := range register {
		for other := range index {
			isSettled := !column.HasUpdateConflicts() && register[index].isOfOtherRow() == register[other].isOfOtherRow()
			if !isSettled && register[index].competesWith(column, &register[other]) && !r.ListTagsOf(&register[index]).Intersects(r.ListTagsOf(&register[other])) {
				return true
			}
		}
	}
	return false
}

// GetParentTagSubject returns the subject of the marks that hold the parent's tags for a reference by key. No reference starts with 0xff.
func GetParentTagSubject(key *schema.ForeignKey) uint32 { return GetSubject(key, []byte{0xff}) }

// ListParentTagSubjects returns GetParentTagSubject for each foreign key of table that has a parent.
func ListParentTagSubjects(table *schema.Table) (subjects []uint32) {
	for _, key := range table.ForeignKeys {
		if key.Parent != nil {
			subjects = append(subjects, GetParentTagSubject(key))
		}
	}
	return subjects
}

// HasIdentityMarks is HasReferenceMarks without the marks that have one of tagSubjects. Those matter only while a parent has a collision.
func (r *Row) HasIdentityMarks(tagSubjects []uint32) bool {
	for index := range r.Versions {
		for _, mark := range r.Versions[index].Marks.GetList() {
			if isReferenceMark(mark) && !slices.Contains(tagSubjects, mark.Subject) {
				return true
			}
		}
	}
	return r.GetGeneration() > 0 || r.HasKeyVersion()
}

// MarkParentTags returns the marks by which a reference by key means the parent's inserts with the given tags.
func MarkParentTags(key *schema.ForeignKey, tags Tags) ReferenceMarks {
	return tags.toMarks(GetParentTagSubject(key))
}

// MarkSeenByChild returns the marks by which a reference by key from epoch, which can be zero, means all inserts of the row.
func (r *Row) MarkSeenByChild(key *schema.ForeignKey, epoch causal.Epoch) ReferenceMarks {
	return r.markSeenTags(GetParentTagSubject(key), epoch)
}

// ListParentTags returns the inserts of parent that the author of v, which holds a reference by key, saw.
func (v *Version) ListParentTags(key *schema.ForeignKey, parent *Row) Tags {
	if tags := v.getMarks().toTags(GetParentTagSubject(key)); tags != nil {
		return tags
	}
	return parent.getDefaultTags(v.GetOrigin().Epoch)
}

// ListReferenceVersions returns the versions that hold the reference by key which the row shows.
func (r *Row) ListReferenceVersions(key *schema.ForeignKey) []Version {
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if shown := r.FindShown(key.Child, key.Child.Columns[position]); shown != nil {
			return slices.DeleteFunc(listEqualReferences(r.GetRegister(shown.Column), shown), func(version Version) bool {
				return version.GetID() != shown.GetID() && r.hasOtherReference(key, version.GetID())
			})
		}
	}
	if register := r.GetRegister(commit.KeyColumn); len(register) > 0 && IsInPrimaryKey(key) {
		return listEqualReferences(register, &register[0])
	}
	return slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), r.GetGeneration())), func(version Version) bool {
		return !version.isKeyWrite() || r.isSeparatedInsert(&version)
	})
}

// hasOtherReference reports whether the write id has, in a column of key, another value than the row shows.
func (r *Row) hasOtherReference(key *schema.ForeignKey, id commit.VersionID) bool {
	return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		column := key.Child.Columns[position]
		register, shown := r.GetRegister(column.ID), r.FindShown(key.Child, column)
		index := findWrite(register, id)
		return index >= 0 && shown != nil && !slices.Equal(register[index].Value, shown.Value)
	})
}

// ListParentTags returns Version.ListParentTags for each author of the reference by key that the row shows. If one saw other inserts
// than parent has, the tags of the acceptances that cover its reference replace them.
func (r *Row) ListParentTags(key *schema.ForeignKey, parent *Row) []Tags {
	return r.listMeantInserts(r.ListReferenceVersions(key), key, parent)
}

// ListParentTagsOf is ListParentTags for one version of the reference, which need not be shown.
func (r *Row) ListParentTagsOf(version *Version, key *schema.ForeignKey, parent *Row) Tags {
	return Tags(nil).Add(slices.Concat(r.listMeantInserts([]Version{*version}, key, parent)...)...)
}

func (r *Row) listMeantInserts(references []Version, key *schema.ForeignKey, parent *Row) (meant []Tags) {
	for _, reference := range references {
		seen, count := reference.ListParentTags(key, parent), len(meant)
		for _, version := range r.GetPresence() {
			if version.isAcceptance() && slices.ContainsFunc(version.getMarks(), func(mark commit.Mark) bool {
				return mark.Identity == parent.GetIdentity(parent.BirthKey) && version.getMarks().overridesTags(mark, &reference, slices.Equal(seen, parent.GetTags()))
			}) {
				meant = append(meant, version.listAcceptedInserts(key, parent))
			}
		}
		if len(meant) == count {
			meant = append(meant, seen)
		}
	}
	return meant
}

// listAcceptedInserts is ListParentTags for v, an acceptance, which has no origin. Without tags it means tag zero or, if parent lacks that, an
// insert whose commit had no epoch yet. That can be any, so the result makes the child uncertain after a collision or a separation.
func (v *Version) listAcceptedInserts(key *schema.ForeignKey, parent *Row) Tags {
	known := parent.GetTags().Add(parent.GetSeparatedTags()...)
	switch stored := v.getMarks().toTags(GetParentTagSubject(key)); {
	case stored != nil:
		return stored
	case slices.Contains(known, 0):
		return Tags{0}
	case parent.HasCollision(key.Parent):
		return nil
	}
	return known
}

// overridesTags reports whether the acceptance of parent, which has the marks m, decides which inserts reference means. It does not if the
// author of reference meant that parent, and hasSeenAll of its inserts.
func (m ReferenceMarks) overridesTags(parent commit.Mark, reference *Version, hasSeenAll bool) bool {
	return m.coversReference(parent.Subject, reference) && (!hasSeenAll || !m.acceptsParentOf(parent.Subject, reference))
}

// MayHaveUncertainChildren is a test for HasUncertainChildren that needs no table, and also takes a record.
func (r *Row) MayHaveUncertainChildren() bool {
	return len(r.Versions) > 1 && r.Versions[1].Column == commit.PresenceColumn && r.HasTags() || len(r.GetSeparatedTags()) > 0
}

// HasUncertainChildren reports whether HasUncertainParent can be true for a child of the row.
func (r *Row) HasUncertainChildren(table *schema.Table) bool {
	return len(r.GetSeparatedTags()) > 0 || r.HasCollision(table)
}

// HasUncertainParent reports whether the row, a child of parent by key, is in a foreign_key conflict because its author saw a
// separated insert of parent, or not all inserts of a collision.
func (r *Row) HasUncertainParent(key *schema.ForeignKey, parent *Row) bool {
	return slices.ContainsFunc(r.ListParentTags(key, parent), func(seen Tags) bool {
		return seen.Intersects(parent.GetSeparatedTags()) || !seen.Includes(parent.GetTags()) && parent.HasCollision(key.Parent)
	})
}
