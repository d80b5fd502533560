package changeset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// Editor applies a change set to rows of one table. It is not safe for concurrent use.
type Editor interface {
	// EditRow adds the change's steps to draft, a draft of stored, which rows has just read. The steps
	// can alias the editor's buffers until the next call.
	EditRow(draft *merge.Draft, changed *Row, stored *merge.Row, rows *store.RowReader) error
	Close() error
}

// ChangeSet is a change to the rows in Chunks.
type ChangeSet struct {
	Kind   commit.Kind
	Chunks []Chunk
	// IsRefresh is true for the merge that refreshes a branch.
	IsRefresh bool
	// Tables holds the definitions after the commit's schema changes.
	Tables map[commit.TableID]*schema.Table
	// NewEditor is called concurrently.
	NewEditor func(commit.TableID) Editor
	// MinChildClock, if not zero, lets a parent be deleted under children whose reference is older.
	MinChildClock causal.Clock
	// HasSeen, unless nil, reports whether a commit of the view is known to precede the whole change. A foreign key that such a
	// commit dropped relates none of the changed rows.
	HasSeen func(causal.Dot) bool
}

// Plan is the operations of a change set on one view.
type Plan struct {
	set    *ChangeSet
	view   *store.View
	chunks []plannedChunk
	// operationBytes is the size of the rows' operations.
	operationBytes atomic.Int64
}

type plannedChunk struct {
	table *schema.Table
	rows  []plannedRow
}

type plannedRow struct {
	*Row
	table *schema.Table
	// operation is encoded, and empty if the change set leaves the row as it is.
	operation         []byte
	wasShown, isShown bool
	// removesRow is true if the operation deletes the row, repeats its deletion, or passes its key to another row.
	removesRow bool
	// writesPresence is true if the operation has a presence version, at any priority.
	writesPresence bool
	// isReplaced is true if the operation passes the key of a shown row to another, and does not move the former.
	isReplaced bool
	// isMoved is true if the row is deleted by a primary key update, and the others are as in merge.Draft.
	isMoved, isRemovalPending, isMovedRowKept bool
	limits                                    merge.ChangeLimits
	fingerprint                               uint64 // of the stored row
	// omitsLastValues is the result of merge.Draft.OmitsLastValues.
	omitsLastValues bool
	// isRepointed sets IsComputed in the operation's deletion; see markRepointedChildren.
	isRepointed bool
	// detachmentOrigins holds, by its columns, the origin of a reference that the operation sets to NULL; see separateDeletions.
	detachmentOrigins map[commit.ColumnID]causal.Dot
	// references is parallel to table.ForeignKeys: the value that the row refers to afterwards.
	// referenced and referencedAfter are parallel to table.ReferencedBy: the value by which children refer
	// to the row before the change, if it was shown then, and after it. A value is empty if it has a NULL.
	references, referenced, referencedAfter []string
	// isOlderChild is parallel to references. It is true if the change set only withdraws pending versions that a resolution gave the
	// row, and the reference is older than ChangeSet.MinChildClock.
	isOlderChild []bool
	// adopters is nil, or parallel to references. It holds the reverted commit that only made the row accept a parent, if the reference is older.
	adopters []causal.Dot
}

func (r *plannedRow) isDeleted() bool { return r.wasShown && !r.isShown }

// writesDeletion reports whether the operation deletes the row or repeats its deletion, other than by a primary key update.
func (r *plannedRow) writesDeletion() bool { return r.removesRow && !r.isShown && !r.isMoved }

