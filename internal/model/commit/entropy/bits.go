package entropy

import "encoding/binary"

// bitWriter appends bit fields, least significant bit first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount uint // below 64
}

// writeBits appends the low width bits of field, where width is at most 64.
func (w *bitWriter) writeBits(field uint64, width uint) {
	field &= 1<<width - 1
	w.pending |= field << w.pendingCount
	if w.pendingCount += width; w.pendingCount >= 64 {
		w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)
		w.pendingCount -= 64
		w.pending = field >> (width - w.pendingCount)
	}
}

// finishBytes returns the bits, padded with zeros to a whole byte.
func (w *bitWriter) finishBytes() []byte {
	length := len(w.data) + int(w.pendingCount+7)/8
	return binary.LittleEndian.AppendUint64(w.data, w.pending)[:length]
}

// bitReader reads what a bitWriter wrote. Bits past the end are zero.
type bitReader struct {
	padded           []byte // length bytes, and then windowLength zeros
	length, position uint
}

const windowLength = 9

// reset copies data, so that peekBits needs no branch for its end.
func (r *bitReader) reset(data []byte) {
	*r = bitReader{padded: append(append(r.padded[:0], data...), make([]byte, windowLength)...), length: uint(len(data))}
}

// peekBits returns the 64 bits at position.
func (r *bitReader) peekBits(position uint) uint64 {
	start := min(position/8, r.length)
	window := r.padded[start : start+windowLength : start+windowLength]
	return binary.LittleEndian.Uint64(window)>>(position%8) | uint64(window[8])<<1<<(63-position%8)
}
