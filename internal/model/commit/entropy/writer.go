package entropy

import (
	"encoding/binary"
	"slices"
	"sync"

	"meshdb/internal/base/wire"
)

// The first byte of a stream:
//
//	plain  = 0, varints (length-prefixed), literals (block)
//	packed = 1, descriptors (block), token streams (length-prefixed), bits (length-prefixed), literals (block)
const (
	streamPlain = iota
	streamPacked
)

// minPackedValueCount is the length below which a stream is plain varints: descriptors would cost more
// than they save, and planning takes microseconds.
const minPackedValueCount = 96

// Writer collects integers and byte strings, and encodes them when they are all known.
type Writer struct {
	values        []int64
	seriesIndexes []int32 // of each value
	seriesCount   int32
	literals      []byte

	groupedValues []int64
	cursors       []int32
	codings       []coding
	bits          []byte
	planner       planner
}

var writerPool = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter returns an empty Writer, which Finish releases.
func NewWriter() *Writer { return writerPool.Get().(*Writer) }

// Reserve makes room for valueCount integers, which saves a new Writer from growing by small steps.
func (w *Writer) Reserve(valueCount int) {
	w.values, w.seriesIndexes = slices.Grow(w.values, valueCount), slices.Grow(w.seriesIndexes, valueCount)
}

// WriteInteger adds number to series.
func (w *Writer) WriteInteger(series *Series, number int64) {
	if series.index == 0 {
		w.seriesCount++
		series.index = w.seriesCount
	}
	w.values = append(w.values, number)
	w.seriesIndexes = append(w.seriesIndexes, series.index)
}

// WriteCount adds a count or an index to series.
func (w *Writer) WriteCount(series *Series, count int) { w.WriteInteger(series, int64(count)) }

// WriteSigned adds to series a difference, whose magnitude is usually small.
func (w *Writer) WriteSigned(series *Series, difference int64) {
	w.WriteInteger(series, EncodeZigzag(difference))
}

// WriteBytes adds the length of data to lengths, and data to the literals, which zstd compresses.
func (w *Writer) WriteBytes(lengths *Series, data []byte) {
	w.WriteCount(lengths, len(data))
	w.literals = append(w.literals, data...)
}

// WriteString is WriteBytes for a string.
func (w *Writer) WriteString(lengths *Series, text string) {
	w.WriteCount(lengths, len(text))
	w.literals = append(w.literals, text...)
}

// Finish appends the stream to buffer. The Writer must not be used afterwards.
func (w *Writer) Finish(buffer []byte) []byte {
	if len(w.values) < minPackedValueCount {
		buffer = w.appendPlain(buffer)
	} else {
		buffer = w.appendPacked(buffer)
	}
	buffer = AppendBlock(buffer, w.literals)
	w.values, w.seriesIndexes, w.seriesCount, w.literals = w.values[:0], w.seriesIndexes[:0], 0, w.literals[:0]
	writerPool.Put(w)
	return buffer
}

func (w *Writer) appendPlain(buffer []byte) []byte {
	w.bits = w.bits[:0]
	for _, number := range w.values {
		w.bits = binary.AppendVarint(w.bits, number)
	}
	return wire.AppendBytes(append(buffer, streamPlain), w.bits)
}

func (w *Writer) appendPacked(buffer []byte) []byte {
	w.groupBySeries()
	w.planner.descriptors, w.planner.tokenStreams = w.planner.descriptors[:0], w.planner.tokenStreams[:0]
	w.codings = append(w.codings[:0], coding{})
	for index := range w.seriesCount {
		w.codings = append(w.codings, w.planner.planSeries(w.groupedValues[w.cursors[index+1]:w.cursors[index+2]]))
	}
	writer := bitWriter{data: w.bits[:0]}
	for position, index := range w.seriesIndexes {
		if seriesCoding := &w.codings[index]; seriesCoding.span > 0 {
			seriesCoding.writeOffset(&writer, seriesCoding.computeOffset(w.values[position]))
		}
	}
	w.bits = writer.finishBytes()
	buffer = AppendBlock(append(buffer, streamPacked), w.planner.descriptors)
	return wire.AppendBytes(wire.AppendBytes(buffer, w.planner.tokenStreams), w.bits)
}

// groupBySeries sorts the values by series with a counting sort. Series index then occupies
// groupedValues[cursors[index]:cursors[index+1]].
func (w *Writer) groupBySeries() {
	w.cursors = append(w.cursors[:0], make([]int32, w.seriesCount+2)...)
	for _, index := range w.seriesIndexes {
		w.cursors[index]++
	}
	for index := range w.seriesCount + 1 {
		w.cursors[index+1] += w.cursors[index]
	}
	w.groupedValues = slices.Grow(w.groupedValues[:0], len(w.values))[:len(w.values)]
	for position := len(w.values) - 1; position >= 0; position-- {
		index := w.seriesIndexes[position]
		w.cursors[index]--
		w.groupedValues[w.cursors[index]] = w.values[position]
	}
}

// computeOffset returns the offset of the series' next value. The planner computed it too, but reading
// groupedValues in the order of the stream would miss the cache.
func (c *coding) computeOffset(number int64) uint64 {
	if c.flags&hasDeltas != 0 {
		number, c.previous = EncodeZigzag(number-c.previous), number
	}
	if c.flags&hasStep != 0 {
		return uint64(number-c.base) / c.step
	}
	return uint64(number - c.base)
}

// writeOffset writes the bits of offset that its token, if any, does not hold.
func (c *coding) writeOffset(writer *bitWriter, offset uint64) {
	if c.flags&hasTokens != 0 {
		_, extraBitCount := splitOffset(offset)
		writer.writeBits(offset, extraBitCount)
		return
	}
	shortWidth, shortCount := getTruncatedBinary(c.span)
	if excess := offset - shortCount; offset >= shortCount {
		offset = shortCount + excess>>1 | excess&1<<shortWidth
		shortWidth++
	}
	writer.writeBits(offset, shortWidth)
}
