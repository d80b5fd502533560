package value

import (
	"meshdb/internal/base/wire"
)

const (
	uuidTextLength = 36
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
