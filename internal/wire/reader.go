// Package wire reads and writes the varint-based primitives shared by the disk and network formats.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or holds an impossible length.
var ErrMalformed = errors.New("malformed encoding")

// Reader consumes a byte slice. The first failure is sticky: later reads return zero values, so a
// decoder checks Err once at the end. Returned slices alias the input.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or input remains.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		return ErrMalformed
	}
	return r.Err()
}

// Remaining returns the unread input without consuming it.
func (r *Reader) Remaining() []byte { return r.data }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if len(r.data) == 0 {
		r.Fail()
		return 0
	}
	result := r.data[0]
	r.data = r.data[1:]
	return result
}

// ReadUint64 reads eight big-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if len(r.data) < 8 {
		r.Fail()
		return 0
	}
	result := binary.BigEndian.Uint64(r.data)
	r.data = r.data[8:]
	return result
}

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		result := r.data[0]
		r.data = r.data[1:]
		return uint64(result)
	}
	result, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return result
}

// SkipUvarint is ReadUvarint without a result, and without its check for overflow.
func (r *Reader) SkipUvarint() {
	for i, encoded := range r.data {
		if encoded < 0x80 {
			r.data = r.data[i+1:]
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
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadFixed reads exactly length bytes. A negative length fails.
func (r *Reader) ReadFixed(length int) []byte {
	if uint(length) > uint(len(r.data)) {
		r.Fail()
		return nil
	}
	result := r.data[:length:length]
	r.data = r.data[length:]
	return result
}

// ReadBytes reads a byte string written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// ReadString reads a copy of a byte string written by AppendBytes.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// AppendBytes appends data with a varint length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}
