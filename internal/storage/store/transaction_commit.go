package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// maxGroupedRowBytes bounds the rows that a transaction of several reads, and can rewrite, under the write lock.
const maxGroupedRowBytes = 16 << 20

// CommitOptions describes a local commit.
type CommitOptions struct {
	// Kind defaults to KindWrite, or to KindSchema if the transaction changes the schema.
	Kind     commit.Kind
	Author   string
	Message  string
	Settings []commit.Setting
	// AllowedConflicts lists the kinds of constraint break that are recorded instead of refused. Update
	// and delete conflicts are always allowed.
	AllowedConflicts []merge.ConflictKind
	// IsMarked means that the operations repeat an earlier commit's, with the merge.ReferenceMarks of its author.
	IsMarked bool
	// Clock, unless it is zero, is that of the commit which the operations repeat. It must be above the clock of each commit that they
	// refer to, and can be below that of a parent.
	Clock causal.Clock
	// DryRun computes the result and commits nothing.
	DryRun bool
	// Inspect, if set, receives the commit's effect. Its error refuses the commit.
	Inspect func(CommitEffect) error
}

// AllConstraintConflicts lists the kinds of conflict for which a local commit is refused, in order of reporting.
// As CommitOptions.AllowedConflicts, it refuses nothing.
var AllConstraintConflicts = []merge.ConflictKind{merge.ConflictSchema, merge.ConflictUnique, merge.ConflictCheck, merge.ConflictForeignKey}

// CommitResult describes a finished transaction.
type CommitResult struct {
	Commit        causal.Dot // zero after a dry run, or if the transaction had no net effect on replicated data
	RowCount      int
	ConflictCount int // conflicts opened
}

// Commit ends the transaction. When it returns nil, the commit is durable and visible; otherwise nothing
// was committed. It fails with ErrSerialization or a *ConstraintError if validation does.
func (t *Transaction) Commit(ctx context.Context, options CommitOptions) (CommitResult, error) {
	defer t.Rollback()
	if !t.HasChanges() && len(options.Settings) == 0 {
		return CommitResult{}, nil
	}
	if len(t.pending.changes) > 0 && options.Kind == commit.KindWrite {
		if err := t.addSchemaOperations(); err != nil {
			return CommitResult{}, err
		}
	}
	if err := t.deleteStaleCopies(options.Kind); err != nil {
		return CommitResult{}, err
	}
	local, err := t.buildCommit(options)
	if err == nil {
		err = t.separateLocalTables(local)
	}
	if err == nil && local.isReplicated() {
		local.commit.Settings = append(local.commit.Settings, t.pending.annotations...)
	}
	if err == nil {
		err = local.checkScope()
	}
	if err == nil {
		err = t.markOperations(local)
	}
	if err == nil {
		err = t.pinLazyValues(ctx, local)
	}
	if err == nil {
		err = cmp.Or(local.splitMovedCollisions(), local.recordOwners())
	}
	if options.Kind != commit.KindWrite {
		err = cmp.Or(t.checkEpochReads(), err)
	}
	if err = cmp.Or(err, t.file.Err(), ctx.Err()); err != nil {
		return CommitResult{}, err
	}
	t.contendedRows = new(local.expected)
	s := t.store
	weight, isSpilled := 0, local.expected.spilled != nil
	for _, part := range local.listParts() {
		local.result.RowCount += part.commit.OperationCount
		weight, isSpilled = weight+commitlog.GetWeight([]commit.Commit{part.commit}), isSpilled || part.spilled != nil
	}
	switch {
	case !local.isReplicated() && local.unreplicated == nil:
		// A write of the values that the snapshot showed is still a write: it must not be acknowledged if
		// the row has other values by now.
		current := s.AcquireView()
		defer current.Release()
		err = local.validateRows(current)
	case weight > s.options.MaxGroupedRowCount || len(local.changes) > 0 || isSpilled || t.evaluatesAtCommit ||
		options.DryRun || options.Inspect != nil || local.result.RowCount > 1 && local.rowBytes > maxGroupedRowBytes:
		err = t.commitLarge(ctx, local)
	default:
		// Only the fold knows the size of the rows of AddOperations.
		if err = t.commitSmall(local); errors.Is(err, derive.ErrRowsExceedMemory) {
			err = t.commitLarge(ctx, local)
		}
	}
	if err != nil {
		return CommitResult{}, err
	}
	return local.result, nil
}

func (t *Transaction) commitSmall(local *localCommit) error {
	if t.mode != modeExclusive {
		t.store.exclusiveGate.RLock()
		defer t.store.exclusiveGate.RUnlock()
	}
	return t.store.commitInGroup(local)
}

func (t *Transaction) commitLarge(ctx context.Context, local *localCommit) error {
	if t.mode == modeConcurrent {
		if err := t.store.mergeLock.acquire(ctx); err != nil {
			return err
		}
		defer t.store.mergeLock.release()
	}
	t.pending.writes, t.pending.intents = t.newWriteSet(), intentMap{} // the merge can reuse their memory
	return t.store.commitAsMergeJob(ctx, local)
}

// buildCommit turns the write set into operations, by comparing it with the transaction's snapshot.
func (t *Transaction) buildCommit(options CommitOptions) (*localCommit, error) {
	if err := t.store.GetCommitRefusal(); err != nil {
		return nil, err
	}
	local := &localCommit{
		options: options, changes: t.pending.changes, base: t.view, earlierHeads: t.earlierHeads, isSerial: t.mode != modeConcurrent,
		file: &t.file, spilled: t.pending.spilled, expected: t.pending.expected.clone(), keptConflicts: slices.Clip(t.pending.keptConflicts),
	}
	local.commit.Header = commit.Header{
		Kind: options.Kind, Author: options.Author, Message: options.Message,
		Settings: slices.Concat(options.Settings, t.pending.settings), OperationCount: t.pending.operationCount,
	}
	// The operations are about as large as the write set, and append would copy a large body five times over.
	local.commit.Body = slices.Grow(t.pending.operations, min(t.pending.byteCount-len(t.pending.operations), t.store.options.StepBytes))
	if len(local.changes) > 0 {
		local.commit.Schema = schema.EncodeChanges(local.changes)
		if options.Kind == commit.KindWrite {
			local.commit.Kind = commit.KindSchema
		}
	}
	// The operations of AddOperations are not sorted.
	builder := operationBuilder{transaction: t, local: local, maySpillBody: len(t.pending.operations) == 0}
	defer builder.closeReaders() // after a panic
	return local, builder.finishCommit(builder.addWriteSet())
}
