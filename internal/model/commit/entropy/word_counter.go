package entropy

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
)

// WordCounter counts the words of texts. The zero value is empty. It has a hash table of its own, because Go's map would take
// a fifth of a segment's encoding time: most words fit in an integer, and then need neither a hash function nor a comparison.
type WordCounter struct {
	slots []wordSlot // open addressing, at most half full
	words []countedWord
}

type wordSlot struct {
	// key is a 1 bit followed by a word of up to maxPackedWordBytes, or else the word's hash with the top bit set. It is 0 in a free slot.
	key          uint64
	index, count int32
}

type countedWord struct {
	text         string
	index, count int32 // index is in order of first use; count is set by listWords
}

const maxPackedWordBytes = 7

// These are random so that no text can be chosen to collide. They affect no output.
var (
	wordSeed       = maphash.MakeSeed()
	slotMultiplier = rand.Uint64() | 1
)

// AddText counts the words of text.
func (c *WordCounter) AddText(text string) { c.appendWordIndexes(make([]int32, 0, 64), text) }

func hasCapital(text string) bool { return text != "" && 'A' <= text[0] && text[0] <= 'Z' }

// appendWordIndexes counts the space-separated words of text, without an initial capital, and appends their indexes.
func (c *WordCounter) appendWordIndexes(indexes []int32, text string) []int32 {
	if hasCapital(text) {
		text = string(rune(text[0]^letterCaseBit)) + text[1:]
	}
	for end := 0; end <= len(text); end++ {
		start, key := end, uint64(1)
		for ; end < len(text) && text[end] != ' '; end++ {
			key = key<<8 | uint64(text[end])
		}
		word := text[start:end]
		if len(word) > maxPackedWordBytes {
			key = maphash.String(wordSeed, word) | 1<<63
		}
		if 2*len(c.words) >= len(c.slots) {
			c.growSlots()
		}
		slot := c.findSlot(key, word)
		if slot.count++; slot.key == 0 {
			slot.key, slot.index = key, int32(len(c.words))
			c.words = append(c.words, countedWord{text: word, index: slot.index})
		}
		indexes = append(indexes, slot.index)
	}
	return indexes
}

// findSlot returns the slot of word, or the free slot for it.
func (c *WordCounter) findSlot(key uint64, word string) *wordSlot {
	high, low := bits.Mul64(key, slotMultiplier)
	for position := (high ^ low) * slotMultiplier >> 32; ; position++ {
		slot := &c.slots[position&uint64(len(c.slots)-1)]
		if slot.key == 0 || slot.key == key && (len(word) <= maxPackedWordBytes || c.words[slot.index].text == word) {
			return slot
		}
	}
}

func (c *WordCounter) growSlots() {
	previous := c.slots
	c.slots = make([]wordSlot, max(4*len(previous), 256))
	for _, slot := range previous {
		if slot.key != 0 {
			*c.findSlot(slot.key, c.words[slot.index].text) = slot
		}
	}
}

// listWords returns the words with their counts, in order of first use.
func (c *WordCounter) listWords() []countedWord {
	for _, slot := range c.slots {
		if slot.key != 0 {
			c.words[slot.index].count = slot.count
		}
	}
	return c.words
}
