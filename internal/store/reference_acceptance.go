package store

import (
	"slices"

	"meshdb/internal/cascade"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// This file adds the operations by which rows that a commit does not write accept a parent; see merge.Draft.AcceptParent.

// markChildrenOfNewForeignKeys makes the rows under a foreign key that the commit adds children of the present parents.
func (m *referenceMarker) markChildrenOfNewForeignKeys() (err error) {
	for _, table := range derive.ListTables(m.GetCatalog()) {
		previous := m.view.GetCatalog().Tables[table.ID]
		for _, key := range table.ForeignKeys {
			isSame := func(other *schema.ForeignKey) bool { return other.ID == key.ID }
			if err == nil && previous != nil && previous.Drop == nil && m.hasMarkedParents(key) && !slices.ContainsFunc(previous.ForeignKeys, isSame) {
				err = m.view.ScanRows(table.ID, func(rowKey []byte, row *merge.Row) error { return m.acceptParents(table, previous, rowKey, row) })
				break
			}
		}
	}
	return err
}

// acceptParents adds an operation for row if one of the foreign keys that previous lacks needs it.
func (m *referenceMarker) acceptParents(table, previous *schema.Table, rowKey []byte, row *merge.Row) error {
	values, err := new(merge.Projection).GetValues(table, rowKey, row)
	if err != nil || m.operations[derive.RowID{Table: table.ID, Key: string(rowKey)}] != nil {
		return err
	}
	var draft merge.Draft
	draft.Reset(table, row, m.commit.Kind)
	for _, key := range table.ForeignKeys {
		generation, _, err := m.findParentGeneration(key, cascade.EncodeReference(key, values))
		if err != nil {
			return err
		}
		if generation > row.GetReferenceMarks(table, key.ChildIndex).ParentGeneration &&
			!slices.ContainsFunc(previous.ForeignKeys, func(other *schema.ForeignKey) bool { return other.ID == key.ID }) {
			draft.AcceptParent(generation)
			*m.acceptedCount++
		}
	}
	m.addOperation(table, rowKey, &draft)
	return nil
}

func (m *referenceMarker) addOperation(table *schema.Table, key []byte, draft *merge.Draft) {
	if operation := (commit.Operation{Table: table.ID, Key: key}); draft.BuildOperation(&operation) {
		encoded := commit.AppendOperation(nil, &operation)
		m.operations[derive.RowID{Table: table.ID, Key: string(key)}], m.added = encoded, append(m.added, encoded...)
		m.commit.OperationCount++
	}
}

// reclaimChildren gives a row that a revert brings back with presence the children that were written for it.
func (m *referenceMarker) reclaimChildren(table *schema.Table, rowKey []byte, presence *commit.Write) error {
	return m.visitChildren(table, rowKey, func(key *schema.ForeignKey, childKey []byte, child *merge.Row) {
		if m.operations[derive.RowID{Table: key.Child.ID, Key: string(childKey)}] == nil &&
			child.GetReferenceMarks(key.Child, key.ChildIndex).ParentGeneration == presence.KeyGeneration {
			var draft merge.Draft
			draft.Reset(key.Child, child, m.commit.Kind)
			draft.AcceptParent(presence.Generation)
			m.addOperation(key.Child, childKey, &draft)
		}
	})
}
