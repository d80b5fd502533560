package store

import (
	"cmp"
	"slices"

	"meshdb/internal/cascade"
	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
	"meshdb/internal/wire"
)

// SetSeenCommits says which of the snapshot's commits the author of the transaction's changes had seen, if not all.
func (t *Transaction) SetSeenCommits(isSeen func(causal.Dot) bool) { t.isSeen = isSeen }

// referenceMarker gives the operations of a local commit their merge.ReferenceMarks.
type referenceMarker struct {
	*Transaction
	commit        *commit.Commit
	rows          *RowReaders
	acceptedCount *int
	// operations holds the commit's encoded operations by row, and newKeys the KeyGeneration of each key that it
	// passes to another row.
	operations map[derive.RowID][]byte
	newKeys    map[derive.RowID]uint32
	// added holds the operations that the marker adds to the commit.
	added []byte
}

// markReferences rewrites the body of pending. It reads no row unless a key that rows can refer to was reused.
func (t *Transaction) markReferences(pending *localCommit) error {
	local := &pending.commit
	m := referenceMarker{Transaction: t, commit: local, acceptedCount: &pending.acceptedParentCount}
	if !m.isNeeded() {
		return nil
	}
	m.rows, m.operations, m.newKeys = t.view.NewRowReaders(), map[derive.RowID][]byte{}, map[derive.RowID]uint32{}
	defer m.rows.Close()
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0; {
		encoded := reader.Remaining()
		if table, key, _ := commit.ReadEnvelope(&reader); len(t.GetCatalog().Tables[table].ForeignKeys) > 0 {
			m.operations[derive.RowID{Table: table, Key: string(key)}] = encoded
		}
	}
	// Parents come first, because a child can precede its parent in the body.
	for _, mark := range []func(*schema.Table, *commit.Operation) error{m.markPresence, m.markChild} {
		body := make([]byte, 0, len(local.Body))
		for operation, err := range commit.ReadOperations(local.Body) {
			if err = cmp.Or(err, mark(t.GetCatalog().Tables[operation.Table], operation)); err != nil {
				return err
			}
			body = commit.AppendOperation(body, operation)
		}
		local.Body = body
	}
	err := m.markChildrenOfNewForeignKeys()
	local.Body = append(local.Body, m.added...)
	return err
}

func (m *referenceMarker) hasMarkedParents(key *schema.ForeignKey) bool {
	return cascade.RefersToPrimaryKey(key) && m.view.GetTableCounts(key.Parent.ID).Marked > 0
}

// mayHaveChildren counts every dropped table, whose rows and foreign keys return if the drop is undone.
func (m *referenceMarker) mayHaveChildren(table *schema.Table) bool {
	for _, other := range m.GetCatalog().Tables {
		if other.Drop != nil {
			return true
		}
	}
	return slices.ContainsFunc(table.ReferencedBy, cascade.RefersToPrimaryKey)
}

func (m *referenceMarker) isNeeded() bool {
	var operation commit.Operation
	for reader := wire.NewReader(m.commit.Body); len(reader.Remaining()) > 0; {
		encoded := reader
		tableID, _, _ := commit.ReadEnvelope(&reader)
		table := m.GetCatalog().Tables[tableID]
		if m.view.GetTableCounts(tableID).Marked > 0 || slices.ContainsFunc(table.ForeignKeys, m.hasMarkedParents) ||
			operation.Read(&encoded) == nil && operation.Writes[0].Column == commit.PresenceColumn && operation.Writes[0].Generation > 0 && m.mayHaveChildren(table) {
			return true
		}
	}
	return len(m.commit.Schema) > 0
}

