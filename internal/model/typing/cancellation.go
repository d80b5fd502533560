package typing

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// This file makes the expressions cancellable whose one evaluation takes more than linear time.

const (
	// maxLinearPatternBytes bounds the cost per character of a pattern that is left to go-mysql-server.
	maxLinearPatternBytes = 64
	matchStepsPerCheck    = 1 << 16
	elementsPerCheck      = 16
)

// DefaultEscape is the escape character of LIKE without ESCAPE.
const DefaultEscape = `\`

// MakeCancellable returns candidate itself unless it is such an expression.
func MakeCancellable(candidate sql.Expression) sql.Expression {
	switch candidate := candidate.(type) {
	case *expression.Like:
		if literal, isLiteral := candidate.RightChild.(*expression.Literal); isLiteral {
			pattern, isText := literal.Value().(string)
			if isText && len(pattern) <= maxLinearPatternBytes && strings.Count(strings.TrimSuffix(pattern, "%"), "%") <= 1 {
				return candidate
			}
		}
		return &cancellableMatch{Like: candidate}
	case *json.JSONContains, *json.JSONOverlaps:
		return &chunkedContainment{candidate}
	default:
		return candidate
	}
}

// cancellableMatch is LIKE. go-mysql-server's matcher backtracks to every %, in exponential time.
type cancellableMatch struct {
	*expression.Like
	// weights is the compiled form of pattern, the last one that was evaluated. It is nil before that.
	pattern, escape string
	weights         []int32
	collation       sql.CollationID
}

// The weights of _ and %. Those of characters are not negative.
const anyCharacter, anySequence = -1, -2

func (m *cancellableMatch) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	rebuilt, err := m.Like.WithChildren(ctx, children...)
	return MakeCancellable(rebuilt), err
}

func (m *cancellableMatch) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	texts := [...]string{"", "", DefaultEscape}
	for i, operand := range [...]sql.Expression{m.LeftChild, m.RightChild, m.Escape} {
		if operand == nil {
			break
		}
		evaluated, err := operand.Eval(ctx, row)
		if text, isText := evaluated.(string); isText {
			texts[i] = text
		} else if err == nil && evaluated != nil {
			texts[i], _, err = types.ConvertToCollatedString(ctx, evaluated, operand.Type(ctx))
		}
		if isEscape := i == 2; err != nil || evaluated == nil && !isEscape {
			return nil, err
		}
	}
	if m.weights == nil || m.pattern != texts[1] || m.escape != texts[2] {
		m.pattern, m.escape = texts[1], texts[2]
		m.collation, _ = m.CollationCoercibility(ctx)
		if m.weights = m.compilePattern(); m.weights == nil {
			return m.Like.Eval(ctx, row) // it reports the cause
		}
	}
	return m.matchText(ctx, texts[0])
}

// compilePattern returns nil if the pattern or its escape is malformed.
func (m *cancellableMatch) compilePattern() []int32 {
	if utf8.RuneCountInString(m.escape) != 1 {
		return nil
	}
	escape, _ := utf8.DecodeRuneInString(m.escape)
	encoder, getWeight := m.collation.CharacterSet().Encoder(), m.collation.Sorter()
	weights, isEscaped := make([]int32, 0, len(m.pattern)), false
	for rest := m.pattern; rest != ""; {
		character, length := encoder.NextRune(rest)
		switch rest = rest[length:]; {
		case character == utf8.RuneError && length <= 1:
			return nil
		case !isEscaped && character == '_':
			weights = append(weights, anyCharacter)
		case !isEscaped && character == '%':
			weights = append(weights, anySequence)
		case !isEscaped && character == escape:
			isEscaped = true
		default:
			weights, isEscaped = append(weights, getWeight(character)), false
		}
	}
	if isEscaped {
		return nil
	}
	return weights
}

// matchText backtracks only to the last %, which can absorb whatever an earlier one could.
func (m *cancellableMatch) matchText(ctx *sql.Context, text string) (bool, error) {
	encoder, getWeight := m.collation.CharacterSet().Encoder(), m.collation.Sorter()
	weights, retryWeights, retryText := m.weights, []int32(nil), ""
	for stepCount := 1; text != ""; stepCount++ {
		switch character, length := encoder.NextRune(text); {
		case character == utf8.RuneError && length <= 1, stepCount%matchStepsPerCheck == 0 && ctx.Err() != nil:
			return false, ctx.Err()
		case len(weights) > 0 && weights[0] == anySequence:
			weights, retryWeights, retryText = weights[1:], weights[1:], text
		case len(weights) > 0 && (weights[0] == anyCharacter || weights[0] == getWeight(character)):
			weights, text = weights[1:], text[length:]
		case retryText == "":
			return false, nil
		default:
			_, length = encoder.NextRune(retryText)
			weights, text, retryText = retryWeights, retryText[length:], retryText[length:]
		}
	}
	return !slices.ContainsFunc(weights, func(weight int32) bool { return weight != anySequence }), nil
}

// chunkedContainment is JSON_CONTAINS or JSON_OVERLAPS. Both compare each pair of two arrays' elements, so a long second
// array is passed in chunks.
type chunkedContainment struct{ sql.Expression }

func (c *chunkedContainment) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	rebuilt, err := c.Expression.WithChildren(ctx, children...)
	return MakeCancellable(rebuilt), err
}

func (c *chunkedContainment) Eval(ctx *sql.Context, row sql.Row) (result any, err error) {
	arguments, elements := slices.Clone(c.Children()), []any(nil)
	for i, argument := range arguments {
		if isDocument := i < 2; isDocument {
			argument = &numberMask{argument}
		}
		evaluated, err := argument.Eval(ctx, row)
		if err != nil || evaluated == nil {
			return nil, err
		} else if document, isParsed := evaluated.(types.JSONDocument); isParsed && i == 1 {
			elements, _ = document.Val.([]any)
		} else if isParsed && i == 0 {
			evaluated = MakeSearchable(ctx, document)
		}
		arguments[i] = &Variable{Value: evaluated, ValueType: argument.Type(ctx)}
	}
	call, err := c.Expression.WithChildren(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	_, needsAll := call.(*json.JSONContains)
	if needsAll {
		if result, isEvaluated := evaluateContainment(ctx, arguments); isEvaluated {
			return result, ctx.Err()
		}
	}
	if len(elements) <= elementsPerCheck {
		return call.Eval(ctx, nil)
	}
	for chunk := range slices.Chunk(elements, elementsPerCheck) {
		arguments[1].(*Variable).Value = types.JSONDocument{Val: chunk}
		if result, err = call.Eval(ctx, nil); err != nil || ctx.Err() != nil || result != needsAll {
			break
		}
	}
	return result, cmp.Or(err, ctx.Err())
}

// evaluateContainment is JSON_CONTAINS of masked documents, which are *Variable. It leaves invalid arguments, and a
// path without a match, to go-mysql-server.
func evaluateContainment(ctx *sql.Context, arguments []sql.Expression) (result, isEvaluated bool) {
	getValue := func(index int) any { return arguments[index].(*Variable).Value }
	target, _ := getValue(0).(sql.JSONWrapper)
	candidate, isDocument := getValue(1).(types.JSONDocument)
	if len(arguments) > 2 && target != nil {
		path, _ := getValue(2).(string)
		found, err := types.LookupJSONValue(ctx, target, path)
		if target = found; err != nil || path == "" {
			return false, false
		}
	}
	if target == nil || !isDocument {
		return false, false
	}
	root, err := target.ToInterface(ctx)
	return containsDocument(ctx, root, candidate.Val), err == nil
}

// containsDocument returns any result once ctx is cancelled.
func containsDocument(ctx *sql.Context, target, candidate any) bool {
	switch target := target.(type) {
	case types.JsonArray:
		if elements, isArray := candidate.(types.JsonArray); isArray {
			return !slices.ContainsFunc(elements, func(element any) bool { return ctx.Err() != nil || !containsDocument(ctx, target, element) })
		}
		return slices.ContainsFunc(target, func(element any) bool { return containsDocument(ctx, element, candidate) })
	case types.JsonObject:
		members, isObject := candidate.(types.JsonObject)
		for name, member := range members {
			if held, hasMember := target[name]; !hasMember || !containsDocument(ctx, held, member) {
				return false
			}
		}
		return isObject
	default: // nil, a bool or a string, so the comparison cannot panic
		return target == candidate
	}
}
