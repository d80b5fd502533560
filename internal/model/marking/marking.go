// Package marking completes the operations of a local commit with what depends on other rows: the identity and tags of each parent that
// it refers to, the parent behind each NULL that a deletion causes, and the guard of each deleted key. See merge.ReferenceMarks.
// Callers supply the rows.
package marking

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Snapshot is the state that the commit's author saw.
type Snapshot interface {
	GetCatalog() *schema.Catalog
	// CopyRecord returns the record at birthKey, which aliases nothing.
	CopyRecord(table commit.TableID, birthKey []byte) (*merge.Record, error)
	// FindRowIDs visits the shown rows whose entries in index start with prefix.
	FindRowIDs(table *schema.Table, index *schema.Index, prefix []byte, visit func(merge.RowID) error) error
	ScanRows(table commit.TableID, visit func(birthKey []byte, record *merge.Record) error) error
	// GetKnownHistory returns false if some records have not arrived.
	GetKnownHistory(table commit.TableID, record *merge.Record) (_ []merge.Supersession, isKnown bool, _ error)
	HasConflicts(table commit.TableID) bool
	HasTombstones(table commit.TableID) bool
	IsEmpty(table commit.TableID) bool
	// HasSeen reports whether the commit later, which has deleted rows of table, is known to depend on earlier.
	HasSeen(table commit.TableID, later, earlier causal.Dot) (bool, error)
	// HasMarkedRows reports whether a row of table can have a tag, or another identity than the default for its key.
	HasMarkedRows(table commit.TableID) bool
}

// Request describes the commit to mark.
type Request struct {
	Snapshot Snapshot
	// Catalog is the schema after the commit.
	Catalog *schema.Catalog
	// Epoch is that of the commit, or zero if it is unknown.
	Epoch causal.Epoch
	// AllowsOrphans is true if the commit can break foreign keys, and IsScoped if Snapshot lacks the rows of other scopes.
	AllowsOrphans, IsScoped bool
	// IsConcurrentWithMigration, unless it is nil, reports whether writer is concurrent with a step of the migration that the commit
	// ends by adding key.
	IsConcurrentWithMigration func(key *schema.ForeignKey, writer causal.Dot) bool
	// IsMissedByCopy, unless it is nil, reports whether that migration's copy of the former parents had not seen writer.
	IsMissedByCopy func(key *schema.ForeignKey, writer causal.Dot) bool
}

// Result describes what Mark did to children.
type Result struct {
	// AdoptedCount counts the rows that it made children of the present parents.
	AdoptedCount int
	// Orphans lists the rows that broke a foreign key before it was dropped, or whose parent shared its value, and so do not refuse the commit.
	Orphans []Orphan
}

// Orphan is a row without the parent that Reference names.
type Orphan struct {
	ForeignKey            *schema.ForeignKey
	Reference, PrimaryKey []byte
}

type recordID struct {
	table    commit.TableID
	birthKey string
}

type marker struct {
	Request
	Result
	kind commit.Kind
	// operations holds the commit's encoded operations, and operationIndexes the index of each record's.
	operations       [][]byte
	operationIndexes map[recordID]int
	// changedReferences lists the keys of parentChanges in a deterministic order.
	parentChanges     map[referencedValue]*parentChange
	changedReferences []referencedValue
	// parents caches the results of listParents.
	parents map[referencedValue][]parent
	// deletions caches the scans of listDeletions, by table and identity.
	deletions map[commit.TableID]map[uint32][]causal.Dot
}

// Mark rewrites the body of local.
func (r Request) Mark(local *commit.Commit) (Result, error) {
	m := &marker{
		Request: r, kind: local.Kind, operationIndexes: make(map[recordID]int, local.OperationCount),
		parentChanges: map[referencedValue]*parentChange{}, parents: map[referencedValue][]parent{}, deletions: map[commit.TableID]map[uint32][]causal.Dot{},
	}
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0; {
		encoded := reader.Remaining()
		table, key, _ := commit.ReadEnvelope(&reader)
		m.operationIndexes[recordID{table, string(key)}] = len(m.operations)
		m.operations = append(m.operations, encoded[:len(encoded)-len(reader.Remaining())])
	}
	// Each pass needs the previous one's result for any row, because a child can precede its parent in the body.
	var passes []func(*schema.Table, *commit.Operation) error
	if choosesParents(m.kind) {
		passes = append(passes, m.markParents, m.markChildren)
	} else if len(local.Schema) > 0 {
		passes = append(passes, m.markParents)
	}
	for _, pass := range append(passes, m.addGuards) {
		if err := m.visitOperations(pass); err != nil {
			return Result{}, err
		}
	}
	err := m.adoptSeenChildren()
	if err == nil && len(local.Schema) > 0 {
		err = m.adoptChildrenOfNewForeignKeys()
	}
	local.Body, local.OperationCount = bytes.Join(m.operations, nil), len(m.operations)
	return m.Result, err
}

