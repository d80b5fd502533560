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

// contestRestoredCopy is contestMovedParent for a row that such a key update had inserted. sources holds its default identities under its previous keys.
func (r *resolution) contestRestoredCopy(copied *draftRow, sources []uint32) (err error) {
	hasShownOriginal := copied.stored.IsRevertedCopy()
	if !hasShownOriginal && len(sources) > 0 {
		var shown map[uint32]bool
		shown, err = r.listShownIdentities(copied.table)
		hasShownOriginal = slices.ContainsFunc(sources, func(source uint32) bool { return shown[source] })
	}
	if hasShownOriginal && copied.selectDraft().GetRow().IsShown() {
		copied.selectDraft().ContestReturnedOriginal()
	}
	return err
}

// listShownIdentities returns the default identities of the rows of table that were visible before the resolution.
func (r *resolution) listShownIdentities(table *schema.Table) (map[uint32]bool, error) {
	if r.shownIdentities == nil {
		r.shownIdentities = map[*schema.Table]map[uint32]bool{}
	} else if shown := r.shownIdentities[table]; shown != nil {
		return shown, nil
	}
	shown := map[uint32]bool{}
	r.shownIdentities[table] = shown
	return shown, r.view.ScanRows(table.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			if row.IsVisible() {
				shown[merge.GetDefaultIdentity(birthKey, row.GetGeneration())] = true
			}
		}
		return r.ctx.Err()
	})
}
