// Package value encodes SQL values for storage and replication, and as order-preserving keys.
//
// A Value is self-describing, so a commit can be decoded without a schema and a value survives a
// change of its column's type. The encoding is canonical: two values of one column type are identical
// exactly when their bytes are equal.
package value

import (
	"bytes"
	"encoding/binary"

	"meshdb/internal/base/wire"
)

// Value is one encoded SQL value: a tag byte and a payload. It is immutable.
type Value []byte

// Tag is the first byte of a Value. The numbers are part of the disk and wire formats.
type Tag = byte

// The tags, grouped by the shape of their payload.
const (
	TagNull Tag = 0 // no payload

	TagInteger  Tag = 1 // zigzag varint: every integer that fits int64, YEAR and BIT
	TagUnsigned Tag = 2 // varint: integers above the int64 range
	TagDate     Tag = 3 // zigzag varint: days since 1970-01-01
	TagSeconds  Tag = 4 // zigzag varint: a DATETIME or TIMESTAMP without a fraction, in Unix seconds
	TagDatetime Tag = 5 // zigzag varint: a DATETIME or TIMESTAMP with a fraction, in Unix microseconds
	TagDuration Tag = 6 // zigzag varint: a TIME in microseconds

	TagFloat Tag = 7 // 8 big-endian bytes of a float64
	TagUUID  Tag = 8 // 16 bytes: text in the lowercase 8-4-4-4-12 form, which never uses TagText

	TagText     Tag = 9  // varint length and UTF-8: strings, and ENUM and SET by label
	TagBytes    Tag = 10 // varint length and bytes
	TagDecimal  Tag = 11 // varint length and MySQL's text
	TagJSON     Tag = 12 // varint length and normalized JSON text
	TagGeometry Tag = 13 // varint length and MySQL's SRID-prefixed WKB

	TagReference Tag = 14 // a constant varint length and a Reference
)

// Null is SQL NULL.
var Null = Value{TagNull}

// IsNull reports whether v is SQL NULL.
func (v Value) IsNull() bool { return v[0] == TagNull }

// GetLength returns the length of the value at the start of data, or -1 if it is malformed.
func GetLength(data []byte) int {
	if len(data) == 0 {
		return -1
	}
	length := 1
	switch tag := data[0]; {
	case tag == TagNull:
	case tag == TagFloat:
		length += 8
	case tag == TagUUID:
		length += 16
	case tag > TagGeometry && !bytes.HasPrefix(data, ReferencePrefix):
		return -1
	default:
		number, numberLength := binary.Uvarint(data[1:])
		if numberLength <= 0 {
			return -1
		}
		length += numberLength
		if tag >= TagText {
			length += int(min(number, uint64(len(data))))
		}
	}
	if length > len(data) {
		return -1
	}
	return length
}

// Read reads one value, which aliases the reader's input.
func Read(reader *wire.Reader) Value { return reader.ReadFixed(GetLength(reader.Remaining())) }

// FromInteger encodes an integer.
func FromInteger(number int64) Value { return binary.AppendVarint(Value{TagInteger}, number) }

// FromBytes encodes a binary string.
func FromBytes(data []byte) Value { return wire.AppendBytes(Value{TagBytes}, data) }

// GetPayload returns the bytes after the length prefix of a value whose tag is TagText or above.
func (v Value) GetPayload() []byte {
	_, prefixLength := binary.Uvarint(v[1:])
	return v[1+prefixLength:]
}
