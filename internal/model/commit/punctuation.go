package commit

import (
	"bytes"
	"strings"
)

// In an abbreviated segment, punctuation after a letter is a word of its own, so that the word before it is found in the
// Dictionary. joinMarker stands beside each space that this adds: "pain.\nThe" becomes "pain \x01.\n\x01 The".

const joinMarker = 1

func isPunctuation(character byte) bool { return strings.IndexByte(".,;:!?\n", character) >= 0 }

// separatePunctuation rewrites texts. It returns false if one has a joinMarker, or if they then exceed byteLimit.
func separatePunctuation(texts []string, byteLimit int) bool {
	var separated []byte
	for textIndex, text := range texts {
		separated = separated[:0]
		isInPunctuation := false
		for index, character := range []byte(text) {
			switch {
			case character == joinMarker:
				return false
			case isInPunctuation:
				if isInPunctuation = isPunctuation(character); !isInPunctuation && character != ' ' {
					separated = append(separated, joinMarker, ' ')
				}
			case character < 'A' && index > 0 && text[index-1] >= 'A' && isPunctuation(character):
				separated, isInPunctuation = append(separated, ' ', joinMarker), true
			}
			separated = append(separated, character)
		}
		if byteLimit -= len(separated) + 1; len(separated) > len(text) {
			texts[textIndex] = string(separated)
		}
	}
	return byteLimit >= 0
}

// joinPunctuation returns what text was before separatePunctuation. It does not modify text.
func joinPunctuation(text []byte) []byte {
	if bytes.IndexByte(text, joinMarker) < 0 {
		return text
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte{' ', joinMarker}, nil), []byte{joinMarker, ' '}, nil)
}
