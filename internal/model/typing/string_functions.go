package typing

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// stringFunctions holds those in which go-mysql-server counts bytes, ignores the collation or mistakes a bound.
var stringFunctions = map[string]*definition{
	"left":            newTextFunction("si", func(c textCall) (any, error) { return c.sliceText(0, c.getCount(1)), nil }),
	"right":           newTextFunction("si", computeRight),
	"substring":       newTextFunction("si", computeSubstring),
	"substring_index": newTextFunction("ssi", computeSubstringIndex),
	"lpad":            newTextFunction("sis", func(c textCall) (any, error) { return c.padText(true) }),
	"rpad":            newTextFunction("sis", func(c textCall) (any, error) { return c.padText(false) }),
	"insert":          newTextFunction("siis", computeInsert),
	"reverse":         newTextFunction("s", computeReverse),
	"repeat":          newTextFunction("si", func(c textCall) (any, error) { return repeatText(c.getText(0), c.getCount(1)) }),
	"space":           newTextFunction("i", func(c textCall) (any, error) { return repeatText(" ", c.getCount(0)) }),
	"concat":          newTextFunction("s", func(c textCall) (any, error) { return joinTexts(c.arguments, "") }),
	"concat_ws":       acceptNullFrom(1, newTextFunction("s", func(c textCall) (any, error) { return joinTexts(c.arguments[1:], c.getText(0)) })),
	"replace":         newTextFunction("s", computeReplacement),
	"crc32":           newIntegerFunction("e", func(c textCall) (any, error) { return int64(crc32.ChecksumIEEE([]byte(c.getText(0)))), nil }),
	"ascii":           newIntegerFunction("e", func(c textCall) (any, error) { return readLeadingBytes(c.getText(0), 1), nil }),
	"ord":             newIntegerFunction("e", computeCharacterCode),
	"locate":          newIntegerFunction("ssi", func(c textCall) (any, error) { return c.locateText(0, 1), nil }),
	"instr":           newIntegerFunction("s", func(c textCall) (any, error) { return c.locateText(1, 0), nil }),
	"find_in_set":     newIntegerFunction("s", computeFindInSet),
}

// maxBuiltValueLength bounds a value that a function builds, so that a short statement cannot exhaust the node's
// memory. It is the size of the largest statement.
const maxBuiltValueLength = 64 << 20

// ErrValueTooLong reports a call whose result would exceed maxBuiltValueLength.
var ErrValueTooLong = fmt.Errorf("the result of a string or JSON function exceeds the limit of %d MiB", maxBuiltValueLength>>20)

// textCall is a call with the values of its arguments. Its characters are bytes if its collation is binary.
type textCall struct {
	ctx       *sql.Context
	arguments []any
	collation value.Collation
}

// getTextCollation returns the collation of the arguments that parameters declares as strings.
func getTextCollation(ctx *sql.Context, parameters string, arguments []sql.Expression) value.Collation {
	var texts []sql.Expression
	for i, argument := range arguments {
		if letter := getParameter(parameters, i); letter != 's' && letter != 'e' {
			continue
		} else if getClass(argument.Type(ctx)) == classBinary {
			return value.BinaryCollation
		}
		texts = append(texts, argument)
	}
	collation, _ := deriveCollation(ctx, texts...)
	return collation
}

func newTextFunction(parameters string, compute func(textCall) (any, error)) *definition {
	return &definition{
		parameters: parameters,
		getType: func(ctx *sql.Context, arguments []sql.Expression) sql.Type {
			return getTextCollation(ctx, parameters, arguments).GetTextType()
		},
		compute: func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
			result, err := compute(textCall{ctx, arguments, call.collation})
			if text, isText := result.(string); isText && call.collation == value.BinaryCollation {
				return []byte(text), err
			}
			return result, err
		},
	}
}

