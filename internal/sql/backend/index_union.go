package backend

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/storage/store"
)

// unionIndex is the primary key, restricted to the rows that any of its parts finds. It serves an OR across
// indexes, for which go-mysql-server scans the table.
type unionIndex struct {
	*Index
	parts []sql.IndexLookup
	// rangeParts are the parts without an equality, which can hold much of the table.
	rangeParts []sql.IndexLookup
}

// MaxIndexedTermCount bounds the terms of an AND, OR or NOT IN from which go-mysql-server derives index ranges, in
// time quadratic in their number.
const MaxIndexedTermCount = 256

// MaxListLength bounds the ranges that go-mysql-server derives from one IN list or other term.
const MaxListLength = 8192

// lookUpDisjunction returns an empty lookup unless each alternative of condition has an equality or a range on an
// index, and they are not just a few such conditions on one index, which go-mysql-server serves itself.
func (t *table) lookUpDisjunction(ctx *sql.Context, condition sql.Expression) sql.IndexLookup {
	if _, isDisjunction := condition.(*expression.Or); !isDisjunction {
		return sql.IndexLookup{}
	}
	var union unionIndex
	hasOtherConditions := false
	for _, alternative := range expression.SplitDisjunction(condition) {
		conditions := expression.SplitConjunction(ctx, alternative)
		bounds := t.findBounds(ctx, conditions)
		var bestMatchCount int
		var best sql.IndexLookup
		var bestRowCount float64
		for _, listed := range t.indexes {
			index := listed.(*Index)
			if index.IsPrimary() {
				union.Index = index
			}
			if lookup, matchCount := index.lookUpBounds(bounds); matchCount > 0 {
				if rowCount := index.EstimateRowCount(ctx, matchCount); best.IsEmpty() || rowCount < bestRowCount {
					best, bestRowCount, bestMatchCount = lookup, rowCount, matchCount
				}
			} else if best.IsEmpty() {
				best, bestRowCount = lookup, math.Inf(1)
			}
		}
		if best.IsEmpty() {
			return best
		} else if bestMatchCount == 0 {
			union.rangeParts = append(union.rangeParts, best)
		}
		union.parts, hasOtherConditions = append(union.parts, best), hasOtherConditions || bestMatchCount < len(conditions)
	}
	hasSeveralIndexes := slices.ContainsFunc(union.parts, func(part sql.IndexLookup) bool { return part.Index != union.parts[0].Index })
	if union.Index == nil || !hasSeveralIndexes && (!hasOtherConditions || len(union.rangeParts) > 0) && len(union.parts) <= MaxIndexedTermCount {
		return sql.IndexLookup{}
	}
	return sql.IndexLookup{Index: &union, Ranges: sql.MySQLRangeCollection{union.getFullRange()}}
}

// maxUnionKeyCount bounds the memory of findKeys, in which a row counts once for each part that finds it.
const maxUnionKeyCount = 1 << 18

// findKeys returns the primary keys of the parts' rows, in scan order, or the range of all keys if a part has a wide
// range or there are too many. template has no ranges yet.
func (u *unionIndex) findKeys(ctx *sql.Context, template Scan, isReverse bool) (keys []keyRange, _ error) {
	for _, part := range u.rangeParts {
		index := part.Index.(*Index)
		entryCount, err := template.table.countEntries(template.source, index.definition, index.getKeyRanges(ctx, part), minWideEntryCount)
		if err != nil || entryCount == minWideEntryCount {
			return []keyRange{{KeyRange: store.KeyRange{Reverse: isReverse}}}, err
		}
	}
	for _, part := range u.parts {
		rows, index := template, part.Index.(*Index)
		rows.index, rows.remaining = index.definition, index.getKeyRanges(ctx, part)
		rows.locks = rows.chooseLocks(ctx)
		for {
			key, values, err := rows.readNext(ctx)
			if errors.Is(err, io.EOF) {
				_ = rows.Close(ctx) // never fails
				break
			} else if err != nil {
				return nil, err
			} else if len(keys) == maxUnionKeyCount {
				return []keyRange{{KeyRange: store.KeyRange{Reverse: isReverse}}}, rows.Close(ctx)
			} else if values != nil {
				keys = append(keys, keyRange{KeyRange: store.GetPrefixRange(slices.Clone(key)), isPoint: true})
			}
		}
	}
	if len(keys) > 1 {
		keys = mergeRanges(keys)
	}
	if isReverse {
		slices.Reverse(keys)
	}
	return keys, nil
}
