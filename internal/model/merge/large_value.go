package merge

import (
	"encoding/binary"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// A stored row keeps its large values apart, so that an edit or a scan of its other columns does not move them:
//
//	separated row = flags (1 byte), count, version index..., row
//
// The listed versions of the row hold NULL.
const flagHasLargeValues = 1 << 4

// minLargeValueBytes is the size of a Pebble block: a larger value costs a read of its own in any case.
const minLargeValueBytes = 16 << 10

// UnreadValue replaces a large value that stays where it is stored. AppendSeparated treats it like that value.
var UnreadValue = value.FromBytes(make([]byte, minLargeValueBytes))

// HasLargeValuesEncoding reports whether an encoded row, which can be empty, is a separated row.
func HasLargeValuesEncoding(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]&flagHasLargeValues != 0
}

// AppendSeparated is Append without the large values. It appends their versions to large, which is empty.
func (r *Record) AppendSeparated(buffer []byte, large []Version) ([]byte, []Version) {
	var indexes []int
	for index := range r.Versions {
		if version := &r.Versions[index]; len(version.Value) >= minLargeValueBytes && version.Column != commit.PresenceColumn && version.Column != commit.KeyColumn {
			indexes, large = append(indexes, index), append(large, *version)
			version.Value = value.Null
		}
	}
	if indexes == nil {
		return r.Append(buffer), large
	}
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, 0), uint64(len(indexes)))
	for _, index := range indexes {
		buffer = binary.AppendUvarint(buffer, uint64(index))
	}
	rowStart := len(buffer)
	buffer = r.Append(buffer)
	buffer[start] = buffer[rowStart] | flagHasLargeValues
	for ordinal, index := range indexes {
		r.Versions[index] = large[ordinal]
	}
	return buffer, large
}

// DecodeSeparated is Decode for the result of AppendSeparated. It calls load for each version whose value is apart.
func (r *Record) DecodeSeparated(encoded []byte, load func(*Version) error) error {
	if !HasLargeValuesEncoding(encoded) {
		return r.Decode(encoded)
	}
	forwarding, encoded := SplitForwarding(encoded)
	reader := wire.NewReader(encoded)
	reader.ReadUint8()
	indexes := reader
	for count := reader.ReadCount(); count > 0; count-- {
		reader.SkipUvarint()
	}
	if err := r.Decode(reader.Remaining()); err != nil {
		return err
	}
	r.Forwarding = forwarding
	for count := indexes.ReadCount(); count > 0; count-- {
		if index := indexes.ReadUvarint(); indexes.Err() != nil || index >= uint64(len(r.Versions)) {
			indexes.Fail()
		} else if err := load(&r.Versions[index]); err != nil {
			return err
		}
	}
	return indexes.Err()
}

// NeedsColumn reports whether the result of Read can depend on the values of column.
func (r *ValueReader) NeedsColumn(column commit.ColumnID) bool {
	position := r.table.GetPosition(column)
	return position >= 0 && (r.isSelected[position] || r.table.Columns[position].Group != "")
}
