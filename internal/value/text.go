package value

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/wire"
)

const (
	uuidTextLength  = 36
	microsPerSecond = 1_000_000
	secondsPerDay   = 86_400
	// maxPrecision is the number of fractional digits of a time in microseconds.
	maxPrecision = 6
	// notHex marks the bytes of hexDigits that are not lowercase hexadecimal digits.
	notHex      = 0xff
	hexAlphabet = "0123456789abcdef"
)

// uuidByteOffsets gives the offset in a UUID's text of each of its 16 bytes.
var uuidByteOffsets = [16]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

var hexDigits = func() (digits [256]byte) {
	for i := range digits {
		digits[i] = notHex
	}
	for i, digit := range hexAlphabet {
		digits[digit] = byte(i)
	}
	return digits
}()

// FromText encodes a string, as TagUUID if it has that form.
func FromText(text string) Value {
	if uuid, ok := parseUUID(text); ok {
		return append(append(make(Value, 0, 1+len(uuid)), TagUUID), uuid[:]...)
	}
	return wire.AppendBytes(append(make(Value, 0, len(text)+4), TagText), text)
}

func parseUUID(text string) (uuid [16]byte, ok bool) {
	if len(text) != uuidTextLength || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return uuid, false
	}
	var union byte
	for i, offset := range uuidByteOffsets {
		high, low := hexDigits[text[offset]], hexDigits[text[offset+1]]
		uuid[i] = high<<4 | low
		union |= high | low
	}
	return uuid, union != notHex
}

// getText returns the text of a TagText or TagUUID value. A UUID is formatted into storage.
func (v Value) getText(storage *[uuidTextLength]byte) []byte {
	if v[0] != TagUUID {
		return v.GetPayload()
	}
	storage[8], storage[13], storage[18], storage[23] = '-', '-', '-', '-'
	for i, offset := range uuidByteOffsets {
		storage[offset], storage[offset+1] = hexAlphabet[v[1+i]>>4], hexAlphabet[v[1+i]&0xf]
	}
	return storage[:]
}

func (v Value) isText() bool { return v[0] == TagText || v[0] == TagUUID }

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

// String returns v as MySQL's text, without quotes. Binary strings and geometries are hexadecimal.
func (v Value) String() string {
	switch v[0] {
	case TagNull:
		return "NULL"
	case TagInteger:
		return strconv.FormatInt(v.GetInteger(), 10)
	case TagUnsigned:
		return strconv.FormatUint(v.getUnsigned(), 10)
	case TagFloat:
		return strconv.FormatFloat(v.getFloat(), 'f', -1, 64)
	case TagDate:
		return formatDatetime(v.getUnixMicros(), 0)[:len(time.DateOnly)]
	case TagSeconds:
		return formatDatetime(v.getUnixMicros(), 0)
	case TagDatetime:
		return formatDatetime(v.getUnixMicros(), maxPrecision)
	case TagDuration:
		return types.Time.MicrosecondsToTimespan(min(max(v.GetInteger(), -maxDuration), maxDuration)).String()
	case TagBytes, TagGeometry:
		return "0x" + hex.EncodeToString(v.GetPayload())
	default:
		return string(v.getText(new([uuidTextLength]byte)))
	}
}

func formatDatetime(unixMicros int64, precision int) string {
	length := len(time.DateTime)
	if precision > 0 {
		length += 1 + precision
	}
	if unixMicros == zeroUnixMicros {
		return "0000-00-00 00:00:00.000000"[:length]
	}
	return time.UnixMicro(unixMicros).UTC().Format("2006-01-02 15:04:05.000000"[:length])
}

// ToJSON returns v as a JSON scalar for encoding/json: nil, a number or a string. DECIMAL, dates and
// times are MySQL's text.
func (v Value) ToJSON() any {
	switch v[0] {
	case TagNull:
		return nil
	case TagInteger:
		return v.GetInteger()
	case TagUnsigned:
		return v.getUnsigned()
	case TagFloat:
		if number := v.getFloat(); isFinite(number) {
			return number
		}
	}
	return v.String()
}

// ToJSON is Value.ToJSON with this type's formatting, such as the fractional digits of a DATETIME.
func (t *Type) ToJSON(v Value) any {
	if t.class == classDatetime && t.fits(v) {
		return formatDatetime(v.getUnixMicros(), t.scale)
	}
	return v.ToJSON()
}

func isFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }
