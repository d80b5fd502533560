package merge

import (
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// An acceptance is an affirmation with marks. It makes a row a child of other parents than the authors of its
// references saw, without competing with a concurrent edit of those references. See ReferenceMarks.
//
// It also records the references that it covers: those that its author saw, by origin, which every rewrite keeps. The identity
// that they mean is not enough, because concurrent inserts of one key share it. Any other equal reference that does not mean an accepted
// parent disagrees with the acceptance.

const (
	// unmarkedIdentity stands for the parent that a reference without a mark means.
	unmarkedIdentity = math.MaxUint32
	// maxCoveredOriginCount is the number of equal references above which an acceptance covers their parents for any origin.
	maxCoveredOriginCount = 64
	// maxCoveredMarkCount bounds the marks that successive acceptances of a row accumulate.
	maxCoveredMarkCount = 768
)

// markCovered returns the mark by which an acceptance covers the reference from origin that means parent. A zero origin stands for any.
func markCovered(parent commit.Mark, origin causal.Dot) commit.Mark {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(parent.Subject)<<32|uint64(parent.Identity))
	return commit.Mark{Subject: coveredSubject, Identity: hashNonzero(causal.AppendDot(encoded, origin))}
}

// markReferenceRegister returns the mark by which an acceptance names a register that holds the reference with subject.
func markReferenceRegister(subject uint32, id commit.ColumnID) commit.Mark {
	return commit.Mark{Subject: referenceRegisterSubject, Identity: hashNonzero(binary.BigEndian.AppendUint64(nil, uint64(subject)<<32|uint64(id)))}
}

func isCoverageMark(mark commit.Mark) bool {
	return mark.Subject == coveredSubject || mark.Subject == referenceRegisterSubject
}

// omitCoverage returns a copy of m, the marks of an acceptance, with only its parents and their tags.
func (m ReferenceMarks) omitCoverage() ReferenceMarks {
	return slices.DeleteFunc(slices.Clone(m), func(mark commit.Mark) bool { return isCoverageMark(mark) || mark.Identity == unmarkedIdentity })
}

// listMeantParents returns the marks of v with subject, or else one with unmarkedIdentity.
func (v *Version) listMeantParents(subject uint32) ReferenceMarks {
	return ReferenceMarks{{Subject: subject, Identity: unmarkedIdentity}}.OverrideMarks(v.getMarks().SelectSubject(subject))
}

// coversReference reports whether the acceptance with the marks m covers version, which holds the reference with subject.
func (m ReferenceMarks) coversReference(subject uint32, version *Version) bool {
	return slices.ContainsFunc(version.listMeantParents(subject), func(parent commit.Mark) bool {
		return slices.Contains(m, markCovered(parent, version.getFirstWriter())) || slices.Contains(m, markCovered(parent, causal.Dot{}))
	})
}

// acceptsParentOf reports whether version, as in coversReference, means a parent that m accepts.
func (m ReferenceMarks) acceptsParentOf(subject uint32, version *Version) bool {
	return slices.ContainsFunc(version.listMeantParents(subject), func(parent commit.Mark) bool { return slices.Contains(m, parent) })
}

// selectReferences returns the versions of those of registers for which holdsReference is true; see Row.listReferenceRegisters.
func selectReferences(registers [][]Version, holdsReference func(commit.ColumnID) bool) (references []Version) {
	for _, register := range registers {
		if len(register) > 0 && holdsReference(register[0].Column) && (isColumn(register[0].Column) || references == nil) {
			references = append(references, register...)
		}
	}
	return references
}