// BuildPlan applies the change set to the rows of view.
func (s *ChangeSet) BuildPlan(ctx context.Context, view *store.View) (*Plan, error) {
	plan := &Plan{set: s, view: view, chunks: make([]plannedChunk, len(s.Chunks))}
	err := concurrent.RunOnAllCores(ctx, len(s.Chunks), func(index int) (err error) {
		chunk := s.Chunks[index]
		planner := plan.newRowPlanner(s.Tables[chunk.Table])
		defer planner.close(&err)
		rows := make([]plannedRow, len(chunk.Rows))
		for position := 0; position < len(rows) && err == nil; position++ {
			rows[position] = plannedRow{Row: &chunk.Rows[position], table: planner.table}
			err = planner.planRow(&rows[position])
		}
		plan.chunks[index] = plannedChunk{planner.table, rows}
		return err
	})
	if err != nil {
		return nil, err
	}
	return plan, plan.applyForeignKeys(ctx)
}

// applyForeignKeys plans again the rows whose outcome depends on their parents or children.
func (p *Plan) applyForeignKeys(ctx context.Context) (err error) {
	planners := &rowPlanners{
		ctx: ctx, plan: p, byTable: map[commit.TableID]*rowPlanner{},
		references: map[*schema.Table][]*schema.ForeignKey{}, children: map[childSearch]map[string][]*plannedRow{},
	}
	defer func() {
		for _, planner := range planners.byTable {
			planner.close(&err)
		}
	}()
	if err := p.keepRelatedRows(ctx, planners); err != nil || p.set.Kind != commit.KindMerge {
		return err
	}
	if err := p.allowLastReferences(planners); err != nil {
		return err
	}
	if err := p.separateDeletions(planners); err != nil {
		return err
	}
	if err := p.separatePendingDetachments(planners); err != nil {
		return err
	}
	if p.set.IsRefresh {
		if err := p.visitReferences(planners, p.separateRefreshedDetachments); err != nil {
			return err
		}
	}
	if err := p.visitReferences(planners, p.recordClearedReferences); err != nil {
		return err
	}
	return p.visitReferences(planners, p.keepClearedReferences)
}

// visitReferences calls visit for the results of listReferences for each planned table.
func (p *Plan) visitReferences(planners *rowPlanners, visit func(*schema.ForeignKey, *rowPlanners) error) error {
	for index, chunk := range p.chunks {
		if index > 0 && p.chunks[index-1].table == chunk.table {
			continue
		}
		for _, key := range planners.listReferences(chunk.table) {
			if err := visit(key, planners); err != nil {
				return err
			}
		}
	}
	return nil
}

// rowPlanners plans single rows of any table.
type rowPlanners struct {
	ctx     context.Context
	plan    *Plan
	byTable map[commit.TableID]*rowPlanner
	// references and children hold the results of listReferences and indexChildren.
	references map[*schema.Table][]*schema.ForeignKey
	children   map[childSearch]map[string][]*plannedRow
}

func (p *rowPlanners) getPlanner(table commit.TableID) *rowPlanner {
	if p.byTable[table] == nil {
		p.byTable[table] = p.plan.newRowPlanner(p.plan.set.Tables[table])
	}
	return p.byTable[table]
}

func (p *rowPlanners) planRow(row *plannedRow) error {
	return errors.Join(p.ctx.Err(), p.getPlanner(row.table.ID).planRow(row))
}

// HasOperations reports whether the plan changes any row.
func (p *Plan) HasOperations() bool {
	return slices.ContainsFunc(p.chunks, func(chunk plannedChunk) bool {
		return slices.ContainsFunc(chunk.rows, func(row plannedRow) bool { return len(row.operation) > 0 })
	})
}

// findRow returns the planned row at key, or nil.
func (p *Plan) findRow(table commit.TableID, key []byte) *plannedRow {
	index, _ := slices.BinarySearchFunc(p.chunks, key, func(chunk plannedChunk, key []byte) int {
		return cmp.Or(cmp.Compare(chunk.table.ID, table), bytes.Compare(chunk.rows[len(chunk.rows)-1].Key, key))
	})
	if index == len(p.chunks) || p.chunks[index].table.ID != table {
		return nil
	}
	rows := p.chunks[index].rows
	if position, found := slices.BinarySearchFunc(rows, key, func(row plannedRow, key []byte) int { return bytes.Compare(row.Key, key) }); found {
		return &rows[position]
	}
	return nil
}

