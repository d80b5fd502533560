package collation

import (
	"bytes"
	"cmp"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

const (
	maxContractionLength = 4 // in characters
	// cachedCharacterCount covers the Latin, Greek, Cyrillic, Hebrew and Arabic alphabets.
	cachedCharacterCount = 0x800
)

// weightBuffer has room for the weights of all but a few ligatures.
type weightBuffer [16]uint16

// Collator is one collation. It is immutable.
type Collator struct {
	*table
	// isPadded is true for a PAD SPACE collation, which compares text as if it ended in infinitely many spaces. It has one level.
	isPadded bool
	levels   []level
	// cachedWeights spares the first characters the search of the table.
	cachedWeights [cachedCharacterCount]weightString
	// startsContraction has the first character of each contraction.
	startsContraction map[rune]bool
}

type level struct {
	codeTable
	// byteCodes holds the code of each ASCII character that always has that one byte, and otherwise zero.
	byteCodes [256]byte
}

// collators maps the name of a table to its only *Collator.
var collators sync.Map

// HasCollator reports whether the package implements the collation with the given name.
func HasCollator(name string) bool {
	_, err := fs.Stat(getArchive(), getTableName(name))
	return err == nil
}

// FindCollator returns the collation with the given name, or nil unless HasCollator.
func FindCollator(name string) *Collator {
	name = getTableName(name)
	cached, isCached := collators.Load(name)
	if !isCached && !HasCollator(name) {
		return nil
	} else if !isCached {
		cached, _ = collators.LoadOrStore(name, newCollator(name))
	}
	return cached.(*Collator)
}

func newCollator(tableName string) *Collator {
	c := &Collator{table: loadTable(tableName), isPadded: !strings.Contains(tableName, "_0900_"), startsContraction: map[rune]bool{}}
	for character := range c.cachedWeights {
		c.cachedWeights[character] = c.appendWeights(nil, rune(character))
	}
	for contraction := range c.contractions {
		c.startsContraction[[]rune(contraction)[0]] = true
	}
	kanaWeights := c.appendWeights(nil, 'あ') // only kana have every level
	for index := 0; len(kanaWeights.getLevel(index)) > 0; index++ {
		getWeights := func(character byte) weightString { return c.cachedWeights[character].getLevel(index) }
		next := level{codeTable: newCodeTable(getWeights, index == 0)}
		for character := range byte(utf8.RuneSelf) {
			if weights := getWeights(character); len(weights) == 1 && !c.startsContraction[rune(character)] {
				if code := next.appendCode(nil, weights[0]); len(code) == 1 {
					next.byteCodes[character] = code[0]
				}
			}
		}
		c.levels = append(c.levels, next)
	}
	return c
}

// cutWeights returns the weights of the first character or contraction of text, which is not empty, and the text after it.
func cutWeights[Text string | []byte](c *Collator, buffer *weightBuffer, text Text) (weightString, Text) {
	character, length := utf8.DecodeRuneInString(string(text[:min(len(text), utf8.UTFMax)]))
	if len(c.contractions) > 0 && c.startsContraction[character] {
		for end := min(len(text), maxContractionLength*utf8.UTFMax); end > length; end-- {
			if weights, isContraction := c.contractions[string(text[:end])]; isContraction {
				return weights, text[end:]
			}
		}
	}
	if character < cachedCharacterCount {
		return c.cachedWeights[character], text[length:]
	}
	return c.appendWeights(buffer[:0], character), text[length:]
}

// AppendKey appends non-zero bytes that compare as text does under c.
func AppendKey[Text string | []byte](c *Collator, key []byte, text Text) []byte {
	key = appendLevel(c, key, text, 0)
	if c.isPadded {
		return append(key, paddingCode)
	}
	for index := 1; index < len(c.levels); index++ {
		key = appendLevel(c, append(key, levelSeparator), text, index)
	}
	return key
}

// appendLevel appends the codes of one level. Under PAD SPACE, it omits trailing spaces.
func appendLevel[Text string | []byte](c *Collator, key []byte, text Text, levelIndex int) []byte {
	var buffer weightBuffer
	codes, spaceCount := &c.levels[levelIndex], 0 // of the spaces at the end of key
	for key = slices.Grow(key, len(text)); len(text) > 0; {
		if code := codes.byteCodes[text[0]]; code != 0 {
			if key, text, spaceCount = append(key, code), text[1:], spaceCount+1; code != spaceCode {
				spaceCount = 0
			}
			continue
		}
		var weights weightString
		weights, text = cutWeights(c, &buffer, text)
		for _, weight := range weights.getLevel(levelIndex) {
			start := len(key)
			if key = codes.appendCode(key, weight); key[start] == spaceCode && len(key) == start+1 {
				spaceCount++
				continue
			}
			for ; c.isPadded && key[start] < spaceCode && spaceCount > 0; spaceCount-- {
				key[start-spaceCount] = spaceBeforeLowerCode
			}
			spaceCount = 0
		}
	}
	if c.isPadded {
		return key[:len(key)-spaceCount]
	}
	return key
}

// CompareTexts returns the order of the keys of left and right.
func (c *Collator) CompareTexts(left, right string) int {
	if left == right {
		return 0
	}
	for index := range min(len(left), len(right)) {
		leftCode, rightCode := c.levels[0].byteCodes[left[index]], c.levels[0].byteCodes[right[index]]
		if leftCode == 0 || rightCode == 0 {
			break
		} else if leftCode != rightCode {
			return cmp.Compare(leftCode, rightCode)
		}
	}
	var leftStorage, rightStorage [128]byte
	return bytes.Compare(AppendKey(c, leftStorage[:0], left), AppendKey(c, rightStorage[:0], right))
}
