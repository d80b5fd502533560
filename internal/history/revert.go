package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// RevertKeyPrefix starts the replicated setting that exists while a commit is reverted. The commit's ID
// follows it. Its value is a varint that does not exceed the commit's clock, for a review list that outlives the commit.
const RevertKeyPrefix = store.RevertKeyPrefix

// revertedValue is the setting's value if the commit's clock is unknown.
var revertedValue = []byte{1}

// RevertResult describes a revert or its dry run, with at most MaxDependentRowCount rows of its review list.
type RevertResult struct {
	CommitResult
	ReviewList
}

// Revert undoes the commits with the given IDs, as one new commit.
func Revert(ctx context.Context, target *store.Store, ids []string, options CommitOptions) (result RevertResult, err error) {
	targets, err := loadTargets(ctx, target, ids)
	if err != nil {
		return result, err
	}
	options.Message = cmp.Or(options.Message, "Revert "+strings.Join(ids, ", "))
	chunks := removeAffirmedRows(changeset.GroupByRow(targets))
	err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
		settings, err := markReverted(transaction.GetView(), targets)
		if err != nil {
			return err
		}
		plan, err := planRevert(ctx, transaction, targets, chunks)
		if err != nil {
			return err
		}
		planned := commit.Commit{Header: commit.Header{Settings: settings}}
		if planned.Body, err = plan.AddTo(transaction); err != nil {
			return err
		}
		if result.ReviewList, err = buildReviewList(ctx, transaction.GetView(), &planned, Page{Limit: MaxDependentRowCount}); err != nil {
			return err
		}
		result.CommitResult, err = options.Commit(ctx, transaction, commit.KindRevert, settings, store.AllConstraintConflicts)
		return err
	})
	if errors.Is(err, store.ErrTransactionTooLarge) {
		err = NewError(ErrRefused, "%w; revert fewer commits at once", err)
	}
	return result, err
}

