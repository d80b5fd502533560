package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A branch can give a child another parent, and then clear the reference by deleting that parent. The merge's NULL supersedes the
// node's reference, so it is followed by the branch's as a last value; see commit.Write.IsLastValue.

// IsClearedReference reports whether v, of a record, is a last value that follows a write of its column.
func (v *Version) IsClearedReference() bool { return v.IsLastValue() && v.Ordinal > 0 }

// addClearedReferences adds ChangeLimits.ClearedReferences to the columns that show a version of the step, or a NULL above one.
func (d *Draft) addClearedReferences() {
	for id, cleared := range d.limits.ClearedReferences {
		if register := d.row.GetRegister(id); d.row.IsShown() && slices.ContainsFunc(register, func(version Version) bool { return version.isDrafted() }) &&
			(register[0].Value.IsNull() || register[0].isDrafted() && register[0].Priority != commit.Pending) {
			annotation := commit.Annotation{Generation: d.generation, ReplacesDeleted: true}
			d.lastValues = append(d.lastValues, commit.Write{Column: id, Priority: commit.Derived, Value: cleared, Annotation: annotation})
		}
	}
}

// ReadClearedReferences returns the cleared references in the record of the commit by.
func (t *Timeline) ReadClearedReferences(by causal.Dot) *Row {
	cleared := t.ReadRemovedRow(by)
	cleared.Versions = slices.DeleteFunc(cleared.Versions, func(version Version) bool { return !version.IsClearedReference() })
	return cleared
}

// replaceByClearedReferences returns superseded, the versions of record, with its cleared references in place of their registers.
func (t *Timeline) replaceByClearedReferences(superseded []Version, record *Supersession) []Version {
	for _, cleared := range record.Versions {
		if cleared.IsClearedReference() {
			loaded, _ := t.loadValues([]Version{cleared})
			superseded = append(slices.DeleteFunc(superseded, func(version Version) bool { return version.Column == cleared.Column }), loaded...)
		}
	}
	return superseded
}

// findKeptReference returns the index of the column id in keptReferences, or -1.
func (c *BranchChange) findKeptReference(id commit.ColumnID) int {
	return slices.IndexFunc(c.keptReferences, func(kept Version) bool { return kept.Column == id })
}

// listMergedVersions returns the result of ListAdded for column, which is changed, after its value in keptReferences. The other
// columns of its group repeat their values, because a write has the whole group.
func (c *BranchChange) listMergedVersions(column *schema.Column) []Version {
	added := c.ListAdded(column.ID)
	if !slices.ContainsFunc(c.keptReferences, func(kept Version) bool {
		return kept.Column == column.ID || slices.ContainsFunc(column.GroupMembers, func(member *schema.Column) bool { return member.ID == kept.Column })
	}) {
		return added
	}
	kept := added[0]
	if index := c.findKeptReference(column.ID); index >= 0 {
		kept.Value, kept.Marks, kept.Origin = c.keptReferences[index].Value, c.keptReferences[index].Marks, causal.Dot{}
	}
	return append([]Version{kept}, added...)
}
