package marking

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file writes the marks of merge.CopyRole.

// CopyState is a transaction and its snapshot, as far as they concern copied rows.
type CopyState interface {
	// GetCatalog returns the schema after the transaction.
	GetCatalog() *schema.Catalog
	// GetRecord and GetShownRow read the snapshot. A record is valid until the next read of its table.
	GetRecord(table commit.TableID, birthKey []byte) (*merge.Record, error)
	GetShownRow(table commit.TableID, presentKey []byte) (merge.RowID, *merge.Record, error)
	// CountRows returns the number of the snapshot's rows in table, and of its records with a copy mark.
	CountRows(table commit.TableID) (rowCount, copyCount int64)
	// FindCopySource returns the table from which the transaction has copied the row of table at key, or zero.
	FindCopySource(table commit.TableID, key []byte) commit.TableID
	CopiesInto(table commit.TableID) bool
	CreatesTable(table commit.TableID) bool
	DeletesAllRows(table commit.TableID) bool
}

// CopyMarker marks the operations of one commit.
type CopyMarker struct {
	State CopyState
	// marksRepeats is true if a deletion with an origin counts as one of the commit, as in a merge.
	marksRepeats bool
	// source is the table of the last deletion. copyTables can hold copies of its rows, and a migration can be filling targets.
	source              commit.TableID
	copyTables, targets []*schema.Table
	// isRenamed is true if comparedTables, the target and the source of the last copy, have other column names.
	comparedTables [2]commit.TableID
	isRenamed      bool
	// isParent is true if that source has had children, whose foreign key can move to the target.
	isParent bool
}

func (m *CopyMarker) selectSource(id commit.TableID) {
	catalog := m.State.GetCatalog()
	// A branch has marked its deletions for the tables that its merge creates. It had not seen the node's copies in those.
	hasCopies := func(id commit.TableID) bool {
		_, copyCount := m.State.CountRows(id)
		return copyCount > 0 && !m.State.CreatesTable(id) || m.State.CopiesInto(id)
	}
	// The columns of either table can have changed since the copy, so copyTables does not depend on them.
	m.source, m.copyTables = id, catalog.ListTablesWithKeyOf(catalog.Tables[id], hasCopies)
	m.targets = catalog.ListCopyTargets(catalog.Tables[id], func(id commit.TableID) bool {
		rowCount, _ := m.State.CountRows(id) // a migration that has no row to copy only empties its source
		return !m.State.CreatesTable(id) && (hasCopies(id) || rowCount == 0 && catalog.Tables[id].Drop == nil && m.State.DeletesAllRows(m.source))
	})
}

// MarkOperation marks the presence that operation writes, in addition to the marks of a version that it repeats.
func (m *CopyMarker) MarkOperation(operation *commit.Operation) (isMarked bool, err error) {
	for index := 0; index < len(operation.Writes) && operation.Writes[index].Column == commit.PresenceColumn; index++ {
		write := &operation.Writes[index]
		var marks []commit.Mark
		if write.Priority == commit.Pending || write.IsLastValue() || !write.Origin.IsZero() && !m.marksRepeats {
			continue
		} else if (&merge.Version{Value: write.Value}).IsDeletion() {
			marks, err = m.listDeletionMarks(operation, (&merge.Row{Versions: []merge.Version{{Priority: write.Priority, Value: write.Value}}}).GetKey(operation.Key))
		} else {
			source := m.State.FindCopySource(operation.Table, operation.Key)
			// Two rows must not get one identity from a table that has children, and a resemblance is no evidence once it has.
			isReferenced := func() bool { return m.State.GetCatalog().WasReferenced(operation.Table, operation.Table) }
			inheritsIdentity := source != 0 && (write.Generation == 0 || !isReferenced())
			if source == 0 && !m.marksRepeats {
				source, inheritsIdentity, err = m.inferSource(operation, write.Generation)
				inheritsIdentity = inheritsIdentity && write.Generation == 0 && !isReferenced()
			}
			if source != 0 {
				marks, err = m.listInsertMarks(operation, source, inheritsIdentity)
			}
		}
		if err != nil {
			return false, err
		} else if marks = slices.DeleteFunc(marks, func(mark commit.Mark) bool { return slices.Contains(write.Marks.GetList(), mark) }); len(marks) > 0 {
			write.Marks, isMarked = commit.NewMarks(slices.Concat(write.Marks.GetList(), marks)), true
		}
	}
	return isMarked, nil
}

