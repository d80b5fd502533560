package value

import (
	"bytes"
	"slices"

	"meshdb/internal/model/collation"
)

// A keyExpanded component is the codes of package collation, and keyTerminator. Codes that start like a UUID's are shortened as
// appendTextKey shortens text, except that the codes after a whole UUID follow tailExact.

// appendExpandedKey appends the key component of text.
func appendExpandedKey[Text string | []byte](c *collation.Collator, key []byte, text Text) []byte {
	return finishExpandedKey(collation.AppendKey(c, append(key, keyExpanded), text), len(key)+1)
}

// finishExpandedKey completes a component whose codes are key[start:].
func finishExpandedKey(key []byte, start int) []byte {
	if hasUUIDHead(key[start:], collation.DashCode) {
		start += uuidHeadLength
		end := min(len(key), start+len(uuidTailLayout))
		tail, flag := findUUIDTail(key[start:end], collation.DashCode)
		if flag != tailExact {
			end = start
		}
		var storage [uuidTailLength + 1]byte
		key = slices.Replace(key, start, end, append(append(storage[:0], tail[:]...), flag)...)
	}
	return append(key, keyTerminator)
}

// findUUIDSuffix returns what follows tailExact in the key of every UUID, or nil if that varies or a contraction can occur in a UUID.
func findUUIDSuffix(c *collation.Collator) []byte {
	if bytes.ContainsFunc([]byte("abcdef"), c.MayContract) {
		return nil
	}
	var suffixes [][]byte
	for _, digit := range "0123456789abcdef" {
		uuid := bytes.ReplaceAll([]byte("xxxxxxxx-"+uuidTailLayout), []byte("x"), []byte{byte(digit)})
		suffixes = append(suffixes, appendExpandedKey(c, nil, uuid)[uuidKeyLength:])
	}
	if len(slices.CompactFunc(suffixes, bytes.Equal)) > 1 {
		return nil
	}
	return suffixes[0]
}

// appendExpandedUUIDKey is a faster appendExpandedKey. suffix is the result of findUUIDSuffix.
func appendExpandedUUIDKey(key []byte, uuid *[16]byte, suffix []byte) []byte {
	extended := appendUUIDKey(key, uuid)
	extended[len(key)], extended[len(key)+uuidHeadLength] = keyExpanded, collation.DashCode
	return append(extended, suffix...)
}

// DecodeExpandedUUID appends the only UUID that a whole key component can stand for under a collation with expansions.
func DecodeExpandedUUID(buffer, component []byte) ([]byte, bool) {
	if len(component) <= uuidKeyLength || component[0] != keyExpanded || component[uuidKeyLength-1] != tailExact ||
		!hasUUIDHead(component[1:], collation.DashCode) {
		return buffer, false
	}
	return appendUUIDValue(buffer, component), true
}

// AppendPrefixBounds appends to key the bounds of the results of AppendPrefixKey: lower for the values that are not below v, and upper,
// which is exclusive, for those that are not above it. isSingle is true if the values that equal v have one result. Equal texts can
// have different prefixes: "Straß" and "Stras". t must satisfy HasExpansions, and v must not be NULL.
func (t *Type) AppendPrefixBounds(key []byte, v Value, prefixLength int) (lower, upper []byte, isSingle bool) {
	var storage [uuidTextLength]byte
	lower, upper, isSingle = t.collator.expanding.GetPrefixBounds(v.getText(&storage), prefixLength)
	return finishExpandedKey(slices.Concat(key, []byte{keyExpanded}, lower), len(key)+1),
		finishExpandedKey(slices.Concat(key, []byte{keyExpanded}, upper), len(key)+1), isSingle
}