// applyOperation returns the row after operation, and the stored row. Both are valid until the table's next read.
func (m *referenceMarker) applyOperation(operation *commit.Operation) (after, stored *merge.Row, err error) {
	if stored, err = m.rows.GetRow(operation.Table, operation.Key); err != nil {
		return nil, nil, err
	}
	after = &merge.Row{Versions: slices.Clone(stored.Versions)}
	after.Apply(operation, merge.Stamp{Clock: causal.MaxClock, Kind: m.commit.Kind})
	return after, stored, nil
}

// markPresence gives a new row its KeyGeneration, and lets any other row keep its marks.
func (m *referenceMarker) markPresence(table *schema.Table, operation *commit.Operation) error {
	first := operation.Writes[0]
	if first.Column != commit.PresenceColumn || len(operation.Supersedes) == 0 && first.Generation == 0 {
		return nil
	}
	after, stored, err := m.applyOperation(operation)
	if err != nil {
		return err
	}
	marks := stored.GetPresenceMarks()
	undoesAcceptance := m.commit.Kind == commit.KindRevert && first.Priority == commit.Pending
	if undoesAcceptance || after.GetPresenceMarks().ParentGeneration >= marks.ParentGeneration {
		marks.ParentGeneration = 0
	}
	if first.Generation > stored.GetGeneration() {
		// A row that a revert brings back must not take over the children of the row that had replaced it.
		hasOthersChildren := !first.Origin.IsZero() && marks.KeyGeneration > 0
		if marks = (merge.ReferenceMarks{KeyGeneration: first.Generation}); !hasOthersChildren {
			marks.KeyGeneration, err = m.chooseKeyGeneration(table, operation.Key, first.Generation)
		}
		if hasOthersChildren {
			err = m.reclaimChildren(table, operation.Key, &first)
		}
		m.newKeys[derive.RowID{Table: table.ID, Key: string(operation.Key)}] = marks.KeyGeneration
	}
	for index := range operation.Writes {
		if write := &operation.Writes[index]; write.Column == commit.PresenceColumn {
			write.KeyGeneration, write.ParentGeneration = marks.KeyGeneration, max(write.ParentGeneration, marks.ParentGeneration)
		}
	}
	return err
}

// chooseKeyGeneration returns generation, or zero if the new row at rowKey takes over the key's children. Its author
// then saw a child and left it, as when supplying a missing parent.
func (m *referenceMarker) chooseKeyGeneration(table *schema.Table, rowKey []byte, generation uint32) (uint32, error) {
	if !m.mayHaveChildren(table) {
		return 0, nil
	}
	err := m.visitChildren(table, rowKey, func(key *schema.ForeignKey, _ []byte, child *merge.Row) {
		if writer := cascade.GetReferenceVersion(key, child).Dot; !writer.IsZero() && (m.isSeen == nil || m.isSeen(writer)) {
			generation = 0
		}
	})
	return generation, err
}

// visitChildren visits the rows that refer to rowKey in the snapshot, as the commit leaves them, unless it deletes them.
func (m *referenceMarker) visitChildren(table *schema.Table, rowKey []byte, visit func(*schema.ForeignKey, []byte, *merge.Row)) (err error) {
	for _, key := range table.ReferencedBy {
		if cascade.RefersToPrimaryKey(key) && err == nil {
			err = m.view.FindRows(key.Child, key.ChildIndex, rowKey, func(childKey []byte) error {
				child, err := m.readChildAfterCommit(key.Child, childKey)
				if err == nil && child.IsShown() {
					visit(key, childKey, child)
				}
				return err
			})
		}
	}
	return err
}

func (m *referenceMarker) readChildAfterCommit(table *schema.Table, key []byte) (*merge.Row, error) {
	operation := commit.Operation{Table: table.ID, Key: key}
	if encoded := m.operations[derive.RowID{Table: table.ID, Key: string(key)}]; encoded != nil {
		if err := operation.Read(new(wire.NewReader(encoded))); err != nil {
			return nil, err
		}
	}
	after, _, err := m.applyOperation(&operation)
	return after, err
}

