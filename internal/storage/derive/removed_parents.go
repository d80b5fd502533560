package derive

import (
	"bytes"
	"errors"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// RefersToRemovedParent reports whether d, a change of before, adds a reference to a parent that snapshot shows and d.After lacks.
// On a scoped node that opens no conflict, because an absent parent counts as present.
func (d *Delta) RefersToRemovedParent(snapshot, before State) (bool, error) {
	for _, table := range d.After.Catalog.Tables {
		for _, key := range table.ForeignKeys {
			if key.Parent == nil || key.ChildIndex == nil || key.ParentIndex == nil {
				continue
			}
			if isRemoved, err := d.refersToRemovedParent(key, snapshot, before); isRemoved || err != nil {
				return isRemoved, err
			}
		}
	}
	return false, nil
}

// refersToRemovedParent scans the child index, because a large change has spilled its writes.
func (d *Delta) refersToRemovedParent(key *schema.ForeignKey, snapshot, before State) (_ bool, err error) {
	space := kv.GetIndexSpace(key.Child, key.ChildIndex)
	if len(d.Writes[space]) == 0 && d.After.Spilled == nil {
		return false, nil
	}
	entries, earlierEntries := d.After.NewCursor(space), before.NewCursor(space)
	parents, earlierParents := NewIndexReader(d.After, key.Parent, key.ParentIndex, key.ColumnCount), NewIndexReader(snapshot, key.Parent, key.ParentIndex, key.ColumnCount)
	defer func() {
		err = errors.Join(err, entries.Close(), earlierEntries.Close(), parents.Cursor.Close(), earlierParents.Cursor.Close())
	}()
	for valid := entries.Seek(nil); valid; valid = entries.Next() {
		length, hasNull := MeasureComponents(entries.GetKey(), key.ColumnCount)
		if reference := entries.GetKey()[:length]; !hasNull && earlierEntries.Lookup(entries.GetKey()) == nil &&
			len(parents.AppendIdentities(nil, reference)) == 0 && len(earlierParents.AppendIdentities(nil, reference)) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// CountRevealedOrphans counts the foreign_key conflicts that the change opens for children which had no parent in before either. A scoped store
// takes an absent parent for present until it has a tombstone of that; see checkScopedChild. It also counts those that only a verdict opens,
// because a child has the reference again that it had at the last download.
func (d *Delta) CountRevealedOrphans(before State) (count int, err error) {
	rows := parentSet{source: d.After}
	defer rows.close(&err)
	for _, table := range d.After.Catalog.Tables {
		for _, key := range table.ForeignKeys {
			if err != nil || key.Parent == nil || key.ChildIndex == nil || key.ParentIndex == nil {
				continue
			}
			space := kv.GetConflictSpace(table.ID)
			parents, children := NewIndexReader(before, key.Parent, key.ParentIndex, key.ColumnCount), NewIndexReader(before, table, key.ChildIndex, key.ColumnCount)
			presentParents := NewIndexReader(d.After, key.Parent, key.ParentIndex, key.ColumnCount)
			err = d.After.ScanPrefix(space, EncodeConflictKey(GetForeignKeyConflict(key), nil, nil), func(conflictKey, stored []byte) error {
				open := DecodeConflict(table, conflictKey, stored)
				previous, err := before.Get(space, conflictKey)
				if previous != nil || open.HasUncertainParent {
					return err
				} else if len(parents.AppendIdentities(nil, open.ConstraintValue)) > 0 {
					if child := rows.loadShownRow(table, open.RowKey); child != nil && child.FindConflictVerdict(GetForeignKeyConflict(key), open.ConstraintValue) != nil &&
						len(presentParents.AppendIdentities(nil, open.ConstraintValue)) > 0 {
						count++
					}
					return err
				}
				for childKey := range children.FindRows(open.ConstraintValue) {
					if bytes.Equal(childKey, open.RowKey) {
						count++
					}
				}
				return err
			})
			err = errors.Join(err, parents.Cursor.Close(), presentParents.Cursor.Close(), children.Cursor.Close())
		}
	}
	return count, err
}