// iterateRows yields the planned rows of table.
func (p *Plan) iterateRows(table commit.TableID) iter.Seq[*plannedRow] {
	return func(yield func(*plannedRow) bool) {
		for _, chunk := range p.chunks {
			for index := 0; index < len(chunk.rows) && chunk.table.ID == table; index++ {
				if !yield(&chunk.rows[index]) {
					return
				}
			}
		}
	}
}

// rowPlanner plans rows of one table.
type rowPlanner struct {
	plan       *Plan
	table      *schema.Table
	rows       *store.RowReader
	editor     Editor
	draft      merge.Draft
	operation  commit.Operation
	projection merge.Projection
	encoded    []byte
}

func (p *Plan) newRowPlanner(table *schema.Table) *rowPlanner {
	return &rowPlanner{plan: p, table: table, rows: p.view.NewRowReader(table.ID), editor: p.set.NewEditor(table.ID)}
}

func (p *rowPlanner) close(result *error) {
	*result = errors.Join(*result, p.rows.Close(), p.editor.Close())
}

func (p *rowPlanner) planRow(row *plannedRow) error {
	stored, err := p.rows.GetRow(row.Key)
	if err != nil {
		return err
	}
	p.draft.Reset(p.table, stored, p.plan.set.Kind)
	p.draft.SetLimits(row.limits)
	if err := p.editor.EditRow(&p.draft, row.Row, stored, p.rows); err != nil {
		return err
	}
	p.plan.operationBytes.Add(-int64(len(row.operation)))
	row.wasShown, row.isShown, row.operation, row.removesRow = stored.IsShown(), p.draft.GetRow().IsShown(), nil, false
	row.isMoved, row.isRemovalPending = isMove(p.draft.GetRow()), row.wasShown && p.draft.IsRemovalPending()
	row.isReplaced = row.wasShown && row.isShown && p.draft.GetRow().GetGeneration() != stored.GetGeneration() &&
		p.draft.GetRow().Versions[0].GetOwnMove() == nil
	row.isMovedRowKept, row.omitsLastValues, row.writesPresence = p.draft.IsMovedRowKept(), p.draft.OmitsLastValues(), false
	if p.draft.BuildOperation(&p.operation) {
		highest := p.operation.Writes[0]
		row.writesPresence = highest.Column == commit.PresenceColumn
		row.removesRow = !row.isShown && row.writesPresence && highest.Priority != commit.Pending ||
			p.draft.GetRow().GetGeneration() != stored.GetGeneration()
		row.fingerprint = stored.GetFingerprint()
		if row.isRepointed && row.writesDeletion() {
			p.operation.Writes[0].IsComputed = true
		}
		for index := 0; index < len(p.operation.Writes) && row.detachmentOrigins != nil; index++ {
			if write := &p.operation.Writes[index]; write.Value.IsNull() && write.Origin.IsZero() {
				write.Origin = row.detachmentOrigins[write.Column]
			}
		}
		p.operation.Table, p.operation.Key = p.table.ID, row.Key
		p.encoded = commit.AppendOperation(p.encoded[:0], &p.operation)
		if p.plan.operationBytes.Add(int64(len(p.encoded))) > int64(min(store.MaxTransactionBytes, p.plan.view.Store.GetOptions().MaxRequestBytes)) {
			return store.ErrTransactionTooLarge
		}
		row.operation = bytes.Clone(p.encoded)
	}
	return p.recordReferences(row, stored)
}

