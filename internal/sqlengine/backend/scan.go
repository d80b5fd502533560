package backend

import (
	"bytes"
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/schema"
	"meshdb/internal/store"
	"meshdb/internal/value"
)

// partition is the only partition of a scan, and the iterator that yields it.
type partition struct {
	lookup sql.IndexLookup // empty for a whole table
	isDone bool
}

func (p *partition) Key() []byte              { return nil }
func (p *partition) Close(*sql.Context) error { return nil }

func (p *partition) Next(*sql.Context) (sql.Partition, error) {
	if p.isDone {
		return nil, io.EOF
	}
	p.isDone = true
	return p, nil
}

func (t *table) Partitions(*sql.Context) (sql.PartitionIter, error) { return &partition{}, nil }

func (t *table) LookupPartitions(_ *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	return &partition{lookup: lookup}, nil
}

func (t *table) PartitionRows(ctx *sql.Context, scanned sql.Partition) (_ sql.RowIter, err error) {
	rows := &rowIterator{table: t, index: t.definition.Primary, transaction: getTransaction(ctx)}
	if rows.transaction.Statement.LocksRows {
		rows.source, err = rows.transaction.openForWrite(ctx, t.branchName)
	} else {
		rows.source, err = rows.transaction.open(ctx, t.branchName)
	}
	if err != nil {
		return nil, err
	}
	rows.reader = rows.source.Transaction
	if lookup := scanned.(*partition).lookup; lookup.IsEmpty() {
		rows.remaining = []keyRange{{}}
	} else if union, isUnion := lookup.Index.(*unionIndex); isUnion {
		if rows.remaining, err = union.findKeys(ctx, *rows, lookup.IsReverse); err != nil {
			return nil, err
		}
	} else {
		index := lookup.Index.(*Index)
		rows.index, rows.remaining = index.definition, index.getKeyRanges(ctx, lookup)
	}
	if len(rows.remaining) > 1 && !rows.transaction.Statement.IsQuery {
		// An UPDATE must not meet a row again in a later range into which it has moved the row.
		if rows.reader, err = rows.source.Freeze(t.definition, rows.index); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// rowIterator returns the rows in a list of key ranges.
type rowIterator struct {
	table       *table
	index       *schema.Index
	transaction *Transaction
	source      *source
	reader      store.Reader

	remaining []keyRange
	current   keyRange
	cursor    *store.Iterator
}

func (r *rowIterator) Next(*sql.Context) (sql.Row, error) {
	for {
		key, values, err := r.readNext()
		if err != nil {
			return nil, err
		}
		if values == nil || !r.matchesWholeValues(values) {
			continue
		}
		if r.transaction.Statement.LocksRows {
			if err := r.source.Lock(r.table.definition.ID, key); err != nil {
				return nil, err
			}
		}
		return r.table.decodeRow(values)
	}
}

// readNext returns the next row, or nil values after a step that found none.
func (r *rowIterator) readNext() (key []byte, values []value.Value, err error) {
	if r.cursor != nil {
		if r.cursor.Next() {
			return r.cursor.GetKey(), r.cursor.GetValues(), nil
		}
		return nil, nil, r.Close(nil)
	}
	if len(r.remaining) == 0 {
		return nil, nil, io.EOF
	}
	definition := r.table.definition
	r.current, r.remaining = r.remaining[0], r.remaining[1:]
	if r.current.isPoint && r.index == definition.Primary {
		values, err = r.reader.Get(definition, r.current.Lower)
		return r.current.Lower, values, err
	}
	if r.cursor, err = r.reader.Scan(definition, r.index, r.current.KeyRange); err == nil {
		r.transaction.cursors[r] = struct{}{}
	}
	return nil, nil, err
}

func (r *rowIterator) matchesWholeValues(values []value.Value) bool {
	for ordinal, expected := range r.current.wholeValues {
		position := r.index.Positions[ordinal]
		if !bytes.Equal(r.table.definition.Columns[position].Type.AppendKey(nil, values[position]), expected) {
			return false
		}
	}
	return true
}

func (r *rowIterator) Close(*sql.Context) error {
	cursor := r.cursor
	if r.cursor = nil; cursor == nil {
		return nil
	}
	delete(r.transaction.cursors, r)
	return cursor.Close()
}
