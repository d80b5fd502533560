package typing

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/value"
)

// This file converts between character sets. A text value is UTF-8 whichever character set its type has; only a binary
// value holds the bytes of another encoding.

// ErrUnsupportedCharacterSet reports a conversion to a character set for which go-mysql-server has no encoder.
var ErrUnsupportedCharacterSet = errors.New("the character set is not supported; use utf8mb4")

func isUTF8(characterSet sql.CharacterSetID) bool {
	return strings.HasPrefix(characterSet.Name(), "utf8")
}

// HasOtherEncoding reports whether sqlType is text, an ENUM or a SET in a character set that is not UTF-8 or a subset of it.
func HasOtherEncoding(sqlType sql.Type) bool {
	if typeClass := getClass(sqlType); typeClass != classText && typeClass != classLabels {
		return false
	}
	characterSet := value.GetCollation(sqlType).CharacterSet()
	return !isUTF8(characterSet) && characterSet != sql.CharacterSet_ascii && characterSet != sql.CharacterSet_binary && characterSet.Encoder() != nil
}

// encodeText returns the bytes of operand in its character set, or operand itself if those are its UTF-8.
func encodeText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	collated := GetCollatedType(ctx, operand)
	if !HasOtherEncoding(collated) {
		return operand
	}
	return &Conversion{Coerce(ctx, operand, collated), types.MediumBlob}
}

// encodeCharacters returns text in characterSet, with a question mark for each character that it lacks. go-mysql-server's
// EncodeReplaceUnknown also drops the characters after such a one near the end of text.
func encodeCharacters(text string, characterSet sql.CharacterSetID) []byte {
	encoder, encoded := characterSet.Encoder(), make([]byte, 0, len(text))
	var buffer [utf8.UTFMax]byte
	for _, character := range text {
		code, isKnown := encoder.EncodeRune(utf8.AppendRune(buffer[:0], character))
		if !isKnown || characterSet == sql.CharacterSet_utf8mb3 && len(code) > int(characterSet.MaxLength()) {
			code, _ = encoder.EncodeRune([]byte{'?'})
		}
		encoded = append(encoded, code...)
	}
	return encoded
}

// IsEncodedAsUTF8 reports whether text has the same bytes in UTF-8 and in the character set of textType, which satisfies HasOtherEncoding.
func IsEncodedAsUTF8(text string, textType sql.Type) bool {
	return string(encodeCharacters(text, value.GetCollation(textType).CharacterSet())) == text
}

// decodeCharacters returns false if encoded is not valid in characterSet. As in MySQL, leading zeros complete the first
// character of utf16 or utf32, and an unassigned byte of a single-byte character set is a question mark.
func decodeCharacters(encoded []byte, characterSet sql.CharacterSetID) (_ string, isValid bool) {
	encoder := characterSet.Encoder()
	if isUTF8(characterSet) {
		return string(encoded), utf8.Valid(encoded)
	} else if characterSet.MaxLength() > 1 {
		unitLength := len(encodeCharacters(" ", characterSet))
		decoded, isValid := encoder.Decode(append(make([]byte, (unitLength-len(encoded)%unitLength)%unitLength), encoded...))
		return string(decoded), isValid && utf8.Valid(decoded)
	}
	decoded := make([]byte, 0, len(encoded))
	for index := range encoded {
		character, isKnown := encoder.DecodeRune(encoded[index : index+1])
		if !isKnown {
			character = []byte{'?'}
		}
		decoded = append(decoded, character...)
	}
	return string(decoded), true
}

// injectCharacterSetConversion returns the syntax of CONVERT(operand USING name). go-mysql-server's returns the bytes of
// that character set as text, and takes an operand that is no string as empty.
func injectCharacterSetConversion(operand sqlparser.Expr, name string) sqlparser.Expr {
	if name = strings.ToLower(name); name == "binary" {
		return injectCast(&sqlparser.ConvertExpr{Expr: operand, Type: &sqlparser.ConvertType{Type: name}})
	}
	return InjectCall("convert using "+name, func(_ *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		characterSet, err := sql.ParseCharacterSet(name)
		if err != nil {
			return nil, err
		}
		return newCharacterSetConversion(operands[0], characterSet), nil
	}, operand)
}

// characterSetConversion decodes a binary operand in characterSet, and replaces the characters of any other that characterSet
// lacks. An invalid encoding gives NULL, with a warning.
type characterSetConversion struct {
	Conversion
	characterSet sql.CharacterSetID
}

func newCharacterSetConversion(operand sql.Expression, characterSet sql.CharacterSetID) sql.Expression {
	target := types.LongText
	if characterSet.Encoder() != nil { // else no type has its collation
		target = types.CreateLongText(characterSet.DefaultCollation())
	}
	return &characterSetConversion{Conversion{operand, target}, characterSet}
}

func (c *characterSetConversion) IsNullable(*sql.Context) bool { return true }

func (c *characterSetConversion) String() string {
	return fmt.Sprintf("CONVERT(%s USING %s)", c.Expression, c.characterSet.Name())
}

// CollationCoercibility implements sql.CollationCoercible.
func (c *characterSetConversion) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return value.GetCollation(c.Target).CollationID, columnCoercibility
}

func (c *characterSetConversion) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &characterSetConversion{Conversion{children[0], c.Target}, c.characterSet}, nil
}

func (c *characterSetConversion) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	converted, err := c.Conversion.Eval(ctx, row)
	if converted == nil || err != nil {
		return nil, err
	}
	text, characterSet := converted.(string), c.characterSet
	if characterSet.Encoder() == nil { // refused only here, so that a stored expression with it still compiles
		return nil, fmt.Errorf("conversion to %s: %w", characterSet.Name(), ErrUnsupportedCharacterSet)
	}
	encoded := []byte(text)
	if isBinary := getClass(getValueType(ctx, c.Expression)) == classBinary || !utf8.ValidString(text); !isBinary && characterSet != sql.CharacterSet_utf8mb4 {
		encoded = encodeCharacters(text, characterSet)
	}
	if decoded, isValid := decodeCharacters(encoded, characterSet); isValid {
		return decoded, checkResultSize(decoded)
	}
	ctx.Warn(mysql.ERInvalidCharacterString, "Invalid %s character string", characterSet.Name())
	return nil, nil
}
