package conflict

import (
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// contestMovedParent follows the return of parent for a child. If a key update of format 2 or 3 had deleted it and its copy is shown, the
// row now exists twice, which a delete conflict tells.
func (r *resolution) contestMovedParent(parent *draftRow) (err error) {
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
	if len(r.shownCopies[parent.table][merge.GetDefaultIdentity(parent.record.BirthKey, parent.id.Generation)]) > 0 {
		parent.selectDraft().ContestReturnedOriginal()
	}
	return nil
}
