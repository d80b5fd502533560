package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file reads the references of a foreign key that a migration has moved; see schema.ReferenceTarget.

// GetCopyIdentity returns the identity of the copy of a row of source.
func GetCopyIdentity(original uint32, source commit.TableID) uint32 {
	return max(1, original^schema.GetCopyMask(source))
}

// SelectTarget returns the marks of reference, the encoded value of key's columns, that were written for target.
func (m ReferenceMarks) SelectTarget(key *schema.ForeignKey, target schema.ReferenceTarget, reference []byte) ReferenceMarks {
	return m.SelectSubject(getFormerSubject(key, target, reference))
}

func getFormerSubject(key *schema.ForeignKey, target schema.ReferenceTarget, reference []byte) uint32 {
	return getTargetSubject(key, target.Table, func(ordinal int) commit.ColumnID { return target.Columns[ordinal] }, reference)
}

// convertOtherTargets returns the marks, under the present subject, of a reference that has none for the present target. It is nil if
// the reference means what it would under a foreign key that has not moved.
func (m ReferenceMarks) convertOtherTargets(key *schema.ForeignKey, reference []byte) ReferenceMarks {
	convert := func(identity uint32, target schema.ReferenceTarget) commit.Mark {
		if identity != noIdentity {
			identity = max(1, identity^target.IdentityMask)
		}
		return commit.Mark{Subject: GetSubject(key, reference), Identity: identity}
	}
	for _, target := range slices.Backward(slices.Concat(key.FormerTargets, key.AbandonedTargets)) {
		if marks := m.SelectTarget(key, target, reference); len(marks) > 0 {
			for index, mark := range marks {
				marks[index] = convert(mark.Identity, target)
			}
			return marks
		}
	}
	first := schema.ReferenceTarget{IsPrimaryKey: true}
	if key.HasMoved() {
		first = key.FormerTargets[0]
	} else if len(key.CopyMasks) == 0 {
		return nil
	}
	if !first.IsPrimaryKey {
		return ReferenceMarks{convert(noIdentity, first)}
	}
	identity := GetDefaultIdentity(reference, 0)
	marks := ReferenceMarks{convert(identity, first)}
	for _, mask := range key.CopyMasks {
		marks = append(marks, convert(identity^mask, first))
	}
	return marks
}

// IsIdentityMark reports whether mark gives its row an identity.
func IsIdentityMark(mark commit.Mark) bool { return mark.Subject == ownSubject }

// repeatsIdentifiedCopy reports whether v is a copy without an identity, as in formats 3 and 4, of a row whose copy among presence has one.
func (v *Version) repeatsIdentifiedCopy(presence []Version) bool {
	return v.hasCopyRole(RoleCopy) && !slices.ContainsFunc(v.getMarks(), IsIdentityMark) && slices.ContainsFunc(presence, func(other Version) bool {
		return other.Priority != commit.Pending && other.hasCopyRole(RoleCopy) && slices.ContainsFunc(other.getMarks(), IsIdentityMark)
	})
}

// maxOriginalTagCount bounds the marks of MarkOriginalTags.
const maxOriginalTagCount = 8

// MarkOriginalTags returns the marks by which a copy of r names the inserts that it stands for: those of r, and of the rows from which r was copied.
// Concurrent inserts of one key share an identity, so a child can mean an insert that the copy has missed. No marks stand for any insert.
func (r *Row) MarkOriginalTags() ReferenceMarks {
	inherited := r.ListOriginalTags()
	tags := r.GetTags().Add(inherited...)
	if inherited == nil && r.AsRecord().HasCopyMark() || len(tags) > maxOriginalTagCount {
		return nil
	}
	return tags.toMarks(originalTagSubject)
}

// MarkOwnParent returns the mark of a reference by key that stores no tags because its parent is a tagged insert of its own epoch. A
// copy of the parent could not tell that from a reference to an insert without a tag.
func MarkOwnParent(key *schema.ForeignKey) commit.Mark {
	return commit.Mark{Subject: ownParentSubject, Identity: GetParentTagSubject(key)}
}

// ListOriginalTags returns the union of the tags of MarkOriginalTags in the row's inserts, or nil if one of those has none.
func (r *Row) ListOriginalTags() (tags Tags) {
	for _, version := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		if !version.isKeyWrite() {
			continue
		}
		own := version.getMarks().toTags(originalTagSubject)
		if tags = tags.Add(own...); own == nil {
			return nil
		}
	}
	return tags
}

// HasOriginalTags reports whether the row with these entry marks has those of MarkOriginalTags.
func (m ReferenceMarks) HasOriginalTags() bool {
	return slices.ContainsFunc(m, func(mark commit.Mark) bool { return mark.Subject == originalTagSubject })
}

// IsForFormerTarget reports whether the child with these marks means a parent only as the copy of a row of an earlier target of key.
func (m ReferenceMarks) IsForFormerTarget(key *schema.ForeignKey, reference []byte) bool {
	return key.HasMoved() && len(m.SelectSubject(GetSubject(key, reference))) == 0
}

// MeansOtherOriginal reports whether the row, for which IsForFormerTarget is true, is in a foreign_key conflict because its author saw none of
// the inserts that parent is a copy of, or because parent combines different copies.
func (r *Row) MeansOtherOriginal(key *schema.ForeignKey, parent *Row) bool {
	originals := parent.ListOriginalTags()
	if originals == nil {
		return false
	}
	return parent.HasUncertainChildren(key.Parent) || slices.ContainsFunc(r.ListReferenceVersions(key), func(version Version) bool {
		return version.MeansNoOriginal(key, originals)
	})
}

// MeansNoOriginal reports whether v, which holds a reference by key, names inserts of a former target, and none with one of the tags originals.
func (v *Version) MeansNoOriginal(key *schema.ForeignKey, originals Tags) bool {
	var seen Tags
	for _, target := range key.FormerTargets {
		subject := getFormerSubject(key, target, []byte{0xff})
		if seen = seen.Add(v.getMarks().toTags(subject)...); slices.Contains(v.getMarks(), commit.Mark{Subject: ownParentSubject, Identity: subject}) {
			seen = seen.Add(GetEpochTag(v.GetOrigin().Epoch))
		}
	}
	return seen != nil && !seen.Intersects(originals)
}