// removeAffirmedRows returns chunks without the rows that resolutions only affirmed. There is nothing to undo in
// such a row, so it must not keep a parent that the revert deletes.
func removeAffirmedRows(chunks []changeset.Chunk) []changeset.Chunk {
	var operation commit.Operation
	isChange := func(encoded changeset.EncodedOperation) bool {
		if encoded.Header.Kind != commit.KindResolution || encoded.Decode(&operation) != nil || len(operation.Writes) > 1 {
			return true
		}
		write := operation.Writes[0]
		version := merge.Version{Stamp: merge.GetStamp(encoded.Header), Column: write.Column, Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
		return !version.IsAffirmation() || !write.Marks.IsEmpty()
	}
	for index := range chunks {
		chunks[index].Rows = slices.DeleteFunc(chunks[index].Rows, func(row changeset.Row) bool { return !slices.ContainsFunc(row.Operations, isChange) })
	}
	return slices.DeleteFunc(chunks, func(chunk changeset.Chunk) bool { return len(chunk.Rows) == 0 })
}

// loadTargets returns the distinct commits with the given IDs, newest first.
func loadTargets(ctx context.Context, source *store.Store, ids []string) ([]commit.Commit, error) {
	if len(ids) == 0 {
		return nil, NewError(ErrInvalidInput, "a commit ID is required")
	}
	view := source.AcquireView()
	defer view.Release()
	isTarget := map[causal.Dot]bool{}
	for _, id := range ids {
		dot, err := ParseCommitID(id)
		if err != nil {
			return nil, err
		}
		if err := checkInTail(view, dot); err != nil {
			return nil, err
		} else if _, err := view.FindLogBlock(dot); err != nil {
			return nil, classifyLogError(err, ErrRefused)
		}
		isTarget[dot] = true
	}
	blocks, err := findBlocks(view, slices.SortedFunc(maps.Keys(isTarget), causal.Dot.Compare))
	if err != nil {
		return nil, err
	}
	parts := make([][]commit.Commit, len(blocks))
	err = concurrent.RunOnAllCores(ctx, len(blocks), func(index int) error {
		held, err := blocks[index].GetCommits()
		parts[index] = slices.DeleteFunc(held, func(candidate commit.Commit) bool { return !isTarget[candidate.Dot] })
		return err
	})
	targets := slices.Concat(parts...)
	if err == nil && len(targets) < len(isTarget) {
		err = NewError(ErrRefused, "%w: gc has just pruned one of the commits", commitlog.ErrPruned)
	}
	slices.SortFunc(targets, func(left, right commit.Commit) int {
		return cmp.Or(cmp.Compare(right.Clock, left.Clock), right.Dot.Compare(left.Dot))
	})
	return targets, err
}

// checkInTail refuses the revert of dot on a scoped node whose download includes that commit.
func checkInTail(view *store.View, dot causal.Dot) error {
	if view.IsInTail(dot) {
		return nil
	}
	return view.CheckFullNode(fmt.Sprintf("reverting commit %s, which is not one of this node's since its last sync,", dot))
}

// findRevert returns the revert of dot that is in effect, or the zero Dot.
func findRevert(view *store.View, dot causal.Dot) (causal.Dot, error) {
	key := RevertKeyPrefix + dot.String()
	writers, err := view.ListSettingCommits(key)
	return writers[key], err
}

// markReverted refuses targets that cannot be reverted, and returns the settings that record the revert.
// Reverting a revert inverts that revert's own settings, so its targets become revertible again.
func markReverted(view *store.View, targets []commit.Commit) (settings []commit.Setting, err error) {
	values := map[string][]byte{}
	for _, target := range targets {
		if target.Kind == commit.KindMembership || target.Kind == commit.KindAccount {
			return nil, NewError(ErrRefused, "commit %s is of kind %s, which cannot be reverted; make the opposite change instead",
				target.Dot, target.Kind)
		}
		key := RevertKeyPrefix + target.Dot.String()
		revert, err := findRevert(view, target.Dot)
		if err = cmp.Or(checkInTail(view, target.Dot), err); err != nil { // a download can have followed loadTargets
			return nil, err
		}
		if marked, isChanged := values[key]; len(marked) > 0 {
			return nil, NewError(ErrRefused, "commit %s is already reverted by undoing another of the listed commits; leave it out", target.Dot)
		} else if !isChanged && !revert.IsZero() {
			return nil, NewError(ErrRefused, "commit %s is already reverted, by commit %s; revert that one to undo it", target.Dot, revert)
		}
		values[key] = binary.AppendUvarint(nil, uint64(target.Clock))
		for _, setting := range target.Settings {
			if strings.HasPrefix(setting.Key, RevertKeyPrefix) {
				if values[setting.Key] = nil; len(setting.Value) == 0 {
					values[setting.Key] = revertedValue
				}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		settings = append(settings, commit.Setting{Key: key, Value: values[key]})
	}
	return settings, nil
}

// targetSet holds the commits to revert, each with the private commits that it has merged.
type targetSet map[causal.Dot]MergedOrigins

// contains reports whether a target is or has merged the commit dot.
func (s targetSet) contains(dot causal.Dot) bool {
	if _, isTarget := s[dot]; isTarget {
		return true
	}
	for _, origins := range s {
		if origins.contains(dot) {
			return true
		}
	}
	return false
}

// planRevert adds the inverse schema changes to transaction, and returns the plan for the rows.
func planRevert(ctx context.Context, transaction *store.Transaction, targets []commit.Commit, chunks []changeset.Chunk) (_ *changeset.Plan, err error) {
	view := transaction.GetView()
	check := dropCheck{view, targetSet{}, chunks, map[keptObject]bool{}}
	for index := range targets {
		if check.targets[targets[index].Dot], err = readOwnOrigins(&targets[index].Header); err != nil {
			return nil, err
		}
	}
	copySources, err := revertSchema(transaction, targets, check)
	if err != nil {
		return nil, err
	}
	ancestry := newAncestryCache(ctx, view, targets)
	set := changeset.ChangeSet{
		Kind: commit.KindRevert, Chunks: chunks, Tables: transaction.GetCatalog().Tables,
		PrecedesOperation: func(stamp merge.Stamp, header *commit.Header) (bool, error) {
			if stamp.Clock >= header.Clock {
				return false, nil
			}
			isConcurrent, err := ancestry.isConcurrent(stamp.Dot, header.Dot)
			return !isConcurrent, err
		},
		NewEditor: func(id commit.TableID) changeset.Editor {
			editor := newRevertEditor(view.GetCatalog().Tables[id], transaction.GetCatalog().Tables[id], check)
			editor.target.IsConcurrent, editor.target.DeletesCopies = ancestry.isConcurrent, copySources[id] != nil
			editor.target.IsKnownAncestor = ancestry.isKnownAncestor
			editor.target.HasRecord = func(birthKey string) (bool, error) { return hasRecord(view, id, birthKey) }
			return editor
		},
	}
	// Undoing a restore reopens the foreign_key conflicts of the children that it had served.
	if !slices.ContainsFunc(targets, func(target commit.Commit) bool { return target.Kind != commit.KindResolution }) {
		set.MinChildClock = targets[len(targets)-1].Clock
	}
	return set.BuildPlan(ctx, view)
}

// hasRecord uses a reader of its own, because a read by that of the editor would invalidate the record being edited.
func hasRecord(view *store.View, table commit.TableID, birthKey string) (bool, error) {
	rows := view.NewRowReader(table)
	stored, err := rows.GetRow([]byte(birthKey))
	isFound := err == nil && len(stored.Versions) > 0
	return isFound, errors.Join(err, rows.Close())
}

// revertEditor inverts the operations on a record, which are newest first.
type revertEditor struct {
	table *schema.Table
	// dropped lists the columns that the revert itself drops. A write to one would only open a conflict.
	dropped   []commit.ColumnID
	operation commit.Operation
	target    merge.RevertTarget
}

func newRevertEditor(before, after *schema.Table, check dropCheck) *revertEditor {
	editor := &revertEditor{table: after}
	editor.target.IsOwnOrigin = func(origin causal.Dot) bool { return check.targets[editor.target.Dot].contains(origin) }
	for _, column := range listDroppedColumns(before, after) {
		if !check.contested[keptObject{after.ID, column.ID}] {
			editor.dropped = append(editor.dropped, column.ID)
		}
	}
	return editor
}

func (e *revertEditor) EditRecord(planner *merge.Planner, changed *changeset.Row, stored *merge.Record, rows *store.RowReader) error {
	var timeline merge.Timeline // read only if a history record is not inline
	readTimeline := func() error {
		records, err := rows.GetHistory(changed.Key, stored)
		timeline = merge.NewTimeline(stored, records)
		planner.SetHistory(records)
		return err
	}
	if stored.History.HasArchive {
		if err := readTimeline(); err != nil {
			return err
		}
	}
	for index := range changed.Operations {
		if separated := changed.Operations[index].Separated; separated != nil {
			target := e.target
			e.target.Stamp, target.Effect = separated.Stamp, *separated
			if err := planner.Revert(&target); err != nil {
				return classifyContentError(err, e.table)
			}
			continue
		}
		if err := changed.Operations[index].Decode(&e.operation); err != nil {
			return err
		}
		if changed.Operations[index].Header.Kind == commit.KindRevert && slices.ContainsFunc(e.operation.Writes, e.isPendingInDropped) {
			if err := readTimeline(); err != nil {
				return err
			}
			e.omitRewrittenValues(timeline.ReadRemovedRow(changed.Operations[index].Header.Dot))
		}
		e.operation.Supersedes = slices.DeleteFunc(e.operation.Supersedes, func(reference commit.Reference) bool {
			return slices.Contains(e.dropped, reference.Column.GetOwner())
		})
		if stamp := merge.GetStamp(changed.Operations[index].Header); !e.target.LoadInline(stored, &e.operation, stamp) {
			if timeline.GetRow() == nil {
				if err := readTimeline(); err != nil {
					return err
				}
			}
			if err := timeline.LoadEffect(&e.target.Effect, &e.operation, stamp); err != nil {
				return classifyContentError(err, e.table)
			}
		}
		if err := planner.Revert(&e.target); err != nil {
			return classifyContentError(err, e.table)
		}
	}
	return nil
}

func (e *revertEditor) isPendingInDropped(write commit.Write) bool {
	return write.Priority == commit.Pending && slices.Contains(e.dropped, write.Column)
}

// omitRewrittenValues leaves in place each hidden value of a dropped column that the operation, which superseded removed, only wrote again.
// No prior value takes its place, so its conflict would end.
func (e *revertEditor) omitRewrittenValues(removed *merge.Record) {
	var rewritten []commit.ColumnID
	for _, write := range e.operation.Writes {
		if e.isPendingInDropped(write) && slices.ContainsFunc(removed.GetRegister(write.Column), func(version merge.Version) bool { return version.GetOrigin() == write.Origin }) {
			rewritten = append(rewritten, write.Column)
		}
	}
	e.operation.Writes = slices.DeleteFunc(e.operation.Writes, func(write commit.Write) bool { return slices.Contains(rewritten, write.Column) })
}

func (*revertEditor) Close() error { return nil }
