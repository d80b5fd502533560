package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
	"meshdb/internal/wire"
)

const (
	// The blocks of a bulk insert double in size from minInsertBlockBytes to maxInsertBlockBytes.
	minInsertBlockBytes = 4 << 10
	maxInsertBlockBytes = 4 << 20
	// operationOverheadBytes estimates what an insert's operation takes besides its key, its values and a byte per column.
	operationOverheadBytes = 20
)

// BulkInsert inserts rows into one table, as the only change of a transaction. Unlike Transaction.Put, it holds
// them without pointers and sorts them once, and the transaction's reads do not see them.
type BulkInsert struct {
	transaction *Transaction
	table       *schema.Table
	blocks      [][]byte // of rows: key (bytes), concatenated values (bytes), number
	rows        []insertedRow
	key, values []byte

	// After Finish, numbers is parallel to the operations in body.
	body    []byte
	numbers []int
}

type insertedRow struct {
	keyPrefix          uint64
	blockIndex, offset uint32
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
	return &BulkInsert{transaction: t, table: table}
}

// Add adds a row, whose number is above that of the previous one. It computes the generated columns in values.
func (b *BulkInsert) Add(number int, values []value.Value) error {
	b.table.ComputeGenerated(values)
	b.key, b.values = b.table.AppendKey(b.key[:0], b.table.Primary, values), b.values[:0]
	for _, added := range values {
		b.values = append(b.values, added...)
	}
	if err := b.transaction.addBytes(len(b.key) + len(b.values)); err != nil {
		return err
	}
	last, length := len(b.blocks)-1, len(b.key)+len(b.values)+3*binary.MaxVarintLen64
	if last < 0 || length > cap(b.blocks[last])-len(b.blocks[last]) {
		capacity := min(max(b.transaction.pending.byteCount, minInsertBlockBytes), maxInsertBlockBytes)
		last, b.blocks = last+1, append(b.blocks, make([]byte, 0, max(capacity, length)))
	}
	b.rows = append(b.rows, insertedRow{kv.GetSortPrefix(b.key), uint32(last), uint32(len(b.blocks[last]))})
	b.blocks[last] = binary.AppendUvarint(wire.AppendBytes(wire.AppendBytes(b.blocks[last], b.key), b.values), uint64(number))
	return nil
}

func (b *BulkInsert) readRow(row insertedRow) (key, values []byte, number int) {
	reader := wire.NewReader(b.blocks[row.blockIndex][row.offset:])
	return reader.ReadBytes(), reader.ReadBytes(), int(reader.ReadUvarint())
}

func (b *BulkInsert) compareRows(left, right insertedRow) int {
	if left.keyPrefix != right.keyPrefix {
		return cmp.Compare(left.keyPrefix, right.keyPrefix)
	}
	leftKey, _, leftNumber := b.readRow(left)
	rightKey, _, rightNumber := b.readRow(right)
	return cmp.Or(bytes.Compare(leftKey, rightKey), cmp.Compare(leftNumber, rightNumber))
}

// Finish adds the rows to the transaction, or returns the *DuplicateKeyError with the lowest number.
func (b *BulkInsert) Finish() error {
	slices.SortFunc(b.rows, b.compareRows)
	pending := &b.transaction.pending
	local := &localCommit{base: b.transaction.view, expected: kv.Layer{}}
	local.commit.Body = make([]byte, 0, pending.byteCount+len(b.rows)*(operationOverheadBytes+len(b.table.Columns)))
	builder := operationBuilder{local: local, catalog: pending.catalog, isInsertOnly: true}
	if err := errors.Join(b.buildOperations(&builder), builder.finishTable()); err != nil {
		return err
	}
	b.blocks, b.rows, b.body = nil, nil, local.commit.Body
	pending.operations, pending.operationCount, pending.byteCount = b.body, len(b.numbers), len(b.body)
	pending.expected = local.expected
	return nil
}

func (b *BulkInsert) buildOperations(builder *operationBuilder) error {
	var earliest *DuplicateKeyError
	var previousKey, fullKey []byte
	b.numbers = make([]int, 0, len(b.rows))
	for index, row := range b.rows {
		key, values, number := b.readRow(row)
		duplicate := DuplicateKeyError{Number: number}
		if index > 0 && bytes.Equal(key, previousKey) {
			duplicate.EarlierNumber = b.numbers[len(b.numbers)-1]
		} else {
			previousKey, fullKey, b.numbers = key, kv.GetRowSpace(b.table.ID).AppendKey(fullKey[:0], key), append(b.numbers, number)
			err := builder.addRow(fullKey, values)
			if duplicate.IsInTable = errors.Is(err, errRowIsShown); err == nil {
				continue
			} else if !duplicate.IsInTable {
				return err
			}
		}
		if earliest == nil || number < earliest.Number {
			duplicate.Values = splitValues(nil, values, nil)
			earliest = new(duplicate)
		}
	}
	if earliest != nil {
		return earliest
	}
	return nil
}

// ScanRows calls visit for each row of a finished insert, also after its transaction has ended. The arguments
// are valid during the call.
func (b *BulkInsert) ScanRows(visit func(number int, key []byte, values []value.Value)) error {
	var row merge.Row
	var projection merge.Projection
	numbers := b.numbers
	for operation, err := range commit.ReadOperations(b.body) {
		if err != nil {
			return err
		}
		row.Reset()
		row.Apply(operation, merge.Stamp{})
		values, err := projection.GetValues(b.table, operation.Key, &row)
		if err != nil {
			return err
		}
		visit(numbers[0], operation.Key, values)
		numbers = numbers[1:]
	}
	return nil
}
