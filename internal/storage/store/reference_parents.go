package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// This file gives the rows of a local commit their identities, and finds the rows that hold a referenced value after it.

// referencedValue is a value of the columns of a foreign key, as key components.
type referencedValue struct {
	key     *schema.ForeignKey
	encoded string
}

func (r referencedValue) getSubject() uint32 { return merge.GetSubject(r.key, []byte(r.encoded)) }

func (r referencedValue) markParents(parents []uint32) merge.ReferenceMarks {
	return merge.MarkParents(r.key, []byte(r.encoded), parents)
}

// parentChange holds the identities of the rows that lose and gain a referenced value in a commit.
type parentChange struct {
	removed, added []uint32
	// isRenumbered is true if a row that loses the value stays shown with another.
	isRenumbered bool
}

// recordMove adds to movedFrom the row that a transaction takes away from the key of operation.
func (m *referenceMarker) recordMove(table *schema.Table, operation *commit.Operation) error {
	first := &operation.Writes[0]
	if first.Column != commit.PresenceColumn || !m.isTransaction() {
		return nil
	}
	presence := merge.Version{Value: first.Value, Annotation: first.Annotation}
	if presence.GetOwnMove() == nil {
		return nil
	}
	// Later writes of the key repeat the record of a move.
	stored, err := m.readStoredRow(operation)
	if err == nil && stored.IsShown() && (presence.IsDeletion() || first.Generation > stored.GetGeneration()) {
		m.movedFrom[derive.RowID{Table: table.ID, Key: string(presence.GetOwnMove())}] = operation.Key
		m.movedTo[derive.RowID{Table: table.ID, Key: string(operation.Key)}] = presence.GetOwnMove()
	}
	return err
}

// markParent marks the presence that operation writes, and records the referenced values that its row loses and gains.
func (m *referenceMarker) markParent(table *schema.Table, operation *commit.Operation) error {
	isChanged := func(key *schema.ForeignKey) bool { return key.RefersToUniqueKey() && writesReferenced(operation, key) }
	isParent := (m.choosesParents() || len(m.pending.commit.Schema) > 0) && slices.ContainsFunc(table.ReferencedBy, isChanged)
	if operation.Writes[0].Column != commit.PresenceColumn && !isParent {
		return nil
	}
	stored, err := m.readStoredRow(operation)
	for index := range operation.Writes {
		if write := &operation.Writes[index]; err == nil && write.Column == commit.PresenceColumn && write.Priority != commit.Pending {
			var marks merge.ReferenceMarks
			marks, err = m.choosePresenceMarks(table, operation, write, stored)
			write.Marks = commit.NewMarks(marks)
		}
	}
	if err != nil || !isParent {
		return err
	}
	return m.recordParentChanges(table, operation.Key, stored, m.applyOperation(stored, operation))
}

// choosePresenceMarks returns the marks for presence, a write of operation. A row keeps its identity and the parents in
// its primary key when it is deleted, restored or merged from a branch.
func (m *referenceMarker) choosePresenceMarks(
	table *schema.Table, operation *commit.Operation, presence *commit.Write, stored *merge.Row,
) (merge.ReferenceMarks, error) {
	key, previous := operation.Key, stored
	isRewritten := m.pending.commit.Kind == commit.KindRevert && !presence.Origin.IsZero()
	if len(stored.Versions) == 0 || presence.Generation > stored.GetGeneration() {
		if m.isTransaction() {
			identity, err := m.chooseIdentity(table, operation)
			return merge.ReferenceMarks(presence.Marks.GetList()).SetIdentity(identity, key, presence.Generation), err
		}
		if m.pending.commit.Kind == commit.KindMerge || isRewritten || len(stored.Versions) == 0 {
			return presence.Marks.GetList(), nil
		}
		var err error
		if previous, err = m.rows.FindReturningPresence(table, key, stored, presence.Origin); previous == nil {
			return presence.Marks.GetList(), err
		}
	}
	marks := append(previous.GetPresenceMarks(), merge.ReferenceMarks(presence.Marks.GetList()).SelectKeyUpdates()...)
	if isRewritten {
		marks = presence.Marks.GetList() // the revert restores the accepted parents separately, unless it undoes them too
	}
	return marks.SetIdentity(previous.GetIdentity(key), key, presence.Generation), nil
}

