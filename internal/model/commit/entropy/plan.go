package entropy

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"

	"meshdb/internal/base/wire"
)

// Estimated overheads, in bits, that a coding must recover to be chosen.
const (
	tokenStreamBits = 56 // an FSE stream's length, table header and final states
	tokenEntryBits  = 6  // each token in an FSE table
	deltaStartBits  = 32 // the first value, in the descriptor
)

// Huffman codes decode several times as fast as FSE. A long series uses them if they are at most 2% longer.
const (
	minHuffmanTokenCount = 2048
	huffmanLossDivisor   = 50
)

// deltaSampleLength is the number of values from which a planner decides whether deltas are shorter.
const deltaSampleLength = 1024

// planner chooses the coding of each series, and writes its descriptor and tokens.
type planner struct {
	descriptors  []byte
	tokenStreams []byte

	deltas  []int64
	tokens  []byte
	scratch fse.Scratch
	huffman huff0.Scratch
}

// planSeries returns the coding of values, which it overwrites.
func (p *planner) planSeries(values []int64) coding {
	var result coding
	if p.prefersDeltas(values) {
		result.flags, result.previous = hasDeltas, values[0]
		convertToDeltas(values)
	}
	result.convertToOffsets(values)
	if _, usesTokens := estimateBits(values, 0, result.span); usesTokens {
		if stream, flags := p.compressTokens(values); flags != 0 {
			result.flags |= flags
			p.tokenStreams = wire.AppendBytes(p.tokenStreams, stream)
		}
	}
	p.descriptors = binary.AppendVarint(append(p.descriptors, result.flags), result.base)
	if result.flags&hasTokens == 0 {
		p.descriptors = binary.AppendUvarint(p.descriptors, result.span)
	}
	if result.flags&hasDeltas != 0 {
		p.descriptors = binary.AppendVarint(p.descriptors, result.previous)
	}
	if result.flags&hasStep != 0 {
		p.descriptors = binary.AppendUvarint(p.descriptors, result.step)
	}
	return result
}

// prefersDeltas compares both codings on a sample from the middle of values.
func (p *planner) prefersDeltas(values []int64) bool {
	sampleLength := min(len(values), deltaSampleLength)
	sample := values[(len(values)-sampleLength)/2:][:sampleLength]
	estimateSample := func(sample []int64) float64 {
		base := slices.Min(sample)
		bitCount, _ := estimateBits(sample, base, uint64(slices.Max(sample)-base))
		return bitCount
	}
	directBits := estimateSample(sample)
	if directBits <= deltaStartBits {
		return false
	}
	p.deltas = append(p.deltas[:0], sample...)
	convertToDeltas(p.deltas)
	return estimateSample(p.deltas)+deltaStartBits < directBits
}

func convertToDeltas(values []int64) {
	previous := values[0]
	for index, number := range values {
		values[index], previous = EncodeZigzag(number-previous), number
	}
}

// convertToOffsets sets the base, step and span of c, and replaces each value by its offset.
func (c *coding) convertToOffsets(values []int64) {
	c.base = slices.Min(values)
	for index := range values {
		values[index] -= c.base
		offset := uint64(values[index])
		c.span = max(c.span, offset)
		for c.step != 1 && offset != 0 { // Euclid's algorithm
			c.step, offset = offset, c.step%offset
		}
	}
	if c.step > 1 {
		c.flags |= hasStep
		c.span /= c.step
		for index, offset := range values {
			values[index] = int64(uint64(offset) / c.step)
		}
	}
}

// estimateBits returns the length of the shorter coding of values, and whether it is the one with tokens.
func estimateBits(values []int64, base int64, span uint64) (bitCount float64, usesTokens bool) {
	valueCount := float64(len(values))
	uniformBits := valueCount * math.Log2(float64(span)+1)
	if uniformBits <= tokenStreamBits {
		return uniformBits, false
	}
	var histogram [256]uint32
	var extraBits uint
	for _, number := range values {
		token, extraBitCount := splitOffset(uint64(number - base))
		histogram[token]++
		extraBits += extraBitCount
	}
	tokenBits := tokenStreamBits + float64(extraBits) + float64(bits.Len64(span))
	lastToken, _ := splitOffset(span)
	for _, count := range histogram[:int(lastToken)+1] {
		if count > 0 {
			tokenBits += tokenEntryBits + float64(count)*math.Log2(valueCount/float64(count))
		}
	}
	return min(uniformBits, tokenBits), tokenBits < uniformBits
}

// compressTokens returns the stream of the tokens of offsets and its flags, which are 0 if it would be no shorter.
func (p *planner) compressTokens(offsets []int64) (stream []byte, flags uint8) {
	p.tokens = slices.Grow(p.tokens[:0], len(offsets))[:len(offsets)]
	for index, offset := range offsets {
		p.tokens[index], _ = splitOffset(uint64(offset))
	}
	stream, err := fse.Compress(p.tokens, &p.scratch)
	if err != nil {
		return nil, 0
	}
	if len(p.tokens) >= minHuffmanTokenCount {
		p.huffman.Reuse = huff0.ReusePolicyNone
		if huffman, _, err := huff0.Compress4X(p.tokens, &p.huffman); err == nil && len(huffman) <= len(stream)+len(stream)/huffmanLossDivisor {
			return append(binary.AppendUvarint(nil, uint64(len(p.tokens))), huffman...), hasTokens | hasHuffmanTokens
		}
	}
	return stream, hasTokens
}
