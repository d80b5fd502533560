package entropy

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"

	"meshdb/internal/base/wire"
)

// maxDescriptorBytes is the length of a descriptor's flags and four varints.
const maxDescriptorBytes = 41

// Reader reads a stream written by a Writer. The first failure is sticky and later reads return
// arbitrary values within their bounds, so a decoder checks HasFailed once per record.
type Reader struct {
	isPlain      bool
	descriptors  wire.Reader // in a plain stream, the varints
	tokenStreams wire.Reader
	literals     wire.Reader
	bits         bitReader
	failed       bool

	states     []seriesState
	tokens     []byte // of every series read so far
	tokenLimit int
	scratch    fse.Scratch
	huffman    huff0.Scratch
}

type seriesState struct {
	base, previous      int64
	step, shortCount    uint64
	nextToken, endToken uint32
	shortWidth          uint8
	hasDeltas           bool
}

var readerPool = sync.Pool{New: func() any { return new(Reader) }}

// NewReader consumes one stream from input and returns its Reader, which Finish releases. The stream may
// hold at most valueLimit integers, which must be below 1<<31, and byteLimit bytes of byte strings.
func NewReader(input *wire.Reader, valueLimit, byteLimit int) *Reader {
	r := readerPool.Get().(*Reader)
	r.states, r.tokens, r.tokenLimit = append(r.states[:0], seriesState{}), r.tokens[:0], valueLimit
	switch input.ReadUint8() {
	case streamPlain:
		r.isPlain, r.descriptors = true, wire.NewReader(input.ReadBytes())
		r.bits.reset(nil)
	case streamPacked:
		r.isPlain, r.descriptors = false, wire.NewReader(ReadBlock(input, min(valueLimit, MaxSeriesCount)*maxDescriptorBytes))
		r.tokenStreams = wire.NewReader(input.ReadBytes())
		r.bits.reset(input.ReadBytes())
	default:
		r.isPlain = true
		input.Fail()
	}
	r.literals = wire.NewReader(ReadBlock(input, byteLimit))
	r.failed = input.Err() != nil
	return r
}

// ReadInteger reads the next integer of series.
func (r *Reader) ReadInteger(series *Series) int64 {
	if series.index == 0 {
		if r.isPlain {
			return r.descriptors.ReadVarint()
		}
		r.openSeries(series)
	}
	state := &r.states[series.index]
	var offset uint64
	if state.nextToken < state.endToken {
		token := r.tokens[state.nextToken]
		state.nextToken++
		width := uint(tokenBitCounts[token]) % 64
		offset = tokenOffsets[token] | r.bits.peekBits(r.bits.position)&(1<<width-1)
		r.bits.position += width
	} else {
		field, width := r.bits.peekBits(r.bits.position), uint(state.shortWidth)%64
		offset = field & (1<<width - 1)
		_, isShort := bits.Sub64(offset, state.shortCount, 0) // arithmetic, because a branch would be unpredictable
		offset += (offset - state.shortCount + field>>width&1) & (isShort - 1)
		r.bits.position += width + 1 - uint(isShort)
	}
	number := state.base + int64(offset*state.step)
	if state.hasDeltas {
		number = state.previous + DecodeZigzag(number)
		state.previous = number
	}
	return number
}

// readIndexes fills indexes with the low 32 bits of the next integers of series.
func (r *Reader) readIndexes(series *Series, indexes []uint32) {
	if len(indexes) > 0 && series.index == 0 && !r.isPlain {
		r.openSeries(series)
	}
	state := &r.states[series.index]
	if state.hasDeltas || state.step != 1 || int(state.endToken-state.nextToken) < len(indexes) {
		for index := range indexes {
			indexes[index] = uint32(r.ReadInteger(series))
		}
		return
	}
	position, base := r.bits.position, uint64(state.base)
	for index, token := range r.tokens[state.nextToken:][:len(indexes)] {
		width := uint(tokenBitCounts[token]) % 64
		indexes[index] = uint32(base + tokenOffsets[token] + r.bits.peekBits(position)&(1<<width-1))
		position += width
	}
	r.bits.position, state.nextToken = position, state.nextToken+uint32(len(indexes))
}

