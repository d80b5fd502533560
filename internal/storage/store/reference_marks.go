package store

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// referenceMarker gives the operations of a local commit their merge.ReferenceMarks.
type referenceMarker struct {
	*Transaction
	pending *localCommit
	// rows reads the rows to mark, and otherRows their parents and sources, which can be in the same table.
	rows, otherRows *RowReaders
	// operations holds the commit's encoded operations, and operationIndexes the index of each row's.
	operations       [][]byte
	operationIndexes map[derive.RowID]int
	// movedFrom holds the previous key of each row whose primary key the commit updates, and movedTo is its inverse.
	movedFrom, movedTo map[derive.RowID][]byte
	// changedReferences lists the keys of parentChanges in a deterministic order.
	parentChanges     map[referencedValue]*parentChange
	changedReferences []referencedValue
	// parents caches the results of listParents.
	parents       map[referencedValue][]uint32
	parentReaders map[*schema.ForeignKey]*derive.IndexReader
}

// markReferences rewrites the body of pending. It reads no row unless a foreign key refers to a UNIQUE index, or to a
// table in which a primary key was reused.
func (t *Transaction) markReferences(pending *localCommit) (err error) {
	local := &pending.commit
	if !t.needsMarks(local) {
		return nil
	}
	m := &referenceMarker{
		Transaction: t, pending: pending, rows: t.view.NewRowReaders(), otherRows: t.view.NewRowReaders(),
		operationIndexes: make(map[derive.RowID]int, local.OperationCount), movedFrom: map[derive.RowID][]byte{},
		parentChanges: map[referencedValue]*parentChange{}, parents: map[referencedValue][]uint32{},
		parentReaders: map[*schema.ForeignKey]*derive.IndexReader{}, movedTo: map[derive.RowID][]byte{},
	}
	defer m.closeReaders(&err)
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0; {
		encoded := reader.Remaining()
		table, key, _ := commit.ReadEnvelope(&reader)
		m.operationIndexes[derive.RowID{Table: table, Key: string(key)}] = len(m.operations)
		m.operations = append(m.operations, encoded[:len(encoded)-len(reader.Remaining())])
	}
	// Each pass needs the previous one's result for any row, because a child can precede its parent in the body.
	for _, mark := range []func(*schema.Table, *commit.Operation) error{m.recordMove, m.markParent, m.markChild} {
		if err := m.rewriteOperations(mark); err != nil {
			return err
		}
	}
	err = cmp.Or(m.adoptSeenChildren(), m.adoptChildrenOfNewForeignKeys())
	local.Body, local.OperationCount = bytes.Join(m.operations, nil), len(m.operations)
	return err
}

func (m *referenceMarker) closeReaders(err *error) {
	m.rows.Close()
	m.otherRows.Close()
	for _, reader := range m.parentReaders {
		kv.CloseCursor(reader.Cursor, err)
	}
}

func (m *referenceMarker) rewriteOperations(mark func(*schema.Table, *commit.Operation) error) error {
	var operation commit.Operation
	var marked []byte
	for index, encoded := range m.operations {
		if err := operation.Read(new(wire.NewReader(encoded))); err != nil {
			return err
		}
		if err := mark(m.GetCatalog().Tables[operation.Table], &operation); err != nil {
			return err
		}
		if marked = commit.AppendOperation(marked[:0], &operation); !bytes.Equal(marked, encoded) {
			m.operations[index] = bytes.Clone(marked)
		}
	}
	return nil
}

// hasMarkedParents reports whether a reference to a row of the snapshot can need a mark.
func (t *Transaction) hasMarkedParents(key *schema.ForeignKey) bool {
	return key.RefersToUniqueKey() && (key.ParentIndex != key.Parent.Primary || t.view.GetTableCounts(key.Parent.ID).Marked > 0)
}

// mayHaveLostParents reports whether a child in the snapshot can be marked for a row that does not hold its reference.
// A branch merge can bring such a child without any mark in the parent table.
func (t *Transaction) mayHaveLostParents(key *schema.ForeignKey) bool {
	return key.RefersToUniqueKey() && t.view.GetTableCounts(key.Child.ID).Conflicts > 0
}

