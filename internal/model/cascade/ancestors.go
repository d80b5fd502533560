package cascade

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file finds the parents that a returning row needs.

// parentIndex lists the rows of a foreign key's parent table that its index does not find.
type parentIndex struct {
	byIdentity map[uint32]merge.RowID
	// deletedByReference holds the last deleted row that had each referenced value.
	deletedByReference map[string]merge.RowID
}

// AddParent adds the row that reference, of child, refers to, unless that is shown.
func (r *Restoration) AddParent(key *schema.ForeignKey, reference string, child merge.RowID) {
	r.steps = append(r.steps, func() error {
		record, err := r.source.CopyRecord(key.Child.ID, []byte(child.Key))
		if err != nil {
			return err
		}
		return r.visitParent(key, reference, child, record.SelectRow(child.Generation).GetReferenceMarks(key.Child, key.ChildIndex, record.BirthKey))
	})
}

// addParents adds the parents of restored, a returning row that shows values.
func (r *Restoration) addParents(table *schema.Table, restored *merge.Row, values []value.Value) {
	id := restored.GetID()
	for _, key := range table.ForeignKeys {
		if reference := EncodeReference(key, values); reference != "" && !HasUnwrittenReference(key, restored) {
			marks := restored.GetReferenceMarks(table, key.ChildIndex, restored.BirthKey)
			r.steps = append(r.steps, func() error { return r.visitParent(key, reference, id, marks) })
		}
		// The row was deleted after its detachment, and the parent can have returned since.
		for _, version := range restored.Versions {
			if identity, isDetached := version.GetDetachedParent(key); isDetached {
				r.lastSteps = append(r.lastSteps, func() error {
					parentID, isFound, err := r.findByIdentity(key, "", []uint32{identity})
					if !isFound {
						return err
					}
					return r.visitShownParent(key, parentID, func(parent *Parent) error {
						return r.visitor.AttachChild(key, id, []causal.Dot{version.GetOrigin()}, parent)
					})
				})
			}
		}
	}
}

// HasUnwrittenReference reports whether row is older than a column of key, and shows the zero of its type. Nobody chose a parent for it then.
func HasUnwrittenReference(key *schema.ForeignKey, row *merge.Row) bool {
	return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		column := key.Child.Columns[position]
		return column.IsAdded && column.IsStored && !column.Default.IsSet() && len(row.GetRegister(column.ID)) == 0
	})
}

// isDisplaced reports whether another row has taken the primary key of a deleted row that was not added, or of a deleted ancestor of it.
// Its return would hide that row, or join it to that row's children.
func (r *Restoration) isDisplaced(table *schema.Table, id merge.RowID) (bool, error) {
	if _, isAdded := r.restored[rowID{table.ID, id}]; isAdded {
		return false, nil
	} else if isDisplaced, isKnown := r.displaced[rowID{table.ID, id}]; isKnown {
		return isDisplaced, nil
	}
	r.displaced[rowID{table.ID, id}] = false // ends a cycle of references
	row, err := r.loadRow(table, id)
	if row == nil {
		return false, err
	}
	last := row.Tombstone.GetLastRow(row.Record.SelectRow(id.Generation))
	isDisplaced := r.restoredKeys[tableKey{table.ID, string(last.GetKey(last.BirthKey))}]
	values, err := new(merge.Projection).GetHiddenValues(table, last.BirthKey, last)
	err = cmp.Or(err, r.source.FindRowIDs(table, table.Primary, last.GetKey(last.BirthKey), func(merge.RowID) error { isDisplaced = true; return nil }))
	for _, key := range table.ForeignKeys {
		if reference := EncodeReference(key, values); err == nil && !isDisplaced && reference != "" && key.Parent != nil {
			identities := last.GetReferenceMarks(table, key.ChildIndex, last.BirthKey).ListMeantIdentities(key, []byte(reference))
			parent, isFound, findErr := r.findParent(key, reference, identities)
			if err = findErr; isFound && err == nil {
				isDisplaced, err = r.isDisplaced(key.Parent, parent)
			}
		}
	}
	r.displaced[rowID{table.ID, id}] = isDisplaced
	return isDisplaced, err
}

