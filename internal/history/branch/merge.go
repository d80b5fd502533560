package branch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/history/changeset"
	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// Diff returns the branch's net changes since its last merge.
func (m *Manager) Diff(ctx context.Context, name string, filter history.ChangeFilter) (history.Changes, error) {
	handle, err := m.Acquire(name)
	if err != nil {
		return history.Changes{}, err
	}
	defer handle.Release()
	work, err := handle.source.findUnmergedWorkOn(m.node)
	if err != nil {
		return history.Changes{}, err
	}
	defer work.view.Release()
	commits, err := work.view.ReadCommits(ctx, work.ranges)
	if err != nil {
		return history.Changes{}, err
	}
	span := history.Span{
		Commits: commits, Catalog: work.view.GetCatalog(), IsBranch: true,
		IsAfterStart: work.state.IsUnmerged, IsAfterEnd: func(causal.Dot) bool { return false },
	}
	return span.Diff(ctx, work.view, filter)
}

// Merge applies the branch's work since its last merge to the node, as one commit. If there is
// none, the result has no Commit.
func (m *Manager) Merge(ctx context.Context, name string, options history.CommitOptions) (history.CommitResult, error) {
	handle, err := m.Acquire(name)
	if err != nil {
		return history.CommitResult{}, err
	}
	defer handle.Release()
	options.Message = cmp.Or(options.Message, "Merge branch "+handle.source.manifest.Name)
	return handle.source.mergeInto(ctx, m.node, options, false)
}

// mergeInto merges the branch into target: the node, or a copy of it if isRefresh is true.
func (s source) mergeInto(ctx context.Context, target *store.Store, options history.CommitOptions, isRefresh bool) (result history.CommitResult, err error) {
	if !s.manifest.hasBaseIn(target) {
		return result, history.NewError(history.ErrRefused, "the node lacks commits that branch %s is based on; sync first, and run repair if an earlier repair has rewritten them", s.manifest.Name)
	}
	err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
		checkReads := s.store.GetGraph().WatchReads()
		record, err := s.addUnmergedWork(ctx, transaction, isRefresh)
		if err = cmp.Or(checkReads(), err); err == nil {
			result, err = options.Commit(ctx, transaction, commit.KindMerge, record, store.AllConstraintConflicts)
		}
		return err
	})
	if errors.Is(err, store.ErrTransactionTooLarge) {
		err = history.NewError(history.ErrRefused, "merging branch %s: %w", s.manifest.Name, err)
	}
	return result, err
}

// addUnmergedWork adds the branch's unmerged changes to transaction. It returns the setting that records their
// merge, or nil if there are none.
func (s source) addUnmergedWork(ctx context.Context, transaction *store.Transaction, isRefresh bool) ([]commit.Setting, error) {
	work, err := s.findUnmergedWork(transaction.GetView())
	if err != nil {
		return nil, err
	}
	defer work.view.Release()
	commits, err := work.view.ReadCommits(ctx, work.ranges)
	if err != nil {
		return nil, err
	}
	changes, err := work.listSchemaChanges(commits, transaction.GetView())
	if err != nil {
		return nil, err
	}
	omitted, changes, err := work.addOmittedWork(ctx, changes, transaction.GetView().GetCatalog())
	if err != nil {
		return nil, err
	}
	missing, changes, err := work.addMissingObjects(ctx, commits, changes, transaction.GetView().GetCatalog())
	if err != nil {
		return nil, err
	}
	omitted = append(omitted, missing...)
	netChanges := transaction.GetView().GetCatalog().OmitUndoneChanges(work.view.GetCatalog(), changes)
	if isRefresh { // the new store has no scratch object
		netChanges = slices.DeleteFunc(netChanges, schema.Change.IsReservation)
	}
	if err := work.coverOwnWrites(netChanges); err != nil {
		return nil, err
	}
	transaction.AddSchemaChanges(netChanges)
	if err := work.checkWrittenObjectsExist(commits, transaction.GetCatalog()); err != nil {
		return nil, err
	}
	branchTables := work.view.GetCatalog().Tables
	isOfScratchTable := func(chunk changeset.Chunk) bool { return transaction.GetCatalog().Tables[chunk.Table] == nil }
	chunks := slices.DeleteFunc(groupChangedRows(commits, omitted), isOfScratchTable)
	delivered, err := work.selectDroppedWork(transaction, changes, netChanges, chunks)
	if err != nil {
		return nil, err
	}
	oldestBase, hasCarriedWork := s.findOldestBase(commits)
	hasSeen := work.state.HasSeen
	if hasCarriedWork {
		hasSeen = work.view.Store.GetGraph().Expand(oldestBase).Covers
	}
	set := changeset.ChangeSet{
		Kind: commit.KindMerge, Tables: transaction.GetCatalog().Tables, Chunks: chunks, HasSeen: hasSeen,
		PrecedesOperation: func(stamp merge.Stamp, _ *commit.Header) (bool, error) { return work.state.Held.Covers(stamp.Dot), nil },
		NewEditor: func(id commit.TableID) changeset.Editor {
			editor := &mergeEditor{rows: work.view.NewRowReader(id), change: merge.BranchChange{
				State: &work.state, Table: branchTables[id], Before: new(merge.Record), IsRefresh: isRefresh, ColumnStates: map[commit.ColumnID]*merge.BranchState{},
			}}
			for _, object := range delivered {
				if object.Table == id {
					editor.change.DeliveredDrops = append(editor.change.DeliveredDrops, object.Column)
				}
			}
			for index := range omitted {
				if omitted[index].table == id && omitted[index].column == 0 {
					editor.change.State = &omitted[index].state
				} else if omitted[index].table == id {
					editor.change.ColumnStates[omitted[index].column] = &omitted[index].state
				}
			}
			return editor
		},
	}
	plan, err := set.BuildPlan(ctx, transaction.GetView())
	if err != nil || len(netChanges) == 0 && !plan.HasOperations() {
		return nil, err
	}
	if _, err = plan.AddTo(transaction); err != nil {
		return nil, err
	}
	copies := schemachange.ListCopySettings(commits)
	reverts, err := history.ListRevertSettings(transaction.GetView(), commits, work.state.Base)
	return slices.Concat([]commit.Setting{s.newMergeSetting(work, delivered)}, reverts, copies, []commit.Setting{store.NewSnapshotSetting(oldestBase)}), err
}

