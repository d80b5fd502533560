package entropy

import (
	"bytes"
	"encoding/binary"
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

// AppendTexts appends texts in the coding that is shorter.
func AppendTexts(buffer []byte, texts []string) []byte {
	encoded, fits := encodeWords(texts)
	if !fits || len(texts) < minSampledTextCount || estimateShortestLiterals(texts) < len(encoded) {
		if literals := encodeLiterals(texts); !fits || len(literals) < len(encoded) {
			encoded = literals
		}
	}
	return append(buffer, encoded...)
}

// Compressing all of a long list with zstd only to discard the result would take a fifth of a segment's
// encoding time, so a sample decides whether it could win.
const (
	minSampledTextCount = 1024
	sampleDivisor       = 8
)

// estimateShortestLiterals extrapolates from a sample, allowing for the whole to compress a third better.
func estimateShortestLiterals(texts []string) int {
	return len(encodeLiterals(texts[:len(texts)/sampleDivisor])) * sampleDivisor * 2 / 3
}

func encodeLiterals(texts []string) []byte {
	var model textModel
	writer := NewWriter()
	for _, text := range texts {
		writer.WriteString(&model.lengths, text)
	}
	return writer.Finish([]byte{textsAsLiterals})
}

func encodeWords(texts []string) (encoded []byte, fits bool) {
	var model textModel
	var lowered []byte
	codes := map[string]int{}
	writer, byteCount := NewWriter(), 0
	for _, text := range texts {
		byteCount += len(text) + 1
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
	return writer.Finish(binary.AppendUvarint([]byte{textsAsWords}, uint64(byteCount))), len(codes) <= maxWordCount
}

// TextReader reads the texts that AppendTexts wrote, in order.
type TextReader struct {
	*Reader
	model     textModel
	usesWords bool
	words     [][]byte
	arena     []byte // every text read, followed by a space; its capacity is the declared total
}

// NewTextReader consumes one list of texts from input. The lengths of the texts, plus one for each, may
// total byteLimit, which must be below 1<<29. Finish releases the reader.
func NewTextReader(input *wire.Reader, byteLimit int) *TextReader {
	r := &TextReader{}
	if form := input.ReadUint8(); form == textsAsWords {
		r.usesWords, r.arena = true, make([]byte, 0, min(input.ReadUvarint(), uint64(byteLimit)))
	} else if form != textsAsLiterals {
		input.Fail()
	}
	// An empty text takes four integers.
	r.Reader = NewReader(input, 4*byteLimit, byteLimit)
	return r
}

// ReadText returns the next text, which later calls do not overwrite.
func (r *TextReader) ReadText() []byte {
	if !r.usesWords {
		return r.ReadBytes(&r.model.lengths)
	}
	start := len(r.arena)
	isCapital := r.ReadCount(&r.model.capitals, 1) == 1
	for range r.ReadCount(&r.model.wordCounts, cap(r.arena)-start) {
		code := r.ReadCount(&r.model.wordCodes, len(r.words))
		if code == 0 {
			r.words = append(r.words, r.ReadBytes(&r.model.lengths))
			code = len(r.words)
		}
		word := r.words[code-1]
		if len(r.arena)+len(word) >= cap(r.arena) || len(r.words) > maxWordCount {
			r.Fail()
			return nil
		}
		r.arena = append(append(r.arena, word...), ' ')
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
