package collation

import (
	"cmp"
	"slices"
)

// The fixed bytes of a key. No byte of a key is zero.
const (
	levelSeparator = 0x01
	// Under PAD SPACE, "a\t" < "a \t" < "a" < "a b": a space is below or above the end of the text according to the next other weight.
	spaceBeforeLowerCode = 0x02
	paddingCode          = 0x03
	spaceCode            = 0x04
	// DashCode is the code of '-'. The digits, and the letters a to f, are their own codes, so a UUID can be recognized without its collation.
	DashCode = 0x11
	// escapeCode is above the first byte of every code.
	escapeCode = 0xff
	// digitCount is the base of the digits that follow the first byte of a code.
	digitCount = 255
)

// anchor is a weight whose code is one byte.
type anchor struct {
	weight uint16
	code   byte
}

// codeTable encodes the weights of one level, in their order. The weights of printable ASCII characters are its anchors. A weight
// between two is the lower one's code, escapeCode and two digits. A weight above all is a higher code and one digit, or,
// beyond those codes, two digits.
type codeTable []anchor

// newCodeTable takes the weights of each ASCII character at one level.
func newCodeTable(getWeights func(character byte) weightString, isPrimary bool) codeTable {
	codes := codeTable{{0, levelSeparator}}
	for character := byte(' '); character <= '~'; character++ {
		weights, minCode := getWeights(character), byte(0)
		switch {
		case len(weights) != 1:
			continue
		case !isPrimary:
		case character == ' ':
			minCode = spaceCode
		case character == '-':
			minCode = DashCode
		case character >= '0' && character <= '9', character >= 'a' && character <= 'f':
			minCode = character
		}
		codes = append(codes, anchor{weights[0], minCode})
	}
	slices.SortFunc(codes, func(a, b anchor) int { return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(b.code, a.code)) })
	codes = slices.CompactFunc(codes, func(a, b anchor) bool { return a.weight == b.weight })
	for index := 1; index < len(codes); index++ {
		codes[index].code = max(codes[index].code, codes[index-1].code+1)
	}
	return codes
}

func (c codeTable) appendCode(key []byte, weight uint16) []byte {
	lower := c[len(c)-1]
	if weight > lower.weight {
		offset := int(weight - lower.weight)
		if first := int(lower.code) + 1 + offset/digitCount; first < escapeCode-1 {
			return append(key, byte(first), byte(offset%digitCount+1))
		}
		return appendDigits(append(key, escapeCode-1), offset-(escapeCode-2-int(lower.code))*digitCount)
	}
	index, isAnchor := slices.BinarySearchFunc(c, weight, func(a anchor, weight uint16) int { return cmp.Compare(a.weight, weight) })
	if isAnchor {
		return append(key, c[index].code)
	}
	lower = c[index-1]
	return appendDigits(append(key, lower.code, escapeCode), int(weight-lower.weight))
}

func appendDigits(key []byte, offset int) []byte {
	return append(key, byte(offset/digitCount+1), byte(offset%digitCount+1))
}
