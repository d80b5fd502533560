package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the rules of a Planner for implied versions.

// showsImpliedEdit reports whether column showed, before the step, an implied version that the step's change had not seen.
func (p *Planner) showsImpliedEdit(column *schema.Column) bool {
	implied, isShown := p.before.findImpliedVersion(column)
	return isShown && p.getRelation(implied) == relationEdit
}

// demoteImpliedVersion follows the replacement of the shown version of column. An insert's implied version that had lost to it stays hidden.
// A resolution can have stored the implied version itself, which its revert shows again.
func (p *Planner) demoteImpliedVersion(column *schema.Column) {
	if implied, isShown := p.row.findVersionImpliedByInsert(column); isShown {
		if shown := p.before.FindShown(p.table, column); shown != nil && shown.Kind != commit.KindResolution {
			p.rewrite(*implied, commit.Pending)
		}
	}
}

// keepKeyOfUnseenInsert follows a merge into a shown row that had its birth key. Any key version replaces that key, so if the branch has moved
// the row without having seen one of its inserts, that insert's key is written above the branch's.
func (p *Planner) keepKeyOfUnseenInsert() {
	if !p.before.IsShown() || !p.row.IsShown() || p.before.HasKeyVersion() || slices.Equal(p.row.GetKey(p.birthKey), p.birthKey) {
		return
	}
	written := slices.Clone(p.row.GetRegister(commit.KeyColumn))
	for _, implied := range p.row.ListKeyVersions(p.table)[len(written):] {
		if !implied.isDrafted() {
			p.supersedeRegister(commit.KeyColumn)
			p.getOutcome().KeyClaim = implied
			p.rewrite(implied, commit.Derived)
			for _, version := range written {
				p.rewrite(version, commit.Pending)
			}
			return
		}
	}
}

// restoreImpliedVersions follows the restore of the row that target removed. Where that row showed the Fill of an added column, a pending
// value stays hidden.
func (p *Planner) restoreImpliedVersions(target *rowEffect) {
	if len(target.Superseded.GetPresence())+len(p.before.GetPresence()) > 2 {
		survivors := slices.DeleteFunc(slices.Clone(p.before.Versions), func(version Version) bool { return version.Dot == target.Dot })
		p.storeImpliedVersions(target.Superseded.GetGeneration(), false, p.skipDiscardedInserts(&target.Superseded), survivors)
	}
	for _, column := range p.table.Columns {
		if column.IsAdded && target.Superseded.lacksGroupOf(column) && p.row.differsFromFill(column) && p.row.GetRegister(column.ID)[0].Priority == commit.Pending {
			p.write(column.ID, commit.Derived, column.WrittenFill)
		}
	}
}

// skipDiscardedInserts returns the versions of removed without the presence of each losing insert whose values a resolution has
// discarded while the row was deleted.
func (p *Planner) skipDiscardedInserts(removed *Row) []Version {
	var discarded []Version
	for _, deletion := range p.before.GetPresence() {
		if deletion.Kind == commit.KindResolution && deletion.isEffectiveDeletion() {
			superseded, _ := p.getTimeline().readSuperseded(deletion.Dot)
			discarded = append(discarded, superseded.Versions[len(superseded.GetPresence()):]...)
		}
	}
	inserts := removed.listInserts()
	return slices.DeleteFunc(slices.Clone(removed.Versions), func(version Version) bool {
		return !isColumn(version.Column) && findWrite(inserts, version.GetID()) > 0 &&
			!slices.ContainsFunc(p.before.Versions, func(other Version) bool { return other.belongsToInsert(version) }) &&
			slices.ContainsFunc(discarded, func(other Version) bool { return other.belongsToInsert(version) })
	})
}

// reopenImpliedConflicts follows the revert of a resolution. Each version that the row's inserts implied before it gets its rank back.
func (p *Planner) reopenImpliedConflicts(target *rowEffect) {
	if target.Kind != commit.KindResolution || !p.row.IsShown() || len(target.Superseded.GetPresence())+len(p.before.GetPresence()) < 2 {
		return
	} else if len(target.Superseded.GetPresence()) > 1 && target.Superseded.GetGeneration() == p.generation {
		edits := slices.DeleteFunc(slices.Clone(p.row.Versions), func(version Version) bool { return version.isDrafted() || !isColumn(version.Column) })
		p.storeImpliedVersions(p.generation, false, target.Superseded.Versions, edits)
		return
	}
	before := Row{Versions: slices.Concat(p.before.GetPresence(), target.Superseded.Versions[len(target.Superseded.GetPresence()):])}
	for _, column := range p.table.Columns {
		implied, wasShown := before.findVersionImpliedByInsert(column)
		shown := p.row.FindShown(p.table, column)
		if implied != nil && !wasShown && shown == nil {
			p.rewrite(*implied, commit.Pending)
		} else if wasShown && shown != nil && shown.Dot == p.stamp.Dot && shown.Priority == commit.Derived {
			p.writeAsShown(*implied)
		}
	}
}
