package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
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

	table             *schema.Table
	rows              *RowReader
	expected          *kv.Run
	projection        merge.Projection
	operation         commit.Operation
	after             []value.Value
	computedPositions []int
	copies            copyMarker
}

var errRowIsShown = errors.New("the table already has the row")

func (b *operationBuilder) addWriteSet() error {
	writes := b.transaction.pending.writes
	for _, kind := range []byte{kindLock, kv.KindRow} {
		for _, target := range writes.ListSpaces(kind) {
			for key, values := range writes.Iterate(target) {
				if err := b.addRow(target, key, values); err != nil {
					return err
				}
			}
			if err := b.finishTable(); err != nil {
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
	if err = errors.Join(err, b.finishTable()); err != nil || b.local.spilled == nil {
		return err
	}
	err = b.local.spillBody()
	b.local.commit.Body, b.local.commit.Omitted = nil, &b.local.spilled.OmittedBody
	return err
}

func (b *operationBuilder) addRow(target kv.Space, key, encodedValues []byte) error {
	tableID, pending := commit.TableID(target.ID), &b.transaction.pending
	if b.table == nil || b.table.ID != tableID {
		if err := b.finishTable(); err != nil {
			return err
		}
		b.table, b.rows, b.expected = pending.catalog.Tables[tableID], b.local.base.NewRowReader(tableID), new(kv.Run)
		b.copies = copyMarker{Transaction: b.transaction}
	}
	if err := b.limitMemory(); err != nil {
		return err
	}
	if target.Kind == kindLock && len(encodedValues) > len(readLockMarker) {
		b.expected.Add(key, encodedValues)
		return nil
	}
	row, err := b.rows.GetRow(key)
	if err != nil {
		return err
	} else if b.isInsertOnly && row.IsVisible() {
		return errRowIsShown
	}
	var fingerprint [8]byte
	binary.BigEndian.PutUint64(fingerprint[:], row.GetFingerprint())
	b.expected.Add(key, fingerprint[:])
	if target.Kind == kindLock {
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
	intent := pending.intents.get(tableID, key)
	b.computedPositions = appendComputedPositions(b.computedPositions[:0], pending.writes, tableID, key)
	if before == nil && b.transaction.hasGeneratedKey(tableID, after) {
		b.computedPositions = appendInsertMark(b.computedPositions, b.table)
	}
	intent.ComputedPositions = b.computedPositions
	if intent.movedFrom != nil {
		sources := b.local.base.NewRowReader(tableID)
		defer sources.Close()
		intent.SourceKey, intent.Key = intent.movedFrom, key
		if intent.Source, err = sources.GetRow(intent.movedFrom); err != nil {
			return err
		}
		if err := b.local.keepMovedConflicts(b.table, intent.Source, intent.movedFrom, key); err != nil {
			return err
		}
	}
	if intent.BuildWrite(&b.operation, b.table, row, before, after) {
		b.operation.Table, b.operation.Key = tableID, key
		if _, err := b.copies.markOperation(&b.operation); err != nil {
			return err
		}
		b.markDetachments(before, after)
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
	target, inMemory := kv.GetRowSpace(b.table.ID), b.local.expected.inMemory
	if locked := inMemory[target]; locked != nil {
		b.expected, inMemory[target] = kv.CombineRuns(append(slices.Clip(locked), b.expected)...), nil
	}
	inMemory.AddRun(target, b.expected)
	b.table = nil
	b.copies.close()
	return b.rows.Close()
}
