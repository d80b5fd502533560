package value

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/base/wire"
)

// MinReferencedLength is the length from which a value of a lazy column is written as a Reference.
const MinReferencedLength = 16 << 10

// Reference stands for a text or binary string whose bytes, its content, are stored and sent apart from commits.
// It is a function of that string, so equal strings have equal references.
type Reference struct {
	Hash   [sha256.Size]byte
	Length int64
	Kind   ReferenceKind
}

// ReferenceKind is 0 for a binary string. For text, bit 0 is set, and bit i+1 if referenceCharacterSets[i] has each character.
type ReferenceKind byte

// referenceCharacterSets is part of the disk and wire formats. Every character set contains the first.
var referenceCharacterSets = [...]sql.CharacterSetID{sql.CharacterSet_ascii, sql.CharacterSet_latin1, sql.CharacterSet_utf8mb3}

// referencePayloadLength counts the kind, the hash and the big-endian length.
const referencePayloadLength = 1 + sha256.Size + 4

// ReferencePrefix starts each encoded Reference. Encoded data without these bytes holds none.
var ReferencePrefix = []byte{TagReference, referencePayloadLength}

// ComputeReference returns the reference of v, or false unless v is a text or binary string of at least MinReferencedLength bytes.
// The content is v.GetPayload().
func (v Value) ComputeReference() (Reference, bool) {
	if len(v) < MinReferencedLength || v[0] != TagText && v[0] != TagBytes {
		return Reference{}, false
	}
	content := v.GetPayload()
	if len(content) < MinReferencedLength || int64(len(content)) > math.MaxUint32 {
		return Reference{}, false
	}
	reference := Reference{Hash: sha256.Sum256(content), Length: int64(len(content))}
	if v[0] == TagText {
		reference.Kind = 1
		for index, characterSet := range referenceCharacterSets {
			if reference.fitsCharacterSet(characterSet) || (&Type{characterSet: characterSet}).hasCharacters(content) {
				reference.Kind |= 2 << index
			}
		}
	}
	return reference, true
}

// IsReference reports whether v, which may be nil, is an encoded Reference.
func (v Value) IsReference() bool { return len(v) > 0 && v[0] == TagReference }

// HasSameContent reports whether v is other, or the reference of other.
func (v Value) HasSameContent(other Value) bool {
	if v.IsReference() && int64(len(other)) > v.GetReference().Length {
		if reference, isLarge := other.ComputeReference(); isLarge {
			return reference == v.GetReference()
		}
	}
	return bytes.Equal(v, other)
}

// GetReference decodes v, for which IsReference is true.
func (v Value) GetReference() Reference {
	payload := v[len(ReferencePrefix):]
	return Reference{Kind: ReferenceKind(payload[0]), Hash: [sha256.Size]byte(payload[1:]), Length: int64(binary.BigEndian.Uint32(payload[1+sha256.Size:]))}
}

// Encode is the inverse of Value.GetReference.
func (r Reference) Encode() Value {
	encoded := append(make(Value, 0, 2+referencePayloadLength), TagReference, referencePayloadLength, byte(r.Kind))
	return binary.BigEndian.AppendUint32(append(encoded, r.Hash[:]...), uint32(r.Length))
}

// IsText reports whether the content is UTF-8 text.
func (r Reference) IsText() bool { return r.Kind != 0 }

// EncodeContent returns the string that r stands for, given its content.
func (r Reference) EncodeContent(content []byte) Value {
	if r.IsText() {
		return wire.AppendBytes(Value{TagText}, content)
	}
	return FromBytes(content)
}

// String describes r for people.
func (r Reference) String() string {
	kind := "binary"
	if r.IsText() {
		kind = "text"
	}
	return fmt.Sprintf("<lazy %s, %d bytes, sha256 %x>", kind, r.Length, r.Hash)
}

func (r Reference) fitsCharacterSet(characterSet sql.CharacterSetID) bool {
	for index, candidate := range referenceCharacterSets {
		if r.Kind&(2<<index) != 0 && (index == 0 || candidate == characterSet) {
			return true
		}
	}
	return characterSet == sql.CharacterSet_utf8mb4
}

// coerceReference converts text to a binary string, which has the same content. Only the content could tell whether a binary string is text.
func (t *Type) coerceReference(r Reference) (Value, bool) {
	if r.Kind = 0; !t.fitsReference(r) {
		return Null, false
	}
	return r.Encode(), true
}

// fitsReference counts bytes as characters. No CHAR or BINARY holds MinReferencedLength, so padding does not matter.
func (t *Type) fitsReference(r Reference) bool {
	if r.Length < MinReferencedLength || r.Length > t.maxLength {
		return false
	} else if r.IsText() {
		return t.class == classText && r.fitsCharacterSet(t.characterSet)
	}
	return t.class == classBytes
}
