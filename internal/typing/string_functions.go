package typing

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// characterReader splits the string arguments of a call into characters, which are bytes if any argument is a
// binary string. go-mysql-server counts bytes in several functions, and ignores case in others.
type characterReader struct {
	ctx      *sql.Context
	call     *correctedCall
	isBinary bool
	err      error
}

func newCharacterReader(ctx *sql.Context, call *correctedCall) *characterReader {
	return &characterReader{ctx: ctx, call: call, isBinary: slices.ContainsFunc(call.arguments, func(argument sql.Expression) bool {
		return types.IsText(argument.Type(ctx)) && !types.IsTextOnly(argument.Type(ctx))
	})}
}

func (r *characterReader) readText(argument any) string {
	text, err := types.ConvertToString(r.ctx, argument, types.LongBlob, nil)
	r.err = errors.Join(r.err, err)
	return text
}

func (r *characterReader) readInteger(argument any) int {
	number, err := convertToInteger(r.ctx, argument)
	r.err = errors.Join(r.err, err)
	return int(number)
}

func (r *characterReader) splitText(text string) []rune {
	if !r.isBinary {
		return []rune(text)
	}
	characters := make([]rune, len(text))
	for i := range len(text) {
		characters[i] = rune(text[i])
	}
	return characters
}

func (r *characterReader) readCharacters(argument any) []rune {
	return r.splitText(r.readText(argument))
}

func (r *characterReader) joinCharacters(characters []rune) string {
	if !r.isBinary {
		return string(characters)
	}
	data := make([]byte, len(characters))
	for i, character := range characters {
		data[i] = byte(character)
	}
	return string(data)
}

// getWeights returns the weight of each character of text under the collation of the call.
func (r *characterReader) getWeights(text string) []rune {
	weights := r.splitText(text)
	if collation, _ := deriveCollation(r.ctx, r.call.arguments...); !r.isBinary && collation != sql.Collation_Default {
		for i, character := range weights {
			weights[i] = collation.Sorter()(character)
		}
	}
	return weights
}

func computeLeftPad(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return padText(newCharacterReader(ctx, call), arguments, true)
}

func computeRightPad(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	return padText(newCharacterReader(ctx, call), arguments, false)
}

func padText(reader *characterReader, arguments []any, isLeft bool) (any, error) {
	text, length, padding := reader.readCharacters(arguments[0]), reader.readInteger(arguments[1]), reader.readCharacters(arguments[2])
	switch {
	case length < 0:
		return nil, reader.err
	case length <= len(text):
		return reader.joinCharacters(text[:length]), reader.err
	case length > maxBuiltValueLength:
		return nil, ErrValueTooLong
	case len(padding) == 0:
		return "", reader.err
	}
	missingCount := length - len(text)
	filler := strings.Repeat(reader.joinCharacters(padding), missingCount/len(padding)) + reader.joinCharacters(padding[:missingCount%len(padding)])
	if isLeft {
		return filler + reader.joinCharacters(text), reader.err
	}
	return reader.joinCharacters(text) + filler, reader.err
}

func computeInsert(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	reader := newCharacterReader(ctx, call)
	text, position, length := reader.readCharacters(arguments[0]), reader.readInteger(arguments[1]), reader.readInteger(arguments[2])
	if position >= 1 && position <= len(text) {
		if remainingCount := len(text) - position + 1; length < 0 || length > remainingCount {
			length = remainingCount
		}
		text = slices.Replace(text, position-1, position-1+length, reader.readCharacters(arguments[3])...)
	}
	return reader.joinCharacters(text), reader.err
}

func computeLocate(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	reader, start := newCharacterReader(ctx, call), 1
	if len(arguments) > 2 {
		start = reader.readInteger(arguments[2])
	}
	pattern, text := reader.getWeights(reader.readText(arguments[0])), reader.getWeights(reader.readText(arguments[1]))
	for position := start; position >= 1 && position <= len(text)-len(pattern)+1; position++ {
		if slices.Equal(text[position-1:][:len(pattern)], pattern) {
			return int32(position), reader.err
		}
	}
	return int32(0), reader.err
}

func computeInstr(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	position, err := computeLocate(ctx, call, []any{arguments[1], arguments[0]})
	return int64(position.(int32)), err
}

func computeFindInSet(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	reader := newCharacterReader(ctx, call)
	weights, list := reader.getWeights(reader.readText(arguments[0])), reader.readText(arguments[1])
	if list == "" {
		return 0, reader.err
	}
	isEqual := func(element string) bool { return slices.Equal(reader.getWeights(element), weights) }
	return 1 + slices.IndexFunc(strings.Split(list, ","), isEqual), reader.err
}
