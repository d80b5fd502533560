package conflict

import (
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// refuseMovedParent returns an error if a key update of format 2 or 3 has deleted parent, and its copy is shown. Restoring it for a
// child would show the row twice, without a conflict.
func (r *resolution) refuseMovedParent(parent *draftRow) (err error) {
	if !slices.ContainsFunc(parent.record.GetPresence(), func(version merge.Version) bool { return version.HasMovedRow(parent.id.Generation) }) {
		return nil
	}
	if r.shownCopies == nil {
		r.shownCopies = map[*schema.Table]map[uint32][]merge.RowID{}
	}
	if r.shownCopies[parent.table] == nil {
		if r.shownCopies[parent.table], err = changeset.FindShownCopies(r.ctx, r.view, parent.table.ID); err != nil {
			return err
		}
	}
	copies := r.shownCopies[parent.table][merge.GetDefaultIdentity(parent.record.BirthKey, parent.id.Generation)]
	if len(copies) == 0 {
		return nil
	}
	copied, err := r.loadRow(parent.table, copies[0])
	if err != nil {
		return err
	}
	return copied.refuse("is the parent, to which a key update of format 2 or 3 gave that key, and restore would show it twice; " +
		"write the child's values for that row with SQL, and resolve any remaining conflict with delete")
}
