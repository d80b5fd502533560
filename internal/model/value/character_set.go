package value

import (
	"errors"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// ErrUnknownCharacter reports text with a character that its column's character set lacks.
var ErrUnknownCharacter = errors.New("incorrect string value")

// hasCharacters reports whether the character set of t, a text type, has each character of text, which is valid UTF-8.
func (t *Type) hasCharacters(text []byte) bool {
	if t.characterSet == sql.CharacterSet_utf8mb4 {
		return true
	}
	for len(text) > 0 {
		character, length := utf8.DecodeRune(text)
		if character >= utf8.RuneSelf {
			if _, isKnown := t.characterSet.Encoder().EncodeRune(text[:length]); !isKnown {
				return false
			}
		}
		text = text[length:]
	}
	return true
}
