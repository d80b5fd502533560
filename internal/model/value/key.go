package value

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unicode/utf8"

	"meshdb/internal/model/collation"
)

// The first byte of a key component. The numbers are part of the disk and wire formats.
const (
	keyNull = 0x00
	// An integer from 0 to maxSmallInteger is keyZero plus the integer. Any other is its significant
	// big-endian bytes, after keyZero minus their count or keyMaxSmall plus their count.
	keyMinInteger   = keyZero - 8
	keyZero         = 0x09
	maxSmallInteger = 200
	keyMaxSmall     = keyZero + maxSmallInteger
	keyMaxInteger   = keyMaxSmall + 8

	// These are followed by an integer component.
	keyDate     = 0xe0 // days
	keyDatetime = 0xe1 // microseconds
	keyDuration = 0xe2 // microseconds
	keyOrdinal  = 0xe3 // an ENUM's index or a SET's bits

	keyFloat = 0xe4 // 8 bytes

	// These are followed by non-zero bytes and keyTerminator; but see appendTextKey.
	keyText            = 0xe5
	keyBytes           = 0xe6
	keyCollated        = 0xe7
	keyOpaque          = 0xe8 // JSON and geometry
	keyNegativeDecimal = 0xe9
	keyDecimal         = 0xea
	keyExpanded        = 0xeb // see appendExpandedKey

	keyTerminator = 0x00
	// keyEscape, followed by a byte plus one, stands for the bytes 0x00 and 0x01.
	keyEscape = 0x01
)

// AppendKey appends one key component for v, which must fit this type. Components compare bytewise as
// their values compare in SQL, with NULL first; are equal exactly when the values are equal under the
// collation; are self-delimiting; and never start with 0xff, so key+0xff bounds every extension of key.
func (t *Type) AppendKey(key []byte, v Value) []byte {
	if t.collator == nil && t.labels == nil || !v.isText() {
		return AppendReversibleKey(key, v)
	} else if v[0] == TagUUID && t.collator != nil && t.collator.uuidSuffix != nil {
		return appendExpandedUUIDKey(key, (*[16]byte)(v[1:]), t.collator.uuidSuffix)
	}
	var storage [uuidTextLength]byte
	switch text := v.getText(&storage); t.class {
	case classEnum:
		return appendUnsignedKey(append(key, keyOrdinal), uint64(t.ordinals[string(text)]))
	case classSet:
		setBits, _ := t.getSetBits(text)
		return appendUnsignedKey(append(key, keyOrdinal), setBits)
	default:
		return appendCollatedKey(t.collator, key, text)
	}
}

// AppendPrefixKey is AppendKey for the first prefixLength characters of text, or bytes of a binary
// string. A prefixLength of zero means the whole value.
func (t *Type) AppendPrefixKey(key []byte, v Value, prefixLength int) []byte {
	switch {
	case prefixLength > 0 && v[0] == TagBytes:
		data := v.GetPayload()
		return appendEscaped(append(key, keyBytes), data[:min(prefixLength, len(data))])
	case prefixLength > 0 && v.isText() && t.class == classText:
		var storage [uuidTextLength]byte
		text := v.getText(&storage)
		if t.HasExpansions() {
			return appendCollatedKey(t.collator, key, t.collator.expanding.CutPrefix(text, prefixLength))
		}
		end := 0
		for ; prefixLength > 0 && end < len(text); prefixLength-- {
			_, runeLength := utf8.DecodeRune(text[end:])
			end += runeLength
		}
		if t.collator != nil {
			return appendCollatedKey(t.collator, key, text[:end])
		}
		return appendTextKey(key, text[:end])
	default:
		return t.AppendKey(key, v)
	}
}

// HasReversibleKey reports whether DecodeKey recovers this type's values from their key components.
func (t *Type) HasReversibleKey() bool {
	return t.collator == nil && t.labels == nil && t.class != classDecimal && t.HasOrderedKey()
}

