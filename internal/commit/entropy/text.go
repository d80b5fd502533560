package entropy

import (
	"bytes"
	"cmp"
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
	// arena starts with every text read, each followed by a space. Those take length bytes, and can take byteLimit.
	arena             []byte
	length, byteLimit int
	words             []wordRange
}

// wordRange is the first occurrence of a word in the arena, with its space.
type wordRange struct {
	start, length uint32
	firstByte     byte // as it is before its text gets a capital
}

// shortWordBytes is copied for every word that fits in it: a copy of a fixed size needs no call.
const shortWordBytes = 16

// NewTextReader consumes one list of texts from input. The lengths of the texts, plus one for each, may
// total byteLimit, which must be below 1<<29. Finish releases the reader.
func NewTextReader(input *wire.Reader, byteLimit int) *TextReader {
	r := &TextReader{}
	if form := input.ReadUint8(); form == textsAsWords {
		r.usesWords, r.byteLimit = true, int(min(input.ReadUvarint(), uint64(byteLimit)))
		r.arena = make([]byte, r.byteLimit+shortWordBytes)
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
	arena, start, end := r.arena, r.length, r.length
	isCapital := r.ReadCount(&r.model.capitals, 1) == 1
	for range r.ReadCount(&r.model.wordCounts, r.byteLimit-start) {
		code := r.ReadCount(&r.model.wordCodes, len(r.words))
		if code == 0 && !r.readNewWord(end) || code > 0 && end+int(r.words[code-1].length) > r.byteLimit {
			r.Fail()
			return nil
		}
		word := r.words[cmp.Or(code, len(r.words))-1]
		if word.length <= shortWordBytes {
			*(*[shortWordBytes]byte)(arena[end:]) = [shortWordBytes]byte(arena[word.start:])
		} else {
			copy(arena[end:], arena[word.start:][:word.length])
		}
		arena[end] = word.firstByte
		end += int(word.length)
	}
	if end == start {
		r.Fail()
		return nil
	}
	if r.length = end; isCapital {
		arena[start] ^= letterCaseBit
	}
	return arena[start : end-1]
}

// readNewWord adds the next word to the dictionary, at offset in the arena, or returns false if it does not fit.
func (r *TextReader) readNewWord(offset int) bool {
	word := r.ReadBytes(&r.model.lengths)
	if offset+len(word) >= r.byteLimit || len(r.words) == maxWordCount {
		return false
	}
	r.arena[offset+copy(r.arena[offset:], word)] = ' '
	r.words = append(r.words, wordRange{uint32(offset), uint32(len(word) + 1), r.arena[offset]})
	return true
}