// FindReturningPresence is merge.Timeline.FindReturningPresence for stored, the row of table at key.
func (r *RowReaders) FindReturningPresence(table *schema.Table, key []byte, stored *merge.Row, origin causal.Dot) (*merge.Row, error) {
	records, err := r.GetHistory(table.ID, key, stored)
	if err != nil {
		return nil, err
	}
	return new(merge.NewTimeline(stored, records)).FindReturningPresence(table, origin), nil
}

// chooseIdentity returns the identity of the row to which a transaction gives the key of operation.
func (m *referenceMarker) chooseIdentity(table *schema.Table, operation *commit.Operation) (uint32, error) {
	generation := operation.Writes[0].Generation
	isReused := table.ReplacesParent || generation > 0 && len(table.ReferencedBy) > 0
	previousKey := m.movedFrom[derive.RowID{Table: table.ID, Key: string(operation.Key)}]
	if previousKey != nil && (isReused || slices.ContainsFunc(table.ReferencedBy, (*schema.ForeignKey).RefersToUniqueIndex)) {
		previous, err := m.otherRows.GetRow(table.ID, previousKey)
		if err != nil {
			return 0, err
		}
		// The first row of a key stores no identity, so it has had another under its other keys.
		if first := merge.GetDefaultIdentity(operation.Key, 0); !table.ReplacesParent && previous.HasSource(first) {
			return first, nil
		}
		return previous.GetIdentity(previousKey), nil
	}
	// Two nodes, or a node and its branch, can give one generation to different rows.
	content := bytes.Clone(operation.Key)
	if table.ReplacesParent {
		content = binary.BigEndian.AppendUint64(content, uint64(table.ID))
	}
	for index := 1; isReused && index < len(operation.Writes); index++ {
		content = append(content, operation.Writes[index].Value...)
	}
	return merge.GetDefaultIdentity(content, generation), nil
}

func (m *referenceMarker) recordParentChanges(table *schema.Table, rowKey []byte, stored, after *merge.Row) error {
	valuesBefore, err := projectRow(table, rowKey, stored)
	if err != nil {
		return err
	}
	valuesAfter, err := projectRow(table, rowKey, after)
	identityBefore, identityAfter := stored.GetIdentity(rowKey), after.GetIdentity(rowKey)
	for _, key := range table.ReferencedBy {
		lost, gained := cascade.EncodeReferenced(key, valuesBefore), cascade.EncodeReferenced(key, valuesAfter)
		if !key.RefersToUniqueKey() || lost == gained && identityBefore == identityAfter {
			continue
		}
		if lost != "" {
			change := m.getParentChange(referencedValue{key, lost})
			change.removed = append(change.removed, identityBefore)
			change.isRenumbered = change.isRenumbered || valuesAfter != nil && identityBefore == identityAfter
		}
		if gained != "" {
			change := m.getParentChange(referencedValue{key, gained})
			change.added = append(change.added, identityAfter)
		}
	}
	return err
}

func (m *referenceMarker) getParentChange(reference referencedValue) *parentChange {
	if m.parentChanges[reference] == nil {
		m.parentChanges[reference], m.changedReferences = new(parentChange), append(m.changedReferences, reference)
	}
	return m.parentChanges[reference]
}

// listParents returns the identities of the shown rows that hold reference after the commit. Closing
// parentReaders reports a failed read.
func (m *referenceMarker) listParents(reference referencedValue) []uint32 {
	if parents, isCached := m.parents[reference]; isCached {
		return parents
	}
	key := reference.key
	if m.parentReaders[key] == nil {
		m.parentReaders[key] = derive.NewIndexReader(m.view.state, key.Parent, key.ParentIndex, key.ColumnCount)
	}
	parents := m.parentReaders[key].AppendIdentities(nil, []byte(reference.encoded))
	if change := m.parentChanges[reference]; change != nil {
		for _, removed := range change.removed {
			// Concurrent updates of one primary key leave two rows with one identity.
			if index := slices.Index(parents, removed); index >= 0 {
				parents = slices.Delete(parents, index, index+1)
			}
		}
		parents = append(parents, change.added...)
	}
	m.parents[reference] = parents
	return parents
}

// ListParents returns the identities of the shown rows that hold reference; see merge.ReferenceMarks.
func (v *View) ListParents(key *schema.ForeignKey, reference []byte) ([]uint32, error) {
	reader := derive.NewIndexReader(v.state, key.Parent, key.ParentIndex, key.ColumnCount)
	parents := reader.AppendIdentities(nil, reference)
	return parents, reader.Cursor.Close()
}
