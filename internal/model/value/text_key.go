package value

import (
	"encoding/binary"
)

// Text that starts like a UUID, with eight hexadecimal digits and a dash, has a key of its own shape:
// keyText, that head, the greatest UUID tail that is not above the rest of the text, and a flag. Unless
// the flag is tailExact, the escaped rest follows. Any other text differs from it within the head.
const (
	uuidHeadLength = 9
	uuidTailLength = 12
	uuidKeyLength  = 1 + uuidHeadLength + uuidTailLength + 1
	uuidTailLayout = "xxxx-xxxx-xxxx-xxxxxxxxxxxx"

	tailBelow = 0 // the rest is below every UUID tail; the tail in the key is zero
	tailExact = 1
	tailAbove = 2
)

func hasUUIDHead(text []byte, dash byte) bool {
	return len(text) >= uuidHeadLength && text[8] == dash &&
		hexDigits[text[0]]|hexDigits[text[1]]|hexDigits[text[2]]|hexDigits[text[3]]|
			hexDigits[text[4]]|hexDigits[text[5]]|hexDigits[text[6]]|hexDigits[text[7]] != notHex
}

func appendTextKey(key, text []byte) []byte {
	key = append(key, keyText)
	if !hasUUIDHead(text, '-') {
		return appendEscaped(key, text)
	}
	tail, flag := findUUIDTail(text[uuidHeadLength:], '-')
	key = append(append(append(key, text[:uuidHeadLength]...), tail[:]...), flag)
	if flag == tailExact {
		return key
	}
	return appendEscaped(key, text[uuidHeadLength:])
}

func appendUUIDKey(key []byte, uuid *[16]byte) []byte {
	// Spread the head's eight nibbles over eight bytes, then turn them all into digits at once.
	nibbles := uint64(binary.BigEndian.Uint32(uuid[:]))
	nibbles = (nibbles | nibbles<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles<<4) & 0x0f0f0f0f0f0f0f0f
	letters := (nibbles + 0x0606060606060606) >> 4 & 0x0101010101010101
	key = binary.BigEndian.AppendUint64(append(key, keyText), nibbles+0x3030303030303030+letters*('a'-'0'-10))
	return append(append(append(key, '-'), uuid[4:]...), tailExact)
}

// appendUUIDValue is the inverse of appendUUIDKey.
func appendUUIDValue(buffer, component []byte) []byte {
	digits := binary.BigEndian.Uint64(component[1:])
	nibbles := digits&0x0f0f0f0f0f0f0f0f + digits>>6&0x0101010101010101*9
	nibbles = (nibbles | nibbles>>4) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles>>8) & 0x0000ffff0000ffff
	buffer = binary.BigEndian.AppendUint32(append(buffer, TagUUID), uint32(nibbles|nibbles>>16))
	return append(buffer, component[1+uuidHeadLength:uuidKeyLength-1]...)
}

// findUUIDTail returns the greatest UUID tail whose text is not above rest, and how rest relates to it.
func findUUIDTail(rest []byte, dash byte) (tail [uuidTailLength]byte, flag byte) {
	var digits [2 * uuidTailLength]byte
	digitCount, offset := 0, 0
	for ; offset < min(len(rest), len(uuidTailLayout)); offset++ {
		if uuidTailLayout[offset] == '-' {
			if rest[offset] != dash {
				break
			}
		} else if digit := hexDigits[rest[offset]]; digit != notHex {
			digits[digitCount] = digit
			digitCount++
		} else {
			break
		}
	}
	flag = tailAbove
	switch {
	case offset == len(uuidTailLayout):
		if offset == len(rest) {
			flag = tailExact
		}
	case offset < len(rest) && uuidTailLayout[offset] == '-' && rest[offset] > dash, offset < len(rest) && rest[offset] > 'f':
		// rest is above every tail that starts with the matched digits.
	case offset < len(rest) && rest[offset] > '9':
		digits[digitCount] = 9
		digitCount++
	default:
		// rest is below every tail that starts with the matched digits, so decrement those.
		for digitCount > 0 && digits[digitCount-1] == 0 {
			digitCount--
		}
		if digitCount == 0 {
			return tail, tailBelow
		}
		digits[digitCount-1]--
	}
	for i := digitCount; i < len(digits); i++ {
		digits[i] = 0xf
	}
	for i := range tail {
		tail[i] = digits[2*i]<<4 | digits[2*i+1]
	}
	return tail, flag
}

// decodeTextKey decodes a whole keyText component that is not a UUID's.
func decodeTextKey(buffer, component []byte) ([]byte, bool) {
	if !hasUUIDHead(component[1:], '-') {
		return appendUnescaped(buffer, TagText, nil, component[1:])
	}
	extended, ok := appendUnescaped(buffer, TagText, component[1:1+uuidHeadLength], component[uuidKeyLength:])
	if !ok {
		return buffer, false
	}
	tail, flag := findUUIDTail(Value(extended[len(buffer):]).GetPayload()[uuidHeadLength:], '-')
	if flag != component[uuidKeyLength-1] || tail != [uuidTailLength]byte(component[1+uuidHeadLength:]) {
		return buffer, false
	}
	return extended, true
}
