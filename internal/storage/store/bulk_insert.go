package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// BulkInsert inserts rows into one table, as the only change of a transaction. Unlike Transaction.Put, it sorts
// them through a file, and the transaction's reads do not see them.
type BulkInsert struct {
	transaction *Transaction
	table       *schema.Table
	rows        *extsort.Sorter // key -> number, concatenated values
	rowCount    int
	key, values []byte

	// After Finish, numbers is parallel to the operations of built.
	built   *localCommit
	numbers []int
}

// DuplicateKeyError reports a row of a BulkInsert whose primary key is taken.
type DuplicateKeyError struct {
	Number int
	Values []value.Value
	// IsInTable is false if the key is that of the row with EarlierNumber.
	IsInTable     bool
	EarlierNumber int
}

func (e *DuplicateKeyError) Error() string {
	return fmt.Sprintf("row %d has a duplicate primary key", e.Number)
}

// NewBulkInsert starts a bulk insert in a transaction without changes.
func (t *Transaction) NewBulkInsert(table *schema.Table) *BulkInsert {
	rows := t.store.database.NewRecordSorter(t.store.options.StepBytes)
	t.unlock = append(t.unlock, rows.Close)
	t.evaluatesAtCommit = len(table.Checks) > 0 || slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return column.Generated.IsSet() })
	return &BulkInsert{transaction: t, table: table, rows: rows}
}

// Add adds a row, whose number is above that of the previous one. It computes the generated columns in values.
func (b *BulkInsert) Add(ctx context.Context, number int, values []value.Value) error {
	if b.table.ComputeGeneratedContext(ctx, values); ctx.Err() != nil {
		return ctx.Err()
	}
	values, err := b.transaction.storeLazyValues(b.table, nil, values)
	if err != nil {
		return err
	}
	b.key, b.values = b.table.AppendKey(b.key[:0], b.table.Primary, values), binary.AppendUvarint(b.values[:0], uint64(number))
	numberBytes := len(b.values)
	for _, added := range values {
		b.values = append(b.values, added...)
	}
	if err := b.transaction.addBytes(len(b.key) + len(b.values) - numberBytes); err != nil {
		return err
	}
	b.rowCount++
	return b.rows.AddRecord(b.key, b.values)
}

// Finish adds the rows to the transaction, or returns the *DuplicateKeyError with the lowest number.
func (b *BulkInsert) Finish() error {
	defer b.rows.Close()
	t := b.transaction
	b.built = &localCommit{base: t.view, file: &t.file, expected: expectedRows{inMemory: kv.Layer{}}}
	b.built.commit.Body = make([]byte, 0, min(2*t.pending.byteCount, t.store.options.StepBytes))
	builder := operationBuilder{transaction: t, local: b.built, maySpillBody: true, isInsertOnly: true}
	builder.startTable(b.table.ID)
	if err := builder.finishCommit(b.buildOperations(&builder)); err != nil {
		return err
	}
	t.setOperations(b.built)
	t.file.Retain()
	return nil
}

// Close must follow a Finish that succeeded.
func (b *BulkInsert) Close() { b.built.file.Release() }

func (b *BulkInsert) buildOperations(builder *operationBuilder) error {
	var earliest *DuplicateKeyError
	var previousKey []byte
	b.numbers = make([]int, 0, b.rowCount)
	err := b.rows.ScanRecords(func(key, record []byte) error {
		reader := wire.NewReader(record)
		number, values := int(reader.ReadUvarint()), reader.Remaining()
		duplicate := DuplicateKeyError{Number: number}
		if previousKey != nil && bytes.Equal(key, previousKey) {
			duplicate.EarlierNumber = b.numbers[len(b.numbers)-1]
		} else {
			previousKey, b.numbers = append(previousKey[:0], key...), append(b.numbers, number)
			err := builder.addRow(kv.GetRowSpace(b.table.ID), key, values)
			if duplicate.IsInTable = errors.Is(err, errRowIsShown); !duplicate.IsInTable {
				return err
			}
		}
		if earliest == nil || number < earliest.Number {
			duplicate.Values = splitValues(nil, bytes.Clone(values), nil)
			earliest = new(duplicate)
		}
		return nil
	})
	if err == nil && earliest != nil {
		return earliest
	}
	return err
}

// ScanRows calls visit for each row of a finished insert, also after its transaction has ended. The arguments
// are valid during the call.
func (b *BulkInsert) ScanRows(visit func(number int, key []byte, values []value.Value)) error {
	var row merge.Record
	var projection merge.Projection
	numbers := b.numbers
	return b.built.scanBody(func(part *commit.Commit) error {
		for operation, err := range commit.ReadOperations(part.Body) {
			if err != nil {
				return err
			}
			row.Reset()
			row.Apply(operation, merge.Stamp{})
			values, err := projection.GetValues(b.table, operation.Key, row.SelectLastRow())
			if err != nil {
				return err
			}
			visit(numbers[0], operation.Key, values)
			numbers = numbers[1:]
		}
		return nil
	})
}
