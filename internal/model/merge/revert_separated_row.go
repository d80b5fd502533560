package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A separation takes the versions of one insert to another record. The revert of the commit that wrote them follows them there.
// A discarded insert has a marker too, but no record. An edit of it is reverted in the old row, where the prior values are strays.

// SeparatedEffect is the part of a commit's effect that belongs to a separated row.
type SeparatedEffect struct {
	ID RowID
	// Effect aliases nothing.
	Effect Effect
}

// splitSeparatedEffects moves from target to the row's outcome what it did to each insert that has been separated since.
func (p *Planner) splitSeparatedEffects(target *rowEffect) error {
	listTags := p.row.newTagLister(p.row.listDeletedTags()...)
	for _, marker := range p.row.GetRegister(commit.SeparationColumn) {
		if marker.Clock <= target.Clock || marker.isDrafted() {
			continue
		}
		tag, separated := Tag(marker.Value.GetInteger()), Effect{Stamp: target.Stamp}
		id := GetSeparatedRowID(RowID{string(p.birthKey), p.generation}, tag)
		hasRecord, err := target.HasRecord(id.Key)
		if err != nil {
			return err
		} else if !hasRecord && target.Written.findLiveVersion() == nil {
			continue
		}
		written := Row{Versions: target.Written.Versions}
		isMoved := func(version *Version) bool {
			return version.isSeparable() && slices.Equal(listTags(version), Tags{tag}) && !slices.ContainsFunc(p.stored.Strays, func(stray Version) bool {
				return stray.Column == version.Column && stray.Dot == target.Dot
			})
		}
		// An update of all inserts only repeats the value of this one.
		separated.Written.Versions = slices.DeleteFunc(target.Written.removeVersions(isMoved), func(version Version) bool {
			return len(listTags(&written.GetRegister(version.Column)[0])) > 1
		})
		if len(target.Written.Versions) == len(written.Versions) {
			continue
		}
		separated.Superseded.Versions = slices.DeleteFunc(target.Superseded.removeVersions(isMoved), func(version Version) bool {
			return len(separated.Written.GetRegister(version.Column)) == 0
		})
		if hasRecord && len(separated.Written.Versions) > 0 {
			p.addSeparatedEffect(target, id, separated)
		}
	}
	return nil
}

func (p *Planner) addSeparatedEffect(target *rowEffect, id RowID, effect Effect) {
	effect.Written.Versions, effect.Superseded.Versions = cloneVersions(effect.Written.Versions), cloneVersions(effect.Superseded.Versions)
	for _, versions := range [][]Version{effect.Written.Versions, effect.Superseded.Versions} {
		for index := range versions {
			versions[index].Generation = 0
		}
	}
	for _, undone := range target.Effect.Superseded.ListDeletionsOf(p.generation) {
		if p.isOfSelectedRow(undone) {
			undone.Generation, undone.Value = 0, presenceDeleted
			effect.Superseded.AddVersion(undone)
		}
	}
	outcome := p.getOutcome()
	outcome.Separated = append(outcome.Separated, SeparatedEffect{id, effect})
}

// isSeparatedBy reports whether target, which inserted the selected row, is its separation. The revert of that returns the insert to its old row.
func (p *Planner) isSeparatedBy(target *rowEffect) bool {
	return value.IsNullKey(p.birthKey) && target.Kind == commit.KindResolution
}

// revertSeparation gives the selected row the versions that target moved to another row, at the ranks that they had. A value that
// the row shows, and that target had not seen, stays shown.
func (p *Planner) revertSeparation(target *rowEffect) {
	p.SupersedeInRecord(func(version *Version) bool { return version.Column == commit.SeparationColumn && p.isExpected(version) })
	p.revertPresence(target, false)
	p.visitCells(&target.Superseded, &target.Written, func(column *schema.Column) {
		var editors []causal.Dot
		if shown := p.before.FindShown(p.table, column); shown != nil && p.before.IsShown() && (shown.Clock > target.Clock || slices.Contains(target.concurrentCommits, shown.Dot)) {
			editors = append(editors, shown.Dot)
		}
		p.restoreCell(column, &target.Superseded, target.Dot, editors)
	})
}

// revertAcceptedSeparations gives each deletion the tags that Draft.AcceptSeparations removed in target.
func (p *Planner) revertAcceptedSeparations(target *rowEffect) {
	separated := p.row.GetSeparatedTags()
	for _, prior := range target.Superseded.GetPresence() {
		if len(separated) == 0 || !prior.isEffectiveDeletion() || !p.row.ListTagsOf(&prior).Intersects(separated) {
			continue
		}
		for _, accepted := range p.row.removeVersions(func(version *Version) bool {
			return !isColumn(version.Column) && version.isEffectiveDeletion() && version.Dot == target.Dot && version.GetOrigin() == prior.GetOrigin()
		}) {
			accepted.Marks = prior.Marks
			p.rewrite(accepted, accepted.Priority)
		}
	}
}
