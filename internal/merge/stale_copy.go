package merge

import (
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// IsCopyOfDeletedRow reports whether only runs among copies have inserted r, and none of those had seen the deletion of
// original, the row with the same key in the dropped table source. Such a row is suppressed too. Unlike IsStaleCopy, it needs no marks,
// so it also finds the rows that an application copied.
func (r *Row) IsCopyOfDeletedRow(copies []schema.Copy, source *schema.Table, original *Row) bool {
	presence := r.listPresenceWrites()
	isStaleCopy := func(insert Version) bool {
		return (insert.Kind == commit.KindWrite || insert.Kind == commit.KindMerge) && !insert.IsDeletion() && slices.ContainsFunc(copies, func(copied schema.Copy) bool {
			return copied.Source == source.ID && insert.Clock >= copied.CreationClock && insert.Clock <= copied.DropClock &&
				(!copied.HasMarks || insert.hasCopyRole(RoleCopy)) &&
				slices.ContainsFunc(original.ListDeletions(), func(dot causal.Dot) bool { return !copied.Seen.Covers(dot) && !source.Drop.Seen.Covers(dot) })
		})
	}
	return len(presence) > 0 && !slices.ContainsFunc(presence, func(version Version) bool {
		return !isStaleCopy(version) || version.precedesDeletionOf(original, copies, source)
	})
}

// listPresenceWrites returns the presence without the versions of reverts that only withdraw a version, which repeat the row's state.
func (r *Row) listPresenceWrites() []Version {
	return slices.DeleteFunc(slices.Clone(r.GetPresence()), func(version Version) bool {
		return version.Kind == commit.KindRevert && version.Priority == commit.Pending && version.Origin.IsZero() && !version.IsDeletion()
	})
}

// precedesDeletionOf reports whether v, the presence of a copy, can belong to a migration that deleted original after copying it: a
// deletion follows v in its epoch, or the run that contains v had seen one. The clock of a deletion does not survive collection.
func (v *Version) precedesDeletionOf(original *Row, copies []schema.Copy, source *schema.Table) bool {
	return slices.ContainsFunc(original.ListDeletions(), func(deletion causal.Dot) bool {
		return deletion.Epoch == v.Dot.Epoch && deletion.Sequence >= v.Dot.Sequence || slices.ContainsFunc(copies, func(copied schema.Copy) bool {
			return copied.Source == source.ID && copied.Seen.Covers(deletion) && v.Clock >= copied.CreationClock && v.Clock <= copied.DropClock
		})
	})
}
