package store

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/marking"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// markingSnapshot is the marking.Snapshot of a transaction.
type markingSnapshot struct {
	*RowReaders
	// ancestors caches the results of FindAncestors.
	ancestors map[causal.Dot]*causal.CommitSet
}

func (s markingSnapshot) HasSeen(table commit.TableID, later, earlier causal.Dot) (_ bool, err error) {
	if s.IsOnPath(earlier, later) {
		return true, nil
	} else if s.ancestors[later] == nil {
		s.ancestors[later], err = s.FindAncestors(s.Store.lifetime, later, causal.Dot{Epoch: later.Epoch, Sequence: later.Sequence + 1})
	}
	if err != nil && !errors.Is(err, commitlog.ErrHistoryPending) { // the set then has the ancestors up to the gap
		return false, err
	} else if s.ancestors[later].Covers(earlier) {
		return true, nil
	}
	return s.hasUncheckedDeletionSeen(table, later, earlier)
}

func (s markingSnapshot) HasConflicts(table commit.TableID) bool {
	return s.GetTableCounts(table).Conflicts > 0
}

func (s markingSnapshot) HasTombstones(table commit.TableID) bool {
	return s.GetTableCounts(table).Tombstones > 0
}

func (s markingSnapshot) IsEmpty(table commit.TableID) bool { return s.GetTableCounts(table).Rows == 0 }

func (s markingSnapshot) HasMarkedRows(table commit.TableID) bool {
	counts := s.GetTableCounts(table)
	return counts.Marked+counts.Tagged > 0
}

func (s markingSnapshot) GetKnownHistory(table commit.TableID, record *merge.Record) ([]merge.Supersession, bool, error) {
	history, err := s.GetHistory(table, record.BirthKey, record)
	if errors.Is(err, commitlog.ErrHistoryPending) {
		return nil, false, nil
	}
	return history, err == nil, err
}

// markOperations applies package marking to local. It loads the body if that is needed, because the mark of one operation can depend on any other.
func (t *Transaction) markOperations(local *localCommit) error {
	readers := &RowReaders{View: t.view}
	defer readers.Close()
	request := marking.Request{
		Snapshot: markingSnapshot{readers, map[causal.Dot]*causal.CommitSet{}}, Catalog: t.GetCatalog(), Epoch: t.predictEpoch(),
		AllowsOrphans: slices.Contains(local.options.AllowedConflicts, merge.ConflictForeignKey), IsScoped: t.view.state.IsScoped,
		IsConcurrentWithMigration: t.pending.distrusted.contains, IsMissedByCopy: t.pending.distrustedParents.contains,
	}
	if table, err := findImportedTable(local, request); err != nil {
		return err
	} else if table != nil {
		return t.markImport(local, request, table)
	}
	err := local.loadBodyIf(func(part *commit.Commit) bool { return local.options.Inspect != nil || request.IsNeeded(part) })
	if err != nil || local.options.IsMarked {
		return err
	}
	if request.IsNeeded(&local.commit) {
		result, err := request.Mark(&local.commit)
		if err != nil {
			return err
		}
		local.acceptedParentCount += result.AdoptedCount
		for _, orphan := range result.Orphans {
			local.keptConflicts.Add(orphan.ForeignKey.Child, derive.GetForeignKeyConflict(orphan.ForeignKey), orphan.Reference, orphan.PrimaryKey)
		}
	}
	copies := t.newCopyState()
	defer copies.rows.Close()
	return marking.MarkDraftedDeletions(&copies, &local.commit)
}

// findImportedTable returns the table of a large commit that needs marks, if marking.Request.MarkInserts can add them, or else nil.
func findImportedTable(local *localCommit, request marking.Request) (table *schema.Table, _ error) {
	if local.commit.OperationCount <= local.base.Store.options.MaxGroupedRowCount || local.options.Inspect != nil || local.options.IsMarked {
		return nil, nil
	}
	errNoImport := errors.New("the commit is no import")
	err := local.scanBody(func(part *commit.Commit) error {
		if table == nil {
			tableID, _, _ := commit.MeasureOperation(part.Body)
			if table = request.Catalog.Tables[tableID]; !request.IsNeeded(part) {
				return errNoImport
			}
		}
		if !request.HasOnlyIndependentInserts(part, table) {
			return errNoImport
		}
		return nil
	})
	if errors.Is(err, errNoImport) {
		return nil, nil
	}
	return table, err
}

// markImport applies marking.Request.MarkInserts to local, on several workers.
func (t *Transaction) markImport(local *localCommit, request marking.Request, table *schema.Table) error {
	pool := concurrent.Pool{Context: context.Background(), Size: t.store.options.WorkerCount}
	return local.rewriteBody(func(body []byte) ([]byte, error) {
		bodies := splitOperations(body, pool.Size)
		err := pool.Run(len(bodies), func(index int) (err error) {
			readers, own := &RowReaders{View: t.view}, request
			defer readers.Close()
			own.Snapshot = markingSnapshot{readers, map[causal.Dot]*causal.CommitSet{}}
			bodies[index], err = own.MarkInserts(table, bodies[index])
			return err
		})
		return slices.Concat(bodies...), err
	})
}

