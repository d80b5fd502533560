package value

import (
	"cmp"
	"encoding/binary"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/collation"
)

// collator orders text under a collation. Unless it is expanding, each rune has the one weight that go-mysql-server gives it.
type collator struct {
	expanding *collation.Collator
	// uuidSuffix is the result of findUUIDSuffix for expanding.
	uuidSuffix []byte

	getWeight sql.CollationSorter
	// asciiWeights spares ASCII text the map lookups of getWeight.
	asciiWeights [utf8.RuneSelf]uint32
	// isPadded is true for a PAD SPACE collation, which compares text as if it ended in infinitely many spaces.
	isPadded bool
}

// collators maps a Collation to its only *collator, so that types compare collators by pointer.
var collators sync.Map

// getCollator returns nil for the collation that orders valid UTF-8 as its bytes do.
func getCollator(versioned Collation) *collator {
	if versioned.CollationID == sql.Collation_utf8mb4_0900_bin {
		return nil
	}
	cached, ok := collators.Load(versioned)
	if !ok {
		cached, _ = collators.LoadOrStore(versioned, newCollator(versioned))
	}
	return cached.(*collator)
}

func newCollator(versioned Collation) *collator {
	if versioned.HasExpansions() {
		expanding := collation.FindCollator(versioned.Name())
		return &collator{expanding: expanding, uuidSuffix: findUUIDSuffix(expanding)}
	}
	created := &collator{getWeight: versioned.Sorter(), isPadded: versioned.PadAttribute() == "PAD SPACE"}
	for character := range created.asciiWeights {
		created.asciiWeights[character] = uint32(created.getWeight(rune(character)))
	}
	return created
}

// cutWeight returns the weight of the first rune of text, or of a space if text is empty.
func cutWeight[Text string | []byte](c *collator, text Text) (weight uint32, rest Text) {
	switch {
	case len(text) == 0:
		return c.asciiWeights[' '], text
	case text[0] < utf8.RuneSelf:
		return c.asciiWeights[text[0]], text[1:]
	default:
		character, length := utf8.DecodeRuneInString(string(text[:min(len(text), utf8.UTFMax)]))
		return uint32(c.getWeight(character)), text[length:]
	}
}

// The offsets from a space's weight in a padded key. A tab sorts below a space, so "a\t" < "a \t" < "a" < "a b":
// a space is below or above the end of the text according to the first other rune after it.
const (
	spaceBeforeLower  = 0
	endOfText         = 1
	spaceBeforeHigher = 2 // also added to every higher weight
)

// appendCollatedKey appends the key component of text.
func appendCollatedKey[Text string | []byte](c *collator, key []byte, text Text) []byte {
	if c.expanding != nil {
		return appendExpandedKey(c.expanding, key, text)
	}
	key = append(key, keyCollated)
	spaceWeight, spaceCount := c.asciiWeights[' '], 0
	for len(text) > 0 {
		var weight uint32
		weight, text = cutWeight(c, text)
		offset := uint32(spaceBeforeLower)
		if c.isPadded && weight == spaceWeight {
			spaceCount++
			continue
		} else if c.isPadded && weight > spaceWeight {
			offset = spaceBeforeHigher
		}
		for ; spaceCount > 0; spaceCount-- {
			key = appendWeight(key, spaceWeight+offset)
		}
		key = appendWeight(key, weight+offset)
	}
	if c.isPadded {
		key = appendWeight(key, spaceWeight+endOfText)
	}
	return append(key, keyTerminator)
}

// appendWeight appends a first byte that gives the length, then groups of seven bits with the top bit set, so
// that no byte is keyTerminator.
func appendWeight(key []byte, weight uint32) []byte {
	switch {
	case weight < 0x7f:
		return append(key, byte(weight+1))
	case weight < 0x60<<7:
		return append(key, 0x80+byte(weight>>7), byte(weight)|0x80)
	case weight < 0x1f<<14:
		return append(key, 0xe0+byte(weight>>14), byte(weight>>7)|0x80, byte(weight)|0x80)
	default:
		return append(key, 0xff, byte(weight>>28)|0x80, byte(weight>>21)|0x80, byte(weight>>14)|0x80, byte(weight>>7)|0x80, byte(weight)|0x80)
	}
}

// AppendKey appends bytes that are equal exactly for the texts that are equal under c.
func (c Collation) AppendKey(key []byte, text string) []byte {
	if found := getCollator(c); found != nil {
		return appendCollatedKey(found, key, text)
	}
	return append(key, text...)
}

// HasExpansions reports whether a character can have several weights, or none.
func (c Collation) HasExpansions() bool {
	return !c.IsLegacy && getVersionedCollations()[c.CollationID]
}

// EncodePrimaryWeights returns the weights by which character sorts first, in big-endian order.
func (c Collation) EncodePrimaryWeights(character rune) string {
	if found := getCollator(c); found != nil && found.expanding != nil {
		return found.expanding.EncodePrimaryWeights(character)
	}
	return string(binary.BigEndian.AppendUint32(nil, uint32(c.Sorter()(character))))
}

// MayContract reports whether the weights of a character that LIKE takes for character can depend on the next one.
func (c Collation) MayContract(character rune) bool {
	found := getCollator(c)
	return found != nil && found.expanding != nil && found.expanding.MayContract(character)
}

// compareTexts needs a collator that is expanding or padded.
func (c *collator) compareTexts(left, right string) int {
	if c.expanding != nil {
		return c.expanding.CompareTexts(left, right)
	}
	for len(left)+len(right) > 0 {
		var leftWeight, rightWeight uint32
		leftWeight, left = cutWeight(c, left)
		if rightWeight, right = cutWeight(c, right); leftWeight != rightWeight {
			return cmp.Compare(leftWeight, rightWeight)
		}
	}
	return 0
}
