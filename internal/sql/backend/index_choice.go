package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
)

// maxProbedEntryCount bounds the index entries that planning reads to compare indexes.
const maxProbedEntryCount = 256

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
	smallest, err := t.findSmallestLookup(ctx, candidates)
	if index := slices.IndexFunc(candidates, hasLongList); smallest.IsEmpty() && index >= 0 {
		return candidates[index], err
	}
	return smallest, err
}

// hasLongList reports whether lookup has more ranges than the planner lets go-mysql-server derive from a conjunction.
func hasLongList(lookup sql.IndexLookup) bool { return lookup.Ranges.Len() > MaxListLength }

// findSmallestLookup counts each candidate's entries, and returns no lookup if all have too many to count.
func (t *table) findSmallestLookup(ctx *sql.Context, candidates []sql.IndexLookup) (best sql.IndexLookup, _ error) {
	opened, err := getTransaction(ctx).open(ctx, t.branchName)
	if err != nil {
		return best, err
	}
	bestCount := maxProbedEntryCount
	for _, candidate := range candidates {
		index := candidate.Index.(*Index)
		entryCount, err := t.countEntries(opened, index.definition, index.getKeyRanges(ctx, candidate), bestCount)
		if err != nil {
			return best, err
		}
		if entryCount < bestCount {
			best, bestCount = candidate, entryCount
		}
	}
	return best, nil
}

// countEntries returns the number of the snapshot's entries in ranges, or limit if there are more.
func (t *table) countEntries(opened *source, index *schema.Index, ranges []keyRange, limit int) (entryCount int, _ error) {
	entries := opened.NewIterator(t.definition, index, []int{})
	for _, keys := range ranges {
		for entries.SetRange(keys.KeyRange); entryCount < limit && entries.Next(); {
			entryCount++
		}
	}
	return entryCount, entries.Close()
}

// WithTableScanFallback returns a stored table whose lookups scan all of it if that is faster. The plan must filter
// their rows, and must not rely on their order.
func WithTableScanFallback(stored sql.IndexedTable) sql.IndexedTable {
	marked := *stored.(*table)
	marked.allowsTableScan = true
	return &marked
}

const (
	// rowsPerLookup is the number of rows that a table scan reads in the time of one lookup through an index.
	rowsPerLookup = 8
	// minWideEntryCount is the number of entries below which a lookup is fast enough in any table.
	minWideEntryCount = 1024
)

// avoidWideRanges replaces the scan's ranges of a secondary index by the whole table if they hold too much of it.
func (s *Scan) avoidWideRanges() error {
	limit := max(minWideEntryCount, int(s.source.GetView().GetTableCounts(s.table.definition.ID).Rows)/rowsPerLookup)
	entryCount, err := s.table.countEntries(s.source, s.index, s.remaining, limit)
	if entryCount == limit {
		s.index, s.remaining = s.table.definition.Primary, []keyRange{{}}
	}
	return err
}