// findParentGeneration returns the KeyGeneration of the row with the key reference, and whether the commit gives it that key.
func (m *referenceMarker) findParentGeneration(key *schema.ForeignKey, reference string) (generation uint32, isNew bool, _ error) {
	if reference == "" || !cascade.RefersToPrimaryKey(key) {
		return 0, false, nil
	}
	if generation, isNew = m.newKeys[derive.RowID{Table: key.Parent.ID, Key: reference}]; isNew || !m.hasMarkedParents(key) {
		return generation, isNew, nil
	}
	parent, err := m.rows.GetRow(key.Parent.ID, []byte(reference))
	if err != nil {
		return 0, false, err
	}
	return parent.GetPresenceMarks().KeyGeneration, false, nil
}

// listEarlierGenerations returns each KeyGeneration that the row with the key reference had before a revert brought it back.
func (m *referenceMarker) listEarlierGenerations(key *schema.ForeignKey, reference []byte) (generations []uint32, _ error) {
	parent, err := m.rows.GetRow(key.Parent.ID, reference)
	if err != nil || !parent.IsShown() || parent.Versions[0].Origin.IsZero() {
		return nil, err
	}
	records, err := m.rows.GetHistory(key.Parent.ID, reference, parent)
	for _, record := range records {
		for _, version := range record.Versions {
			if version.Column == commit.PresenceColumn && version.Value != nil && version.GetOrigin() == parent.Versions[0].Origin {
				generations = append(generations, version.KeyGeneration)
			}
		}
	}
	return generations, err
}

// listReferenceColumns returns the registers that hold a reference: its stored columns, or else the presence.
func listReferenceColumns(key *schema.ForeignKey) (columns []commit.ColumnID) {
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if column := key.Child.Columns[position]; column.IsStored {
			columns = append(columns, column.ID)
		}
	}
	if columns == nil {
		return []commit.ColumnID{commit.PresenceColumn}
	}
	return columns
}

// markChild gives each reference that operation writes the generation of its parent. One that a revert, a resolution or
// a merge writes again keeps the generation that its own author saw, unless the commit brings its parent too.
func (m *referenceMarker) markChild(table *schema.Table, operation *commit.Operation) error {
	for _, key := range table.ForeignKeys {
		columns := listReferenceColumns(key)
		if !m.hasMarkedParents(key) && len(m.newKeys) == 0 ||
			!slices.ContainsFunc(operation.Writes, func(write commit.Write) bool { return slices.Contains(columns, write.Column) }) {
			continue
		}
		values, isNewRow, err := m.projectOperation(table, operation)
		generation, isParentNew, parentErr := m.findParentGeneration(key, cascade.EncodeReference(key, values))
		var earlier []uint32
		if err = cmp.Or(err, parentErr); err == nil && generation > 0 && m.commit.Kind != commit.KindWrite {
			earlier, err = m.listEarlierGenerations(key, []byte(cascade.EncodeReference(key, values)))
		}
		if err != nil {
			return err
		}
		for index := range operation.Writes {
			write := &operation.Writes[index]
			isOwn := write.Origin.IsZero() && m.commit.Kind != commit.KindMerge && (write.Column != commit.PresenceColumn || isNewRow)
			if slices.Contains(columns, write.Column) && write.Priority != commit.Pending &&
				(isOwn || isParentNew || slices.Contains(earlier, write.ParentGeneration)) {
				write.ParentGeneration = max(write.ParentGeneration, generation)
			}
		}
	}
	return nil
}

func (m *referenceMarker) projectOperation(table *schema.Table, operation *commit.Operation) (_ []value.Value, isNewRow bool, _ error) {
	after, stored, err := m.applyOperation(operation)
	if err != nil {
		return nil, false, err
	}
	values, err := new(merge.Projection).GetValues(table, operation.Key, after)
	return values, len(stored.Versions) == 0 || after.GetGeneration() > stored.GetGeneration(), err
}