func (m *marker) visitOperations(visit func(*schema.Table, *commit.Operation) error) error {
	var operation commit.Operation
	for index := range len(m.operations) {
		if err := operation.Read(new(wire.NewReader(m.operations[index]))); err != nil {
			return err
		}
		if err := visit(m.Catalog.Tables[operation.Table], &operation); err != nil {
			return err
		}
	}
	return nil
}

// saveOperation replaces or adds the operation of its record.
func (m *marker) saveOperation(operation *commit.Operation) {
	id := recordID{operation.Table, string(operation.Key)}
	if _, isWritten := m.operationIndexes[id]; !isWritten {
		m.operationIndexes[id], m.operations = len(m.operations), append(m.operations, nil)
	}
	m.operations[m.operationIndexes[id]] = commit.AppendOperation(nil, operation)
}

// extendOperation lets edit add steps to the commit's operation on the record at birthKey. Nothing changes if edit returns false.
func (m *marker) extendOperation(table *schema.Table, birthKey []byte, edit func(stored *merge.Record, draft *merge.Draft) bool) (isChanged bool, _ error) {
	stored, err := m.Snapshot.CopyRecord(table.ID, birthKey)
	operation := commit.Operation{Table: table.ID, Key: birthKey}
	if index, isWritten := m.operationIndexes[recordID{table.ID, string(birthKey)}]; isWritten && err == nil {
		err = operation.Read(new(wire.NewReader(m.operations[index])))
	}
	if err != nil {
		return false, err
	}
	var draft merge.Draft
	draft.Reset(table, stored, m.kind)
	draft.ApplyOperation(&operation)
	if isChanged = edit(stored, &draft) && draft.BuildOperation(&operation); isChanged {
		m.saveOperation(&operation)
	}
	return isChanged, nil
}

