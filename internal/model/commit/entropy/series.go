// Package entropy compresses interleaved series of integers, and blocks of bytes.
//
// A caller assigns each integer to a Series: a context whose values have a similar distribution, such
// as one column. The Writer chooses a coding for each series from all of its values. A Reader must read
// the same series in the same order, so the stream stores no series IDs and no counts.
//
// A Reader accepts any input. It never panics, and its memory is proportional to the limit it is given.
package entropy

import "math/bits"

// Series identifies a context within one Writer or one Reader. The zero value is a new series.
type Series struct {
	index int32 // 1-based, in order of first use
	// constant is 1 plus the value, if a Reader has found that all values are the same small count.
	constant uint32
}

// GetConstant returns the value that every read of s yields, or math.MaxUint32 if none is known. Unlike a read, it is inlined.
func (s *Series) GetConstant() uint32 { return s.constant - 1 }

// MaxSeriesCount is the number of series that a Reader accepts in one stream. It bounds the Reader's state.
const MaxSeriesCount = 1 << 18

// coding maps the values of a series to bits. Each value, or its zigzag-encoded difference from the
// previous value, equals base + step*offset. An offset is coded as a token and extra bits, or else in
// truncated binary, which is optimal for a uniform distribution and takes no bits when span is 0.
type coding struct {
	flags    uint8
	previous int64
	base     int64
	step     uint64
	span     uint64 // the largest offset
}

// The flags of a coding, which say which fields its descriptor holds.
const (
	hasTokens = 1 << iota
	hasDeltas
	hasStep
	hasHuffmanTokens // instead of FSE
	flagLimit
)

// A token holds an offset below 1<<exactBits exactly, or else its bit length and the mantissaBits after
// its leading 1. The 256 tokens cover every uint64.
const (
	exactBits    = 4
	mantissaBits = 2
)

// splitOffset returns the token of offset, and the number of low bits that the token omits.
func splitOffset(offset uint64) (token uint8, extraBitCount uint) {
	if offset < 1<<exactBits {
		return uint8(offset), 0
	}
	extraBitCount = uint(bits.Len64(offset)) - 1 - mantissaBits
	return uint8(uint64(extraBitCount+1)<<mantissaBits + offset>>extraBitCount), extraBitCount
}

// tokenOffsets has the smallest offset of each token, and tokenBitCounts the number of low bits that it omits.
var tokenOffsets, tokenBitCounts = func() (offsets [256]uint64, bitCounts [256]uint8) {
	for token := range uint64(len(offsets)) {
		if offsets[token] = token; token >= 1<<exactBits {
			bitCounts[token] = uint8(token>>mantissaBits) - 2
			offsets[token] = (1<<mantissaBits | token&(1<<mantissaBits-1)) << bitCounts[token]
		}
	}
	return offsets, bitCounts
}()

// getTruncatedBinary returns the code of offsets 0 through span, which must be positive: an offset below
// shortCount takes shortWidth bits, and any other takes one more.
func getTruncatedBinary(span uint64) (shortWidth uint, shortCount uint64) {
	shortWidth = uint(bits.Len64(span)) - 1
	return shortWidth, 2<<shortWidth - span - 1
}

// EncodeZigzag maps 0, -1, 1, -2 and so on to 0, 1, 2, 3.
func EncodeZigzag(number int64) int64 { return number<<1 ^ number>>63 }

// DecodeZigzag is the inverse of EncodeZigzag.
func DecodeZigzag(number int64) int64 { return int64(uint64(number)>>1) ^ -(number & 1) }