func (t *Transaction) needsMarks(local *commit.Commit) bool {
	var operation commit.Operation
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0 && operation.Read(&reader) == nil; {
		table := t.GetCatalog().Tables[operation.Table]
		if t.needsPresenceMarks(table, &operation) ||
			slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
				return writesReference(&operation, key) && (t.hasMarkedParents(key) || keepsRow(&operation) && t.mayHaveLostParents(key))
			}) ||
			slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return t.mayAdoptByUniqueValue(local.Kind, &operation, key) }) {
			return true
		}
	}
	return len(local.Schema) > 0
}

// keepsRow reports whether operation changes a stored row, or moves it, rather than inserting or deleting one.
func keepsRow(operation *commit.Operation) bool {
	first := merge.Version{Value: operation.Writes[0].Value, Annotation: operation.Writes[0].Annotation}
	return len(operation.Supersedes) > 0 && (operation.Writes[0].Column != commit.PresenceColumn || !first.IsDeletion() || first.GetMove() != nil)
}

func (t *Transaction) needsPresenceMarks(table *schema.Table, operation *commit.Operation) bool {
	first := &operation.Writes[0]
	return first.Column == commit.PresenceColumn && (table.ReplacesParent || first.Generation > 0 && len(table.ReferencedBy) > 0 ||
		len(operation.Supersedes) > 0 && t.view.GetTableCounts(table.ID).Marked > 0 && t.mayBeInForeignKey(table))
}

// mayAdoptByUniqueValue reports whether adoptSeenChildren can find children of a UNIQUE value that operation changes.
func (t *Transaction) mayAdoptByUniqueValue(kind commit.Kind, operation *commit.Operation, key *schema.ForeignKey) bool {
	if !key.RefersToUniqueIndex() || !writesReferenced(operation, key) {
		return false
	}
	if first := &operation.Writes[0]; kind == commit.KindResolution {
		return first.Column == commit.PresenceColumn && (&merge.Version{Value: first.Value}).IsDeletion()
	}
	return isTransactionKind(kind) && (len(operation.Supersedes) > 0 || t.view.GetTableCounts(key.Child.ID).Conflicts > 0)
}

// mayBeInForeignKey counts every dropped table, whose rows and foreign keys return if the drop is undone.
func (t *Transaction) mayBeInForeignKey(table *schema.Table) bool {
	if len(table.ForeignKeys)+len(table.ReferencedBy) > 0 {
		return true
	}
	for _, other := range t.GetCatalog().Tables {
		if other.Drop != nil {
			return true
		}
	}
	return false
}

// holdsReference reports whether the register id has the marks of key: it is one of the key's stored columns, or the
// presence if another of them is generated or in the primary key.
func holdsReference(key *schema.ForeignKey, id commit.ColumnID) bool {
	return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		column := key.Child.Columns[position]
		return column.ID == id || !column.IsStored && id == commit.PresenceColumn
	})
}

func writesReference(operation *commit.Operation, key *schema.ForeignKey) bool {
	return mayChangeColumns(operation, key.Child, key.ChildIndex.Positions[:key.ColumnCount])
}

func writesReferenced(operation *commit.Operation, key *schema.ForeignKey) bool {
	return mayChangeColumns(operation, key.Parent, key.ParentIndex.Positions[:key.ColumnCount])
}

func mayChangeColumns(operation *commit.Operation, table *schema.Table, positions []int) bool {
	for index := range operation.Writes {
		for _, position := range positions {
			if id, column := operation.Writes[index].Column, table.Columns[position]; id == commit.PresenceColumn || id == column.ID || column.Generated.IsSet() {
				return true
			}
		}
	}
	return false
}

func (m *referenceMarker) isTransaction() bool { return isTransactionKind(m.pending.commit.Kind) }

// choosesParents is false for a revert or a merge, which adopts children only under a foreign key that it adds.
func (m *referenceMarker) choosesParents() bool {
	return m.isTransaction() || m.pending.commit.Kind == commit.KindResolution
}

// isTransactionKind reports whether SQL statements make commits of kind. Any other writes again what earlier commits wrote.
func isTransactionKind(kind commit.Kind) bool {
	return kind != commit.KindRevert && kind != commit.KindMerge && kind != commit.KindResolution
}

