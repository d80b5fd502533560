package conflict

import (
	"cmp"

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

const reinsertionAdvice = "insert the row again, and then resolve the conflicts of its children with keep"

const vacatedRowProblem = "has nothing to restore, because each of its inserts was separated or discarded"

// RestoreRow shows the edits of a missing parent, and of a row whose own delete conflict is among those resolved.
func (r restorer) RestoreRow(deleted *cascade.DeletedRow) ([]*merge.Row, error) {
	table := deleted.Table
	row, err := r.loadRow(table, deleted.ID)
	if err != nil {
		return nil, err
	}
	isNamed := r.selectedIDs[row.getConflictID(merge.Conflict{Kind: merge.ConflictDelete})]
	showsEdits := isNamed || deleted.IsMissingParent && len(row.stored.Versions) > len(row.stored.GetPresence())
	if err := row.selectDraft().Restore(&deleted.Tombstone, showsEdits); err != nil && deleted.Tombstone.IsComplete {
		return nil, row.refuse("lacks values that a resolution has discarded; revert that resolution, or see meshdb history and " + reinsertionAdvice)
	} else if err != nil && r.view.GetState().IsScoped {
		return nil, row.refuse("cannot be restored here: this node no longer holds its values")
	} else if err != nil {
		return nil, row.refuse("cannot be restored: gc removed its values on this node, or the record that confirms them; try a node that retains them, or see meshdb history and " + reinsertionAdvice)
	} else if row.selectDraft().GetRow().IsVacated() && (isNamed || deleted.IsMissingParent) {
		return nil, row.refuse(vacatedRowProblem)
	}
	if deleted.IsMissingParent && !isNamed || row.stored.HasKeyVersion() {
		if err := r.contestMovedParent(row); err != nil {
			return nil, err
		}
	}
	if err := r.contestRestoredCopy(row, deleted.Tombstone.ListMoveSources()); err != nil {
		return nil, err
	}
	restored := row.selectDraft().GetRecord().SelectRow(row.id.Generation) // without its strays
	if deleted.Tombstone.HasIndistinctInserts() {
		r.allowedConflicts = append(r.allowedConflicts, merge.ConflictForeignKey) // the children that return with it
	}
	values, err := new(merge.Projection).GetValues(table, row.record.BirthKey, restored)
	for _, key := range table.ForeignKeys {
		if reference := cascade.EncodeReference(key, values); reference != "" && cascade.HasUnwrittenReference(key, restored) {
			r.transaction.KeepConflict(table, derive.GetForeignKeyConflict(key), []byte(reference), restored.GetKey(row.record.BirthKey))
		}
	}
	for index := 0; index < len(table.ReferencedBy) && err == nil; index++ {
		err = r.keepOrphans(table.ReferencedBy[index], row, values)
	}
	return []*merge.Row{restored}, err
}

func (r restorer) UndoDeletions(deleted *cascade.DeletedRow, causes []causal.Dot) error {
	row, err := r.loadRow(deleted.Table, deleted.ID)
	if err == nil {
		row.selectDraft().UndoDeletions(&deleted.Tombstone, causes)
	}
	return err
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
	identity := parent.selectDraft().GetRow().GetIdentity(parent.record.BirthKey)
	for childKey := range orphans.FindRows(reference) {
		id, _, err := r.rows.GetShownRow(key.Child.ID, childKey)
		if err != nil {
			return err
		}
		child, err := r.loadRow(key.Child, id)
		if err != nil {
			return err
		}
		switch marks := child.stored.GetReferenceMarks(key.Child, key.ChildIndex, child.record.BirthKey); {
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

// acceptParent makes child belong to the shown rows with the value reference, whichever row or insert its author saw.
func (r *resolution) acceptParent(key *schema.ForeignKey, reference []byte, child *draftRow) error {
	var marks merge.ReferenceMarks
	err := r.rows.FindRowIDs(key.Parent, key.ParentIndex, reference, func(id merge.RowID) error {
		record, err := r.rows.GetRow(key.Parent.ID, []byte(id.Key))
		if err == nil {
			marks = append(marks, record.SelectRow(id.Generation).MarkSeenByChild(key, 0)...)
		}
		return err
	})
	parents, listErr := r.view.ListParents(key, reference)
	child.selectDraft().AcceptParents(key, reference, parents, marks)
	return cmp.Or(err, listErr)
}

func (r restorer) AttachChild(key *schema.ForeignKey, id merge.RowID, origins []causal.Dot, parent *cascade.Parent) error {
	table := r.view.GetCatalog().Tables[key.Child.ID]
	child, err := r.loadRow(table, id)
	if err != nil {
		return err
	}
	detachments := child.selectDraft().GetRow().ListDetachments(key, origins)
	if len(table.Columns) == len(key.Child.Columns) {
		return child.replaceReference(key, detachments, parent)
	} else if reference := cascade.CopyReference(key, parent.Values); reference != nil && len(detachments) > 0 && child.selectDraft().GetRow().IsShown() {
		child.selectDraft().ReplaceDroppedReference(key, detachments, reference, parent.Row)
	}
	return nil
}

func (r restorer) RepointChild(key *schema.ForeignKey, id merge.RowID, reference string, parent *cascade.Parent) ([]value.Value, error) {
	child, err := r.loadRow(key.Child, id)
	if err != nil {
		return nil, err
	} else if values, err := child.getValues(); cascade.EncodeReference(key, values) != reference {
		return nil, err
	} else if err := child.replaceReference(key, child.selectDraft().GetRow().ListReferenceVersions(key), parent); err != nil {
		return nil, err
	}
	return child.getValues()
}

// replaceReference leaves a child that no value of parent fits.
func (d *draftRow) replaceReference(key *schema.ForeignKey, versions []merge.Version, parent *cascade.Parent) error {
	if child := cascade.CopyReference(key, parent.Values); child != nil && len(versions) > 0 {
		return d.selectDraft().ReplaceReference(key, versions, child, parent.Row)
	}
	return nil
}

func (restorer) ReportMissingParent(key *schema.ForeignKey) error {
	return history.NewError(history.ErrRefused,
		"foreign key %s of table %s refers to a row of table %s that this node cannot restore: it never existed, it has lost that value, a unique conflict hides it, a discarded row had that key too, or gc removed it",
		key.Name, key.Child.Name, key.ParentTable)
}

func (r restorer) ReportUnknownChildren(key *schema.ForeignKey, id merge.RowID) error {
	parent, err := r.loadRow(key.Parent, id)
	if err != nil {
		return err
	}
	return parent.refuse("cannot be restored: its deletion can also have changed rows of table " + key.Child.Name +
		", whose values gc removed on this node; try a node that retains them, or " + reinsertionAdvice)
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
