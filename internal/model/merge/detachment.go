package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Detachment says how a reference became NULL.
type Detachment struct {
	// Writers lists the commits that replaced a value by NULL. Prior holds the versions that one of them superseded.
	Writers []causal.Dot
	Prior   Row
}

// TraceDetachment adds to detachment the writes behind the NULL versions in register. It follows a write that only
// repeated the NULL, as an update of another column of its group does. It returns the commits that wrote NULL over no
// retained version: insertions, primary key updates, and commits whose records are collected.
func (t *Timeline) TraceDetachment(detachment *Detachment, register []Version) (unrecorded []causal.Dot) {
	isVisited := map[causal.Dot]bool{}
	for pending := slices.Clone(register); len(pending) > 0; pending = pending[1:] {
		version, writer := pending[0], pending[0].GetOrigin()
		if !version.Value.IsNull() || isVisited[writer] || version.Priority == commit.Pending && register[0].Priority != commit.Pending {
			continue
		}
		isVisited[writer] = true
		superseded, _ := t.readSuperseded(writer)
		switch prior := selectGeneration(superseded.GetRegister(version.Column), version.Generation); {
		case len(prior) == 0:
			unrecorded = append(unrecorded, writer)
			t.traceRevertedResolution(detachment, &version)
		case prior[0].Value.IsNull():
			pending = append(pending, prior...)
		default:
			detachment.Writers, detachment.Prior = append(detachment.Writers, writer), superseded
		}
	}
	// The NULL of a merge or revert is pending if the node has cleared the reference too. That of a merge's cascade has no origin.
	for _, version := range register {
		if version.Priority == commit.Pending && (version.Kind == commit.KindMerge || version.Kind == commit.KindRevert) && version.Value.IsNull() &&
			!version.Origin.IsZero() && !isVisited[version.Origin] && version.Generation == register[0].Generation && len(detachment.Writers) > 0 &&
			!t.repeatsMergedCascade(&version) {
			detachment.Writers = append(detachment.Writers, version.Origin)
		}
	}
	return unrecorded
}

// repeatsMergedCascade reports whether the origin of version, a NULL, is a merge that wrote it as a pending version without an origin.
func (t *Timeline) repeatsMergedCascade(version *Version) bool {
	return slices.ContainsFunc(t.listVersions(), func(original Version) bool {
		return original.Dot == version.Origin && original.Column == version.Column &&
			original.Kind == commit.KindMerge && original.Priority == commit.Pending && original.Origin.IsZero() && original.Value.IsNull()
	})
}

// traceRevertedResolution adds the commit of version, a NULL whose origin has no record, if that reverted a resolution which had set the reference.
func (t *Timeline) traceRevertedResolution(detachment *Detachment, version *Version) {
	if version.Kind != commit.KindRevert {
		return
	}
	superseded, _ := t.readSuperseded(version.Dot)
	if prior := selectGeneration(superseded.GetRegister(version.Column), version.Generation); len(prior) > 0 &&
		prior[0].Kind == commit.KindResolution && !prior[0].Value.IsNull() {
		detachment.Writers, detachment.Prior = append(detachment.Writers, version.Dot), superseded
	}
}

// MarkDetachment records on write, a NULL, that it clears reference, the encoded value of key's columns. One mark is a hash of key, and
// one of the reference, so that a node without the write's record can tell whose child the row was. The second requires hasReversibleReference.
func MarkDetachment(write *commit.Write, key *schema.ForeignKey, reference []byte) {
	if !hasReversibleReference(key) {
		reference = nil
	}
	write.Marks = commit.NewMarks(ReferenceMarks(write.Marks.GetList()).addMarks(newDetachmentMark(key, nil), newDetachmentMark(key, reference)))
}

// hasReversibleReference reports whether an encoded reference by key preserves the spelling of its values.
func hasReversibleReference(key *schema.ForeignKey) bool {
	return !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !key.Child.Columns[position].Type.HasReversibleKey() })
}

func newDetachmentMark(key *schema.ForeignKey, reference []byte) commit.Mark {
	return commit.Mark{Subject: detachmentSubject, Identity: GetSubject(key, reference)}
}

// HasDetachmentMark reports whether v, or the write that it repeats, has the marks of MarkDetachment for key.
func (v *Version) HasDetachmentMark(key *schema.ForeignKey) bool {
	return slices.Contains(v.getMarks(), newDetachmentMark(key, nil))
}

// isOwnWrite reports whether a SQL transaction wrote v under its own origin.
func (v *Version) isOwnWrite() bool { return v.Kind == commit.KindWrite && v.Origin.IsZero() }

// ListClearedSubjects returns identities among which is the GetSubject of the reference under key that v has cleared, or nil if v has no
// marks of MarkDetachment for key.
func (v *Version) ListClearedSubjects(key *schema.ForeignKey) (subjects []uint32) {
	keyMark := newDetachmentMark(key, nil)
	if !v.isOwnWrite() || key.MayHaveOtherMarks || !hasReversibleReference(key) || !slices.Contains(v.getMarks(), keyMark) {
		return nil
	}
	for _, mark := range v.getMarks() {
		if mark.Subject == detachmentSubject && mark != keyMark {
			subjects = append(subjects, mark.Identity)
		}
	}
	return subjects
}

// ReadRemovedRow returns the retained versions that the commit by superseded.
func (t *Timeline) ReadRemovedRow(by causal.Dot) *Row {
	removed, _ := t.readSuperseded(by)
	return &removed
}

// LacksSupersededValue reports whether the record of the commit by names a version of column whose value is collected. A
// concurrent commit had superseded that version, and lost its own record before by arrived.
func (t *Timeline) LacksSupersededValue(by causal.Dot, column commit.ColumnID) bool {
	record := t.findRecord(by)
	return record != nil && slices.ContainsFunc(record.Versions, func(version Version) bool {
		return version.Column == column && version.Value == nil && t.getSuperseded()[version.GetReference()] == nil
	})
}
