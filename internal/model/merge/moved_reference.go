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
	return m.SelectSubject(getTargetSubject(key, target.Table, func(ordinal int) commit.ColumnID { return target.Columns[ordinal] }, reference))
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