func (p *rowPlanner) recordReferences(row *plannedRow, stored *merge.Row) error {
	if len(p.table.ForeignKeys)+len(p.table.ReferencedBy) == 0 {
		return nil
	}
	after, err := p.projection.GetValues(p.table, row.Key, p.draft.GetRow())
	if after != nil {
		row.references, row.isOlderChild = make([]string, len(p.table.ForeignKeys)), make([]bool, len(p.table.ForeignKeys))
		isProposal := p.plan.set.MinChildClock != 0 && row.wasShown && row.hasOnlyProposals()
		for index, key := range p.table.ForeignKeys {
			row.references[index] = cascade.EncodeReference(key, after)
			row.isOlderChild[index] = isProposal && cascade.GetReferenceVersion(key, stored).Clock < p.plan.set.MinChildClock
		}
		if p.plan.set.Kind == commit.KindRevert && row.wasShown {
			p.recordAdopters(row, stored)
		}
		row.referencedAfter = p.encodeReferenced(after)
	}
	if row.referenced = row.referencedAfter; err == nil && row.wasShown && len(p.table.ReferencedBy) > 0 {
		var before []value.Value
		if before, err = p.projection.GetValues(p.table, row.Key, stored); err == nil {
			row.referenced = p.encodeReferenced(before)
		}
	}
	return err
}

func (p *rowPlanner) recordAdopters(row *plannedRow, stored *merge.Row) {
	if len(p.table.ForeignKeys) == 0 || !stored.HasReferenceMarks() {
		return
	}
	if adoption := row.findAdoption(); adoption != nil {
		row.adopters = make([]causal.Dot, len(p.table.ForeignKeys))
		for index, key := range p.table.ForeignKeys {
			if cascade.GetReferenceVersion(key, stored).Clock < adoption.Clock {
				row.adopters[index] = adoption.Dot
			}
		}
	}
}

func (p *rowPlanner) encodeReferenced(values []value.Value) (referenced []string) {
	keys := p.table.ReferencedBy
	referenced = slices.Grow(referenced, len(keys))
	for index, key := range keys {
		// Dozens of foreign keys can refer to one index.
		if index > 0 && haveSameTarget(key, keys[index-1]) {
			referenced = append(referenced, referenced[index-1])
		} else {
			referenced = append(referenced, cascade.EncodeReferenced(key, values))
		}
	}
	return referenced
}

// AddTo adds the operations to transaction, whose view the plan was built on, and returns them encoded.
//
// A small local commit can be applied between that view and the plan's commit. Its writes are direct, so
// they outrank the plan's, and each overlap is a conflict. Only a deletion or replacement would hide such a
// write, so those rows are locked.
func (p *Plan) AddTo(transaction *store.Transaction) (body []byte, _ error) {
	body, operationCount := make([]byte, 0, p.operationBytes.Load()), 0
	for _, chunk := range p.chunks {
		for index := range chunk.rows {
			row := &chunk.rows[index]
			if len(row.operation) > 0 {
				body, operationCount = append(body, row.operation...), operationCount+1
			}
			if row.removesRow {
				if err := transaction.LockFingerprint(row.table.ID, row.Key, row.fingerprint); err != nil {
					return nil, err
				}
			}
		}
	}
	return body, transaction.AddOperations(body, operationCount)
}

// serialAttemptCount is the number of attempts that let other rows' writers continue.
const serialAttemptCount = 3

// RetryCommit calls attempt, which commits its transaction, until it does not lose a race. A retry reserves
// the rows of the attempt before it, so it loses only if it needs others. The last attempt excludes all writers.
func RetryCommit(ctx context.Context, target *store.Store, attempt func(*store.Transaction) error) error {
	runAttempt := func(transaction *store.Transaction) error {
		defer transaction.Rollback()
		return attempt(transaction)
	}
	transaction, err := target.BeginSerial(ctx)
	for attemptCount := 1; err == nil; attemptCount++ {
		switch err = runAttempt(transaction); {
		case errors.Is(err, store.ErrTableLocked):
			transaction, err = target.BeginRetry(ctx, transaction)
			attemptCount-- // it lost no race
		case !errors.Is(err, store.ErrSerialization) || attemptCount > serialAttemptCount:
			return err
		case attemptCount < serialAttemptCount:
			transaction, err = target.BeginRetry(ctx, transaction)
		default:
			transaction, err = target.BeginExclusive(ctx)
		}
	}
	return err
}