// AppendReversibleKey is the inverse of DecodeKey.
func AppendReversibleKey(key []byte, v Value) []byte {
	switch v[0] {
	case TagNull:
		return append(key, keyNull)
	case TagInteger:
		return appendIntegerKey(key, v.GetInteger())
	case TagUUID:
		return appendUUIDKey(key, (*[16]byte)(v[1:]))
	case TagText:
		return appendTextKey(key, v.GetPayload())
	case TagUnsigned:
		return appendUnsignedKey(key, v.getUnsigned())
	case TagDate:
		return appendIntegerKey(append(key, keyDate), v.GetInteger())
	case TagSeconds, TagDatetime:
		return appendIntegerKey(append(key, keyDatetime), v.getUnixMicros())
	case TagDuration:
		return appendIntegerKey(append(key, keyDuration), v.GetInteger())
	case TagFloat:
		// Flipping the sign bit, and every other bit of a negative number, orders IEEE 754 bytewise.
		floatBits := binary.BigEndian.Uint64(v[1:])
		return binary.BigEndian.AppendUint64(append(key, keyFloat), floatBits^(uint64(int64(floatBits)>>63)|1<<63))
	case TagBytes:
		return appendEscaped(append(key, keyBytes), v.GetPayload())
	case TagDecimal:
		return appendDecimalKey(key, v.GetPayload())
	default:
		return appendEscaped(append(key, keyOpaque), v.GetPayload())
	}
}

func appendIntegerKey(key []byte, number int64) []byte {
	if number >= 0 {
		return appendUnsignedKey(key, uint64(number))
	}
	length := max(getByteCount(uint64(^number)), 1)
	return appendLowBytes(append(key, byte(keyZero-length)), uint64(number), length)
}

func appendUnsignedKey(key []byte, number uint64) []byte {
	if number <= maxSmallInteger {
		return append(key, keyZero+byte(number))
	}
	length := getByteCount(number)
	return appendLowBytes(append(key, byte(keyMaxSmall+length)), number, length)
}

func getByteCount(number uint64) int { return (bits.Len64(number) + 7) / 8 }

func appendLowBytes(key []byte, number uint64, length int) []byte {
	for shift := uint(length-1) * 8; shift < 64; shift -= 8 {
		key = append(key, byte(number>>shift))
	}
	return key
}

// appendEscaped appends data without zero bytes, in the same order, and then keyTerminator.
func appendEscaped(key, data []byte) []byte {
	start := 0
	for i, character := range data {
		if character <= keyEscape {
			key = append(append(key, data[start:i]...), keyEscape, character+1)
			start = i + 1
		}
	}
	return append(append(key, data[start:]...), keyTerminator)
}

// appendDecimalKey appends the count of whole digits, then every digit up to the last non-zero one, so
// that the key does not depend on the scale. A negative number has both complemented.
func appendDecimalKey(key, text []byte) []byte {
	isNegative, whole, fraction, ok := splitDecimal(text)
	if !ok || len(whole) >= math.MaxInt8 {
		return appendEscaped(append(key, keyOpaque), text)
	}
	start := len(key)
	key = append(append(append(key, keyDecimal, byte(len(whole)+1)), whole...), bytes.TrimRight(fraction, "0")...)
	if isNegative && len(key) > start+2 {
		key[start] = keyNegativeDecimal
		for i := start + 1; i < len(key); i++ {
			key[i] = ^key[i]
		}
		key = append(key, 0xff) // -1.2 sorts after -1.23
	}
	return append(key, keyTerminator)
}

// IsNullKey reports whether the first component of key is NULL.
func IsNullKey(key []byte) bool { return len(key) > 0 && key[0] == keyNull }

// GetKeyLength returns the length of the first component of key, or -1 if it is malformed.
func GetKeyLength(key []byte) int {
	if len(key) == 0 {
		return -1
	}
	length := 1
	switch first := key[0]; {
	case first == keyNull:
	case first <= keyMaxInteger:
		length = getIntegerKeyLength(first)
	case first == keyText && hasUUIDHead(key[1:], '-'):
		length = uuidKeyLength
		if len(key) >= length && key[length-1] != tailExact {
			return findTerminator(key, length)
		}
	case first == keyExpanded && hasUUIDHead(key[1:], collation.DashCode):
		return findTerminator(key, min(len(key), uuidKeyLength))
	case first >= keyText && first <= keyExpanded:
		return findTerminator(key, 1)
	case first == keyFloat:
		length += 8
	case first >= keyDate && first <= keyOrdinal && len(key) > 1 && key[1] >= keyMinInteger && key[1] <= keyMaxInteger:
		length += getIntegerKeyLength(key[1])
	default:
		return -1
	}
	if length > len(key) {
		return -1
	}
	return length
}

