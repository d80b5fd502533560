package merge

import (
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// An acceptance is an affirmation with marks. It makes a row a child of other parents than the authors of its
// references saw, without competing with a concurrent edit of those references. See ReferenceMarks.
//
// It also records the parents that it covers: those that it accepts, and those that the references meant which its author saw.
// An equal reference that means any other parent disagrees with it.

// unmarkedIdentity stands for the parent that a reference without a mark means.
const unmarkedIdentity = math.MaxUint32

// markCovered returns the mark by which an acceptance covers the references with subject that mean the parent with identity.
func markCovered(subject, identity uint32) commit.Mark {
	return commit.Mark{Subject: coveredSubject, Identity: hashNonzero(binary.BigEndian.AppendUint64(nil, uint64(subject)<<32|uint64(identity)))}
}

// listWrittenParents returns the marks with subject of each version in the registers that decide its parent; see Row.listReferenceRegisters.
func listWrittenParents(registers [][]Version, subject uint32) (written []ReferenceMarks) {
	unmarked := ReferenceMarks{{Subject: subject, Identity: unmarkedIdentity}}
	for _, register := range registers {
		if !slices.ContainsFunc(register, func(version Version) bool { return len(version.getMarks().SelectSubject(subject)) > 0 }) {
			continue
		}
		for _, version := range register {
			written = append(written, unmarked.OverrideMarks(version.getMarks().SelectSubject(subject)))
		}
		if column := register[0].Column; column == commit.KeyColumn || column == commit.PresenceColumn {
			break
		}
	}
	if written == nil {
		return []ReferenceMarks{unmarked}
	}
	return written
}

// listEffectiveAcceptances returns the parents that the row has accepted, with noIdentity for each whose acceptance does not cover a
// reference in registers. An acceptance of formats 2 and 3, which does not record even its own parent as covered, covers all.
func (r *Row) listEffectiveAcceptances(registers [][]Version) ReferenceMarks {
	recorded := r.listAcceptedParents()
	isCovered := func(mark commit.Mark) bool {
		return slices.Contains(recorded, markCovered(mark.Subject, mark.Identity))
	}
	isUncovered := func(meant ReferenceMarks) bool { return !slices.ContainsFunc(meant, isCovered) }
	accepted := recorded.ReplaceSubject(coveredSubject)
	for index, mark := range accepted {
		if isCovered(mark) && slices.ContainsFunc(listWrittenParents(registers, mark.Subject), isUncovered) {
			accepted[index].Identity = noIdentity
		}
	}
	return accepted
}

// GetMarksOf returns the marks of reference, a version that need not be shown, overridden by those of the primary key, and by each
// acceptance that covers it.
func (r *Row) GetMarksOf(reference *Version) ReferenceMarks {
	keys, presence := r.listKeyRegisters()
	recorded := r.listAcceptedParents()
	covering := slices.DeleteFunc(r.listEffectiveAcceptances([][]Version{keys, presence, {*reference}}), func(mark commit.Mark) bool { return !slices.Contains(recorded, mark) })
	return reference.getMarks().OverrideMarks(combineKeyMarks(keys, presence)).OverrideMarks(covering)
}

// extendAcceptance returns the marks m of an acceptance with the parents of later in place of its own, and the covered parents of both.
func (m ReferenceMarks) extendAcceptance(later ReferenceMarks) ReferenceMarks {
	parents := m.OverrideMarks(later).ReplaceSubject(coveredSubject)
	return parents.addMarks(slices.Concat(m, later).SelectSubject(coveredSubject)...)
}

func (v *Version) isAcceptance() bool {
	return !v.Marks.IsEmpty() && v.Column == commit.PresenceColumn && v.Priority == commit.Pending && (v.Origin.IsZero() || v.HasFlag(FlagAffirmation)) && !v.IsDeletion()
}

// listAcceptedParents returns the parents on which the acceptances among versions agree, and those that any of them covers.
func listAcceptedParents(versions []Version) (marks ReferenceMarks) {
	for index := range versions {
		if !versions[index].isAcceptance() {
			continue
		}
		for _, mark := range versions[index].getMarks() {
			if mark.Subject != coveredSubject && slices.ContainsFunc(versions, func(other Version) bool {
				return other.isAcceptance() && !slices.Contains(other.getMarks(), mark) && len(other.getMarks().SelectSubject(mark.Subject)) > 0
			}) {
				mark.Identity = noIdentity
			}
			marks = marks.addMarks(mark)
		}
	}
	return marks
}

func (r *Row) listAcceptedParents() ReferenceMarks {
	return listAcceptedParents(selectGeneration(r.GetPresence(), r.GetGeneration()))
}

func (d *Draft) listAcceptedParents() ReferenceMarks {
	return listAcceptedParents(selectGeneration(d.row.GetPresence(), d.generation))
}

// AcceptParents makes the row, which has reference in the columns of key, a child of the rows with the identities parents, and of
// their inserts in tagMarks. It does nothing if the row is not shown.
func (d *Draft) AcceptParents(key *schema.ForeignKey, reference []byte, parents []uint32, tagMarks ReferenceMarks) {
	if len(parents) == 0 {
		return
	}
	subject, accepted := GetSubject(key, reference), MarkParents(key, reference, parents)
	covered := slices.Concat(append(listWrittenParents(d.row.listReferenceRegisters(d.table, key.ChildIndex), subject), accepted)...)
	// A rewrite can replace references that disagree by one with noIdentity; see combineEqualReferences.
	covered = append(covered, d.row.GetReferenceMarks(d.table, key.ChildIndex, d.row.BirthKey).SelectSubject(subject)...)
	if ReferenceMarks(nil).AcceptsParent(key, reference, parents) {
		covered = append(covered, commit.Mark{Subject: subject, Identity: unmarkedIdentity})
	}
	for _, mark := range covered {
		accepted = accepted.addMarks(markCovered(subject, mark.Identity))
	}
	d.addAcceptance(append(accepted, tagMarks...))
}

// addAcceptance extends the row's acceptance by marks.
func (d *Draft) addAcceptance(marks ReferenceMarks) {
	if len(marks) > 0 {
		d.setAcceptedParents(d.listAcceptedParents().extendAcceptance(marks))
	}
}

func (d *Draft) setAcceptedParents(parents ReferenceMarks) {
	if !d.row.IsShown() || slices.Equal(parents, d.listAcceptedParents()) {
		return
	}
	acceptance := d.newAffirmation(parents)
	d.supersede(func(version *Version) bool { return version.isAcceptance() && version.Generation == d.generation })
	if len(parents) > 0 {
		d.rewrite(acceptance, commit.Pending)
	}
}
