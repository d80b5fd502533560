package conflict

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file describes a foreign_key conflict: what became of the parent that the child's author meant.

func (b *detailBuilder) describeForeignKey(open *store.Conflict) error {
	key := getForeignKey(open)
	b.Constraint, b.ParentTable = key.Name, key.ParentTable
	if isKnown, err := b.rows.IsKnownOrphan(key, b.row, open.ConstraintValue); err != nil {
		return err
	} else if !isKnown {
		b.Reason = "this node lacks the parent, which can have left its scope; the next sync with a server closes or confirms the conflict"
	}
	if b.addColumns(key.ChildIndex.Positions[:key.ColumnCount]); !cascade.RefersToPrimaryKey(key) && !key.RefersToUniqueIndex() {
		return b.err
	}
	marks := b.row.GetReferenceMarks(b.table, key.ChildIndex, b.row.BirthKey)
	isMeant := func(parent *merge.Row) bool {
		return marks.AcceptsParent(key, open.ConstraintValue, []uint32{parent.GetIdentity(parent.BirthKey)})
	}
	err := b.rows.FindRowIDs(key.Parent, key.ParentIndex, open.ConstraintValue, func(id merge.RowID) error {
		parent, err := readRow(b.rows, key.Parent, id)
		if b.hasOtherParent = true; err == nil && isMeant(parent) {
			b.addUncertainParent(key, parent)
		} else if err == nil {
			b.addOtherParent(key, parent)
		}
		return err
	})
	if err == nil && !b.hasOtherParent && cascade.RefersToPrimaryKey(key) {
		err = b.addMissingParent(key.Parent, open.ConstraintValue, isMeant)
	}
	return cmp.Or(err, b.err)
}

// addOtherParent adds the commits that gave the referenced value to parent.
func (b *detailBuilder) addOtherParent(key *schema.ForeignKey, parent *merge.Row) {
	b.Reason = "the parent's key has passed to another row than the one that the author of this reference saw"
	switch {
	case key.RefersToUniqueIndex():
		b.Deletions = append(b.Deletions, b.describeOrigin(cascade.GetReferencedVersion(key, parent)))
	case parent.HasKeyVersion():
		b.Deletions = append(b.Deletions, b.describeOrigin(parent.GetKeyRank()))
	default:
		b.Deletions = append(b.Deletions, b.listPresence(key.Parent, parent, false)...)
	}
}

// addMissingParent adds the commits that deleted the row of table with the primary key reference, or gave it another.
func (b *detailBuilder) addMissingParent(table *schema.Table, reference []byte, isMeant func(*merge.Row) bool) error {
	record, err := b.rows.GetRow(table.ID, reference)
	if err != nil {
		return err
	}
	// The deletion of a row from another record has left an open range here.
	parent, rows := record.SelectRow(record.GetGeneration()), slices.Collect(record.IterateRows())
	if index := slices.IndexFunc(rows, isMeant); index >= 0 {
		parent = rows[index]
	}
	if !parent.IsShown() || bytes.Equal(parent.GetKey(reference), reference) {
		b.Deletions = b.listPresence(table, parent, true)
		return nil
	}
	name, err := history.NameRow(table, reference, parent)
	moved := b.describeOrigin(parent.GetKeyRank())
	moved.MovedTo = name.Key
	b.Cause, b.Deletions = "parent_moved", []origin{moved}
	return err
}
