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
func (p *Planner) hasLaterGroupEdit(id commit.ColumnID, target *rowEffect) bool {
	position := p.table.GetPosition(id)
	if position < 0 || p.table.Columns[position].Group == "" || len(target.Written.GetPresence()) > 0 {
		return false
	}
	return slices.ContainsFunc(p.table.Columns, func(member *schema.Column) bool {
		if !isInGroupOf(member, p.table.Columns[position]) || len(target.Written.GetRegister(member.ID)) > 0 ||
			p.before.isOmittedBy(member, commit.VersionID{Dot: target.Dot}) {
			return false
		}
		shown := p.before.FindShown(p.table, member)
		return shown != nil && shown.Clock > target.Clock && slices.ContainsFunc(p.getTimeline().listVersions(), func(version Version) bool {
			return version.Dot == shown.GetOrigin() && version.Clock > target.Clock
		})
	})
}

// proposeRestOfGroups completes each pending prior value with what its group's other columns showed before target, so that
// choosing it gives a combination that somebody wrote.
func (p *Planner) proposeRestOfGroups(target *rowEffect) {
	for _, member := range p.table.Columns {
		if !member.IsStored || len(target.Written.GetRegister(member.ID)) > 0 || !slices.ContainsFunc(p.table.Columns, func(column *schema.Column) bool {
			return isInGroupOf(member, column) && len(target.Written.GetRegister(column.ID)) > 0 && p.hasLaterGroupEdit(column.ID, target)
		}) {
			continue
		}
		p.proposeEarlierValue(member, target)
	}
	// A resolution or revert can have written the key alone.
	if p.row.IsShown() && p.row.HasKeyVersion() && p.before.HasKeyVersion() {
		for _, column := range p.listKeyGroupColumns(*p.before.GetKeyRank(), *p.row.GetKeyRank()) {
			p.proposeEarlierValue(column, target)
		}
	}
}

// proposeEarlierValue writes what column showed before target as a pending version, if that is retained.
func (p *Planner) proposeEarlierValue(column *schema.Column, target *rowEffect) {
	if shown := p.before.FindShown(p.table, column); shown != nil && shown.Clock < target.Clock {
		p.writeValues(column, []Version{*shown}, commit.Pending)
		return
	}
	prior, timeline := Version{Value: column.Fill}, p.getTimeline()
	for _, version := range (&Row{Versions: timeline.listVersions()}).GetRegister(column.ID) {
		if version.Generation == p.generation && version.Priority != commit.Pending && version.Clock < target.Clock && version.Clock > prior.Clock {
			prior = version
		}
	}
	if loaded, isLoaded := timeline.loadValues([]Version{prior}); isLoaded && (prior.Clock != 0 || column.IsAdded) {
		p.writeValues(column, loaded, commit.Pending)
	}
}
