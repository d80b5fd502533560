package planner

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/value"
)

// The tags of a JSON sort key, in MySQL's order of JSON types. tagEnd ends an array or object.
const (
	tagEnd byte = iota
	tagNull
	tagNumber
	tagString
	tagObject
	tagArray
	tagFalse
	tagTrue
)

// jsonSortKey turns a document, or a SQL scalar taken as one, into bytes in the order of JSON values.
// go-mysql-server compares JSON numbers as float64, and its joins convert JSON keys to text.
type jsonSortKey struct{ sql.Expression }

// comparesAsJSON reports whether values of two types are compared as JSON values.
func comparesAsJSON(left, right sql.Type) bool {
	isScalar := func(other sql.Type) bool { return types.IsJSON(other) || types.IsNumber(other) || types.IsText(other) }
	return types.IsJSON(left) && isScalar(right) || types.IsJSON(right) && isScalar(left)
}

func (k *jsonSortKey) Type(*sql.Context) sql.Type { return types.LongBlob }
func (k *jsonSortKey) Children() []sql.Expression { return []sql.Expression{k.Expression} }

func (k *jsonSortKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &jsonSortKey{children[0]}, nil
}

func (k *jsonSortKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := k.Expression.Eval(ctx, row)
	if err != nil || operand == nil {
		return nil, err
	}
	return appendJSONKey(ctx, nil, operand)
}

func appendJSONKey(ctx *sql.Context, key []byte, node any) (_ []byte, err error) {
	switch node := node.(type) {
	case sql.JSONWrapper:
		document, err := node.ToInterface(ctx)
		if err != nil {
			return nil, err
		}
		return appendJSONKey(ctx, key, document)
	case nil:
		return append(key, tagNull), nil
	case bool:
		if node {
			return append(key, tagTrue), nil
		}
		return append(key, tagFalse), nil
	case string:
		return appendStringKey(key, node), nil
	case []byte:
		return appendStringKey(key, string(node)), nil
	case types.JsonArray:
		key = append(key, tagArray)
		for _, element := range node {
			if key, err = appendJSONKey(ctx, key, element); err != nil {
				return nil, err
			}
		}
		return append(key, tagEnd), nil
	case types.JsonObject:
		key = append(key, tagObject)
		for _, name := range slices.Sorted(maps.Keys(node)) {
			if key, err = appendJSONKey(ctx, appendStringKey(key, name), node[name]); err != nil {
				return nil, err
			}
		}
		return append(key, tagEnd), nil
	default:
		return appendNumberKey(key, node), nil
	}
}

func appendStringKey(key []byte, text string) []byte {
	return append(append(append(key, tagString), strings.ReplaceAll(text, "\x00", "\x00\xff")...), 0, 0)
}

// appendNumberKey appends the nearest float64, and then what that lacks of an integer above 2^53. A scalar that
// is no number, such as a date in JSON_ARRAY, counts as its text.
func appendNumberKey(key []byte, scalar any) []byte {
	nearest, isFloat := scalar.(float64)
	var remainder int64
	if !isFloat {
		exact, _, err := apd.NewFromString(fmt.Sprint(scalar))
		if err != nil {
			return appendStringKey(key, fmt.Sprint(scalar))
		}
		if nearest, _ = exact.Float64(); math.Abs(nearest) >= 1<<53 {
			rounded, _, _ := apd.NewFromString(fmt.Sprintf("%.0f", nearest))
			_, _ = apd.BaseContext.Sub(exact, exact, rounded) // exact, since that context has no precision
			remainder, _ = exact.Int64()
		}
	}
	const signBit = 1 << 63
	bits := math.Float64bits(nearest) | signBit
	if nearest < 0 {
		bits = ^bits
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key, tagNumber), bits), uint64(remainder)^signBit)
}

// numberMask replaces each number of a document by its sort key, for JSON_CONTAINS and JSON_OVERLAPS, which
// compare strings exactly but fail on any number that is not a float64.
type numberMask struct{ sql.Expression }

func (m *numberMask) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *numberMask) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &numberMask{children[0]}, nil
}

func (m *numberMask) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := m.Expression.Eval(ctx, row)
	if text, isText := value.GetStringBytes(operand); isText {
		if parsed, parseErr := value.ParseJSON(text); parseErr == nil { // the function has MySQL's error for other text
			operand = parsed
		}
	}
	wrapper, isDocument := operand.(sql.JSONWrapper)
	if err != nil || !isDocument {
		return operand, err
	}
	document, err := wrapper.ToInterface(ctx)
	return types.JSONDocument{Val: maskNumbers(document)}, err
}

func maskNumbers(node any) any {
	switch node := node.(type) {
	case nil, bool, string:
		return node
	case types.JsonArray:
		masked := make(types.JsonArray, len(node))
		for i, element := range node {
			masked[i] = maskNumbers(element)
		}
		return masked
	case types.JsonObject:
		masked := make(types.JsonObject, len(node))
		for name, member := range node {
			masked[name] = maskNumbers(member)
		}
		return masked
	default:
		return string(appendNumberKey([]byte{0xff}, node)) // no JSON string has this byte
	}
}
