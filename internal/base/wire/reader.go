// Package wire reads and writes the varint-based primitives shared by the disk and network formats.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports input that is truncated or holds an impossible length.
var ErrMalformed = errors.New("malformed encoding")

// Reader consumes a byte slice. The first failure is sticky: later reads return zero values, so a
// decoder checks Err once at the end. Returned slices alias the input.
type Reader struct {
	data []byte
	// offset is that of the unread input. Advancing it, unlike reslicing data, stores no pointer.
	offset int
	failed bool
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or input remains.
func (r *Reader) Finish() error {
	if r.offset < len(r.data) {
		return ErrMalformed
	}
	return r.Err()
}

// Remaining returns the unread input without consuming it.
func (r *Reader) Remaining() []byte { return r.data[r.offset:] }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if uint(r.offset) >= uint(len(r.data)) {
		r.Fail()
		return 0
	}
	result := r.data[r.offset]
	r.offset++
	return result
}

// ReadUint64 reads eight big-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if len(r.data)-r.offset < 8 {
		r.Fail()
		return 0
	}
	result := binary.BigEndian.Uint64(r.data[r.offset:])
	r.offset += 8
	return result
}

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	if data, offset := r.data, r.offset; uint(offset) < uint(len(data)) && data[offset] < 0x80 {
		r.offset++
		return uint64(data[offset])
	}
	result, length := binary.Uvarint(r.Remaining())
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.offset += length
	return result
}

// SkipUvarint is ReadUvarint without a result, and without its check for overflow.
func (r *Reader) SkipUvarint() {
	for i, encoded := range r.Remaining() {
		if encoded < 0x80 {
			r.offset += i + 1
			return
		}
	}
	r.Fail()
}

// ReadVarint reads a zigzag-encoded signed varint.
func (r *Reader) ReadVarint() int64 {
	encoded := r.ReadUvarint()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

// ReadNumber reads an unsigned varint, and fails if it is above limit.
func (r *Reader) ReadNumber(limit int) int {
	number := r.ReadUvarint()
	if number > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(number)
}

// ReadCount reads the length of a list whose elements take at least one byte each. It fails on a
// count above the remaining input, which bounds the caller's allocation.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)-r.offset) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadFixed reads exactly length bytes. A negative length fails.
func (r *Reader) ReadFixed(length int) []byte {
	if uint(length) > uint(len(r.data)-r.offset) {
		r.Fail()
		return nil
	}
	result := r.data[r.offset : r.offset+length : r.offset+length]
	r.offset += length
	return result
}

// ReadBytes reads a byte string written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(int(min(r.ReadUvarint(), math.MaxInt))) }

// ReadString reads a copy of a byte string written by AppendBytes.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// AppendBytes appends data with a varint length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AppendFlag appends 1 if isSet is true, and else 0.
func AppendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
