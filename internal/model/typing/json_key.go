package typing

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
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

// AppendJSONKey appends bytes in the order of JSON values, for a document or a SQL scalar taken as one.
// go-mysql-server compares JSON numbers as float64, which rounds integers above 2^53.
func AppendJSONKey(ctx context.Context, key []byte, node any) (_ []byte, err error) {
	switch node := node.(type) {
	case sql.JSONWrapper:
		document, err := node.ToInterface(ctx)
		if err != nil {
			return nil, err
		}
		return AppendJSONKey(ctx, key, document)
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
			if key, err = AppendJSONKey(ctx, key, element); err != nil {
				return nil, err
			}
		}
		return append(key, tagEnd), nil
	case types.JsonObject:
		key = append(key, tagObject)
		for _, name := range slices.Sorted(maps.Keys(node)) {
			if key, err = AppendJSONKey(ctx, appendStringKey(key, name), node[name]); err != nil {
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
	if !isFloat {
		nearest, isFloat = value.GetWholeDouble(scalar)
	}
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
