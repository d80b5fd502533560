package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// listOriginalDeletions returns the deletions that deletion, an effective one, stands for. A resolution of a deleted row
// repeats those that it supersedes, and the undoing of a restore those that the restore had superseded. Any other
// deletion stands for itself.
func (t *Timeline) listOriginalDeletions(deletion Version) (originals []Version) {
	isVisited := map[causal.Dot]bool{}
	for pending := []Version{deletion}; len(pending) > 0; pending = pending[1:] {
		if repeated := t.listRepeatedDeletions(&pending[0]); len(repeated) == 0 {
			originals = append(originals, pending[0])
		} else if !isVisited[pending[0].GetOrigin()] {
			isVisited[pending[0].GetOrigin()], pending = true, append(pending, repeated...)
		}
	}
	return originals
}

func (t *Timeline) listRepeatedDeletions(deletion *Version) []Version {
	if !deletion.mayRepeatDeletion() {
		return nil
	}
	if !deletion.Origin.IsZero() {
		return slices.DeleteFunc((&Row{Versions: t.listVersions()}).GetPresence(), func(original Version) bool {
			return original.Dot != deletion.Origin || !original.isEffectiveDeletion() || original.Origin == original.Dot
		})
	}
	superseded, _ := t.readSuperseded(deletion.Dot)
	if deletion.Kind == commit.KindRevert && superseded.IsShown() {
		superseded, _ = t.readSuperseded(superseded.Versions[0].Dot)
	}
	return slices.DeleteFunc(superseded.GetPresence(), func(version Version) bool {
		return !version.isEffectiveDeletion() || version.Generation != deletion.Generation
	})
}

// listOtherDeletions returns the deletions of target's row by other commits that version stands for. It leaves out the
// revert of an insertion, which only returns the key to its earlier state.
func (d *Draft) listOtherDeletions(version Version, target *Effect) []Version {
	if version.Generation != target.Written.GetGeneration() {
		return nil
	}
	timeline := d.getTimeline()
	own := timeline.listOriginalDeletions(target.Written.Versions[0])
	return slices.DeleteFunc(timeline.listOriginalDeletions(version), func(original Version) bool {
		return original.GetOrigin() == target.Dot || original.Dot == target.Dot || original.Kind == commit.KindRevert && original.Origin.IsZero() ||
			slices.ContainsFunc(own, func(other Version) bool { return other.GetOrigin() == original.GetOrigin() })
	})
}

// CheckRevert returns ErrContentCollected if a resolution without a record has taken the place of target's deletion. It can
// have repeated that deletion, or deleted the row anew after a restore, and Revert treats the two differently.
func (d *Draft) CheckRevert(target *Effect) error {
	if !target.Written.IsDeleted() || slices.Contains(d.row.ListDeletions(), target.Dot) {
		return nil
	}
	isUnknown := func(other Version) bool {
		return other.Kind == commit.KindResolution && !other.isDrafted() && d.getTimeline().findRecord(other.Dot) == nil
	}
	for _, version := range d.row.GetPresence() {
		if version.isEffectiveDeletion() && version.mayRepeatDeletion() && !version.hasOtherMove(target) &&
			slices.ContainsFunc(d.listOtherDeletions(version, target), isUnknown) {
			return ErrContentCollected
		}
	}
	return nil
}
