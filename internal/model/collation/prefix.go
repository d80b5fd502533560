package collation

import (
	"encoding/binary"
	"slices"
)

// CutPrefix returns the start of text that an index with prefixLength holds. It counts only characters with a primary weight,
// and a contraction as one, so the result is text itself or has at least prefixLength primary weights.
func (c *Collator) CutPrefix(text []byte, prefixLength int) []byte {
	var buffer weightBuffer
	for rest := text; len(rest) > 0; {
		weights, next := cutWeights(c, &buffer, rest)
		if len(weights.getLevel(0)) > 0 {
			if prefixLength--; prefixLength < 0 {
				return text[:len(text)-len(rest)]
			}
		}
		rest = next
	}
	return text
}

// GetPrefixBounds bounds the keys of the results of CutPrefix: lower for the texts that are not below text, and upper for those that
// are not above it. isWhole is true if CutPrefix shortens no text that equals text.
func (c *Collator) GetPrefixBounds(text []byte, prefixLength int) (lower, upper []byte, isWhole bool) {
	var buffer weightBuffer
	var primaryWeights, weights weightString
	for len(text) > 0 && len(primaryWeights) <= prefixLength {
		weights, text = cutWeights(c, &buffer, text)
		primaryWeights = append(primaryWeights, weights.getLevel(0)...)
	}
	isWhole = len(primaryWeights) <= prefixLength
	primaryWeights = primaryWeights[:min(len(primaryWeights), prefixLength)]
	spaceWeight, boundLength := c.cachedWeights[' '][0], 0
	for _, weight := range primaryWeights {
		if c.isPadded && weight < spaceWeight { // it would change the codes of the spaces before it
			break
		}
		if lower = c.levels[0].appendCode(lower, weight); !c.isPadded || weight != spaceWeight {
			boundLength = len(lower)
		}
	}
	lower = slices.Clip(lower[:boundLength])
	return lower, append(lower, escapeCode), isWhole
}

// EncodePrimaryWeights returns the primary weights of character, in big-endian order.
func (c *Collator) EncodePrimaryWeights(character rune) string {
	var encoded []byte
	for _, weight := range c.appendWeights(nil, character).getLevel(0) {
		encoded = binary.BigEndian.AppendUint16(encoded, weight)
	}
	return string(encoded)
}

// MayContract reports whether character, or one that LIKE takes for it, can start a contraction.
func (c *Collator) MayContract(character rune) bool {
	weights := c.EncodePrimaryWeights(character)
	for first := range c.startsContraction {
		if c.EncodePrimaryWeights(first) == weights {
			return true
		}
	}
	return false
}