func getIntegerKeyLength(first byte) int {
	return 1 + max(keyZero-int(first), int(first)-keyMaxSmall, 0)
}

// findTerminator returns the offset after the first keyTerminator in key[start:], or -1.
func findTerminator(key []byte, start int) int {
	offset := bytes.IndexByte(key[start:], keyTerminator)
	if offset < 0 {
		return -1
	}
	return start + offset + 1
}

// DecodeKey appends to buffer the Value of one whole key component. It needs no type, and returns
// false if the component is malformed or not reversible. It accepts only what AppendReversibleKey writes.
func DecodeKey(buffer, component []byte) ([]byte, bool) {
	if len(component) == uuidKeyLength && component[0] == keyText && component[uuidKeyLength-1] == tailExact && hasUUIDHead(component[1:], '-') {
		return appendUUIDValue(buffer, component), true
	}
	if GetKeyLength(component) != len(component) {
		return buffer, false
	}
	switch first, rest := component[0], component[1:]; first {
	case keyNull:
		return append(buffer, TagNull), true
	case keyText:
		return decodeTextKey(buffer, component)
	case keyBytes:
		return appendUnescaped(buffer, TagBytes, nil, rest)
	case keyFloat:
		floatBits := binary.BigEndian.Uint64(rest)
		return binary.BigEndian.AppendUint64(append(buffer, TagFloat), floatBits^(uint64(int64(^floatBits)>>63)|1<<63)), true
	case keyDate, keyDatetime, keyDuration:
		number, ok := decodeIntegerKey(rest)
		switch {
		case !ok || rest[0] >= keyZero && number > math.MaxInt64:
			return buffer, false
		case first == keyDatetime:
			return appendDatetime(buffer, int64(number)), true
		case first == keyDate:
			return binary.AppendVarint(append(buffer, TagDate), int64(number)), true
		default:
			return binary.AppendVarint(append(buffer, TagDuration), int64(number)), true
		}
	default:
		if first > keyMaxInteger {
			return buffer, false
		}
		number, ok := decodeIntegerKey(component)
		switch {
		case !ok:
			return buffer, false
		case first < keyZero:
			return binary.AppendVarint(append(buffer, TagInteger), int64(number)), true
		default:
			return appendUnsigned(buffer, number), true
		}
	}
}

// decodeIntegerKey returns the two's complement of a whole integer component, and whether the component
// is the shortest for that number.
func decodeIntegerKey(component []byte) (number uint64, ok bool) {
	first, length := component[0], len(component)-1
	if length == 0 {
		return uint64(first - keyZero), true
	}
	if first < keyZero {
		number = math.MaxUint64
	}
	for _, digit := range component[1:] {
		number = number<<8 | uint64(digit)
	}
	if first < keyZero {
		return number, int64(number) < 0 && max(getByteCount(^number), 1) == length
	}
	return number, number > maxSmallInteger && getByteCount(number) == length
}

// appendUnescaped appends a value whose payload is head followed by the input of appendEscaped.
func appendUnescaped(buffer []byte, tag Tag, head, escaped []byte) ([]byte, bool) {
	escaped = escaped[:len(escaped)-1]
	length := len(head) + len(escaped)
	for i := 0; i < len(escaped); i++ {
		if escaped[i] == keyEscape {
			if i++; i == len(escaped) || escaped[i] > keyEscape+1 {
				return buffer, false
			}
			length--
		}
	}
	buffer = append(binary.AppendUvarint(append(buffer, tag), uint64(length)), head...)
	for {
		offset := bytes.IndexByte(escaped, keyEscape)
		if offset < 0 {
			return append(buffer, escaped...), true
		}
		buffer = append(append(buffer, escaped[:offset]...), escaped[offset+1]-1)
		escaped = escaped[offset+2:]
	}
}