// listEffectiveAcceptances returns the parents that the row has accepted, with noIdentity for each with which a reference in registers
// disagrees. An acceptance of formats 2 and 3 names no register, and so covers all.
func (r *Row) listEffectiveAcceptances(registers [][]Version) ReferenceMarks {
	recorded := r.listAcceptedParents()
	accepted := recorded.omitCoverage()
	for index, mark := range accepted {
		holdsReference := func(id commit.ColumnID) bool {
			return slices.Contains(recorded, markReferenceRegister(mark.Subject, id))
		}
		if slices.ContainsFunc(selectReferences(registers, holdsReference), func(version Version) bool {
			return !recorded.coversReference(mark.Subject, &version) && !recorded.acceptsParentOf(mark.Subject, &version)
		}) {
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

// extendAcceptance returns the marks m of an acceptance with the parents of later in place of its own, and the coverage of both.
func (m ReferenceMarks) extendAcceptance(later ReferenceMarks) ReferenceMarks {
	coverage := ReferenceMarks(nil).addMarks(slices.DeleteFunc(slices.Concat(later, m), func(mark commit.Mark) bool { return !isCoverageMark(mark) })...)
	return append(slices.DeleteFunc(slices.Clone(m).OverrideMarks(later), isCoverageMark), coverage[:min(len(coverage), maxCoveredMarkCount)]...)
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
			if !isCoverageMark(mark) && slices.ContainsFunc(versions, func(other Version) bool {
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
	subject, accepted := GetSubject(key, reference), append(MarkParents(key, reference, parents), tagMarks...)
	holdsReference := func(id commit.ColumnID) bool { return HoldsReference(key, id) }
	// A new version has no origin yet, so it means the accepted parents itself.
	for _, version := range selectReferences(d.row.listReferenceRegisters(d.table, key.ChildIndex), holdsReference) {
		if version.getFirstWriter().IsZero() {
			d.row.Versions[d.row.findVersion(version.GetReference())].Marks = commit.NewMarks(version.getMarks().OverrideMarks(accepted))
		}
	}
	for _, id := range []commit.ColumnID{commit.PresenceColumn, commit.KeyColumn} {
		if holdsReference(id) {
			accepted = append(accepted, markReferenceRegister(subject, id))
		}
	}
	for _, column := range key.Columns {
		accepted = append(accepted, markReferenceRegister(subject, column.ID))
	}
	if ReferenceMarks(nil).AcceptsParent(key, reference, parents) {
		accepted = append(accepted, commit.Mark{Subject: subject, Identity: unmarkedIdentity})
	}
	for _, register := range d.row.listReferenceRegisters(d.table, key.ChildIndex) {
		if len(register) > 0 && holdsReference(register[0].Column) {
			accepted = accepted.addCoverage(subject, register)
		}
	}
	d.addAcceptance(accepted)
}

// addCoverage adds the marks that cover register, which holds equal references with subject.
func (m ReferenceMarks) addCoverage(subject uint32, register []Version) ReferenceMarks {
	for _, version := range register {
		origin := version.getFirstWriter()
		if origin.IsZero() {
			continue
		} else if len(register) > maxCoveredOriginCount {
			origin = causal.Dot{}
		}
		for _, parent := range version.listMeantParents(subject) {
			m = m.addMarks(markCovered(parent, origin))
		}
		// A rewrite can replace references that disagree by one with noIdentity; see combineEqualReferences.
		if slices.ContainsFunc(register, func(other Version) bool {
			return !slices.Equal(other.listMeantParents(subject), version.listMeantParents(subject))
		}) {
			m = m.addMarks(markCovered(commit.Mark{Subject: subject, Identity: noIdentity}, origin))
		}
	}
	return m
}

// addAcceptance extends the row's acceptance by marks.
func (d *Draft) addAcceptance(marks ReferenceMarks) {
	if len(marks) > 0 {
		d.setAcceptedParents(d.listAcceptedParents().extendAcceptance(marks))
	}
}

func (d *Draft) setAcceptedParents(parents ReferenceMarks) {
	isOutdated := func(version Version) bool {
		return version.isAcceptance() && !slices.Equal(version.getMarks(), parents)
	}
	if !d.row.IsShown() || slices.Equal(parents, d.listAcceptedParents()) && !slices.ContainsFunc(d.row.GetPresence(), isOutdated) {
		return
	}
	acceptance := d.newAffirmation(parents)
	d.supersede(func(version *Version) bool { return version.isAcceptance() && version.Generation == d.generation })
	if len(parents) > 0 {
		d.rewrite(acceptance, commit.Pending)
	}
}
