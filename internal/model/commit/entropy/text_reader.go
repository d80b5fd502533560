package entropy

import (
	"slices"
	"sync"

	"meshdb/internal/base/wire"
)

// TextReader reads the texts that AppendTexts wrote, in order.
type TextReader struct {
	*Reader
	model textModel
	form  byte
	// arena has the texts, each followed by a space. Those read take length bytes, and all can take byteLimit.
	arena             []byte
	length, byteLimit int
	words             wordTable
	// wordEnds has the offset in the arena after each word of each text. wordIndex is that of the next text's first word.
	wordEnds  []uint32
	wordIndex int
	firstUses []firstUse
}

// shortWordBytes is copied for every word that fits in it: a copy of a fixed size needs no call.
const shortWordBytes = 16

var textReaderPool = sync.Pool{New: func() any { return new(TextReader) }}

// NewTextReader consumes one list of texts from input. The lengths of the texts, plus one for each, may
// total byteLimit, which must be below 1<<28. Finish releases the reader.
func NewTextReader(input *wire.Reader, byteLimit int, shared *Vocabulary) *TextReader {
	r := textReaderPool.Get().(*TextReader)
	if r.form = input.ReadUint8(); r.form > textsAsWords {
		input.Fail()
	} else if r.form != textsAsLiterals {
		r.byteLimit = int(min(input.ReadUvarint(), uint64(byteLimit)))
		r.arena = slices.Grow(r.arena, r.byteLimit+shortWordBytes)[:r.byteLimit+shortWordBytes]
	}
	// An empty text takes up to five integers, and a list has two totals.
	if r.Reader = NewReader(input, 5*byteLimit+2, byteLimit); r.form == textsAsWords {
		r.expandWords(shared)
	}
	return r
}

// expandWords fills the arena and wordEnds. One loop over all texts mispredicts no branch at their ends.
func (r *TextReader) expandWords(shared *Vocabulary) {
	if shared != nil {
		r.words = wordTable{append(r.words.data, shared.words.data...), append(r.words.ranges, shared.words.ranges...)}
	}
	r.model.readWords(r.Reader, &r.words, r.byteLimit)
	r.words.data = append(r.words.data, make([]byte, shortWordBytes)...)
	wordCount := r.ReadCount(&r.model.totals, r.byteLimit)
	codes := slices.Grow(r.wordEnds, wordCount)[:wordCount]
	r.readIndexes(&r.model.wordCodes, codes)
	arena, data, ranges, end, byteLimit := r.arena, r.words.data, r.words.ranges, 0, r.byteLimit
	for index, code := range codes {
		if uint(code) >= uint(len(ranges)) || end+int(ranges[code].length) > byteLimit {
			r.Fail()
			return
		}
		start, length := int(ranges[code].start), int(ranges[code].length)
		if length <= shortWordBytes {
			word := [shortWordBytes]byte(data[start : start+shortWordBytes])
			*(*[shortWordBytes]byte)(arena[end : end+shortWordBytes]) = word
		} else {
			copy(arena[end:], data[start:][:length])
		}
		end += length
		codes[index] = uint32(end)
	}
	r.wordEnds = codes
}

// ReadText returns the next text, which is valid until Finish.
func (r *TextReader) ReadText() []byte {
	switch r.form {
	case textsAsLiterals:
		return r.ReadBytes(&r.model.lengths)
	case textsAsFirstUses:
		return r.readFirstUseText()
	}
	wordCount := r.ReadCount(&r.model.wordCounts, len(r.wordEnds)-r.wordIndex)
	if wordCount == 0 {
		r.Fail()
		return nil
	}
	r.wordIndex += wordCount
	start := r.length
	r.length = int(r.wordEnds[r.wordIndex-1])
	r.arena[start] ^= letterCaseBit * byte(r.ReadCount(&r.model.capitals, 1))
	return r.arena[start : r.length-1]
}

// Finish is Reader.Finish, and also releases the texts.
func (r *TextReader) Finish() error {
	err := r.Reader.Finish()
	*r = TextReader{arena: r.arena[:0], words: wordTable{r.words.data[:0], r.words.ranges[:0]}, wordEnds: r.wordEnds[:0], firstUses: r.firstUses[:0]}
	textReaderPool.Put(r)
	return err
}
