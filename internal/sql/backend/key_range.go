package backend

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// keyRange is a non-empty range of an index's keys.
type keyRange struct {
	store.KeyRange
	// isPoint is true if Lower holds a value for every column of the index.
	isPoint bool
	// wholeValues holds, for an index on prefixes, the whole key component of each leading equality.
	wholeValues [][]byte
}

// getKeyRanges returns disjoint key ranges, in scan order, that hold at least the rows of lookup. They
// can hold more, which the planner's filter removes. A lookup of one equality per column, which a
// join uses without a filter, is exact.
func (i *Index) getKeyRanges(ctx *sql.Context, lookup sql.IndexLookup) []keyRange {
	if lookup.IsEmptyRange {
		return nil
	}
	var ranges []keyRange
	for _, columnRanges := range lookup.Ranges.(sql.MySQLRangeCollection) {
		if converted, ok := i.convertRange(ctx, columnRanges); ok {
			converted.Reverse = lookup.IsReverse
			ranges = append(ranges, converted)
		}
	}
	if len(ranges) > 1 {
		ranges = mergeRanges(ranges)
	}
	if lookup.IsReverse {
		slices.Reverse(ranges)
	}
	return ranges
}

func mergeRanges(ranges []keyRange) []keyRange {
	slices.SortFunc(ranges, func(left, right keyRange) int { return bytes.Compare(left.Lower, right.Lower) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		last := &merged[len(merged)-1]
		if bytes.Compare(next.Lower, last.Upper) >= 0 {
			merged = append(merged, next)
			continue
		}
		last.isPoint, last.wholeValues = false, nil
		if bytes.Compare(next.Upper, last.Upper) > 0 {
			last.Upper = next.Upper
		}
	}
	return merged
}

// convertRange bounds the keys by the leading equalities and the first other condition. It returns
// false if no row can match.
func (i *Index) convertRange(ctx *sql.Context, columnRanges sql.MySQLRange) (result keyRange, ok bool) {
	var prefix []byte
	for ordinal, columnRange := range columnRanges {
		component := keyComponent{columnType: i.table.columnTypes[i.definition.Positions[ordinal]].GetUnboundedType()}
		if len(i.definition.PrefixLengths) > 0 {
			component.prefixLength = i.definition.PrefixLengths[ordinal]
		}
		columnRange.LowerBound, columnRange.UpperBound = resolveParameter(columnRange.LowerBound), resolveParameter(columnRange.UpperBound)
		sqlValue, isEquality := GetEqualityValue(ctx, columnRange)
		if !isEquality && result.Upper != nil {
			break
		} else if !isEquality {
			result.Lower = component.appendBound(prefix, columnRange.LowerBound, false)
			result.Upper = component.appendBound(prefix, columnRange.UpperBound, true)
			return result, bytes.Compare(result.Lower, result.Upper) < 0
		}
		encoded, err := component.columnType.Encode(sqlValue)
		if err != nil || component.isRounded(ctx, encoded, sqlValue) {
			return result, false // the column holds no such value
		}
		if result.Upper == nil && component.hasVaryingPrefix() && !encoded.IsNull() {
			if lower, upper, isSingle := component.columnType.AppendPrefixBounds(prefix, encoded, component.prefixLength); !isSingle {
				result.Lower, result.Upper = lower, upper // the later equalities only filter
			}
		}
		prefix = component.appendValue(prefix, encoded)
		if len(i.definition.PrefixLengths) > 0 {
			result.wholeValues = append(result.wholeValues, component.columnType.AppendKey(nil, encoded))
		}
	}
	if result.Upper == nil {
		result.KeyRange, result.isPoint = store.GetPrefixRange(prefix), len(columnRanges) == len(i.definition.Positions)
	}
	return result, true
}

// GetEqualityValue returns the only value in columnRange, which can be NULL, if there is just one.
func GetEqualityValue(ctx *sql.Context, columnRange sql.MySQLRangeColumnExpr) (sqlValue any, ok bool) {
	switch lower := columnRange.LowerBound.(type) {
	case sql.BelowNull:
		_, ok = columnRange.UpperBound.(sql.AboveNull)
		return nil, ok
	case sql.Below:
		if upper, isAbove := columnRange.UpperBound.(sql.Above); isAbove && (isParameter(lower.Key) || isParameter(upper.Key)) {
			return lower.Key, lower.Key == upper.Key
		} else if isAbove {
			order, err := columnRange.Typ.Compare(ctx, lower.Key, upper.Key)
			return lower.Key, err == nil && order == 0
		}
	}
	return nil, false
}

// keyComponent encodes one column of an index.
type keyComponent struct {
	columnType   *value.Type
	prefixLength int
}

func (c keyComponent) appendValue(key []byte, encoded value.Value) []byte {
	return c.columnType.AppendPrefixKey(slices.Clip(key), encoded, c.prefixLength)
}

// hasVaryingPrefix reports whether equal values can have different components.
func (c keyComponent) hasVaryingPrefix() bool {
	return c.prefixLength > 0 && c.columnType.HasExpansions()
}

// isRounded reports whether encoding sqlValue dropped digits or a time of day.
func (c keyComponent) isRounded(ctx *sql.Context, encoded value.Value, sqlValue any) bool {
	sqlType := c.columnType.GetSQLType()
	if sqlValue == nil || !types.IsDecimal(sqlType) && sqlType.Type() != sqltypes.Float32 && !types.IsTime(sqlType) && sqlType.Type() != sqltypes.Time {
		return false
	}
	decoded, _ := c.columnType.Decode(encoded)
	order, err := getLookupType(sqlType).Compare(ctx, decoded, sqlValue)
	return err != nil || order != 0
}

// appendBound returns the key at cut. Where no key is exactly there, it errs toward a larger range.
func (c keyComponent) appendBound(prefix []byte, cut sql.MySQLRangeCut, isUpper bool) []byte {
	switch cut.(type) {
	case sql.BelowNull:
		return prefix
	case sql.AboveNull:
		return store.GetPrefixRange(c.appendValue(prefix, value.Null)).Upper
	case sql.AboveAll:
		return store.GetPrefixRange(prefix).Upper
	}
	sqlValue := sql.GetMySQLRangeCutKey(cut)
	encoded, err := c.columnType.Encode(sqlValue)
	if err != nil && isUpper {
		return c.appendBound(prefix, sql.AboveAll{}, true)
	} else if err != nil {
		return c.appendBound(prefix, sql.AboveNull{}, false)
	}
	if c.hasVaryingPrefix() && !encoded.IsNull() {
		lower, upper, _ := c.columnType.AppendPrefixBounds(prefix, encoded, c.prefixLength)
		if isUpper {
			return upper
		}
		return lower
	}
	_, isAbove := cut.(sql.Above)
	// Encode rounds to a neighbouring value, and a prefix stands for many values.
	if decoded, _ := c.columnType.Decode(encoded); c.prefixLength > 0 || !reflect.DeepEqual(decoded, sqlValue) {
		isAbove = isUpper
	}
	key := c.appendValue(prefix, encoded)
	if isAbove {
		return store.GetPrefixRange(key).Upper
	}
	return key
}

// hasVaryingPrefix reports whether equal rows can have different keys in index, so that even a unique one can hold both.
func hasVaryingPrefix(table *schema.Table, index *schema.Index) bool {
	for ordinal, prefixLength := range index.PrefixLengths {
		if (keyComponent{table.Columns[index.Positions[ordinal]].Type, prefixLength}).hasVaryingPrefix() {
			return true
		}
	}
	return false
}
