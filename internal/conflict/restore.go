package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/cascade"
	"meshdb/internal/derive"
	"meshdb/internal/history"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// restorer is the cascade.Visitor of a resolution.
type restorer struct{ *resolution }

// RestoreRow shows a row's surviving edits only if its own delete conflict is among those resolved.
func (r restorer) RestoreRow(table *schema.Table, key []byte, _ *merge.Row, tombstone *merge.Tombstone) ([][]value.Value, error) {
	row, err := r.loadRow(table, key)
	if err != nil {
		return nil, err
	}
	restore := row.draft.RestoreWithoutEdits
	if r.selectedIDs[row.getConflictID(merge.Conflict{Kind: merge.ConflictDelete})] {
		restore = row.draft.Restore
	}
	if restore(tombstone) != nil {
		return nil, row.refuse("cannot be restored: gc removed its values on this node; try a node that retains them, or insert the row again")
	}
	for _, deletion := range row.stored.GetPresence() {
		if destination := deletion.GetMove(); destination != nil {
			moved, err := r.loadRow(table, destination)
			if err != nil {
				return nil, err
			}
			r.keptRows = append(r.keptRows, moved)
		}
	}
	values, err := row.getValues()
	for index := 0; index < len(table.ReferencedBy) && err == nil; index++ {
		err = r.keepOrphans(table.ReferencedBy[index], values)
	}
	return [][]value.Value{values}, err
}

// keepOrphans keeps the rows whose foreign_key conflicts the return of parent closes.
func (r restorer) keepOrphans(key *schema.ForeignKey, parent []value.Value) error {
	reference := []byte(cascade.EncodeReferenced(key, parent))
	if len(reference) == 0 {
		return nil
	}
	if _, isKnown := r.hasOrphans[key]; !isKnown {
		open, err := r.view.FindOpenConflicts(key.Child, []merge.Conflict{derive.GetForeignKeyConflict(key)})
		if r.hasOrphans[key] = len(open) > 0; err != nil {
			return err
		}
	}
	if !r.hasOrphans[key] {
		return nil
	}
	if parents, err := r.listShownRows(key.Parent, key.ParentIndex, reference); err != nil || len(parents) > 0 {
		return err
	}
	orphans, err := r.listShownRows(key.Child, key.ChildIndex, reference)
	r.keptRows = append(r.keptRows, orphans...)
	return cmp.Or(err, r.acceptParent(key, reference, orphans...))
}

// acceptParent makes children belong to the latest row with the value reference, whichever row their authors saw.
func (r *resolution) acceptParent(key *schema.ForeignKey, reference []byte, children ...*draftRow) error {
	if !cascade.RefersToPrimaryKey(key) {
		return nil
	}
	parent, err := r.loadRow(key.Parent, reference)
	for index := 0; index < len(children) && err == nil; index++ {
		if generation, child := parent.stored.GetPresenceMarks().KeyGeneration, children[index]; generation > child.stored.GetReferenceMarks(key.Child, key.ChildIndex).ParentGeneration {
			child.draft.AcceptParent(generation)
		}
	}
	return err
}

func (r restorer) ReattachChild(key *schema.ForeignKey, childKey []byte, prior []value.Value) error {
	child, err := r.loadRow(key.Child, childKey)
	if err != nil {
		return err
	}
	before, err := child.getValues()
	if before == nil {
		return err
	}
	after := slices.Clone(before)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		after[position] = prior[position]
	}
	child.draft.Write(before, after)
	return nil
}

func (restorer) ReportMissingParent(key *schema.ForeignKey) error {
	return history.NewError(history.ErrRefused,
		"foreign key %s of table %s refers to a row of table %s that this node cannot restore: it never existed, its key was changed or is in a delete conflict, a discarded row had that key too, or gc removed it",
		key.Name, key.Child.Name, key.ParentTable)
}
