package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// A revert or merge holds its edit of a deleted row as a pending version. It cannot supersede the value that it replaces,
// which the deletion has removed, so commit.Annotation.ReplacesDeleted tells a restore of that.

// isEditOfDeletedRow reports whether a restore shows version, which survived the deletion. A pending value that came
// with a presence version, or has another row's identity, belongs to a whole row that competes with the deleted one.
func (r *Row) isEditOfDeletedRow(version *Version) bool {
	return version.Priority != commit.Pending || (version.Kind == commit.KindMerge || version.Kind == commit.KindRevert) && !version.isOfOtherRow() &&
		!slices.ContainsFunc(r.GetPresence(), func(presence Version) bool {
			isRewritten := presence.Origin == version.Dot && presence.Priority == commit.Pending && !presence.IsDeletion() // by the revert of a restore
			return (presence.Dot == version.Dot || isRewritten) && !presence.IsAffirmation()
		})
}

// hasReturnedAbove reports whether r, a removed row, had returned after version was written as a pending edit of it. That edit was then hidden, and
// has not replaced the values of r.
func (r *Row) hasReturnedAbove(version *Version) bool {
	live := r.findLiveVersion()
	return version.Priority == commit.Pending && version.ReplacesDeleted && live != nil && live.Kind != commit.KindWrite && live.Clock > version.Clock
}

// replacesDeletedValue reports whether the author of edit had seen the value that the row's only deletion removed.
func (r *Row) replacesDeletedValue(edit *Version) bool {
	deletions := slices.DeleteFunc(slices.Clone(r.GetPresence()), func(version Version) bool { return !version.isEffectiveDeletion() })
	return edit.ReplacesDeleted && r.isEditOfDeletedRow(edit) && len(deletions) == 1 && deletions[0].Clock < edit.Clock
}
