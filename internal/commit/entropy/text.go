package entropy

import (
	"encoding/binary"
	"strings"
)

// The first byte of a list of texts. Word coding is shorter for brief prose in a limited vocabulary;
// literals, which zstd compresses, are shorter for repeated phrases and for scripts without spaces.
const (
	textsAsLiterals = iota
	textsAsFirstUses
	textsAsWords
)

// letterCaseBit distinguishes the two cases of an ASCII letter.
const letterCaseBit = 'a' ^ 'A'

// maxWordCount bounds a dictionary's memory. Texts with more distinct words are coded as literals.
const maxWordCount = 1 << 17

// textModel holds the series of a list of texts. Word coding has the words that no shared Vocabulary holds, the
// index of every word of every text, and for each text its word count and whether its first letter is a capital.
type textModel struct {
	totals, prefixLengths, lengths, wordCounts, capitals, wordCodes Series
}

// AppendTexts appends texts in the coding that is shorter. The reader needs the same shared, which can be nil.
func AppendTexts(buffer []byte, texts []string, shared *Vocabulary) []byte {
	encoded, fits := encodeWords(texts, shared)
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

// splitWords calls visit for each space-separated word of text, without an initial capital, which it reports.
func splitWords(text string, visit func(word string)) (wordCount, capitalCount int) {
	for word := range strings.SplitSeq(text, " ") {
		if wordCount++; wordCount == 1 && word != "" && 'A' <= word[0] && word[0] <= 'Z' {
			word, capitalCount = string(rune(word[0]^letterCaseBit))+word[1:], 1
		}
		visit(word)
	}
	return wordCount, capitalCount
}

func encodeWords(texts []string, shared *Vocabulary) (encoded []byte, fits bool) {
	byteCount := 0
	for _, text := range texts {
		byteCount += len(text) + 1
	}
	var counter WordCounter
	codes, layouts := make([]int32, 0, byteCount/4), make([][2]int, len(texts))
	sharedIndexes := shared.getIndexes()
	for index, text := range texts {
		layouts[index][0], layouts[index][1] = splitWords(text, func(word string) {
			code, isShared := sharedIndexes[word]
			if !isShared {
				code = ^counter.addWord(word)
			}
			codes = append(codes, code)
		})
		if len(counter.words) > maxWordCount {
			return nil, false
		}
	}
	var model textModel
	writer, ranked := NewWriter(), counter.rankWords(1, maxWordCount)
	model.writeWords(writer, ranked)
	newCodes := make([]int32, len(ranked))
	for rank, word := range ranked {
		newCodes[word.index] = int32(len(sharedIndexes) + rank)
	}
	writer.WriteCount(&model.totals, len(codes))
	for _, code := range codes {
		if code < 0 {
			code = newCodes[^code]
		}
		writer.WriteCount(&model.wordCodes, int(code))
	}
	for _, layout := range layouts {
		writer.WriteCount(&model.wordCounts, layout[0])
		writer.WriteCount(&model.capitals, layout[1])
	}
	return writer.Finish(binary.AppendUvarint([]byte{textsAsWords}, uint64(byteCount))), true
}