// visitParent adds the parent of child, which has reference and marks.
func (r *Restoration) visitParent(key *schema.ForeignKey, reference string, child merge.RowID, marks merge.ReferenceMarks) error {
	if reference == "" {
		return nil
	} else if key.Parent == nil {
		return r.visitor.ReportMissingParent(key)
	}
	identities, isHeld, isHeldByParent := marks.ListMeantIdentities(key, []byte(reference)), false, false
	err := r.source.FindRowIDs(key.Parent, key.ParentIndex, []byte(reference), func(id merge.RowID) error {
		record, err := r.source.CopyRecord(key.Parent.ID, []byte(id.Key))
		isHeld = true
		isHeldByParent = isHeldByParent || err == nil && (identities == nil || slices.Contains(identities, record.SelectRow(id.Generation).GetIdentity(record.BirthKey)))
		return err
	})
	if err != nil || isHeldByParent {
		return err
	}
	id, isFound, err := r.findParent(key, reference, identities)
	if err != nil || !isFound && isHeld {
		return err
	} else if !isFound {
		return r.visitor.ReportMissingParent(key)
	}
	childID := rowID{key.Child.ID, child}
	r.lastSteps = append(r.lastSteps, func() error { return r.followParents(childID) })
	r.repointings[childID] = append(r.repointings[childID], func() error {
		return r.visitShownParent(key, id, func(parent *Parent) error {
			if isSame := EncodeReferenced(key, parent.Values) == reference; isSame && r.restored[rowID{key.Parent.ID, id}] != nil {
				return nil
			} else if isSame || CopyReference(key, parent.Values) == nil { // the index does not find the row, or it has no such value
				return r.visitor.ReportMissingParent(key)
			}
			values, err := r.visitor.RepointChild(key, child, reference, parent)
			if restored := r.restored[childID]; restored != nil && values != nil {
				restored.Values = values
			}
			return err
		})
	})
	if _, isAdded := r.restored[rowID{key.Parent.ID, id}]; isAdded || isHeld {
		return nil
	}
	return r.addParentRow(key, id)
}

