package schemachange

import (
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// contestOpenRows adds to d.contested the rows that await a decision which the drop would end. A copy of their reference means whichever
// parent has its value and is on no review list, and a concurrent restore would close the conflict of a deleted row's edit.
func (d *drop) contestOpenRows() error {
	keys := d.listDroppedReferences()
	for _, key := range keys {
		if err := d.contestDoubtfulChildren(key); err != nil {
			return err
		}
	}
	if len(keys) > 0 {
		unreviewed, err := history.ListUnreviewedRows(d.ctx, d.view, keys)
		if err != nil {
			return err
		}
		for _, id := range unreviewed {
			d.contested.Add(id)
		}
	}
	return d.view.ScanConflicts(d.table, func(open store.Conflict) error {
		if open.Kind != merge.ConflictDelete {
			return nil
		}
		rows := d.view.NewRowReader(d.table.ID)
		defer rows.Close()
		record, err := rows.GetRow(open.RowKey)
		if err == nil && record.SelectRow(open.Generation).IsDeleted() {
			d.contested.Add(open.GetRowID())
		}
		return err
	})
}

// listDroppedReferences returns the last foreign key, live or not, of each reference that the drop hides, if its parent outlasts the drop.
func (d *drop) listDroppedReferences() []*schema.ForeignKey {
	return slices.DeleteFunc(d.view.GetCatalog().ListLastForeignKeys(d.table), func(key *schema.ForeignKey) bool {
		return !key.RefersToUniqueKey() || !d.isLive(key.Parent) ||
			!slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool { return d.dropsColumn(column.ID) })
	})
}

// contestDoubtfulChildren contests each child whose value a row has that need not be its parent. The copy of a child without any parent is
// refused, or a conflict itself.
func (d *drop) contestDoubtfulChildren(key *schema.ForeignKey) error {
	if counts := d.view.GetTableCounts(key.Parent.ID); !key.HasMoved() && !key.RefersToUniqueIndex() && counts.Marked+counts.Colliding == 0 {
		return nil
	}
	parents := d.view.NewRowReaders()
	defer parents.Close()
	var projection merge.Projection
	return d.view.ScanRows(d.table.ID, func(birthKey []byte, record *merge.Record) error {
		for child := range record.IterateRows() {
			values, err := projection.GetValues(d.table, birthKey, child)
			reference := []byte(cascade.EncodeReference(key, values))
			if err != nil {
				return err
			} else if len(reference) == 0 || key.DropClock != 0 && cascade.GetReferenceVersion(key, child).Clock > key.DropClock {
				continue
			}
			marks, hasHolder, hasParent := child.GetReferenceMarks(d.table, key.ChildIndex, birthKey), false, false
			err = parents.FindRowIDs(key.Parent, key.ParentIndex, reference, func(id merge.RowID) error {
				holder, err := parents.CopyRecord(key.Parent.ID, []byte(id.Key))
				if hasHolder = true; err == nil {
					parent := holder.SelectRow(id.Generation)
					hasParent = hasParent || marks.AcceptsParent(key, reference, []uint32{parent.GetIdentity(parent.BirthKey)}) &&
						(!parent.HasUncertainChildren(key.Parent) || !child.HasUncertainParent(key, parent))
				}
				return err
			})
			if err != nil {
				return err
			} else if hasHolder && !hasParent {
				d.contested.Add(merge.RowID{Key: string(birthKey), Generation: child.GetGeneration()})
			}
		}
		return d.ctx.Err()
	})
}
