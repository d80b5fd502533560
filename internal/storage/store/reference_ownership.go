package store

import (
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file tells a referential action which parent a child was written for; see merge.ReferenceMarks. Its arguments
// are rows as the transaction shows them. A reference that the transaction wrote has no parent until the commit.

// HasLostParent reports whether the value that child refers to by key has passed to another row than its parent.
func (t *Transaction) HasLostParent(key *schema.ForeignKey, child []value.Value) (bool, error) {
	if !key.RefersToUniqueKey() || t.view.GetTableCounts(key.Child.ID).Conflicts == 0 {
		return false, nil
	}
	marks, reference, err := t.findStoredReference(key, child)
	if reference == nil {
		return false, err
	}
	parents, err := t.view.ListParents(key, reference)
	return len(parents) > 0 && !marks.AcceptsParent(key, reference, parents), err
}

// BelongsToAny reports whether child can mean one of parents, which held the value that it refers to by key.
func (t *Transaction) BelongsToAny(key *schema.ForeignKey, child []value.Value, parents ...[]value.Value) (bool, error) {
	marks, reference, err := t.findStoredReference(key, child)
	var identities []uint32
	for index := 0; index < len(parents) && err == nil; index++ {
		err = t.visitStoredRow(key.Parent, parents[index], func(rowKey []byte, stored *merge.Row) error {
			identities = append(identities, stored.GetIdentity(rowKey))
			return nil
		})
	}
	return reference == nil || marks.AcceptsParent(key, reference, identities), err
}

// findStoredReference returns the reference of child and its marks, or nil if the snapshot has another.
func (t *Transaction) findStoredReference(key *schema.ForeignKey, child []value.Value) (marks merge.ReferenceMarks, reference []byte, err error) {
	err = t.visitStoredRow(key.Child, child, func(rowKey []byte, stored *merge.Row) error {
		values, err := new(merge.Projection).GetValues(key.Child, rowKey, stored)
		if encoded := cascade.EncodeReference(key, child); encoded == cascade.EncodeReference(key, values) {
			marks, reference = stored.GetReferenceMarks(key.Child, key.ChildIndex, rowKey), []byte(encoded)
		}
		return err
	})
	return marks, reference, err
}

// visitStoredRow calls visit with the birth key and the snapshot's versions of the row that now has values, unless the
// transaction inserted that row.
func (t *Transaction) visitStoredRow(table *schema.Table, values []value.Value, visit func(birthKey []byte, stored *merge.Row) error) error {
	key := t.findSnapshotKey(table.ID, table.AppendKey(nil, table.Primary, values))
	if key == nil {
		return nil
	}
	rows := t.view.NewRowReaders()
	defer rows.Close()
	id, record, err := rows.GetShownRow(table.ID, key)
	if err != nil || record == nil {
		return err
	}
	return visit([]byte(id.Key), record.SelectRow(id.Generation))
}