// followParents gives a row the present values of its parents. That precedes the same step for its children, which can refer to those values.
func (r *Restoration) followParents(id rowID) error {
	repointings := r.repointings[id]
	delete(r.repointings, id)
	for _, repoint := range repointings {
		if err := repoint(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Restoration) addParentRow(key *schema.ForeignKey, id merge.RowID) error {
	timeline, err := r.readTimeline(key.Parent, []byte(id.Key))
	if err != nil {
		return err
	}
	switch row := timeline.GetRow().SelectRow(id.Generation); {
	case row.IsSuppressed:
		r.restored[rowID{key.Parent.ID, id}] = nil
		return r.visitor.RestoreSuppressedRow(key.Parent, id)
	case row.IsVacated(), row.IsDeleted() && timeline.GetRowTombstone(key.Parent, id.Generation).IsAmbiguous:
		return r.visitor.ReportMissingParent(key)
	}
	r.addRow(key.Parent, id, true)
	return nil
}

// visitShownParent calls visit if the row id of key.Parent is shown or has returned. A hidden duplicate is a missing parent,
// because its key names another row.
func (r *Restoration) visitShownParent(key *schema.ForeignKey, id merge.RowID, visit func(*Parent) error) error {
	if restored := r.restored[rowID{key.Parent.ID, id}]; restored != nil {
		if err := r.followParents(rowID{key.Parent.ID, id}); err != nil {
			return err
		}
		return visit(restored)
	}
	record, err := r.source.CopyRecord(key.Parent.ID, []byte(id.Key))
	if err != nil {
		return err
	}
	row := record.SelectRow(id.Generation)
	values, err := new(merge.Projection).GetValues(key.Parent, record.BirthKey, row)
	if values == nil {
		return err
	}
	isHidden := false
	if err := r.source.FindRowIDs(key.Parent, key.Parent.Primary, row.GetKey(row.BirthKey), func(shown merge.RowID) error {
		isHidden = shown != row.GetID()
		return nil
	}); err != nil {
		return err
	} else if isHidden {
		return r.visitor.ReportMissingParent(key)
	}
	return visit(&Parent{row, values})
}

// findParent returns the row with one of identities or, if that is nil, the last deleted row that had reference.
func (r *Restoration) findParent(key *schema.ForeignKey, reference string, identities []uint32) (_ merge.RowID, isFound bool, _ error) {
	if identities != nil {
		return r.findByIdentity(key, reference, identities)
	}
	found, err := r.indexParents(key)
	id, isFound := found.deletedByReference[reference]
	return id, isFound, err
}

func (r *Restoration) findByIdentity(key *schema.ForeignKey, reference string, identities []uint32) (_ merge.RowID, isFound bool, _ error) {
	if RefersToPrimaryKey(key) && reference != "" { // most rows have their birth key
		record, err := r.source.CopyRecord(key.Parent.ID, []byte(reference))
		if err != nil {
			return merge.RowID{}, false, err
		}
		for generation := record.GetNextGeneration(); generation > 0; generation-- {
			if row := record.SelectRow(generation - 1); slices.Contains(identities, row.GetIdentity(record.BirthKey)) {
				return row.GetID(), true, nil
			}
		}
	}
	found, err := r.indexParents(key)
	for _, identity := range identities {
		if id, isFound := found.byIdentity[identity]; isFound {
			return id, err == nil, err
		}
	}
	return merge.RowID{}, false, err
}

func (r *Restoration) indexParents(key *schema.ForeignKey) (*parentIndex, error) {
	if found := r.parents[key]; found != nil {
		return found, nil
	}
	found, clocks := &parentIndex{map[uint32]merge.RowID{}, map[string]merge.RowID{}}, map[string]causal.Clock{}
	r.parents[key] = found
	addHidden := func(row *merge.Row, clock causal.Clock) error {
		values, err := new(merge.Projection).GetHiddenValues(key.Parent, row.BirthKey, row)
		if reference := EncodeReferenced(key, values); clock >= clocks[reference] {
			found.deletedByReference[reference], clocks[reference] = row.GetID(), clock
		}
		return err
	}
	err := r.scanDeletedRows(key.Parent, r.selectKeysWithRemovals(key.Parent), func(last *merge.Row, tombstone *merge.Tombstone) error {
		found.byIdentity[last.GetIdentity(last.BirthKey)] = last.GetID()
		return addHidden(last, tombstone.Deletions[0].Clock)
	}, nil)
	return found, cmp.Or(err, r.source.ScanRows(key.Parent.ID, func(birthKey []byte, record *merge.Record) (err error) {
		for _, generation := range record.ListGenerations() {
			if row := record.SelectRow(generation); row.IsShown() {
				if found.byIdentity[row.GetIdentity(birthKey)] = row.GetID(); row.IsSuppressed {
					err = cmp.Or(err, addHidden(row, causal.MaxClock))
				}
			}
		}
		return err
	}))
}

func (r *Restoration) selectKeysWithRemovals(table *schema.Table) RecordScan {
	return func(visit func([]byte, *merge.Record) error) error {
		return r.source.ScanKeysWithRemovals(table.ID, visit)
	}
}

// scanDeletedRows calls visit with the merge.Tombstone.GetLastRow of each deleted row in scan, and visitRecord, unless it is nil, for their records.
func (r *Restoration) scanDeletedRows(table *schema.Table, scan RecordScan, visit func(*merge.Row, *merge.Tombstone) error, visitRecord func(*merge.Timeline) error) error {
	return scan(func(birthKey []byte, record *merge.Record) error {
		if record.GetGeneration() == 0 && !record.HasDeletion() {
			return nil
		}
		history, err := r.source.GetHistory(table.ID, birthKey, record)
		timeline := merge.NewTimeline(record, history)
		for _, generation := range timeline.ListDeletedGenerations() {
			tombstone := timeline.GetRowTombstone(table, generation)
			err = cmp.Or(err, visit(tombstone.GetLastRow(record.SelectRow(generation)), &tombstone))
		}
		if err == nil && visitRecord != nil {
			err = visitRecord(&timeline)
		}
		return err
	})
}
