package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the rules for the revert of an update that wrote only part of a group, as it could before that group
// was declared.

// hasLaterGroupEdit reports whether a column in the group of the column id, which target did not write, shows a later
// value. The prior value must not be combined with that one.
func (d *Draft) hasLaterGroupEdit(id commit.ColumnID, target *Effect) bool {
	position := d.table.GetPosition(id)
	if position < 0 || d.table.Columns[position].Group == "" || len(target.Written.GetPresence()) > 0 {
		return false
	}
	return slices.ContainsFunc(d.table.Columns, func(member *schema.Column) bool {
		if !isInGroupOf(member, d.table.Columns[position]) || len(target.Written.GetRegister(member.ID)) > 0 ||
			d.previous.isOmittedBy(member, commit.VersionID{Dot: target.Dot}) {
			return false
		}
		shown := d.previous.FindShown(d.table, member)
		return shown != nil && shown.Clock > target.Clock && slices.ContainsFunc(d.getTimeline().listVersions(), func(version Version) bool {
			return version.Dot == shown.GetOrigin() && version.Clock > target.Clock
		})
	})
}

// proposeRestOfGroups completes each pending prior value with what its group's other columns showed before target, so that
// choosing it gives a combination that somebody wrote.
func (d *Draft) proposeRestOfGroups(target *Effect) {
	for _, member := range d.table.Columns {
		if !member.IsStored || len(target.Written.GetRegister(member.ID)) > 0 || !slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
			return isInGroupOf(member, column) && len(target.Written.GetRegister(column.ID)) > 0 && d.hasLaterGroupEdit(column.ID, target)
		}) {
			continue
		}
		prior := Version{Value: member.Fill}
		for _, version := range (&Row{Versions: d.getTimeline().listVersions()}).GetRegister(member.ID) {
			if version.Generation == target.Written.GetGeneration() && version.Priority != commit.Pending && version.Clock < target.Clock && version.Clock > prior.Clock {
				prior = version
			}
		}
		if loaded, isLoaded := d.getTimeline().loadValues([]Version{prior}); isLoaded {
			d.writeValues(member, loaded, commit.Pending)
		}
	}
}