// openSeries reads the descriptor and the tokens of a series at its first use.
func (r *Reader) openSeries(series *Series) {
	if len(r.states) > MaxSeriesCount {
		r.Fail()
		return
	}
	flags := r.descriptors.ReadUint8()
	state := seriesState{base: r.descriptors.ReadVarint(), step: 1, shortCount: math.MaxUint64}
	if flags&hasTokens != 0 {
		state.nextToken = uint32(len(r.tokens))
		r.decompressTokens(flags&hasHuffmanTokens != 0)
		state.endToken = uint32(len(r.tokens))
	} else if span := r.descriptors.ReadUvarint(); span > 0 {
		shortWidth, shortCount := getTruncatedBinary(span)
		state.shortWidth, state.shortCount = uint8(shortWidth), shortCount
	} else if flags == 0 && uint64(state.base) < math.MaxInt32 {
		series.constant = uint32(state.base) + 1
	}
	if flags&hasDeltas != 0 {
		state.previous, state.hasDeltas = r.descriptors.ReadVarint(), true
	}
	if flags&hasStep != 0 {
		state.step = r.descriptors.ReadUvarint()
	}
	if flags >= flagLimit {
		r.Fail()
	}
	series.index = int32(len(r.states))
	r.states = append(r.states, state)
}

func (r *Reader) decompressTokens(isHuffman bool) {
	if r.HasFailed() {
		return
	}
	tokens, err := r.decompressStream(r.tokenStreams.ReadBytes(), isHuffman)
	if err != nil || len(r.tokens)+len(tokens) > r.tokenLimit {
		r.Fail()
		return
	}
	r.tokens = append(r.tokens, tokens...)
}

func (r *Reader) decompressStream(stream []byte, isHuffman bool) ([]byte, error) {
	if !isHuffman {
		r.scratch.DecompressLimit = r.tokenLimit - len(r.tokens) + 1
		return fse.Decompress(stream, &r.scratch)
	}
	input := wire.NewReader(stream)
	tokenCount := input.ReadNumber(huff0.BlockSizeMax)
	table, codes, err := huff0.ReadTable(input.Remaining(), &r.huffman)
	if err != nil {
		return nil, err
	}
	r.tokens = slices.Grow(r.tokens, tokenCount)
	return table.Decoder().Decompress4X(r.tokens[len(r.tokens):][:0:tokenCount], codes)
}

// ReadCount reads the next integer of series, and fails unless it is between 0 and limit, inclusive.
// It returns 0 on failure.
func (r *Reader) ReadCount(series *Series, limit int) int {
	count := int64(series.constant) - 1
	if count < 0 {
		count = r.ReadInteger(series)
	}
	if count < 0 || count > int64(limit) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadSigned reads a difference written by WriteSigned.
func (r *Reader) ReadSigned(series *Series) int64 { return DecodeZigzag(r.ReadInteger(series)) }

// ReadBytes reads a byte string written by WriteBytes. The result may alias the stream.
func (r *Reader) ReadBytes(lengths *Series) []byte {
	return r.literals.ReadFixed(r.ReadCount(lengths, len(r.literals.Remaining())))
}

// Fail marks the stream as malformed.
func (r *Reader) Fail() { r.failed = true }

// HasFailed reports whether any read failed.
func (r *Reader) HasFailed() bool { return r.failed || r.descriptors.Err() != nil }

// Finish returns wire.ErrMalformed if any read failed or the stream was not consumed exactly. The Reader
// must not be used afterwards.
func (r *Reader) Finish() error {
	isExact := !r.failed && (r.bits.position+7)/8 == r.bits.length &&
		r.descriptors.Finish() == nil && r.tokenStreams.Finish() == nil && r.literals.Finish() == nil
	r.descriptors, r.tokenStreams, r.literals = wire.Reader{}, wire.Reader{}, wire.Reader{}
	readerPool.Put(r)
	if !isExact {
		return wire.ErrMalformed
	}
	return nil
}
