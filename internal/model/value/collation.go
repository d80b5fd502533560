package value

import (
	"cmp"
	"context"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// collator orders text under a collation. As in go-mysql-server, each rune has one weight.
type collator struct {
	getWeight sql.CollationSorter
	// asciiWeights spares ASCII text the map lookups of getWeight.
	asciiWeights [utf8.RuneSelf]uint32
	// isPadded is true for a PAD SPACE collation, which compares text as if it ended in infinitely many spaces.
	isPadded bool
}

// collators maps a sql.CollationID to its only *collator, so that types compare collators by pointer.
var collators sync.Map

// getCollator returns nil for the collation that orders valid UTF-8 as its bytes do.
func getCollator(collation sql.CollationID) *collator {
	if collation == sql.Collation_utf8mb4_0900_bin {
		return nil
	}
	cached, ok := collators.Load(collation)
	if !ok {
		created := &collator{getWeight: collation.Sorter(), isPadded: collation.PadAttribute() == "PAD SPACE"}
		for character := range created.asciiWeights {
			created.asciiWeights[character] = uint32(created.getWeight(rune(character)))
		}
		cached, _ = collators.LoadOrStore(collation, created)
	}
	return cached.(*collator)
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

// AppendCollatedKey appends bytes that are equal exactly for the texts that are equal under collation.
func AppendCollatedKey(key []byte, collation sql.CollationID, text string) []byte {
	if c := getCollator(collation); c != nil {
		return appendCollatedKey(c, key, text)
	}
	return append(key, text...)
}

// GetComparisonType returns the widest text type of collation. Unlike go-mysql-server's own types, it pads
// with spaces if the collation does.
func GetComparisonType(collation sql.CollationID) sql.Type {
	text := types.CreateLongText(collation)
	if c := getCollator(collation); c != nil && c.isPadded {
		return paddedType{text.(types.StringType), c}
	}
	return text
}

// paddedType is only for the operands of a comparison or sort: go-mysql-server's functions do not take it for text.
type paddedType struct {
	types.StringType
	collator *collator
}

func (t paddedType) Promote() sql.Type          { return t }
func (t paddedType) Equals(other sql.Type) bool { return other == sql.Type(t) }

func (t paddedType) Compare(ctx context.Context, left, right any) (int, error) {
	if hasNull, order := types.CompareNulls(left, right); hasNull {
		return order, nil
	}
	leftText, err := t.convertToText(ctx, left)
	if err != nil {
		return 0, err
	}
	rightText, err := t.convertToText(ctx, right)
	for err == nil && len(leftText)+len(rightText) > 0 {
		var leftWeight, rightWeight uint32
		leftWeight, leftText = cutWeight(t.collator, leftText)
		if rightWeight, rightText = cutWeight(t.collator, rightText); leftWeight != rightWeight {
			return cmp.Compare(leftWeight, rightWeight), nil
		}
	}
	return 0, err
}

func (t paddedType) convertToText(ctx context.Context, sqlValue any) (string, error) {
	if text, isText := sqlValue.(string); isText {
		return text, nil
	}
	return types.ConvertToString(ctx, sqlValue, t.StringType, nil)
}
