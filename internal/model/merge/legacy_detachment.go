package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
)

// This file reads the NULLs of formats 1 to 3, which name no parent. Format 3 gave one two marks of detachmentSubject: a hash of its foreign key, and
// one of the reference that it cleared. A merge of format 3 recorded the branch's reference as a last value.

// hasReversibleReference reports whether an encoded reference by key preserves the spelling of its values.
func hasReversibleReference(key *schema.ForeignKey) bool {
	return !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !key.Child.Columns[position].Type.HasReversibleKey() })
}

func newDetachmentMark(key *schema.ForeignKey, reference []byte) commit.Mark {
	return commit.Mark{Subject: detachmentSubject, Identity: GetSubject(key, reference)}
}

// HasDetachmentMark reports whether v, or the write that it repeats, has the marks of detachmentSubject for key.
func (v *Version) HasDetachmentMark(key *schema.ForeignKey) bool {
	return slices.Contains(v.getMarks(), newDetachmentMark(key, nil))
}

// isOwnWrite reports whether a SQL transaction wrote v under its own origin.
func (v *Version) isOwnWrite() bool { return v.Kind == commit.KindWrite && v.Origin.IsZero() }

// isMergedWrite reports whether a merge of format 4 or later wrote v for a commit of its branch, which has no record on the node.
func (v *Version) isMergedWrite() bool { return v.Kind == commit.KindMerge && !v.Origin.IsZero() }

// ListClearedSubjects returns identities among which is the GetSubject of the reference under key that v has cleared, or nil if v has no
// marks of detachmentSubject for key.
func (v *Version) ListClearedSubjects(key *schema.ForeignKey) (subjects []uint32) {
	keyMark := newDetachmentMark(key, nil)
	if !v.isOwnWrite() && !v.isMergedWrite() || key.MayHaveOtherMarks || !hasReversibleReference(key) || !slices.Contains(v.getMarks(), keyMark) {
		return nil
	}
	for _, mark := range v.getMarks() {
		if mark.Subject == detachmentSubject && mark != keyMark {
			subjects = append(subjects, mark.Identity)
		}
	}
	return subjects
}

// ReadReplacedRow returns the versions that the origin of v, a NULL of formats 1 to 3, replaced in its row. If that was on a branch,
// and ListClearedSubjects does not tell the reference under key, it returns those that the merge replaced.
func (t *Timeline) ReadReplacedRow(key *schema.ForeignKey, v *Version) *Row {
	writer := v.GetNullOrigin()
	if v.isMergedWrite() && !t.HasRecord(writer) && v.ListClearedSubjects(key) == nil {
		writer = v.Dot
	}
	superseded, _ := t.readSuperseded(writer)
	if record := t.findRecord(writer); record != nil {
		for _, cleared := range record.Versions {
			if cleared.IsClearedReference() {
				loaded, _ := t.loadValues([]Version{cleared})
				superseded.removeVersions(func(version *Version) bool { return version.Column == cleared.Column })
				superseded.Versions = append(superseded.Versions, loaded...)
			}
		}
	}
	sortVersions(superseded.Versions)
	return new(superseded.selectContent(v.Generation))
}

// GetNullOrigin returns the commit that first wrote v, a NULL. Format 3 has that in marks if a key update or a group's write repeated it.
func (v *Version) GetNullOrigin() causal.Dot { return cmp.Or(v.GetFirstNullWriter(), v.GetOrigin()) }

// firstWriterSubject marks a NULL reference that a key update or a write of its group wrote. Its four marks hold the dot of the commit that
// first wrote the NULL, high halves first, or zero for the version's own. A column's version has no other use for legacymove.DepartureSubject.
const firstWriterSubject = legacymove.DepartureSubject

// GetFirstNullWriter returns the commit that the marks of firstWriterSubject name, or zero if v has none.
func (v *Version) GetFirstNullWriter() causal.Dot {
	halves := v.getMarks().SelectSubject(firstWriterSubject)
	if len(halves) != 4 || !v.Value.IsNull() {
		return causal.Dot{}
	}
	joinHalves := func(index int) uint64 { return uint64(halves[index].Identity)<<32 | uint64(halves[index+1].Identity) }
	if writer := (causal.Dot{Epoch: causal.Epoch(joinHalves(0)), Sequence: joinHalves(2)}); !writer.IsZero() {
		return writer
	}
	return v.GetOrigin()
}

// IsClearedReference reports whether v, of a record, is a last value that follows a write of its column.
func (v *Version) IsClearedReference() bool {
	return v.IsLastValue() && v.Ordinal > 0 && v.Kind == commit.KindMerge && v.Origin.IsZero()
}
