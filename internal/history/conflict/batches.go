package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/history"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// The draft of a row takes about 3 kB, and its operation 50 bytes. So a large selection is drafted in batches, of which only the
// operations remain. Two batches are independent unless one loads a row that the other writes. Such batches are drafted again
// together. For restores, see chooseBatchSize.

const (
	// batchBytesPerConflict divides store.Options.MaxRequestBytes into the size of a batch. It leaves room for wide rows and cascades.
	batchBytesPerConflict = 64 << 10
	// selectedConflictBytes is the memory that a conflict takes until the commit, beside its key and its operation.
	selectedConflictBytes = 512
	maxListedRowCount     = 100
	fewerConflictsAdvice  = "resolve fewer conflicts at once, by table, kind, commit or a list of IDs"
)

// selectedConflict is an openConflict without room for its detail.
type selectedConflict struct {
	store.Conflict
	change *schema.Conflict
}

func (c *selectedConflict) expand() *openConflict {
	return &openConflict{Conflict: c.Conflict, change: c.change}
}

// getGroup returns what the conflict's resolution is most likely to share with others: a parent, a UNIQUE value or its row.
func (c *selectedConflict) getGroup() (commit.TableID, []byte) {
	switch {
	case c.change != nil:
		return 0, nil
	case c.Kind == merge.ConflictForeignKey:
		return cmp.Or(getForeignKey(&c.Conflict).Parent, c.Table).ID, c.ConstraintValue
	case c.Kind == merge.ConflictUnique:
		return c.Table.ID, c.ConstraintValue
	}
	return c.Table.ID, c.RowKey
}

// splitBatches returns indexes of selected. Each batch keeps the order of selected, and has whole groups.
func splitBatches(selected []selectedConflict, batchSize int) (batches [][]int) {
	compareGroups := func(left, right int) int {
		leftTable, leftKey := selected[left].getGroup()
		rightTable, rightKey := selected[right].getGroup()
		return cmp.Or(cmp.Compare(leftTable, rightTable), bytes.Compare(leftKey, rightKey))
	}
	indexes := make([]int, len(selected))
	for index := range indexes {
		indexes[index] = index
	}
	for slices.SortFunc(indexes, compareGroups); len(indexes) > 0; {
		end := min(batchSize, len(indexes))
		for end < len(indexes) && compareGroups(indexes[end-1], indexes[end]) == 0 {
			end++
		}
		slices.Sort(indexes[:end])
		batches, indexes = append(batches, indexes[:end]), indexes[end:]
	}
	return batches
}

// batchPlan is what the attempts at a resolution have learned. It only grows, so the attempts end.
type batchPlan struct {
	// jointBatches holds the indexes of the batches that are drafted together.
	jointBatches  map[int]bool
	skippedIDs    map[string]bool
	skippedRows   []history.RowName
	rowsWithSkips map[tableRowID]bool
	hasChanged    bool
}

// jointBatchIndex stands for all of batchPlan.jointBatches.
const jointBatchIndex = -1

// resolveSelected locks the rows that it writes, because a resolution is direct: it would otherwise
// displace a local write that the resolver had not seen.
func resolveSelected(
	ctx context.Context, target *store.Store, request Request, selectConflicts func(*reader) ([]selectedConflict, error),
) (result Result, err error) {
	if !request.Action.IsKnown() {
		return result, history.NewError(history.ErrInvalidInput, "unknown action %q: expected keep, choose, restore, delete, separate or combine", request.Action)
	}
	if err := target.CheckFullNode("the action " + string(request.Action)); err != nil && request.Action == ActionSeparate {
		return result, err
	}
	defer func() {
		if request.Action == ActionRestore && errors.Is(err, history.ErrRefused) && target.GetOptions().IsScoped {
			err = fmt.Errorf("%w; %w", err, target.CheckFullNode("restoring a row that was deleted before the last sync"))
		}
	}()
	request.excludeViewGrants(target)
	plan := batchPlan{jointBatches: map[int]bool{}, skippedIDs: map[string]bool{}, rowsWithSkips: map[tableRowID]bool{}, hasChanged: true}
	for plan.hasChanged && err == nil {
		err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
			plan.hasChanged = false
			attempt := batchAttempt{
				batchPlan: &plan, current: newResolution(ctx, transaction, request), rowUses: map[uint64]rowUse{},
				memory: history.NewMemoryCharge(transaction.GetView(), fewerConflictsAdvice),
			}
			defer func() { attempt.current.close() }()
			selected, err := selectConflicts(attempt.current.reader)
			if err == nil {
				err = attempt.resolveBatches(selected)
			}
			if err == nil && !plan.hasChanged {
				result, err = attempt.commitOperations()
				result.SeparatedKey, result.SharedEdits = attempt.current.separatedKey, attempt.current.sharedEdits
			}
			return err
		})
	}
	if err != nil {
		return Result{}, request.omitUnreadableKey(err)
	}
	return request.omitUnreadableRows(result), nil
}

// batchAttempt is one attempt at a resolution's commit.
type batchAttempt struct {
	*batchPlan
	current *resolution
	// rowUses is keyed by a hash of the row. A collision only joins two batches.
	rowUses       map[uint64]rowUse
	memory        history.MemoryCharge // of the operations
	resolvedCount int
}

