package backend

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
)

// maxProbedEntryCount bounds the index entries that planning reads to compare indexes.
const maxProbedEntryCount = 256

var errProbeLimit = errors.New("the probe reached its limit")

var _ sql.IndexSearchableTable = (*table)(nil)

// SkipIndexCosting is false: go-mysql-server chooses an index where LookupForExpressions does not.
func (t *table) SkipIndexCosting() bool { return false }

// LookupForExpressions chooses among the indexes on which conditions have equalities or lists. go-mysql-server
// has no statistics to tell patient_id = 7 from status = 'open', and takes the first by name. It scans the table
// for some lists of text, and derives no range from a Parameter.
func (t *table) LookupForExpressions(
	ctx *sql.Context, conditions ...sql.Expression,
) (sql.IndexLookup, *sql.FuncDepSet, sql.Expression, bool, error) {
	lookup, err := t.chooseLookup(ctx, conditions)
	return lookup, nil, nil, !lookup.IsEmpty(), err
}

// chooseLookup returns an empty lookup to leave the choice to go-mysql-server.
func (t *table) chooseLookup(ctx *sql.Context, conditions []sql.Expression) (sql.IndexLookup, error) {
	bounds := t.findBounds(ctx, conditions)
	var candidates []sql.IndexLookup
	var firstRange sql.IndexLookup
	for _, listed := range t.indexes {
		switch lookup, matchCount := listed.(*Index).lookUpBounds(bounds); {
		case matchCount == len(listed.Expressions()) && listed.IsUnique():
			return lookup, nil
		case matchCount > 0:
			candidates = append(candidates, lookup)
		case firstRange.IsEmpty() && bounds.hasParameter:
			firstRange = lookup
		}
	}
	switch {
	case len(candidates) == 0:
		for _, condition := range conditions {
			if union := t.lookUpDisjunction(ctx, condition); !union.IsEmpty() {
				return union, nil
			}
		}
		return firstRange, nil
	case len(candidates) == 1 && (bounds.equalityCount == len(conditions) || bounds.hasParameter):
		return candidates[0], nil
	case len(candidates) == 1 && candidates[0].Ranges.Len() == 1:
		return sql.IndexLookup{}, nil
	}
	if recording := getTransaction(ctx).dependencies; recording != nil {
		recording.UsesRows = true
		return sql.IndexLookup{}, nil
	}
	return t.findSmallestLookup(ctx, candidates)
}

// findSmallestLookup counts each candidate's entries, and returns no lookup if all have too many to count.
func (t *table) findSmallestLookup(ctx *sql.Context, candidates []sql.IndexLookup) (best sql.IndexLookup, _ error) {
	view, err := getTransaction(ctx).GetView(ctx, t.branchName)
	if err != nil {
		return best, err
	}
	bestCount := maxProbedEntryCount
	for _, candidate := range candidates {
		index, entryCount := candidate.Index.(*Index), 0
		for _, keys := range index.getKeyRanges(ctx, candidate) {
			err := view.FindRows(t.definition, index.definition, keys.equalityPrefix, func([]byte) error {
				if entryCount++; entryCount >= bestCount {
					return errProbeLimit
				}
				return nil
			})
			if err != nil && !errors.Is(err, errProbeLimit) {
				return best, err
			}
		}
		if entryCount < bestCount {
			best, bestCount = candidate, entryCount
		}
	}
	return best, nil
}