func (m *CopyMarker) listInsertMarks(operation *commit.Operation, source commit.TableID, inheritsIdentity bool) ([]commit.Mark, error) {
	id, originals, err := m.State.GetShownRow(source, operation.Key)
	if err != nil {
		return nil, err
	}
	if tables := [2]commit.TableID{operation.Table, source}; m.comparedTables != tables {
		catalog := m.State.GetCatalog()
		m.comparedTables, m.isRenamed = tables, !catalog.ResemblesSource(catalog.Tables[operation.Table], catalog.Tables[source])
		m.isParent = catalog.WasReferenced(source)
	}
	original := cmp.Or(originals, new(merge.Record)).SelectRow(id.Generation)
	marks := merge.ListInsertMarks(source, original, m.isRenamed)
	// The copy of a collision has one of its inserts, which not every child means.
	if inheritsIdentity && m.isParent && originals != nil && !original.HasCollision(m.State.GetCatalog().Tables[source]) {
		marks = append(marks, commit.Mark{Identity: merge.GetCopyIdentity(original.GetIdentity(original.BirthKey), source)})
		marks = append(marks, original.MarkOriginalTags()...)
	}
	return marks, nil
}

// listDeletionMarks applies to a deletion of the row that had key.
func (m *CopyMarker) listDeletionMarks(operation *commit.Operation, key []byte) ([]commit.Mark, error) {
	if m.source != operation.Table {
		m.selectSource(operation.Table)
	}
	var holders []*schema.Table
	for _, target := range m.copyTables {
		record, err := m.State.GetRecord(target.ID, key)
		if err != nil {
			return nil, err
		} else if row := record.SelectLastRow(); row.IsVisible() && row.AsRecord().HasCopyMarkOf(m.source) || m.State.FindCopySource(target.ID, key) == m.source {
			holders = append(holders, target)
		}
	}
	others := slices.DeleteFunc(slices.Clone(m.targets), func(target *schema.Table) bool { return slices.Contains(holders, target) })
	return append(merge.ListCopyMarks(merge.RoleSeenCopy, holders), merge.ListCopyMarks(merge.RoleSeenTarget, others)...), nil
}

// MarkDraftedDeletions marks the deletions of a revert, a merge or a resolution.
func MarkDraftedDeletions(state CopyState, local *commit.Commit) error {
	if local.Kind != commit.KindRevert && local.Kind != commit.KindMerge && local.Kind != commit.KindResolution {
		return nil
	}
	marker := CopyMarker{State: state, marksRepeats: true}
	var body []byte // nil until an operation changes
	var operation commit.Operation
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0; {
		start := len(local.Body) - len(reader.Remaining())
		if err := operation.Read(&reader); err != nil {
			return err
		}
		isMarked, err := marker.MarkOperation(&operation)
		if err != nil {
			return err
		} else if isMarked && body == nil {
			body = append(make([]byte, 0, len(local.Body)), local.Body[:start]...)
		}
		if body != nil {
			body = commit.AppendOperation(body, &operation)
		}
	}
	if body != nil {
		local.Body = body
	}
	return nil
}

// DeleteStaleCopies applies to a commit that undoes the drop of a table which a migration copied into table. staleCopies are
// suppressed only while that is dropped. It returns a deletion for each, unless body, the commit's operations, writes its record.
func DeleteStaleCopies(state CopyState, table *schema.Table, staleCopies []merge.RowID, kind commit.Kind, body []byte) (deletions []byte, operationCount int, _ error) {
	generations := map[string][]uint32{}
	for _, id := range staleCopies {
		generations[id.Key] = append(generations[id.Key], id.Generation)
	}
	for operation, err := range commit.ReadOperations(body) {
		if err != nil {
			return nil, 0, err
		} else if operation.Table == table.ID {
			delete(generations, string(operation.Key))
		}
	}
	var draft merge.Draft
	for _, key := range slices.Sorted(maps.Keys(generations)) {
		operation := commit.Operation{Table: table.ID, Key: []byte(key)}
		record, err := state.GetRecord(table.ID, operation.Key)
		if err != nil {
			return nil, 0, err
		}
		draft.Reset(table, record, kind)
		for _, generation := range generations[key] {
			draft.SelectRow(generation)
			draft.DeleteIntoConflict()
		}
		draft.BuildOperation(&operation)
		deletions = commit.AppendOperation(deletions, &operation)
	}
	return deletions, len(generations), nil
}