// applyOperation returns stored after operation.
func (m *referenceMarker) applyOperation(stored *merge.Row, operation *commit.Operation) *merge.Row {
	after := &merge.Row{Versions: slices.Clone(stored.Versions)}
	after.Apply(operation, merge.Stamp{Clock: causal.MaxClock, Kind: m.pending.commit.Kind})
	return after
}

func projectRow(table *schema.Table, key []byte, row *merge.Row) ([]value.Value, error) {
	return new(merge.Projection).GetValues(table, key, row)
}

// markChild gives each reference that the commit's author writes the identity of its parent. One that a revert, a
// resolution or a merge writes again keeps the marks that it has.
func (m *referenceMarker) markChild(table *schema.Table, operation *commit.Operation) error {
	for _, key := range table.ForeignKeys {
		if !key.RefersToUniqueKey() || !m.hasMarkedParents(key) && !m.mayHaveLostParents(key) && len(m.parentChanges) == 0 || !writesReference(operation, key) {
			continue
		}
		isOwn := func(write commit.Write) bool {
			return write.Priority == commit.Direct && holdsReference(key, write.Column) &&
				(m.isTransaction() || write.Origin.IsZero() && write.Column != commit.PresenceColumn)
		}
		if m.isTransaction() || slices.ContainsFunc(operation.Writes, isOwn) {
			if err := m.markReference(key, operation, isOwn); err != nil {
				return err
			}
		}
	}
	return nil
}

// markReference marks the writes of operation for which isOwn is true.
func (m *referenceMarker) markReference(key *schema.ForeignKey, operation *commit.Operation, isOwn func(commit.Write) bool) error {
	stored, err := m.readStoredRow(operation)
	if err != nil {
		return err
	}
	after := m.applyOperation(stored, operation)
	values, err := projectRow(key.Child, operation.Key, after)
	reference := referencedValue{key, cascade.EncodeReference(key, values)}
	if reference.encoded == "" {
		return err
	}
	previousKey := m.movedFrom[derive.RowID{Table: operation.Table, Key: string(operation.Key)}]
	if previousKey == nil && stored.IsShown() && stored.GetGeneration() == after.GetGeneration() {
		previousKey = operation.Key
	}
	marks, isKept, err := m.findKeptMarks(reference, previousKey)
	var parents []uint32
	if err == nil && !isKept {
		parents = m.listParents(reference)
		if encoded := []byte(reference.encoded); key.RefersToUniqueIndex() || !merge.ReferenceMarks(nil).AcceptsParent(key, encoded, parents) {
			marks = reference.markParents(parents)
		}
	}
	for index := range operation.Writes {
		if write := &operation.Writes[index]; isOwn(*write) {
			write.Marks = commit.NewMarks(merge.ReferenceMarks(write.Marks.GetList()).ReplaceSubject(reference.getSubject(), marks...))
		}
	}
	// The row can have other marks for the reference, and no write holds one that a generated column makes.
	if len(stored.Versions) > 0 {
		m.acceptParents(reference, parents, stored, operation)
	}
	return err
}

// readStoredRow returns the row of operation in the snapshot, which is valid until the next call.
func (m *referenceMarker) readStoredRow(operation *commit.Operation) (*merge.Row, error) {
	if first := &operation.Writes[0]; len(operation.Supersedes) == 0 && first.Column == commit.PresenceColumn && first.Priority == commit.Direct {
		return new(merge.Row), nil
	}
	return m.rows.GetRow(operation.Table, operation.Key)
}

// findKeptMarks returns the marks of reference in the child at previousKey, which can be nil, if that child has the
// reference in the snapshot. An update of its other columns or of its key does not choose a parent.
func (m *referenceMarker) findKeptMarks(reference referencedValue, previousKey []byte) (_ merge.ReferenceMarks, isKept bool, _ error) {
	if previousKey == nil {
		return nil, false, nil
	}
	key := reference.key
	previous, err := m.otherRows.GetRow(key.Child.ID, previousKey)
	if err != nil {
		return nil, false, err
	}
	if values, err := projectRow(key.Child, previousKey, previous); cascade.EncodeReference(key, values) != reference.encoded {
		return nil, false, err
	}
	return previous.GetReferenceMarks(key.Child, key.ChildIndex, previousKey).SelectMeantParents(key, []byte(reference.encoded)), true, nil
}
