package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/commitlog"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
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
	Commit        causal.Dot // zero after a dry run, or if the transaction had no net effect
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
	local, err := t.buildCommit(options)
	if err == nil {
		err = t.markReferences(local)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return CommitResult{}, err
	}
	t.contendedRows = local.expected
	header, s := &local.commit.Header, t.store
	local.result.RowCount = header.OperationCount
	switch {
	case header.OperationCount == 0 && len(local.changes) == 0 && len(header.Settings) == 0:
		// A write of the values that the snapshot showed is still a write: it must not be acknowledged if
		// the row has other values by now.
		current := s.AcquireView()
		defer current.Release()
		err = local.validateRows(current)
	case commitlog.GetWeight([]commit.Commit{local.commit}) > s.options.MaxGroupedRowCount || len(local.changes) > 0 ||
		options.DryRun || options.Inspect != nil || header.OperationCount > 1 && local.rowBytes > maxGroupedRowBytes:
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
	t.pending.writes, t.pending.intents = new(btree.Map[string, []byte]), intentMap{} // the merge can reuse their memory
	return t.store.commitAsMergeJob(ctx, local)
}

// buildCommit turns the write set into operations, by comparing it with the transaction's snapshot.
func (t *Transaction) buildCommit(options CommitOptions) (*localCommit, error) {
	local := &localCommit{options: options, changes: t.pending.changes, base: t.view, expected: kv.Layer{}, isSerial: t.mode != modeConcurrent}
	maps.Copy(local.expected, t.pending.expected)
	local.commit.Header = commit.Header{
		Kind: options.Kind, Author: options.Author, Message: options.Message,
		Settings: options.Settings, OperationCount: t.pending.operationCount,
	}
	// The operations are about as large as the write set, and append would copy a large body five times over.
	local.commit.Body = slices.Grow(t.pending.operations, t.pending.byteCount-len(t.pending.operations))
	if len(local.changes) > 0 {
		local.commit.Schema = schema.EncodeChanges(local.changes)
		if options.Kind == commit.KindWrite {
			local.commit.Kind = commit.KindSchema
		}
	}
	builder := operationBuilder{local: local, catalog: t.pending.catalog, intents: t.pending.intents}
	var err error
	for _, kind := range []byte{kindLock, kv.KindRow} {
		t.pending.writes.Ascend(string(kind), func(fullKey string, values []byte) bool {
			if fullKey[0] != kind || err != nil {
				return false
			}
			err = builder.addRow([]byte(fullKey), values)
			return true
		})
		if finishErr := builder.finishTable(); err == nil {
			err = finishErr
		}
	}
	return local, err
}

// operationBuilder receives a write set's rows in key order.
type operationBuilder struct {
	local   *localCommit
	catalog *schema.Catalog
	intents intentMap
	// isInsertOnly makes addRow fail with errRowIsShown for a row that the snapshot shows.
	isInsertOnly bool

	table      *schema.Table
	rows       *RowReader
	expected   *kv.Run
	projection merge.Projection
	operation  commit.Operation
	after      []value.Value
}

var errRowIsShown = errors.New("the table already has the row")

func (b *operationBuilder) addRow(fullKey, encodedValues []byte) error {
	tableID, key := commit.TableID(binary.BigEndian.Uint64(fullKey[1:])), fullKey[kv.SpacePrefixLength:]
	if b.table == nil || b.table.ID != tableID {
		if err := b.finishTable(); err != nil {
			return err
		}
		b.table, b.rows, b.expected = b.catalog.Tables[tableID], b.local.base.NewRowReader(tableID), new(kv.Run)
	}
	if fullKey[0] == kindLock && encodedValues != nil {
		b.expected.Add(key, encodedValues)
		return nil
	}
	row, err := b.rows.GetRow(key)
	if err != nil {
		return err
	} else if b.isInsertOnly && row.IsShown() {
		return errRowIsShown
	}
	var fingerprint [8]byte
	binary.BigEndian.PutUint64(fingerprint[:], row.GetFingerprint())
	b.expected.Add(key, fingerprint[:])
	if fullKey[0] == kindLock {
		return nil
	}
	before, err := b.projection.GetValues(b.table, key, row)
	if err != nil {
		return kv.MarkCorrupt(err)
	}
	var after []value.Value
	if encodedValues != nil {
		b.after = splitValues(b.after[:0], encodedValues, before)
		after = b.after
	}
	intent := b.intents.get(tableID, key)
	if intent.movedFrom != nil {
		sources := b.local.base.NewRowReader(tableID)
		defer sources.Close()
		if intent.Source, err = sources.GetRow(intent.movedFrom); err != nil {
			return err
		}
	}
	if intent.BuildWrite(&b.operation, b.table, row, before, after) {
		b.operation.Table, b.operation.Key = tableID, key
		b.local.commit.Body = commit.AppendOperation(b.local.commit.Body, &b.operation)
		b.local.commit.OperationCount++
		for _, shown := range before {
			b.local.rowBytes += len(shown)
		}
	}
	return nil
}

func (b *operationBuilder) finishTable() error {
	if b.table == nil {
		return nil
	}
	target := kv.GetRowSpace(b.table.ID)
	if locked := b.local.expected[target]; locked != nil {
		b.expected = kv.CombineRuns(append(slices.Clip(locked), b.expected)...)
	}
	b.local.expected[target], b.table = kv.SortedRuns{b.expected}, nil
	return b.rows.Close()
}
