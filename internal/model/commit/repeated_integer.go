package commit

import "meshdb/internal/model/commit/entropy"

// This file codes formRepeatedInteger. The rows that one transaction writes often have the same parent, or refer to each other.

const (
	recentIntegerCount = 16
	// A value below minRepeatedInteger is short enough by itself, and repeats mostly by chance.
	minRepeatedInteger = 256
)

// repeatedIntegerModel holds the last integers of at least minRepeatedInteger that another form has coded, in any column.
type repeatedIntegerModel struct {
	recentIntegers       [recentIntegerCount]int64
	recordedIntegerCount uint
	repetitionDistances  entropy.Series
}

func (m *repeatedIntegerModel) recordInteger(number int64) {
	if number >= minRepeatedInteger {
		m.recordedIntegerCount++
		m.recentIntegers[m.recordedIntegerCount%recentIntegerCount] = number
	}
}

func (m *repeatedIntegerModel) getRecentInteger(distance int) int64 {
	return m.recentIntegers[(m.recordedIntegerCount-uint(distance))%recentIntegerCount]
}

// writeRepeatedInteger returns false if another form must code number.
func (e *columnEncoder) writeRepeatedInteger(column *columnModel, number int64) bool {
	if e.namer == nil || number < minRepeatedInteger {
		return false
	}
	for distance := range recentIntegerCount {
		if e.getRecentInteger(distance) == number {
			e.writer.WriteCount(&column.forms, int(formRepeatedInteger))
			e.writer.WriteCount(&e.repetitionDistances, distance)
			return true
		}
	}
	e.recordInteger(number)
	return false
}