func newIntegerFunction(parameters string, compute func(textCall) (any, error)) *definition {
	defined := newTextFunction(parameters, compute)
	defined.getType = returnType(types.Int64)
	return defined
}

func (c textCall) getText(index int) string { return c.arguments[index].(string) }
func (c textCall) getCount(index int) int   { return getCount(c.arguments[index]) }

func (c textCall) splitText(text string) []rune {
	if c.collation != value.BinaryCollation {
		return []rune(text)
	}
	characters := make([]rune, len(text))
	for i := range len(text) {
		characters[i] = rune(text[i])
	}
	return characters
}

func (c textCall) joinCharacters(characters []rune) string {
	if c.collation != value.BinaryCollation {
		return string(characters)
	}
	data := make([]byte, len(characters))
	for i, character := range characters {
		data[i] = byte(character)
	}
	return string(data)
}

func (c textCall) countCharacters(text string) int {
	if c.collation == value.BinaryCollation {
		return len(text)
	}
	return utf8.RuneCountInString(text)
}

// findOffset returns the number of bytes in the first characterCount characters of text.
func (c textCall) findOffset(text string, characterCount int) int {
	if c.collation == value.BinaryCollation {
		return min(max(characterCount, 0), len(text))
	}
	for offset := range text {
		if characterCount--; characterCount < 0 {
			return offset
		}
	}
	return len(text)
}

// sliceText returns up to count characters of the first argument, from the index start.
func (c textCall) sliceText(start, count int) string {
	text := c.getText(0)[c.findOffset(c.getText(0), start):]
	return text[:c.findOffset(text, count)]
}

// getWeights returns the weight of each character of text under the collation of the call.
func (c textCall) getWeights(text string) []rune {
	weights := c.splitText(text)
	if c.collation != value.BinaryCollation && c.collation != value.DefaultCollation {
		for i, character := range weights {
			weights[i] = c.collation.Sorter()(character)
		}
	}
	return weights
}

func computeRight(c textCall) (any, error) {
	return c.sliceText(c.countCharacters(c.getText(0))-c.getCount(1), math.MaxInt), nil
}

func computeSubstring(c textCall) (any, error) {
	start, count := c.getCount(1)-1, math.MaxInt
	if start < -1 {
		start += c.countCharacters(c.getText(0)) + 1
	}
	if start < 0 {
		return "", nil
	} else if len(c.arguments) > 2 {
		count = c.getCount(2)
	}
	return c.sliceText(start, count), nil
}

func computeSubstringIndex(c textCall) (any, error) {
	text, delimiter, count := c.getText(0), c.getText(1), c.getCount(2)
	if delimiter == "" {
		return "", nil
	}
	parts := strings.Split(text, delimiter)
	if count < 0 {
		return strings.Join(parts[max(len(parts)+count, 0):], delimiter), nil
	}
	return strings.Join(parts[:min(count, len(parts))], delimiter), nil
}

func computeReverse(c textCall) (any, error) {
	characters := c.splitText(c.getText(0))
	slices.Reverse(characters)
	return c.joinCharacters(characters), nil
}

func repeatText(text string, count int) (string, error) {
	if count*len(text) > maxBuiltValueLength {
		return "", ErrValueTooLong
	}
	return strings.Repeat(text, max(count, 0)), nil
}

func (c textCall) padText(isLeft bool) (any, error) {
	text, length, padding := c.getText(0), c.getCount(1), c.getText(2)
	missingCount, paddingLength := length-c.countCharacters(text), c.countCharacters(padding)
	switch {
	case length < 0:
		return nil, nil
	case missingCount <= 0:
		return c.sliceText(0, length), nil
	case length > maxBuiltValueLength:
		return nil, ErrValueTooLong
	case padding == "":
		return "", nil
	}
	filler, err := repeatText(padding, missingCount/paddingLength)
	if filler += padding[:c.findOffset(padding, missingCount%paddingLength)]; isLeft {
		return filler + text, err
	}
	return text + filler, err
}

