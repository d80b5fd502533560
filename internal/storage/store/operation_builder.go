package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/marking"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// operationBuilder receives a write set's rows in key order.
type operationBuilder struct {
	transaction  *Transaction
	local        *localCommit
	maySpillBody bool
	// isInsertOnly makes addRow fail with errRowIsShown for a row that the snapshot shows.
	isInsertOnly bool
	// mayCollide caches Store.mayCollide, and writeTime is read with it.
	mayCollide *bool
	writeTime  merge.WriteTime

	table             *schema.Table
	rows              *RowReader
	expected          *kv.Run
	projection        merge.Projection
	operation         commit.Operation
	after             []value.Value
	computedPositions []int
	copyState         copyState
	copyMarker        marking.CopyMarker
	draft             merge.Draft

	// movedOperations holds, by birth key, the encoded operations of draftMovedRows. movedKeys lists, in order, those that are not added yet.
	movedOperations map[string][]byte
	movedKeys       []string
}

var errRowIsShown = errors.New("the table already has the row")

func (b *operationBuilder) addWriteSet() error {
	writes := b.transaction.pending.writes
	for _, kind := range []byte{kindLock, kv.KindRow} {
		for _, target := range writes.ListSpaces(kind) {
			if b.startTable(commit.TableID(target.ID)); kind == kv.KindRow {
				if err := b.draftMovedRows(); err != nil {
					return err
				}
			}
			for key, values := range writes.Iterate(target) {
				if err := b.addRow(target, key, values); err != nil {
					return err
				}
			}
			if err := errors.Join(b.addMovedOperations(nil), b.finishTable()); err != nil {
				return err
			}
		}
	}
	return nil
}

// limitMemory moves the fingerprints and the operations to the transaction's file, once there are too many for a group commit.
func (b *operationBuilder) limitMemory() error {
	options, local := &b.transaction.store.options, b.local
	if len(b.expected.Entries) > options.MaxGroupedRowCount && b.expected.Measure() >= options.StepBytes/partsPerStep {
		if err := local.expected.spillRun(local.file, kv.GetRowSpace(b.table.ID), b.expected); err != nil {
			return err
		}
	}
	if b.maySpillBody && len(local.commit.Body) > options.StepBytes && local.commit.GetWeight() > options.MaxGroupedRowCount {
		return local.spillBody()
	}
	return nil
}

// finishCommit releases the builder, after the rows were added or have failed with err.
func (b *operationBuilder) finishCommit(err error) error {
	if err = errors.Join(err, b.finishTable(), b.local.terms.err); err != nil || b.local.spilled == nil {
		return err
	}
	err = b.local.spillBody()
	b.local.commit.Body, b.local.commit.Omitted = nil, &b.local.spilled.OmittedBody
	return err
}

func (b *operationBuilder) startTable(table commit.TableID) {
	b.table, b.rows, b.expected = b.transaction.pending.catalog.Tables[table], b.local.base.NewRowReader(table), new(kv.Run)
	b.copyState, b.copyMarker = b.transaction.newCopyState(), marking.CopyMarker{State: &b.copyState}
}

// addRow adds an entry of the write set. written is the row's values, or nil if it is deleted.
func (b *operationBuilder) addRow(target kv.Space, key, written []byte) error {
	if target.Kind == kindLock && len(written) > len(readLockMarker) {
		b.expected.Add(key, written)
		return b.limitMemory()
	}
	_, isMoved := b.movedOperations[string(key)]
	if err := b.addMovedOperations(key); err != nil || isMoved {
		return err
	}
	record, err := b.expectRecord(key)
	if err != nil || target.Kind == kindLock {
		return err
	}
	if b.table.IsLocal {
		return b.addLocalRow(record, key, written)
	}
	if hasChanges, err := b.buildDirectWrite(record, key, written); err != nil || !hasChanges {
		return err
	}
	b.operation.Table, b.operation.Key = b.table.ID, key
	return b.addOperation()
}

// expectRecord returns the record at key, and makes the commit fail if another changes it first.
func (b *operationBuilder) expectRecord(key []byte) (*merge.Record, error) {
	if err := b.limitMemory(); err != nil {
		return nil, err
	}
	record, err := b.rows.GetRow(key)
	if err != nil {
		return nil, err
	}
	var fingerprint [8]byte
	binary.BigEndian.PutUint64(fingerprint[:], record.GetFingerprint())
	b.expected.Add(key, fingerprint[:])
	return record, nil
}

