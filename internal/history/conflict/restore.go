package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// restorer is the cascade.Visitor of a resolution.
type restorer struct{ *resolution }

// ShowsEdits is true only if the row's own delete conflict is among those resolved.
func (r restorer) ShowsEdits(table *schema.Table, key []byte) bool {
	return r.selectedIDs[(&draftRow{table: table, key: key}).getConflictID(merge.Conflict{Kind: merge.ConflictDelete})]
}

func (r restorer) RestoreRow(table *schema.Table, key []byte, stored *merge.Row, tombstone *merge.Tombstone) ([][]value.Value, error) {
	row := r.drafts[rowID{table.ID, string(key)}]
	if row == nil {
		row = r.addDraft(table, key, merge.Row{Versions: slices.Clone(stored.Versions), History: stored.History})
	}
	restore := row.draft.RestoreWithoutEdits
	if r.ShowsEdits(table, key) || r.restoration.IsMissingParent(table, key) && hasEditUnderDeletion(&row.stored) {
		restore = row.draft.Restore
	}
	if restore(tombstone) != nil {
		return nil, row.refuse("cannot be restored: gc removed its values on this node, or the record that confirms them; try a node that retains them, or see meshdb history and insert the row again")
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
		err = r.keepOrphans(table.ReferencedBy[index], row, values)
	}
	return [][]value.Value{values}, err
}

// hasEditUnderDeletion reports whether the deletion of row hides an edit, and is no key update, which needs its own decision.
func hasEditUnderDeletion(row *merge.Row) bool {
	presence := row.GetPresence()
	return len(row.Versions) > len(presence) && !slices.ContainsFunc(presence, func(version merge.Version) bool { return version.GetOwnMove() != nil })
}

// keepOrphans keeps the rows whose foreign_key conflicts the return of parent, which then shows values, closes.
func (r restorer) keepOrphans(key *schema.ForeignKey, parent *draftRow, values []value.Value) error {
	orphans, err := r.getOrphanReader(key)
	if orphans == nil {
		return err
	}
	reference := []byte(cascade.EncodeReferenced(key, values))
	if len(reference) == 0 {
		return nil
	}
	var shownParents []uint32
	if !cascade.RefersToPrimaryKey(key) {
		if shownParents, err = r.view.ListParents(key, reference); err != nil {
			return err
		}
	}
	identity, err := r.getRestoredIdentity(parent)
	if err != nil {
		return err
	}
	for childKey := range orphans.FindRows(reference) {
		child, err := r.loadRow(key.Child, childKey)
		if err != nil {
			return err
		}
		switch marks := child.stored.GetReferenceMarks(key.Child, key.ChildIndex, childKey); {
		case marks.AcceptsParent(key, reference, shownParents):
		case marks.AcceptsParent(key, reference, []uint32{identity}):
			r.keptRows = append(r.keptRows, child)
		case r.selectedIDs[child.getConflictID(derive.GetForeignKeyConflict(key))]:
			return child.refuse("was written for another parent than the last row with that key; revert the deletion of its own parent, or change the rows with SQL")
		}
	}
	return nil
}

// getOrphanReader returns a reader of the children of key, or nil if key has no open conflict.
func (r restorer) getOrphanReader(key *schema.ForeignKey) (*store.IndexReader, error) {
	reader, isKnown := r.orphanReaders[key]
	if isKnown {
		return reader, nil
	}
	open, err := r.view.FindOpenConflicts(key.Child, []merge.Conflict{derive.GetForeignKeyConflict(key)})
	if err == nil && len(open) > 0 {
		reader = new(r.view.NewIndexReader(key.Child, key.ChildIndex))
	}
	r.orphanReaders[key] = reader
	return reader, err
}

func (r restorer) getRestoredIdentity(row *draftRow) (uint32, error) {
	restored := row.draft.GetRow()
	if restored.GetGeneration() == row.stored.GetGeneration() {
		return row.stored.GetIdentity(row.key), nil
	}
	earlier, err := r.rows.FindReturningPresence(row.table, row.key, &row.stored, causal.Dot{})
	return cmp.Or(earlier, restored).GetIdentity(row.key), err
}

// acceptParent makes child belong to the shown rows with the value reference, whichever row its author saw.
func (r *resolution) acceptParent(key *schema.ForeignKey, reference []byte, child *draftRow) error {
	parents, err := r.view.ListParents(key, reference)
	child.draft.AcceptParents(merge.MarkParents(key, reference, parents)...)
	return err
}

func (r restorer) ReattachChild(key *schema.ForeignKey, childKey []byte, expected string, prior []value.Value) error {
	child, err := r.loadRow(key.Child, childKey)
	if err != nil {
		return err
	}
	before, err := child.getValues()
	if before == nil || cascade.EncodeReference(key, before) != expected {
		return err
	}
	after := slices.Clone(before)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		after[position] = prior[position]
	}
	child.draft.Write(before, after)
	child.draft.SupersedeEqualValues()
	return nil
}

func (r restorer) ProposeValues(table *schema.Table, key []byte, versions []merge.Version) error {
	row, err := r.loadRow(table, key)
	if err == nil {
		row.draft.ProposeValues(versions)
	}
	return err
}

func (restorer) ReportMissingParent(key *schema.ForeignKey) error {
	return history.NewError(history.ErrRefused,
		"foreign key %s of table %s refers to a row of table %s that this node cannot restore: it never existed, its key was changed or is in a delete conflict, a discarded row had that key too, or gc removed it",
		key.Name, key.Child.Name, key.ParentTable)
}

func (r restorer) ReportUnknownChildren(key *schema.ForeignKey, parentKey []byte) error {
	parent, err := r.loadRow(key.Parent, parentKey)
	if err != nil {
		return err
	}
	return parent.refuse("cannot be restored: its deletion can also have changed rows of table " + key.Child.Name +
		", whose values gc removed on this node; try a node that retains them, or insert the row again")
}

func (restorer) VisitCandidate(*schema.Table, []byte) {}

func (r restorer) HasSeenDrop(deletion, drop causal.Dot) (hasSeen, isKnown bool, err error) {
	if r.view.IsPruned(drop) || r.view.IsPruned(deletion) {
		return false, r.view.IsOnPath(deletion, drop), nil
	}
	if r.dropObservers[drop] == nil {
		if r.dropObservers[drop], err = history.FindObservers(r.ctx, r.view, drop); err != nil {
			return false, false, err
		}
	}
	// The merge of a branch can deliver both.
	return deletion != drop && r.dropObservers[drop](deletion), true, nil
}

func (r restorer) IsKnownAncestor(earlier, later causal.Dot) (isAncestor bool, err error) {
	isAncestor, isCached := r.ancestry[[2]causal.Dot{earlier, later}]
	if !isCached {
		isAncestor, err = history.IsKnownAncestor(r.ctx, r.view, earlier, later)
		r.ancestry[[2]causal.Dot{earlier, later}] = isAncestor
	}
	return isAncestor, err
}

func (r restorer) HasArrivedBefore(earlier, later causal.Dot) (_ bool, err error) {
	if r.arrivals == nil {
		if r.arrivals, err = r.view.Store.ReadArrivalOrder(); err != nil {
			return false, err
		}
	}
	return r.arrivals.IsBefore(earlier, later), nil
}
