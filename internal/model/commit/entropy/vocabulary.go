package entropy

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"meshdb/internal/base/wire"
)

// rankWords returns the most frequent countLimit words that are not omitted, and invalidates c. Ranks with one token
// have codes of equal length, so their words are sorted, which gives them common prefixes.
func (c *WordCounter) rankWords(isOmitted func(countedWord) bool, countLimit int) []countedWord {
	ranked := slices.DeleteFunc(c.listWords(), isOmitted)
	compareTexts := func(left, right countedWord) int { return strings.Compare(left.text, right.text) }
	slices.SortFunc(ranked, func(left, right countedWord) int {
		if left.count == right.count {
			return compareTexts(left, right)
		}
		return cmp.Compare(right.count, left.count)
	})
	ranked = ranked[:min(len(ranked), countLimit)]
	for token := 0; tokenOffsets[token] < uint64(len(ranked)); token++ {
		slices.SortFunc(ranked[tokenOffsets[token]:min(tokenOffsets[token+1], uint64(len(ranked)))], compareTexts)
	}
	return ranked
}

// writeWords writes each word as the length of its common prefix with the previous one, and its other bytes.
func (m *textModel) writeWords(writer *Writer, words []countedWord) {
	writer.WriteCount(&m.totals, len(words))
	previous := ""
	for _, word := range words {
		length := 0
		for length < min(len(previous), len(word.text)) && previous[length] == word.text[length] {
			length++
		}
		writer.WriteCount(&m.prefixLengths, length)
		writer.WriteString(&m.lengths, word.text[length:])
		previous = word.text
	}
}

// wordTable holds words, each followed by a space.
type wordTable struct {
	data   []byte
	ranges []wordRange
}

type wordRange struct{ start, length uint32 }

// readWords adds to table the words that writeWords wrote, and fails reader if they exceed byteLimit.
func (m *textModel) readWords(reader *Reader, table *wordTable, byteLimit int) {
	var previous []byte
	for range reader.ReadCount(&m.totals, min(maxWordCount, byteLimit)) {
		prefix := previous[:reader.ReadCount(&m.prefixLengths, len(previous))]
		start, suffix := len(table.data), reader.ReadBytes(&m.lengths)
		length := len(prefix) + len(suffix) + 1
		if byteLimit -= length; byteLimit < 0 {
			reader.Fail()
			return
		}
		table.data = append(append(append(table.data, prefix...), suffix...), ' ')
		table.ranges, previous = append(table.ranges, wordRange{uint32(start), uint32(length)}), table.data[start:][:length-1]
	}
}

// A Vocabulary has at most maxSharedWordCount words of up to maxSharedWordBytes.
const (
	maxSharedWordCount = 1 << 15
	maxSharedWordBytes = 31
)

// Vocabulary holds words that several lists of texts use without defining them. It is safe for concurrent use.
type Vocabulary struct {
	words     wordTable
	indexOnce sync.Once
	indexes   map[string]int32
}

// AppendVocabulary appends the words that c has counted more than once, and invalidates c.
func (c *WordCounter) AppendVocabulary(buffer []byte) []byte {
	writer := NewWriter()
	isOmitted := func(word countedWord) bool { return word.count < 2 || len(word.text) > maxSharedWordBytes }
	new(textModel).writeWords(writer, c.rankWords(isOmitted, maxSharedWordCount))
	return writer.Finish(buffer)
}

// ReadVocabulary consumes what AppendVocabulary appended.
func ReadVocabulary(input *wire.Reader) (*Vocabulary, error) {
	const byteLimit = maxSharedWordCount * (maxSharedWordBytes + 1)
	result, reader := new(Vocabulary), NewReader(input, 1+2*maxSharedWordCount, byteLimit)
	new(textModel).readWords(reader, &result.words, byteLimit)
	return result, reader.Finish()
}

// getIndexes returns the index of each word, which only an encoder needs. v can be nil.
func (v *Vocabulary) getIndexes() map[string]int32 {
	if v == nil {
		return nil
	}
	v.indexOnce.Do(func() {
		data := string(v.words.data)
		v.indexes = make(map[string]int32, len(v.words.ranges))
		for index, word := range v.words.ranges {
			v.indexes[data[word.start:][:word.length-1]] = int32(index)
		}
	})
	return v.indexes
}
