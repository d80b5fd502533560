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

// bitReader reads what a bitWriter wrote. Bits past the end of data are zero.
type bitReader struct {
	data     []byte
	position uint
}

// peekBits returns the next 64 bits without consuming them.
func (r *bitReader) peekBits() uint64 {
	const windowLength = 9
	window := r.data[min(r.position/8, uint(len(r.data))):]
	if len(window) < windowLength {
		var padded [windowLength]byte
		copy(padded[:], window)
		window = padded[:]
	}
	shift := r.position % 8
	return binary.LittleEndian.Uint64(window)>>shift | uint64(window[8])<<1<<(63-shift)
}