func computeInsert(c textCall) (any, error) {
	start, count, length := c.getCount(1)-1, c.getCount(2), c.countCharacters(c.getText(0))
	if start < 0 || start >= length {
		return c.getText(0), nil
	} else if count < 0 {
		count = length
	}
	return c.sliceText(0, start) + c.getText(3) + c.sliceText(start+count, length), nil
}

// locateText takes the indexes of two arguments. A third argument is the position at which the search starts.
func (c textCall) locateText(patternIndex, textIndex int) int64 {
	start := 1
	if len(c.arguments) > 2 {
		start = c.getCount(2)
	}
	pattern, text := c.getWeights(c.getText(patternIndex)), c.getWeights(c.getText(textIndex))
	sought, rest := c.getText(patternIndex), "" // rest is empty without expansions
	if c.collation.HasExpansions() && start >= 1 {
		rest = c.getText(textIndex)[c.findOffset(c.getText(textIndex), start-1):]
	}
	comparisonType := c.collation.GetComparisonType()
	for position := start; position >= 1 && position <= len(text)+1 && c.ctx.Err() == nil; position++ {
		if slices.Equal(text[position-1:min(len(text), position-1+len(pattern))], pattern) {
			return int64(position)
		} else if len(rest) < len(sought) {
			continue
		}
		if order, _ := comparisonType.Compare(c.ctx, rest[:len(sought)], sought); order == 0 { // MySQL compares equally many bytes
			return int64(position)
		}
		rest = rest[c.findOffset(rest, 1):]
	}
	return 0
}

// readLeadingBytes returns up to byteCount bytes of text as a big-endian number.
func readLeadingBytes(text string, byteCount int) int64 {
	return new(big.Int).SetBytes([]byte(text[:min(len(text), byteCount)])).Int64()
}

func computeCharacterCode(c textCall) (any, error) {
	_, byteCount := utf8.DecodeRuneInString(c.getText(0))
	return readLeadingBytes(c.getText(0), min(byteCount, int(c.collation.CharacterSet().MaxLength()))), nil
}

func computeFindInSet(c textCall) (any, error) {
	getKey := func(text string) string {
		if c.collation == value.BinaryCollation {
			return text
		}
		return string(c.collation.AppendKey(nil, text+",")) // the comma keeps trailing spaces
	}
	key, list := getKey(c.getText(0)), c.getText(1)
	if list == "" {
		return int64(0), nil
	}
	isEqual := func(element string) bool { return getKey(element) == key }
	return int64(1 + slices.IndexFunc(strings.Split(list, ","), isEqual)), nil
}

// joinTexts skips NULLs.
func joinTexts(arguments []any, separator string) (string, error) {
	texts, length := make([]string, 0, len(arguments)), -len(separator)
	for _, argument := range arguments {
		if text, ok := argument.(string); ok {
			texts, length = append(texts, text), length+len(separator)+len(text)
		}
	}
	if length > maxBuiltValueLength {
		return "", ErrValueTooLong
	}
	return strings.Join(texts, separator), nil
}

func computeReplacement(c textCall) (any, error) {
	text, pattern, replacement := c.getText(0), c.getText(1), c.getText(2)
	if pattern == "" {
		return text, nil
	} else if len(text)+strings.Count(text, pattern)*(len(replacement)-len(pattern)) > maxBuiltValueLength {
		return nil, ErrValueTooLong
	}
	return strings.ReplaceAll(text, pattern, replacement), nil
}

// quotation is QUOTE, which gives the word NULL for NULL.
type quotation struct{ *function.Quote }

func (q *quotation) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &quotation{function.NewQuote(ctx, children[0]).(*function.Quote)}, nil
}

func (q *quotation) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	quoted, err := q.Quote.Eval(ctx, row)
	if quoted == nil && err == nil {
		return "NULL", nil
	}
	return quoted, err
}
