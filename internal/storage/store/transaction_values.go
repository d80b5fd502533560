package store

import (
	"bytes"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// A row of the write set is its concatenated values. A partial row starts with unchangedTag, and has that byte in place
// of each value that the snapshot shows, so that a large transaction holds only what it changes.
const (
	unchangedTag = 0xff
	// A partial row costs a read of the snapshot, so only a row of minPartialRowBytes in a write set of
	// minPartialWriteSetBytes becomes one.
	minPartialRowBytes      = 512
	minPartialWriteSetBytes = 1 << 20
)

var unchangedValue = value.Value{unchangedTag}

func isPartialRow(written []byte) bool { return len(written) > 0 && written[0] == unchangedTag }

// encodeWrittenRow returns the write set's form of values, which it can modify.
func (t *Transaction) encodeWrittenRow(table *schema.Table, key []byte, values []value.Value) ([]byte, error) {
	byteCount := 0
	for _, written := range values {
		byteCount += len(written)
	}
	if byteCount >= minPartialRowBytes && t.pending.byteCount >= minPartialWriteSetBytes {
		shown, err := t.readValues(table, key)
		if err != nil {
			return nil, err
		}
		for position := range shown {
			if bytes.Equal(shown[position], values[position]) {
				values[position] = unchangedValue
			}
		}
		if shown != nil {
			values = slices.Insert(values, 0, unchangedValue)
		}
	}
	return slices.Concat(values...), nil
}

// decodeWrittenRow appends to values those of the write set's row at key.
func (v *View) decodeWrittenRow(values []value.Value, table *schema.Table, key, written []byte) (_ []value.Value, err error) {
	var shown []value.Value
	if isPartialRow(written) {
		if shown, err = v.readValues(table, key); err != nil {
			return nil, err
		}
	}
	return splitValues(values, written, shown), nil
}

// splitValues appends the values of a written row to values, which is empty. shown is needed only for a partial row.
func splitValues(values []value.Value, written []byte, shown []value.Value) []value.Value {
	if isPartialRow(written) {
		written = written[1:]
	}
	for reader := wire.NewReader(written); len(reader.Remaining()) > 0; {
		if reader.Remaining()[0] == unchangedTag {
			reader.ReadUint8()
			values = append(values, shown[len(values)])
		} else {
			values = append(values, value.Read(&reader))
		}
	}
	return values
}

// readValues returns the values of the row at key, or nil if no such row is shown.
func (v *View) readValues(table *schema.Table, key []byte) ([]value.Value, error) {
	stored, err := kv.GetValue(v.state.Snapshot, kv.GetRowSpace(table.ID).GetKey(key))
	if !merge.IsShownEncoding(stored) {
		return nil, err
	}
	return v.decodeValues(merge.NewValueReader(table, nil), table, key, stored, func(birthKey []byte) ([]byte, error) {
		return v.state.Get(kv.GetRowSpace(table.ID), birthKey)
	})
}

// minIteratorReadCount is the number of lookups after which a transaction keeps an iterator for each table.
const minIteratorReadCount = 32

// readValues is View.readValues.
func (t *Transaction) readValues(table *schema.Table, key []byte) ([]value.Value, error) {
	if t.readCount++; t.readCount < minIteratorReadCount {
		return t.view.readValues(table, key)
	} else if t.readers == nil {
		t.readers = map[*schema.Table]*Iterator{}
	}
	if t.readers[table] == nil {
		t.readers[table] = t.NewIterator(table, table.Primary, nil)
	}
	values, err := t.readers[table].readStoredRow(key)
	if err != nil {
		_ = t.readers[table].Close() // it would repeat err for other keys
		delete(t.readers, table)
	}
	if values == nil {
		return nil, err
	}
	return splitValues(make([]value.Value, 0, len(values)), slices.Concat(values...), nil), nil
}

// decodeValues returns the values of the row that key shows, given its stored value. It follows a merge.Forwarding with readRecord, and
// reads only the large values that decoder selects.
func (v *View) decodeValues(
	decoder *merge.ValueReader, table *schema.Table, key, stored []byte, readRecord func(birthKey []byte) ([]byte, error),
) (values []value.Value, err error) {
	var generation uint32
	forwarding, stored := merge.SplitForwarding(stored)
	if forwarding != nil {
		key, generation = forwarding.GetShownRow()
		key = bytes.Clone(key) // readRecord can move the cursor that holds it
		if stored, err = readRecord(key); err != nil {
			return nil, err
		}
	}
	if merge.HasLargeValuesEncoding(stored) {
		isNeeded := func(version *merge.Version) bool { return decoder.NeedsColumn(version.Column) }
		if stored, err = derive.InlineLargeValues(&v.state, table.ID, key, stored, isNeeded); err != nil {
			return nil, err
		}
	}
	if forwarding == nil {
		values, err = decoder.Read(key, stored)
	} else if values, err = decoder.ReadRow(key, generation, stored); values == nil && err == nil {
		err = derive.ErrBrokenForwarding
	}
	if err != nil {
		return nil, kv.MarkCorrupt(err)
	}
	return values, nil
}
