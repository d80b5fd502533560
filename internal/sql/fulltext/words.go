// Package fulltext evaluates MATCH ... AGAINST by InnoDB's rules, from the texts of a row. A FULLTEXT index stores no entries.
package fulltext

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"meshdb/internal/model/value"
)

// The lengths of an indexed word, in characters: innodb_ft_min_token_size and innodb_ft_max_token_size.
const minWordLength, maxWordLength = 3, 84

// stopWords has those of InnoDB's default stop words that are not too short anyway.
var stopWords = strings.Fields("about are com for from how that the this und was what when where who will with www")

func isWordCharacter(character rune) bool {
	return character == '_' || unicode.IsLetter(character) || unicode.IsNumber(character) || character > unicode.MaxASCII && unicode.IsMark(character)
}

func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return !isWordCharacter(character) })
}

func isIndexed(word string) bool {
	length := utf8.RuneCountInString(word)
	return length >= minWordLength && length <= maxWordLength && !slices.ContainsFunc(stopWords, func(listed string) bool { return strings.EqualFold(listed, word) })
}

// word is a word of a text. Two are equal in the collation if their keys are.
type word struct {
	text, key string
	isIndexed bool
}

// vocabulary caches words, because a collation key costs more than a lookup.
type vocabulary struct {
	collation value.Collation
	words     map[string]*word
}

const maxCachedWordCount = 1 << 16

func (v vocabulary) getWord(text string) *word {
	found := v.words[text]
	if found == nil {
		found = &word{strings.Clone(text), string(v.collation.AppendKey(nil, text)), isIndexed(text)}
		if len(v.words) < maxCachedWordCount && len(text) <= maxWordLength {
			v.words[found.text] = found
		}
	}
	return found
}

// appendWords appends the words of text.
func (v vocabulary) appendWords(words []*word, text string) []*word {
	for _, part := range splitWords(text) {
		words = append(words, v.getWord(part))
	}
	return words
}

// hasPrefix compares every prefix of candidate, because equal texts can differ in length.
func (v vocabulary) hasPrefix(candidate, prefix *word) bool {
	for end := range candidate.text {
		if end > 0 && v.getWord(candidate.text[:end]).key == prefix.key {
			return true
		}
	}
	return candidate.key == prefix.key
}