// addGuards adds the guard of each deletion of operation that needs one. A branch has written those of a merge.
func (m *marker) addGuards(table *schema.Table, operation *commit.Operation) error {
	for deletion := range listGuardedDeletions(m.kind, operation) {
		// The row had freed its key already, so a concurrent insert of that can have seen the first deletion.
		if m.kind == commit.KindResolution {
			if stored, err := m.Snapshot.CopyRecord(table.ID, operation.Key); err != nil {
				return err
			} else if stored.SelectRow(deletion.Generation).IsDeleted() {
				continue
			}
		}
		if _, err := m.extendOperation(table, deletion.GetGuardedKey(operation.Key), func(_ *merge.Record, draft *merge.Draft) bool {
			draft.AddGuard(&deletion)
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

func listGuardedDeletions(kind commit.Kind, operation *commit.Operation) iter.Seq[merge.Version] {
	return func(yield func(merge.Version) bool) {
		isReplaced := false
		for index := 0; kind != commit.KindMerge && index < len(operation.Writes) && operation.Writes[index].Column == commit.PresenceColumn; index++ {
			presence := toVersion(&operation.Writes[index])
			isReplaced = isReplaced || !presence.IsDeletion() && isTransactionKind(kind) && presence.Priority == commit.Direct && presence.Origin.IsZero()
			if key := presence.GetGuardedKey(operation.Key); key != nil && (!isReplaced || !bytes.Equal(key, operation.Key)) && !yield(presence) {
				return
			}
		}
	}
}

func toVersion(write *commit.Write) merge.Version {
	return merge.Version{Column: write.Column, Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
}

// rowChange is the effect of an operation on one row. The values are nil if the row is not live.
type rowChange struct {
	generation                uint32
	before, after             *merge.Row
	valuesBefore, valuesAfter []value.Value
	// lastValues is valuesBefore with the operation's last values.
	lastValues []value.Value
}

// listChanges returns the effect of operation on each row that it writes.
func (m *marker) listChanges(table *schema.Table, operation *commit.Operation) (changes []rowChange, err error) {
	stored := &merge.Record{BirthKey: operation.Key}
	if !isFirstInsert(m.kind, operation) {
		if stored, err = m.Snapshot.CopyRecord(table.ID, operation.Key); err != nil {
			return nil, err
		}
	}
	stamp := merge.Stamp{Dot: causal.Dot{Epoch: m.Epoch}, Clock: causal.MaxClock, Kind: m.kind} // the default tags of a version follow from its epoch
	applied := &merge.Record{BirthKey: operation.Key, Versions: slices.Clone(stored.Versions)}
	applied.Apply(operation, stamp)
	project := func(row *merge.Row) []value.Value {
		values, projectErr := projectRow(table, row)
		err = cmp.Or(err, projectErr)
		return values
	}
	for _, write := range operation.Writes {
		if slices.ContainsFunc(changes, func(change rowChange) bool { return change.generation == write.Generation }) {
			continue
		}
		change := rowChange{generation: write.Generation, before: stored.SelectRow(write.Generation), after: applied.SelectRow(write.Generation)}
		change.valuesBefore, change.valuesAfter = project(change.before), project(change.after)
		if change.lastValues = change.valuesBefore; merge.CountRowWrites(operation) < len(operation.Writes) {
			change.lastValues = project(change.before.WithLastValues(merge.ListLastValues(operation, stamp)))
		}
		changes = append(changes, change)
	}
	return changes, err
}

func projectRow(table *schema.Table, row *merge.Row) ([]value.Value, error) {
	return new(merge.Projection).GetValues(table, row.BirthKey, row)
}

// isFirstInsert reports whether operation inserts a row into a record without versions.
func isFirstInsert(kind commit.Kind, operation *commit.Operation) bool {
	first := &operation.Writes[0]
	return len(operation.Supersedes) == 0 && first.Column == commit.PresenceColumn && first.Priority == commit.Direct && first.Generation == 0 && isTransactionKind(kind)
}

// isTransactionKind reports whether SQL statements make commits of kind. Any other writes again what earlier commits wrote.
func isTransactionKind(kind commit.Kind) bool {
	return choosesParents(kind) && kind != commit.KindResolution
}

// choosesParents is false for a revert or a merge, which adopts children only under a foreign key that it adds.
func choosesParents(kind commit.Kind) bool {
	return kind != commit.KindRevert && kind != commit.KindMerge
}

// IsNeeded reports whether Mark can change local. It reads no row, and is false for most commits.
func (r Request) IsNeeded(local *commit.Commit) bool {
	var operation commit.Operation
	// A child in the commit needs merge.MarkOwnParent, also if the snapshot has no tagged parent.
	var children, taggedParents []*schema.Table
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0 && operation.Read(&reader) == nil; {
		for range listGuardedDeletions(local.Kind, &operation) {
			return true
		}
		table := r.Catalog.Tables[operation.Table]
		if choosesParents(local.Kind) && (table.ReplacesParent && operation.Writes[0].Column == commit.PresenceColumn ||
			slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return r.mayMarkReference(&operation, key) }) ||
			slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return r.mayAdoptChildren(local.Kind, &operation, key) })) {
			return true
		}
		if len(table.ForeignKeys) > 0 && !slices.Contains(children, table) {
			children = append(children, table)
		}
		if first := toVersion(&operation.Writes[0]); len(table.ReferencedBy) > 0 && first.Column == commit.PresenceColumn && first.HasFlag(merge.FlagTagged) && !slices.Contains(taggedParents, table) {
			taggedParents = append(taggedParents, table)
		}
	}
	return len(local.Schema) > 0 || isTransactionKind(local.Kind) && slices.ContainsFunc(children, func(child *schema.Table) bool {
		return slices.ContainsFunc(child.ForeignKeys, func(key *schema.ForeignKey) bool { return slices.Contains(taggedParents, key.Parent) })
	})
}

func (r Request) mayMarkReference(operation *commit.Operation, key *schema.ForeignKey) bool {
	if key.Parent == nil || !mayChangeColumns(operation, key.Child, key.ChildIndex.Positions[:key.ColumnCount]) {
		return false
	} else if len(operation.Writes) == 1 && operation.Writes[0].Column == commit.PresenceColumn && new(toVersion(&operation.Writes[0])).IsDeletion() {
		return false
	}
	if r.AllowsOrphans && (r.IsScoped || r.Snapshot.HasTombstones(key.Parent.ID)) { // a download has markers without tombstones
		return true
	}
	// A branch merge can bring a child that is marked for another row, without any mark in the parent table.
	return r.hasMarkedParents(key) || len(operation.Supersedes) > 0 && (r.Snapshot.HasConflicts(key.Child.ID) ||
		slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return (write.Value.IsNull() || write.IsLastValue()) && merge.HoldsReference(key, write.Column)
		}))
}

// hasMarkedParents reports whether a reference to a row of the snapshot can need a mark.
func (r Request) hasMarkedParents(key *schema.ForeignKey) bool {
	return key.RefersToUniqueKey() && (key.ParentIndex != key.Parent.Primary || key.HasMoved() || r.Snapshot.HasMarkedRows(key.Parent.ID))
}

// mayAdoptChildren reports whether operation can give a value that key refers to to a row for which its children need a mark.
func (r Request) mayAdoptChildren(kind commit.Kind, operation *commit.Operation, key *schema.ForeignKey) bool {
	if !key.RefersToUniqueKey() || !mayChangeColumns(operation, key.Parent, key.ParentIndex.Positions[:key.ColumnCount]) {
		return false
	}
	return key.RefersToUniqueIndex() && !isFirstInsert(kind, operation) || isFirstInsert(kind, operation) && r.hasMarkedParents(key) && r.Snapshot.HasConflicts(key.Child.ID) ||
		slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return write.Generation > 0 || write.Column == commit.KeyColumn || slices.ContainsFunc(write.Marks.GetList(), merge.IsIdentityMark)
		})
}

func mayChangeColumns(operation *commit.Operation, table *schema.Table, positions []int) bool {
	for index := range operation.Writes {
		for _, position := range positions {
			id, column := operation.Writes[index].Column, table.Columns[position]
			if id == commit.PresenceColumn || id == column.ID || column.Generated.IsSet() || id == commit.KeyColumn && !column.IsStored {
				return true
			}
		}
	}
	return false
}