type rowUse struct {
	batchIndex int32
	isWritten  bool
}

func (a *batchAttempt) resolveBatches(selected []selectedConflict) error {
	if expected := a.current.request.ExpectedCount; expected != 0 && expected != len(selected) {
		return newChangedCountError(len(selected), expected)
	}
	if err := a.current.chooseListings(selected); err != nil {
		return err
	} else if err := a.current.checkAttributedCount(len(selected)); err != nil {
		return err
	}
	a.current.rowsWithSkips = maps.Clone(a.rowsWithSkips)
	var joint []int
	for batchIndex, batch := range splitBatches(selected, a.chooseBatchSize(selected)) {
		if a.jointBatches[batchIndex] {
			joint = append(joint, batch...)
		} else if err := a.resolveBatch(batchIndex, selected, batch); err != nil {
			return err
		}
	}
	if slices.Sort(joint); len(joint) == 0 {
		return nil
	}
	return a.resolveBatch(jointBatchIndex, selected, joint)
}

// chooseBatchSize does not divide a restore that follows foreign keys. What returns with a row then depends on the other rows
// that return, even on those that it does not load.
func (a *batchAttempt) chooseBatchSize(selected []selectedConflict) int {
	view := a.current.view
	for index := 0; index < len(selected) && a.current.request.Action == ActionRestore; index++ {
		if table := selected[index].Table; table != nil && (index == 0 || table != selected[index-1].Table) &&
			len(table.ForeignKeys)+len(table.ReferencedBy)+len(view.GetCatalog().ListFormerReferences(table)) > 0 {
			return len(selected)
		}
	}
	return max(1, view.Store.GetOptions().MaxRequestBytes/batchBytesPerConflict)
}

// resolveBatch adds the operations for the conflicts at indexes to the transaction, and releases their drafts.
func (a *batchAttempt) resolveBatch(batchIndex int, selected []selectedConflict, indexes []int) error {
	var batch []*openConflict
	for _, index := range indexes {
		if open := selected[index].expand(); len(a.skippedIDs) == 0 || !a.skippedIDs[open.getID()] {
			batch = append(batch, open)
		}
	}
	finished := a.current
	if err := finished.resolveConflicts(batch); err != nil {
		return err
	}
	a.skipConflicts(finished.changed)
	a.resolvedCount, finished.changed = a.resolvedCount+len(batch), nil
	byteCount, err := finished.addOperations(func(table commit.TableID, key []byte, isWritten bool) {
		a.recordRowUse(xxhash.Sum64(key)^uint64(table), rowUse{int32(batchIndex), isWritten})
	})
	finished.close()
	next := newResolution(finished.ctx, finished.transaction, finished.request)
	next.allowedConflicts, next.acceptedDrops = finished.allowedConflicts, finished.acceptedDrops
	next.affirmedRowCount, next.unseenCheck, next.suppressions = finished.affirmedRowCount, finished.unseenCheck, finished.suppressions
	next.separatedKey, next.sharedEdits = finished.separatedKey, finished.sharedEdits
	a.current = next
	const operationCopyCount = 4 // in the transaction while it grows, the log entry and the written rows
	return cmp.Or(err, a.memory.AddBytes(operationCopyCount*byteCount))
}

func (a *batchAttempt) recordRowUse(rowHash uint64, use rowUse) {
	if earlier, isUsed := a.rowUses[rowHash]; !isUsed || earlier.batchIndex == use.batchIndex {
		a.rowUses[rowHash] = rowUse{use.batchIndex, use.isWritten || earlier.isWritten}
	} else if earlier.isWritten || use.isWritten {
		a.jointBatches[int(earlier.batchIndex)], a.jointBatches[int(use.batchIndex)], a.hasChanged = true, true, true
	}
}

func (p *batchPlan) skipConflicts(changed []*openConflict) {
	for _, open := range changed {
		if !p.skippedIDs[open.getID()] && len(p.skippedRows) < maxListedRowCount {
			p.skippedRows = append(p.skippedRows, open.name)
		}
		if p.skippedIDs[open.getID()], p.hasChanged = true, true; open.change == nil {
			p.rowsWithSkips[tableRowID{open.Table.ID, open.GetRowID()}] = true
		}
	}
}

func (a *batchAttempt) commitOperations() (Result, error) {
	r := a.current
	if r.request.DryRun && r.request.isCountedByPreview() && r.request.filter != nil {
		if err := r.request.getViewer().RecordListing(r.view, newCountReceipt(r.view, listingCount{Filter: r.request.filter})); err != nil {
			return Result{}, err
		}
	}
	// The readers must not outlive the transaction's view.
	r.close()
	a.rowUses = nil
	committed, err := r.request.Commit(r.ctx, r.transaction, commit.KindResolution, nil, r.allowedConflicts)
	if broken := (*store.ConstraintError)(nil); errors.As(err, &broken) {
		return Result{}, describeViolation(r.view.Store, &r.request, &broken.Conflict)
	}
	committed.RowCount -= r.affirmedRowCount
	return Result{
		CommitResult: committed, ResolvedCount: a.resolvedCount, SkippedCount: len(a.skippedIDs), SkippedRows: a.skippedRows,
		JoinedCount: r.joinedCount, JoinedRows: r.joinedRows,
	}, err
}
