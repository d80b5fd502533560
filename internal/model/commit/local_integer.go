package commit

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

// This file codes formLocalInteger. Nodes generate keys without coordination, so in a segment of interleaved commits
// a key is near the column's last value from the same writer, and far from the others. A writer is an epoch.

const (
	// maxWriterCount bounds a column's state. Further epochs share the indexes.
	maxWriterCount = 256
	// A value below minLocalInteger is short enough by itself, unless it is a new key.
	minLocalInteger = 1 << 20
	// maxLocalDistance is the largest difference that is coded as one.
	maxLocalDistance = 1 << 16
	// An encoder stops using the form in a column whose distant values, counted twice, outnumber the near ones by maxMissCount.
	maxMissCount = 12
)

// localIntegerModel is the state of a chunk's values of formLocalInteger. Such a value is 0 or its writer's 1-based
// index, if that has changed; 0 or 1 plus the zigzag difference, unless it is the writer's first in the column; and
// without a difference, whether it is large, and then a pair or the difference from the writer's last such value.
type localIntegerModel struct {
	writerIndex   int
	writerOrigins [maxWriterCount]int64

	writerCodes, largeFlags, originDifferences entropy.Series
	distances                                  [roleCount]entropy.Series
}

// getLastValue returns the writer's last value in column, which is 0 if it has none.
func (m *localIntegerModel) getLastValue(column *columnModel) *int64 {
	if missingCount := m.writerIndex + 1 - len(column.lastValues); missingCount > 0 {
		column.lastValues = append(column.lastValues, make([]int64, missingCount)...)
	}
	return &column.lastValues[m.writerIndex]
}

// selectWriter sets the writer of the next operations.
func (e *columnEncoder) selectWriter(epoch causal.Epoch) {
	if _, isKnown := e.writerIndexes[epoch]; !isKnown {
		e.writerIndexes[epoch] = len(e.writerIndexes) % maxWriterCount
	}
	e.nextWriterIndex = e.writerIndexes[epoch]
}

// writeLocalInteger returns false if another form suits number.
func (e *columnEncoder) writeLocalInteger(column *columnModel, number int64, valueRole role) bool {
	if !e.hasSeveralWriters || column.missCount >= maxMissCount || number < minLocalInteger && !column.endsNewKey {
		return false
	}
	e.writer.WriteCount(&column.forms, int(formLocalInteger))
	e.writer.WriteCount(&e.writerCodes, (e.nextWriterIndex+1)*countIf(e.nextWriterIndex != e.writerIndex))
	e.writerIndex = e.nextWriterIndex
	last := e.getLastValue(column)
	previous, difference := *last, number-*last
	if *last = number; previous != 0 {
		if -maxLocalDistance <= difference && difference <= maxLocalDistance {
			column.missCount--
			e.writer.WriteInteger(&e.distances[valueRole], 1+entropy.EncodeZigzag(difference))
			return true
		}
		column.missCount += 2
		e.writer.WriteInteger(&e.distances[valueRole], 0)
	}
	if e.writer.WriteCount(&e.largeFlags, countIf(number >= minLargeInteger)); number >= minLargeInteger {
		e.writer.WritePair(&e.largeIntegers, splitLargeInteger(number))
	} else {
		e.writer.WriteSigned(&e.originDifferences, number-e.writerOrigins[e.writerIndex])
		e.writerOrigins[e.writerIndex] = number
	}
	return true
}

func (d *columnDecoder) readLocalInteger(column *columnModel, valueRole role) int64 {
	if code := d.reader.ReadCount(&d.writerCodes, maxWriterCount); code > 0 {
		d.writerIndex = code - 1
	}
	last := d.getLastValue(column)
	if *last != 0 {
		if code := d.reader.ReadInteger(&d.distances[valueRole]); code != 0 {
			*last += entropy.DecodeZigzag(code - 1)
			return *last
		}
	}
	if d.reader.ReadCount(&d.largeFlags, 1) == 1 {
		*last = d.readLargeInteger()
	} else {
		d.writerOrigins[d.writerIndex] += d.reader.ReadSigned(&d.originDifferences)
		*last = d.writerOrigins[d.writerIndex]
	}
	return *last
}

func splitLargeInteger(number int64) entropy.Pair {
	return entropy.Pair{Prefix: uint64(number) >> largeIntegerSuffixBits, Suffix: uint64(number) & (1<<largeIntegerSuffixBits - 1)}
}

func (d *columnDecoder) readLargeInteger() int64 {
	pair := d.reader.ReadPair(&d.largeIntegers)
	return int64(pair.Prefix<<largeIntegerSuffixBits | pair.Suffix)
}
