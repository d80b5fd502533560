package store

import (
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// This file makes rows that a commit's author saw accept the parents that the commit gives them; see
// merge.Draft.AcceptParents. Each row records that itself, so a child that arrives later is a conflict.

// adoptSeenChildren handles the children that the author leaves on a value which passes to another row: by supplying a
// missing parent, replacing one without foreign key checks, or deleting one of two rows that share a UNIQUE value.
func (m *referenceMarker) adoptSeenChildren() error {
	for _, reference := range m.changedReferences {
		key, change := reference.key, m.parentChanges[reference]
		mayPassValue := len(change.added) > 0 && m.isTransaction() && (len(change.removed) > 0 || m.view.GetTableCounts(key.Child.ID).Conflicts > 0)
		mayDeleteDuplicate := len(change.added) == 0 && key.RefersToUniqueIndex() && !change.isRenumbered && m.choosesParents() &&
			m.view.GetTableCounts(key.Parent.ID).Conflicts > 0
		if !mayPassValue && !mayDeleteDuplicate {
			continue
		}
		err := m.otherRows.FindRows(key.Child, key.ChildIndex, []byte(reference.encoded), func(childKey []byte) error {
			// A child that was written for yet another row stays in its conflict.
			_, err := m.adoptChild(reference, childKey, func(marks merge.ReferenceMarks, parents []uint32) bool {
				wasOrphan := len(change.removed) == 0 && len(parents) == len(change.added)
				return wasOrphan || marks.AcceptsParent(key, []byte(reference.encoded), change.removed)
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// adoptChildrenOfNewForeignKeys makes the rows under a foreign key that the commit adds children of the present parents.
// Those that were in a conflict of the same foreign key before it was dropped stay in it.
func (m *referenceMarker) adoptChildrenOfNewForeignKeys() (err error) {
	if len(m.pending.commit.Schema) == 0 {
		return nil
	}
	for _, table := range derive.ListTables(m.GetCatalog()) {
		previous := m.view.GetCatalog().Tables[table.ID]
		for _, key := range table.ForeignKeys {
			isSame := func(other *schema.ForeignKey) bool { return other.ID == key.ID }
			if err == nil && previous != nil && previous.Drop == nil && !slices.ContainsFunc(previous.ForeignKeys, isSame) {
				err = m.adoptAllChildren(key)
			}
		}
	}
	return err
}

func (m *referenceMarker) adoptAllChildren(key *schema.ForeignKey) error {
	orphans, err := m.keepEarlierOrphans(key)
	if err != nil || !m.hasMarkedParents(key) {
		return err
	}
	return m.view.ScanRows(key.Child.ID, func(childKey []byte, child *merge.Row) error {
		if orphans[string(childKey)] || key.RefersToUniqueIndex() && !child.HasReferenceMarks() {
			return nil
		}
		values, err := projectRow(key.Child, childKey, child)
		reference := referencedValue{key, cascade.EncodeReference(key, values)}
		if reference.encoded == "" {
			return err
		}
		isAdopted, err := m.adoptChild(reference, childKey, func(merge.ReferenceMarks, []uint32) bool { return true })
		if isAdopted {
			m.pending.acceptedParentCount++
		}
		return err
	})
}

// adoptChild makes the row at childKey accept the parents of reference, if isSelected is true for its stored marks and
// those parents. It reports whether that added or changed an operation.
func (m *referenceMarker) adoptChild(reference referencedValue, childKey []byte, isSelected func(merge.ReferenceMarks, []uint32) bool) (bool, error) {
	table := reference.key.Child
	parents := m.listParents(reference)
	if len(parents) == 0 {
		return false, nil
	}
	stored, err := m.rows.GetRow(table.ID, childKey)
	if err != nil || !isSelected(stored.GetReferenceMarks(table, reference.key.ChildIndex, childKey), parents) {
		return false, err
	}
	if newKey := m.movedTo[derive.RowID{Table: table.ID, Key: string(childKey)}]; newKey != nil {
		childKey = newKey
		stored, err = m.rows.GetRow(table.ID, childKey)
	}
	id, operation := derive.RowID{Table: table.ID, Key: string(childKey)}, commit.Operation{Table: table.ID, Key: childKey}
	index, isWritten := m.operationIndexes[id]
	if err == nil && isWritten {
		err = operation.Read(new(wire.NewReader(m.operations[index])))
	}
	if err != nil || !m.acceptParents(reference, parents, stored, &operation) {
		return false, err
	}
	if !isWritten {
		index, m.operations = len(m.operations), append(m.operations, nil)
	}
	m.operationIndexes[id], m.operations[index] = index, commit.AppendOperation(nil, &operation)
	return true, nil
}

// acceptParents adds an acceptance of parents to operation, if it leaves stored with reference and without a mark for
// any of them. It reports whether it did.
func (m *referenceMarker) acceptParents(reference referencedValue, parents []uint32, stored *merge.Row, operation *commit.Operation) bool {
	var draft merge.Draft
	key := reference.key
	draft.Reset(key.Child, stored, m.pending.commit.Kind)
	draft.ApplyOperation(operation)
	values, _ := projectRow(key.Child, operation.Key, draft.GetRow()) // the fold reports a malformed key
	if len(parents) == 0 || cascade.EncodeReference(key, values) != reference.encoded ||
		draft.GetRow().GetReferenceMarks(key.Child, key.ChildIndex, operation.Key).AcceptsParent(key, []byte(reference.encoded), parents) {
		return false
	}
	draft.AcceptParents(reference.markParents(parents)...)
	return draft.BuildOperation(operation)
}