// buildDirectWrite sets b.operation to a write for which isDirectWrite is true, or to an insert of a BulkInsert.
func (b *operationBuilder) buildDirectWrite(record *merge.Record, key, written []byte) (hasChanges bool, err error) {
	row := record.FindLiveRow(key)
	if b.isInsertOnly && (row != nil || len(record.Forwarding) > 0) {
		return false, errRowIsShown
	}
	intent := b.transaction.pending.intents.get(b.table.ID, key)
	switch {
	case written != nil && len(record.Versions) == 0:
		b.after = splitValues(b.after[:0], written, nil)
		b.getInsertIntent(key, b.after).BuildInsert(&b.operation, b.table, b.after)
		return true, nil
	case written != nil && row != nil && !intent.isRemoved && !b.transaction.pending.hasLastValues:
		before, err := b.projectRow(row)
		b.after = splitValues(b.after[:0], written, before)
		return err == nil && b.getIntent(key).BuildUpdate(&b.operation, b.table, row, before, b.after), err
	}
	if b.draft.Reset(b.table, record, commit.KindWrite); row != nil {
		b.draft.SelectRow(row.GetGeneration())
		_, err = b.draftShownRow(&b.draft, key, written, intent)
	}
	if err == nil && written != nil && (row == nil || intent.isRemoved) {
		err = b.draftInsert(&b.draft, key, written)
	}
	return b.draft.BuildOperation(&b.operation), err
}

func (b *operationBuilder) projectRow(row *merge.Row) ([]value.Value, error) {
	values, err := b.projection.GetValues(b.table, row.BirthKey, row)
	for _, shown := range values {
		b.local.rowBytes += len(shown)
	}
	return values, kv.MarkCorrupt(err)
}

// getIntent describes the write that the transaction has left at key.
func (b *operationBuilder) getIntent(key []byte) merge.Intent {
	if b.mayCollide == nil {
		b.mayCollide, b.writeTime = new(b.transaction.store.mayCollide()), b.transaction.readWriteTime(b.local.commit.Kind)
	}
	b.local.terms.view = b.local.base
	b.computedPositions = b.transaction.appendPositions(b.computedPositions[:0], getComputedSpace(b.table.ID), key)
	return merge.Intent{
		ComputedPositions: b.computedPositions, Writer: &b.local.terms, Epoch: b.transaction.predictEpoch(), MayCollide: *b.mayCollide, Time: b.writeTime,
		IsScoped: b.transaction.store.options.IsScoped, BackfilledPositions: b.transaction.appendPositions(nil, getBackfilledSpace(b.table.ID), key),
	}
}

func (b *operationBuilder) getInsertIntent(key []byte, values []value.Value) merge.Intent {
	intent := b.getIntent(key)
	intent.HasGeneratedKey = b.transaction.hasGeneratedKey(b.table.ID, values)
	return intent
}

// draftShownRow updates or deletes the selected row of draft, which the snapshot shows at key. It returns the row's values afterwards.
func (b *operationBuilder) draftShownRow(draft *merge.Draft, key, written []byte, intent keyIntent) ([]value.Value, error) {
	before, err := b.projectRow(draft.GetRow())
	if err != nil {
		return nil, err
	}
	writes, newKey := b.transaction.pending.writes, key
	if intent.movedTo != nil {
		newKey = intent.movedTo
		written, _ = writes.Get(kv.GetRowSpace(b.table.ID), newKey)
		if b.local.base.GetTableCounts(b.table.ID).Conflicts > 0 {
			err = b.local.keptConflicts.AddMoved(b.local.base.state, b.table, before, key, newKey)
		}
	} else if intent.isRemoved {
		written = nil
	}
	after, decodeErr := b.local.base.decodeWrittenRow(nil, b.table, newKey, written)
	if err = cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	if encoded, _ := writes.Get(getLastValueSpace(b.table.ID), key); encoded != nil {
		recorded := splitValues(nil, encoded, nil)
		if last, referring := recorded[:len(before)], fillNullReferences(b.table, recorded[len(before):], before); after == nil {
			draft.RecordLastValues(before, last, referring)
		} else if clearsReference(b.table, referring, after) {
			draft.RecordLastValues(before, referring, referring)
		}
	}
	if after == nil {
		draft.Remove()
	} else {
		draft.Update(b.getIntent(newKey), before, after)
	}
	return after, nil
}

func (b *operationBuilder) draftInsert(draft *merge.Draft, key, written []byte) error {
	values, err := b.local.base.decodeWrittenRow(nil, b.table, key, written)
	if err == nil {
		// A merge needs the origin of each deletion of a branch.
		draft.Insert(b.getInsertIntent(key, values), values, b.transaction.store.options.BranchName == "")
	}
	return err
}

// addOperation adds b.operation to the commit.
func (b *operationBuilder) addOperation() error {
	_, err := b.copyMarker.MarkOperation(&b.operation)
	b.local.commit.Body = commit.AppendOperation(b.local.commit.Body, &b.operation)
	b.local.commit.OperationCount++
	return err
}

func (b *operationBuilder) finishTable() error {
	if b.table == nil {
		return nil
	}
	target, inMemory := kv.GetRowSpace(b.table.ID), b.local.expected.inMemory
	if locked := inMemory[target]; locked != nil {
		b.expected, inMemory[target] = kv.CombineRuns(append(slices.Clip(locked), b.expected)...), nil
	}
	inMemory.AddRun(target, b.expected)
	b.table = nil
	b.copyState.rows.Close()
	return b.rows.Close()
}

// closeReaders releases the iterators of a table that was not finished.
func (b *operationBuilder) closeReaders() {
	if b.table != nil {
		b.copyState.rows.Close()
		_ = b.rows.Close()
	}
}
