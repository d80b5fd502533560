package conflict

import (
	"slices"

	"meshdb/internal/changeset"
	"meshdb/internal/history"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// deleteRow calls remove with what the row shows, and then applies the referential actions of its children.
// Under an action that changes no child, the commit is refused if one remains.
func (r *resolution) deleteRow(row *draftRow, remove func([]value.Value)) error {
	values, err := row.getValues()
	if err != nil {
		return err
	}
	remove(values)
	if values == nil {
		return nil
	}
	for _, key := range row.table.ReferencedBy {
		if err := r.detachChildren(key, changeset.EncodeReferenced(key, values)); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolution) detachChildren(key *schema.ForeignKey, reference string) error {
	if reference == "" || !key.ChangesChildrenOnDelete() {
		return nil
	}
	// In a unique conflict, another row holds the value that the children refer to.
	if parents, err := r.listShownRows(key.Parent, key.ParentIndex, []byte(reference)); err != nil || len(parents) > 0 {
		return err
	}
	children, err := r.listShownRows(key.Child, key.ChildIndex, []byte(reference))
	for index := 0; index < len(children) && err == nil; index++ {
		if child := children[index]; key.CascadesOnDelete() {
			err = r.deleteRow(child, func(values []value.Value) { child.draft.Write(values, nil) })
		} else {
			err = child.setReference(key, nil)
		}
	}
	return err
}

// setReference gives the row's columns in key the values that they have in source, or NULL if source is nil.
func (d *draftRow) setReference(key *schema.ForeignKey, source []value.Value) error {
	before, err := d.getValues()
	if before == nil {
		return err
	}
	after := slices.Clone(before)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if after[position] = value.Null; source != nil {
			after[position] = source[position]
		}
	}
	d.draft.Write(before, after)
	return nil
}

// checkUniqueHolders refuses a bulk deletion of every row that shares a unique value: resolving them one by
// one would have left the last.
func (r *resolution) checkUniqueHolders(selected []*openConflict) error {
	for start, end := 0, 0; start < len(selected); start = end {
		first := selected[start]
		for end++; end < len(selected) && selected[end].Conflict.Conflict == first.Conflict.Conflict &&
			selected[end].Table == first.Table && slices.Equal(selected[end].ConstraintValue, first.ConstraintValue); {
			end++
		}
		if first.Kind != merge.ConflictUnique || end-start == 1 {
			continue
		}
		index := getUniqueIndex(&first.Conflict)
		if holders, err := r.listShownRows(first.Table, index, first.ConstraintValue); err != nil {
			return err
		} else if len(holders) == 0 {
			return history.NewError(history.ErrRefused, "this would delete all %d rows that share a value of %s.%s, as in conflict %s; select by commit, or resolve them singly",
				end-start, first.Table.Name, index.Name, first.getID())
		}
	}
	return nil
}
