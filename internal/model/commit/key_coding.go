package commit

import (
	"bytes"
	"sync"

	"meshdb/internal/model/value"
)

const (
	// maxKeyComponentCount is MySQL's limit on the columns of a key.
	maxKeyComponentCount = 16
	// maxKeyExpansion bounds the length of a key component's value relative to the component, so that a
	// decoder can derive its limits from the length of the chunk. The integers 64 to 200 reach it.
	maxKeyExpansion = 3
)

// keyLayout says how a key is coded: as the values of its components, which are shorter than the
// components and share dictionaries with foreign keys.
type keyLayout struct {
	componentCount int // 0 if the key is coded as one byte string
	collationCode  int // the 1-based index in uuidCollationNames of the key's UUIDs, or 0
}

// uuidCollationNames lists the case-insensitive collations that MySQL dumps usually give a CHAR(36)
// key. Such a key is not reversible in general, but a UUID's is. The order is part of the format.
var uuidCollationNames = [...]string{"utf8mb4_0900_ai_ci", "utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci"}

// legacyCollationCount is the number of leading uuidCollationNames that stand for version 1 of their collation.
const legacyCollationCount = 3

type uuidCollation struct {
	keyType                 *value.Type
	digitLength, dashLength int       // of their weights
	emptyLength             int       // of the key of the empty text
	nibbles                 [256]byte // by the last byte of a hexadecimal digit's weight
}

var getUUIDCollations = sync.OnceValue(func() []uuidCollation {
	collations := make([]uuidCollation, len(uuidCollationNames))
	for index, name := range uuidCollationNames {
		collations[index] = newUUIDCollation(value.MustParseType("char(36) collate " + name).WithLegacyCollation(index < legacyCollationCount))
	}
	return collations
})

func newUUIDCollation(keyType *value.Type) uuidCollation {
	if keyType.HasExpansions() {
		return uuidCollation{keyType: keyType}
	}
	emptyLength := len(keyType.AppendKey(nil, value.FromText("")))
	encodeWeight := func(character rune) []byte {
		component := keyType.AppendKey(nil, value.FromText(string(character)))
		return component[1:][:len(component)-emptyLength]
	}
	collation := uuidCollation{keyType: keyType, digitLength: len(encodeWeight('0')), dashLength: len(encodeWeight('-')), emptyLength: emptyLength}
	for nibble, digit := range "0123456789abcdef" {
		collation.nibbles[encodeWeight(digit)[collation.digitLength-1]] = byte(nibble)
	}
	return collation
}

// appendComponent appends the key component of v.
func (l keyLayout) appendComponent(key []byte, v value.Value) []byte {
	if l.collationCode > 0 && v[0] == value.TagUUID {
		return getUUIDCollations()[l.collationCode-1].keyType.AppendKey(key, v)
	}
	return value.AppendReversibleKey(key, v)
}

// keySplitter converts keys to values. Its buffers are reused between keys.
type keySplitter struct {
	layout keyLayout
	values []value.Value

	valueData, restoredKey []byte
}

// splitKey sets s.layout and s.values for key. There are no values unless they restore key exactly.
func (s *keySplitter) splitKey(key []byte) {
	for s.layout.collationCode = range len(uuidCollationNames) + 1 {
		if s.decodeComponents(key) {
			s.layout.componentCount = len(s.values)
			return
		}
	}
	s.layout, s.values = keyLayout{}, s.values[:0]
}

func (s *keySplitter) decodeComponents(key []byte) bool {
	s.valueData, s.values, s.restoredKey = s.valueData[:0], s.values[:0], s.restoredKey[:0]
	for remaining := key; len(remaining) > 0; {
		length := value.GetKeyLength(remaining)
		if length <= 0 || len(s.values) == maxKeyComponentCount {
			return false
		}
		valueData, isDecoded := value.DecodeKey(s.valueData, remaining[:length])
		if !isDecoded && s.layout.collationCode > 0 {
			valueData, isDecoded = getUUIDCollations()[s.layout.collationCode-1].decodeUUID(s.valueData, remaining[:length])
		}
		if !isDecoded || len(valueData)-len(s.valueData) > maxKeyExpansion*length {
			return false
		}
		component := value.Value(valueData[len(s.valueData):])
		s.valueData, s.values = valueData, append(s.values, component)
		s.restoredKey, remaining = s.layout.appendComponent(s.restoredKey, component), remaining[length:]
	}
	return bytes.Equal(s.restoredKey, key)
}

// decodeUUID appends the only UUID that component can be the key of. A collated component is a tag, a
// weight per character and a fixed suffix.
func (c *uuidCollation) decodeUUID(buffer, component []byte) ([]byte, bool) {
	if c.keyType.HasExpansions() {
		return value.DecodeExpandedUUID(buffer, component)
	} else if len(component) != c.emptyLength+32*c.digitLength+4*c.dashLength {
		return buffer, false
	}
	buffer = append(buffer, value.TagUUID)
	for index, dashCount := range [16]int{0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 4, 4, 4, 4} {
		highPosition := (2*index+1)*c.digitLength + dashCount*c.dashLength
		buffer = append(buffer, c.nibbles[component[highPosition]]<<4|c.nibbles[component[highPosition+c.digitLength]])
	}
	return buffer, true
}
