package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file writes the marks of merge.CopyRole.

func getCopiedSpace(table commit.TableID) kv.Space {
	return kv.Space{Kind: kindCopied, ID: uint64(table)}
}

// MarkCopied records that the row which the transaction has inserted at key is a copy of the row with that key in source.
func (t *Transaction) MarkCopied(table commit.TableID, key []byte, source commit.TableID) {
	t.pending.writes.Set(getCopiedSpace(table), key, kv.EncodeNumbers(uint64(source)))
}

// copyMarker marks the operations of one commit. Its caller must close it.
type copyMarker struct {
	*Transaction
	rows *RowReaders
	// marksRepeats is true if a deletion with an origin counts as one of the commit, as in a merge.
	marksRepeats bool
	// source is the table of the last deletion. copyTables can hold copies of its rows, and a migration can be filling targets.
	source              commit.TableID
	copyTables, targets []*schema.Table
	// isRenamed is true if comparedTables, the target and the source of the last copy, have other column names.
	comparedTables [2]commit.TableID
	isRenamed      bool
}

func (m *copyMarker) close() {
	if m.rows != nil {
		m.rows.Close()
	}
}

func (m *copyMarker) selectSource(id commit.TableID) {
	catalog, pendingSpaces := m.GetCatalog(), m.pending.writes.ListSpaces(kindCopied)
	// A branch has marked its deletions for the tables that its merge creates. It had not seen the node's copies in those.
	isCreated := func(id commit.TableID) bool {
		return slices.ContainsFunc(m.pending.changes, func(change schema.Change) bool { return change.Kind == schema.KindCreateTable && change.Table == id })
	}
	hasCopies := func(id commit.TableID) bool {
		return m.view.GetTableCounts(id).Copies > 0 && !isCreated(id) || slices.Contains(pendingSpaces, getCopiedSpace(id))
	}
	// The columns of either table can have changed since the copy, so copyTables does not depend on them.
	m.source, m.copyTables = id, catalog.ListTablesWithKeyOf(catalog.Tables[id], hasCopies)
	m.targets = catalog.ListCopyTargets(catalog.Tables[id], func(id commit.TableID) bool {
		return !isCreated(id) && (hasCopies(id) || m.view.GetTableCounts(id).Rows == 0 && catalog.Tables[id].Drop == nil && m.deletesAllRows(m.source))
	})
	if m.rows == nil && len(m.copyTables) > 0 {
		m.rows = m.view.NewRowReaders()
	}
}

// deletesAllRows reports whether the transaction empties table, as a migration does that has no row to copy.
func (t *Transaction) deletesAllRows(table commit.TableID) bool {
	if !t.pending.writes.HasEntries(kv.GetRowSpace(table)) {
		return false
	}
	deletionCount := int64(0)
	for _, values := range t.pending.writes.Iterate(kv.GetRowSpace(table)) {
		if values == nil {
			deletionCount++
		}
	}
	return deletionCount >= t.view.GetTableCounts(table).Rows
}

// findCopySource returns the source that MarkCopied has recorded for the row of table at key, or zero.
func (t *Transaction) findCopySource(table commit.TableID, key []byte) commit.TableID {
	if source, _ := t.pending.writes.Get(getCopiedSpace(table), key); source != nil {
		return commit.TableID(binary.BigEndian.Uint64(source))
	}
	return 0
}

// markOperation marks the presence that operation writes, in addition to the marks of a version that it repeats.
func (m *copyMarker) markOperation(operation *commit.Operation) (isMarked bool, err error) {
	for index := 0; index < len(operation.Writes) && operation.Writes[index].Column == commit.PresenceColumn; index++ {
		write := &operation.Writes[index]
		var marks []commit.Mark
		if write.Priority == commit.Pending || write.IsLastValue() || !write.Origin.IsZero() && !m.marksRepeats {
			continue
		} else if (&merge.Version{Value: write.Value}).IsDeletion() {
			marks, err = m.listDeletionMarks(operation, (&merge.Row{Versions: []merge.Version{{Priority: write.Priority, Value: write.Value}}}).GetKey(operation.Key))
		} else if source := m.findCopySource(operation.Table, operation.Key); source != 0 {
			marks, err = m.listInsertMarks(operation, source)
		}
		if err != nil {
			return false, err
		} else if marks = slices.DeleteFunc(marks, func(mark commit.Mark) bool { return slices.Contains(write.Marks.GetList(), mark) }); len(marks) > 0 {
			write.Marks, isMarked = commit.NewMarks(slices.Concat(write.Marks.GetList(), marks)), true
		}
	}
	return isMarked, nil
}

func (m *copyMarker) listInsertMarks(operation *commit.Operation, source commit.TableID) ([]commit.Mark, error) {
	if m.rows == nil {
		m.rows = m.view.NewRowReaders()
	}
	id, originals, err := m.rows.GetShownRow(source, operation.Key)
	if err != nil {
		return nil, err
	}
	if tables := [2]commit.TableID{operation.Table, source}; m.comparedTables != tables {
		catalog := m.GetCatalog()
		m.comparedTables, m.isRenamed = tables, !catalog.ResemblesSource(catalog.Tables[operation.Table], catalog.Tables[source])
	}
	return merge.ListInsertMarks(source, cmp.Or(originals, new(merge.Record)).SelectRow(id.Generation), m.isRenamed), nil
}

// listDeletionMarks applies to a deletion of the row that had key.
func (m *copyMarker) listDeletionMarks(operation *commit.Operation, key []byte) ([]commit.Mark, error) {
	if m.source != operation.Table {
		m.selectSource(operation.Table)
	}
	var holders []*schema.Table
	for _, target := range m.copyTables {
		record, err := m.rows.GetRow(target.ID, key)
		if err != nil {
			return nil, err
		} else if row := record.SelectLastRow(); row.IsVisible() && row.AsRecord().HasCopyMarkOf(m.source) || m.findCopySource(target.ID, key) == m.source {
			holders = append(holders, target)
		}
	}
	others := slices.DeleteFunc(slices.Clone(m.targets), func(target *schema.Table) bool { return slices.Contains(holders, target) })
	return append(merge.ListCopyMarks(merge.RoleSeenCopy, holders), merge.ListCopyMarks(merge.RoleSeenTarget, others)...), nil
}

// markDraftedDeletions marks the deletions of a revert, a merge or a resolution.
func (t *Transaction) markDraftedDeletions(local *commit.Commit) error {
	if local.Kind != commit.KindRevert && local.Kind != commit.KindMerge && local.Kind != commit.KindResolution {
		return nil
	}
	marker := copyMarker{Transaction: t, marksRepeats: true}
	defer marker.close()
	var body []byte // nil until an operation changes
	var operation commit.Operation
	for reader := wire.NewReader(local.Body); len(reader.Remaining()) > 0; {
		start := len(local.Body) - len(reader.Remaining())
		if err := operation.Read(&reader); err != nil {
			return err
		}
		isMarked, err := marker.markOperation(&operation)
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