// findOldestBase returns the heads of the node that the authors of all of commits, the unmerged ones, had seen. hasCarriedWork
// is true if those precede the branch's base, because a refresh has carried older work.
func (s source) findOldestBase(commits []commit.Commit) (_ []causal.Dot, hasCarriedWork bool) {
	for index := range commits {
		if heads, isFound := store.FindSnapshotHeads(&commits[index].Header); isFound && commits[index].Kind == commit.KindMerge {
			return heads, true
		}
	}
	return s.manifest.Base, false
}

// listSchemaChanges returns the schema changes of commits as they apply to target.
func (w *unmergedWork) listSchemaChanges(commits []commit.Commit, target *store.View) (changes []schema.Change, _ error) {
	for index := range commits {
		added, err := changeset.ListSchemaChanges(commits[index : index+1])
		// The refresh that made a merge commit has extended its drops, whose author had not seen the new base.
		if err == nil && commits[index].Kind != commit.KindMerge {
			err = w.extendDrops(added, commits[index].Kind, target)
		}
		if err != nil {
			return nil, err
		}
		for _, change := range added {
			if commits[index].Kind == commit.KindRevert {
				change.MarkInverse()
			}
			changes = append(changes, change)
		}
	}
	for _, change := range changes {
		if change.SeenDropCount > 0 {
			w.repeatedDrops = append(w.repeatedDrops, droppedObject{change.Table, change.Column})
		}
	}
	return omitAcceptances(changes), nil
}

// omitAcceptances removes the changes that accept a drop. Each would cover the whole merge; see coverOwnWrites.
func omitAcceptances(changes []schema.Change) []schema.Change {
	return slices.DeleteFunc(changes, func(change schema.Change) bool { return change.Kind.AffectsOnlyDroppedData() })
}

// extendDrops makes the branch's drops cover the versions in target that their author had seen: those of its base
// that the branch has superseded, and those of its earlier merges, which it holds under other IDs.
func (w *unmergedWork) extendDrops(changes []schema.Change, kind commit.Kind, target *store.View) (err error) {
	for _, change := range changes {
		for table, seen := range change.Seen {
			var reopened map[causal.Dot]bool
			if kind == commit.KindRevert {
				if reopened, err = w.listUncoveredCommits(table, change.Column, seen); err != nil {
					return err
				}
			}
			isSeen := func(stamp merge.Stamp) bool {
				return w.state.HasSeen(stamp.Dot) && !reopened[stamp.Dot] && !slices.Contains(change.Missed, stamp.Dot)
			}
			if change.Seen[table], err = target.ExtendDropCoverage(seen, table, change.Column, isSeen); err != nil {
				return err
			}
		}
	}
	return nil
}

// listUncoveredCommits returns the commits outside seen that have a version on the branch, in column or, if that is zero, in table.
// The revert of a restore leaves them out of its drop, which reopens their conflicts.
func (w *unmergedWork) listUncoveredCommits(table commit.TableID, column commit.ColumnID, seen causal.Coverage) (map[causal.Dot]bool, error) {
	uncovered := map[causal.Dot]bool{}
	return uncovered, w.view.ScanRows(table, func(_ []byte, row *merge.Record) error {
		for _, version := range row.Versions {
			if (column == 0 || version.Column.GetOwner() == column) && !seen.Covers(version.Dot) {
				uncovered[version.Dot] = true
			}
		}
		return nil
	})
}

// mergeEditor applies the branch's unmerged operations to each record.
type mergeEditor struct {
	rows     *store.RowReader // of the branch
	change   merge.BranchChange
	timeline merge.Timeline
}

func (e *mergeEditor) EditRecord(planner *merge.Planner, changed *changeset.Row, stored *merge.Record, rows *store.RowReader) (err error) {
	if stored.History.HasArchive && (stored.HasDeletion() || !stored.HasOneRow()) {
		records, err := rows.GetHistory(changed.Key, stored)
		if err != nil && !errors.Is(err, commitlog.ErrHistoryPending) {
			return err
		}
		planner.SetHistory(records)
	}
	if e.timeline, err = changeset.ReadTimeline(e.rows, changed.Key); err != nil {
		return err
	}
	if err := e.timeline.Rewind(e.change.Before, e.change.State.IsUnmerged); err != nil {
		return err
	}
	e.change.After, e.change.Timeline = e.timeline.GetRow(), &e.timeline
	planner.MergeBranch(&e.change)
	return nil
}

func (e *mergeEditor) Close() error { return e.rows.Close() }
