package value

import (
	"encoding/binary"
	"math"
)

const (
	microsPerSecond = 1_000_000
	secondsPerDay   = 86_400
	// maxPrecision is the number of fractional digits of a time in microseconds.
	maxPrecision = 6
)

// GetInteger returns the number in a value whose payload is a zigzag varint, such as TagInteger.
func (v Value) GetInteger() int64 {
	number, _ := binary.Varint(v[1:])
	return number
}

func (v Value) getUnsigned() uint64 {
	number, _ := binary.Uvarint(v[1:])
	return number
}

func (v Value) getFloat() float64 { return math.Float64frombits(binary.BigEndian.Uint64(v[1:])) }

// getUnixMicros returns the instant of a TagDate, TagSeconds or TagDatetime value. It saturates, so
// that a number far out of range cannot wrap into range.
func (v Value) getUnixMicros() int64 {
	number := v.GetInteger()
	switch v[0] {
	case TagDatetime:
		return number
	case TagDate:
		return scaleSaturating(number, microsPerSecond*secondsPerDay)
	default:
		return scaleSaturating(number, microsPerSecond)
	}
}

// scaleSaturating is inlined, which turns its division into a constant.
func scaleSaturating(number, scale int64) int64 {
	limit := math.MaxInt64 / scale
	return min(max(number, -limit), limit) * scale
}

func isFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }
