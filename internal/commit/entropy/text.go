package entropy

import (
	"bytes"
	"strings"

	"meshdb/internal/wire"
)

// The first byte of a list of texts. Word coding is shorter for brief prose in a limited vocabulary;
// literals, which zstd compresses, are shorter for repeated phrases and for scripts without spaces.
const (
	textsAsLiterals = iota
	textsAsWords
)

// letterCaseBit distinguishes the two cases of an ASCII letter.
const letterCaseBit = 'a' ^ 'A'

// maxWordCount bounds a dictionary's memory. Texts with more distinct words are coded as literals.
const maxWordCount = 1 << 17

// textModel holds the series of a list of texts. In word coding, a text is its word count, whether its
// first letter is a capital, and for each space-separated word either its 1-based index in a dictionary
// or 0 and the word.
type textModel struct {
	lengths, wordCounts, capitals, wordCodes Series
}

// AppendTexts appends texts in the shorter of the two codings.
func AppendTexts(buffer []byte, texts []string) []byte {
	var model textModel
	writer := NewWriter()
	for _, text := range texts {
		writer.WriteString(&model.lengths, text)
	}
	start := len(buffer)
	buffer = writer.Finish(append(buffer, textsAsLiterals))
	if words, fits := encodeWords(texts); fits && len(words) < len(buffer)-start {
		return append(buffer[:start], words...)
	}
	return buffer
}

func encodeWords(texts []string) (encoded []byte, fits bool) {
	var model textModel
	var lowered []byte
	codes := map[string]int{}
	writer := NewWriter()
	for _, text := range texts {
		lowered = append(lowered[:0], text...)
		if len(text) > 0 && 'A' <= text[0] && text[0] <= 'Z' {
			lowered[0] ^= letterCaseBit
			writer.WriteCount(&model.capitals, 1)
		} else {
			writer.WriteCount(&model.capitals, 0)
		}
		writer.WriteCount(&model.wordCounts, strings.Count(text, " ")+1)
		for word := range bytes.SplitSeq(lowered, []byte{' '}) {
			code := codes[string(word)]
			writer.WriteCount(&model.wordCodes, code)
			if code == 0 {
				writer.WriteBytes(&model.lengths, word)
				codes[string(word)] = len(codes) + 1
			}
		}
	}
	return writer.Finish([]byte{textsAsWords}), len(codes) <= maxWordCount
}

// TextReader reads the texts that AppendTexts wrote, in order.
type TextReader struct {
	*Reader
	model     textModel
	usesWords bool
	words     [][]byte
	arena     []byte
	byteLimit int
}

// NewTextReader consumes one list of texts from input. The lengths of the texts, plus one for each, may
// total byteLimit, which must be below 1<<29. Finish releases the reader.
func NewTextReader(input *wire.Reader, byteLimit int) *TextReader {
	form := input.ReadUint8()
	if form > textsAsWords {
		input.Fail()
	}
	// An empty text takes four integers.
	return &TextReader{Reader: NewReader(input, 4*byteLimit, byteLimit), usesWords: form == textsAsWords, byteLimit: byteLimit}
}

// ReadText returns the next text, which later calls do not overwrite.
func (r *TextReader) ReadText() []byte {
	if !r.usesWords {
		return r.ReadBytes(&r.model.lengths)
	}
	start := len(r.arena)
	isCapital := r.ReadCount(&r.model.capitals, 1) == 1
	for range r.ReadCount(&r.model.wordCounts, r.byteLimit-start) {
		code := r.ReadCount(&r.model.wordCodes, len(r.words))
		if code == 0 {
			r.words = append(r.words, r.ReadBytes(&r.model.lengths))
			code = len(r.words)
		}
		r.arena = append(append(r.arena, r.words[code-1]...), ' ')
		if len(r.arena) > r.byteLimit || len(r.words) > maxWordCount {
			r.Fail()
			return nil
		}
	}
	if len(r.arena) == start {
		r.Fail()
		return nil
	}
	if isCapital {
		r.arena[start] ^= letterCaseBit
	}
	return r.arena[start : len(r.arena)-1]
}
