package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// ClearedMark is on a last value that holds a reference in place of the NULL which replaced it. Package marking finds that reference's parent, and
// stores the NULL, so no commit has the mark.
var ClearedMark = commit.Mark{Subject: detachmentSubject}

// MarkDetachedParent returns the mark of a NULL that replaces a reference by key because the parent with the given identity is deleted.
func MarkDetachedParent(key *schema.ForeignKey, parent uint32) commit.Mark {
	return commit.Mark{Subject: GetSubject(key, nil), Identity: parent}
}

// GetDetachedParent returns the identity in the mark of MarkDetachedParent, if v has one for key.
func (v *Version) GetDetachedParent(key *schema.ForeignKey) (parent uint32, isDetached bool) {
	if v.Marks.IsEmpty() || key.Parent == nil {
		return 0, false
	} else if marks := v.getMarks().SelectSubject(GetSubject(key, nil)); len(marks) > 0 {
		return marks[0].Identity, true
	}
	return 0, false
}

// isDetachment reports whether v is a NULL that names the parent which it was detached from, by any foreign key.
func (v *Version) isDetachment() bool {
	return v.Value.IsNull() && slices.ContainsFunc(v.getMarks(), func(mark commit.Mark) bool { return isReferenceMark(mark) || mark.Subject == detachmentSubject })
}

// findOwnNull returns shown or, if that is a detachment, an equal version of its register that is none. A version that stands for both must not
// get its reference back with the parent.
func (r *Row) findOwnNull(shown *Version) *Version {
	if shown == nil || !shown.isDetachment() {
		return shown
	}
	register := selectGeneration(r.GetRegister(shown.Column), shown.Generation)
	if index := slices.IndexFunc(register, func(version Version) bool { return version.Value.IsNull() && !version.isDetachment() }); index >= 0 {
		return &register[index]
	}
	return shown
}

// ListDetachments returns, for the first column of key that has any, the NULL versions of the row that one of origins first wrote.
func (r *Row) ListDetachments(key *schema.ForeignKey, origins []causal.Dot) (detachments []Version) {
	for index := 0; index < key.ColumnCount && len(detachments) == 0; index++ {
		detachments = slices.DeleteFunc(slices.Clone(r.getCurrentRegister(key.Child.Columns[key.ChildIndex.Positions[index]])), func(version Version) bool {
			return !version.Value.IsNull() || !slices.Contains(origins, version.GetNullOrigin())
		})
	}
	return detachments
}

// ReplaceReference adds a step that replaces versions, which hold a reference by key in one register and are in rank order, by that in
// child, which has the columns of key. It means the inserts of parent that their author saw, and is pending unless the first version is shown.
func (d *Draft) ReplaceReference(key *schema.ForeignKey, versions []Version, child []value.Value, parent *Row) error {
	var reference []byte
	before, err := new(Projection).GetHiddenValues(d.table, d.row.BirthKey, &d.row)
	if err != nil {
		return err
	}
	after := slices.Clone(before)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		after[position], reference = child[position], key.Child.Columns[position].Type.AppendKey(reference, child[position])
	}
	marks := MarkParent(key, reference, parent.GetIdentity(parent.BirthKey))
	if tags := d.row.ListTagsOf(&versions[0]); len(tags) > 0 && d.row.HasTags() { // the new version's origin has another default
		marks = append(marks, tags.toMarks(tagSubject)...)
	}
	if parent.HasTags() {
		marks = append(marks, MarkParentTags(key, versions[0].ListParentTags(key, parent))...)
	}
	if d.beginStep(); isKeyChanged(d.table, before, after) {
		moved, keys := NewKeyVersion(d.table, after), slices.Clone(d.row.GetRegister(commit.KeyColumn))
		moved.Marks = commit.NewMarks(d.row.getKeyMarks().OverrideMarks(marks))
		d.supersede(func(version *Version) bool {
			return version.Column == commit.KeyColumn && bytes.Equal(version.Value, keys[0].Value)
		})
		d.rewrite(moved, commit.Direct)
	}
	if column := FindColumn(d.table, versions[0].Column); column != nil {
		d.replaceGroupWrites(key, column, versions, after, commit.NewMarks(marks))
	}
	return nil
}

// ReplaceDroppedReference is ReplaceReference for a former foreign key with a dropped column. A migration has copied the NULL, so a schema conflict
// holds the reference.
func (d *Draft) ReplaceDroppedReference(key *schema.ForeignKey, versions []Version, child []value.Value, parent *Row) {
	var reference []byte
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		reference = key.Child.Columns[position].Type.AppendKey(reference, child[position])
	}
	marks := append(MarkParent(key, reference, parent.GetIdentity(parent.BirthKey)), d.row.markSeenTags(tagSubject, 0)...)
	d.beginStep()
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if column := key.Child.Columns[position]; column.Drop != nil {
			d.supersede(func(other *Version) bool { return other.Column == column.ID && findWrite(versions, other.GetID()) >= 0 })
			d.rewrite(Version{Column: column.ID, Value: child[position], Annotation: commit.Annotation{Marks: commit.NewMarks(marks)}}, d.getRestorePriority(column.ID))
		}
	}
}

// replaceGroupWrites is ReplaceReference for the stored columns in the group of column, which holds versions.
func (d *Draft) replaceGroupWrites(key *schema.ForeignKey, column *schema.Column, versions []Version, values []value.Value, marks commit.Marks) {
	priority := commit.Pending
	if shown := d.row.FindShown(d.table, column); shown != nil && shown.GetID() == versions[0].GetID() {
		priority = commit.Direct
	}
	for position, member := range d.table.Columns {
		register := d.row.GetRegister(member.ID)
		if len(register) == 0 || !isInGroupOf(member, column) {
			continue
		}
		version := register[max(0, findWrite(register, versions[0].GetID()))]
		if HoldsReference(key, member.ID) {
			version = Version{Column: member.ID, Value: values[position], Annotation: commit.Annotation{Marks: marks}}
		}
		d.supersede(func(other *Version) bool { return other.Column == member.ID && findWrite(versions, other.GetID()) >= 0 })
		d.rewrite(version, priority)
	}
}