// rewriteBody replaces each part of the body by the result of rewritePart. A spilled body stays spilled.
func (c *localCommit) rewriteBody(rewritePart func(body []byte) ([]byte, error)) error {
	original := &localCommit{commit: c.commit, spilled: c.spilled}
	c.commit.Body, c.spilled = nil, nil
	err := original.scanBody(func(part *commit.Commit) (err error) {
		if c.commit.Body, err = rewritePart(part.Body); err != nil || original.spilled == nil {
			return err
		}
		return c.spillBody()
	})
	if c.spilled != nil {
		c.commit.Body, c.commit.Omitted = nil, &c.spilled.OmittedBody
	}
	return err
}

// splitOperations cuts body between operations into at most partCount parts of about equal length.
func splitOperations(body []byte, partCount int) (parts [][]byte) {
	for partBytes, length := len(body)/partCount, 0; len(body) > 0; body, length = body[length:], 0 {
		for length < len(body) && length <= partBytes {
			_, _, operationBytes := commit.MeasureOperation(body[length:])
			length += operationBytes
		}
		parts = append(parts, body[:length])
	}
	return parts
}

// maxPredictedBytes is the size up to which a write set commits in a group, unless it has too many rows.
const maxPredictedBytes = 64 << 10

// predictEpoch returns the epoch of the transaction's commit, or zero if that can be a new one.
func (t *Transaction) predictEpoch() causal.Epoch {
	pending := &t.pending
	if len(pending.changes)+pending.operationCount > 0 || pending.byteCount > maxPredictedBytes || pending.keyCount > t.store.options.MaxGroupedRowCount/2 {
		return 0
	}
	epoch := t.store.GetLocalEpoch()
	if t.store.options.IsScoped && t.store.evictedInserts.hasKeysOf(epoch) {
		return 0
	}
	return epoch
}

// mayCollide reports whether the store is a branch or scoped, or has a commit of another node. Until then its inserts need no tags, because
// those of every clone have one.
func (s *Store) mayCollide() bool {
	if !s.hasOtherWriter.Load() && (s.options.BranchName != "" || s.options.IsScoped ||
		slices.ContainsFunc(s.graph.ListTipRecords(), func(record causal.EpochRecord) bool { return record.Node != s.options.Node })) {
		s.hasOtherWriter.Store(true)
	}
	return s.hasOtherWriter.Load()
}

// CopyRecord is GetRow for a record that aliases nothing.
func (r *RowReaders) CopyRecord(table commit.TableID, birthKey []byte) (*merge.Record, error) {
	stored, err := r.GetRow(table, birthKey)
	if err != nil {
		return nil, err
	}
	return stored.Copy()
}

// ListParents returns the identities of the shown rows that hold reference; see merge.ReferenceMarks.
func (v *View) ListParents(key *schema.ForeignKey, reference []byte) ([]uint32, error) {
	reader := derive.NewIndexReader(v.state, key.Parent, key.ParentIndex, key.ColumnCount)
	parents := reader.AppendIdentities(nil, reference)
	return parents, reader.Cursor.Close()
}

// FindRowIDs is View.FindRowIDs. It looks up a whole primary key with the table's reader.
func (r *RowReaders) FindRowIDs(table *schema.Table, index *schema.Index, prefix []byte, visit func(merge.RowID) error) error {
	if index != table.Primary || len(index.Positions) > 1 {
		return r.View.FindRowIDs(table, index, prefix, visit)
	}
	id, record, err := r.GetShownRow(table.ID, prefix)
	if record == nil || err != nil {
		return err
	}
	return visit(id)
}

// HasConflicts reports whether table has an open conflict in the snapshot.
func (t *Transaction) HasConflicts(table commit.TableID) bool {
	return t.view.GetTableCounts(table).Conflicts > 0
}

// MayHaveLostParents implements cascade.CommittedRows. A scoped node lists no conflict for a child whose parent can be outside its scope.
func (t *Transaction) MayHaveLostParents(table commit.TableID) bool {
	return t.view.state.IsScoped || t.HasConflicts(table)
}

// ListParents is View.ListParents in the snapshot.
func (t *Transaction) ListParents(key *schema.ForeignKey, reference []byte) ([]uint32, error) {
	return t.view.ListParents(key, reference)
}

// VisitCommittedRow calls visit with the snapshot's versions of the row that now has values, unless the transaction inserted that row.
func (t *Transaction) VisitCommittedRow(table *schema.Table, values []value.Value, visit func(*merge.Row) error) error {
	presentKey := t.findSnapshotKey(table.ID, table.AppendKey(nil, table.Primary, values))
	if presentKey == nil {
		return nil
	}
	rows := t.view.NewRowReaders()
	defer rows.Close()
	id, record, err := rows.GetShownRow(table.ID, presentKey)
	if err != nil || record == nil {
		return err
	}
	return visit(record.SelectRow(id.Generation))
}

// CountCommittedRows returns the number of the snapshot's rows whose entries in index start with prefix.
func (t *Transaction) CountCommittedRows(table *schema.Table, index *schema.Index, prefix []byte) (rowCount int, _ error) {
	err := t.view.FindRows(table, index, prefix, func([]byte) error { rowCount++; return nil })
	return rowCount, err
}
