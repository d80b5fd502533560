package entropy

import (
	"sync"

	"github.com/klauspost/compress/fse"

	"meshdb/internal/wire"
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
}

type seriesState struct {
	coding
	shortCount          uint64
	nextToken, endToken uint32
	shortWidth          uint8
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
	case streamPacked:
		r.isPlain, r.descriptors = false, wire.NewReader(ReadBlock(input, min(valueLimit, MaxSeriesCount)*maxDescriptorBytes))
		r.tokenStreams, r.bits = wire.NewReader(input.ReadBytes()), bitReader{data: input.ReadBytes()}
	default:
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
		smallestOffset, extraBitCount := expandToken(r.tokens[state.nextToken])
		state.nextToken++
		offset = smallestOffset | r.bits.peekBits()&(1<<(extraBitCount%64)-1)
		r.bits.position += extraBitCount
	} else if state.span > 0 {
		field, width := r.bits.peekBits(), uint(state.shortWidth%64)
		offset = field & (1<<width - 1)
		var longCount uint64 // 1 for a long code; arithmetic, because a branch would be unpredictable
		if offset >= state.shortCount {
			longCount = 1
		}
		offset += (offset - state.shortCount + field>>width&1) & -longCount
		r.bits.position += width + uint(longCount)
	}
	number := state.base + int64(offset*state.step)
	if state.flags&hasDeltas != 0 {
		number = state.previous + decodeZigzag(number)
		state.previous = number
	}
	return number
}

// openSeries reads the descriptor and the tokens of a series at its first use.
func (r *Reader) openSeries(series *Series) {
	if len(r.states) > MaxSeriesCount {
		r.Fail()
		return
	}
	state := seriesState{coding: coding{flags: r.descriptors.ReadUint8(), base: r.descriptors.ReadVarint(), step: 1}}
	if state.flags&hasTokens != 0 {
		state.nextToken = uint32(len(r.tokens))
		r.decompressTokens()
		state.endToken = uint32(len(r.tokens))
	} else if state.span = r.descriptors.ReadUvarint(); state.span > 0 {
		shortWidth, shortCount := getTruncatedBinary(state.span)
		state.shortWidth, state.shortCount = uint8(shortWidth), shortCount
	}
	if state.flags&hasDeltas != 0 {
		state.previous = r.descriptors.ReadVarint()
	}
	if state.flags&hasStep != 0 {
		state.step = r.descriptors.ReadUvarint()
	}
	if state.flags >= flagLimit {
		r.Fail()
	}
	series.index = int32(len(r.states))
	r.states = append(r.states, state)
}

func (r *Reader) decompressTokens() {
	if r.HasFailed() {
		return
	}
	r.scratch.DecompressLimit = r.tokenLimit - len(r.tokens) + 1
	tokens, err := fse.Decompress(r.tokenStreams.ReadBytes(), &r.scratch)
	if err != nil || len(r.tokens)+len(tokens) > r.tokenLimit {
		r.Fail()
		return
	}
	r.tokens = append(r.tokens, tokens...)
}

// ReadCount reads the next integer of series, and fails unless it is between 0 and limit, inclusive.
// It returns 0 on failure.
func (r *Reader) ReadCount(series *Series, limit int) int {
	count := r.ReadInteger(series)
	if count < 0 || count > int64(limit) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadSigned reads a difference written by WriteSigned.
func (r *Reader) ReadSigned(series *Series) int64 { return decodeZigzag(r.ReadInteger(series)) }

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
	isExact := !r.failed && (r.bits.position+7)/8 == uint(len(r.bits.data)) &&
		r.descriptors.Finish() == nil && r.tokenStreams.Finish() == nil && r.literals.Finish() == nil
	r.descriptors, r.tokenStreams, r.literals, r.bits = wire.Reader{}, wire.Reader{}, wire.Reader{}, bitReader{}
	readerPool.Put(r)
	if !isExact {
		return wire.ErrMalformed
	}
	return nil
}
