package entropy

import (
	"encoding/binary"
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

func encodeWords(texts []string, shared *Vocabulary) (encoded []byte, fits bool) {
	byteCount := 0
	for _, text := range texts {
		byteCount += len(text) + 1
	}
	var counter WordCounter
	indexes, wordCounts := make([]int32, 0, byteCount/4), make([]int, len(texts))
	for index, text := range texts {
		start := len(indexes)
		if indexes = counter.appendWordIndexes(indexes, text); len(counter.words) > maxWordCount {
			return nil, false
		}
		wordCounts[index] = len(indexes) - start
	}
	codes, sharedCodes := make([]int32, len(counter.words)), shared.getIndexes()
	ranked := counter.rankWords(func(word countedWord) (isShared bool) {
		codes[word.index], isShared = sharedCodes[word.text]
		return isShared
	}, maxWordCount)
	for rank, word := range ranked {
		codes[word.index] = int32(len(sharedCodes) + rank)
	}
	var model textModel
	writer := NewWriter()
	model.writeWords(writer, ranked)
	writer.WriteCount(&model.totals, len(indexes))
	for _, index := range indexes {
		writer.WriteCount(&model.wordCodes, int(codes[index]))
	}
	for index, text := range texts {
		capitalCount := 0
		if hasCapital(text) {
			capitalCount = 1
		}
		writer.WriteCount(&model.wordCounts, wordCounts[index])
		writer.WriteCount(&model.capitals, capitalCount)
	}
	return writer.Finish(binary.AppendUvarint([]byte{textsAsWords}, uint64(byteCount))), true
}
