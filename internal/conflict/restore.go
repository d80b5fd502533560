package conflict

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/history"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// restoreRow restores a deleted row, its missing ancestors, and what its deletion cascaded to. It needs
// only the tombstones, not the deletion's commit.
func (r *resolution) restoreRow(row *draftRow) error {
	if row.draft.GetRow().IsShown() {
		return nil
	}
	tombstone, err := r.readTombstone(row.table, row.key, &row.stored)
	if err != nil {
		return err
	}
	if err := row.draft.Restore(&tombstone); err != nil {
		return row.refuse("cannot be restored: gc removed its values on this node; try a node that retains them, or insert the row again")
	}
	values, err := row.getValues()
	if err != nil {
		return err
	}
	for _, key := range row.table.ForeignKeys {
		if err := r.restoreParent(key, changeset.EncodeReference(key, values)); err != nil {
			return err
		}
	}
	for _, key := range row.table.ReferencedBy {
		if err := r.restoreChildren(key, changeset.EncodeReferenced(key, values), tombstone.Deletions); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolution) readTombstone(table *schema.Table, key []byte, row *merge.Row) (merge.Tombstone, error) {
	records, err := r.rows.GetReader(table.ID).GetHistory(key, row)
	timeline := merge.NewTimeline(row, records)
	return timeline.GetTombstone(), cmp.Or(err, r.ctx.Err())
}

// restoreParent restores the row that reference refers to, unless one is shown.
func (r *resolution) restoreParent(key *schema.ForeignKey, reference string) error {
	if reference == "" {
		return nil
	}
	candidates, err := r.findParents(key, reference)
	if err != nil {
		return err
	}
	if len(candidates) == 0 {
		return history.NewError(history.ErrRefused, "foreign key %s of table %s refers to a row of table %s that this node cannot restore: it never existed, its key was changed, or gc removed it",
			key.Name, key.Child.Name, key.ParentTable)
	}
	if slices.ContainsFunc(candidates, func(row *draftRow) bool { return row.draft.GetRow().IsShown() }) {
		return nil
	}
	return r.restoreRow(slices.MaxFunc(candidates, func(left, right *draftRow) int {
		return cmp.Compare(left.stored.GetPresence()[0].Clock, right.stored.GetPresence()[0].Clock)
	}))
}

// findParents returns the shown rows that hold reference or, if there are none, the deleted ones.
func (r *resolution) findParents(key *schema.ForeignKey, reference string) ([]*draftRow, error) {
	if key.Parent == nil {
		return nil, nil
	}
	if changeset.RefersToPrimaryKey(key) {
		row, err := r.loadRow(key.Parent, []byte(reference))
		if err != nil || len(row.stored.Versions) == 0 {
			return nil, err
		}
		return []*draftRow{row}, nil
	}
	if shown, err := r.listShownRows(key.Parent, key.ParentIndex, []byte(reference)); err != nil || len(shown) > 0 {
		return shown, err
	}
	return r.searchRows(search{key, searchDeletedParents}, reference)
}

// restoreChildren undoes the referential action that deletions applied to the children of reference.
func (r *resolution) restoreChildren(key *schema.ForeignKey, reference string, deletions []causal.Dot) error {
	if reference == "" || !key.ChangesChildrenOnDelete() {
		return nil
	}
	kind, isCascade := searchDetachedChildren, key.CascadesOnDelete()
	if isCascade {
		kind = searchDeletedChildren
	}
	children, err := r.searchRows(search{key, kind}, reference)
	for index := 0; index < len(children) && err == nil; index++ {
		child := children[index]
		switch {
		case isCascade && slices.ContainsFunc(child.stored.ListDeletions(), func(dot causal.Dot) bool { return !slices.Contains(deletions, dot) }):
			// Somebody deleted the child by itself.
		case isCascade:
			err = r.restoreRow(child)
		case slices.Contains(deletions, changeset.GetReferenceStamp(key, &child.stored).Dot):
			var values []value.Value
			if values, err = r.readPriorReference(key, child.key); err == nil {
				err = child.setReference(key, values)
			}
		}
	}
	return err
}

// readPriorReference returns values that hold a child's reference as it was before its latest write. They
// are nil if there was none, or if gc removed it.
func (r *resolution) readPriorReference(key *schema.ForeignKey, childKey []byte) ([]value.Value, error) {
	timeline, err := r.readTimeline(key.Child, childKey)
	if err != nil {
		return nil, err
	}
	var prior merge.Row
	latest := changeset.GetReferenceStamp(key, timeline.GetRow()).Dot
	if err := timeline.Rewind(&prior, func(dot causal.Dot) bool { return dot == latest }); errors.Is(err, merge.ErrContentCollected) {
		return nil, nil
	}
	values, err := new(merge.Projection).GetValues(key.Child, childKey, &prior)
	for position := range values {
		values[position] = bytes.Clone(values[position])
	}
	return values, err
}

// search is a scan of one side of a foreign key, for rows that its index does not list under their value.
type search struct {
	key  *schema.ForeignKey
	kind searchKind
}

type searchKind uint8

const (
	searchDeletedParents searchKind = iota
	searchDeletedChildren
	searchDetachedChildren // shown rows whose reference was set to NULL
)

// searchRows returns the rows that scan finds with the value reference. Each scan runs once.
func (r *resolution) searchRows(scan search, reference string) (rows []*draftRow, err error) {
	table := scan.key.Child
	if scan.kind == searchDeletedParents {
		table = scan.key.Parent
	}
	if r.searches[scan] == nil {
		found := map[string][][]byte{}
		add := func(reference string, key []byte) { found[reference] = append(found[reference], bytes.Clone(key)) }
		if scan.kind == searchDetachedChildren {
			err = r.scanDetachedChildren(scan.key, add)
		} else {
			err = r.scanDeletedRows(scan, table, add)
		}
		r.searches[scan] = found
	}
	for _, key := range r.searches[scan][reference] {
		row, loadErr := r.loadRow(table, key)
		rows, err = append(rows, row), cmp.Or(err, loadErr)
	}
	return rows, err
}

// scanDeletedRows calls add with the value that each deleted row of table would show if it were restored.
func (r *resolution) scanDeletedRows(scan search, table *schema.Table, add func(reference string, key []byte)) error {
	encode := changeset.EncodeReference
	if scan.kind == searchDeletedParents {
		encode = changeset.EncodeReferenced
	}
	var draft merge.Draft
	return r.view.ScanDeletedRows(table.ID, func(key []byte, row *merge.Row) error {
		tombstone, err := r.readTombstone(table, key, row)
		if draft.Reset(table, row, commit.KindResolution); err != nil || errors.Is(draft.Restore(&tombstone), merge.ErrContentCollected) {
			return err
		}
		values, err := r.projection.GetValues(table, key, draft.GetRow())
		if err == nil {
			add(encode(scan.key, values), key)
		}
		return err
	})
}

func (r *resolution) scanDetachedChildren(key *schema.ForeignKey, add func(reference string, key []byte)) error {
	nullPrefix := key.Child.Columns[key.ChildIndex.Positions[0]].Type.AppendKey(nil, value.Null)
	return r.view.FindRows(key.Child, key.ChildIndex, nullPrefix, func(childKey []byte) error {
		values, err := r.readPriorReference(key, childKey)
		if values != nil {
			add(changeset.EncodeReference(key, values), childKey)
		}
		return err
	})
}
