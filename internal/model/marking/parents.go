package marking

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file finds the rows that hold a referenced value before and after the commit.

// referencedValue is a value of the columns of a foreign key, as key components.
type referencedValue struct {
	key     *schema.ForeignKey
	encoded string
}

// parent is a row that children can refer to.
type parent struct {
	identity uint32
	isTagged bool
	// row is nil if the commit inserts the row, or if it has no tags.
	row *merge.Row
	// insertedTags holds the tag with which the commit inserts the row, unless that is zero or unknown.
	insertedTags merge.Tags
}

func newParent(row *merge.Row) parent {
	if !row.HasTags() {
		return parent{identity: row.GetIdentity(row.BirthKey)}
	}
	return parent{identity: row.GetIdentity(row.BirthKey), row: row, isTagged: true}
}

func listIdentities(parents []parent) (identities []uint32) {
	for _, listed := range parents {
		identities = append(identities, listed.identity)
	}
	return identities
}

// acceptsAny reports whether a child with marks belongs to one of parents.
func (r referencedValue) acceptsAny(marks merge.ReferenceMarks, parents ...parent) bool {
	return marks.AcceptsParent(r.key, []byte(r.encoded), listIdentities(parents))
}

// parentChange holds the rows that lose and gain a referenced value in a commit.
type parentChange struct {
	removed, added []parent
	// deleted lists the rows that had the value when the commit deleted them.
	deleted []parent
}

// markParents records the referenced values that the rows of operation lose and gain.
func (m *marker) markParents(table *schema.Table, operation *commit.Operation) error {
	if table.ReplacesParent && isTransactionKind(m.kind) {
		m.markIdentity(operation)
	}
	if !slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool {
		return mayChangeColumns(operation, table, key.ParentIndex.Positions[:key.ColumnCount])
	}) {
		return nil
	}
	changes, err := m.listChanges(table, operation)
	for index := range changes {
		if isHidden, err := m.isMovedDuplicate(table, &changes[index]); err != nil {
			return err
		} else if isHidden {
			continue
		}
		for _, key := range table.ReferencedBy {
			m.recordParentChange(key, &changes[index])
		}
	}
	return err
}

// isMovedDuplicate reports whether row is a hidden duplicate that SQL moves along with the shown row. It is nobody's parent.
func (m *marker) isMovedDuplicate(table *schema.Table, row *rowChange) (isHidden bool, _ error) {
	if row.valuesBefore == nil || row.valuesAfter == nil || !isTransactionKind(m.kind) || !m.Snapshot.HasConflicts(table.ID) {
		return false, nil
	}
	err := m.Snapshot.FindRowIDs(table, table.Primary, row.before.GetKey(row.before.BirthKey), func(shown merge.RowID) error {
		isHidden = shown != row.before.GetID()
		return nil
	})
	return isHidden, err
}

// markIdentity gives the row that operation inserts an identity that no row of another table has, so that it adopts none of their children.
func (m *marker) markIdentity(operation *commit.Operation) {
	insert := &operation.Writes[0]
	if insert.Column == commit.PresenceColumn && insert.Priority == commit.Direct && insert.Origin.IsZero() && !new(toVersion(insert)).IsDeletion() {
		identity := merge.GetDefaultIdentity(binary.BigEndian.AppendUint64(slices.Clip(operation.Key), uint64(operation.Table)), insert.Generation)
		insert.Marks = commit.NewMarks(merge.ReferenceMarks(insert.Marks.GetList()).SetIdentity(identity, operation.Key, insert.Generation))
		m.saveOperation(operation)
	}
}

func (m *marker) recordParentChange(key *schema.ForeignKey, row *rowChange) {
	if last := cascade.EncodeReferenced(key, row.lastValues); last != "" && row.valuesAfter == nil {
		change := m.getParentChange(referencedValue{key, last})
		change.deleted = append(change.deleted, newParent(row.before))
	}
	lost, gained := cascade.EncodeReferenced(key, row.valuesBefore), cascade.EncodeReferenced(key, row.valuesAfter)
	if lost != gained && lost != "" {
		change := m.getParentChange(referencedValue{key, lost})
		change.removed = append(change.removed, newParent(row.before))
	}
	if lost != gained && gained != "" {
		change, added := m.getParentChange(referencedValue{key, gained}), newParent(row.after)
		if row.valuesBefore == nil && isTransactionKind(m.kind) {
			if added.row = nil; row.after.HasTags() && m.Epoch != 0 {
				added.insertedTags = merge.Tags{merge.GetEpochTag(m.Epoch)}
			}
		}
		change.added = append(change.added, added)
	}
}

func (m *marker) getParentChange(reference referencedValue) *parentChange {
	if m.parentChanges[reference] == nil {
		m.parentChanges[reference], m.changedReferences = new(parentChange), append(m.changedReferences, reference)
	}
	return m.parentChanges[reference]
}

func (m *marker) listDeletedParents(reference referencedValue) []parent {
	return cmp.Or(m.parentChanges[reference], new(parentChange)).deleted
}

// listParents returns the shown rows that hold reference after the commit.
func (m *marker) listParents(reference referencedValue) (parents []parent, _ error) {
	if parents, isCached := m.parents[reference]; isCached {
		return parents, nil
	}
	key, change := reference.key, cmp.Or(m.parentChanges[reference], new(parentChange))
	err := m.Snapshot.FindRowIDs(key.Parent, key.ParentIndex, []byte(reference.encoded), func(id merge.RowID) error {
		record, err := m.Snapshot.CopyRecord(key.Parent.ID, []byte(id.Key))
		if err != nil {
			return err
		}
		if found := newParent(record.SelectRow(id.Generation)); !slices.Contains(listIdentities(change.removed), found.identity) {
			parents = append(parents, found)
		}
		return nil
	})
	m.parents[reference] = append(parents, change.added...)
	return m.parents[reference], err
}
